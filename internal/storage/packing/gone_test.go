package packing_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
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

// Under many reads each member is slow now and then, and so is suspected too.
func TestReadsAskSlowMembersBeforeSilentOnes(t *testing.T) {
	r := newRig(t, 12)
	for range 4 {
		r.save(1, 100_000)
		r.awaitPacked()
	}
	r.release(1, 100_000)
	for _, n := range r.nodes[:5] {
		n.Kill()
	}
	r.Run(10 * time.Second) // until no draft or frame is left
	slow, asked := true, 0
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if chunk, is := m.(*wire.FoundChunk); is && slow {
			late := *chunk
			late.Data = bytes.Clone(chunk.Data)
			r.After(600*time.Millisecond, func() { to.Deliver(from.ID, &late) })
			return nil
		} else if _, is := m.(*wire.AskChunk); is && !slow && !to.Up() {
			asked++
		}
		return m
	}
	read := func(b *batch) {
		ask := &wire.AskShards{Sections: []wire.SectionName{{Slot: b.slot, Batch: b.root, Chain: 1}}}
		require.Equal(t, wire.StoragePacked, r.ask(r.nodes[8], ask).(*wire.Shards).Answers[0].Cause)
	}
	read(r.batches[0])
	slow = false
	began := r.Elapsed()
	for _, b := range r.batches[1:5] {
		read(b)
	}
	require.Less(t, r.Elapsed()-began, 500*time.Millisecond)
	require.Zero(t, asked)
}
