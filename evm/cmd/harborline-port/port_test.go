//go:build unix

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/process/daemon"
)

func wardenNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("warden-", i))
	}
	return names
}

// Two wardens' Ethereum node shows deposits that never were. The other five are killed in turn, and so are the executors.
func TestTheContractCoversThePortThroughFaultsAndPaysAllAfterAHalt(t *testing.T) {
	r := newRig(t)
	lying := r.deploy("anvil-lying", 1)
	for i, name := range wardenNames(7) {
		r.watch("warden", name, i/5)
	}
	r.watch("relay", "relay", 0, "--least-tip", "0")
	for range 20 {
		r.deposit(lying, 5, 1000)
	}
	r.mine(lying, 5)
	r.open()

	r.deposit(r.contract, 5, 777)
	r.mine(r.contract, 2)
	r.until("the relay has proposed", func() bool { return read[uint64](r, "proposedAt") != 0 })
	r.rpc(r.contract, "anvil_reorg", 4, []any{})
	require.Zero(t, r.tokens(r.contract.Address), "the reorganization must remove the deposit")

	random, deposited := rand.New(rand.NewPCG(1, 2)), uint64(0)
	for round := range 30 {
		to := 1 + random.IntN(4)
		r.deposit(r.contract, to, 1000)
		deposited += 1000
		r.tick()
		if victim := append(wardenNames(5), "port", "relay")[round/4%7]; round%4 == 1 {
			r.kill(victim)
			r.start(victim)
		}
		if has := r.holding(to); has > 0 {
			_, err := r.withdraw(to, 1+random.Uint64N(has))
			require.NoError(t, err)
		}
		// Money leaves the port before it reaches a wallet, so reading the wallets first counts none twice.
		var outside uint64
		for i := 1; i < 5; i++ {
			outside += r.tokens(ethereum.AddressOf(user(i)))
		}
		var supply bank.Supply
		require.NoError(t, r.read(bank.QueryAssetSupply, bank.SupplyQuestion{Asset: r.asset}, &supply))
		require.LessOrEqual(t, outside+supply.Supply, deposited)
	}
	r.tickUntil("every deposit is on the port or has been paid", func() bool {
		var sum uint64
		for i := 1; i < 5; i++ {
			sum += r.tokens(ethereum.AddressOf(user(i))) + r.holding(i)
		}
		return sum == deposited && r.tokens(r.contract.Address) < deposited
	})
	require.Zero(t, r.holding(5))

	// One withdrawal is in the last statement and unpaid, another comes too late, and so does a deposit.
	r.kill("relay")
	r.watch("relay", "relay", 0)
	had := r.holding(1)
	r.deposit(r.contract, 1, 5000)
	want := map[int]uint64{}
	r.tickUntil("it is minted", func() bool { return r.holding(1) == had+5000 })
	for i := 1; i < 5; i++ {
		want[i] = r.tokens(ethereum.AddressOf(user(i))) + r.holding(i)
	}
	_, err := r.withdraw(1, 100)
	require.NoError(t, err)
	next := read[uint64](r, "nextNumber")
	r.tickUntil("a statement has it", func() bool { return read[ethereum.Statement](r, "getAccepted").Number > next })
	r.kill("relay")
	_, err = r.withdraw(1, 200)
	require.NoError(t, err)
	r.kill(append(wardenNames(7), "port", "network")...)
	r.deposit(r.contract, 2, 300)

	r.rpc(r.contract, "evm_increaseTime", 14*24*3600)
	r.mine(r.contract, 1)
	r.pay("exit", "all", "warden-3")
	require.Zero(t, r.tokens(r.contract.Address))
	for i := 1; i < 5; i++ {
		require.Equal(t, want[i], r.tokens(ethereum.AddressOf(user(i))))
	}
	require.Contains(t, string(r.pay("exit", "all", "warden-3")), "Nothing is left")
}

// proposeTheft has five stolen keys sign all the money over to a thief.
func (r *rig) proposeTheft(amount uint64) ethereum.Leaf {
	view := r.contract.Latest(r.Context())
	loot, entries := ethereum.Leaf{Token: port.Address(r.token), To: ethereum.AddressOf(user(5)), Amount: amount}, ethereum.Read[uint64](view, "entryCount")
	s := ethereum.Statement{
		Number: ethereum.Read[uint64](view, "nextNumber"), Entries: entries, Hash: ethereum.Read[common.Hash](view, "hashAfter", entries), Withdrawals: loot.Hash(false),
	}
	var signatures [][]byte
	for _, warden := range view.Wardens()[:5] {
		for i := range localWardens {
			if ethereum.AddressOf(localWarden(i)) == warden {
				signatures = append(signatures, ethereum.Sign(localWarden(i), ethereum.Read[common.Hash](view, "digest", s)))
			}
		}
	}
	require.NoError(r, r.contract.Send(r.Context(), user(5), "propose", s, signatures))
	return loot
}

func TestStolenKeysAreVetoedOrTakeOnlyTheCap(t *testing.T) {
	r := newRig(t)
	for _, name := range wardenNames(5) {
		r.watch("warden", name, 0)
	}
	r.watch("guardian", "guardian", 0)
	r.open()
	for range 3 {
		r.deposit(r.contract, 1, rigCap)
		r.rpc(r.contract, "evm_increaseTime", 24*3600)
	}
	r.mine(r.contract, 5)
	vetoed := func() bool { return read[uint64](r, "proposedAt") == 0 }
	r.proposeTheft(3 * rigCap)
	r.until("the guardian has vetoed", vetoed)

	// It lets a true statement pass, which returns the deposits that passed the port's cap by the port's own clock.
	r.watch("relay", "relay", 0)
	r.until("a true statement is proposed", func() bool { r.mine(r.contract, 5); return !vetoed() })
	r.until("the guardian has computed it", func() bool {
		files, _ := os.ReadDir(r.path("guardian/leaves"))
		return slices.ContainsFunc(files, func(f os.DirEntry) bool { return f.Name()[:2] == "2-" })
	})
	r.tickUntil("it is accepted", func() bool { return read[ethereum.Statement](r, "getAccepted").Number >= 2 })
	r.kill("relay")
	require.EqualValues(t, rigCap, r.holding(1))

	// It vetoes also while Harborline is gone.
	r.kill(append(wardenNames(5), "guardian", "port", "network")...)
	if !vetoed() {
		require.NoError(t, r.contract.Send(r.Context(), guardian.Private(), "veto", read[uint64](r, "nextNumber")))
	}
	r.start("guardian")
	r.proposeTheft(3 * rigCap)
	r.rpc(r.contract, "evm_increaseTime", rigDelay/2)
	r.mine(r.contract, 1)
	r.until("the guardian has vetoed", vetoed)

	r.kill("guardian")
	loot := r.proposeTheft(3 * rigCap)
	r.tick()
	require.NoError(t, r.contract.Send(r.Context(), user(5), "accept"))
	require.NoError(t, r.contract.Send(r.Context(), user(5), "claim", loot, []common.Hash{}))
	require.EqualValues(t, rigCap, r.tokens(loot.To))
}

// recoverFrom loses the network's own nodes, and brings them back from a backup. The port's executors go back by themselves.
func (r *rig) recoverFrom(backup string) {
	harborline := r.path("harborline")
	r.signal(syscall.SIGTERM, "port", "network")
	nodes, err := os.ReadDir(filepath.Join(backup, "nodes"))
	require.NoError(r, err)
	for _, node := range nodes {
		folder := r.path("net/nodes/" + node.Name())
		require.NoError(r, os.RemoveAll(folder))
		r.run(harborline, "restore", "--real", filepath.Join(backup, "nodes", node.Name()), folder)
	}
	r.start("network")
	r.until("the admin has begun an era", func() bool {
		plan, _ := r.command(harborline, "recover").CombinedOutput() // it fails until enough nodes answer
		end := regexp.MustCompile(`--lose-after (\d+)`).FindSubmatch(plan)
		return end != nil && r.command(harborline, "recover", "--lose-after", string(end[1]), "--key", "ana").Run() == nil
	})
	r.until("the network runs", func() bool { return r.command(harborline, "read", "payments", "balance", "account=ana").Run() == nil })
	r.start("port")
}

// Two wardens run on through the recovery, two start again after it, and one has lost its observer's folder.
func TestAHistoryThatLacksAPaidWithdrawalStopsEveryWarden(t *testing.T) {
	r := newRig(t)
	wardens := wardenNames(6)
	for _, name := range wardens[:5] {
		r.watch("warden", name, 0)
	}
	r.watch("relay", "relay", 0)
	r.open()
	r.deposit(r.contract, 1, 1000)
	r.tickUntil("it is minted", func() bool { return r.holding(1) == 1000 })
	r.until("the backup is whole", func() bool {
		require.NoError(t, os.RemoveAll(r.path("backup")))
		return r.command(r.path("harborline"), "backup", r.path("net"), r.path("backup")).Run() == nil
	})
	outcome, err := r.withdraw(1, 400)
	require.NoError(t, err)
	next := read[uint64](r, "nextNumber")
	r.tickUntil("a statement has it", func() bool { return read[ethereum.Statement](r, "getAccepted").Number > next })
	r.kill("relay")
	r.until("no statement is proposed", func() bool {
		r.tick()
		return read[uint64](r, "proposedAt") == 0 || r.contract.Send(r.Context(), user(5), "accept") == nil
	})
	r.mine(r.contract, 5)
	r.pay("claim", outcome.ID.String(), "relay")
	require.EqualValues(t, 400, r.tokens(ethereum.AddressOf(user(1))))

	r.kill(wardens[2:5]...)
	r.recoverFrom(r.path("backup"))
	require.NoError(t, os.RemoveAll(r.path(wardens[4]+"/observer")))
	for _, name := range wardens[2:5] {
		r.start(name)
	}
	for _, name := range wardens[:5] {
		r.until(name+" has stopped", func() bool { return r.hasEnded(name) })
		require.Equal(t, daemon.ExitForGood, r.running[name].ProcessState.ExitCode())
	}

	// A warden that has signed nothing stops too, once the others have brought the port as far as the accepted statement.
	r.watch("warden", wardens[5], 0)
	for _, name := range wardens[:5] {
		var found struct{ Lost []ethereum.Leaf }
		output := r.run(r.path("harborline-port"), append([]string{"reconcile", "--covered", "--json"}, r.flags(name, 0)...)...)
		require.NoError(t, json.NewDecoder(bytes.NewReader(output)).Decode(&found))
		require.Equal(t, []ethereum.Leaf{{ID: common.Hash(outcome.ID), Nth: 1, Token: port.Address(r.token), To: ethereum.AddressOf(user(1)), Amount: 400}}, found.Lost)
		r.start(name)
	}
	r.until("the new warden has stopped", func() bool { return r.hasEnded(wardens[5]) })
	require.Equal(t, daemon.ExitForGood, r.running[wardens[5]].ProcessState.ExitCode())
	r.start("relay")
	next = read[uint64](r, "nextNumber")
	r.tickUntil("statements go on", func() bool { return read[ethereum.Statement](r, "getAccepted").Number >= next })
}
