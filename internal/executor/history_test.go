package executor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// loseHistory restarts an executor with its state, and none of its outcomes.
func (w *world) loseHistory(n *sim.Node) {
	require.NoError(w.t, n.Core.Close())
	n.Kill()
	require.NoError(w.t, n.Disk.FS.RemoveAll(sim.Dir+"/history"))
	require.NoError(w.t, n.Start())
}

func (w *world) awaitHistory(n *sim.Node) {
	w.t.Helper()
	w.Run(time.Second)
	require.True(w.t, w.RunUntil(time.Minute, func() bool { return w.metric(n, "history_missing_slots") == 0 }))
}

// requireTold checks that an executor attests an old outcome as it was first told.
func (w *world) requireTold(n *sim.Node, s *wire.Submission) {
	w.t.Helper()
	results := ask[*wire.Results](w, n, &wire.AskOutcomes{IDs: []wire.Wanted{{ID: s.Header.ID()}}})
	require.Equal(w.t, w.outcomes[outcomeKey{0, n.ID.Chain, s.Header.ID()}].attestation, results.Attestation)
}

func (w *world) standingOf(n *sim.Node, wanted wire.Wanted) wire.IDState {
	w.t.Helper()
	return ask[*wire.Unresolved](w, n, &wire.AskOutcomes{IDs: []wire.Wanted{wanted}}).IDs[0].State
}

func TestHistoryThatNoPeerHasIsReplayedPastALyingSequencer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 21, 2)
	var all []*wire.Submission
	for round := range 4 {
		w.log.censored = wire.ChainID(round % 2) // missed reports, with timers, rollbacks and aborts
		all = append(all, w.load(time.Second, 2)...)
		w.Run(time.Duration(round) * 20 * time.Second)
	}
	w.log.censored = 0
	w.Run(30 * time.Second)
	n, bundle := w.executor(1, 0), all[2]
	roots, span := w.roots(n).Roots, ask[*wire.SpanShare](w, n, &wire.AskSpan{From: 1, Until: w.log.head()})

	shards, lies := false, 0
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if found, ok := m.(*wire.FoundSlice); ok && from.ID.Index != 3 && len(found.Slice.Batches) > 0 {
			emptied := *found
			emptied.Slice.Batches, lies = nil, lies+1
			return &emptied
		}
		if from.ID.Role == wire.RoleStorage && !shards {
			return nil
		}
		return m
	}
	for index := range uint8(3) {
		w.loseHistory(w.executor(1, index))
	}
	require.True(t, w.RunUntil(10*time.Second, n.Core.Ready), "it serves meanwhile")
	fresh := w.pay(1)
	w.submit(0, fresh)
	w.outcome(0, fresh)
	for _, expiry := range []wire.Time{0, bundle.Header.Expiry} {
		require.Equal(t, wire.IDForgotten, w.standingOf(n, wire.Wanted{ID: bundle.Header.ID(), Expiry: expiry}))
	}
	ask[*wire.SpanMissing](w, n, &wire.AskSpan{From: 1, Until: span.Span.Until})

	shards = true
	for index := range uint8(3) {
		n := w.executor(1, index)
		w.awaitHistory(n)
		require.Equal(t, roots, w.roots(n).Roots[:len(roots)])
		require.Equal(t, span.Span, ask[*wire.SpanShare](w, n, &wire.AskSpan{From: 1, Until: span.Span.Until}).Span)
		w.requireTold(n, bundle)
		require.Equal(t, wire.IDUnseen, w.standingOf(n, wire.Wanted{ID: wire.ID{1}}))
		require.Equal(t, wire.IDExpired, w.standingOf(n, wire.Wanted{ID: wire.ID{1}, Expiry: bundle.Header.Expiry}))
	}
	require.Positive(t, lies)
}

func TestAPeerThatTricklesRecordsDoesNotPutOffTheReplay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 25, 1)
	first := w.load(4*time.Second, 1)[0]
	w.Run(time.Minute)
	n := w.executor(1, 0)
	w.executor(1, 1).Kill()
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Records); ok {
			_, rest, err := history.DecodeRecord(r.Data)
			require.NoError(t, err)
			return &wire.Records{AskRecords: r.AskRecords, Data: r.Data[:len(r.Data)-len(rest)]}
		}
		return m
	}
	w.loseHistory(n)
	w.awaitHistory(n)
	w.requireTold(n, first)
	require.Positive(t, w.metric(n, "backfilled_slots_total"))
}

func TestAChangedProgramAddsNothingToHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22, 1)
	first := w.load(time.Second, 2)[0]
	w.Run(time.Minute)
	n := w.executor(1, 0)
	w.executor(1, 1).Kill()
	w.executor(1, 2).Kill()
	w.apps[n.ID] = coins(1)
	w.loseHistory(n)
	w.Run(2 * time.Minute)
	require.True(t, n.Up())
	require.Equal(t, wire.IDForgotten, w.standingOf(n, wire.Wanted{ID: first.Header.ID()}))

	require.NoError(t, w.executor(1, 1).Start())
	w.Run(2 * time.Minute)
	w.requireTold(n, first)
}

func TestAReplayGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 23, 1)
	w.executor(1, 1).Kill()
	n := w.executor(1, 0)
	var first *wire.Submission
	for range 100 { // most entries are copies, which count as effort and are quick to make
		batch := []*wire.Submission{w.pay(1)}
		for range 300 {
			batch = append(batch, batch[0])
		}
		if w.submit(0, batch...); first == nil {
			first = batch[0]
		}
		w.Run(100 * time.Millisecond)
	}
	w.Run(time.Minute)
	w.executor(1, 2).Kill()
	w.loseHistory(n)
	saved := func() bool {
		names, _ := n.Disk.FS.List(sim.Dir + "/replay")
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".state") })
	}
	require.True(t, w.RunUntil(time.Minute, saved))
	n.Kill()
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskSlice); ok {
			require.NotEqual(t, wire.Slot(1), ask.Slot, "it began again")
		}
		return m
	}
	require.NoError(t, n.Start())
	w.awaitHistory(n)
	w.requireTold(n, first)
	w.Run(time.Second)
	require.False(t, saved())
}

func TestOldHistoryMovesToTheArchiveAndIsMendedThere(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24, 1)
	n, archive := w.executor(1, 0), sim.NewArchive()
	n.Kill()
	n.Archiving = node.Archiving{Archive: archive, SegmentBytes: 4096}
	require.NoError(t, n.Start())
	var all []*wire.Submission
	for range 5 {
		all = append(all, w.load(500*time.Millisecond, 5)...)
		w.Run(15 * time.Second)
	}
	require.GreaterOrEqual(t, len(archive.Files), 3)
	whole := &wire.AskSpan{From: 1, Until: w.log.head()}
	span := ask[*wire.SpanShare](w, w.executor(1, 1), whole).Span
	oldest := &wire.AskListing{
		Selection: wire.Selection{Account: all[0].Legs[0].Signer, OldestFirst: true, Limit: 3}, Newest: w.log.head(),
	}
	listing := ask[*wire.ListingShare](w, w.executor(1, 1), oldest)
	require.NotEmpty(t, listing.Data)
	requireAll := func() {
		w.requireTold(n, all[0])
		require.Equal(t, span, ask[*wire.SpanShare](w, n, whole).Span)
		require.Equal(t, listing.Listing, ask[*wire.ListingShare](w, n, oldest).Listing)
	}
	requireAll()

	w.Run(3 * time.Second) // after which no block that was recalled is still kept
	archive.Down, w.heard = true, nil
	w.gateway(1).Send(&wire.AskOutcomes{IDs: []wire.Wanted{{ID: all[0].Header.ID()}}}, n.ID)
	w.Run(time.Second)
	require.Empty(t, w.heard, "an archive that is down makes no id absent")
	w.requireTold(n, all[len(all)-1])
	archive.Down = false
	require.Zero(t, w.metric(n, "rebuilds_total"))

	clear(archive.Files)
	w.Run(10 * time.Minute) // the scrub finds out
	require.Positive(t, w.metric(n, "backfilled_slots_total"))
	n.Crash()
	require.NoError(t, n.Start())
	w.awaitHistory(n)
	requireAll()
}

func TestAnIndexThatCrowdsTheDiskMovesToTheArchive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24, 1)
	n, archive := w.executor(1, 0), sim.NewArchive()
	n.Kill()
	n.Archiving = node.Archiving{Archive: archive, SegmentBytes: 256} // a table of under four segments stays
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 50 << 30, TotalBytes: 100 << 30})
	require.NoError(t, n.Start())
	var all []*wire.Submission
	for range 3 {
		all = append(all, w.load(time.Second, 5)...)
		w.Run(15 * time.Second)
	}
	indexBytes := func() (bytes int) {
		for _, path := range n.Disk.Files() {
			if strings.HasSuffix(path, ".index") {
				bytes += len(n.Disk.ReadFile(path))
			}
		}
		return bytes
	}
	before := indexBytes()
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 15 << 30, TotalBytes: 100 << 30})
	w.Run(time.Minute)
	require.Less(t, indexBytes(), before/4)

	oldest := &wire.AskListing{
		Selection: wire.Selection{Account: all[0].Legs[0].Signer, OldestFirst: true, Limit: 3}, Newest: w.log.head(),
	}
	require.Equal(t, ask[*wire.ListingShare](w, w.executor(1, 1), oldest).Listing, ask[*wire.ListingShare](w, n, oldest).Listing)
	w.requireTold(n, all[0])
	standingOf := func(wanted wire.Wanted) wire.IDState {
		return ask[*wire.Unresolved](w, n, &wire.AskOutcomes{IDs: []wire.Wanted{wanted}}).IDs[0].State
	}
	require.Equal(t, wire.IDUnseen, standingOf(wire.Wanted{ID: wire.ID{1}}))

	w.Run(w.Network.Params.Lifetime())
	expired := wire.Wanted{ID: wire.ID{2}, Expiry: wire.TimeOf(w.Now())}
	w.load(100*time.Millisecond, 1)
	archive.Down = true
	require.Equal(t, wire.IDExpired, standingOf(expired), "a recent submission needs no archive")
	w.heard = nil
	w.gateway(1).Send(&wire.AskOutcomes{IDs: []wire.Wanted{{ID: all[0].Header.ID()}, {ID: all[1].Header.ID(), Expiry: all[1].Header.Expiry}}}, n.ID)
	w.Run(time.Second)
	require.Empty(t, w.heard, "an archive that is down makes no id absent")
}
