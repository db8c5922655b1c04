package layout_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// coldArchive lists its files as locked, as a bucket does even once they have been thawed.
type coldArchive struct {
	node.Archive
	thawed bool
}

func (a coldArchive) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	for i := range files {
		files[i].Locked = true
	}
	return files, err
}

func (a coldArchive) Get(name string, offset int64, length int) ([]byte, error) {
	if !a.thawed {
		return nil, fs.ErrPermission
	}
	return a.Archive.Get(name, offset, length)
}

func TestNoLockedRegistryInAnArchiveIsPassedOver(t *testing.T) {
	archive, n := sim.NewArchive(), sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1}, sim.WithAdmin)
	last := wire.FinalHeader{Header: wire.BlockHeader{Slot: 1, View: 1, Registry: n.Registry()}}
	digest := wire.Ballot{Kind: wire.Finalize, View: 1, Block: last.Header.Hash()}.Digest(n)
	for _, id := range n.Sequencers().Nodes[:3] {
		last.Finality.Votes = append(last.Finality.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	require.NoError(t, layout.ArchiveEra(archive, sim.Recovered(n, wire.Era{Kept: wire.LogEnd{Final: last}})))
	_, err := layout.ArchivedEras(coldArchive{archive, false}, n)
	require.ErrorIs(t, err, fs.ErrPermission)
	eras, err := layout.ArchivedEras(coldArchive{archive, true}, n)
	require.NoError(t, err)
	require.Len(t, eras, 1)
}
