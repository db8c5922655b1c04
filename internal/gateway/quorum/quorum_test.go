package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/quorum"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var network = sim.NewNetwork(sim.SmallShape)

// turns runs each check in the turn after that which started it.
type turns struct {
	node.Env
	started []func()
}

func (e *turns) Compute(_ time.Duration, work, done func()) {
	e.started = append(e.started, work, done)
}

func (e *turns) next(v *quorum.Verifier) {
	v.EndTurn()
	for _, event := range e.started {
		event()
	}
	e.started = nil
}

func endorse(c *wire.Committee, member int, digest sig.Hash) wire.Endorsement {
	return wire.Endorsement{Index: uint8(member), Signature: sim.Key(c.Nodes[member]).Sign(digest)}
}

func TestAFalseSignatureIsReplacedAndARepeatCountsOnce(t *testing.T) {
	env, storage, digest := new(turns), network.Storage(), sig.Hash{1}
	v := quorum.NewVerifier(env)
	var got [][]wire.Endorsement
	c := v.Collect(storage, digest, func(all []wire.Endorsement) { got = append(got, all) })
	c.Offer(endorse(storage, 0, sig.Hash{2}))
	for member := 1; member < storage.Quorum; member++ {
		c.Offer(endorse(storage, member, digest))
		c.Offer(endorse(storage, member, digest))
	}
	env.next(v)
	require.Empty(t, got)
	require.False(t, c.Has(0))

	for member := range storage.Size() {
		c.Offer(endorse(storage, member, digest))
	}
	require.Equal(t, 1, v.Queued(), "no more than the quorum needs")
	env.next(v)
	env.next(v)
	require.Len(t, got, 1)
	require.NoError(t, storage.Verify(digest, got[0]))
}

func TestReceiptsDoNotWaitForAFloodOfReadings(t *testing.T) {
	env, storage, executors := new(turns), network.Storage(), network.Executors(1)
	v := quorum.NewVerifier(env)
	reading, read := &wire.Reading{Chain: 1, Slot: 1}, 0
	var signatures []wire.TreeSignature
	for _, id := range executors.Nodes {
		signatures = append(signatures, network.Sign(id.Index, sim.Key(id), reading))
	}
	for range 5000 {
		c := v.CollectStatement(network, reading, func([]wire.TreeSignature) { read++ })
		for i, s := range signatures {
			c.Offer(uint8(i), s)
		}
	}
	certified := false
	c := v.Collect(storage, sig.Hash{1}, func([]wire.Endorsement) { certified = true })
	for member := range storage.Quorum {
		c.Offer(endorse(storage, member, sig.Hash{1}))
	}
	env.next(v)
	require.True(t, certified)
	require.Less(t, read, 5000)
	for v.Queued() > 0 {
		env.next(v)
	}
	require.Equal(t, 5000, read)
}

func TestNoFloodOfOtherStatementsKeepsAReadingWaiting(t *testing.T) {
	absence := wire.AbsenceOf(network, 1, wire.ID{}, 1)
	env := new(turns)
	v, read := quorum.NewVerifier(env), false
	offer := func(s wire.Statement, done func([]wire.TreeSignature)) {
		c := v.CollectStatement(network, s, done)
		for _, id := range network.Executors(1).Nodes {
			c.Offer(id.Index, network.Sign(id.Index, sim.Key(id), s))
		}
	}
	for range 600 {
		offer(&absence, func([]wire.TreeSignature) {})
		c := v.Collect(network.Storage(), sig.Hash{1}, func([]wire.Endorsement) {})
		for member := range network.Storage().Quorum {
			c.Offer(endorse(network.Storage(), member, sig.Hash{1}))
		}
	}
	offer(&wire.Reading{Chain: 1, Slot: 1}, func([]wire.TreeSignature) { read = true })
	env.next(v)
	require.True(t, read)
}
