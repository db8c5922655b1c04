package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

// founder registers chains that have one executor each.
type founder struct {
	*user
	client *client.Client
	source string // the flags that name the program and its data
}

func newFounder(t *testing.T) *founder {
	u := newUser(t)
	return founderOn(u, u.startNetwork())
}

// startOneChain starts a network with only the first of the local chains.
func (u *user) startOneChain() *localnet.Net {
	keys := map[string]*sig.Key{}
	var accounts []app.Account
	for _, name := range localAccounts {
		keys[name] = sig.GenerateKey()
		accounts = append(accounts, keys[name].Public())
	}
	chains, err := localChains(accounts)
	require.NoError(u, err)
	topology := localShape.Place("local", chains[:1], func() string { return "127.0.0.1" })
	topology.FirstPort, topology.Admins = localnettest.Ports(u.T), accounts[:1]
	dir, err := filepath.Abs(LocalDir)
	require.NoError(u, err)
	network, err := layout.Create(dir, topology)
	require.NoError(u, err)
	for name, key := range keys {
		require.NoError(u, layout.WriteKey(LocalKeyPath(dir, name), key))
	}
	u.write(localMarkPath(dir), network.ID.String())
	net, err := localnet.Open(dir, "")
	require.NoError(u, err)
	localnettest.Start(u, net)
	return net
}

func founderOn(u *user, net *localnet.Net) *founder {
	t := u.T
	c, err := client.Open(net.GenesisPath, client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	program, err := os.Executable()
	require.NoError(t, err)
	u.write("data.json", `{"version": 1}`)
	return &founder{u, c, " --data data.json --program " + program}
}

func (f *founder) registration(chain, flags string) string {
	return fmt.Sprintf("chain register %s --executor 127.0.0.1:%d %s%s", chain, localnettest.Ports(f.T), flags, f.source)
}

func (f *founder) start(chain string) { f.startWith(chain, "") }

// startWith takes the chain's program, or nothing for the bundled one.
func (f *founder) startWith(chain, program string) {
	executor := f.executorOf(chain)
	executor.Program = program
	localnettest.Start(f, &localnet.Net{Nodes: []*localnet.Node{executor}})
}

func (f *founder) executorOf(chain string) *localnet.Node {
	folders, err := filepath.Glob(filepath.Join(layout.ChainDir(LocalDir, chain), "executor-*"))
	require.NoError(f, err)
	executor := &localnet.Node{Name: chain}
	executor.Dir, err = filepath.Abs(folders[0])
	require.NoError(f, err)
	executor.Settings, err = layout.ReadSettings(executor.Dir)
	require.NoError(f, err)
	return executor
}

// keysOn lists an account's keys on a running chain, by name.
func (f *founder) keysOn(chain, name string) (names []string) {
	ring, err := openKeyring(LocalDir)
	require.NoError(f, err)
	account, err := ring.account(name)
	require.NoError(f, err)
	_, err = f.client.Refresh(f.Context())
	require.NoError(f, err)
	grants, err := f.client.Keys(f.Context(), account, chain)
	require.NoError(f, err)
	for _, g := range grants[0] {
		names = append(names, string(g.Role)+" "+ring.nameOf(g.Key))
	}
	return names
}

// firstKeys starts a chain, and lists Alice's keys there.
func (f *founder) firstKeys(chain string) []string {
	f.start(chain)
	return f.keysOn(chain, "alice")
}

func TestANewChainInheritsReplacedKeys(t *testing.T) {
	f := newFounder(t)
	f.run(0, "account add carol --role recovery --from alice")
	f.run(0, "account replace bob --account alice --from carol")
	f.run(0, "account add carol --role recovery --from bob --chains payments")
	f.run(0, "account replace bob --from operator") // who owns the new chains all the same
	heirs := []string{"owner bob", "recovery carol"}

	f.run(0, f.registration("later", ""))
	require.Equal(t, heirs, f.firstKeys("later"))
	require.Equal(t, heirs, f.keysOn("later", "bob"), "a recovery key is passed on, though the first key is an owner")
	f.run(exitAborted, "account replace alice --from alice --chains later", "not_authorized")

	f.run(0, f.registration("far", "--keys-from cards --sponsors bob --max-leg-bytes 512"))
	require.Equal(t, heirs, f.firstKeys("far"))
	require.Equal(t, []string{"owner bob"}, f.keysOn("far", "bob"))

	// A chain passes on what it has inherited.
	f.run(0, f.registration("third", "--keys-from later"))
	require.Equal(t, heirs, f.firstKeys("third"))

	// The keys cost it none of its own state.
	f.run(0, f.registration("small", "--keys-from cards --state-limit 1KiB"))
	const inherited = 1814 // two entries with three keys, and three counters
	f.run(0, "chain list --json", fmt.Sprint(1<<10+inherited))
	require.Equal(t, heirs, f.firstKeys("small"))

	f.write("data.json", string(authority.WithHeirs([]byte(`{"version": 1}`), []authority.Heirs{{Owners: []app.Account{{1}}}})))
	f.run(exitBadInput, f.registration("copy", ""), "remove its first line")
}

func TestAChainThatHasInheritedNothingIsMended(t *testing.T) {
	f := newFounder(t)
	f.run(0, "account replace bob --from alice")
	f.run(0, "account replace bob --from carol")
	f.run(0, f.registration("apart", "--inherit-no-keys")) // as release 0.4.0 registered all
	require.Equal(t, []string{"owner alice"}, f.firstKeys("apart"))
	f.run(0, "account replace alice --from carol --chains apart")

	f.run(0, "chain inherit apart", "taken their keys from payments: 1.", "had on apart: 1.")
	require.Equal(t, []string{"owner bob"}, f.keysOn("apart", "alice"))
	require.Equal(t, []string{"owner alice"}, f.keysOn("apart", "carol"))
	f.run(exitBadInput, "chain inherit cards", "as old as the network")
}

// registerWithKeys puts keys into a chain's genesis data, as release 0.5.0 did. Each of the accounts gets one owner.
func (f *founder) registerWithKeys(chain, owner string, accounts ...string) {
	ring, err := openKeyring(LocalDir)
	require.NoError(f, err)
	named := func(name string) app.Account {
		account, err := ring.account(name)
		require.NoError(f, err)
		return account
	}
	var list []authority.Heirs
	for _, name := range accounts {
		list = append(list, authority.Heirs{Account: named(name), Owners: []app.Account{named(owner)}})
	}
	f.run(0, f.registration(chain, "--inherit-no-keys --out old.change"))
	path := filepath.Join(f.executorOf(chain).Dir, layout.ChainGenesisFile)
	data, err := os.ReadFile(path)
	require.NoError(f, err)
	data = authority.WithHeirs(data, list)
	f.write(path, string(data))

	var file changeFile
	text, err := os.ReadFile("old.change")
	require.NoError(f, err)
	require.NoError(f, json.Unmarshal(text, &file))
	file.Change.Chain.Genesis, file.Approvals = wire.ChainGenesisDigest(data), nil
	text, err = json.Marshal(file)
	require.NoError(f, err)
	f.write("old.change", string(text))
	f.run(0, "chain sign old.change")
	f.run(0, "chain submit old.change")
}

func TestAKeyOfTheGenesisDataGivesWayToTheOneThatReplacedIt(t *testing.T) {
	u := newUser(t)
	f := founderOn(u, u.startOneChain())
	for _, name := range []string{"second", "third", "dana"} {
		f.run(0, "keys new "+name)
	}
	for _, name := range []string{"alice", "bob", "carol"} {
		f.run(0, "account replace second --from "+name)
	}
	f.run(0, "account replace third --account alice --from second")
	f.run(0, "account replace bob --account bob --from second")
	f.registerWithKeys("old", "second", "alice", "bob", "carol")
	require.Equal(t, []string{"owner second"}, f.firstKeys("old"))
	f.run(0, "account replace dana --account carol --from second --chains old")

	f.run(0, "chain inherit old", "taken their keys from exchange: 1.", "had on old: 2.")
	for name, owner := range map[string]string{"alice": "third", "bob": "second", "carol": "dana"} {
		require.Equal(t, []string{"owner " + owner}, f.keysOn("old", name), name)
	}
}

// The network has several older chains, and the registry does not say from which the genesis data has its keys.
func TestKeysOfTheGenesisDataGiveWayOnlyIfAllTheirPossibleSourcesAgree(t *testing.T) {
	f := newFounder(t)
	f.run(0, "keys new second")
	f.run(0, "keys new third")
	f.run(0, "keys new dana")
	for _, name := range []string{"alice", "bob", "carol", "operator"} {
		f.run(0, "account replace second --from "+name)
	}
	f.run(0, "account replace third --account alice --from second")
	f.run(0, "account replace bob --account bob --from second")
	f.run(0, "keys new eve")
	f.run(0, "account replace second --from eve --chains payments,cards")
	f.run(0, "account replace third --account eve --from second --chains payments")
	f.registerWithKeys("old", "second", "alice", "bob", "carol", "dana", "eve")
	require.Equal(t, []string{"owner second"}, f.firstKeys("old"))
	f.run(0, "account replace dana --account carol --from second --chains old")

	f.run(exitBadInput, "chain inherit old --keys-from cards", "only from payments")
	f.run(0, "chain inherit old", "taken their keys from payments: 2.", "had on old: 3.")
	for name, owner := range map[string]string{"alice": "third", "bob": "second", "carol": "dana", "dana": "second", "eve": "second", "operator": "second"} {
		require.Equal(t, []string{"owner " + owner}, f.keysOn("old", name), name)
	}

	f.run(0, "account replace third --account eve --from second --chains cards") // the other chains have no entry
	f.run(0, "account replace dana --account alice --from third --chains payments")
	f.run(0, "chain inherit old", "taken their keys from payments: 2.")
	for name, owner := range map[string]string{"alice": "dana", "eve": "third"} {
		require.Equal(t, []string{"owner " + owner}, f.keysOn("old", name), name)
	}
}

func TestAClosedChainsKeysGiveWayOnlyToTheChainThatTheyCameFrom(t *testing.T) {
	f := newFounder(t)
	f.run(0, "keys new second")
	f.run(0, "keys new third")
	f.run(0, "account replace second --from alice --chains payments")
	f.run(0, "account replace third --from alice --chains cards")
	key := LocalKeyPath(LocalDir, "carol")
	for name, flags := range map[string]string{"usual": "", "other": " --keys-from cards"} {
		f.run(0, f.registration(name, "--key carol --key operator --out "+name+".change"))
		require.NoError(t, os.Rename(key, "carol"))
		f.run(0, "chain submit "+name+".change")
		f.start(name)
		require.NoError(t, os.Rename("carol", key))
		f.run(0, "chain inherit "+name+flags, "is open")
	}
	f.run(0, "account replace bob --account alice --from second --chains payments")
	for name, owner := range map[string]string{"usual": "bob", "other": "third"} {
		f.run(0, "chain inherit "+name)
		require.Equal(t, []string{"owner " + owner}, f.keysOn(name, "alice"), name)
	}
}

func TestKeysThatChangeWhileARegistrationIsSignedAreInherited(t *testing.T) {
	f := newFounder(t)
	f.run(0, f.registration("early", "--out early.change"))
	pooled := "chain register pooled --shared pool --out pooled.change" + f.source
	f.run(0, pooled)
	f.run(0, "account replace bob --from alice --chains payments")

	f.run(0, "chain submit early.change", "registered early")
	f.run(0, "chain submit early.change", "registered early")
	require.Equal(t, []string{"owner bob"}, f.firstKeys("early"))
	f.run(0, pooled) // whose first seats are not in the way
	f.run(0, "member submit pooled.change", "registered pooled")
}

func TestAChainThatIsLeftClosedSaysWhatToDo(t *testing.T) {
	f := newFounder(t)
	f.run(0, f.registration("later", "--key carol --key operator --out later.change"))
	key := LocalKeyPath(LocalDir, "carol")
	require.NoError(t, os.Rename(key, "carol"))
	f.run(0, "chain submit later.change", "harborline chain inherit later")
	f.start("later")
	f.run(exitBadInput, "chain inherit later", "only the chain's owner")
	f.run(exitAborted, "call later transfer to=bob amount=0 --from alice", "chain_closed", "harborline chain inherit")
	f.run(exitFailed, "account replace bob --from alice", "left out", "later: chain_closed")
	code, _, said := f.try(f.registration("third", "--keys-from later"))
	require.NotZero(t, code)
	require.Contains(t, said, "harborline chain inherit third")

	require.NoError(t, os.Rename("carol", key))
	f.run(0, "chain inherit later", "later is open")
	require.Equal(t, []string{"owner bob"}, f.keysOn("later", "alice"))
	f.run(0, "call later transfer to=bob amount=0 --account alice --from bob")
}

// listener acts on a command's output while that waits.
type listener func(text string)

func (l listener) Write(text []byte) (int, error) {
	l(string(text))
	return len(text), nil
}

// runAndAt runs a command that must succeed, and acts once when it writes some words.
func (f *founder) runAndAt(line, words string, act func()) {
	acted := false
	root := &cobra.Command{Use: "harborline"}
	root.AddCommand(Commands()...)
	var said strings.Builder
	out := io.MultiWriter(&said, listener(func(text string) {
		if strings.Contains(text, words) && !acted {
			acted = true
			act()
		}
	}))
	root.SetOut(out)
	root.SetErr(out)
	code := Execute(f.Context(), root, strings.Fields(line))
	require.Zero(f, code, said.String())
	require.True(f, acted, said.String())
}

// each makes one call on payments for each of some new accounts.
func (f *founder) each(accounts int, method string, args any) {
	var calls errgroup.Group
	calls.SetLimit(200)
	for i := range accounts {
		calls.Go(func() error {
			draft := client.Draft{Legs: []client.Leg{{Chain: "payments", Method: method, Args: args}}}
			call, err := client.Build(f.client.Network(), draft, client.NewKey([32]byte{1, byte(i), byte(i >> 8)}))
			if err == nil {
				_, err = f.client.Submit(f.Context(), call)
			}
			return err
		})
	}
	require.NoError(f, calls.Wait())
}

func TestANewChainInheritsKeysThatAreReplacedWhileTheHistoryIsRead(t *testing.T) {
	f := newFounder(t)
	f.runAndAt(f.registration("later", ""), "Reading the history", func() {
		const leastOutcomeBytes = 100
		f.each(wire.SpanBytes/leastOutcomeBytes, "unknown", nil) // more than a follower gets at once
		f.run(0, "account replace bob --from alice --chains payments")
	})
	require.Equal(t, []string{"owner bob"}, f.firstKeys("later"))
}

func TestAKeyThatIsReplacedAfterTheLastReadIsReportedAsLeftOut(t *testing.T) {
	f := newFounder(t)
	f.run(0, "account replace bob --from carol")
	f.runAndAt(f.registration("later", ""), "Accounts with keys to take", func() {
		f.start("later")
		f.run(exitFailed, "account replace bob --from alice", "--chains later")
	})
	f.run(0, "account replace bob --from alice --chains later")
	require.Equal(t, []string{"owner bob"}, f.keysOn("later", "alice"))
}

func TestAChangeOfKeysReachesTheChainsThatAreRegisteredMeanwhile(t *testing.T) {
	f := newFounder(t)
	f.runAndAt("account replace bob --from alice", "Committed", func() {
		f.run(0, f.registration("heir", ""))
		f.start("heir")
		f.run(0, f.registration("apart", "--inherit-no-keys"))
		f.start("apart")
	})
	require.Equal(t, []string{"owner bob"}, f.keysOn("heir", "alice"))
	require.Equal(t, []string{"owner bob"}, f.keysOn("apart", "alice"))
}

func TestALongListOfKeysIsSentBeforeTheExecutorsRun(t *testing.T) {
	f := newFounder(t)
	f.each(1000, app.SetKeysCall, app.KeyChange{RemoveAll: true, Add: []app.Grant{{Key: app.Account{1}, Role: app.OwnerKey}}})
	f.run(0, "account replace bob --from alice")
	f.run(0, f.registration("later", ""), "payments: 1001")
	require.Equal(t, []string{"owner bob"}, f.firstKeys("later"))
	f.run(0, "chain inherit later", "had on later: 1001.")
}

func TestARegistrationIsSubmittedAgainWhileItsExecutorsHaveYetToStart(t *testing.T) {
	f := newFounder(t)
	f.run(0, "account replace bob --from alice")
	f.run(0, f.registration("later", "--out later.change"))
	f.run(0, "chain submit later.change")
	require.Eventually(t, func() bool {
		status, err := f.client.Status(f.Context())
		return err == nil && slices.ContainsFunc(status.Chains, func(c client.ChainStatus) bool { return c.Lagging })
	}, time.Minute, 50*time.Millisecond)

	f.run(0, "chain submit later.change", "chain inherit later")
	require.Equal(t, []string{"owner bob"}, f.firstKeys("later"))
}
