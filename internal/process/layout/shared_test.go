package layout_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
)

func sharedChain(name string) string {
	return fmt.Sprintf("[[chain]]\nname = %q\napp = \"payments\"\ngenesis = \"pay.genesis\"\nshared = \"tail\"\n", name)
}

var sharedTopology = topology + "[[shared]]\nname = \"tail\"\nexecutors = [\"a\", \"b\"]\n" + sharedChain("one") + sharedChain("two")

func TestASharedFolderHasAPartForEachOfItsChains(t *testing.T) {
	nodes, network, err := create(t, sharedTopology)
	require.NoError(t, err)
	dir, found := layout.Find(filepath.Dir(nodes), network, network.Executors(3).Nodes[1])
	require.True(t, found)
	require.Equal(t, filepath.Join(nodes, "shared-tail-1"), dir)
	require.False(t, layout.InUse(dir))
	folder, err := layout.Open(dir)
	require.NoError(t, err)
	defer folder.Close()
	require.True(t, layout.InUse(dir))

	seats := network.Seats(folder.Key.Public())
	require.Len(t, seats, 2)
	two, err := folder.Seat(network, seats[1])
	require.NoError(t, err)
	genesis, err := two.ChainGenesis()
	require.NoError(t, err)
	require.Equal(t, "accounts", string(genesis))

	for _, index := range []uint8{0, 1} { // as when the chain returns with another index
		_, err = folder.Seat(network, network.Executors(seats[1].Chain).Nodes[index])
		require.NoError(t, err)
	}

	require.NoError(t, os.Rename(two.Data, layout.SeatDataDir(dir, "one")))
	_, err = folder.Seat(network, seats[0])
	require.ErrorContains(t, err, "belongs to executor:two:1")
	require.NoError(t, os.RemoveAll(two.Dir))
	_, err = folder.Seat(network, seats[1])
	require.ErrorIs(t, err, layout.ErrNoSeatFolder)
}

func TestAMistakenGroupIsNamed(t *testing.T) {
	for want, text := range map[string]string{
		`no [[shared]] table with the name "tail"`: topology + sharedChain("one"),
		"set only one of them":                     sharedTopology + `executors = ["a"]`,
		"0 chains name it":                         strings.Replace(sharedTopology, `name = "tail"`, `name = "tial"`, 1),
		"an earlier group has it":                  sharedTopology + "[[shared]]\nname = \"tail\"\nexecutors = [\"a\"]\n",
		"executors: list 1 to":                     strings.Replace(sharedTopology, `executors = ["a", "b"]`, "", 1),
	} {
		_, _, err := create(t, text)
		require.ErrorContains(t, err, want)
	}
}
