package disklog_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// segmentReads counts the bytes that are read from an archive's segments.
type segmentReads struct {
	*sim.Archive
	bytes *int
}

func (a segmentReads) Get(name string, offset int64, length int) ([]byte, error) {
	data, err := a.Archive.Get(name, offset, length)
	if strings.HasSuffix(name, ".log") {
		*a.bytes += len(data)
	}
	return data, err
}

// A segment that a later run has archived has a digest in its name, which a restore keeps on the disk.
func TestARestoredLogKnowsItsCopiesInTheArchive(t *testing.T) {
	k := addKeeper(t, sim.NewWorld(1, network), wire.NodeID{Role: wire.RoleSequencer})
	k.copied, k.pinned = true, true
	k.start()
	for _, letters := range []string{"a", "bcdefg"} {
		k.write(letters)
		k.node.Crash()
		k.start()
		k.Run(3 * time.Second)
	}
	k.node.Wipe()
	cfg := node.Config{Network: network, Archiving: k.node.Archiving}
	cfg.FS, cfg.Dir = k.node.Disk.FS, sim.Dir
	_, err := disklog.Extend(cfg, "log", disklog.Extension{Fetch: true})
	require.NoError(t, err)

	var read int
	k.node.Archiving.Archive = segmentReads{k.archive, &read}
	k.start()
	k.Run(10 * time.Minute)
	require.Contains(t, k.all(), "abcd")
	require.Zero(t, read)
}
