package resolve

import (
	"math"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// Fuel counts only the use of state, so a virtual machine's calls are metered by their gas. Every run counts, also one that is
// repeated or tried. A run is refused while any share of the chain's budget that it would draw on is used up.
const (
	// lightGas is what a run may use without drawing on the share of large calls.
	lightGas = 1_000_000
	// unpaidShare is for the calls that pay nothing if they abort. It leaves half of the budget to the others.
	unpaidShare = 2
	// largeShare is small because gas takes up to ten times as long in a loop as in an ordinary call. Calls that may go
	// unpaid have one of their own.
	largeShare = 32
	// gasBurst is how far ahead of the chain's time a share may be spent.
	gasBurst = 250 * time.Millisecond
	// fuelPerGas converts for the statistics. Trials pay more, so that they take about 4 ms of a slot: slow slots prolong
	// holds, which would cause further trials.
	fuelPerGas, fuelPerTriedGas = 2, 4
)

var outOfGas = wire.Reason{Cause: wire.Busy, Detail: "the chain is at its budget of gas"}

// gasBudget has, for each share, the chain's time up to which it is spent, in nanoseconds.
type gasBudget struct{ all, large, unpaid, largeUnpaid uint64 }

func (b *gasBudget) Code(c *codec.Coder) {
	codec.Uint(c, &b.all)
	codec.Uint(c, &b.large)
	codec.Uint(c, &b.unpaid)
	codec.Uint(c, &b.largeUnpaid)
}

func (c *Chain) nanos() uint64 { return uint64(c.time) * uint64(time.Microsecond) }

// eachShare visits the shares that a run of so much gas draws on, with what it counts as there.
func (c *call) eachShare(gas uint64, visit func(spentUntil *uint64, gas uint64)) {
	budget := &c.chain.gas
	visit(&budget.all, gas)
	large := &budget.large
	if c.item.isLeg() || app.MayGoUnpaid(c.gasCall) {
		visit(&budget.unpaid, gas*unpaidShare)
		large = &budget.largeUnpaid
	}
	if gas > lightGas {
		visit(large, (gas-lightGas)*largeShare)
	}
}

func (c *call) affordsGas() bool {
	var latest uint64
	c.eachShare(c.gasCall.GasLimit(), func(spentUntil *uint64, _ uint64) { latest = max(latest, *spentUntil) })
	return latest <= c.chain.nanos()+uint64(gasBurst)
}

func (c *Chain) spendGas(run *call) {
	if run.result.Gas == 0 || !c.cfg.runsEVM() {
		return
	}
	run.eachShare(run.result.Gas, func(spentUntil *uint64, gas uint64) {
		*spentUntil = max(*spentUntil, c.nanos()) + gas*uint64(time.Second)/c.cfg.EVM.GasPerSecond
	})
}

// runOnGas runs a call whose gas pays for its reads and writes too. If the budget has no room for it, the run is overspent.
func (c *call) runOnGas(decoded app.Runnable, in app.Invocation) {
	c.gasCall = decoded
	if c.paidByItem() && !c.affordsGas() {
		c.fuel, c.maxFuel = 1, 0
		return
	}
	c.maxFuel, c.onlyLight = math.MaxInt, false
	c.result = c.perform(decoded, in)
	c.fuel, c.weight = fuelPerGas*int(c.result.Gas), 0
	if c.sees == supposedState {
		c.fuel = fuelPerTriedGas * int(c.result.Gas)
	}
}

// overspending is the reason for refusing the call whose run was overspent.
func (c *Chain) overspending() wire.Reason {
	if c.call.gasCall == nil {
		return c.busy(HeavyCalls)
	}
	c.counts.Refusals[HeavyCalls]++
	return outOfGas
}
