package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func accountSteps(u *user) {
	u.run(0, "keys new erin")
	u.run(0, "faucet erin")
	u.run(exitBadInput, "account add carol --from erin", "--role")
	u.run(0, "account add carol --role recovery --from erin")
	u.run(exitBadInput, "account session bob --chains payments --methods transfr --from erin", `"transfr"`)
	u.run(0, "account session bob --chains payments --methods transfer --spend 50 --from erin")

	const pay = "call payments transfer to=dana amount=30 + transfer to=dana amount=1 --account erin --from "
	u.run(exitBadInput, "call payments transfer to=dana amount=30 + --from bob", "each side")
	u.run(0, pay+"bob --out two.json")
	u.run(0, "show two.json", "signed by bob for the account erin", `"amount":30`, `"amount":1`)
	sent := runJSON[outcomeView](u, 0, "send two.json")
	require.Equal(u, sent.Legs, runJSON[outcomeView](u, 0, "lookup "+sent.ID.String()).Legs)
	u.run(exitAborted, pay+"bob --dry-run", "over_cap (call 1, transfer")
	u.run(0, "account show erin", "recovery", "may call transfer and spend 19 more")
	u.run(exitAborted, pay+"alice", "not_authorized")
	require.Equal(u, sent.ID, runJSON[pageView](u, 0, "history payments erin").Outcomes[0].ID)

	u.run(0, "account replace alice --account erin --from carol", `"removed":2`)
	u.run(exitAborted, pay+"erin", "not_authorized")
	u.write("two.toml", `signer = "alice"
		account = "erin"
		[[legs]]
		chain = "payments"
		call = "transfer"
		args = { to = "dana", amount = 900 }
		then = [{ call = "transfer", args = { to = "dana", amount = 60 } }]`)
	u.run(0, "bundle two.toml")
	u.requireBalance("payments", "erin", 9)
	ring, err := openKeyring(LocalDir)
	require.NoError(u, err)
	alice, err := ring.account("alice")
	require.NoError(u, err)
	u.write("hex.toml", fmt.Sprintf(`legs = [{ chain = "payments", call = "transfer", signer = "%s", args = { to = "dana", amount = 10 } }]`, alice))
	u.run(exitAborted, "bundle hex.toml --from alice --account erin --dry-run", "insufficient")
	u.run(exitBadInput, "bundle hex.toml --account erin", "applies to no leg")
	u.run(exitAborted, "account remove carol --account erin --from alice", "only a recovery key")
	leftOutSteps(u)
}

// One chain neither keeps a stolen key in use on the others, nor is passed over in silence.
func leftOutSteps(u *user) {
	u.run(0, "keys new fay")
	u.run(0, "account add carol --role recovery --chains payments,cards,points --from fay")
	u.run(0, "chain set points --sponsors bob")
	defer u.run(0, "chain set points --sponsors=")
	u.run(exitFailed, "account replace alice --account fay --from carol", "Committed", "exchange: not_authorized", "points: no_pass", "--chains exchange,points")
	u.run(exitAborted, "call payments transfer to=bob amount=0 --from fay", "not_authorized")
	u.write("carol.pass", u.run(0, "pass issue points carol --from bob"))
	u.run(exitFailed, "account replace alice --account fay --from carol --pass @carol.pass", "--chains exchange\n")
	refusedRevocationSteps(u)
}

// A dry run does not show that a pass is used up.
func refusedRevocationSteps(u *user) {
	u.run(0, "keys new ida")
	u.write("ida.pass", u.run(0, "pass issue points ida --calls 1 --per 24h --from bob"))
	const flags = " --chains points,payments --from ida --pass @ida.pass"
	u.run(0, "account add bob --role owner"+flags)
	u.run(exitDeclined, "account remove bob"+flags, "Committed", "may not have changed", "--chains points\n")
	u.run(exitAborted, "call payments transfer to=bob amount=0 --from bob --account ida", "not_authorized")
}

func suspendedKeysSteps(u *user) {
	u.run(0, "chain suspend exchange")
	defer u.run(0, "chain resume exchange")
	u.run(exitFailed, "account replace bob --account erin --from carol", "Committed", "exchange: chain_suspended", "--chains exchange")
	require.Regexp(u, `exchange +alice +owner`, u.run(0, "account show erin"))
}

// A revocation's bundle times out, as it does behind a thief's open leg of the same slot. Here points stops once the bundle is on its way.
func timedOutRevocationSteps(u *user, net *localnet.Net) {
	u.run(0, "keys new hal")
	u.run(0, "account add bob --role owner --chains payments,points --from hal")
	account := runJSON[[]chainKeys](u, 0, "account show hal --chains payments")[0].Keys[0].Key
	c, err := client.Open(net.GenesisPath, client.Options{})
	require.NoError(u, err)
	defer c.Close()
	signal := func(s os.Signal, nodes string, count int) {
		for i := range count {
			assert.NoError(u, net.Node(fmt.Sprint(nodes, i)).Signal(s))
		}
	}
	cache, err := os.UserCacheDir()
	require.NoError(u, err)
	lastSent := func() string {
		lane, _ := os.ReadFile(filepath.Join(cache, "harborline", "lanes", account.String()))
		return string(lane)
	}
	freeze := func(nodes string, count int) {
		for i := range count {
			localnettest.Freeze(u, net.Node(fmt.Sprint(nodes, i)).PID())
		}
	}
	// Executors vote on a bundle before storage has it. So it waits in its command, behind a call that cannot be saved.
	earlier := lastSent()
	freeze("storage:", 4)
	var faults sync.WaitGroup
	faults.Go(func() { u.try("call payments transfer to=alice amount=1 --from hal --timeout 1m") })
	require.Eventually(u, func() bool { return lastSent() != earlier }, time.Minute, 10*time.Millisecond)
	earlier = lastSent()
	faults.Go(func() {
		assert.Eventually(u, func() bool { return lastSent() != earlier }, time.Minute, 10*time.Millisecond)
		freeze("executor:points:", 3)
		signal(syscall.SIGCONT, "storage:", 4)
		assert.Eventually(u, func() bool {
			keys, err := c.Keys(u.Context(), account, "payments")
			return err == nil && len(keys[0]) == 1
		}, 20*time.Second, 50*time.Millisecond, "the key must be revoked on payments while points is still paused")
		signal(syscall.SIGCONT, "executor:points:", 3)
	})
	code, stdout, stderr := u.try("account remove bob --chains payments,points --from hal --timeout 1m")
	faults.Wait()
	require.Regexp(u, `(?s)^Aborted.*points +timeout.*Committed.*payments.*Committed.*points`, stdout, stderr)
	require.Zero(u, code, stdout+stderr)
	require.NotContains(u, u.run(0, "account show hal --chains payments,points"), "bob")
	u.awaitStatus(0, "is healthy")
}
