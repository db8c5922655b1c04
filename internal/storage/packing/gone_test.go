package packing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// "loss show" asks for 64 batches at a time, so a wait in each answer adds up to minutes.
func TestASearchWaitsOnlyOnceForMembersThatAreGone(t *testing.T) {
	r := newRig(t, 12)
	r.release(1, 100_000)
	r.Run(10 * time.Second) // until no draft is left to answer from
	gone := r.nodes[6:]
	for _, n := range gone {
		n.Kill()
	}
	r.Run(5 * time.Second)
	b := r.batches[0]
	search := func() wire.ShardAnswer {
		return r.ask(r.nodes[0], &wire.AskShards{Sections: []wire.SectionName{{Slot: b.slot, Batch: b.root, Chain: 1}}}).(*wire.Shards).Answers[0]
	}
	first := search()
	require.Equal(t, wire.StorageUnreadable, first.Cause)
	require.Len(t, first.Shards, len(gone))
	r.Run(5 * time.Second)

	began := r.Elapsed()
	for range 16 {
		again := search()
		require.Equal(t, first.Cause, again.Cause)
		require.ElementsMatch(t, first.Shards, again.Shards)
	}
	require.Less(t, r.Elapsed()-began, 2*time.Second)

	r.restart(gone[0])
	r.await("a member that is back is asked again", func() bool { return search().Cause == wire.StoragePacked })
}
