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

func (w *world) span(via int, chain wire.ChainID, from wire.Slot) (*gateway.SpanReply, *refusal.Error) {
	w.t.Helper()
	return ask(w, via, func(g *gateway.Gateway, done func(*gateway.SpanReply, *refusal.Error)) {
		g.Span(gateway.SpanRequest{Chain: chain, From: from}, done)
	})
}

// history reads a chain's outcomes from the first slot to the newest, checking each span as a client does.
func (w *world) history(chain wire.ChainID) (ids []wire.ID, spans int) {
	w.t.Helper()
	for from, newest := wire.Slot(1), w.status().Slot; from <= newest; spans++ {
		reply, no := w.span(1, chain, from)
		require.Nil(w.t, no)
		span := reply.Span.Statement
		require.NoError(w.t, reply.Span.Verify(w.Network))
		slots, err := wire.SplitSpan(reply.Data)
		require.NoError(w.t, err)
		want := wire.Span{Chain: chain, From: from, Until: span.Until}
		want.Seal(reply.Data, slots)
		require.Equal(w.t, want, span)
		for _, slot := range slots {
			require.True(w.t, from <= slot.Slot && slot.Slot <= span.Until)
			for _, outcome := range slot.Outcomes {
				ids = append(ids, outcome.ID)
			}
		}
		from = span.Until + 1
	}
	return ids, spans
}

func idsOf(attempts []*attempt) (ids []wire.ID) {
	for _, a := range attempts {
		ids = append(ids, a.last().ID)
	}
	return ids
}

func TestSpansHoldEachOutcomeOnceFromDiskAndMemory(t *testing.T) {
	w := newWorld(t)
	attempts := w.stream(100*time.Millisecond, 10*time.Millisecond, add(1), add(2))
	w.Run(16 * time.Second) // past a checkpoint
	attempts = append(attempts, w.stream(100*time.Millisecond, 10*time.Millisecond, add(1))...)
	w.commits(time.Second, attempts...)

	w.Node(w.Network.Executors(1).Nodes[0]).Isolated = true
	ids, _ := w.history(1)
	require.ElementsMatch(t, idsOf(attempts), ids)
	ids, _ = w.history(2)
	require.ElementsMatch(t, idsOf(attempts[:10]), ids)
}

// The watcher has another gateway than the sender, and must not need to ask: so it also holds once a primary is gone.
func TestAnOutcomeReachesAWatcherAsSoonAsItsSender(t *testing.T) {
	w := newWorld(t)
	next, asking, watched := w.status().Slot, false, map[wire.ID]bool{}
	follow := func(long time.Duration) {
		for range long / time.Millisecond {
			if !asking {
				asking = true
				w.on(1, func(g *gateway.Gateway) {
					g.Span(gateway.SpanRequest{Chain: 1, From: next}, func(r *gateway.SpanReply, no *refusal.Error) {
						require.Nil(t, no)
						span := r.Span.Statement
						require.NoError(t, r.Span.Verify(w.Network))
						require.True(t, span.Continues(next, 0))
						pages, err := wire.SplitSpan(r.Data)
						require.NoError(t, err)
						span.Seal(r.Data, pages)
						require.Equal(t, r.Span.Statement, span)
						for _, l := range span.List(pages) {
							watched[l.Outcome.ID] = true
						}
						next, asking = span.Until+1, false
					})
				})
			}
			w.Run(time.Millisecond)
		}
	}
	pay := func() (told bool) {
		a := w.submit(0, w.sign(time.Minute, add(1)))
		for waited := 0; len(a.updates) == 0 || a.last().Stage != gateway.Final; waited++ {
			require.Less(t, waited, 3000)
			follow(time.Millisecond)
		}
		follow(3 * time.Millisecond)
		return watched[a.last().ID]
	}
	follow(200 * time.Millisecond)
	for i := range 10 {
		require.True(t, pay(), "payment %d", i)
		follow(time.Duration(i) * 37 * time.Millisecond)
	}
	w.Node(w.Network.Executors(1).Nodes[0]).Kill()
	pay()
	for i := range 5 {
		require.True(t, pay(), "payment %d without a primary", i)
	}
}

func TestALongHistoryComesInSeveralSpans(t *testing.T) {
	w := newWorld(t)
	const perSlot, smallestOutcome = 500, 38
	var attempts []*attempt
	for len(attempts) < wire.SpanBytes/smallestOutcome+2*perSlot {
		for range perSlot {
			attempts = append(attempts, w.send(add(1)))
		}
		w.commits(time.Second, attempts[len(attempts)-perSlot:]...)
	}
	w.Run(time.Second)
	ids, spans := w.history(1)
	require.Len(t, ids, len(attempts))
	require.Greater(t, spans, 1)
}

func TestWatchersShareASpanAndOutlastAnOutageAndALiar(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	var replies []*gateway.SpanReply
	w.on(0, func(g *gateway.Gateway) {
		take := func(r *gateway.SpanReply, _ *refusal.Error) { replies = append(replies, r) }
		g.Span(gateway.SpanRequest{Chain: 1, From: 1}, take)
		g.Span(gateway.SpanRequest{Chain: 1, From: 1}, take)
		g.Span(gateway.SpanRequest{Chain: 1, From: 1}, take)()
		// Two executors' seats claim the same span, but neither signed it.
		for _, executor := range w.Network.Executors(1).Nodes[:2] {
			g.Receive(executor,
				&wire.SpanShare{Span: wire.Span{Chain: 1, From: 1, Until: 9, Outcomes: wire.SpanDigest(nil)}})
		}
		g.Receive(w.Network.Executors(1).Nodes[0], &wire.SpanMissing{From: 1})
	})
	w.Run(5 * time.Second)
	require.Empty(t, replies)
	w.isolate(w.Network.Executors(1), false)
	w.Run(5 * time.Second)
	require.Len(t, replies, 2)
	require.Same(t, replies[0], replies[1])
	require.NoError(t, replies[0].Span.Verify(w.Network))
}

func TestOldOutcomesAreAnsweredAlsoAfterAllExecutorsLostThem(t *testing.T) {
	skipIfShort(t)
	w := newWorld(t, func(g *wire.Genesis) { g.Params.LifetimeSeconds = 4 })
	var attempts []*attempt
	first := w.sign(2*time.Second, add(1))
	for s := first; len(attempts) < 6; s = w.sign(2*time.Second, add(1)) {
		attempts = append(attempts, w.submit(0, s))
		w.commits(time.Second, attempts[len(attempts)-1])
		w.Run(15 * time.Second)
	}
	lookup := func(id wire.ID) *refusal.Error {
		_, no := ask(w, 1, func(g *gateway.Gateway, done func(*gateway.LookupReply, *refusal.Error)) {
			g.Lookup("", id, 1, done)
		})
		return no
	}
	requireAll := func() {
		ids, _ := w.history(1)
		require.Equal(t, idsOf(attempts), ids)
		require.Equal(t, ids[:1], w.listed(first.Legs[0].Signer))
		require.Nil(t, lookup(ids[0]))
		require.Equal(t, refusal.NotFound, lookup(wire.ID{1}).Code)
		w.commits(time.Second, w.submit(1, first))
	}
	requireAll()

	// They keep their state, so only a replay brings history back. That needs the storage nodes.
	w.isolate(w.Network.Storage(), true)
	for _, id := range w.Network.Executors(1).Nodes {
		n := w.Node(id)
		n.Kill()
		require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/history"))
		require.NoError(t, n.Start())
	}
	w.Run(10 * time.Second)
	_, no := w.span(0, 1, 1)
	_, unlisted := w.listing(0, wire.Selection{OldestFirst: true, Limit: 1})
	for _, no := range []*refusal.Error{no, unlisted, lookup(first.Header.ID()), lookup(wire.ID{1})} {
		require.Equal(t, refusal.Unavailable, no.Code)
		require.ErrorContains(t, no, "still rebuilding")
	}
	_, no = w.span(0, 1, 0)
	require.Nil(t, no)
	w.isolate(w.Network.Storage(), false)
	w.Run(20 * time.Second)
	requireAll()
}
