package executor_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

// Gateways shed a chain's traffic by how late its reports are, and those follow the calls.
func TestCallsThatWriteMuchWaitForTheirRootsAndAreAnsweredInPieces(t *testing.T) {
	t.Parallel()
	const slots, writes = 30, 10_000
	w := newWorld(t, 1, 1, func(g *wire.Genesis) { g.Version = uint8(wire.LegacyRules) }) // which pace no writes
	w.executor(1, 1).Kill()
	w.executor(1, 2).Kill()
	n, writing := w.executor(1, 0), coins(0)
	app.Call(writing, "write", "", func(ctx *app.Context, p payment) (app.None, error) {
		for i := range writes {
			ctx.Set(fmt.Sprint(i), fmt.Append(nil, p.Amount))
		}
		return app.None{}, nil
	})
	n.Kill()
	w.apps[n.ID] = writing
	require.NoError(t, n.Start())
	w.Run(time.Second)

	n.WorkTime = 100 * time.Millisecond
	for i := range slots {
		w.submit(0, w.sign("write", payment{Amount: uint64(i)}, 1))
		w.Run(10 * time.Millisecond)
	}
	mostAhead, mostAtOnce := 0, 0
	for deadline := w.Now().Add(20 * time.Second); len(w.outcomes) < slots; {
		require.True(t, w.Now().Before(deadline))
		before := len(w.outcomes)
		w.Run(time.Millisecond)
		mostAtOnce = max(mostAtOnce, len(w.outcomes)-before)
		mostAhead = max(mostAhead, int(w.metric(n, "outcomes_total"))-len(w.outcomes))
	}
	for _, told := range w.outcomes {
		require.Equal(t, wire.Committed, told.Reason.Cause)
	}
	require.InDelta(t, 15, mostAhead, 5, "about a second's roots")
	require.LessOrEqual(t, mostAtOnce, 2)
}

func TestAHeavyWriterIsShedAndItsChainStaysPrompt(t *testing.T) {
	t.Parallel()
	const writes = 14_000
	w := newWorld(t, 1, 1)
	w.executor(1, 2).Kill()
	for index := range uint8(2) {
		n, writing := w.executor(1, index), coins(0)
		app.Call(writing, "write", "", func(ctx *app.Context, p payment) (app.None, error) {
			for i := range writes {
				ctx.Set(fmt.Sprint(i), fmt.Append(nil, p.Amount))
			}
			return app.None{}, nil
		})
		n.Kill()
		w.apps[n.ID], n.WorkTime = writing, 100*time.Millisecond
		require.NoError(t, n.Start())
	}
	w.Run(2 * time.Second)

	var heavy, light []*wire.Submission
	for round := range 150 {
		for range 8 {
			heavy = append(heavy, w.sign("write", payment{Amount: uint64(len(heavy))}, 1))
		}
		light = append(light, w.sign("pay", payment{}, 1))
		w.submit(0, append(slices.Clone(heavy[8*round:]), light[round])...)
		w.Run(20 * time.Millisecond)
		require.GreaterOrEqual(t, len(w.outcomes), 9*(round-50), "all is final within a second")
	}
	for _, s := range light {
		require.Equal(t, wire.Committed, w.outcome(0, s).Reason.Cause)
	}
	causes := map[wire.Cause]int{}
	for _, s := range heavy {
		causes[w.outcome(0, s).Reason.Cause]++
	}
	require.InDelta(t, 20, causes[wire.Committed], 2)
	require.Equal(t, len(heavy), causes[wire.Committed]+causes[wire.Busy])
}
