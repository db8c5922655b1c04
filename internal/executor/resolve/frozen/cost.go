package frozen

import (
	"math"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
)

// A few bytes in the log can stand for much work: a call may use all its fuel, wait and run again in every slot, or emit
// a hundred times its size. No gateway can tell. So every run is metered, in invoke, and pays from one of three accounts:
//
//	a call's own runs and rehearsals   its allowance, which is HeavyCalls; past that, the pace of heavy calls (growth.go)
//	the runs of a trial                TrialFuel, for the slot
//	the run at a commit                nothing, since it cannot be refused: the leg's yes has paid for it
//
// And what a call leaves in memory, past lightBytes, counts toward OutcomeBytes or LargeCallBytes. So a chain at any of
// these limits still serves its light calls.

// What a run burns besides its use of the state. One of fuel stands for about half a nanosecond.
const (
	fuelPerRun = 2048
	// fuelPerInputByte is for decoding a call again. The log's quotas have paid for the first time, and fuelPerRun covers
	// the first shortInput bytes.
	fuelPerInputByte, shortInput = 64, 192
	fuelPerDecodedByte           = 2 // past decodedRoom
	fuelPerEventByte             = 4
	fuelPerWeight                = 1024
)

const (
	lightBytes = 1024
	// entryBytes is what an event or a write takes besides its own bytes.
	entryBytes = 64
)

// metersRuns reports whether all this decides anything. Before version 3 only writes that succeeded were paced.
func (c *Chain) metersRuns() bool { return c.cfg.App.Rules().Since3() }

// decodedRoom is the memory that arguments may take without a charge, and ahead of their run.
func decodedRoom(args []byte) int { return 512 + 4*len(args) }

func (it *item) inputBytes() int {
	size := len(it.args)
	for _, m := range it.messages {
		size += len(m.Data)
	}
	return size
}

// fuelToRepeat is what a run burns before it starts, unless it is the item's first.
func (it *item) fuelToRepeat() int {
	return fuelPerRun + fuelPerInputByte*max(it.inputBytes()-shortInput, 0)
}

// tooLongToTry reports whether a leg's input keeps it out of groups, whose trials would decode it again and again.
func (c *Chain) tooLongToTry(it *item) bool {
	return c.metersRuns() && c.reached(resolve.HeavyCalls, it.fuelToRepeat())
}

// fuelLeft is how much an item may burn before it is refused.
func (c *Chain) fuelLeft(it *item) int {
	if !c.metersRuns() || !c.onlyLight() {
		return math.MaxInt
	}
	return c.cfg.Limits[resolve.HeavyCalls] - int(it.spent)
}

// spend charges an item. What passes its allowance takes the chain's time.
func (c *Chain) spend(it *item, fuel int) {
	if c.metersRuns() {
		free := max(c.cfg.Limits[resolve.HeavyCalls]-int(it.spent), 0)
		it.spent += uint64(fuel)
		c.occupy((fuel - free) / fuelPerWeight)
	}
}

// invoke runs an item's call, and charges for it. What it did to its host is left in c.call. If that is overspent, the run
// was cut short or never began.
func (c *Chain) invoke(it *item, in setting, host call) (result app.Result) {
	c.cfg.Running.Begin(it.id, it.method)
	c.counts.Runs++
	own := host.sees == tentativeState || host.sees == rehearsedState
	host.chain, host.item, host.touches = c, it, c.call.touches[:0]
	if host.fuel, host.maxFuel = it.fuelToRepeat(), math.MaxInt; own && c.metersRuns() {
		if host.maxFuel = c.fuelLeft(it); it.spent == 0 {
			host.fuel = fuelPerRun
		}
	}
	c.call = host
	run := &c.call
	if decoded := run.decode(c.application(in)); !run.overspent() {
		result = decoded.Run(run, c.invocation(it, in, host.sees))
	}
	for _, event := range result.Events {
		run.fuel += fuelPerEventByte * (entryBytes + len(event.Data))
	}
	if own && !run.overspent() {
		c.spend(it, run.fuel)
	}
	c.out.Fuel += min(run.fuel, max(run.maxFuel, 0))
	run.readTime, run.partial = result.ReadTime, result.Partial
	if c.out.Panic == "" {
		c.out.Panic = result.Panic
	}
	return result
}

// decode returns the call with fresh arguments, unless the run has no fuel for them.
func (c *call) decode(version app.Machine) app.Runnable {
	it, room := c.item, decodedRoom(c.item.args)
	decoded := it.call
	if it.call = nil; c.overspent() { // a run may change its arguments
		return nil
	}
	if decoded == nil {
		decoded = version.DecodeCallWithin(it.method, it.args, room+(c.maxFuel-c.fuel)/fuelPerDecodedByte)
	}
	if decoded == nil {
		c.fuel = c.maxFuel + 1
	} else {
		c.fuel += fuelPerDecodedByte * max(decoded.Bytes()-room, 0)
	}
	return decoded
}

func (c *call) overspent() bool { return c.fuel > c.maxFuel }

// burn ends a run as soon as it is overspent.
func (c *call) burn(fuel int) {
	if c.fuel += fuel; c.overspent() {
		c.halt()
	}
}

// prepay charges a leg for its run at the commit, which will cost what its last one did. It reports whether it could.
func (c *Chain) prepay(it *item) bool {
	fuel := it.fuelToRepeat() + c.call.fuel
	if fuel > c.fuelLeft(it) {
		return false
	}
	c.spend(it, fuel)
	return true
}

// outputOf is what an effect that enters a stage adds to the outcomes and writes of the slot in which it is final. A write
// that replaces one of that slot's counts only for what it is larger. A key that it only reads counts if its cell
// must be kept for that.
func (c *Chain) outputOf(e *effect, s stage) int {
	if !c.metersRuns() {
		return 0
	}
	size := len(e.result)
	for _, event := range e.events {
		size += entryBytes + len(event.Name) + len(event.Data)
	}
	for i := range e.touches {
		switch t, k := &e.touches[i], e.touches[i].cell; {
		case !t.changes() && (s == done || k.held || k.users > 0):
		case s == done && k.written:
			size += max(len(t.value)-len(k.final), 0)
		case s == stacked && k.changers > 0:
			size += max(len(t.value)-len(k.top), 0)
		default:
			size += entryBytes + len(t.key) + len(t.value)
		}
	}
	return size
}

// fitsSlot counts an effect that is to be final at once, unless the slot has no room for it.
func (c *Chain) fitsSlot(e *effect) bool {
	large := max(c.outputOf(e, done)-lightBytes, 0)
	if large > 0 && c.reached(resolve.OutcomeBytes, c.outcomeBytes) {
		return false
	}
	c.outcomeBytes += large
	return true
}

// postpone has a transaction that the slot has no room for run in the next.
func (c *Chain) postpone(it *item) {
	if it.postponed = true; c.wait(it, deferred) {
		c.setTimer(it, c.slot+1)
	}
}

// largeWith is an item's part of LargeCallBytes if it has this output.
func (it *item) largeWith(output int) int {
	return max(it.inputBytes()+forecastBytes(it.forecast)+output-lightBytes, 0)
}

// recountLarge ends a slot for an item that changed. A restored chain counts it as it is then, so this one must too.
func (c *Chain) recountLarge(it *item) {
	large := it.largeWith(int(it.output))
	c.largeBytes, it.large = c.largeBytes+large-it.large, large
}

// tooLarge reports whether an item would add to LargeCallBytes when that is reached.
func (c *Chain) tooLarge(it *item, output int) bool {
	return c.metersRuns() && it.largeWith(output) > it.large && c.reached(resolve.LargeCallBytes, c.largeBytes-it.large)
}
