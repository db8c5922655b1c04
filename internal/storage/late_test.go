package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARecordThatComesAfterItsSlotPaysItsDebtAfterACrash(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.cutShards()
	b := r.send(r.seal(700), span(1, 12)...)
	require.True(t, r.RunUntil(time.Second+batchLife*slotEvery/4, func() bool { return r.metric(0, "missed_batches") == 1 }))
	r.send(b, 0)
	r.Run(slotEvery)
	r.nodes[0].Crash()
	r.Run(batchLife * slotEvery)
	require.NoError(t, r.nodes[0].Start())
	r.Run(3 * time.Second)
	require.Zero(t, r.metric(0, "dropped_batches_total"))
	require.Zero(t, r.metric(0, "missed_batches"))
	r.Filter = nil
	require.NotEmpty(t, r.ask(0, b).Shards)
}
