package gateway_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// forgeUntilEnd has chain 1's executors send the second gateway a signed statement and nothing else, until an attempt ends.
func (w *world) forgeUntilEnd(a *attempt, s wire.Statement, message func(wire.TreeSignature) wire.Message) gateway.Update {
	forged := map[wire.NodeID]wire.Message{}
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == wire.RoleExecutor && reflect.TypeOf(m) != reflect.TypeOf(forged[from.ID]) {
			return nil
		}
		return m
	}
	w.isolate(w.Network.Executors(1), false)
	for start := w.Elapsed(); w.Elapsed() < start+5*time.Second && !a.last().Stage.Last(); w.Run(10 * time.Millisecond) {
		for _, id := range w.Network.Executors(1).Nodes {
			m := message(w.Network.Sign(id.Index, w.Node(id).Key, s))
			forged[id] = m
			w.Node(id).Send(m, w.Network.Gateways().Nodes[1])
		}
	}
	return a.last()
}

func TestALyingChainCannotMakeAGatewayCallAnAbortExpired(t *testing.T) {
	w := newWorld(t, defaultParams)
	w.isolateChains(true)
	s := w.fresh(time.Second, add(1), add(2))
	want := w.await(5*time.Second, w.submit(0, s)).Abort
	absence := wire.AbsenceOf(w.Network, 1, s.Header.ID(), s.Header.Expiry)
	u := w.forgeUntilEnd(w.submit(1, s), &absence, func(signature wire.TreeSignature) wire.Message {
		return &wire.Unresolved{IDs: []wire.Standing{{ID: s.Header.ID(), State: wire.IDExpired, Signature: signature}}}
	})
	require.Len(t, u.Absences, 1)
	abort, err := w.settle(s, u)
	require.NoError(t, err)
	require.Equal(t, want, abort, "what a client finds")
	require.Equal(t, want, u.Abort, "what the gateway says")
}

func TestALyingChainCannotMakeAGatewayShowALaterCopy(t *testing.T) {
	w := newWorld(t, defaultParams)
	w.isolateChains(true)
	s := w.fresh(time.Minute, add(1), add(2))
	honest := w.submit(0, s)
	w.savedAt(honest)
	w.Run(100 * time.Millisecond)
	misled := w.submit(1, s)
	later := w.savedAt(misled)
	list := wire.Outcomes{{ID: s.Header.ID(), Place: later, Reason: wire.Reason{Cause: wire.TimedOut}, Culprit: 2}}
	statement := wire.Attestation{Chain: 1, Slot: later.Slot, Outcomes: list.Tree().Root(), Count: 1}
	u := w.forgeUntilEnd(misled, &statement, func(signature wire.TreeSignature) wire.Message {
		return &wire.Results{Attestation: statement, Signature: signature, Excerpt: list.Excerpt(list.Tree(), []uint32{0})}
	})
	require.Len(t, u.Outcomes, 1)
	want := w.await(time.Second, honest).Abort
	require.Equal(t, want, u.Abort, "what the gateway says")
	abort, err := w.settle(s, u)
	require.NoError(t, err)
	require.Equal(t, want, abort, "what a client finds")
}

func TestAGatewayReadsASilentChainsPastOnceForAllItsBundles(t *testing.T) {
	skipIfShort(t)
	w := newWorld(t, defaultParams)
	old := []*wire.Submission{w.fresh(time.Minute, add(1), add(2)), w.fresh(time.Minute, add(1), add(2))}
	w.commits(time.Second, w.stream(20*time.Second, 16*time.Millisecond, add(2))...) // more sections than it keeps
	w.isolate(w.Network.Executors(2), true)
	w.savedAt(w.submit(1, old[1]))
	w.requireAbort(old[0], w.await(6*time.Second, w.submit(0, old[0])), wire.TimedOut, 2)
	once := w.metric("fetch_bytes_total")
	w.requireAbort(old[1], w.await(2*time.Second, w.submit(0, old[1])), wire.TimedOut, 2)
	require.Less(t, w.metric("fetch_bytes_total"), 1.1*once)
}

func TestFetchMoreGivesTheFirstSectionsThatAreListedAndFit(t *testing.T) {
	w := newWorld(t)
	var places []wire.Place
	var want []gateway.Section
	for _, memo := range []int{0, 10, 40 << 10, 40 << 10} {
		s := w.sign(time.Minute, call{chain: 1, method: "add", memo: memo})
		places = append(places, w.await(time.Second, w.submit(0, s)).Place)
		want = append(want, gateway.Section{Chain: 1, Data: s.AppendEntry(nil, 0)})
	}
	more := func(places ...wire.Place) (*gateway.MoreReply, *refusal.Error) {
		return ask(w, 1, func(g *gateway.Gateway, done func(*gateway.MoreReply, *refusal.Error)) {
			g.FetchMore("", 1, places, done)
		})
	}
	w.Run(wire.IdleInterval)
	for range 100 { // each gives its room back
		reply, no := more(places...)
		require.Nil(t, no)
		require.Equal(t, want[:3], reply.Sections)
	}
	reply, no := more(places[0], wire.Place{Slot: places[0].Slot, Batch: 9}, places[1])
	require.Nil(t, no)
	require.Equal(t, want[:1], reply.Sections)
	_, no = more(places[1], places[0])
	require.Equal(t, refusal.Malformed, no.Code)
	_, no = more(wire.Place{Slot: 1 << 40})
	require.Equal(t, refusal.SlotNotReached, no.Code)
}
