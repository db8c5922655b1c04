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
	// legShare leaves half of the budget to transactions, since a bundle that aborts pays nothing.
	legShare = 2
	// largeShare is small because gas takes up to ten times as long in a loop as in an ordinary call.
	largeShare = 32
	// gasBurst is how far ahead of the chain's time a share may be spent.
	gasBurst = 250 * time.Millisecond
	// fuelPerGas converts for the limit on trials, and for the statistics.
	fuelPerGas = 2
)

var outOfGas = wire.Reason{Cause: wire.Busy, Detail: "the chain is at its budget of gas"}

// gasBudget has, for each share, the chain's time up to which it is spent, in nanoseconds.
type gasBudget struct{ all, legs, large uint64 }

func (b *gasBudget) Code(c *codec.Coder) {
	codec.Uint(c, &b.all)
	codec.Uint(c, &b.legs)
	codec.Uint(c, &b.large)
}

func (c *Chain) nanos() uint64 { return uint64(c.time) * uint64(time.Microsecond) }

func (c *Chain) affordsGas(it *item, limit uint64) bool {
	until := c.nanos() + uint64(gasBurst)
	return c.gas.all <= until && (!it.isLeg() || c.gas.legs <= until) && (limit <= lightGas || c.gas.large <= until)
}

func (c *Chain) spendGas(it *item, gas uint64) {
	if gas == 0 || !c.cfg.runsEVM() {
		return
	}
	spend := func(until *uint64, gas uint64) {
		*until = max(*until, c.nanos()) + gas*uint64(time.Second)/c.cfg.EVM.GasPerSecond
	}
	spend(&c.gas.all, gas)
	if it.isLeg() {
		spend(&c.gas.legs, gas*legShare)
	}
	if gas > lightGas {
		spend(&c.gas.large, (gas-lightGas)*largeShare)
	}
}

// runOnGas runs a call whose gas pays for its reads and writes too. If the budget has no room for it, the run is overspent.
func (c *call) runOnGas(decoded app.Runnable, in app.Invocation) {
	c.gasCall = decoded
	if c.paidByItem() && !c.chain.affordsGas(c.item, decoded.GasLimit()) {
		c.fuel, c.maxFuel = 1, 0
		return
	}
	c.maxFuel, c.onlyLight = math.MaxInt, false
	c.result = decoded.Run(c, in)
	c.fuel, c.weight = fuelPerGas*int(c.result.Gas), 0
}

// overspending is the reason for refusing the call whose run was overspent.
func (c *Chain) overspending() wire.Reason {
	if c.call.gasCall == nil {
		return c.busy(HeavyCalls)
	}
	c.counts.Refusals[HeavyCalls]++
	return outOfGas
}
