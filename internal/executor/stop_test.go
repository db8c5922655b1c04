package executor_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestACleanStopAtAnyMomentSavesAllThatWasTold(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	for round := range 40 {
		n := w.executor(1, uint8(round%2))
		w.load(100*time.Millisecond, 5)
		w.submit(0, w.pay(1))
		ran := w.metric(n, "outcomes_total")
		require.True(t, w.RunUntil(time.Second, func() bool { return w.metric(n, "outcomes_total") > ran }))
		w.Run(time.Duration(round/2) * 50 * time.Microsecond)

		settled := false
		n.Do(func() { node.Settle(n.Core, func() { settled = true }) })
		require.True(t, w.RunUntil(time.Second, func() bool { return settled }))
		require.NoError(t, n.Core.Close())
		n.Kill()
		w.Run(100 * time.Millisecond)

		var told wire.Slot
		for _, o := range w.outcomes {
			told = max(told, o.attestation.Slot)
		}
		require.GreaterOrEqual(t, w.nominate(n.ID.Index, "").Slot, told)
		require.NoError(t, n.Start())
		w.Run(time.Second)
	}
}

func TestACleanStopTriesAFullDiskOnceMore(t *testing.T) {
	t.Parallel()
	for _, roomReturns := range []bool{true, false} {
		w := newWorld(t, 1, 1)
		n := w.executor(1, 0)
		n.DiskFault = sim.Failing(errorfs.OpFileWrite, syscall.ENOSPC)
		w.load(200*time.Millisecond, 5)
		w.Run(16 * time.Second)
		require.Positive(t, w.metric(n, "writes_failed_total"))
		if roomReturns {
			n.DiskFault = nil
		}
		var saved float64
		n.Do(func() { node.Settle(n.Core, func() { saved = w.metric(n, "saved_slot") }) })
		w.Run(2 * time.Second)
		if roomReturns {
			require.Positive(t, saved)
		} else {
			require.ErrorContains(t, n.Err, "does not take the chain's newest state")
		}
	}
}

// tiedWorld has a chain whose call "tie" is not deterministic: each executor goes by another hexadecimal digit of the amount.
func tiedWorld(t *testing.T) *world {
	w := newWorld(t, 4, 1)
	for i := range uint8(3) {
		a, n := coins(0), w.executor(1, i)
		app.Call(a, "tie", "", func(ctx *app.Context, p payment) (app.None, error) {
			return app.None{}, balances.Add(ctx, p.To, 1+p.Amount>>(4*i)&0xf)
		})
		n.Kill()
		w.apps[n.ID] = a
		require.NoError(t, n.Start())
	}
	w.Run(time.Second)
	w.submit(0, w.pay(1))
	w.Run(3 * time.Second) // for a checkpoint, so that the next is far off
	return w
}

func TestAnExecutorThatWasOutvotedOutvotesNobody(t *testing.T) {
	t.Parallel()
	w := tiedWorld(t)
	for _, results := range []uint64{0x100, 0x010} {
		w.submit(0, w.sign("tie", payment{0, 1, results}, 1))
		w.Run(4 * time.Second)
		require.Error(t, w.executor(1, 2).Err)
		require.NoError(t, errors.Join(w.executor(1, 0).Err, w.executor(1, 1).Err))
	}
}

func TestExecutorsThatAllDifferSaveWhatWasToldBeforeTheyStop(t *testing.T) {
	t.Parallel()
	w := tiedWorld(t)
	w.submit(0, w.sign("tie", payment{0, 1, 0x111}, 1))
	w.Run(time.Second)
	var told wire.Slot
	for _, o := range w.outcomes {
		told = max(told, o.attestation.Slot)
	}
	require.Positive(t, told)
	w.submit(0, w.sign("tie", payment{0, 1, 0x123}, 1))
	w.Run(4 * time.Second)
	stopped := 0
	for i := range uint8(3) {
		if err := w.executor(1, i).Err; err != nil {
			stopped++
			require.ErrorIs(t, err, executor.ErrOutvoted)
			require.GreaterOrEqual(t, w.nominate(i, "").Slot, told)
		}
	}
	require.Positive(t, stopped)
}
