package disklog_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// secondEra is a network that has been recovered after its first slot.
func secondEra(lossless bool) *wire.Network {
	n := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1}, sim.WithAdmin)
	final := wire.FinalHeader{Header: wire.BlockHeader{Slot: 1, View: 1, Time: 1, Registry: n.Registry()}}
	digest := wire.Ballot{Kind: wire.Finalize, View: 1, Block: final.Header.Hash()}.Digest(n)
	final.Finality.Votes = []wire.Endorsement{{Signature: sim.Key(n.Sequencers().Nodes[0]).Sign(digest)}}
	return sim.Recovered(n, wire.Era{Kept: wire.LogEnd{Final: final}, Lossless: lossless})
}

func (k *keeper) restartIn(n *wire.Network) {
	k.node.Kill()
	k.node.Network = n
	k.start()
}

func TestSegmentsNameTheEraInWhichTheyWereBegun(t *testing.T) {
	k, n := newKeeper(t, 1), secondEra(true)
	k.write("abcd")
	k.restartIn(n)
	k.write("efgh")
	names, era := slices.Sorted(maps.Keys(k.archive.Files)), n.Era()
	require.Len(t, names, 3)
	require.Regexp(t, `^log/0000000001-\w{8}\.v2\.log$`, names[0])
	require.Regexp(t, `^log/0000000002-\w{8}-\w{8}\.v2\.log$`, names[1])
	require.Regexp(t, fmt.Sprintf(`^log/0000000003-\w{8}\.e%x\.v2\.log$`, era[:4]), names[2])

	k.noGuessing = true
	k.restartIn(n)
	require.Equal(t, "abcdefgh", k.all())
	k.node.Kill()
	k.zero(catalogs...)
	k.start()
	require.Equal(t, "abcdefgh", k.all(), "no era has lost anything")
}

func TestALostLogsFileIsNotTakenForASegmentThatTheCatalogLacks(t *testing.T) {
	k := newKeeper(t, 1)
	k.noGuessing = true
	k.write("a")
	backup := k.node.Backup()
	k.write("bcdefg")
	lost := maps.Clone(k.archive.Files)
	k.node.Rewind(backup)
	k.restartIn(secondEra(false))
	k.write("wxyz")

	k.node.Kill()
	k.zero(catalogs...)
	k.start()
	require.Equal(t, "wxyz", k.all())

	k.node.Kill()
	k.zero(catalogs...)
	k.archive.Files = lost
	k.start()
	require.Equal(t, "z", k.all())
}

func TestABackupIsExtendedByWhatWasArchivedAfterIt(t *testing.T) {
	for _, fetch := range []bool{true, false} {
		k, n := newKeeper(t, 1), secondEra(true)
		k.write("abcd")
		backup := k.node.Backup()
		k.write("efg")
		k.restartIn(n)
		k.write("hijk")
		k.node.Rewind(backup)

		cfg := node.Config{Network: n.After(0), FS: k.node.Disk.FS, Dir: sim.Dir, Archiving: k.node.Archiving}
		_, err := disklog.Extend(cfg, "log", disklog.Extension{Fetch: fetch})
		require.ErrorIs(t, err, disklog.ErrUnknownEra)
		cfg.Network = n
		count, err := disklog.Extend(cfg, "log", disklog.Extension{Fetch: fetch})
		require.NoError(t, err)
		require.Equal(t, 3, count)
		k.start()
		k.write("wxyz")
		require.Equal(t, "abcdefghijwxyz", k.all())
		require.Len(t, k.archive.Files, 5, "no file is stored twice")
		require.Zero(t, k.renumbered)
	}
}
