package gateway_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestCancelledReadsKeepTheirPlacesUntilExecutorsAnswer(t *testing.T) {
	w := newWorld(t, shippedSlots)
	for range 4 {
		var cancels []func()
		w.on(0, func(g *gateway.Gateway) {
			for range wire.MaxOpenReads / 4 {
				cancels = append(cancels, g.Read(scans("greedy", 1), func(*gateway.ReadReply, *refusal.Error) {}))
			}
		})
		w.Run(100 * time.Millisecond)
		w.on(0, func(*gateway.Gateway) {
			for _, cancel := range cancels {
				cancel()
			}
		})
	}
	for _, executor := range w.Network.Executors(2).Nodes {
		require.InDelta(t, wire.MaxOpenReads/2-200, w.metricOf(executor, "executor_waiting_reads"), 200)
	}
	w.Run(4 * time.Second)
	require.Zero(t, w.metric("questions"))
}

func TestOneCallersReadsAskForFewPastSlotsAtOnce(t *testing.T) {
	const slots = 200
	w := newWorld(t, shippedSlots)
	w.commits(time.Second, w.stream(6*time.Second, 10*time.Millisecond, add(2))...)
	asked, answered := map[wire.Slot]bool{}, 0
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if question, is := m.(*wire.AskSlice); is && question.Slot <= slots {
			asked[question.Slot] = true
			return nil
		}
		return m
	}
	w.on(0, func(g *gateway.Gateway) {
		for slot := wire.Slot(1); slot <= slots; slot++ {
			own := &memory{caller: "greedy", limit: 1 << 30}
			if slot == slots {
				own.caller = "modest"
			}
			questions := []gateway.Question{{Chain: 2, Question: wire.Question{Query: "total"}}}
			g.Read(gateway.ReadRequest{Questions: questions, Mode: gateway.ReadExactly, Slot: slot, Memory: own},
				func(_ *gateway.ReadReply, no *refusal.Error) {
					require.Nil(t, no)
					answered++
				})
		}
	})
	w.Run(100 * time.Millisecond)
	require.True(t, asked[slots])
	require.LessOrEqual(t, len(asked), 33)
	w.Filter = nil
	require.True(t, w.RunUntil(2*time.Second, func() bool { return answered == slots }))
}

func TestCancelledReadsOfAComingSlotAreNotKeptUntilASlotComes(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Sequencers(), true)
	w.Run(time.Second)
	var all []weak.Pointer[memory]
	for range 500 {
		w.on(0, func(g *gateway.Gateway) {
			req := scans("impatient", 1)
			req.Mode, req.Slot = gateway.ReadAtLeast, 1e6
			all = append(all, weak.Make(req.Memory.(*memory)))
			g.Read(req, func(_ *gateway.ReadReply, no *refusal.Error) { require.Fail(t, "it has ended", no) })()
		})
	}
	runtime.GC()
	for _, read := range all[:len(all)-10] {
		require.Nil(t, read.Value())
	}
	runtime.KeepAlive(w)
}

// The executors' disks are as slow as an archive.
func TestOneCallersLookupsLeaveAnotherItsAnswer(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.commits(time.Second, w.send(add(2)))
	w.Run(time.Second)
	for _, executor := range w.Network.Executors(2).Nodes {
		w.Node(executor).WorkTime = 100 * time.Millisecond
	}
	ends := map[string]map[refusal.Code]int{"greedy": {}, "modest": {}}
	lookUp := func(caller string, count int) {
		w.on(0, func(g *gateway.Gateway) {
			for i := range count {
				g.Lookup(caller, wire.ID{caller[0], byte(i), byte(i >> 8)}, 2, func(_ *gateway.LookupReply, no *refusal.Error) { ends[caller][no.Code]++ })
			}
		})
	}
	lookUp("greedy", 4096)
	for range 3 {
		w.Run(time.Second)
		lookUp("modest", 1)
	}
	w.Run(4 * time.Second)
	require.Equal(t, map[refusal.Code]int{refusal.NotFound: 3}, ends["modest"])
	require.Zero(t, ends["greedy"][refusal.Unavailable], "the chain is not to blame")
	require.Zero(t, w.metric("lookups"))
}
