package gateway_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// late is the chain that these tests register.
const late wire.ChainID = 3

var admin, owner = sig.NewKey(sig.Seed{0, 1}), sig.NewKey(sig.Seed{0, 2})

// stepping is counting with a step that is its version, and with a call that holds a key.
func stepping(version uint32) *app.Application {
	total := app.NewCounters[app.None]("total")
	a := app.New("stepping", version)
	app.Call(a, "add", "Adds the version.", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, total.Add(ctx, app.None{}, uint64(version))
	})
	app.Call(a, "set", "Writes a key.", func(ctx *app.Context, _ app.None) (app.None, error) {
		ctx.Set("key", []byte("value"))
		return app.None{}, nil
	})
	app.Query(a, "total", "The count.", func(v *app.View, _ app.None) (uint64, error) {
		return total.Get(v, app.None{}), nil
	})
	return a
}

// changing is a world whose registry changes. Its Network is a client's, and learns from the proofs that gateways
// are sent. Nodes start from the genesis, but for those that it does not list.
type changing struct {
	*world
	versions map[*sim.Node][]app.Machine
}

func newChanging(t *testing.T, edits ...func(*wire.Genesis)) *changing {
	w := &changing{versions: map[*sim.Node][]app.Machine{}, world: newWorld(t, append(edits, func(g *wire.Genesis) {
		g.Admins = wire.Admins{Keys: []sig.PublicKey{admin.Public()}, Threshold: 1}
	})...)}
	w.Network = w.Network.Clone()
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && to.ID.Role == wire.RoleGateway {
			_ = p.Teach(w.Network) // after a gap, the next one serves
		}
		return m
	}
	return w
}

func (w *changing) propose(change wire.Change, keys ...*sig.Key) (wire.Slot, *refusal.Error) {
	w.t.Helper()
	signed := &wire.SignedChange{Change: change}
	signed.Change.Expiry = wire.TimeOf(sim.Epoch.Add(time.Hour))
	for _, key := range keys {
		signed.Approve(w.Network, key)
	}
	return ask(w.world, 0, func(g *gateway.Gateway, done func(wire.Slot, *refusal.Error)) { g.Change("", signed, done) })
}

func (w *changing) revise(edit func(*wire.Chain)) wire.Slot {
	w.t.Helper()
	chain := *w.Network.Chain(late)
	chain.Executors = slices.Clone(chain.Executors)
	edit(&chain)
	slot, no := w.propose(wire.Change{Revision: w.Network.Revision(late) + 1, Chain: chain}, owner)
	require.Nil(w.t, no)
	return slot
}

func seat(index int) wire.NodeID {
	return wire.NodeID{Role: wire.RoleExecutor, Chain: late, Index: uint8(index)}
}

func registration() wire.Change {
	chain := wire.Chain{
		Name: "late", App: "stepping", AppVersion: 1, Genesis: wire.ChainGenesisDigest(nil), Owner: owner.Public(),
	}
	for i := range 3 {
		chain.Executors = append(chain.Executors, wire.Member{Key: sim.Key(seat(i)).Public(), Address: "host:1"})
	}
	return wire.Change{Chain: chain}
}

// join starts an executor that knows the registry of this moment, whenever it starts.
func (w *changing) join(index int, key *sig.Key, versions ...app.Machine) (n *sim.Node) {
	n = w.Add(seat(index), func(cfg node.Config) (node.Core, error) {
		return executor.Start(cfg, w.versions[n][0], func() ([]byte, error) { return nil, nil }, w.versions[n][1:]...)
	})
	n.Key, n.Network, w.versions[n] = key, w.Network.Clone(), versions
	require.NoError(w.t, n.Start())
	return n
}

func (w *changing) register(versions ...app.Machine) (nodes []*sim.Node) {
	w.t.Helper()
	slot, no := w.propose(registration(), owner, admin)
	require.Nil(w.t, no)
	require.Equal(w.t, slot, w.Network.Registered(late))
	for i := range 3 {
		nodes = append(nodes, w.join(i, sim.Key(seat(i)), versions...))
	}
	w.ready(nodes...)
	return nodes
}

func (w *changing) ready(nodes ...*sim.Node) {
	w.t.Helper()
	for _, n := range nodes {
		require.NoError(w.t, n.Start())
	}
	for _, n := range nodes {
		require.True(w.t, w.RunUntil(20*time.Second, func() bool { return n.Up() && n.Core.Ready() }), "%v: %v", n,
			n.Err)
	}
}

func (w *changing) roots(chain wire.ChainID, executor int) []wire.SlotRoot {
	all, no := ask(w.world, 0, func(g *gateway.Gateway, done func([]*wire.Roots, *refusal.Error)) {
		g.Roots("", chain, 0, wire.MaxRoots, done)
	})
	require.Nil(w.t, no)
	require.NotNil(w.t, all[executor])
	return all[executor].Roots
}

// requireReplay wipes all of a chain's executors, so that there is no snapshot to be had, and compares every root.
func (w *changing) requireReplay(chain wire.ChainID, nodes ...*sim.Node) {
	w.t.Helper()
	w.Conditions.Loss = 0
	w.Run(2 * time.Second)
	before := w.roots(chain, 0)
	require.NotEmpty(w.t, before)
	for _, n := range nodes {
		n.Wipe()
	}
	w.ready(nodes...)
	w.Run(time.Second)
	for _, n := range nodes {
		require.Equal(w.t, before, w.roots(chain, int(n.ID.Index)))
	}
}

func (w *changing) nodesOf(c *wire.Committee) (nodes []*sim.Node) {
	for _, id := range c.Nodes {
		nodes = append(nodes, w.Node(id))
	}
	return nodes
}

func TestAChainJoinsUnderLoadAndOutlastsEveryRestart(t *testing.T) {
	w := newChanging(t)
	require.Equal(t, refusal.UnknownChain, w.await(time.Second, w.send(add(1), add(late))).Refusal.Code)
	_, no := w.propose(registration(), owner)
	require.Equal(t, refusal.ChangeRefused, no.Code)

	w.Conditions.Loss, w.Conditions.Reorder, w.Conditions.Duplicate = 0.02, 0.02, 0.02
	others := w.stream(200*time.Millisecond, 20*time.Millisecond, add(1), add(2))
	executors := w.register(stepping(1))
	w.commits(10*time.Second, append(others, w.stream(time.Second, 50*time.Millisecond, add(1), add(late))...)...)
	again, no := w.propose(registration(), owner, admin)
	require.Nil(t, no)
	require.Equal(t, w.Network.Registered(late), again)
	w.revise(func(c *wire.Chain) { c.Contended = true })
	w.commits(10*time.Second, w.stream(1500*time.Millisecond, 100*time.Millisecond, add(late))...)

	for _, n := range w.Nodes() {
		n.Crash()
	}
	sequencers := w.nodesOf(w.Network.Sequencers())
	require.NoError(t, sequencers[1].Disk.FS.Remove(sim.Dir+"/registry"))
	w.ready(w.Nodes()...)
	w.commits(10*time.Second, w.send(add(2), add(late)))
	sequencers[0].Wipe()
	w.ready(sequencers[0])
	w.Run(time.Second)
	sequencers[2].Crash() // the two that lost the registry are needed now
	w.commits(10*time.Second, w.send(add(2), add(late)))
	w.requireTotal(1, late, 20+15+2)
	require.EqualValues(t, 2, w.Network.Registry().Changes)
	w.requireReplay(late, executors...)
}

func TestAReplacedKeyStopsCounting(t *testing.T) {
	w := newChanging(t)
	executors := w.register(stepping(1))
	old := w.await(time.Second, w.send(add(late))).Outcomes[0].Attestation
	stale, key := w.Network.Clone(), sig.NewKey(sig.Seed{0, 3})
	during := w.stream(100*time.Millisecond, 10*time.Millisecond, add(1), add(late))
	w.revise(func(c *wire.Chain) { c.Executors[0].Key = key.Public() })
	w.commits(5*time.Second, during...)
	require.Equal(t, old.Signatures[0].Executor != 0, old.Verify(w.Network) == nil, "the old key speaks for old slots")

	executors[1].Crash()
	blocked := w.await(10*time.Second, w.send(add(1), add(late)))
	require.Equal(t, wire.TimedOut, blocked.Outcomes[0].Outcome.Reason.Cause, "the old executor made a quorum")

	successor := w.join(0, key, stepping(1))
	w.ready(successor)
	w.Run(2 * time.Second)
	attempt := w.send(add(1), add(late))
	w.commits(5*time.Second, attempt)
	signed := attempt.last().Outcomes[1].Attestation
	require.Error(t, signed.Verify(stale))
	signed.Signatures[0] = w.Network.Sign(0, executors[0].Key, &signed.Statement)
	require.NoError(t, signed.Verify(stale))
	require.Error(t, signed.Verify(w.Network))
	w.requireTotal(0, late, 12)
}

func TestAnUpgradeTakesEffectInItsSlotOnEveryPath(t *testing.T) {
	w := newChanging(t)
	executors := w.register(stepping(1), stepping(100))
	executors[2].Kill()
	w.versions[executors[2]] = []app.Machine{stepping(1)}
	w.commits(time.Second, w.send(add(1), add(late)))
	at := w.status().Slot + 260 // the gateway waits a while for the executor that is down
	w.revise(func(c *wire.Chain) { c.Upgrades = []wire.Upgrade{{Slot: at, Version: 100}} })
	w.ready(executors[2])

	// A deciding leg that is ordered and decoded before the upgrade, and gets its turn after it.
	w.RunUntil(time.Minute, func() bool { return w.metric("slot") >= float64(at-20) })
	w.isolate(w.Network.Executors(1), true)
	s := w.sign(time.Minute, add(1), add(late))
	s.Header.Decider = late
	for i := range s.Legs {
		s.Legs[i].Signature = sig.NewKey(sig.Seed{byte(w.salt)}).Sign(s.Header.ID())
	}
	parked := w.submit(0, s)
	across := w.stream(400*time.Millisecond, 5*time.Millisecond, add(late))
	w.isolate(w.Network.Executors(1), false)
	w.commits(5*time.Second, append(across, parked)...)
	require.Less(t, parked.last().Place.Slot, at)
	want, newer := 1+100, 0
	for _, a := range across {
		if want++; a.last().Place.Slot >= at {
			want, newer = want+99, newer+1
		}
	}
	require.True(t, newer > 0 && newer < len(across))
	w.requireTotal(0, late, want)

	require.ErrorIs(t, executors[2].Err, executor.ErrVersion)
	require.ErrorContains(t, executors[2].Err, fmt.Sprintf("version 100 from slot %d", at))
	w.versions[executors[2]] = w.versions[executors[0]]
	w.ready(executors[2])
	w.requireReplay(late, executors...)
}

func TestAnUpgradeIsRefusedUnlessTheExecutorsCanRunIt(t *testing.T) {
	w := newChanging(t)
	executors := w.register(stepping(1), stepping(2))
	refusalOf := func(version uint32) *refusal.Error {
		chain := *w.Network.Chain(late)
		chain.Upgrades = []wire.Upgrade{{Slot: w.status().Slot + 1000, Version: version}}
		_, no := w.propose(wire.Change{Revision: w.Network.Revision(late) + 1, Chain: chain}, owner)
		return no
	}
	require.ErrorContains(t, refusalOf(3), "executor:late:0 lacks version 3, and has only [1 2]")

	executors[1].Kill()
	w.versions[executors[1]] = []app.Machine{stepping(1)}
	w.ready(executors[1])
	require.ErrorContains(t, refusalOf(2), "executor:late:1 lacks version 2")

	executors[1].Kill()
	executors[2].Kill()
	require.ErrorContains(t, refusalOf(2), "executor:late:1, executor:late:2 did not answer")

	w.ready(executors[2])
	require.Nil(t, refusalOf(2))

	// An upgrade that the registry has does not hold up other changes, nor its own withdrawal.
	executors[2].Kill()
	w.revise(func(c *wire.Chain) { c.Contended = true })
	w.revise(func(c *wire.Chain) { c.Upgrades = nil })
}

// migratingVersions returns a first version with so many entries, and a second whose migration adds them to the total.
func migratingVersions(entries uint32) (first, next *app.Application) {
	old, first, next := app.NewCounters[uint32]("old"), stepping(1), stepping(2)
	first.Genesis(func(ctx *app.Context, _ []byte) (err error) {
		for key := range entries {
			err = cmp.Or(err, old.Add(ctx, key, 1))
		}
		return err
	})
	app.MigrateCounters(next, old, func(ctx *app.Context, key uint32, count uint64) error {
		return cmp.Or(old.Take(ctx, key, count), ctx.Add("total/", count))
	})
	return first, next
}

func TestAQuietChainMigratesThroughRestartsAndReplays(t *testing.T) {
	const entries = 15_000
	w := newChanging(t)
	executors := w.register(migratingVersions(entries))
	at := w.status().Slot + 100
	w.revise(func(c *wire.Chain) { c.Upgrades = []wire.Upgrade{{Slot: at, Version: 2}} })
	reach := func(slot wire.Slot) {
		require.True(t, w.RunUntil(5*time.Second, func() bool { return w.metric("slot") >= float64(slot) }))
	}
	reach(at + 22)
	require.Equal(t, wire.Busy, w.await(time.Second, w.send(add(late))).Outcomes[0].Outcome.Reason.Cause)
	executors[0].Crash()
	w.ready(executors[0])
	reach(at + 45)
	w.Run(time.Second)
	w.commits(time.Second, w.send(add(1), add(late)))
	w.requireTotal(0, late, entries+2)
	w.requireReplay(late, executors...)
}

func TestSettingsApplyFromTheSlotAfterTheirChange(t *testing.T) {
	w := newChanging(t)
	executors := w.register(stepping(1))
	cause := func() wire.Cause {
		return w.await(time.Second, w.send(add(1), call{chain: late, method: "set"})).Outcomes[0].Outcome.Reason.Cause
	}
	require.Equal(t, wire.Committed, cause())
	w.revise(func(c *wire.Chain) { c.Contended = true })
	require.Equal(t, wire.NoHold, cause())
	w.revise(func(c *wire.Chain) { c.HoldsFor = []wire.ChainID{1} })
	require.Equal(t, wire.Committed, cause())
	for _, n := range executors {
		n.Network = w.Network.Clone() // they replay knowing the newest settings
	}
	w.requireReplay(late, executors...)
}

// A lying gateway can order an entry that names a chain before it exists. A later replay must skip it too.
func TestAnEntryIsJudgedByTheChainsOfItsSlot(t *testing.T) {
	w := newChanging(t)
	liar, teach := w.Node(w.Network.Gateways().Nodes[1]), w.Filter
	early, plain := w.sign(time.Minute, add(1), add(late)), w.sign(time.Minute, add(1))
	header := wire.BatchHeader{
		Lane: wire.Lane{Gateway: 1}, LastSlot: w.status().Slot + 100, Coding: w.Network.CodingFor(0),
	}
	section := dispersal.Section{Chain: 1, Data: plain.AppendEntry(early.AppendEntry(nil, 0), 0)}
	var receipts wire.Tally
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Receipt); ok {
			receipts.Add(wire.Endorsement{Index: from.ID.Index, Signature: r.Signature})
		}
		return teach(from, to, m)
	}
	for i, store := range dispersal.Seal(&header, []dispersal.Section{section}) {
		liar.Send(&store, w.Network.Storage().Nodes[i])
	}
	w.Run(100 * time.Millisecond)
	certificate := &wire.Certificate{Header: header, Receipts: receipts.Quorum(w.Network.Storage())}
	liar.Send(certificate, w.Network.Sequencers().Nodes...)
	w.Run(500 * time.Millisecond)
	w.requireTotal(0, 1, 1)

	w.register(stepping(1))
	w.commits(time.Second, w.submit(0, early)) // its id was not used up
	executors := w.nodesOf(w.Network.Executors(1))
	for _, n := range executors {
		n.Network = w.Network.Clone()
	}
	w.requireReplay(1, executors...)
}
