package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/retrieval"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestReadingEveryBatchAsAnAuditDoesMendsAllRotInAnArchive(t *testing.T) {
	r, all := newOldRig(t)
	for i, a := range all {
		clear(a.Files[namesIn(a, "shards")[5*i]])
	}
	open := 0
	for _, b := range r.sent {
		for _, ref := range b.stores[0].Header.Sections {
			if b.slot != 0 {
				open++
				r.fetcher.Fetch(retrieval.Batch{Slot: b.slot, Root: b.root, Coding: r.Network.CodingFor(0)}, ref, func([]byte) { open-- }).AskAll()
			}
		}
	}
	require.True(t, r.RunUntil(3*time.Second, func() bool { return open == 0 }))
	r.Run(time.Second)
	r.awaitWhole(20 * time.Second)
	for i := range r.nodes {
		r.requireHoldsAll(i)
	}
}

func TestANodeSaysHowLongItsArchiveHasGoneUnread(t *testing.T) {
	r, _ := newArchivingRig(t)
	days := func() uint32 { return r.core(0).fitness(new(wire.AskFitness)).ArchiveUnreadDays }
	require.Zero(t, days())
	r.nodes[0].Kill()
	r.nodes[0].Skew += 100 * 24 * time.Hour
	require.NoError(t, r.nodes[0].Start())
	require.True(t, r.RunUntil(time.Second, func() bool { return days() == 100 }))
	require.True(t, r.RunUntil(time.Minute, func() bool { return days() == 0 }), "it catches up")
}
