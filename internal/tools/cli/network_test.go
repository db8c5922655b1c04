package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/tools/localnet"
)

const firstBundlePath = LocalDir + "/" + firstBundleFile

// The steps share one network, and run in order.
func TestCommandsOnALocalNetwork(t *testing.T) {
	net := newUser(t).startNetwork()
	step := func(name string, run func(*user)) { t.Run(name, func(t *testing.T) { run(&user{T: t}) }) }
	step("a first bundle", firstBundleSteps)
	step("calls and reads", callSteps)
	step("a bundle that fails", failingSteps)
	step("co-signing", cosigningSteps)
	step("a large bundle", largeSteps)
	step("an account's keys", accountSteps)
	step("assets", assetSteps)
	step("sponsors", sponsorSteps)
	step("only a genesis file", genesisSteps)
	step("keys on a suspended chain", suspendedKeysSteps)
	step("a revocation that times out", func(u *user) { timedOutRevocationSteps(u, net) })
	step("failures", func(u *user) { outageSteps(u, net) })
}

func firstBundleSteps(u *user) {
	u.run(0, "bundle --dry-run "+firstBundlePath, "Nothing was sent", `"filled":1`, `{"to":alice,"amount":500}`,
		"not checked")
	u.requireBalance("payments", "alice", localBalance)
	sent := runJSON[outcomeView](u, 0, "bundle "+firstBundlePath)
	u.requireBalance("payments", "alice", localBalance-500)

	found := runJSON[outcomeView](u, 0, "lookup "+sent.ID.String())
	require.ElementsMatch(u, sent.Legs, found.Legs)
	require.Equal(u, "send", found.Legs[0].Call)
	require.NotZero(u, found.Legs[0].Signer)
	require.Equal(u, sent.Slot, found.Slot)
	u.run(0, "lookup "+sent.ID.String(), ", at "+sent.Time.Format(time.RFC3339))
	require.NotNil(u, found.Stages)
	require.Equal(u, "final", found.Stages.Times[len(found.Stages.Times)-1].Stage)
	u.run(0, "lookup "+sent.ID.String(), "Milliseconds after it reached gateway:0, by that gateway's word: sealed ")
	u.run(exitNotFound, "lookup "+sent.ID.String()+" cards")
	u.run(exitNotFound, "fetch "+strings.Repeat("0", 64))

	u.run(0, "fetch --out saved.json "+sent.ID.String(), "verified", "signed by alice, decides")
	u.run(0, fmt.Sprintf("fetch %s --slot %d --batch %d", sent.ID, sent.Place.Slot, sent.Place.Batch), "verified")
	require.Equal(u, sent, runJSON[outcomeView](u, 0, "send saved.json"))
	u.requireBalance("payments", "alice", localBalance-500)

	watched := runJSON[watchedView](u, 0, "watch exchange --from-slot 1 --count 1")
	require.Equal(u, []any{sent.ID, sent.Slot, sent.Legs[1].effectView}, []any{watched.ID, watched.Slot, watched.effectView})
	require.Empty(u, u.run(0, fmt.Sprintf("watch exchange --from-slot 1 --until-slot %d", sent.Slot-1)))
	require.Empty(u, u.run(0, fmt.Sprintf("watch exchange --from-slot 1 --until-slot %d --event none", sent.Slot)))
	u.requireWatchResumesAfter("exchange", sent.Slot)
}

func callSteps(u *user) {
	u.run(0, "keys new dana")
	funded := runJSON[outcomeView](u, 0, "faucet dana")
	u.run(exitAborted, "faucet dana --amount 999001", "faucet has only 999000 left on exchange")
	u.run(exitBadInput, "call exchange cancel side=buy price=1 --from dana", `the field "market" is missing`)
	u.run(0, "call points transfer to=bob amount=30 --from dana", "Committed")
	u.run(exitAborted, `call points transfer {"to":"bob","amount":2000000} --from carol`, "insufficient")
	u.run(0, "history points bob", "transfer by dana", `event transfer {"to":bob,"amount":30}`, "There is no more")
	for _, flags := range []string{"", " --whole-chain"} {
		u.run(0, "watch points bob --event other,transfer --from-slot 1 --count 1"+flags, `event transfer {"to":bob,"amount":30}`)
		u.run(0, "watch points carol --from-slot 1 --count 1"+flags, "aborted", "transfer by carol")
	}
	u.run(0, "history points carol", "aborted", "transfer by carol", "insufficient")
	newest := runJSON[pageView](u, 0, "history points dana --limit 1")
	older := runJSON[pageView](u, 0, "history points dana --cursor "+newest.Next)
	require.Equal(u, []any{true, false, 1, funded.ID}, []any{newest.More, older.More, len(older.Outcomes), older.Outcomes[0].ID})
	proofSteps(u)
	u.run(exitBadInput, "history points nobody", "known name")
	u.run(exitAborted, "call points transfer to=bob amount=971 --from dana --dry-run", "insufficient")
	u.run(exitBadInput, "call points transfer to=bob amount=1", "--from")
	u.run(exitBadInput, "call points balance account=bob --from bob", "its queries, for read, are balance")
	u.run(exitBadInput, "call pints transfer --from bob", "it has exchange, payments")
	u.run(exitRefused, "call points transfer to=bob amount=1 --from bob --expires 2h", "expiry_too_far")

	u.requireBalance("cards", "dana", 1000)
	read := runJSON[snapshotView](u, 0, "read payments,points balance account=dana + exchange book market=1")
	require.Equal(u, []any{"final", true, 3}, []any{read.Label, read.Verified, len(read.Readings)})
	require.JSONEq(u, `{"balance":970}`, string(read.Readings[1].Result))
	require.Equal(u, read.Slot, read.Readings[2].Slot)
	u.run(0, fmt.Sprintf("read points balance account=dana --at-least %d", funded.Slot), "Final")
	u.run(0, fmt.Sprintf("read points balance account=dana --slot %d", read.Slot), fmt.Sprintf("slot %d.", read.Slot))
	u.run(0, "read points balance account=dana --provisional", "PROVISIONAL")
	u.run(exitAborted, "read exchange book market=99", "no_such_market")
	u.run(0, "describe cards", "call sell", "query seat")
	u.run(0, "describe exchange order", "receive[].chain", "in lots")
}

func proofSteps(u *user) {
	p, path := runJSON[client.KeyProof](u, 0, "prove points balance 0x2f account=dana"), filepath.Join(u.TempDir(), "proof.json")
	require.EqualValues(u, app.EncodeCounter(970), p.Value)
	text, err := json.Marshal(p)
	require.NoError(u, errors.Join(err, os.WriteFile(path, text, 0o600)))
	u.run(0, "verify "+path+" "+p.Root.String(), "The proof holds")
	require.Equal(u, client.KeyProof{Root: p.Root, Key: p.Key, Value: p.Value}, runJSON[client.KeyProof](u, 0, "verify "+path+" "+p.Root.String()),
		"it prints only what it has verified")
	u.run(exitOf(client.CodeUnverified), "verify "+path+" "+client.Hash{1}.String(), "does not lead")
	u.run(0, "prove points nothing", "value  none")
	u.run(exitBadInput, "prove points 0xf", "two hex digits")
}

func failingSteps(u *user) {
	u.write("low.toml", strings.Replace(string(firstBundle), "price = 1020", "price = 1", 1))
	require.False(u, runJSON[dryRunView](u, exitAborted, "bundle low.toml").Succeeded)
	forced := runJSON[outcomeView](u, exitAborted, "bundle low.toml --force")
	require.Equal(u, []string{"exchange", "not_filled"}, []string{forced.Reason.Chain, forced.Reason.Code})
	u.run(exitAborted, "lookup "+forced.ID.String(), "not_filled")

	u.write("poor.toml", strings.ReplaceAll(string(firstBundle), "amount = 500", "amount = 5_000_000"))
	u.run(exitAborted, "bundle poor.toml", "the leg on payments fails.", "exchange   lacks a message")
	u.write("starved.toml", `signer = "alice"
		decider = "payments"
		legs = [
			{ chain = "points", call = "receive", args = { receive = [{ chain = "payments", amount = 5_000_000 }] } },
			{ chain = "payments", call = "send", args = { send = [{ chain = "points", amount = 5_000_000 }] } },
		]`)
	starved := runJSON[outcomeView](u, exitAborted, "bundle starved.toml --force")
	require.Equal(u, []string{"payments", "insufficient"}, []string{starved.Reason.Chain, starved.Reason.Code})
	u.run(exitAborted, "bundle starved.toml --force", "payments   insufficient", "the log records message_mismatch on points")
	u.write("unbounded.toml", `amounts = [{ name = "cost", setter = "exchange", max = 5 }]`+"\n"+string(firstBundle))
	u.run(exitBadInput, "bundle unbounded.toml", "needs a min and a max")
	u.write("open.toml", `amounts = [{ name = "cost", setter = "exchange", min = 2, max = 5 }]`+"\n"+string(firstBundle))
	u.run(0, "bundle open.toml --force --out open.json")
	u.run(0, "show open.json", "open amount cost: from 2 to 5, set by exchange")
	u.write("astray.toml",
		strings.Replace(string(firstBundle), `chain = "exchange", amount`, `chain = "cards", amount`, 1))
	u.run(exitBadInput, "bundle astray.toml", "sends a message to cards, which has no leg")
	u.write("silent.toml", "messages = []\n"+string(firstBundle))
	u.run(exitAborted, "bundle silent.toml --dry-run", "message_mismatch")

	u.write("held.toml", "decider = \"-\"\n"+string(firstBundle))
	u.run(exitAborted, "bundle held.toml", "Nothing was sent", "no_hold")
	u.run(exitAborted, "bundle held.toml --force", "no_hold")
	u.requireBalance("payments", "alice", localBalance-500)
}

func cosigningSteps(u *user) {
	u.stdin = `{"legs": [
		{"chain": "payments", "call": "send", "signer": "bob",
			"args": {"send": [{"chain": "cards", "to": "alice", "amount": 70}]}},
		{"chain": "cards", "call": "sell", "memo": "\u001b[2J",
			"args": {"card": {"edition": "alice", "number": 7}, "buyer": "bob",
			"receive": [{"chain": "payments", "amount": 70}]}},
		{"chain": "points", "call": "transfer", "signer": "carol", "args": {"to": "bob", "amount": 1}}]}`
	u.run(0, "bundle - --from alice --out sale.json", "still needs bob, carol")
	require.NotContains(u, u.run(0, "show sale.json", "NOT YET signed by bob", `"buyer":bob`), "\x1b")
	u.run(0, "send sale.json --dry-run", "holds keys in card")
	u.run(exitBadInput, "send sale.json", "still needs the signature of bob, carol")
	u.run(exitBadInput, "sign sale.json --from operator --yes", "only of bob, carol")
	u.run(exitBadInput, "bundle sale.json", "already built")
	u.run(0, "sign sale.json --from bob --yes --out bob.json", "sell", "still needs carol")
	u.run(0, "sign sale.json --from carol --yes --out carol.json")
	u.run(exitBadInput, "send bob.json saved.json", "different submissions")
	u.run(0, "send bob.json carol.json", "Committed")
	u.run(0, "read cards card edition=alice number=7", `"owner":bob`)

	text, err := os.ReadFile("carol.json")
	require.NoError(u, err)
	var file signedFile
	require.NoError(u, decodeJSON("", text, &file))
	file.Submission[len(file.Submission)-40] ^= 1
	var damaged strings.Builder
	require.NoError(u, writeJSON(&damaged, file))
	u.write("damaged.json", damaged.String())
	u.run(exitBadInput, "show damaged.json", "signature of carol does not hold")
}

func largeSteps(u *user) {
	legs := func(memo int) string {
		return fmt.Sprintf(`"legs": [{"chain": "points", "call": "transfer", "args": {"to": "bob", "amount": 1}},
			{"chain": "cards", "call": "transfer", "args": {"to": "bob", "amount": 1}, "memo": %q}]`,
			strings.Repeat("m", memo))
	}
	u.stdin = "{" + legs(250<<10) + "}"
	sent := runJSON[outcomeView](u, 0, "bundle - --from alice")
	require.Len(u, runJSON[submissionView](u, 0, "fetch "+sent.ID.String()).Legs[1].Memo, 250<<10)
	u.stdin = "{" + legs(client.MaxSubmissionBytes) + "}"
	u.run(exitBadInput, "bundle - --from alice", "too_large")

	u.stdin = `{"legs": [{"chain": "cards", "call": "send"}, {"chain": "points", "call": "send", "args": {"send": [` +
		strings.Repeat(`{"chain": "cards", "amount": 1},`, 800) + `{"chain": "cards", "amount": 1}]}}]}`
	u.run(exitBadInput, "bundle - --from alice", "too large to try", "messages = []")
}

func genesisSteps(u *user) {
	genesis := " --genesis " + LocalDir + "/genesis.json"
	u.run(0, "read points balance account=dana"+genesis, "970")
	u.run(exitBadInput, "read points balance account=alice"+genesis, "known name")
	u.run(exitBadInput, "faucet dana"+genesis, "only a network")
	text, err := os.ReadFile(LocalDir + "/genesis.json")
	require.NoError(u, err)
	require.NoError(u, os.WriteFile("other.json", []byte(strings.Replace(string(text), `"local"`, `"other"`, 1)), 0o600))
	u.run(exitUnverified, "status --genesis other.json", "serves another network")
	u.run(exitUnverified, "read points balance account=dana --genesis other.json", "is not this network's")
	require.NoError(u, os.Mkdir("below", 0o700))
	u.Chdir("below")
	u.awaitStatus(0, "is healthy")
}

// awaitStatus asks until status has an exit code and some texts, since a change takes time to show. That it calls no well node
// silent is asserted in simulated time, by TestStatusCallsNoWellNodeSilent.
func (u *user) awaitStatus(want int, texts ...string) {
	u.Helper()
	require.EventuallyWithT(u, func(t *assert.CollectT) {
		code, stdout, stderr := u.try("status")
		require.Equal(t, want, code, "%s%s", stdout, stderr)
		for _, text := range texts {
			require.Contains(t, stdout, text)
		}
	}, time.Minute, 100*time.Millisecond)
}

func outageSteps(u *user, net *localnet.Net) {
	net.Node("storage:4").Kill()
	u.awaitStatus(0, "No answer from storage:4. Work goes on, and 2 more may fail.")
	u.write("both.toml", "signer = 'alice'\n"+fmt.Sprintf(
		"[[legs]]\nchain = 'points'\n%s[[legs]]\nchain = 'cards'\n%[1]s", "call = 'transfer'\nargs = {to = 'bob', amount = 1}\n"))
	both := runJSON[outcomeView](u, 0, "bundle both.toml").ID.String()
	require.Len(u, runJSON[outcomeView](u, 0, "lookup "+both+" payments points cards").Legs, 2)
	net.Node("executor:cards:0").Kill()
	net.Node("executor:cards:1").Kill()
	u.awaitStatus(exitUnavailable, "That leaves 1 of the 2 needed, so cards is stopped")
	require.EventuallyWithT(u, func(t *assert.CollectT) {
		code, _, stderr := u.try("describe cards --timeout 3s")
		assert.NotZero(u, code)
		require.Contains(t, stderr, "Status reports: No answer from executor:cards:0, executor:cards:1.")
	}, time.Minute, 100*time.Millisecond)
	u.run(0, "lookup "+both+" points", "Committed")
	code, stdout, _ := u.try("lookup " + both + " points cards --timeout 1s")
	require.NotZero(u, code, "one chain's word is not that of both: %s", stdout)

	u.run(exitFailed, "account remove bob --from alice --timeout 10s", "Committed", "cards: ")

	u.run(0, "call points transfer to=bob amount=1 --from alice --out late.json")
	for _, name := range []string{"sequencer:0", "sequencer:1", "sequencer:2"} {
		net.Node(name).Kill()
	}
	code, stdout, _ = u.try("send late.json --timeout 1s --json")
	require.Contains(u, []int{exitUnknown, exitDeclined}, code, stdout) // by whether the gateway has noticed
	require.Contains(u, stdout, `"id":`)
	u.awaitStatus(exitUnavailable, "nothing can be ordered")

	net.Kill()
	u.run(exitUnavailable, "status --timeout 200ms", "harborline up")
	u.run(0, "show late.json --timeout 200ms", "transfer")
}
