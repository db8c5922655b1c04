package executor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestTheDiskHoldsAFewTimesTheStateHoweverFastItIsOverwritten(t *testing.T) {
	t.Parallel()
	const values, rounds = 40, 16
	w := newWorld(t, 1, 1)
	w.executor(1, 1).Kill()
	w.executor(1, 2).Kill()
	noise := make([]byte, app.MaxValueBytes) // which the files cannot compress
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	n, writing := w.executor(1, 0), coins(0)
	app.Call(writing, "write", "", func(ctx *app.Context, p payment) (app.None, error) {
		ctx.Set(fmt.Sprint(p.Amount%values), noise[p.Amount:])
		return app.None{}, nil
	})
	n.Kill()
	w.apps[n.ID] = writing
	require.NoError(t, n.Start())
	w.Run(time.Second)

	var most int64
	for i := range values * rounds {
		w.submit(0, w.sign("write", payment{Amount: uint64(i)}, 1))
		w.Run(10 * time.Millisecond)
		most = max(most, checkpointBytes(t, n))
	}
	w.Run(time.Second)
	require.Len(t, w.outcomes, values*rounds)
	for _, told := range w.outcomes {
		require.Equal(t, wire.Committed, told.Reason.Cause)
	}
	times := float64(most) / (values * app.MaxValueBytes)
	t.Log(times)
	require.Greater(t, times, 1.0)
	require.Less(t, times, 9.0)
}

func checkpointBytes(t *testing.T, n *sim.Node) (total int64) {
	files := n.Disk.FS
	dir := files.PathJoin(sim.Dir, "chain")
	names, err := files.List(dir)
	require.NoError(t, err)
	for _, name := range names {
		info, err := files.Stat(files.PathJoin(dir, name))
		require.NoError(t, err)
		total += info.Size()
	}
	return total
}
