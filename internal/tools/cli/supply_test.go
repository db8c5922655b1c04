package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/client"
	"harborline.example/harborline/client/books"
	"harborline.example/harborline/internal/process/layout"
)

func assetSteps(u *user) {
	before := runJSON[books.Report](u, 0, "supply")
	u.run(0, "supply --census unit.json")
	u.run(0, "keys new gil")
	u.run(0, "faucet gil")
	require.Equal(u, before.Found, runJSON[books.Report](u, 0, "supply").Found, "an account that is newer than the genesis counts too")
	require.Equal(u, before.Found, runJSON[books.Report](u, 0, "supply --census unit.json").Found)
	u.run(exitBadInput, "supply usd@2 --census unit.json", "another network or asset")
	census, err := os.ReadFile("unit.json")
	require.NoError(u, err)
	u.write("ahead.json", regexp.MustCompile(`"cursor":"[^"]*"`).ReplaceAllString(string(census), `"cursor":"999999999"`))
	u.run(exitUnavailable, "supply --census ahead.json --chains payments --timeout 5s", "no gateway gives the history of payments from slot 999999999")
	u.write("notes.json", "{}")
	u.run(exitBadInput, "supply --census notes.json", "not a census")

	u.run(exitBadInput, "supply usd@2", "no asset usd@2")
	u.run(exitBadInput, "supply USD", "named as usd@2")
	u.run(exitAborted, "call payments asset_create symbol=usd --from alice", "not_creator")
	u.run(0, "call payments asset_create symbol=usd issuer=alice --from operator", "usd@2")
	const deposit = "call payments asset_mint asset=usd@2 to=gil amount=500 reference=wire-17 --from "
	u.run(exitAborted, deposit+"bob", "not_issuer")
	u.run(0, deposit+"alice")
	u.run(exitAborted, deposit+"alice", "reference_used")

	u.run(exitBadInput, "account session bob --chains payments --methods asset_send --spend-asset usd=1 --from gil", "named as usd@2")
	u.run(0, "account session bob --chains payments,cards --methods asset_send,asset_receive --spend-asset usd@2=300 --from gil")
	u.write("usd.toml", `signer = "bob"
		account = "gil"
		[[legs]]
		chain = "payments"
		call = "asset_send"
		args = { asset = "usd@2", send = [{ chain = "cards", amount = 200 }] }
		[[legs]]
		chain = "cards"
		call = "asset_receive"
		args = { asset = "usd@2", receive = [{ chain = "payments", amount = 200 }] }`)
	u.run(0, "bundle usd.toml")
	u.run(exitAborted, "bundle usd.toml", "over_cap")
	u.run(0, "account show gil --chains payments", "100 of usd@2")

	u.run(exitBadInput, "account session carol --chains payments --methods transfer --every 10ms --from gil", "whole seconds")
	u.run(0, "account session carol --chains payments --methods transfer --spend 9 --every 24h --payees alice,bob@cards --from gil")
	u.run(exitAborted, "call payments transfer to=bob amount=1 --account gil --from carol", "not_payee")
	u.run(0, "call payments transfer to=alice amount=1 --account gil --from carol")
	u.run(0, "account show gil --chains payments", "spend 8 more, anew every 24h0m0s, only to alice@payments or bob@cards")

	u.write("freeze.toml", `signer = "alice"
		[[legs]]
		chain = "payments"
		call = "asset_freeze"
		args = { asset = "usd@2", account = "gil", chains = ["cards"] }
		[[legs]]
		chain = "cards"
		call = "asset_freeze"
		args = { asset = "usd@2", account = "gil", chains = ["cards"] }`)
	u.run(0, "bundle freeze.toml")
	u.run(exitAborted, "call cards asset_transfer asset=usd@2 to=bob amount=1 --from gil", "frozen")
	u.run(0, "call payments asset_burn asset=usd@2 from=gil amount=50 --from alice")
	u.run(0, "supply usd@2", "supply of 450", "Found 450")
	u.run(0, "supply usd@2 --chains points", "not examined", "Found 250")

	u.write("answer.toml", `signer = "gil"
		[[legs]]
		chain = "exchange"
		call = "_answer"
		args = { to = "cards", query = "mark", args = { market = 3 }, field = "price" }
		[[legs]]
		chain = "cards"
		call = "send"`)
	u.run(exitAborted, "bundle answer.toml", "left out the message from chain 1") // which is all that fails
	u.run(0, "account session carol --chains exchange,cards --methods _answer,send --from gil")
	u.write("answer.toml", `signer = "carol"
		account = "gil"
		[[legs]]
		chain = "exchange"
		call = "_answer"
		args = { to = "cards", query = "balance", args = { account = "alice" }, field = "balance" }
		[[legs]]
		chain = "cards"
		call = "send"`)
	u.run(exitAborted, "bundle answer.toml", "left out the message from chain 1")

	u.write("cash.toml", `signer = "gil"
		[[legs]]
		chain = "points"
		call = "send"
		args = { send = [{ chain = "payments", amount = 50 }] }
		[[legs]]
		chain = "payments"
		call = "receive"
		args = { receive = [{ chain = "points", amount = 50 }] }`)
	u.run(exitAborted, "bundle cash.toml", "one_way")
}

func TestSupplyCountsAChainThatIsRegisteredWhileItReads(t *testing.T) {
	f := newFounder(t)
	f.run(0, "call payments asset_create symbol=usd --from operator")
	f.run(0, "call payments asset_mint asset=usd@2 to=alice amount=500 --from operator")
	reader, err := client.Open(filepath.Join(LocalDir, layout.GenesisFile), client.Options{RetryFor: 5 * time.Minute})
	require.NoError(t, err)
	defer reader.Close()
	f.run(0, f.registration("slow", "--inherit-no-keys")) // the first pass waits for its executor
	var report *books.Report
	var audit errgroup.Group
	audit.Go(func() (err error) {
		report, err = books.Audit(t.Context(), reader, "usd@2")
		return err
	})
	require.Eventually(t, func() bool { _, known := reader.Network().ChainNamed("slow"); return known }, time.Minute, time.Millisecond)

	f.run(0, f.registration("fresh", "--inherit-no-keys"))
	f.start("fresh")
	f.keysOn("fresh", "alice")
	f.write("usd.toml", `signer = "alice"
		[[legs]]
		chain = "payments"
		call = "asset_send"
		args = { asset = "usd@2", send = [{ chain = "fresh", amount = 200 }] }
		[[legs]]
		chain = "fresh"
		call = "asset_receive"
		args = { asset = "usd@2", receive = [{ chain = "payments", amount = 200 }] }`)
	f.run(0, "bundle usd.toml")
	f.start("slow")
	require.NoError(t, audit.Wait())
	require.Empty(t, report.Faults)
	require.Equal(t, "500", report.Found.String())
}
