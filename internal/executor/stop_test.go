package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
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
