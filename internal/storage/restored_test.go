package storage

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// runPastABackup has batches ordered before and after a backup, and returns once the log stands and the indexes have
// all of it. The function takes the log back, without a word to any node.
func (r *rig) runPastABackup() (restore func()) {
	r.load(4 * slotEvery)
	r.Run(2 * slotEvery)
	slots, lastFull, sent := len(r.slots), r.lastFull, len(r.sent)
	r.Run(10 * slotEvery)
	r.load(slotEvery)
	r.Run(4 * slotEvery)
	r.stalled = true
	r.Run(3 * flushEvery)
	return func() {
		r.slots, r.lastFull, r.sent, r.feeds = r.slots[:slots], lastFull, r.sent[:sent], map[wire.NodeID]*feed{}
		r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
			if follow, ok := m.(*wire.Follow); ok && int(follow.After) > len(r.slots) {
				return nil
			}
			return m
		}
	}
}

func TestANodeThatIsAheadOfASecondLogStopsAndKeepsWhatItSignedFor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ restarts, passed, sameLastSlice bool }{
		"it starts while the log is behind":        {restarts: true},
		"it starts once the log has passed it":     {restarts: true, passed: true},
		"and that has its last slice in that slot": {restarts: true, passed: true, sameLastSlice: true},
		"it runs on while the log is behind":       {},
		"it runs on, and the log passes it":        {passed: true},
		"and has its last slice in the same slot":  {passed: true, sameLastSlice: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := newFrailRig(t)
			n, restore := r.nodes[0], r.runPastABackup()
			lost, lastSlice := len(r.slots), int(r.lastFull)
			restore()

			// While the log stands, nothing shows the restore.
			b := r.send(r.seal(1234))
			r.Run(slotEvery)
			require.Len(t, b.receipts, 12)
			for _, n := range r.nodes {
				n.Isolated = true
			}
			if c.restarts {
				n.Kill()
			}
			certified := r.certified
			r.certified, r.stalled = nil, false
			if c.sameLastSlice {
				r.RunUntil(time.Minute, func() bool { return len(r.slots) == lastSlice-1 })
			}
			r.certified = certified
			r.RunUntil(time.Minute, func() bool { return b.slot != 0 && (!c.passed || len(r.slots) > lost+2*batchLife) })
			require.Equal(t, c.sameLastSlice, int(b.slot) == lastSlice)
			r.stalled, n.Isolated = true, false
			answers, pass := 0, r.Filter
			r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message { // the slot that tells the logs apart is slow to come
				if found, ok := m.(*wire.FoundSlice); ok && c.passed && int(found.Header.Slot) <= lost {
					if answers++; answers <= 3*network.Sequencers().Size() {
						return nil
					}
				}
				return pass(from, to, m)
			}
			require.NoError(t, n.Start())
			r.Run(3 * time.Second)
			require.ErrorIs(t, n.Err, follower.ErrSecondLog)

			require.NoError(t, n.Start())
			r.Run(time.Second)
			require.ErrorIs(t, n.Err, follower.ErrSecondLog, "starting it again changes nothing")
			require.ErrorContains(t, n.Err, "remove the folder "+indexName)
			require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/"+indexName))
			require.NoError(t, n.Start())
			r.stalled = false
			r.awaitSigning(3*time.Second, 0)
			r.Run(3 * flushEvery)
			require.Zero(t, r.metric(0, "fetch_bytes_total"))
			for _, b := range r.sent {
				require.NotEmpty(t, r.ask(0, b).Shards)
			}
		})
	}
}

// Until then it frees no room, and none of its peers can count on its word.
func TestANewIndexDoesNotWaitForTheSlotsOfALogThatWasGivenUp(t *testing.T) {
	t.Parallel()
	r, _ := newFrailRig(t)
	r.Run(10 * batchLife * slotEvery)
	r.runPastABackup()()
	r.nodes[0].Kill()
	r.slots, r.lastFull, r.stalled = r.slots[:1], 0, false
	require.NoError(t, r.nodes[0].Disk.FS.RemoveAll(sim.Dir+"/"+indexName))
	require.NoError(t, r.nodes[0].Start())
	r.Run(2 * windowLives * batchLife * slotEvery)
	require.False(t, r.core(0).books.checkpoint.reindexing())
}

// recover begins an era after the last slot, and has all nodes that run enter it.
func (r *rig) recover() {
	last, now := r.slots[len(r.slots)-1], wire.TimeOf(r.Now())
	r.known = sim.Recovered(r.known, wire.Era{
		Kept: wire.LogEnd{Final: wire.FinalHeader{Header: last.Header, Finality: last.Finality}}, Time: now, LostUntil: now,
	})
	r.certified, r.stalled = nil, false
	for _, n := range r.Nodes() {
		n.Teach(r.known)
	}
	r.Run(0)
}

// So it is if a pack is ordered between the backups of the sequencers and of storage.
func TestShardsThatWentForALostCertificateRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	n, restore := r.nodes[0], r.runPastABackup()
	first := r.sent[0]
	n.Kill()
	require.NoError(t, n.Start())
	u := r.core(0).index.begin()
	u.enterPacks([]wire.CatalogEntry{{Pack: wire.Pack{Coding: network.CodingFor(0), First: 1, Last: first.slot, Bytes: 2, IndexBytes: 1}, At: u.checkpoint.Head}})
	u.unplace(first.root)
	require.NoError(t, errors.Join(u.commit(), u.flush()))
	n.Kill()
	restore()
	r.recover()

	var log strings.Builder
	r.Log, n.Network = &log, r.known
	require.NoError(t, n.Start())
	r.awaitReady(time.Minute, 0)
	require.NotEmpty(t, r.ask(0, first).Shards)
	require.NotContains(t, log.String(), "damaged")
	require.Contains(t, log.String(), "certificate of a pack")
}

func TestANodeThatIsAheadOfANewEraForgetsTheLostSlotsAndKeepsTheRest(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]time.Duration{"at once": 0, "once the new log has passed it": 20 * batchLife * slotEvery} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			n, restore := r.nodes[0], r.runPastABackup()
			lost := r.sent[len(r.sent)-1]
			r.stalled = false
			r.Run(10 * batchLife * slotEvery)
			unordered := r.seal(99)
			unordered.withheld = true
			r.send(unordered)
			r.Run(2 * slotEvery)
			require.Len(t, unordered.receipts, 12)
			n.Kill()
			restore()
			r.recover()
			r.Run(late)
			n.Network = r.known
			require.NoError(t, n.Start())
			r.awaitSigning(2*time.Second, span(0, 12)...)

			r.load(4 * slotEvery)
			r.Run(2 * time.Second)
			require.Empty(t, r.core(0).intake.recent, "no batch waits for a slot of the lost log")
			l, err := r.core(0).index.locate(lost.root)
			require.NoError(t, err)
			require.Zero(t, l.Slot)
			r.awaitReady(10*time.Second, 0)
			require.Zero(t, r.metric(0, "fetch_bytes_total")+r.metric(0, "reindexes_total"))
			for _, b := range r.sent {
				require.NotEmpty(t, r.ask(0, b).Shards)
			}
			n.Kill()
			n.Network = network
			require.ErrorIs(t, n.Start(), wire.ErrLaterEra)
		})
	}
}

func TestANewEraForgivesTheDebtsOfLostSlots(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	restore := r.runPastABackup()
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, repairs := m.(*wire.Shards); repairs {
			return nil
		}
		return m
	}
	r.stalled = false
	r.send(r.seal(99), span(1, 12)...)
	r.Run(3 * flushEvery)
	require.EqualValues(t, 1, r.core(0).books.checkpoint.owed())
	restore()
	r.recover()
	require.Zero(t, r.core(0).books.checkpoint.owed())
	r.awaitReady(10*time.Second, 0)
}

func TestAnIndexOfAnEarlierReleaseEntersAnEra(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.runPastABackup()()
	r.setCheckpoint(inVersion1(r.core(0).index.checkpoint))
	r.recover()
	r.nodes[0].Network = r.known
	require.NoError(t, r.nodes[0].Start())
	r.awaitSigning(time.Second, span(0, 12)...)
	b := r.send(r.seal(1234)) // it is ordered in a slot that the index had passed
	r.Run(3 * flushEvery)
	l, err := r.core(0).index.locate(b.root)
	require.NoError(t, err)
	require.Positive(t, l.Slot)
	require.Equal(t, b.slot, l.Slot)
}

// Restored sequencers name no newest slot before their recovery, whose plan rests on what storage has.
func TestANodeAccountsForItsArchiveThoughNoSequencerNamesTheNewestSlot(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]spans.Set[wire.Slot]{"a whole log": nil, "lost slots": {{Until: 64}}} {
		t.Run(name, func(t *testing.T) {
			r, _ := newOldRig(t)
			r.stalled = true
			r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
				ask, asks := m.(*wire.AskSlice)
				if follow, ok := m.(*wire.Follow); (ok && lost.Has(follow.After+1)) || (asks && ask.Slot == 0) {
					return nil
				}
				return m
			}
			r.nodes[0].LostSlots = lost
			r.empty(0)
			require.True(t, r.RunUntil(time.Minute, func() bool { return r.core(0).books.complete >= r.lastFull }))
			require.Less(t, r.metric(0, "repaired_batches_total"), len(r.sent)/4)
			require.False(t, r.core(0).standing.signing)

			r.Filter, r.stalled = nil, false
			r.awaitReady(time.Minute, 0)
			r.sent = slices.DeleteFunc(r.sent, func(b *sent) bool { return lost.Has(b.slot) })
			r.requireHoldsAll(0)
		})
	}
}

func TestANodeAccountsForSoundSlotsBeforeLostOnesWithoutARecovery(t *testing.T) {
	r, _ := newOldRig(t)
	lost := spans.Set[wire.Slot]{{After: 64, Until: 128}}
	r.age(2 * time.Second)
	require.Greater(t, r.lastFull, lost[0].Until)
	r.stalled = true
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		ask, asks := m.(*wire.AskSlice)
		if slice, ok := m.(*wire.ProvenSlice); (ok && lost.Has(slice.Header.Slot)) || (asks && (ask.Slot == 0 || lost.Has(ask.Slot))) {
			return nil
		}
		return m
	}
	r.nodes[0].LostSlots = lost
	r.empty(0)
	require.True(t, r.RunUntil(time.Minute, func() bool { return r.core(0).books.complete >= r.lastFull }), "or no plan settles")
	r.Run(5 * time.Second)
	require.False(t, r.core(0).standing.placed)
	r.Filter, r.stalled = nil, false
	r.awaitReady(time.Minute, 0)
}
