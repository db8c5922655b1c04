package resolve

import (
	"math"
	"math/bits"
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
	// slowStep is more than a light run can add to a share of slow gas, at the default budget. A run with plainGas calls no code.
	slowStep, plainGas = 100 * time.Millisecond, 21_000
	// fuelPerGas converts for the statistics. Trials pay more, so that they take about 4 ms of a slot: slow slots prolong
	// holds, which would cause further trials.
	fuelPerGas, fuelPerTriedGas = 2, 4
)

var outOfGas = wire.Reason{Cause: wire.Busy, Detail: "the chain is at its budget of gas"}

// gasBudget has, for each share, the chain's time up to which it is spent, in nanoseconds.
type gasBudget struct{ all, large, unpaid, largeUnpaid, slow, slowUnpaid uint64 }

func (b *gasBudget) Code(c *codec.Coder) {
	codec.Uint(c, &b.all)
	codec.Uint(c, &b.large)
	codec.Uint(c, &b.unpaid)
	codec.Uint(c, &b.largeUnpaid)
}

// codeSlow must come last. It leaves the bytes of a chain that has used no slow gas as they were under version 4.
func (b *gasBudget) codeSlow(c *codec.Coder) {
	used := b.slow != 0 || b.slowUnpaid != 0
	if c.Mark('g', &used); used {
		codec.Uint(c, &b.slow)
		codec.Uint(c, &b.slowUnpaid)
	}
}

func (c *Chain) nanos() uint64 { return uint64(c.time) * uint64(time.Microsecond) }

// eachShare visits the shares that a run of so much gas draws on, with what it counts as there.
func (c *call) eachShare(gas uint64, visit func(spentUntil *uint64, gas uint64)) {
	budget := &c.chain.gas
	visit(&budget.all, gas)
	large := &budget.large
	if c.mayGoUnpaid() {
		visit(&budget.unpaid, gas*unpaidShare)
		large = &budget.largeUnpaid
	}
	if gas > lightGas {
		visit(large, (gas-lightGas)*largeShare)
	}
}

func (c *call) mayGoUnpaid() bool { return c.item.isLeg() || app.MayGoUnpaid(c.gasCall) }

func (c *call) slowShare() *uint64 {
	if c.mayGoUnpaid() {
		return &c.chain.gas.slowUnpaid
	}
	return &c.chain.gas.slow
}

// affordsSlowGas cannot know whether a run will use any. So the share may be spent further ahead for each halving of a run's limit,
// and a flood holds up only runs that are about as large as its own, or larger.
func (c *call) affordsSlowGas() bool {
	limit := c.gasCall.GasLimit()
	ahead := gasBurst + slowStep*time.Duration(bits.Len64(lightGas/limit))
	return limit <= plainGas || *c.slowShare() <= c.chain.nanos()+uint64(ahead)
}

func (c *call) affordsGas() bool {
	var latest uint64
	c.eachShare(c.gasCall.GasLimit(), func(spentUntil *uint64, _ uint64) { latest = max(latest, *spentUntil) })
	return latest <= c.chain.nanos()+uint64(gasBurst) && c.affordsSlowGas()
}

func (c *Chain) spendGas(run *call) {
	if run.result.Gas == 0 || !c.cfg.runsEVM() {
		return
	}
	spend := func(spentUntil *uint64, gas uint64) {
		*spentUntil = max(*spentUntil, c.nanos()) + gas*uint64(time.Second)/c.cfg.EVM.GasPerSecond
	}
	run.eachShare(run.result.Gas, spend)
	if run.result.SlowGas > 0 && !c.quirks().CheapPrecompiles {
		spend(run.slowShare(), run.result.SlowGas)
	}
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
