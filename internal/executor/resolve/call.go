package resolve

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/slab"
	"harborline.example/harborline/internal/protocol/wire"
)

// Mode is how a call used a key. Legs share a key if all Read it or all Count on it.
type Mode uint8

// The modes.
const (
	Read      Mode = iota + 1
	Count          // only Add and Take
	Exclusive      // a write, or a mix of the others
)

// effect is what a call did, recorded and not applied.
type effect struct {
	reason  wire.Reason
	result  []byte
	events  []wire.Event
	touches []touch  // of a failed call: none for a leg, and only reads for a transaction
	values  []uint64 // of the open amounts that it set; they go into its verdict at once, and are not stored
}

// touch is a call's use of one key.
type touch struct {
	key     string
	cell    *cell // of key; not part of the chain's state
	mode    Mode
	written bool // value replaces what was there; otherwise delta is added to it
	value   []byte
	delta   int64
	// dip and peak are the lowest and highest that delta has been. A call may take before it adds, so these, and
	// not delta, are what a holder reserves.
	dip, peak int64
}

func (t *touch) changes() bool { return t.written || t.delta != 0 }

// apply gives the key's value after the call. The checks in Change keep a counter in range.
func (t *touch) apply(before []byte, room *slab.Of[byte]) []byte {
	switch {
	case t.written:
		return t.value
	case t.delta == 0:
		return before
	}
	count, _ := app.DecodeCounter(before)
	return app.EncodeCounterIn(room.Make(app.CounterBytes), count+uint64(t.delta))
}

// basis is the state that a run starts from.
type basis uint8

const (
	tentativeState basis = iota // final state with the stack on top; the only one in which holds count
	supposedState               // that, after the legs that a trial has placed
	rehearsedState              // that, as if all holders committed, and with room in every counter
	finalState
)

// value is a key's in the state that the run sees, without the run's own changes.
func (c *call) value(k *cell) []byte {
	switch {
	case c.sees == finalState:
		return c.finalValue(k)
	case c.sees == rehearsedState:
		return k.afterHolders(c.tentative(k))
	case k.supposed:
		return k.value
	}
	return c.tentative(k)
}

func (c *call) tentative(k *cell) []byte {
	if k.changers > 0 {
		return k.top
	}
	return c.finalValue(k)
}

func (c *call) finalValue(k *cell) []byte {
	if k.loaded {
		return k.final
	}
	value := c.final.Get(k.key)
	if k.linked {
		c.loads = append(c.loads, load{k, value})
	} else {
		k.final, k.loaded = value, true
	}
	return value
}

// call is the app.Host of one run of one item, and then its record.
type call struct {
	terms
	*scratch
	allowance
	final         State
	chain         *Chain
	weight        int // of its writes
	fuel, maxFuel int // what it has burnt, and may
	keysUsed      int
	compared      int // the forecasts of earlier legs that it has looked at
	item          *item
	touches       []touch
	result        app.Result
	decoded       app.Runnable // which the run may have used up
	gasCall       app.Runnable // the call, if gas meters it
	passed        *cell        // a counter that the call read, set or found short ahead of its holders
	short, full   *cell        // a counter that it could not take from, or add to
	unforeseen    *cell        // one of those, if the change went beyond the item's forecast
	shortfall     uint64       // the least room that it has lacked in a counter, or zero
	sawHeld       bool         // a rehearsal read or set a key whose holders exclude that

	// Either of these ends the try, whatever the application does afterwards.
	blockedOn *cell
	denied    bool
	wanted    Mode // of the use that was blocked
}

func (c *call) halt() { panic(app.Halt{}) }

func (c *call) block(k *cell, wanted Mode) {
	c.blockedOn, c.wanted = k, wanted
	c.halt()
}

// touch records a use. The touch is valid until the next one.
func (c *call) touch(key string, mode Mode) *touch {
	if c.blockedOn != nil || c.denied || c.tooHeavy() {
		c.halt()
	}
	c.burn(app.FuelPerAccess + len(key))
	if c.onlyCounters && mode != Count {
		c.denied = true
		c.halt()
	}
	k, at := c.cellOf(key)
	if c.sees == tentativeState && k.excludes(mode) {
		if !c.mayPass(k) {
			c.block(k, mode)
		}
		c.passed = k
	} else if c.sees == rehearsedState && mode != Count && k.excludes(mode) {
		c.sawHeld = true
	}
	if at < 0 {
		c.load()
		at = c.addTouch(k, mode)
	}
	t := &c.touches[at]
	if t.mode != mode {
		t.mode = Exclusive
	}
	return t
}

// cellOf returns a key's cell, and the index of its touch or -1. For a key that the chain has no cell of, the run makes its own.
func (c *call) cellOf(key string) (*cell, int) {
	hash := c.chain.keys.hash(key)
	if at := c.indexOf(key, hash); at >= 0 {
		return c.touches[at].cell, at
	}
	if k := c.chain.keys.find(key, hash); k != nil {
		return k, -1
	}
	return c.cells.take(key, hash), -1
}

// mayPass reports whether the call may read or set a counter as if its holders came later. They have not seen its
// value, so they can, unless one is outdated. It takes a transaction that is final at once, and that would not
// pass its own sender.
func (c *call) mayPass(k *cell) bool {
	if k.mode != Count || c.item.isLeg() || k.sharesSigner(c.item) {
		return false
	}
	now := c.chain.setting()
	return !slices.ContainsFunc(k.holders, func(e lineEntry) bool { return e.item.ran.outdated(now) })
}

// unfit returns a held counter that the call has set to a value that its holders' changes might not fit, or nil.
func (c *call) unfit() *cell {
	for i := range c.touches {
		if t, k := &c.touches[i], c.touches[i].cell; t.written && len(k.holders) > 0 {
			count, ok := app.DecodeCounter(t.value)
			if !ok || int64(count) < -k.dips || app.MaxCounter-int64(count) < k.peaks {
				return k
			}
		}
	}
	return nil
}

// Get implements app.Host.
func (c *call) Get(key string) []byte {
	value := c.get(key)
	c.burn(len(value))
	return value
}

func (c *call) get(key string) []byte {
	if app.IsConstant(key) {
		c.burn(app.FuelPerAccess + len(key))
		c.load()
		return c.chain.keys.base.Get(key)
	}
	t := c.touch(key, Read)
	if t.written {
		return t.value
	}
	value := c.value(t.cell)
	if c.sees == rehearsedState && t.delta != 0 {
		changed, err := app.ChangeCounter(value, t.delta)
		if err != nil { // there was no room after all, and the call must not see an impossible value
			c.block(t.cell, Read)
		}
		return changed
	}
	return t.apply(value, &c.counters)
}

// Set implements app.Host.
func (c *call) Set(key string, value []byte) {
	t := c.touch(key, Exclusive)
	c.weigh(len(value))
	c.burn(app.FuelPerByteSaved * len(value))
	*t = touch{key: t.key, cell: t.cell, mode: Exclusive, written: true, value: value}
}

// Change implements app.Host. It succeeds or fails only if it would do so however the holders resolve, and
// otherwise waits.
func (c *call) Change(key string, delta int64) *app.Error {
	t := c.touch(key, Count)
	c.weigh(0)
	if t.written {
		var err *app.Error
		t.value, err = app.ChangeCounter(t.value, delta)
		return err
	}
	stored, ok := app.DecodeCounter(c.value(t.cell))
	if !ok && c.sees != rehearsedState {
		return app.ErrWrongType
	}
	count, others := int64(stored)+t.delta, reserve{}
	switch {
	case c.sees == rehearsedState && delta < 0: // the most that the call's own changes so far allow
		count = app.MaxCounter + t.delta - t.peak
	case c.sees == rehearsedState: // and the least
		count = t.delta - t.dip
	case c.sees == tentativeState && t.cell.held:
		others = t.cell.reserve
		if !t.cell.holders.hasOlder(c.item) {
			others.gains = 0 // or a stream of later bundles could keep a Take waiting
		}
	}
	switch {
	case -delta > count+others.gains:
		if c.sees == tentativeState && -delta <= count+t.cell.gains {
			c.passed = t.cell // it lacks only what later holders add, so its failure must be final before their commit
		}
		c.short = t.cell
		c.noteShortfall(-delta - (count + others.gains))
		if delta-c.item.expects(key).dip < -t.delta {
			c.unforeseen = t.cell
		}
		return app.ErrInsufficient
	case delta > app.MaxCounter-(count+others.losses):
		c.full = t.cell
		c.noteShortfall(delta - (app.MaxCounter - (count + others.losses)))
		if delta-c.item.expects(key).peak > -t.delta {
			c.unforeseen = t.cell
		}
		return app.ErrOverflow
	case -delta > count+others.dips, delta > app.MaxCounter-(count+others.peaks):
		c.block(t.cell, Count)
	}
	t.delta += delta
	t.dip, t.peak = min(t.dip, t.delta), max(t.peak, t.delta)
	return nil
}

func (c *call) noteShortfall(amount int64) {
	if c.shortfall == 0 || uint64(amount) < c.shortfall {
		c.shortfall = uint64(amount)
	}
}

func reasonOf(err *app.Error) wire.Reason {
	if err == nil {
		return wire.Reason{}
	}
	return wire.Reason{Cause: wire.Failed, Name: err.Code, Detail: err.Detail}
}
