package resolve

import (
	"fmt"
	"hash/maphash"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/slab"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

// Chain is all of a chain but its final state. It is not safe for concurrent use.
type Chain struct {
	cfg  Config
	slot wire.Slot

	// The state proper, which snapshots hold and the digest covers.
	progress
	growth      growth
	gas         gasBudget
	migration   migration
	alarm       wire.Slot   // in which it looks after its scheduled calls, or 0 if it has none
	items       index[item] // by id: all without an outcome
	unconfirmed []ownReport
	ids         *idset.Set
	closed      []cohort // ascending: those of the legs that were skipped

	// Indexes, which follow from the items.
	legs         calendar // by the slot of their place
	refusedLegs  int
	counterparts []calendar // by chain: counts the legs that wait for it, likewise
	senders      senders
	routes       lines[route]     // legs that stand aside with a forecast, and would take holds
	forecasts    index[forecasts] // by sender and key
	waiting      int
	heldUp       line // the transactions that a hold blocks, unless it is on a counter
	inTheWay     line // all legs that have a turn to withdraw, and some that had one
	keys         keyTable
	heldKeys     int
	timers       calendar
	untimed      line          // the calls that wait for the time
	stack        []*item       // in the order that they ran; the first is a deciding leg
	noesOnStack  lines[string] // by counter: the legs that have said no for what the stack has done to it
	uncovered    bool          // after Restore: the cells do not show the stack yet
	backlogBytes int
	largeBytes   int
	unretired    unretired
	revocations  revocations
	digest       sig.Hash
	sealer       sealer
	hashing      func() // finishes a SealLater that has not ended

	// For the slot being stepped.
	out            *Output
	blocks         wire.EVMBlocks
	block          uint64    // the slot's own, or 0 unless the chain runs the EVM
	strayed        wire.Slot // as at strayedKey, or 0 if that forfeit has ended
	toldTime       bool      // the slice is not empty
	asksTime       bool      // so it sends a report, even without verdicts
	ready          turns
	verdicts       []wire.Verdict
	withdrawals    []wire.Withdrawal
	ended          []wire.Outcome
	endedFor       []uint8
	endedBy        []wire.Call
	announced      []Provisional
	dirty          []*item
	call           call
	trials         map[*item]*groupTrial // by leg: the last that it passed
	trialFuel      int
	outcomeBytes   int
	spare          pool[item]
	spareForecasts pool[forecasts]
	slabs          slabs
	prefetchedTo   uint64 // the stack, by stackedAt
	predictor      predictor
	guessing       guessing

	lastBatch wire.Slot // or a later slot, after Restore; no result depends on it

	counts  Stats
	failure error
	guard   Guard       // of the last slot's store; once it has failed, so does every slot
	giveUp  func() bool // of a fork
}

// slabs give a slot its counters, and a quiet slot the lists of its Output, with few allocations. Writes have none,
// since a chunk would keep their values, which can be large.
type slabs struct {
	counters    slab.Of[byte]
	outcomes    slab.Of[wire.Outcome]
	calls       slab.Of[wire.Call]
	gateways    slab.Of[uint8]
	provisional slab.Of[Provisional]
	ids         slab.Of[IDChunk]
}

// progress is the chain's scalar state.
type progress struct {
	time      wire.Time
	position  uint64    // of the latest entry
	pushes    uint64    // onto the stack, ever
	confirmed wire.Slot // of the last own report in the log
	lastWork  wire.Slot // the last slot that a report has to cover
	outcomes  sig.Hash  // chains the first state, and every slot's outcomes and writes
}

// firstTime is the time of a chain that changes before its first slice. History takes a chain without a time to be at its genesis.
const firstTime wire.Time = 1

// New returns a chain at slot 0.
func New(cfg Config) *Chain {
	c := &Chain{
		cfg: cfg, items: newIndex[item](), ids: idset.New(), senders: senders{index: newIndex[sender](), seed: maphash.MakeSeed()},
		forecasts: newIndex[forecasts](), trials: map[*item]*groupTrial{}, routes: lines[route]{}, noesOnStack: lines[string]{},
	}
	c.revocations = revocations{pending: lines[grantee]{}, recovering: lines[grantee]{}, changed: map[app.Account]bool{}}
	c.call.scratch = new(scratch)
	c.keys = newKeyTable(&c.call.cells)
	c.updateDigest()
	return c
}

// Begin ties a chain at slot 0 to the root of its first state, so that its reports depend on that too.
func (c *Chain) Begin(root sig.Hash) {
	c.outcomes = root
	c.updateDigest()
}

// Step runs one slot on the final state as the last Step left it. It must be called for each slot with a non-empty
// slice and each that NextStep names, in order. After an error the chain is of no further use.
func (c *Chain) Step(final Store, in Input) (*Output, error) {
	out, err := c.Run(final, in)
	if err == nil {
		c.Seal()
	}
	return out, err
}

// Run is Step without its hashing. The output lacks its Tree, Report and Digest until Seal, which must come next.
func (c *Chain) Run(final Store, in Input) (_ *Output, err error) {
	defer c.guard.Catch(&err)
	timer := c.NextTimer()
	if in.Slot <= c.slot || (timer != 0 && timer < in.Slot) {
		return nil, fmt.Errorf("cannot step slot %d after slot %d with the next timer in slot %d",
			in.Slot, c.slot, timer)
	}
	c.begin(final, &in)
	if c.recallStraying(); c.forfeits() {
		c.dropVerdicts()
	}
	for i := range in.Reports {
		if err := c.count(&in.Reports[i]); err != nil {
			return nil, err
		}
	}
	if c.failure != nil {
		return nil, c.failure
	}
	heeded := c.toldTime || timer == in.Slot // any other slot may be left out
	if c.strayAtLoss(in.Batches); heeded {
		c.strayAtLapse()
	}
	c.fireTimers()
	c.wakeUntimed()
	if err := c.migrate(); err != nil {
		return nil, err
	}
	c.beginGuessing(final, in.Batches)
	defer c.endGuessing() // if a read fails
	c.tryReady(final, lastPhaseHolding)
	if heeded {
		c.startScheduled()
	}
	c.admitBatches(final, &in)
	c.tryReady(final, phaseDeciding)
	c.endGuessing()
	c.withdraw()
	c.asksTime = (heeded || len(c.keys.rescheduled) > 0) && c.setAlarm()
	c.asksTime = c.asksTime || c.mustAskTime()
	if c.hasWorked() && !c.quirks().UnreportedWork {
		c.lastWork = c.slot
	}
	return c.finish(), nil
}

// hasWorked reports whether the slot has made anything final that the log alone does not decide. A migration counts only as it
// ends, since until then a mended program may replace its steps.
func (c *Chain) hasWorked() bool {
	return slices.ContainsFunc(c.ended, func(o wire.Outcome) bool { return o.Reason.Cause != wire.TimedOut }) ||
		(len(c.keys.written) > 0 && !c.migration.active())
}

func (c *Chain) admitBatches(final Store, in *Input) {
	for i := range in.Batches {
		c.lastWork, c.lastBatch = c.slot, c.slot
		if c.boundGrowth(); in.Batches[i].mayBeLost() {
			c.doubtErrands()
		}
		c.admitBatch(&in.Batches[i], final, in.Lagging)
	}
}

// phase orders the work of a slot. Within a phase, items go in log order.
type phase uint8

const (
	phaseFirst phase = iota
	// Deciding legs that waited for a key run after the transactions that did, which then need not wait for a report too.
	phaseUnblocked
	// Legs that waited for a key take it after the calls that hold nothing, so those wait for one round only.
	// Those that take from it have a turn for each number of bits in the amount, the smallest first. Anyone can claim all of
	// a counter for a round, in a bundle that will fail, and a queue of such claims would otherwise keep all others out.
	phaseHolding
	lastPhaseHolding = phaseHolding + 64
	// Deciding legs run after the slot's new entries, which then need not wait for this slot's report.
	phaseDeciding = lastPhaseHolding + 1
)

func (c *Chain) tryReady(final Store, until phase) {
	for turns := c.ready.all(); len(turns) > 0 && turns[len(turns)-1].phase <= until; turns = c.ready.all() {
		c.prefetchTurns(final, turns)
		if it := c.ready.pop(); it.stage == ready {
			c.reauthorize(it)
			c.tryInTurn(it)
		}
	}
}

func (c *Chain) begin(final Store, in *Input) {
	c.guard.store = final
	c.guard.haltIfFailed()
	c.restack()
	c.slot, c.keys.base, c.trialFuel, c.outcomeBytes = in.Slot, &c.guard, 0, 0
	if c.toldTime = len(in.Reports) > 0 || len(in.Batches) > 0; c.toldTime {
		c.time = max(c.time, in.Time)
		c.forgetExpired()
	}
	c.out = &Output{Slot: c.slot, Time: c.time, ForgetIDs: idset.SecondOf(c.time)}
	c.beginBlock()
}

func (c *Chain) finish() *Output {
	out := c.out
	c.endBlock()
	out.HeavyFuel = int(max(c.growth.heavyUntil, c.time)-c.time) * fuelPerWeight
	c.revocations.bound = nil
	clear(c.revocations.changed)
	out.Writes = c.keys.flush()
	out.NewIDs = c.ids.Flush(&c.slabs.ids)
	out.Outcomes = drain(&c.ended, &c.slabs.outcomes)
	out.Calls = drain(&c.endedBy, &c.slabs.calls)
	out.Gateways = drain(&c.endedFor, &c.slabs.gateways)
	out.Provisional = drain(&c.announced, &c.slabs.provisional)
	return out
}

// drain empties a list that is reused from slot to slot, and returns a copy of what it had.
func drain[T any](list *[]T, room *slab.Of[T]) []T {
	kept := room.Clone(*list)
	clear(*list)
	*list = (*list)[:0]
	return kept
}

// keep moves an item to a stage in which it may outlive the slot.
func (c *Chain) keep(it *item, s stage) {
	if !it.kept {
		it.kept = true
		it.detach()
		c.items.add(c.hashOf(&it.id), it)
		c.senders.join(it)
	}
	if s != ready && len(it.args) > lightBytes { // no limit counts its decoded form
		it.call = nil
	}
	size, large := it.measure(), it.largeWith(int(it.output))
	c.backlogBytes += size - it.size
	c.largeBytes += large - it.large
	it.stage, it.size, it.large = s, size, large
	c.revocations.note(it)
	c.markDirty(it)
}

func (c *Chain) hashOf(id *wire.ID) uint64 { return maphash.Bytes(c.keys.seed, id[:]) }

// item returns the kept one with an id, or nil.
func (c *Chain) item(id *wire.ID) *item {
	hash := c.hashOf(id)
	it, at := c.items.next(hash, hash)
	for it != nil && it.id != *id {
		it, at = c.items.next(hash, at)
	}
	return it
}

// NextTimer is the next slot that must be stepped even if its slice is empty, or 0 if there is none.
func (c *Chain) NextTimer() wire.Slot {
	if next := c.nextDeadline(c.lastWork); c.alarm == 0 || (next != 0 && next < c.alarm) {
		return next
	}
	return c.alarm
}

// nextDeadline is NextTimer without the alarm, if a report has to cover a slot.
func (c *Chain) nextDeadline(covered wire.Slot) (next wire.Slot) {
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
	if c.legs.count > 0 {
		consider(c.legs.first() + p.Deadline)
	}
	if c.timers.count > 0 {
		consider(c.timers.first())
	}
	if covered > c.lastReport() {
		consider((c.slot/p.Heartbeat + 1) * p.Heartbeat)
	}
	return c.nextWithdrawal(next)
}

// Digest is the last Output.Digest, or that of a new or restored chain.
func (c *Chain) Digest() sig.Hash { return c.digest }

// Slot is the last one that was stepped, or that of a restored chain.
func (c *Chain) Slot() wire.Slot { return c.slot }

// Confirmed is the slot of the last own report that has come back in the log.
func (c *Chain) Confirmed() wire.Slot { return c.confirmed }

// LastWork is the latest slot that a report has to cover.
func (c *Chain) LastWork() wire.Slot { return c.lastWork }

// Time is that of the latest non-empty slice.
func (c *Chain) Time() wire.Time { return c.time }

// Open returns the place of an id that has one but no outcome yet.
func (c *Chain) Open(id wire.ID) (wire.Place, bool) {
	if it := c.item(&id); it != nil {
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
func (c *Chain) Stats() Stats {
	s := c.counts
	s.OpenLegs, s.RefusedLegs, s.Waiting = c.legs.count-c.refusedLegs, c.refusedLegs, c.waiting
	s.Provisional, s.BacklogBytes, s.HeldKeys, s.IDs = len(c.stack), c.backlogBytes, c.heldKeys, c.ids.Len()
	s.LargeCallBytes = c.largeBytes
	return s
}
