package pool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/testing/sim"
)

// sharedLog has one slot. Chains 1 and 2 have the same executors, and chain 3 has its own.
func sharedLog(t *testing.T) *pooltest.Log {
	l := pooltest.New(t, func(g *wire.Genesis) { g.Chains[1].Executors = g.Chains[0].Executors })
	l.Next()
	return l
}

// signTogether returns a shared executor, and its shares of some chains' reports of slot 1.
func signTogether(l *pooltest.Log, index uint8, chains ...wire.ChainID) (wire.NodeID, *wire.ReportShares) {
	var shares []*wire.ReportShare
	var digests []sig.Hash
	for _, chain := range chains {
		share := &wire.ReportShare{Report: wire.Report{Chain: chain, Slot: 1}, Endorsement: wire.Endorsement{Index: index}}
		shares, digests = append(shares, share), append(digests, share.Digest(l.Network))
	}
	executor := l.Network.Executors(1).Nodes[index]
	return executor, l.Network.SignShares(sim.Key(executor), sig.NewPairs(sim.Key(executor)), shares, digests)
}

func TestASharedExecutorsReportsCostOneSignatureAndOneMAC(t *testing.T) {
	l := sharedLog(t)
	require.NoError(t, l.Pool.AddShares(signTogether(l, 0, 1, 2)))
	require.NoError(t, l.Pool.AddShares(signTogether(l, 1, 2, 1)))
	require.Equal(t, 2, l.Check())

	proposal, _, after := l.Pool.Build(l.State, l.State.View+1, l.NextTime(), nil, wire.InTurn)
	require.Len(t, proposal.Block.Body.Reports, 2)
	require.Len(t, proposal.Evidence.Warrants, 2)
	batch, err := pooltest.PoolOf(l.Network, l.State, 1).Unchecked(proposal, after)
	require.NoError(t, err)
	require.Zero(t, batch.Len())
}

func TestASharedExecutorSpeaksOnlyForItsOwnChains(t *testing.T) {
	l := sharedLog(t)
	for index := range uint8(2) {
		executor, shares := signTogether(l, index, 3, 1)
		require.ErrorIs(t, l.Pool.AddShares(executor, shares), pool.ErrInvalid)
		_, shares = signTogether(l, index, 3, 2)
		require.NoError(t, l.Pool.AddShares(l.Network.Sequencers().Nodes[1], shares))
	}
	require.ElementsMatch(t, []wire.Report{{Chain: 1, Slot: 1}, {Chain: 2, Slot: 1}}, l.Next().Block.Body.Reports)
}

func TestAVoterHoldsAWarrantToWhatWasSigned(t *testing.T) {
	l := sharedLog(t)
	executor, shares := signTogether(l, 0, 1, 2, 3)
	_, spoilt := signTogether(l, 0, 1, 2, 3)
	spoilt.Reports[1].Fingerprint[0]++
	require.NoError(t, l.Pool.AddShares(l.Network.Sequencers().Nodes[0], spoilt), "a relay's forgery takes no place from the true shares")
	require.ErrorIs(t, l.Pool.AddShares(executor, shares), pool.ErrInvalid, "chain 3 is not the signer's")
	require.NoError(t, l.Pool.AddShares(signTogether(l, 1, 1)))
	l.Report(wire.Report{Chain: 3, Slot: 1})
	l.Check()

	built, _, after := l.Pool.Build(l.State, l.State.View+1, l.NextTime(), nil, wire.InTurn)
	require.Equal(t, []wire.Report{{Chain: 3, Slot: 1}, {Chain: 1, Slot: 1}}, built.Block.Body.Reports)
	const together, ofChain3 = 3, 1
	require.Equal(t, []wire.Cover{{Number: 2}, {}, {}}, built.Evidence.Warrants[together].Covers)
	require.Equal(t, []wire.Cover{{Number: 1}}, built.Evidence.Warrants[ofChain3].Covers)
	holds := func(edit func(all []wire.Warrant, w *wire.Warrant)) bool {
		proposal := new(wire.Proposal)
		require.NoError(t, codec.Decode(codec.Encode(built), proposal))
		edit(proposal.Evidence.Warrants, &proposal.Evidence.Warrants[together])
		batch, err := pooltest.PoolOf(l.Network, l.State, 1).Unchecked(proposal, after)
		return err == nil && batch.AllValid()
	}
	require.True(t, holds(func([]wire.Warrant, *wire.Warrant) {}))
	require.True(t, holds(func(_ []wire.Warrant, w *wire.Warrant) { w.MACs = nil }))
	for name, edit := range map[string]func([]wire.Warrant, *wire.Warrant){
		"another absent report":  func(_ []wire.Warrant, w *wire.Warrant) { w.Absent[0][0]++ },
		"too few absent reports": func(_ []wire.Warrant, w *wire.Warrant) { w.Absent = w.Absent[:1] },
		"another order":          func(_ []wire.Warrant, w *wire.Warrant) { w.Covers[0], w.Covers[1] = w.Covers[1], w.Covers[0] },
		"another seat":           func(_ []wire.Warrant, w *wire.Warrant) { w.Covers[0].Index = 2 },
		"no such seat":           func(_ []wire.Warrant, w *wire.Warrant) { w.Covers[0].Index = 3 },
		"no such report":         func(_ []wire.Warrant, w *wire.Warrant) { w.Covers[0].Number = 3 },
		"another key's seat": func(all []wire.Warrant, w *wire.Warrant) {
			w.Covers[2], w.Absent, all[ofChain3] = wire.Cover{Number: 1}, w.Absent[:1], wire.Warrant{}
		},
	} {
		require.False(t, holds(edit), name)
	}
}

func TestSharesThatArePutOffAreCheckedOnlyForAnOwnBlock(t *testing.T) {
	l := sharedLog(t)
	voter := pooltest.PoolOf(l.Network, l.State, 1)
	for _, p := range []*pool.Pool{l.Pool, voter} {
		p.PutOffShares(true)
		require.NoError(t, p.AddShares(signTogether(l, 0, 1, 2)))
		require.NoError(t, p.AddShares(signTogether(l, 1, 1, 2)))
		require.Nil(t, p.NextCheck())
	}
	require.Len(t, l.Next().Block.Body.Reports, 2)
	voter.Advance(l.State)
	voter.PutOffShares(false)
	require.Nil(t, voter.NextCheck())
}
