package resolve

import (
	"math"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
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

// In a large state, each key of a run past lightKeys burns what a cold read takes, wherever this replica has it.
const lightKeys, fuelPerColdKey = 128, 100 * fuelPerWeight

// KeyCap says when calls are held to app.MaxKeysPerCall.
type KeyCap uint8

// The choices.
const (
	CapInLargeState KeyCap = iota
	CapInHugeState         // for a program that may be older than that limit: only in a state that its release could not hold
	CapAlways              // for tests, so that no call first fails when the state has grown
)

// hugeStateBytes is the highest limit on state before version 4 of the rules, and more than a state can pass its limit by.
const hugeStateBytes = wire.MaxScaledState + 1<<30

func (k KeyCap) binds(stateBytes int64) bool {
	return k == CapAlways || stateBytes > hugeStateBytes || (k == CapInLargeState && stateBytes >= app.LargeStateBytes)
}

func (c *Chain) stateIsLarge() bool { return c.keys.stateBytes >= app.LargeStateBytes }

const (
	lightBytes = 1024
	// entryBytes is what an event or a write takes besides its own bytes.
	entryBytes = 64
)

// decodedRoom is the memory that arguments may take without a charge, and ahead of their run.
func decodedRoom(args []byte) int { return 512 + 4*len(args) }

// DecodeAhead gives an Entry its Call, or nil if that would take many times the leg's own memory.
func DecodeAhead(version app.Machine, leg *wire.Leg) app.Runnable {
	method, args := leg.AsOneCall()
	return version.DecodeCallWithin(method, args, decodedRoom(args))
}

func (it *item) inputBytes() int {
	size := len(it.args)
	for _, m := range it.messages {
		size += len(m.Data)
	}
	return size
}

// fuelToRepeat is what a run burns before it starts, unless it is the item's first.
func (it *item) fuelToRepeat() int { return FuelToRepeat(it.inputBytes()) }

// FuelToRepeat is that of a call with so much input.
func FuelToRepeat(inputBytes int) int {
	return fuelPerRun + fuelPerInputByte*max(inputBytes-shortInput, 0)
}

// tooLongToTry reports whether a leg's input keeps it out of groups, whose trials would decode it again and again.
func (c *Chain) tooLongToTry(it *item) bool {
	return c.reached(HeavyCalls, it.fuelToRepeat())
}

// fuelLeft is how much an item may burn before it is refused.
func (c *Chain) fuelLeft(it *item) int {
	if !c.onlyLight() {
		return math.MaxInt
	}
	return c.cfg.Limits[HeavyCalls] - int(it.spent)
}

// spend charges an item. What passes its allowance takes the chain's time.
func (c *Chain) spend(it *item, fuel int) {
	free := max(c.cfg.Limits[HeavyCalls]-int(it.spent), 0)
	it.spent += uint64(fuel)
	c.occupy((fuel - free) / fuelPerWeight)
}

func (c *call) overspent() bool { return c.fuel > c.maxFuel }

// burn ends a run as soon as it is overspent.
func (c *call) burn(fuel int) {
	c.fuel += fuel
	if c.overspent() {
		c.halt()
	}
}

// load pays for a key that the run has not used before. A constant counts at each use.
func (c *call) load() {
	if c.keysUsed++; c.keysUsed > lightKeys && c.paidByItem() && c.chain.stateIsLarge() {
		c.burn(fuelPerColdKey)
	}
}

// outputOf is what an effect that enters a stage adds to the outcomes and writes of the slot in which it is final. A write
// that replaces one of that slot's counts only for what it is larger. A key that it only reads counts if its cell
// must be kept for that.
func (c *Chain) outputOf(e *effect, s stage) int {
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
	if large > 0 && c.reached(OutcomeBytes, c.outcomeBytes) {
		return false
	}
	c.outcomeBytes += large
	return true
}

// postpone has a transaction that the slot has no room for run in the next.
func (c *Chain) postpone(it *item) {
	c.counts.Refusals[OutcomeBytes]++
	it.postponed = true
	if c.wait(it, deferred) {
		c.setTimer(it, c.slot+1)
	}
}

// largeWith is an item's part of LargeCallBytes if it has this output.
func (it *item) largeWith(output int) int {
	return max(it.inputBytes()+forecastBytes(it.forecast)+output-lightBytes, 0)
}

// recountLarge ends a slot for an item that changed. A restored chain counts it as it is then, so this one must too.
func (it *item) recountLarge() (grown int) {
	before := it.large
	it.large = it.largeWith(int(it.output))
	return it.large - before
}

// tooLarge reports whether an item would add to LargeCallBytes when that is reached.
func (c *Chain) tooLarge(it *item, output int) bool {
	return it.largeWith(output) > it.large && c.reached(LargeCallBytes, c.largeBytes-it.large)
}
