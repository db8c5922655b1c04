package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/localnet/localnettest"
	"harborline.example/harborline/internal/wire"
)

// firstKeys starts a chain from the genesis data that a registration has left, and lists Alice's keys there by name.
func (u *user) firstKeys(chain, pattern string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(layout.ChainDir(LocalDir, chain), pattern))
	require.NoError(u, err)
	require.NotEmpty(u, paths)
	data, err := os.ReadFile(paths[0])
	require.NoError(u, err)
	u.run(0, "chain list --json", wire.ChainGenesisDigest(data).String())
	ring, err := openKeyring(LocalDir)
	require.NoError(u, err)
	account, err := ring.account("alice")
	require.NoError(u, err)
	started := apptest.New(u).Add(chain, payments.New(), data)
	for _, g := range apptest.Query[[]app.Grant](started, app.KeysQuery, app.KeyHolder{Account: account}) {
		names = append(names, string(g.Role)+" "+ring.nameOf(g.Key))
	}
	return names
}

func TestANewChainInheritsReplacedKeys(t *testing.T) {
	u := newUser(t)
	u.startNetwork()
	program, err := os.Executable()
	require.NoError(t, err)
	u.write("data.json", `{"version": 1}`)
	source, own := " --data data.json --program "+program, "executor-*/"+layout.ChainGenesisFile
	u.run(0, "chain register early --out early.change"+source)
	u.run(0, "account add carol --role recovery --from alice")
	u.run(0, "account replace bob --account alice --from carol")
	heirs := []string{"owner bob", "recovery carol"}

	u.run(0, "chain submit early.change")
	u.run(0, "chain register later"+source)
	require.Equal(t, heirs, u.firstKeys("later", own))
	u.run(0, "chain register apart --inherit-no-keys"+source)
	require.Equal(t, []string{"owner alice"}, u.firstKeys("apart", own))
	u.run(0, fmt.Sprintf("chain register far --keys-from cards --executor %s@127.0.0.1:%d", wire.GenerateNodeKey(false).Public(), localnettest.Ports(t))+source)
	require.Equal(t, heirs, u.firstKeys("far", layout.ChainGenesisFile+"-*"))

	t.Run("also those that are replaced while its registration is being signed", func(t *testing.T) {
		var broken error
		if has := (&user{T: t}).firstKeys("early", own); !slices.Equal(has, heirs) {
			broken = fmt.Errorf("the account's keys are %q", has)
		}
		knownbug.Shows(t, broken)
	})
}
