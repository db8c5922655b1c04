package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/localnet"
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

	t.Run("but not from another chain's data", func(t *testing.T) {
		u := &user{T: t}
		paths, err := filepath.Glob(filepath.Join(layout.ChainDir(LocalDir, "later"), own))
		require.NoError(t, err)
		u.run(0, "account add operator --role owner --account alice --from bob --chains payments")
		for _, flag := range []string{"--keys-from payments", "--inherit-no-keys"} {
			code, _, said := u.try(fmt.Sprintf("chain register copy %s --data %s --program %s", flag, paths[0], program))
			require.NotZero(t, code)
			require.Contains(t, said, "remove its first line")
		}
	})

	t.Run("at no cost to its own state", func(t *testing.T) {
		u := &user{T: t}
		u.run(0, "chain register small --state-limit 1KiB"+source)
		const inherited = 1122 // Alice's entry with three keys, and two counters
		u.run(0, "chain list --json", fmt.Sprint(1<<10+inherited))
	})

	t.Run("also those that are replaced while its registration is being signed", func(t *testing.T) {
		var broken error
		if has := (&user{T: t}).firstKeys("early", own); !slices.Equal(has, heirs) {
			broken = fmt.Errorf("the account's keys are %q", has)
		}
		knownbug.Shows(t, broken)
	})
}

func TestAChainPassesOnTheKeysThatItHasInherited(t *testing.T) {
	u := newUser(t)
	u.startNetwork()
	program, err := os.Executable()
	require.NoError(t, err)
	u.write("data.json", `{"version": 1}`)
	source := " --data data.json --program " + program
	u.run(0, "account replace bob --from alice")
	u.run(0, fmt.Sprintf("chain register second --executor 127.0.0.1:%d", localnettest.Ports(t))+source)
	folders, err := filepath.Glob(filepath.Join(layout.ChainDir(LocalDir, "second"), "executor-*"))
	require.NoError(t, err)
	executor := &localnet.Node{Name: "second"}
	executor.Dir, err = filepath.Abs(folders[0])
	require.NoError(t, err)
	executor.Settings, err = layout.ReadSettings(executor.Dir)
	require.NoError(t, err)
	localnettest.Start(t, &localnet.Net{Nodes: []*localnet.Node{executor}})
	u.run(0, "chain register third --keys-from second --timeout 2m"+source)
	require.Equal(t, []string{"owner bob"}, u.firstKeys("third", "executor-*/"+layout.ChainGenesisFile))
}

func TestOldRulesInTheGenesisDoNotKeepAChainFromInheriting(t *testing.T) {
	u := newUser(t)
	require.NoError(t, createLocal(LocalDir, localnettest.Ports(t), ""))
	genesis, err := os.ReadFile(filepath.Join(LocalDir, layout.GenesisFile))
	require.NoError(t, err)
	rules := regexp.MustCompile(`"version": \d+`)
	require.Regexp(t, rules, string(genesis))
	u.write(filepath.Join(LocalDir, layout.GenesisFile), rules.ReplaceAllString(string(genesis), `"version": 4`))
	u.write("data.json", `{"version": 1}`)
	program, err := os.Executable()
	require.NoError(t, err)
	code, _, said := u.try("chain register later --timeout 100ms --out later.change --data data.json --program " + program)
	require.NotZero(t, code, said)
	require.Contains(t, said, "the network must answer")
	require.NoFileExists(t, "later.change")
}
