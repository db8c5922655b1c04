package cli

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// The steps share one network, and run in order.
func TestNoSlipOrFaultOfTheUsersMachineHidesOrChangesAPayment(t *testing.T) {
	newUser(t).startNetwork()
	step := func(name string, run func(*user)) { t.Run(name, func(t *testing.T) { run(&user{T: t}) }) }
	step("empty flags", emptyFlagSteps)
	step("numbers in flags", numberSteps)
	step("lists of several lines", listSteps)
	step("the wrong file for --out", outFileSteps)
	step("an output that fails", failingOutputSteps)
	step("a chain that is new", newChainSteps)
}

const payBob = "call points transfer to=bob amount=1 --from alice"

func emptyFlagSteps(u *user) {
	u.Setenv(envFrom, "alice")
	for _, line := range []string{payBob + " --out=", payBob + " --from=", payBob + " --dir=", "chain suspend cards --out=", "chain suspend cards --key="} {
		u.run(exitBadInput, line, "is empty")
	}
	u.requireBalance("points", "bob", localBalance)
	u.run(0, payBob+" --memo=")
}

func numberSteps(u *user) {
	slot := runJSON[outcomeView](u, 0, payBob).Slot
	for slot < 8 {
		slot = runJSON[outcomeView](u, 0, payBob).Slot
	}
	require.Equal(u, slot, runJSON[snapshotView](u, 0, fmt.Sprintf("read points balance account=bob --slot 00%d", slot)).Slot)
	u.run(exitBadInput, "read points balance account=bob --slot 0x10", "decimal")
	u.run(exitBadInput, "read points balance account=bob --slot 0", "1 or more")
	u.run(exitBadInput, "history points "+client.PublicKey{}.String(), "all zeros")
	u.run(exitBadInput, "chain set cards --state-limit 1,2GiB --out limit.change", "needs a size")
}

// A shell gives such a value for --chains "$(cat FILE)".
func listSteps(u *user) {
	code, _, said := u.tryWords("chain", "set", "cards", "--sponsors", " \n", "--out", "blank.change") // only "" opens a chain to all
	require.Equal(u, exitBadInput, code, said)
	for _, list := range []string{"payments\ncards", "payments\r\ncards\r", "\npayments \n\n cards\n", "payments, cards"} {
		u.run(0, "account session carol --chains payments,cards --methods transfer --spend 500 --from alice")
		code, _, said := u.tryWords("account", "remove", "carol", "--chains", list, "--from", "alice")
		require.Zero(u, code, said)
		for _, chain := range []string{"payments", "cards"} {
			u.run(exitAborted, "call "+chain+" transfer to=carol amount=1 --account alice --from carol", "not_authorized")
		}
	}
}

func outFileSteps(u *user) {
	key := LocalKeyPath(LocalDir, "carol")
	before, err := os.ReadFile(key)
	require.NoError(u, err)
	u.run(exitBadInput, payBob+" --out "+key, "is not replaced")
	u.run(exitBadInput, "chain suspend cards --out "+key, "is not replaced")
	after, err := os.ReadFile(key)
	require.NoError(u, err)
	require.Equal(u, before, after)

	u.write("payment.json", "") // as mktemp leaves it
	u.run(0, payBob+" --out payment.json")
	u.run(0, payBob+" --out payment.json")
	u.run(exitBadInput, "chain suspend cards --out payment.json", "is not replaced")
	u.run(0, "send payment.json")
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func failingOutputSteps(u *user) {
	for line, want := range map[string]struct {
		exit int
		told string
	}{
		payBob:             {0, "Committed(?s).*id [0-9a-f]{64}"},
		payBob + " --json": {0, "Committed(?s).*id [0-9a-f]{64}"},
		"call points transfer to=bob amount=2000000 --from alice": {exitAborted, "Aborted"},
		payBob + " --json --expires 2h":                           {exitRefused, "expiry_too_far"},
		payBob + " --json --expires 10m12s":                       {exitDeclined, "expiry_too_far(?s).*harborline send"},
		"chain set cards --quota 5000000":                         {0, "admitted"},
	} {
		u.Setenv("TMPDIR", u.TempDir())
		var problems bytes.Buffer
		root := &cobra.Command{Use: "harborline"}
		root.AddCommand(Commands()...)
		root.SetOut(fullDisk{})
		root.SetErr(&problems)
		require.Equal(u, want.exit, Execute(u.Context(), root, strings.Fields(line)), "%s\n%s", line, &problems)
		require.Regexp(u, want.told, problems.String(), line)
	}
}

// The new chain's executors never start, so nobody can tell whether it has an id.
func newChainSteps(u *user) {
	network, err := client.LoadNetwork(filepath.Join(LocalDir, layout.GenesisFile))
	require.NoError(u, err)
	behind := &Invocation{ctx: u.Context()}
	listed := network.ChainCount()

	admin, err := layout.ReadKey(LocalKeyPath(LocalDir, OperatorAccount))
	require.NoError(u, err)
	c, err := client.Open(filepath.Join(LocalDir, layout.GenesisFile), client.Options{})
	require.NoError(u, err)
	defer c.Close()
	change := &client.SignedChange{Change: client.Change{Chain: *c.Network().Chain(2)}}
	change.Change.Expiry = wire.TimeOf(time.Now().Add(time.Minute))
	late := &change.Change.Chain
	late.Name, late.Owner = "late", admin.Public()
	late.Executors = []wire.Member{{Key: wire.GenerateNodeKey(false).Public(), Address: nobodysAddress(u)}}
	change.Approve(c.Network(), admin)
	_, err = c.ChangeRegistry(u.Context(), change)
	require.NoError(u, err)

	behind.client, err = client.New(network, client.Options{RetryFor: time.Second, Timeout: 10 * time.Second})
	require.NoError(u, err)
	defer behind.client.Close()
	require.Len(u, behind.chainNames(), listed)
	_, err = behind.lookup(client.ID{1}, nil)
	require.Equal(u, exitUnavailable, failureOf(err).exit, err)
}

func nobodysAddress(u *user) string {
	nobody, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(u, err)
	u.Cleanup(func() { _ = nobody.Close() })
	return nobody.Addr().String()
}

func TestASubmissionOfUnknownFateIsKeptEvenWithoutAFile(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	s, err := client.Build(sim.NewNetwork(sim.SmallShape), client.Draft{Legs: []client.Leg{{Chain: "chain-1"}}}, client.GenerateKey())
	require.NoError(t, err)
	require.Contains(t, failureOf(sendFailure(s, &client.Error{})).Message, base64.StdEncoding.EncodeToString(s.Bytes())+`"}' | harborline send -`)
}

func TestNoGatewaysWordMakesBuildingAgainSafe(t *testing.T) {
	for _, code := range []client.Code{client.CodeChainSuspended, client.CodeChangeRefused, client.CodeExpired} {
		require.NotEqual(t, exitRefused, failureOf(&client.Error{Code: code}).exit, code)
	}
}

func TestAJSONStringIsSignedWithoutItsQuotes(t *testing.T) {
	value, err := new(Invocation).parseArgs([]string{`"dana"`})
	require.NoError(t, err)
	args, err := names{}.encodeArgs(&app.Schema{Type: "string"}, value)
	require.NoError(t, err)
	require.Equal(t, `"dana"`, string(args))
}
