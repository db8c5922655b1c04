package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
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
	u.run(0, "account add carol --role recovery --from alice")
	u.run(0, "account replace bob --account alice --from carol")
	heirs := []string{"owner bob", "recovery carol"}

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
}

func TestARegistrationIsNotSentOnceItsInheritedKeysHaveChanged(t *testing.T) {
	u := newUser(t)
	u.startNetwork()
	program, err := os.Executable()
	require.NoError(t, err)
	u.write("data.json", `{"version": 1}`)
	write := func(name, flags string) {
		u.run(0, fmt.Sprintf("chain register %s --out %[1]s.change --data data.json --program %s %s", name, program, flags))
		u.run(0, "chain sign "+name+".change")
	}
	write("early", "")
	write("sent", "")
	write("pooled", "--shared pool")
	write("apart", "--inherit-no-keys")
	write("aside", "--keys-from cards")
	u.run(0, "chain submit sent.change")
	u.run(0, "account replace bob --from alice --chains payments")

	u.run(exitRefused, "chain submit early.change", "have changed on payments")
	require.NotContains(t, u.run(0, "chain list"), "early")
	for _, name := range []string{"sent", "apart", "aside"} {
		u.run(0, "chain submit "+name+".change", "registered "+name)
	}
	t.Run("and it can be written again for shared executors", func(t *testing.T) {
		var broken error
		if code, _, said := (&user{T: t}).try("chain register pooled --out again.change --data data.json --shared pool --program " + program); code != 0 {
			require.Contains(t, said, "has other genesis data")
			broken = errors.New("the first registration's seats are in the way")
		}
		knownbug.Shows(t, broken)
	})
	require.NoError(t, os.RemoveAll(layout.ChainDir(LocalDir, "early")))
	write("early", "")
	write("late", "")
	u.run(0, "account session carol --methods send --account alice --from bob --chains payments")
	u.run(0, "account add carol --role recovery --from bob --chains payments")
	u.run(0, "chain submit early.change") // neither is inherited
	require.Equal(t, []string{"owner bob"}, u.firstKeys("early", "executor-*/"+layout.ChainGenesisFile))

	u.run(0, "account replace carol --account alice --from bob --chains payments")
	u.run(exitRefused, "chain submit late.change", "have changed on payments")
	u.run(exitRefused, "member submit late.change", "have changed on payments")
	t.Run("but nobody can hold it up in that way", func(t *testing.T) {
		var broken error
		if code, _, _ := (&user{T: t}).try("chain submit late.change"); code != 0 {
			broken = errors.New("one account's change of keys has had a registration refused")
		}
		knownbug.Shows(t, broken)
	})
	u.run(0, "chain submit late.change --stale-keys")
}

// listener acts on a command's notes while that waits.
type listener func(note string)

func (l listener) Write(note []byte) (int, error) {
	l(string(note))
	return len(note), nil
}

// fillASpan adds more to the history of payments than a follower gets at once.
func fillASpan(t *testing.T, c *client.Client) {
	const leastOutcomeBytes = 100
	var calls errgroup.Group
	calls.SetLimit(200)
	for i := range wire.SpanBytes / leastOutcomeBytes {
		calls.Go(func() error {
			draft := client.Draft{Legs: []client.Leg{{Chain: "payments", Method: "unknown"}}}
			call, err := client.Build(c.Network(), draft, client.NewKey([32]byte{1, byte(i), byte(i >> 8)}))
			if err == nil {
				_, err = c.Submit(t.Context(), call)
			}
			return err
		})
	}
	require.NoError(t, calls.Wait())
}

func TestANewChainInheritsKeysThatAreReplacedWhileTheHistoryIsRead(t *testing.T) {
	u := newUser(t)
	c, err := client.Open(u.startNetwork().GenesisPath, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	u.registerAndAt("Reading the history", func() {
		fillASpan(t, c)
		u.run(0, "account replace bob --from alice --chains payments")
	})
	require.Equal(t, []string{"owner bob"}, u.firstKeys("later", "executor-*/"+layout.ChainGenesisFile))
}

func TestANewChainInheritsKeysThatAreReplacedAfterTheLastRead(t *testing.T) {
	u := newUser(t)
	u.startNetwork()
	u.registerAndAt("Accounts that take their keys", func() { u.run(0, "account replace bob --from alice --chains payments") })
	var broken error
	if has := u.firstKeys("later", "executor-*/"+layout.ChainGenesisFile); !slices.Equal(has, []string{"owner bob"}) {
		broken = fmt.Errorf("the account's keys are %q", has)
	}
	knownbug.Shows(t, broken)
}

// registerAndAt registers the chain "later", which inherits Carol's keys, and acts when the command makes a note.
func (u *user) registerAndAt(words string, act func()) {
	program, err := os.Executable()
	require.NoError(u, err)
	u.write("data.json", `{"version": 1}`)
	u.run(0, "account replace bob --from carol --chains payments")
	acted := false
	root := &cobra.Command{Use: "harborline"}
	root.AddCommand(Commands()...)
	root.SetOut(io.Discard)
	root.SetErr(listener(func(note string) {
		if strings.Contains(note, words) {
			act()
			acted = true
		}
	}))
	require.Zero(u, Execute(u.Context(), root, strings.Fields("chain register later --data data.json --program "+program)))
	require.True(u, acted)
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
	older, err := layout.ReadNetwork(filepath.Join(LocalDir, layout.GenesisFile))
	require.NoError(t, err)
	u.write(localMarkPath(LocalDir), older.ID.String())
	u.write("data.json", `{"version": 1}`)
	program, err := os.Executable()
	require.NoError(t, err)
	code, _, said := u.try("chain register later --timeout 100ms --out later.change --data data.json --program " + program)
	require.NotZero(t, code, said)
	require.Contains(t, said, "the network must answer")
	require.NoFileExists(t, "later.change")
}
