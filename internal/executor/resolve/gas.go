package resolve

import (
	"math"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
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
	// plainGas is the limit of a run that can call no code.
	plainGas = 21_000
	// fuelPerGas converts for the statistics. Trials pay more, so that they take about 4 ms of a slot: slow slots prolong
	// holds, which would cause further trials.
	fuelPerGas, fuelPerTriedGas = 2, 4
)

var outOfGas = wire.Reason{Cause: wire.Busy, Detail: "the chain is at its budget of gas"}

// gasBudget has, for each share, the chain's time up to which it is spent, in nanoseconds.
type gasBudget struct {
	all, large, unpaid, largeUnpaid uint64
	slow, slowUnpaid                slowShares
}

// slowShares are one for slow gas, and one for the runs that were discarded for lack of it, which pay nothing.
type slowShares struct{ used, wasted uint64 }

func (b *gasBudget) Code(c *codec.Coder) {
	codec.Uint(c, &b.all)
	codec.Uint(c, &b.large)
	codec.Uint(c, &b.unpaid)
	codec.Uint(c, &b.largeUnpaid)
}

// codeSlow must come last. It leaves the bytes of a chain that has used no slow gas as they were under version 4.
func (b *gasBudget) codeSlow(c *codec.Coder) {
	used := b.slow.used != 0 || b.slowUnpaid.used != 0
	if c.Mark('g', &used); used {
		codec.Uint(c, &b.slow.used)
		codec.Uint(c, &b.slow.wasted)
		codec.Uint(c, &b.slowUnpaid.used)
		codec.Uint(c, &b.slowUnpaid.wasted)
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

func (c *call) slowShares() *slowShares {
	if c.mayGoUnpaid() {
		return &c.chain.gas.slowUnpaid
	}
	return &c.chain.gas.slow
}

// ration leaves a second burst to the runs that use little slow gas, as for a few signatures, so that they pass a flood of proofs.
func (c *call) ration() app.Ration {
	switch used, now := c.slowShares().used, c.chain.nanos(); {
	case used <= now+uint64(gasBurst):
		return app.Ration{}
	case used <= now+uint64(2*gasBurst):
		return app.Ration{Binds: true, SlowGas: lightGas}
	}
	return app.Ration{Binds: true}
}

// affordsWaste reports whether the chain can risk a run that it may have to discard.
func (c *call) affordsWaste() bool {
	return c.gasCall.GasLimit() <= plainGas || !c.ration().Binds || c.slowShares().wasted <= c.chain.nanos()+uint64(gasBurst)
}

func (c *call) affordsGas() bool {
	var latest uint64
	c.eachShare(c.gasCall.GasLimit(), func(spentUntil *uint64, _ uint64) { latest = max(latest, *spentUntil) })
	return latest <= c.chain.nanos()+uint64(gasBurst) && c.affordsWaste()
}

func (c *Chain) spendGas(run *call) {
	if run.result.Gas == 0 || !c.cfg.runsEVM() {
		return
	}
	spend := func(spentUntil *uint64, gas uint64) {
		*spentUntil = max(*spentUntil, c.nanos()) + gas*uint64(time.Second)/c.cfg.EVM.GasPerSecond
	}
	if r := &run.result; r.SkippedGas > 0 {
		spend(&run.slowShares().wasted, (r.Gas-min(r.Gas, r.SkippedGas))*largeShare+r.SlowGas)
		return
	}
	run.eachShare(run.result.Gas, spend)
	if run.result.SlowGas > 0 && !c.quirks().CheapPrecompiles {
		spend(&run.slowShares().used, run.result.SlowGas)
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
	if c.paidByItem() {
		in.Ration = c.ration()
	}
	if c.result = c.perform(decoded, in); c.result.SkippedGas > 0 {
		c.fuel, c.maxFuel, c.denied = 1, 0, false
		return
	}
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
