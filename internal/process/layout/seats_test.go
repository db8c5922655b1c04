package layout_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestANextKeyThatRootMakesBelongsToTheNodesUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can make a key in another user's folder")
	}
	const nobody = 65534
	nodes, _, err := create(t, topology)
	require.NoError(t, err)
	dir := filepath.Join(nodes, "sequencer-0")
	if err := os.Chown(filepath.Join(dir, "node.key"), nobody, nobody); err != nil {
		t.Skipf("there is no other user: %v", err)
	}
	_, _, err = layout.NextKey(dir)
	require.NoError(t, err)
	info, err := os.Stat(filepath.Join(dir, "next.key"))
	require.NoError(t, err)
	require.EqualValues(t, nobody, info.Sys().(*syscall.Stat_t).Uid)
}

func TestANewExecutorsFolderIsFoundAmongTheNodes(t *testing.T) {
	nodes, network, err := create(t, topology)
	require.NoError(t, err)
	for name, data := range map[string][]byte{"executor": []byte("accounts"), "storage": nil} {
		own := filepath.Join(nodes, name)
		member, err := layout.CreateNode(own, layout.NewNode{Address: "c:9000", ChainGenesis: data})
		require.NoError(t, err)
		chain := *network.Chain(1)
		chain.Executors = []wire.Member{member}
		amended := network.Amended(wire.Amendment{Slot: 1, Change: wire.Change{Revision: 1, Chain: chain}})
		path, found := layout.Find(filepath.Dir(nodes), amended, amended.Executors(1).Nodes[0])
		require.Equal(t, data != nil, found && path == own, name)
	}
}
