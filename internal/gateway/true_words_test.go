package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (w *world) lookUpOn(chain wire.ChainID, id wire.ID) (*gateway.LookupReply, *refusal.Error) {
	w.t.Helper()
	return ask(w, 1, func(g *gateway.Gateway, done func(*gateway.LookupReply, *refusal.Error)) {
		g.Lookup("", id, chain, done)
	})
}

func TestWhatHasEndedIsNotCalledOpenByExecutorsThatTrail(t *testing.T) {
	w := newWorld(t, defaultParams)
	w.isolate(w.Network.Executors(1), true)
	s := w.fresh(time.Minute, add(1), add(2))
	place := w.savedAt(w.submit(0, s))
	for range 3 { // also while the chain has nothing to do
		w.Run(500 * time.Millisecond)
		open, no := w.lookUpOn(2, s.Header.ID())
		require.Nil(t, no)
		require.Equal(t, []any{true, place}, []any{open.Open, open.Place})
	}

	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if to.ID.Chain == 2 && from.ID.Role == wire.RoleSequencer {
			return nil
		}
		return m
	}
	w.isolate(w.Network.Executors(1), false)
	w.runToSlot(place.Slot + w.Network.Params.Deadline + 1)
	_, no := w.lookUpOn(2, s.Header.ID())
	require.NotNil(t, no)
	require.ErrorContains(t, no, "have not reached the newest slot")
}

func TestOverlappingLookupsOfOneIDAreAllAnswered(t *testing.T) {
	w := newWorld(t)
	answers := map[refusal.Code]int{}
	for i := range 4000 {
		if i%8 == 0 {
			w.send(add(1))
		}
		w.on(1, func(g *gateway.Gateway) {
			g.Lookup("", wire.ID{1}, 1, func(_ *gateway.LookupReply, no *refusal.Error) { answers[no.Code]++ })
		})
		w.Run(time.Millisecond)
	}
	w.Run(time.Second)
	require.Equal(t, map[refusal.Code]int{refusal.NotFound: 4000}, answers)
}

func TestEachLookupOfOneIDHasItsOwnTime(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	var codes []refusal.Code
	for _, wait := range []time.Duration{2500 * time.Millisecond, time.Second} {
		w.on(1, func(g *gateway.Gateway) {
			g.Lookup("", wire.ID{1}, 1, func(_ *gateway.LookupReply, no *refusal.Error) { codes = append(codes, no.Code) })
		})
		w.Run(wait)
	}
	w.isolate(w.Network.Executors(1), false)
	w.Run(2 * time.Second)
	require.Equal(t, []refusal.Code{refusal.Unavailable, refusal.NotFound}, codes)
}

func TestAnEndingBlamesOnlyAChainThatIsSilent(t *testing.T) {
	w := newWorld(t)
	s := w.fresh(time.Minute, add(1), add(2))
	ending := func(g *gateway.Gateway, done func(*gateway.Update, *refusal.Error)) { g.Ending("", &s.Header, done) }
	w.isolate(w.Network.Executors(2), true)
	_, no := ask(w, 0, ending)
	require.Equal(t, []any{refusal.Unavailable, w.Network.Chain(2).Name}, []any{no.Code, no.Chain})
}

func TestASlotThatHasNotComeIsNoFaultOfAnyNode(t *testing.T) {
	w := newWorld(t, defaultParams)
	slot := w.status().Slot + w.Network.Params.Deadline - 1
	_, no := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.FetchReply, *refusal.Error)) { g.FetchSlot("", slot, done) })
	require.Equal(t, refusal.SlotNotReached, no.Code)
}

func TestAChainHasNoStateBeforeItsFirstSlot(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	w.commits(5*time.Second, w.send(add(late)))
	registered := w.Network.Registered(late)
	_, no := w.read(0, gateway.ReadRequest{Mode: gateway.ReadExactly, Slot: registered}, late)
	require.Equal(t, refusal.NotFound, no.Code)
	_, no = w.read(0, gateway.ReadRequest{Mode: gateway.ReadExactly, Slot: registered + 1}, late)
	require.Nil(t, no)
}

func TestFollowersOfASuspendedChainGetItsLastOutcomes(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	w.commits(5*time.Second, w.send(add(late)))
	learn := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, report := m.(*wire.ReportShare); report { // so that the suspension comes first
			return nil
		}
		return learn(from, to, m)
	}
	last := w.send(add(late))
	w.commits(time.Second, last)
	_, no := w.propose(w.suspension(true), admin)
	require.Nil(t, no)
	w.Filter = learn
	w.Run(time.Second)
	slot := last.last().Outcomes[0].Attestation.Statement.Slot
	reply, no := w.span(1, late, slot)
	require.Nil(t, no)
	slots, err := wire.SplitSpan(reply.Data)
	require.NoError(t, err)
	require.Equal(t, last.last().ID, slots[0].Outcomes[0].ID)
}

// slowly delays the answers of a kind that are sent to the second gateway, and counts them.
func slowly[T wire.Message](w *world, delay time.Duration) (count *int) {
	count = new(int)
	passing := false
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, slow := m.(T); !slow || passing || to.ID != w.Network.Gateways().Nodes[1] {
			return m
		}
		*count++
		w.After(delay, func() {
			passing = true
			from.Send(m, to.ID)
			passing = false
		})
		return nil
	}
	return count
}

func TestSlowSpansAreNotAskedForAgainAndAgain(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	sent := slowly[*wire.SpanShare](w, 3*time.Second)
	for range 2 {
		*sent = 0
		_, no := w.span(1, 1, 1)
		require.Nil(t, no)
	}
	require.Equal(t, w.Network.Executors(1).Quorum, *sent, "once it is known how long they take")
}

func TestSlowPagesAreWaitedFor(t *testing.T) {
	w := newWorld(t)
	a, b := w.send(add(1)), w.send(add(2))
	w.commits(time.Second, a, b)
	sent := slowly[*wire.FoundSlices](w, 5*time.Second)
	_, err := w.Page(1, a.last().Place.Slot)
	require.NoError(t, err)
	*sent = 0
	_, err = w.Page(2, b.last().Place.Slot)
	require.NoError(t, err)
	require.Equal(t, 1, *sent, "once it is known how long they take")
}

// Replicas that are short of time answer few questions, and not the same ones.
func TestAnswersOfReplicasMeetHoweverFarApartTheyCome(t *testing.T) {
	w := newWorld(t)
	executors, start := w.Network.Executors(1).Nodes, w.Elapsed()
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		turn := int((w.Elapsed() - start) / (4 * time.Second))
		if _, results := m.(*wire.Results); results && (turn%2 == 1 || from.ID != executors[turn/2%2]) {
			return nil
		}
		return m
	}
	w.commits(12*time.Second, w.send(add(1)))
}
