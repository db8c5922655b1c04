package sequencer_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// defaultKeep is that of an [archive] table which names only its place.
const defaultKeep = 16 << 30

// countingArchive counts the uploads of each file.
type countingArchive struct {
	*sim.Archive
	puts map[string]int
}

func (a countingArchive) Put(name string, data *io.SectionReader) error {
	err := a.Archive.Put(name, data)
	if err == nil {
		a.puts[name]++
	}
	return err
}

// keeping returns a busy cluster, and a sequencer of it that has an archive and keeps all its slots on the disk too.
func keeping(t *testing.T, segmentBytes int, rangeSlots wire.Slot) (*cluster, *sim.Node, countingArchive) {
	t.Parallel()
	c, archive := layOutCluster(t, 1, 4, governed), countingArchive{sim.NewArchive(), map[string]int{}}
	victim := c.sequencers[0]
	victim.Archiving = node.Archiving{
		Archive: archive, KeepBytes: defaultKeep, SegmentBytes: segmentBytes, Packing: node.Packing{RangeSlots: rangeSlots},
		PartOf: func(seat wire.NodeID) node.Archive {
			if seat == victim.ID {
				return archive
			}
			return sim.NewArchive()
		},
	}
	c.start(c.Nodes()...)
	c.awaitReady()
	c.gateway.sending = true
	return c, victim, archive
}

// passRanges returns the end of the last range, soon after the log has passed it.
func (c *cluster) passRanges(count wire.Slot) wire.Slot {
	length := c.sequencers[0].Archiving.Packing.Range()
	end := (c.gateway.follower.Head()/length + count) * length
	c.await(5*time.Minute, "the range's end", func() bool { return c.gateway.follower.Head() > end+16 })
	return end
}

// requireRestoredTo gives a node a backup, or an empty disk, and what its archive adds. It has no peer to ask.
func (c *cluster) requireRestoredTo(end wire.Slot, n *sim.Node, backup *sim.Disk) {
	c.t.Helper()
	kill(c.sequencers...)
	if n.Wipe(); backup != nil {
		n.Rewind(backup)
	}
	require.NoError(c.t, c.extend(n))
	state, err := sequencer.ReadLogState(node.Config{Self: n.ID, Network: c.Network.Clone(), FS: n.Disk.FS, Dir: sim.Dir, Log: slog.New(slog.DiscardHandler)}, c.Now())
	require.NoError(c.t, err)
	require.GreaterOrEqual(c.t, state.Slot, end)
	require.False(c.t, hasGap(n))
}

func TestWithDefaultSettingsARestoreReachesTheLastPack(t *testing.T) {
	c, victim, _ := keeping(t, 0, 0)
	c.Run(2 * time.Second)
	backup := c.markedBackup(victim)
	end := c.passRanges(2)
	c.requireRestoredTo(end, victim, backup)
	c.requireRestoredTo(end, victim, nil)
}

func TestARestoreReachesTheLastPackAfter(t *testing.T) {
	for name, event := range map[string]func(*cluster, *sim.Node, *sim.Archive){
		"a crash": func(c *cluster, n *sim.Node, _ *sim.Archive) {
			n.Crash()
			c.start(n)
		},
		"a new disk": func(c *cluster, n *sim.Node, _ *sim.Archive) {
			c.empty(n)
			c.await(time.Minute, "the backfill", func() bool { return n.Core.Ready() && !hasGap(n) })
		},
		"an outage of the archive": func(c *cluster, _ *sim.Node, a *sim.Archive) {
			a.Down = true
			c.passRanges(3)
			a.Down = false
			c.Run(10 * time.Second)
		},
		"the archive was emptied": func(_ *cluster, _ *sim.Node, a *sim.Archive) {
			maps.DeleteFunc(a.Files, func(name string, _ []byte) bool { return strings.HasPrefix(name, "slots") })
		},
	} {
		for size, segmentBytes := range map[string]int{"one segment": 0, "several": 200 << 10} {
			t.Run(name+"/"+size, func(t *testing.T) {
				c, victim, archive := keeping(t, segmentBytes, 128)
				c.passRanges(3)
				backup := c.markedBackup(victim)
				c.passRanges(1)
				event(c, victim, archive.Archive)
				end := c.passRanges(3)
				c.requireRestoredTo(end, victim, backup)
				c.requireRestoredTo(end, victim, nil)
			})
		}
	}
}

// A bucket with versions would keep, and charge for, every upload.
func TestASegmentThatWasCopiedEarlyIsNotUploadedAgain(t *testing.T) {
	c, victim, archive := keeping(t, 100<<10, 128)
	for _, keep := range []int64{defaultKeep, defaultKeep, 0} {
		c.passRanges(3)
		victim.Archiving.KeepBytes = keep
		c.restart(victim)
	}
	c.passRanges(1)
	require.Greater(t, len(segmentsIn(archive.Archive)), 3)
	require.False(t, slices.ContainsFunc(victim.Disk.Files(), func(path string) bool { return strings.Contains(path, "slots/0000000003") }), "they have moved")
	numbers := map[string]int{}
	for _, name := range segmentsIn(archive.Archive) {
		numbers[name[:len("slots/0000000001")]] += archive.puts[name]
	}
	for number, uploads := range numbers {
		require.Equal(t, 1, uploads, number)
	}
}

func TestARestoreRefusesArchivedSlotsOfRulesThatItsProgramLacks(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4, func(g *wire.Genesis) { g.Version = uint8(wire.LegacyRules) }) // which its first slot switches from
	victim := c.sequencers[0]
	victim.Archiving = node.Archiving{Archive: sim.NewArchive(), SegmentBytes: 4 << 10}
	c.start(c.Nodes()...)
	c.order(3 * time.Second)
	victim.Wipe()
	older := c.Network.RunBy(wire.Program{Knows: wire.LegacyRules})
	_, err := sequencer.Extend(node.Config{Self: victim.ID, Network: older, FS: victim.Disk.FS, Dir: sim.Dir, Archiving: victim.Archiving})
	require.ErrorIs(t, err, wire.ErrNewerRules)
	victim.Wipe()
	require.NoError(t, c.extend(victim))
}

// filesIn returns the names in one folder of an archive, in the order of their numbers.
func filesIn(a countingArchive, folder string) []string {
	names := slices.SortedFunc(maps.Keys(a.Files), func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, folder) })
}

func TestALostEarlyCopyIsMadeAgain(t *testing.T) {
	for name, loss := range map[string]struct {
		segmentBytes, file, left int
		folder                   string
	}{
		"the first piece": {0, 0, 0, "slots-pieces/"},
		"a later piece":   {0, 1, 0, "slots-pieces/"},
		"a short piece":   {0, 1, 100, "slots-pieces/"},
		"a segment":       {100 << 10, 0, 0, "slots/0"},
		"a short segment": {100 << 10, 0, 100, "slots/0"},
	} {
		t.Run(name, func(t *testing.T) {
			c, victim, archive := keeping(t, loss.segmentBytes, 128)
			end := c.passRanges(4)
			c.gateway.sending = false
			lost := filesIn(archive, loss.folder)[loss.file]
			if archive.Files[lost] = archive.Files[lost][:loss.left]; loss.left == 0 {
				delete(archive.Files, lost)
			}
			if loss.segmentBytes > 0 { // its pieces have expired
				maps.DeleteFunc(archive.Files, func(name string, _ []byte) bool { return strings.HasPrefix(name, "slots-pieces/0000000001") })
			}
			c.Run(90 * time.Second)
			c.requireRestoredTo(end, victim, nil)
		})
	}
}

func TestARestoreNamesAHoleAmongThePieces(t *testing.T) {
	c, victim, archive := keeping(t, 0, 128)
	c.passRanges(4)
	kill(c.sequencers...)
	holes := func() (found []string) {
		victim.Wipe()
		cfg := node.Config{Self: victim.ID, Network: c.Network.Clone(), FS: victim.Disk.FS, Dir: sim.Dir, Archiving: victim.Archiving}
		_, err := sequencer.ExtendNoting(cfg, func(segment string) { found = append(found, segment) })
		require.NoError(t, err)
		return found
	}
	require.Empty(t, holes())
	pieces := filesIn(archive, "slots-pieces/")
	for _, lost := range []int{1, 0} {
		delete(archive.Files, pieces[lost])
		found := holes()
		require.Len(t, found, 1)
		require.Contains(t, pieces[lost], found[0])
	}
}

func TestARestoreNamesAClosedSegmentThatIsGoneWithAllItsPieces(t *testing.T) {
	requireNamed(t, "slots")
}

// Its pieces end at the last pack before it closed.
func TestARestoreNamesAClosedSegmentOfWhichOnlyPiecesAreLeft(t *testing.T) { requireNamed(t, "slots/") }

// requireNamed deletes those files of the last closed segment whose names begin so.
func requireNamed(t *testing.T, gone string) {
	named, lost := namedAfter(t, func(files map[string][]byte, name string) {
		if strings.HasPrefix(name, gone) {
			delete(files, name)
		}
	})
	require.Equal(t, []string{lost}, named)
}

// namedAfter spoils each file of the last closed segment, and restores. It returns the segments that are named, and that one.
func namedAfter(t *testing.T, spoil func(files map[string][]byte, name string)) (named []string, spoilt string) {
	c, victim, archive := keeping(t, 100<<10, 32)
	openHasPieces := func() bool {
		sealed := len(filesIn(archive, "slots/0"))
		return sealed > 1 && len(filesIn(archive, fmt.Sprintf("slots-pieces/%010d", sealed+1))) > 0
	}
	c.await(time.Minute, "two closed segments, and a piece of the next", openHasPieces)
	kill(c.sequencers...)
	lost := fmt.Sprintf("/%010d", len(filesIn(archive, "slots/0")))
	for name := range archive.Files {
		if strings.Contains(name, lost) {
			spoil(archive.Files, name)
		}
	}
	victim.Wipe()
	cfg := node.Config{Self: victim.ID, Network: c.Network.Clone(), FS: victim.Disk.FS, Dir: sim.Dir, Archiving: victim.Archiving}
	_, err := sequencer.ExtendNoting(cfg, func(segment string) { named = append(named, segment) })
	require.NoError(t, err)
	return named, lost[1:]
}

func TestARestoreNamesAClosedSegmentThatIsCutShort(t *testing.T) {
	named, _ := namedAfter(t, func(files map[string][]byte, name string) {
		if strings.HasPrefix(name, "slots/") {
			files[name] = files[name][:len(files[name])/2]
		}
	})
	var broken error
	if len(named) == 0 {
		broken = errors.New("the restore names no segment")
	}
	knownbug.Shows(t, broken)
}
