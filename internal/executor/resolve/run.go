package resolve

import (
	"math"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/slab"
)

// A run of a call has two halves. call.run reads the chain and its state, changes neither, and leaves all that the call read, wrote
// and met in its own record. So several may go on at once, each with a record of its own. Chain.absorb then enters one record
// in the chain, which must not have changed since the run began.

// terms are the conditions of one run.
type terms struct {
	setting      setting
	sees         basis
	onlyCounters bool      // the chain grants this leg no other hold
	onlyLight    bool      // it ends once it has written much
	guessing     *guessing // nil for a run beside others
}

// paidByItem reports whether the run counts toward its item's own allowance of fuel.
func (t *terms) paidByItem() bool { return t.sees == tentativeState || t.sees == rehearsedState }

// scratch is the memory that one goroutine's runs reuse.
type scratch struct {
	context  app.Context
	counters slab.Of[byte]
	cells    cellPool
	hashes   []uint64       // of the first touches' keys
	further  map[string]int // the indexes of the other touches
	loads    []load
}

// load is a final value that a run has read from the state.
type load struct {
	cell  *cell
	value []byte
}

// invoke runs an item's call and absorbs the run, whose record is left in c.call. If that is overspent, the run was cut short or
// never began.
func (c *Chain) invoke(it *item, t terms) app.Result {
	if c.giveUp != nil && c.giveUp() {
		panic(errGivenUp)
	}
	c.cfg.Running.Begin(it.id, it.method)
	t.guessing = &c.guessing
	if c.call.run(c, c.keys.base, it, it.call, t); c.guessing.missed {
		c.guessing.missed = false
		c.call.run(c, c.keys.base, it, it.call, t)
	}
	it.call = c.call.gasCall // the run of any other call may have changed its arguments
	c.guard.haltIfFailed()
	c.absorb(&c.call)
	return c.call.result
}

// run makes this the record of a run of an item. decoded is nil, or the item's call, which is then used up.
func (c *call) run(chain *Chain, final State, it *item, decoded app.Runnable, t terms) {
	*c = call{terms: t, scratch: c.scratch, chain: chain, final: final, item: it, touches: c.touches[:0]}
	c.hashes, c.further, c.loads = c.hashes[:0], nil, c.loads[:0]
	c.fuel, c.maxFuel = it.fuelToRepeat(), math.MaxInt
	if t.paidByItem() {
		c.maxFuel = chain.fuelLeft(it)
		if it.spent == 0 {
			c.fuel = fuelPerRun
		}
	}
	decoded = c.decode(decoded)
	if c.overspent() {
		return
	}
	in := chain.invocation(it, t.setting, t.sees)
	c.decoded, in.Scratch = decoded, &c.context
	if decoded.GasLimit() > 0 {
		c.runOnGas(decoded, in)
		return
	}
	c.result = c.perform(decoded, in)
	for _, event := range c.result.Events {
		c.fuel += fuelPerEventByte * (entryBytes + len(event.Data))
	}
}

// decode decodes the call unless that has been done, and burns the fuel for it. The result is of no use if that overspends the run.
func (c *call) decode(decoded app.Runnable) app.Runnable {
	if c.overspent() {
		return nil
	}
	it, room := c.item, decodedRoom(c.item.args)
	if decoded == nil {
		decoded = c.chain.cfg.application(c.setting).DecodeCallWithin(it.methodToRun(), it.args, room+(c.maxFuel-c.fuel)/fuelPerDecodedByte)
	}
	if decoded == nil {
		c.fuel = c.maxFuel + 1
	} else {
		c.fuel += fuelPerDecodedByte * max(decoded.Bytes()-room, 0)
	}
	return decoded
}

// keepDecoded spares the item of the last run, which is going to wait, a second decoding. Its fuel is the same either way.
func (c *call) keepDecoded() {
	if d, ok := c.decoded.(*app.Decoded); ok && d.Bytes() <= decodedRoom(c.item.args) && d.Repeatable() {
		c.item.call = d
	}
}

// absorb gives the chain the cells that a run has made and the values that it has loaded, and charges for the run.
func (c *Chain) absorb(run *call) {
	for i := range run.touches {
		if k := run.touches[i].cell; !k.linked {
			c.keys.add(k)
		}
	}
	for _, l := range run.loads {
		c.keys.keepLoaded(l.cell, l.value)
	}
	if run.gasCall != nil {
		c.spendGas(run)
	} else if run.paidByItem() && !run.overspent() {
		c.spend(run.item, run.fuel)
	}
	c.counts.Runs++
	c.out.Fuel += min(run.fuel, max(run.maxFuel, 0))
	c.predictor.learn(run.item, run.touches)
	c.guessing.note(run.touches...)
	if c.out.Panic == "" {
		c.out.Panic = run.result.Panic
	}
}

// maxScanned is how many of a run's touches are searched one by one.
const maxScanned = 48

// indexOf returns where a key is among the run's touches, or -1.
func (c *call) indexOf(key string, hash uint64) int {
	for i, other := range c.hashes {
		if other == hash && c.touches[i].key == key {
			return i
		}
	}
	if c.further != nil {
		if i, found := c.further[key]; found {
			return i
		}
	}
	return -1
}

// addTouch returns the index of a key's new touch.
func (c *call) addTouch(k *cell, mode Mode) int {
	at := len(c.touches)
	c.touches = append(c.touches, touch{key: k.key, cell: k, mode: mode})
	switch {
	case at < maxScanned:
		c.hashes = append(c.hashes, k.hash)
	case at == maxScanned:
		c.further = map[string]int{k.key: at}
	default:
		c.further[k.key] = at
	}
	return at
}
