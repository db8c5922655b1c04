package executor_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/wire"
)

// Gateways shed a chain's traffic by how late its reports are, and those follow the calls.
func TestCallsThatWriteMuchWaitForTheirRootsAndAreAnsweredInPieces(t *testing.T) {
	t.Parallel()
	const slots, writes = 30, 10_000
	w := newWorld(t, 1, 1)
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
