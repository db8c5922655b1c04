package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestFinalReadIsFreshOnAGatewayThatTrailsTheLog(t *testing.T) {
	w := newWorld(t)
	trailing, deaf := w.Network.Gateways().Nodes[1], true
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.ProvenSlice); ok && to.ID == trailing && deaf {
			return nil
		}
		return m
	}
	w.commits(time.Second, w.send(add(1)))
	stale, no := w.read(1, gateway.ReadRequest{Mode: gateway.ReadAtLeast}, 1)
	require.Nil(t, no)
	require.Equal(t, "0", string(stale.Readings[0].Statement.Result))
	w.After(300*time.Millisecond, func() { deaf = false })
	w.requireTotal(1, 1, 1)
}

func TestReadModes(t *testing.T) {
	w := newWorld(t)
	a := w.send(add(1), add(2))
	w.commits(time.Second, a)
	slot := a.last().Outcomes[0].Attestation.Statement.Slot
	for _, c := range []struct {
		req  gateway.ReadRequest
		want string
	}{
		{gateway.ReadRequest{}, "1"},
		{gateway.ReadRequest{Mode: gateway.ReadExactly, Slot: slot - 1}, "0"},
		{gateway.ReadRequest{Mode: gateway.ReadExactly, Slot: slot}, "1"},
		{gateway.ReadRequest{Mode: gateway.ReadAtLeast, Slot: slot + 3}, "1"},
		{gateway.ReadRequest{Mode: gateway.ReadProvisional}, "1"},
	} {
		reply, no := w.read(1, c.req, 2, 1)
		require.Nil(t, no)
		require.GreaterOrEqual(t, reply.Slot, c.req.Slot)
		require.Equal(t, c.req.Mode == gateway.ReadProvisional, reply.Provisional)
		for i, r := range reply.Readings {
			require.Equal(t, wire.ChainID(2-i), r.Statement.Chain)
			require.Equal(t, c.want, string(r.Statement.Result))
			require.Equal(t, reply.Provisional, r.Statement.Provisional)
			require.True(t, reply.Provisional || r.Statement.Slot == reply.Slot)
			require.Equal(t, !reply.Provisional, r.Verify(w.Network) == nil)
		}
	}
}

func TestReadsThatCannotBeServedSaySo(t *testing.T) {
	w := newWorld(t)
	refused := func(want refusal.Code, req gateway.ReadRequest, chains ...wire.ChainID) {
		_, no := w.read(0, req, chains...)
		require.NotNil(t, no)
		require.Equal(t, want, no.Code)
	}
	refused(refusal.Malformed, gateway.ReadRequest{})
	refused(refusal.UnknownChain, gateway.ReadRequest{}, 9)
	refused(refusal.SlotNotReached, gateway.ReadRequest{Mode: gateway.ReadExactly, Slot: 1 << 30}, 1)
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if answers, ok := m.(*wire.Answers); ok {
			return &wire.Answers{Answers: []wire.Answer{{Request: answers.Answers[0].Request, Status: wire.ReadTooOld}}}
		}
		return m
	}
	refused(refusal.SlotTooOld, gateway.ReadRequest{Mode: gateway.ReadExactly, Slot: 1}, 1)
	w.Filter = nil
	w.isolate(w.Network.Executors(1), true)
	refused(refusal.Unavailable, gateway.ReadRequest{}, 2, 1)
	w.isolate(w.Network.Sequencers(), true)
	refused(refusal.Unavailable, gateway.ReadRequest{}, 2)
}

func TestReadsShareMessagesAndAvoidADeadExecutor(t *testing.T) {
	w := newWorld(t)
	dead := w.Network.Executors(1).Nodes[1]
	w.Node(dead).Crash()
	w.requireTotal(0, 1, 0)
	tips, asks, served := 0, 0, 0
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.AskTip:
			tips++
		case *wire.AskReads:
			asks++
		}
		return m
	}
	req := gateway.ReadRequest{Questions: []gateway.Question{{Chain: 1, Question: wire.Question{Query: "total"}}}}
	w.on(0, func(g *gateway.Gateway) {
		for range 500 {
			g.Read(req, func(_ *gateway.ReadReply, no *refusal.Error) {
				require.Nil(t, no)
				served++
			})
		}
	})
	w.Run(12 * time.Millisecond)
	require.Equal(t, []int{w.Network.Sequencers().Size(), 2, 500}, []int{tips, asks, served})
}

func TestLookupFetchAndRoots(t *testing.T) {
	w := newWorld(t)
	s := w.sign(time.Minute, call{1, "add", 3000}, add(2))
	lookup := func() (*gateway.LookupReply, *refusal.Error) {
		return ask(w, 1, func(g *gateway.Gateway, done func(*gateway.LookupReply, *refusal.Error)) {
			g.Lookup("", s.Header.ID(), 2, done)
		})
	}
	_, no := lookup()
	require.Equal(t, refusal.NotFound, no.Code)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message { // so that the bundle stays open
		if _, reports := m.(*wire.ReportShare); reports && from.ID.Chain == 1 {
			return nil
		}
		return m
	}
	a := w.submit(0, s)
	require.True(t, w.RunUntil(time.Second, func() bool { return a.last().Stage == gateway.Provisional }))
	found, no := lookup()
	w.Filter = nil
	require.Nil(t, no)
	require.True(t, found.Open)
	w.commits(time.Second, a)
	require.Equal(t, a.last().Place, found.Place)
	found, no = lookup()
	require.Nil(t, no)
	require.Equal(t, a.last().Outcomes[1].ProvenOutcome, found.Outcome.ProvenOutcome)
	require.NoError(t, found.Outcome.Attestation.Verify(w.Network))

	w.Node(w.Network.Executors(2).Nodes[0]).Crash()
	roots, _ := ask(w, 1, func(g *gateway.Gateway, done func([]*wire.Roots, *refusal.Error)) {
		g.Roots("", 2, 0, 100, done)
	})
	require.Nil(t, roots[0])
	require.Equal(t, roots[1].Roots, roots[2].Roots)
	statement := found.Outcome.Attestation.Statement
	require.Contains(t, roots[1].Roots, wire.SlotRoot{Slot: statement.Slot, Root: statement.Root})

	w.Node(w.Network.Storage().Nodes[0]).Crash()
	fetch := func(place wire.Place, chains ...wire.ChainID) (*gateway.FetchReply, *refusal.Error) {
		return ask(w, 1, func(g *gateway.Gateway, done func(*gateway.FetchReply, *refusal.Error)) {
			g.Fetch("", place, chains, done)
		})
	}
	sections := []gateway.Section{{Chain: 1, Data: s.AppendEntry(nil, 0)}, {Chain: 2, Data: s.AppendEntry(nil, 1)}}
	place := a.last().Place
	whole, no := fetch(place)
	require.Nil(t, no)
	require.NoError(t, whole.Slice.Verify(w.Network))
	require.Equal(t, sections, whole.Sections)
	part, _ := fetch(place, 2)
	require.Equal(t, sections[1:], part.Sections)
	_, no = fetch(wire.Place{Slot: place.Slot, Batch: 7})
	require.Equal(t, refusal.NotFound, no.Code)
}

func TestReadsOfAStuckChainAreRefusedWithoutAskingIt(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(1), true)
	w.stream(time.Second, 100*time.Millisecond, add(1))
	began := w.Elapsed()
	_, no := w.read(0, gateway.ReadRequest{}, 2, 1)
	require.Equal(t, refusal.ChainLagging, no.Code)
	require.Equal(t, "chain-1", no.Chain)
	require.Equal(t, began, w.Elapsed())
	w.requireTotal(0, 2, 0)

	w.isolate(w.Network.Executors(1), false)
	w.Run(2 * time.Second)
	_, no = w.read(0, gateway.ReadRequest{}, 2, 1)
	require.Nil(t, no)
}

func TestAChainThatDoesNotAnswerHoldsUpOnlyItsOwnReads(t *testing.T) {
	w := newWorld(t)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Answers); ok && from.ID.Chain == 1 {
			return nil
		}
		return m
	}
	served, refused := map[string]int{}, map[string]int{}
	req := gateway.ReadRequest{Questions: []gateway.Question{{Chain: 1, Question: wire.Question{Query: "total"}}}}
	flood := func(caller string, count int) {
		w.on(0, func(g *gateway.Gateway) {
			for req.Memory = (&memory{caller: caller, limit: 1 << 30}); count > 0; count-- {
				g.Read(req, func(_ *gateway.ReadReply, no *refusal.Error) {
					if no == nil {
						served[caller]++
						return
					}
					require.Equal(t, []any{refusal.Overloaded, "chain-1"}, []any{no.Code, no.Chain})
					refused[caller]++
				})
			}
		})
	}
	flood("greedy", wire.MaxOpenReads)
	flood("modest", 300)
	require.Equal(t, map[string]int{"greedy": wire.MaxOpenReads / 2}, refused)
	w.Run(time.Second)
	w.requireTotal(0, 2, 0)

	w.Filter = nil
	w.Run(time.Second)
	require.Equal(t, map[string]int{"greedy": wire.MaxOpenReads / 2, "modest": 300}, served)
	w.requireTotal(0, 1, 0)
}

func TestAReadThatEndsOnAStuckChainLeavesNothingOverdue(t *testing.T) {
	w := newWorld(t)
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Answers); ok {
			return nil
		}
		return m
	}
	total := wire.Question{Query: "total"}
	req := gateway.ReadRequest{Questions: slices.Repeat([]gateway.Question{{Chain: 1, Question: total}}, 50)}
	req.Questions = append(req.Questions, gateway.Question{Chain: 2, Question: total})
	w.isolate(w.Network.Executors(2), true)
	var refused []refusal.Code
	w.on(0, func(g *gateway.Gateway) {
		for range 6 {
			g.Read(req, func(_ *gateway.ReadReply, no *refusal.Error) { refused = append(refused, no.Code) })
		}
	})
	w.stream(1500*time.Millisecond, 100*time.Millisecond, add(2))
	require.Equal(t, slices.Repeat([]refusal.Code{refusal.ChainLagging}, 6), refused)
	w.Filter = nil
	w.requireTotal(0, 1, 0)
}
