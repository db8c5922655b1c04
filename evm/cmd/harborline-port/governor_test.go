//go:build unix

package main

import (
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/port"
	"harborline.example/harborline/evm/port/ethereum"
	"harborline.example/harborline/internal/process/daemon"
)

const timelockText = `[
	{"type":"function","name":"schedule","inputs":[{"type":"address"},{"type":"uint256"},{"type":"bytes"},{"type":"bytes32"},{"type":"bytes32"},{"type":"uint256"}]},
	{"type":"function","name":"execute","inputs":[{"type":"address"},{"type":"uint256"},{"type":"bytes"},{"type":"bytes32"},{"type":"bytes32"}]}]`

// govern has the governor make a call through the timelock, and lets its notice pass.
func (r *rig) govern(method string, args ...any) {
	timelock, err := abi.JSON(strings.NewReader(timelockText))
	require.NoError(r, err)
	call, err := ethereum.ABI.Pack(method, args...)
	require.NoError(r, err)
	send := func(step string, more ...any) {
		data, err := timelock.Pack(step, append([]any{r.contract.Address, new(big.Int), call, common.Hash{}, common.Hash{}}, more...)...)
		require.NoError(r, err)
		_, err = ethereum.Transact(r.Context(), r.contract.Node, governor.Private(), new(read[common.Address](r, "owner")), data)
		require.NoError(r, err, method)
	}
	send("schedule", big.NewInt(int64(defaultPlan().Notice)))
	r.rpc(r.contract, "evm_increaseTime", defaultPlan().Notice)
	r.mine(r.contract, 1)
	send("execute")
}

func TestTheGovernorMendsAPortAfterAFalseStatement(t *testing.T) {
	r := newRig(t)
	wardens := wardenNames(7)
	for _, name := range wardens[:5] {
		r.watch("warden", name, 0)
	}
	r.watch("relay", "relay", 0, "--least-tip", "0")
	r.open()
	for range 2*port.MaxEntries + 1 {
		r.deposit(r.contract, 1, 100)
	}
	r.tickUntil("the backlog is minted", func() bool { return r.holding(1) == 3300 })
	_, err := r.withdraw(1, 300)
	require.NoError(t, err)
	r.tickUntil("it is paid", func() bool { return r.tokens(ethereum.AddressOf(user(1))) == 300 })
	r.kill("relay")
	r.mine(r.contract, 1)
	if read[uint64](r, "proposedAt") != 0 {
		require.NoError(t, r.contract.Send(r.Context(), guardian.Private(), "veto", read[uint64](r, "nextNumber")))
	}
	last := read[ethereum.Statement](r, "getAccepted")
	r.proposeTheft(1)
	r.tick()
	require.NoError(t, r.contract.Send(r.Context(), user(5), "accept"))
	for _, name := range wardens[:5] {
		r.tickUntil(name+" has stopped", func() bool { return r.hasEnded(name) })
		require.Equal(t, daemon.ExitForGood, r.running[name].ProcessState.ExitCode())
	}

	successors := []port.Address{ethereum.AddressOf(localWarden(5)), ethereum.AddressOf(localWarden(6))}
	slices.SortFunc(successors, func(a, b port.Address) int { return common.Address(a).Cmp(common.Address(b)) })
	r.govern("restate", last)
	r.govern("setWardens", successors, uint64(2))
	r.govern("setToken", ethereum.Listing{Token: port.Address(r.token), Symbol: "usdc", Unit: big.NewInt(unit), Cap: 4000})
	r.mine(r.contract, 5)
	for _, name := range wardens {
		r.watch("warden", name, 0)
	}
	r.start("relay")
	r.deposit(r.contract, 2, 50)
	r.tickUntil("the successors have minted", func() bool { return r.holding(2) == 50 })
	r.kill(wardens[:5]...)
	_, err = r.withdraw(1, 4001)
	require.ErrorContains(t, err, "over_daily_cap")
	_, err = r.withdraw(1, 2000)
	require.NoError(t, err)
	r.tickUntil("each withdrawal is paid once", func() bool { return r.tokens(ethereum.AddressOf(user(1))) == 2300 })
	require.EqualValues(t, 1050, r.tokens(r.contract.Address))
}
