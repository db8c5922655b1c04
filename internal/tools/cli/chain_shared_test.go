package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestASharedExecutorKeepsAChainsGenesisData(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "net")
	require.NoError(t, createLocal(dir, 7400, "tail"))
	n, err := layout.LoadNetwork(dir)
	require.NoError(t, err)
	folder := layout.SharedDir(dir, "tail", 0)
	give := func(chain string, data []byte) error {
		_, err := giveSeat(n, folder, "", &wire.Chain{Name: chain}, data)
		return err
	}
	fileOf := func(chain string) string {
		return filepath.Join(layout.SeatDir(folder, chain), layout.ChainGenesisFile)
	}
	dataOf := func(chain string) []byte {
		data, err := os.ReadFile(fileOf(chain))
		require.NoError(t, err)
		return data
	}

	registered := dataOf("payments")
	require.ErrorContains(t, give("payments", []byte("other")), "is taken")
	require.Equal(t, registered, dataOf("payments"))
	require.NoError(t, os.WriteFile(fileOf("payments"), []byte("rotten"), 0o644))
	require.NoError(t, give("payments", registered))
	require.Equal(t, registered, dataOf("payments"), "what the registry vouches for mends the file")

	// This chain may have been registered since the registry was read, or be about to.
	require.NoError(t, give("new", []byte("first")))
	require.NoError(t, give("new", []byte("first")))
	require.ErrorContains(t, give("new", []byte("second")), "has other genesis data")
	require.Equal(t, "first", string(dataOf("new")))
}

func TestARefusedChainLeavesTheKeysThatAnotherHasRegistered(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "net")
	require.NoError(t, createLocal(dir, 7400, ""))
	c, err := client.Open(filepath.Join(dir, layout.GenesisFile), client.Options{})
	require.NoError(t, err)
	defer c.Close()
	in := &Invocation{Dir: dir, ctx: t.Context(), cmd: new(cobra.Command), client: c}
	in.cmd.SetErr(io.Discard)

	var registered wire.Member
	second := make(chan error, 1)
	require.Error(t, withShared(in, &wire.Chain{Name: "refused"}, nil, "new", []int{0}, func([]wire.Member) error {
		go func() {
			second <- withShared(in, &wire.Chain{Name: "taken"}, nil, "new", []int{0}, func(members []wire.Member) error {
				registered = members[0]
				return nil
			})
		}()
		time.Sleep(200 * time.Millisecond) // in which the second would end, if it did not wait
		return &client.Error{Code: client.CodeChangeRefused}
	}))
	require.NoError(t, <-second)
	key, err := layout.NodeKey(layout.SharedDir(dir, "new", 0))
	require.NoError(t, err)
	require.Equal(t, registered.Key, key.Public())
}
