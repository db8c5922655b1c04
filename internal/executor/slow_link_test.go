package executor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const megabit = 1_000_000 / 8 // bytes a second

// grownWorld has a chain with 6 MB of state, 6 MB of history and 40 MB of log. It returns an emptied executor.
func grownWorld(t *testing.T) (*world, *sim.Node) {
	w := newWorld(t, 1, 1)
	for index := range uint8(3) {
		a, n := coins(0), w.executor(1, index)
		app.Call(a, "fill", "", func(ctx *app.Context, p payment) (app.None, error) {
			value := make([]byte, 15_000)
			_, _ = rand.NewChaCha8([32]byte{byte(p.To), byte(p.To >> 8)}).Read(value)
			for i := range 500 { // so that running it again would take long
				ctx.Set(fmt.Sprint("small", i), value[:1])
			}
			for range 15 {
				ctx.Emit("noise", noise)
			}
			ctx.Set(fmt.Sprint("large", p.To), value)
			return app.None{}, nil
		})
		n.Wipe()
		if w.apps[n.ID] = a; index < 2 {
			require.NoError(t, n.Start())
		}
	}
	for i := range uint32(400) {
		w.submit(0, w.pad(w.sign("fill", payment{To: i}, 1), 100_000))
		w.Run(20 * time.Millisecond)
	}
	w.Run(15 * time.Second)
	return w, w.executor(1, 2)
}

// catchUp starts an empty executor while the chain goes on with so many bytes a second, and returns what it took.
func (w *world) catchUp(n *sim.Node, load int) (took time.Duration, bytes int) {
	n.Wipe()
	n.Received = 0
	require.NoError(w.t, n.Start())
	for ; !n.Core.Ready(); took += 100 * time.Millisecond {
		require.Less(w.t, took, 5*time.Minute)
		w.submit(0, w.pad(w.pay(1), load/10))
		w.Run(100 * time.Millisecond)
	}
	return took, n.Received
}

func TestCatchingUpMovesAtMostTwiceWhatItNeeds(t *testing.T) {
	t.Parallel()
	w, n := grownWorld(t)
	for _, mbit := range []int{1000, 20, 1} {
		n.Bandwidth = mbit * megabit
		load := min(n.Bandwidth/8, 3*megabit)
		took, bytes := w.catchUp(n, load)
		const stored = 12_500_000
		needed := stored + int(took.Seconds()*float64(load))
		t.Logf("%d Mbit/s: %s, %d bytes, of which %d needed", mbit, took, bytes, needed)
		require.Less(t, bytes, 2*needed)
		require.Less(t, took.Seconds(), 1+2*stored/float64(n.Bandwidth-load))
		require.EqualValues(t, 1, w.metric(n, "snapshots_total"))
		require.Zero(t, w.metric(n, "snapshots_failed_total"))
		w.Run(15 * time.Second)
		w.requireSameRoots(1)
	}
}

func TestLostPartsAreAskedForAgainAndAStallingPeerHardlyDelaysTheLog(t *testing.T) {
	t.Parallel()
	w, n := grownWorld(t)
	n.Bandwidth = 1000 * megabit
	lost := false
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if part, ok := m.(*wire.SnapshotPart); ok && part.Index == 2 && !lost {
			lost = true
			return nil
		}
		return m
	}
	took, _ := w.catchUp(n, 1000)
	require.Less(t, took, 3*time.Second)
	require.EqualValues(t, 1, w.metric(n, "snapshots_total"))

	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.SnapshotPart); ok {
			return nil
		}
		return m
	}
	took, _ = w.catchUp(n, 1000)
	require.Less(t, took, 3*time.Second, "two seconds more than the log needs")
	require.Zero(t, w.metric(n, "snapshots_total"))
}
