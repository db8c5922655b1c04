package executor_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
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

func TestAnExecutorWarnsOfItsLimitAndItsMemoryAndRefusesAlikeAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	w.executor(1, 2).Kill()
	var log strings.Builder
	w.Log = &log
	n := w.Add(w.executor(1, 2).ID, func(cfg node.Config) (node.Core, error) {
		cfg.Memory = 2 << 30
		return w.start(cfg)
	})
	require.NoError(t, n.Start())
	w.Run(choresAndMore)
	require.Contains(t, log.String(), "could outgrow this executor's memory")
	require.NotContains(t, log.String(), "nears its limit")

	held := w.metric(n, "state_bytes")
	change := wire.Change{Revision: 1, Chain: *w.Network.Chain(1)}
	change.Chain.StateLimit = uint64(held * (accounts + 1.5) / accounts) // room for one more account
	w.log.amend(change)
	pay := func(to uint32) wire.Cause {
		s := w.sign("pay", payment{0, to, 1}, 1)
		w.submit(0, s)
		return w.outcome(0, s).Reason.Cause
	}
	require.Equal(t, wire.Committed, pay(accounts))
	w.Run(15 * time.Second)
	require.Contains(t, log.String(), "nears its limit")
	require.Greater(t, w.metric(n, "state_bytes"), held)

	w.executor(1, 0).Crash()
	require.NoError(t, w.executor(1, 0).Start())
	w.Run(time.Second)
	require.Equal(t, wire.StateFull, pay(accounts+1))
	require.Equal(t, wire.Committed, pay(1))
	w.Run(3 * time.Second)
	require.Equal(t, w.roots(w.executor(1, 1)).State, w.roots(w.executor(1, 0)).State)
	require.True(t, w.executor(1, 0).Up())
}

// Each slot is judged by its own size, so that executors that have run further give the same answer.
func TestADryRunFailsWhereTheStateIsFull(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	n := w.executor(1, 0)
	w.Run(choresAndMore)
	change := wire.Change{Revision: 1, Chain: *w.Network.Chain(1)}
	change.Chain.StateLimit = uint64(w.metric(n, "state_bytes") * (accounts + 1.5) / accounts) // room for one more account
	w.log.amend(change)
	w.Run(time.Second)
	last := w.sign("pay", payment{0, accounts, 1}, 1)
	w.submit(0, last)
	filled := w.outcome(0, last).attestation.Slot
	try := func(slot wire.Slot, to uint32) string { return w.tryToPay(n, slot, to) }
	require.Equal(t, wire.StateFull.String(), try(filled, accounts+1))
	require.Empty(t, try(filled, 1), "it makes no key")
	require.Empty(t, try(filled-1, accounts+1), "there was room")
}
