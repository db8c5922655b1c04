//go:build unix

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/evm/port/watch"
	"harborline.example/harborline/internal/process/daemon"
)

func (r *rig) isReady(address string) bool {
	answer, err := http.Get("http://" + address + "/readyz")
	return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
}

// Each false veto calls for a statement, which costs time for every holder.
func TestStolenKeysCannotKeepTheGuardianBusy(t *testing.T) {
	r := newRig(t)
	r.rpc(r.contract, "evm_increaseTime", 3600) // so that its node is not stale, however slow the test
	r.mine(r.contract, 1)
	for _, name := range wardenNames(5) {
		r.watch("warden", name, 0)
	}
	admin := fmt.Sprint("127.0.0.1:", r.firstPort+97)
	r.watch("guardian", "guardian", 0, "--admin", admin)
	r.open()
	computed := func(number int) bool {
		files, err := filepath.Glob(r.path(fmt.Sprint("guardian/leaves/", number, "-*")))
		require.NoError(t, err)
		return len(files) > 0
	}
	r.until("the guardian is ready", func() bool { return computed(1) && r.isReady(admin) })
	r.kill(wardenNames(5)...)

	lies := port.Testimony{From: r.state().Entries + 1}
	for range port.MaxEntries {
		lies.Entries = append(lies.Entries, port.Entry{Kind: port.Dropped, Amount: 999})
	}
	for i := range 5 {
		_, err := watch.Submit(t.Context(), r.client, localWarden(i), client.Leg{Chain: "port", Method: port.CallWitness, Args: lies})
		require.NoError(t, err)
	}
	r.until("the guardian has seen them", func() bool { return computed(1000) || !r.isReady(admin) })
	require.False(t, computed(1000))
	r.untilLogged("guardian", "wardens have lied")
	r.proposeTheft(1)
	r.until("the guardian has vetoed", func() bool { return r.state().Proposed == nil })
	require.False(t, computed(1000))
}

// barring is the code of a token that refuses a transfer to one address, and answers 1 to any other call.
func barring(payee port.Address) hexutil.Bytes {
	transfer := crypto.Keccak256([]byte("transfer(address,uint256)"))[:4]
	return hexutil.MustDecode(fmt.Sprintf("0x5f3560e01c63%x14"+"60043573%x14"+"16"+"603057"+"60015f5260205ff3"+"5b5f5ffd", transfer, payee[:]))
}

// All of this is behind a provider that refuses some requests, and gives logs for few blocks.
func TestNeitherAFullVolumeNorARefusedPayeeHoldsOthersUp(t *testing.T) {
	r := newRig(t)
	hosted := r.provider(habits{refuseEvery: 23, mostBlocks: 50})
	for _, name := range wardenNames(6) {
		r.watch("warden", name, 0, "--rpc", hosted)
	}
	r.watch("relay", "relay", 0, "--least-tip", "0", "--rpc", hosted)
	r.open()
	r.deposit(r.contract, 1, rigCap)
	signed := func() uint64 {
		record, err := watch.ReadRecord(r.path("warden-5/" + recordFile))
		require.NoError(t, err)
		return record.Signed.Statement.Number
	}
	r.until("the deposit is minted", func() bool { r.mine(r.contract, 5); return r.holding(1) == rigCap && signed() > 0 })
	leaves := r.path("warden-5/" + watch.LeavesDir)
	r.until("the new warden cannot write its leaves", func() bool { return os.RemoveAll(leaves) == nil && os.WriteFile(leaves, nil, 0o600) == nil })

	// The token refuses the first withdrawal. It no longer fits the lowered cap once the second is paid, and the third does.
	barred := port.Address{0xba}
	r.rpc(r.contract, "anvil_setCode", r.token, barring(barred))
	withdraw := func(amount uint64, to port.Address) ethereum.Leaf {
		w := port.Withdrawal{Asset: r.asset, Amount: amount, To: to}
		o, err := watch.Submit(t.Context(), r.client, user(1), client.Leg{Chain: "port", Method: port.CallWithdraw, Args: w})
		require.NoError(t, err)
		return ethereum.Leaf{ID: common.Hash(o.ID), Nth: 1, Token: port.Address(r.token), To: to, Amount: amount}
	}
	requirePaid := func(leaf ethereum.Leaf, whileBelow uint64) {
		r.tickUntil("a withdrawal is paid", func() bool {
			view := r.contract.Latest(t.Context())
			owed, owedErr := view.Owed(leaf, false)
			room, roomErr := view.Room(leaf.Token)
			require.NoError(t, errors.Join(owedErr, roomErr))
			require.False(t, owed > 0 && room.Out >= whileBelow, "it has waited for room for the refused one")
			return owed == 0
		})
	}
	const lowCap = rigCap / 2
	r.govern("setToken", ethereum.Listing{Token: port.Address(r.token), Symbol: "usdc", Unit: big.NewInt(unit), Cap: lowCap})
	withdraw(lowCap, barred)
	requirePaid(withdraw(lowCap*9/10, port.Address{1}), rigCap)
	requirePaid(withdraw(1, port.Address{2}), lowCap)

	before := r.state().NextNumber
	require.NoError(t, os.Remove(leaves))
	r.tickUntil("the new warden signs again", func() bool {
		require.False(t, r.hasEnded("warden-5"))
		return signed() >= before
	})
}

// Such an account has no money, and no event of the port's says that its wallet is not its exit.
func TestWardensReviewAWalletThatInheritedOtherKeys(t *testing.T) {
	r := newRig(t)
	r.connect()
	account := ethereum.AddressOf(user(1)).Account()
	change := app.KeyChange{RemoveAll: true, Add: []app.Grant{{Key: ethereum.AddressOf(user(2)).Account(), Role: app.OwnerKey}}}
	s, err := client.Build(r.client.Network(), client.Draft{Legs: []client.Leg{{Chain: "payments", Signer: account, Method: app.SetKeysCall, Args: change}}})
	require.NoError(t, err)
	text, err := s.TypedData(account)
	require.NoError(t, err)
	var typed apitypes.TypedData
	require.NoError(t, json.Unmarshal(text, &typed))
	digest, _, err := apitypes.TypedDataAndHash(typed)
	require.NoError(t, err)
	require.NoError(t, s.AddEthereumSignature(account, ethereum.Sign(user(1), common.Hash(digest))))
	replaced, err := r.client.Submit(t.Context(), s)
	require.NoError(t, err)
	require.True(t, replaced.Committed())
	r.run(r.path("harborline"), "chain", "inherit", "port")
	r.watch("warden", "warden-0", 0)
	r.until("the warden has reviewed it", func() bool {
		page, err := r.client.History(t.Context(), "port", client.HistoryOptions{Account: account})
		return err == nil && slices.ContainsFunc(page.Outcomes, func(o client.ChainOutcome) bool { return o.Method == port.CallReview })
	})
}

// A drill has the real network's id, but there is no other Ethereum for it.
func TestNoRoleActsInADrill(t *testing.T) {
	r := newEmptyRig(t)
	r.build()
	r.makeNetwork()
	r.writeKey("any", guardian.Private())
	genesis, err := os.ReadFile(r.path("net/genesis.json"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(r.path("drill.json"), bytes.Replace(genesis, []byte("{"), []byte(`{"drill":true,`), 1), 0o600))
	for _, role := range []string{"warden", "guardian", "relay"} {
		cmd := r.command(r.path("harborline-port"), role, "--genesis", r.path("drill.json"), "--key", r.path("any.key"), "--folder", r.path(role),
			"--rpc", r.url(0), "--contract", port.Address{1}.String())
		said, _ := cmd.CombinedOutput() // its code is checked
		require.Contains(t, string(said), "drill's genesis")
		require.Equal(t, daemon.ExitForGood, cmd.ProcessState.ExitCode())
	}
}
