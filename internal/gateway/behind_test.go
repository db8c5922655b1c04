package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (w *world) secondGateway() *sim.Node { return w.Node(w.Network.Gateways().Nodes[1]) }

func (w *changing) change(via int, caller string, c wire.Change) (wire.Slot, *refusal.Error) {
	signed := &wire.SignedChange{Change: c}
	signed.Change.Expiry = wire.TimeOf(sim.Epoch.Add(time.Hour))
	signed.Approve(w.Network, admin)
	return ask(w.world, via, func(g *gateway.Gateway, done func(wire.Slot, *refusal.Error)) { g.Change(caller, signed, done) })
}

func requireOwnFault(t *testing.T, no *refusal.Error, what string) {
	t.Helper()
	require.NotNil(t, no, what)
	require.Equal(t, []any{refusal.Unavailable, ""}, []any{no.Code, no.Chain}, "%s: %v", what, no)
}

func TestAGatewayThatIsCutOffGivesNoFinalRefusal(t *testing.T) {
	w := newChanging(t)
	suspend := func(suspended bool) {
		c := w.suspension(suspended)
		c.Suspension.Chain = 2
		_, no := w.propose(c, admin)
		require.Nil(t, no)
	}
	suspend(true)
	w.Run(time.Second)
	w.secondGateway().Isolated = true
	suspend(false)
	w.register(stepping(1))
	w.Run(5 * time.Second)

	tooFar := w.sign(time.Hour, add(1))
	for what, s := range map[string]*wire.Submission{"a new chain": w.sign(time.Minute, add(late)), "the time": tooFar} {
		requireOwnFault(t, w.await(0, w.submit(1, s)).Refusal, what)
	}
	_, no := w.read(1, gateway.ReadRequest{}, late)
	requireOwnFault(t, no, "a read")
	_, no = ask(w.world, 1, func(g *gateway.Gateway, done func(*gateway.LookupReply, *refusal.Error)) {
		g.Lookup("", wire.ID{1}, 1, done)
	})
	requireOwnFault(t, no, "a lookup")
	_, no = ask(w.world, 1, func(g *gateway.Gateway, done func([]*wire.Roots, *refusal.Error)) { g.Roots("", late, 0, 1, done) })
	requireOwnFault(t, no, "roots")
	_, no = w.change(1, "", w.suspension(true))
	requireOwnFault(t, no, "a change")
	requireOwnFault(t, w.await(time.Minute, w.submit(1, w.sign(time.Minute, add(2)))).Refusal, "a resumed chain")

	w.secondGateway().Isolated = false
	w.Run(5 * time.Second)
	roundTrip := 2 * (w.Conditions.Delay + w.Conditions.Jitter) // sooner, it cannot know that it is not cut off again
	require.Equal(t, refusal.ExpiryTooFar, w.await(roundTrip, w.submit(1, tooFar)).Refusal.Code)
	w.commits(time.Second, w.submit(1, w.sign(time.Minute, add(2), add(late))))
}

func (w *changing) newStorageKey(index uint8) wire.Change {
	seat := w.Network.Entry(seatOf(wire.RoleStorage, index))
	seat.Member = wire.Member{Key: owner.Public(), Address: "host:99"}
	return wire.Change{Revision: w.Network.LineupRevision() + 1, Seat: &seat}
}

func TestAGatewayThatGoesDeafDoesNotCallTheNodesUnfit(t *testing.T) {
	w := newChanging(t)
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskFitness); ok && ask.Request != 0 {
			w.secondGateway().Isolated = true
		}
		return m
	}
	_, no := w.change(1, "", w.newStorageKey(0))
	requireOwnFault(t, no, "a change of a seat")
}

// Storage has just its quorum, so replacing a node that signs would stop it.
func TestAStorageNodeThatOnlyOneGatewayCannotHearIsNotGone(t *testing.T) {
	w := newChanging(t)
	w.Node(seatOf(wire.RoleStorage, 1)).Kill()
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if from.ID == seatOf(wire.RoleStorage, 0) && to == w.secondGateway() {
			return nil
		}
		return m
	}
	w.After(time.Second, func() { w.send(add(1)) })
	_, no := w.change(1, "", w.newStorageKey(0))
	require.ErrorContains(t, no, "break a quorum")
}

func TestNoChangeLeavesAStorageGroupInUseWithoutAGateway(t *testing.T) {
	w := newChanging(t)
	w.ready(w.addGroup(4)...)
	removal := func() wire.Change {
		return wire.Change{Revision: w.Network.LineupRevision() + 1, Seat: &wire.SeatChange{Role: wire.RoleGateway, Index: 1}}
	}
	require.Nil(t, w.regroup(wire.GroupChange{Use: []uint32{0, 1}}))
	_, no := w.propose(removal(), admin)
	require.ErrorContains(t, no, "the last gateway that stores with group 1")

	require.Nil(t, w.regroup(wire.GroupChange{Use: []uint32{0}}))
	third := removal()
	third.Seat.Index, third.Seat.Key, third.Seat.Address, third.Seat.URL = 2, owner.Public(), "host:99", "http://host"
	_, no = w.propose(third, admin)
	require.Nil(t, no)
	_, no = w.propose(removal(), admin)
	require.Nil(t, no)
	require.ErrorContains(t, w.regroup(wire.GroupChange{Use: []uint32{0, 1}}), "no gateway would store with group 1")
}

// The executor that lacks the version answers only once the change has gone to the sequencers.
func TestAChangeThatHasBeenSentOnIsNotRefusedForALateAnswer(t *testing.T) {
	w := newChanging(t)
	executors := w.register(stepping(1), stepping(2))
	learn, sent := w.Filter, 0
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Versions:
			if from == executors[2] && sent == 0 {
				return nil
			} else if from == executors[2] {
				return &wire.Versions{Request: m.Request, Versions: []uint32{1}}
			}
		case *wire.SignedChange:
			if sent++; sent == 1 {
				w.After(time.Second, func() { to.Do(func() { to.Core.Receive(from.ID, m) }) })
			}
			return nil
		}
		return learn(from, to, m)
	}
	chain := *w.Network.Chain(late)
	chain.Upgrades = []wire.Upgrade{{Slot: 100_000, Version: 2}}
	_, no := w.propose(wire.Change{Revision: w.Network.Revision(late) + 1, Chain: chain}, owner)
	require.Nil(t, no)
}

// A gateway counts as current until it has had no slot for some seconds.
func TestAGatewayThatHasJustBeenCutOffGivesNoFinalRefusal(t *testing.T) {
	t.Parallel()
	submits := func(life time.Duration, chain wire.ChainID) func(*changing) *refusal.Error {
		return func(w *changing) *refusal.Error {
			return w.await(10*time.Second, w.submit(1, w.sign(life, add(chain)))).Refusal
		}
	}
	for what, request := range map[string]func(*changing) *refusal.Error{
		"a new chain": submits(time.Minute, late), "the time": submits(time.Hour, 1),
		"a read": func(w *changing) *refusal.Error {
			_, no := w.read(1, gateway.ReadRequest{}, late)
			return no
		},
		"an ending": func(w *changing) *refusal.Error {
			_, no := ask(w.world, 1, func(g *gateway.Gateway, done func(*gateway.Update, *refusal.Error)) {
				g.Ending("", &w.sign(time.Minute, add(late)).Header, done)
			})
			return no
		},
	} {
		for _, healed := range []bool{false, true} {
			if healed && what == "the time" { // that refusal is true
				continue
			}
			t.Run(fmt.Sprint(what, ", healed: ", healed), func(t *testing.T) {
				w := newChanging(t)
				w.secondGateway().Isolated = true
				_, no := w.propose(registration(), owner, admin)
				require.Nil(t, no)
				w.After(100*time.Millisecond, func() { w.secondGateway().Isolated = !healed })
				requireOwnFault(t, request(w), what)
			})
		}
	}
}

// The gateway still reaches all nodes, and only slots do not come.
func TestAGatewayThatHasMissedAResumptionDoesNotCallTheChainSuspended(t *testing.T) {
	w := newChanging(t)
	suspend := func(suspended bool) {
		c := w.suspension(suspended)
		c.Suspension.Chain = 2
		_, no := w.propose(c, admin)
		require.Nil(t, no)
	}
	suspend(true)
	w.Run(time.Second)
	learn := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, slot := m.(*wire.ProvenSlice); slot && to == w.secondGateway() {
			return nil
		}
		return learn(from, to, m)
	}
	suspend(false)
	w.After(500*time.Millisecond, func() { w.Filter = learn })
	no := w.await(10*time.Second, w.submit(1, w.sign(time.Minute, add(2), add(1)))).Refusal
	requireOwnFault(t, no, "a resumed chain")
}

func TestARefusalThatWaitsForItsProofCanBeCancelled(t *testing.T) {
	w := newWorld(t)
	a := w.send(add(late))
	w.on(0, func(g *gateway.Gateway) {
		a.cancel()
		read := gateway.ReadRequest{Questions: []gateway.Question{{Chain: late, Question: wire.Question{Query: "total"}}}}
		g.Read(read, func(*gateway.ReadReply, *refusal.Error) { t.Error("a cancelled read was answered") })()
	})
	w.Run(time.Second)
	require.Empty(t, a.updates)
}

func TestRefusalsWaitForNoSlotAndShareTheirQuestions(t *testing.T) {
	w := newWorld(t)
	rounds, interval := map[uint64]bool{}, w.Network.Params.SlotInterval()
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskTip); ok && from == w.secondGateway() {
			rounds[ask.Request] = true
		}
		return m
	}
	const slots, perSlot = 10, 32
	var attempts []*attempt
	for i := range slots * perSlot {
		attempts = append(attempts, w.submit(1, w.sign(time.Hour, add(1))))
		w.Run(interval / perSlot)
		if i >= perSlot/2 {
			require.Equal(t, refusal.ExpiryTooFar, w.await(0, attempts[i-perSlot/2]).Refusal.Code)
		}
	}
	require.LessOrEqual(t, len(rounds), 4*slots+1)
}
