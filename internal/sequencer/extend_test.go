package sequencer_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

func (c *cluster) extend(n *sim.Node) error {
	_, err := sequencer.Extend(node.Config{Self: n.ID, Network: c.Network.Clone(), FS: n.Disk.FS, Dir: sim.Dir, Archiving: n.Archiving})
	return err
}

// requireRestoredWhole starts a node on what its archive adds to its disk, with no old slots from its peers.
func (c *cluster) requireRestoredWhole(n *sim.Node) {
	c.t.Helper()
	require.NoError(c.t, c.extend(n))
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskHistory); ok && ask.From+8*64 < c.gateway.follower.Head() {
			return nil
		}
		return m
	}
	c.start(n)
	c.awaitReady()
	c.requireWholeAlone(n)
}

func segmentsIn(a *sim.Archive) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.Files)), func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

// inheritAnotherLog gives a node's archive, in place of its files, those of a log with the same genesis and keys.
func inheritAnotherLog(t *testing.T, n *sim.Node, archive *sim.Archive, age time.Duration) {
	other, foreign := layOutCluster(t, 2, 4, governed), sim.NewArchive()
	other.sequencers[0].Archiving = node.Archiving{Archive: foreign, SegmentBytes: 4 << 10}
	other.start(other.Nodes()...)
	other.order(age)
	n.Kill()
	archive.Files = foreign.Files
}

func TestARestoreTakesOnlyTheLogThatItsSeatWroteLast(t *testing.T) {
	for name, age := range map[string]time.Duration{"the other is shorter": 4 * time.Second, "it is longer": 18 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c, all := archiving(t)
			victim := c.sequencers[0]
			inheritAnotherLog(t, victim, all[0], age)
			c.empty(victim)
			c.awaitReady()
			c.order(4 * time.Second)
			victim.Wipe()
			c.requireRestoredWhole(victim)
		})
	}
}

func TestARestoreRefusesTwoLogsOfWhichTheLaterIsNotWhole(t *testing.T) {
	c, all := archiving(t)
	victim := c.sequencers[0]
	inheritAnotherLog(t, victim, all[0], 15*time.Second)
	c.withholdThePast()
	c.empty(victim)
	c.gateway.sending = true
	c.Run(5 * time.Second)
	victim.Wipe()
	require.ErrorContains(t, c.extend(victim), "two logs")
}

func TestARestoreGoesPastALostFileWhosePagesWereArchivedAgain(t *testing.T) {
	c, all := archiving(t)
	victim := c.sequencers[0]
	delete(all[0].Files, segmentsIn(all[0])[1])
	c.await(time.Minute, "the repair", func() bool { return c.metric(victim, "repaired_pages_total") > 0 })
	c.order(4 * time.Second)
	victim.Wipe()
	c.requireRestoredWhole(victim)
}

func TestABackupWithAGapGetsThePagesThatWereBackfilledAfterIt(t *testing.T) {
	c, all := archiving(t)
	victim := c.sequencers[0]
	victim.Kill()
	clear(all[0].Files)
	c.withholdThePast()
	c.empty(victim)
	c.await(2*time.Second, "it to be ready", victim.Core.Ready)
	require.True(t, hasGap(victim))
	backup := c.markedBackup(victim)
	c.tamper = nil
	c.awaitReady()
	c.order(4 * time.Second)
	victim.Rewind(backup)
	c.requireRestoredWhole(victim)
}

func TestANodeThatIsRestoredFromAnUnfinishedBackfillHasTheGap(t *testing.T) {
	c, all := archiving(t)
	victim := c.sequencers[0]
	victim.Kill()
	for _, name := range segmentsIn(all[0])[2:] {
		delete(all[0].Files, name)
	}
	c.withholdThePast()
	c.empty(victim)
	c.gateway.sending = true
	c.Run(5 * time.Second)
	victim.Wipe()
	require.NoError(t, c.extend(victim))
	require.True(t, hasGap(victim))
	c.tamper = nil
	c.start(victim)
	c.awaitReady()
	c.requireWholeAlone(victim)
}

func TestSequencersThatHaveOnlyTheirArchivesVoteInTheEraThatSeatsThem(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4, governed)
	kept, lost := c.sequencers[:2], c.sequencers[2:]
	for _, n := range lost {
		n.Archiving = node.Archiving{Archive: sim.NewArchive(), SegmentBytes: 4 << 10}
	}
	c.start(c.Nodes()...)
	c.order(5 * time.Second)
	kill(lost...)
	c.Run(time.Second)
	era := wire.Era{Lossless: true}
	for _, n := range lost {
		n.Wipe()
		require.NoError(t, c.extend(n))
		n.Disk.WriteFile(sim.Dir+"/"+node.BackupMark, []byte(node.RestoredAt(wire.TimeOf(c.Now()))))
		seat := c.Network.Entry(n.ID)
		seat.Address = fmt.Sprint("moved:", 7400+int(n.ID.Index))
		era.Changes = append(era.Changes, wire.Change{Seat: &seat})
	}
	c.Run(time.Second)
	tip := ask[*wire.LogState](c, kept[0], new(wire.AskLogState))
	era.Kept, era.Time = *tip.Tip, wire.TimeOf(c.Now())
	r, err := c.Network.PlanRecovery(era, tip.Amendments)
	require.NoError(t, err)
	r.Approve(c.Network, admin)
	require.Empty(t, c.renounce(r, kept...))
	known := c.begin(r)
	for _, n := range lost {
		n.Network = known.Clone()
	}
	c.start(lost...)
	c.awaitReady()
	require.EqualValues(t, len(lost), c.signers(lost...))
}

// recopied is an archive without notes, as release 0.5.0 left it, whose files were copied newest first.
type recopied struct{ *sim.Archive }

func (a recopied) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	for i := range files {
		files[i].Stored = sim.Epoch.Add(-files[i].Stored.Sub(sim.Epoch))
	}
	return slices.DeleteFunc(files, func(file node.ArchivedFile) bool { return strings.Contains(file.Name, ".after-") }), err
}

// beginAgain gives a node an empty disk while its archive is down, so that it numbers its files from 1 again.
func (c *cluster) beginAgain(n *sim.Node, archive *sim.Archive) {
	archive.Down = true
	c.empty(n)
	c.gateway.sending = true
	c.Run(9 * time.Second)
	archive.Down = false
	c.order(9 * time.Second)
	n.Wipe()
	n.Archiving.Archive = recopied{archive}
}

func TestARestoreFromACopiedArchiveWithoutNotesLacksNoDisksSlots(t *testing.T) {
	c, all := archiving(t)
	c.beginAgain(c.sequencers[0], all[0])
	c.requireRestoredWhole(c.sequencers[0])
}

func TestARestoreRefusesTwoLogsThatNoNoteOrders(t *testing.T) {
	c, all := archiving(t)
	victim := c.sequencers[0]
	inheritAnotherLog(t, victim, all[0], 4*time.Second)
	c.beginAgain(victim, all[0])
	require.ErrorContains(t, c.extend(victim), "nothing says which is the later one")
}
