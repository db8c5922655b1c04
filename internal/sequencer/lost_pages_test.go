package sequencer_test

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// servesLostSlots restores all sequencers from a backup, and has the first lose its catalog and index once the new log is
// archived too. Its peers repair nothing. It counts the slots of the lost log that this one then sends.
func servesLostSlots(t *testing.T, meanwhile func(archive *sim.Archive, lost map[string][]byte)) (count int) {
	c, all := archiving(t)
	victim, peer, asker := c.sequencers[0], c.sequencers[1], c.Node(c.Network.Gateways().Nodes[0])
	restore := c.backUp()
	c.Run(time.Minute)
	lost := maps.Clone(all[0].Files)
	restore()
	c.Run(time.Minute)
	told := map[*sim.Node]map[wire.Slot]sig.Hash{victim: {}, peer: {}}
	c.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if found, is := m.(*wire.FoundSlice); is && told[from] != nil {
			told[from][found.Header.Slot] = found.Header.Hash()
		}
		if _, repairs := m.(*wire.History); to == asker || (repairs && to == victim) {
			return nil
		}
		return m
	}
	victim.Kill()
	for _, path := range victim.Disk.Files() {
		if strings.Contains(path, "slots/archived") || strings.Contains(path, "slots/index") {
			require.NoError(t, victim.Disk.FS.Remove(path))
		}
	}
	meanwhile(all[0], lost)
	c.start(victim)
	c.Run(time.Minute)
	clear(told[victim])
	clear(told[peer])
	for slot := wire.Slot(1); slot < c.gateway.follower.Head(); slot += 16 {
		asker.Send(&wire.AskSlice{Slot: slot}, victim.ID, peer.ID)
		c.Run(100 * ms)
		if hash, answered := told[victim][slot]; answered && told[peer][slot] != (sig.Hash{}) && hash != told[peer][slot] {
			count++
		}
	}
	require.Greater(t, len(told[victim]), len(told[peer])/2)
	return count
}

func TestACatalogThatIsMadeAgainAfterARestoreNamesNoLostSlots(t *testing.T) {
	require.Zero(t, servesLostSlots(t, func(*sim.Archive, map[string][]byte) {}))
}

func TestACopiedArchiveServesNoSlotsThatARestoreHasTakenBack(t *testing.T) {
	require.Zero(t, servesLostSlots(t, func(archive *sim.Archive, lost map[string][]byte) {
		files := archive.Files
		*archive = *sim.NewArchive()
		for _, wasLost := range []bool{false, true} { // so the lost log's files are the newest
			for _, name := range slices.Sorted(maps.Keys(files)) {
				if data := files[name]; wasLost == (lost[name] != nil) {
					require.NoError(t, archive.Put(name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))))
				}
			}
		}
	}))
}

func TestAnArchiveFromBeforeARestoreServesNoLostSlots(t *testing.T) {
	require.Zero(t, servesLostSlots(t, func(archive *sim.Archive, lost map[string][]byte) { archive.Files = lost }))
}
