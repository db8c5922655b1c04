package frozen

import (
	"fmt"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

// Chain is all of a chain but its final state. It is not safe for concurrent use.
type Chain struct {
	cfg  resolve.Config
	slot wire.Slot

	// The state proper, which snapshots hold and the digest covers.
	progress
	growth      growth
	migration   migration
	items       map[wire.ID]*item // all without an outcome
	unconfirmed []ownReport
	ids         *idset.Set

	// Indexes, which follow from the items.
	legs         line
	refusedLegs  int
	counterparts []line             // by chain: the legs that wait for it
	senders      lines[app.Account] // the waiting calls of each
	straying     lines[app.Account] // the holders of each that may stray, and are not overtaken
	unforecast   lines[app.Account] // the legs of each that stand aside, and have no forecast
	uncertain    lines[kind]        // the calls of each whose forecast is so
	passed       lines[kind]        // those of them that have a list of later calls' uses
	squeezable   lines[app.Account] // the waiting calls of each that are so
	followers    lines[uint64]      // by position: the calls that wait behind it
	routes       lines[route]       // the legs on each that stand aside with a forecast, and would take holds
	forecasts    map[forecastKey]*forecasts
	waiting      int
	heldUp       line // the transactions that a hold blocks, unless it is on a counter
	keys         keyTable
	heldKeys     int
	timers       line
	stack        []*item // in the order that they ran; the first is a deciding leg
	stackedBy    map[app.Account]int
	uncovered    bool // after Restore: the cells do not show the stack yet
	backlogBytes int
	largeBytes   int
	itemHashes   merkle.Trie
	digest       sig.Hash

	// For the slot being stepped.
	out          *resolve.Output
	ready        line
	verdicts     []wire.Verdict
	ended        []wire.Outcome
	endedFor     []uint8
	endedBy      []wire.Call
	announced    []resolve.Provisional
	dirty        []*item
	call         call
	context      app.Context
	trials       map[*item]*trial // by leg: the last that it passed
	trialFuel    int
	outcomeBytes int
	spare        []*item
	hasher       sig.Hasher
	extended     extended // room for one

	counts  resolve.Stats
	failure error
}

// progress is the chain's scalar state.
type progress struct {
	time      wire.Time
	position  uint64    // of the latest entry
	pushes    uint64    // onto the stack, ever
	confirmed wire.Slot // of the last own report in the log
	lastWork  wire.Slot // the last slot with a batch
	outcomes  sig.Hash  // chains the first state, and every slot's outcomes and writes
}

// New returns a chain at slot 0.
func New(cfg resolve.Config) *Chain {
	c := &Chain{
		cfg: cfg, items: map[wire.ID]*item{}, ids: idset.New(), keys: newKeyTable(),
		senders: lines[app.Account]{}, straying: lines[app.Account]{}, stackedBy: map[app.Account]int{},
		uncertain: lines[kind]{}, forecasts: map[forecastKey]*forecasts{}, trials: map[*item]*trial{},
		unforecast: lines[app.Account]{}, followers: lines[uint64]{}, routes: lines[route]{},
		passed: lines[kind]{}, squeezable: lines[app.Account]{},
	}
	c.updateDigest()
	return c
}

// Begin ties a chain at slot 0 to the root of its first state, so that its reports depend on that too.
func (c *Chain) Begin(root sig.Hash) {
	c.outcomes = root
	c.updateDigest()
}

// Run runs a slot. The output lacks its Tree, Report and Digest until Seal, which must come next.
func (c *Chain) Run(store resolve.Store, in resolve.Input) (_ *resolve.Output, err error) {
	final := resolve.NewGuard(store)
	defer final.Catch(&err)
	timer := c.NextTimer()
	if in.Slot <= c.slot || (timer != 0 && timer < in.Slot) {
		return nil, fmt.Errorf("cannot step slot %d after slot %d with the next timer in slot %d",
			in.Slot, c.slot, timer)
	}
	c.begin(final, &in)
	for i := range in.Reports {
		if err := c.count(&in.Reports[i]); err != nil {
			return nil, err
		}
	}
	if c.failure != nil {
		return nil, c.failure
	}
	c.fireTimers()
	if err := c.migrate(); err != nil {
		return nil, err
	}
	c.tryReady(lastTurnHolding)
	for i := range in.Batches {
		c.lastWork = c.slot
		c.boundGrowth()
		batch := &in.Batches[i]
		for j := range batch.Entries {
			c.admit(&batch.Entries[j], batch, in.Lagging)
		}
	}
	c.tryReady(turnDeciding)
	return c.finish(), nil
}

// turn orders the work of a slot. Within a turn, items go in log order.
type turn = wire.Slot

const (
	turnFirst turn = iota
	// Deciding legs that waited for a key run after the transactions that did, which then need not wait for a report too.
	turnUnblocked
	// Legs that waited for a key take it after the calls that hold nothing, so those wait for one round only.
	// Those that take from it have a turn for each number of bits in the amount, the smallest first. Anyone can claim all of
	// a counter for a round, in a bundle that will fail, and a queue of such claims would otherwise keep all others out.
	turnHolding
	lastTurnHolding = turnHolding + 64
	// Deciding legs run after the slot's new entries, which then need not wait for this slot's report.
	turnDeciding = lastTurnHolding + 1
)

func (c *Chain) tryReady(until turn) {
	for len(c.ready) > 0 && c.ready[0].due <= until {
		it := c.ready[0].item
		c.ready.removeAt(it.turn, it)
		c.try(it)
	}
}

func (c *Chain) begin(final resolve.State, in *resolve.Input) {
	c.restack(final)
	c.slot, c.keys.base, c.trialFuel, c.outcomeBytes = in.Slot, final, 0, 0
	if len(in.Reports) > 0 || len(in.Batches) > 0 {
		c.time = max(c.time, in.Time)
		c.ids.Forget(c.time)
	}
	c.out = &resolve.Output{Slot: c.slot, Time: c.time, OutcomesOnly: c.legacy(), ForgetIDs: idset.SecondOf(c.time)}
}

func (c *Chain) finish() *resolve.Output {
	out := c.out
	out.Writes = c.keys.flush()
	out.NewIDs = c.ids.Flush(nil)
	out.Outcomes = drain(&c.ended)
	out.Calls = drain(&c.endedBy)
	out.Gateways = drain(&c.endedFor)
	out.Provisional = drain(&c.announced)
	return out
}

// Seal completes the output of Run. It does not read final state, so the writes may be applied meanwhile.
func (c *Chain) Seal() {
	out := c.out
	out.Tree = out.Outcomes.Tree()
	if len(out.Outcomes) > 0 || len(out.Writes) > 0 {
		c.outcomes = c.hasher.Digest("harborline/outcomes/1", (*slotOutcomes)(c))
	}
	c.updateDigest()
	out.Report = c.report()
	out.Digest = c.digest
	c.out = nil
	clear(c.trials)
}

// drain empties a list, and returns what it had.
func drain[T any](list *[]T) (had []T) {
	had, *list = *list, nil
	return had
}

// keep moves an item to a stage in which it may outlive the slot.
func (c *Chain) keep(it *item, s stage) {
	if !it.kept {
		it.kept = true
		it.detach()
		c.items[it.id] = it
	}
	if s != ready && len(it.args) > lightBytes { // no limit counts its decoded form
		it.call = nil
	}
	size, large := it.measure(), it.largeWith(int(it.output))
	c.backlogBytes += size - it.size
	c.largeBytes += large - it.large
	it.stage, it.size, it.large = s, size, large
	c.markDirty(it)
}

// NextTimer is the next slot that must be stepped even if its slice is empty, or 0 if there is none.
func (c *Chain) NextTimer() (next wire.Slot) {
	consider := func(slot wire.Slot) {
		if next == 0 || slot < next {
			next = slot
		}
	}
	if c.migration.active() {
		return c.slot + 1
	}
	p := c.cfg.Params
	if len(c.unconfirmed) > 0 {
		consider(c.unconfirmed[0].Slot + p.ReportAge)
	}
	if len(c.legs) > 0 {
		consider(c.deadline(c.legs[0].item))
	}
	if len(c.timers) > 0 {
		consider(c.timers[0].due)
	}
	if c.lastWork > c.lastReport() {
		consider((c.slot/p.Heartbeat + 1) * p.Heartbeat)
	}
	return next
}

// Digest is the last Output.Digest, or that of a new or restored chain.
func (c *Chain) Digest() sig.Hash { return c.digest }

// Slot is the last one that was stepped, or that of a restored chain.
func (c *Chain) Slot() wire.Slot { return c.slot }

// Confirmed is the slot of the last own report that has come back in the log.
func (c *Chain) Confirmed() wire.Slot { return c.confirmed }

// LastWork is the latest slot with a batch.
func (c *Chain) LastWork() wire.Slot { return c.lastWork }

// Time is that of the latest non-empty slice.
func (c *Chain) Time() wire.Time { return c.time }

// Open returns the place of an id that has one but no outcome yet.
func (c *Chain) Open(id wire.ID) (wire.Place, bool) {
	if it := c.items[id]; it != nil {
		return it.place, true
	}
	return wire.Place{}, false
}

// Unconfirmed lists the chain's reports that the log may still admit, oldest first. They must not be changed.
func (c *Chain) Unconfirmed() []*wire.Report {
	reports := make([]*wire.Report, len(c.unconfirmed))
	for i, r := range c.unconfirmed {
		reports[i] = r.Report
	}
	return reports
}

// Stats returns the gauges and counts.
func (c *Chain) Stats() resolve.Stats {
	s := c.counts
	s.OpenLegs, s.RefusedLegs, s.Waiting = len(c.legs)-c.refusedLegs, c.refusedLegs, c.waiting
	s.Provisional, s.BacklogBytes, s.HeldKeys, s.IDs = len(c.stack), c.backlogBytes, c.heldKeys, c.ids.Len()
	s.LargeCallBytes = c.largeBytes
	return s
}

// Unresolved reports whether any entry is without an outcome.
func (c *Chain) Unresolved() bool { return len(c.items) > 0 }
