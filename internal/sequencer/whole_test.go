package sequencer_test

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (c *cluster) requireWholeLogs(t *testing.T) {
	t.Helper()
	for _, n := range c.sequencers {
		require.Equal(t, c.gateway.sent, c.readAll(n, 2, c.gateway.follower.Head()))
	}
}

func TestArchivesThatAreEmptiedInTurnAsEachNodeIsReadyLoseNoSlot(t *testing.T) {
	c, all := archiving(t)
	for i, n := range c.sequencers {
		n.Kill()
		clear(all[i].Files)
		c.start(n)
		c.awaitReady()
	}
	c.requireWholeLogs(t)
}

func TestASequencerThatLostArchivedFilesAndItsIndexIsReadyOnlyOnceItHasEveryPage(t *testing.T) {
	for name, filler := range map[string]string{"deleted": "", "zeroed": "\x00", "garbled": "\xa7"} {
		t.Run(name, func(t *testing.T) {
			c, all := archiving(t)
			victim := c.sequencers[0]
			victim.Kill()
			for i, file := range slices.Sorted(maps.Keys(all[0].Files)) {
				if i%2 == 1 {
					delete(all[0].Files, file)
				}
			}
			victim.Disk.WriteFile(indexPath, []byte(strings.Repeat(filler, len(victim.Disk.ReadFile(indexPath)))))
			if filler == "" {
				require.NoError(t, victim.Disk.FS.Remove(indexPath))
			}
			c.start(victim)
			require.True(t, c.RunUntil(time.Minute, victim.Core.Ready))
			for _, peer := range c.sequencers[1:] {
				peer.Kill()
			}
			require.Equal(t, c.gateway.sent, c.readAll(victim, 2, c.gateway.follower.Head()))
		})
	}
}

func TestAWrongEntryThatPointsIntoASoundSegmentHidesNoLostPage(t *testing.T) {
	for name, wrong := range map[string]func(first, before, after disklog.Position) disklog.Position{
		"far away":               func(first, _, _ disklog.Position) disklog.Position { return first },
		"behind the page before": func(_, before, _ disklog.Position) disklog.Position { return before + 1 },
		"within the next page":   func(_, _, after disklog.Position) disklog.Position { return after + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			c, all := archiving(t)
			victim := c.sequencers[0]
			victim.Kill()
			const lost = 4
			index := victim.Disk.ReadFile(indexPath)
			entry := func(page int) disklog.Position { return disklog.Position(binary.LittleEndian.Uint64(index[8*page:])) }
			require.Less(t, entry(lost-1).Segment(), entry(lost).Segment())
			require.Less(t, entry(lost).Segment(), entry(lost+1).Segment())
			delete(all[0].Files, slices.Sorted(maps.Keys(all[0].Files))[entry(lost).Segment()-1])
			binary.LittleEndian.PutUint64(index[8*lost:], uint64(wrong(entry(0), entry(lost-1), entry(lost+1))))
			victim.Disk.WriteFile(indexPath, index)
			c.start(victim)
			require.True(t, c.RunUntil(time.Minute, victim.Core.Ready))
			require.EqualValues(t, 1, c.metric(victim, "repaired_pages_total"))
			for _, peer := range c.sequencers[1:] {
				peer.Kill()
			}
			require.Equal(t, c.gateway.sent, c.readAll(victim, 2, c.gateway.follower.Head()))
		})
	}
}

func TestSegmentsThatAreLostInTurnAsEachNodeIsReadyLoseNoSlot(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	for _, n := range c.sequencers {
		n.Archiving = node.Archiving{SegmentBytes: 4 << 10}
	}
	c.start(c.Nodes()...)
	c.gateway.sending = true
	c.Run(4 * time.Second)
	c.gateway.sending = false
	c.Run(time.Second)
	for _, n := range c.sequencers {
		n.Kill()
		segments := slices.DeleteFunc(n.Disk.Files(), func(path string) bool { return !strings.Contains(path, "slots/0") })
		slices.Sort(segments)
		require.NoError(t, n.Disk.FS.Remove(segments[1]))
		c.start(n)
		c.awaitReady()
	}
	c.requireWholeLogs(t)
}

func TestASequencerThatLacksOldSlotsVotesButIsNeitherReadyNorFit(t *testing.T) {
	c, all := archiving(t)
	victim, files := c.sequencers[0], maps.Clone(all[0].Files)
	requireUnready := func() {
		t.Helper()
		c.gateway.answers = nil
		c.gateway.cfg.Send(&wire.AskFitness{Slot: 1}, victim.ID)
		require.False(t, c.RunUntil(3*time.Second, victim.Core.Ready))
		forFollower := func(m wire.Message) bool { _, is := m.(*wire.FoundSlice); return is }
		require.Equal(t, []wire.Message{&wire.Fitness{ArchiveFault: true, Knows: wire.NewestRules}}, slices.DeleteFunc(c.gateway.answers, forFollower))
		require.Positive(t, c.slotsIn(time.Second))
	}
	victim.Kill()
	all[0].Down = true
	c.start(victim)
	c.Run(time.Second)
	c.sequencers[1].Kill()
	requireUnready()

	all[0].Down = false
	clear(all[0].Files)
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, old := m.(*wire.History); old {
			return nil
		}
		return m
	}
	requireUnready()
	require.Positive(t, c.metric(victim, "damaged_pages"))

	// No peer helps, but the files are back.
	maps.Copy(all[0].Files, files)
	c.awaitReady()
	require.Zero(t, c.metric(victim, "damaged_pages"))
}

// The patrol goes on telling of the files that were lost.
func TestASequencerStaysReadyOnceItsArchiveIsMended(t *testing.T) {
	c, all := archiving(t)
	victim := c.sequencers[0]
	victim.Kill()
	clear(all[0].Files)
	c.start(victim)
	c.awaitReady()
	require.False(t, c.RunUntil(3*time.Minute, func() bool { return !victim.Core.Ready() }))
}
