// Package follower reads one topic of the log from the sequencers, for gateways, storage nodes and executors.
//
// It delivers every non-empty slice exactly once and in order, and each only after checking its proof. The Prev
// links prove that none was missed. It listens to one sequencer at a time, and moves to the next when that one
// lies, keeps it behind, is skipped as a leader, or stays silent while something is due. It prefers those that are near.
//
// Before it delivers a slice, it teaches the node's Network the registry that the slice's header commits to. The
// amendments come along with the first slice that needs them. It stops the node if the sequencers turn out to have a
// second log (continuity.go).
package follower

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// minPatience is the shortest silence that costs a sequencer its follower. The patience grows with each
	// move, and shrinks again while slices arrive, so it settles above the link's round trip.
	minPatience = 40 * time.Millisecond
	maxPatience = 500 * time.Millisecond
	// It also grows by patientStretches times the slots' stretch. Busy sequencers deliver unevenly, and each follower that
	// moves for that reason gives them more to send.
	patientStretches = 4
	// probeEvery is how long a follower stays without news before it asks for the newest slot.
	// A chain has many followers, most of them idle, and they have other signs of what is due.
	probeEvery, probeChainEvery = time.Second, 3 * time.Second
	// idlePatience covers the pause between the slots of an idle network.
	idlePatience = 600 * time.Millisecond
	// staleAfter is how far a sequencer's slots may fall further behind the clock before another is tried.
	staleAfter = 250 * time.Millisecond
	// A sequencer whose slots are older than behindAfter has to gain on the clock, by half of each gainWithin.
	// Otherwise a liar could keep a follower as far behind as it found it.
	behindAfter = 500 * time.Millisecond
	gainWithin  = time.Second
	// renewEvery keeps a subscription from lapsing, even if one renewal is lost.
	renewEvery = 2 * time.Second
	// A timer that is further off than farOff is left early, since more slices are likely to come before it fires.
	farOff = 400 * time.Millisecond
)

// Options say what to follow.
type Options struct {
	Topic wire.ChainID
	After wire.Slot // the caller has everything up to this slot
	Mark  Mark      // of After, if the caller has it
	// Remedy tells the operator what the node needs in order to follow a second log.
	Remedy string
	// EverySlot asks for news of each slot, also if its slice is empty.
	EverySlot bool
	// Signed has each slice's signatures checked, so that they can be passed on. Otherwise MACs stand in for them.
	Signed bool
	// Deliver takes slices by ascending slot. Every slot that it skips had an empty slice.
	Deliver func(*wire.ProvenSlice)
	// Unsupplied, if set, is called in place of a warning when later slots are proven, and the next have not come for a long time.
	Unsupplied func()
	// Show takes hints, after SetAhead: the slices of consecutive proposed blocks past Head, empty ones included, and
	// none with an amendment. Drop withdraws those past a slot, before the hint or delivery that contradicts them. So a
	// delivery confirms every hint up to its slot that still stands.
	Show func(*wire.ProposedSlice)
	Drop func(after wire.Slot)
}

// Follower is a part of a core.
type Follower struct {
	nearness
	hints
	continuity
	verified verified
	gathered gathered
	cfg      node.Config
	opts     Options
	pairs    *sig.Pairs
	source   int
	head     wire.Slot
	time     wire.Time
	view     wire.View // of head
	trainEnd wire.View // the last of its train
	arrived  time.Time // when head came
	pace     wire.Pace // as the source has said
	// reportLag is how many slots the last reports for the chain have missed, up to those that a prompt one may.
	reportLag wire.Slot

	row      wire.Slot      // how many of the last deliveries have each been of the next slot
	voters   wire.MemberSet // who finalized the last slot, and have not been left since
	repeats  repeats
	shunned  shunning
	absences absences
	left     left
	currency currency
	wait     wait

	wake      wire.Slot // wanted by the caller
	expecting bool
	lazy      bool
	paused    bool
	dropped   bool // a slice arrived while paused
	gapAt     wire.Slot

	unacked  int
	renewed  time.Time
	heard    time.Time // the last progress or move, or the start of a wait
	probed   bool
	patience time.Duration
	leastAge time.Duration // of the slots that this source has delivered
	pacedAt  time.Time     // when its gain was last judged, or zero
	pacedAge time.Duration // of the slot that it delivered then
	timer    node.Timer
	timerAt  time.Time
}

// New starts following. The replicas of a chain begin with different sequencers.
func New(cfg node.Config, opts Options) *Follower {
	f := &Follower{cfg: cfg, opts: opts, pairs: cfg.Network.Sequencers().Meet(sig.NewPairs(cfg.Key)), head: opts.After, patience: minPatience}
	f.left = left{}
	if opts.Mark.Slot == opts.After {
		f.mark = opts.Mark
	}
	seat := cfg.Self
	if cfg.Commons != nil { // the seats of one process then get a slot in one piece
		seat, _ = cfg.Network.Seat(cfg.Key.Public())
	}
	f.source = (3*int(seat.Chain) + int(seat.Index)) % cfg.Network.Sequencers().Size()
	f.subscribe()
	return f
}

// Head is the last slot delivered.
func (f *Follower) Head() wire.Slot { return f.head }

// Time is the time of Head, or zero before the first delivery.
func (f *Follower) Time() wire.Time { return f.time }

// Source is the sequencer being listened to, and so the one most likely to be alive.
func (f *Follower) Source() wire.NodeID { return f.sequencer(f.source) }

// Wake asks for the delivery of some slot at or past this one. Only the earliest wish is kept, so a caller with
// several repeats the next after each delivery.
func (f *Follower) Wake(slot wire.Slot) {
	if slot <= f.head || (f.wake > f.head && f.wake <= slot) {
		return
	}
	f.wake = slot
	f.renew(false)
}

// Expect says whether a delivery is due within a few slots, so that a longer silence is the sequencer's fault.
func (f *Follower) Expect(due bool) {
	due = due && !f.lazy
	if due && !f.expecting {
		f.heard = f.cfg.Now()
	}
	f.expecting = due
	f.arm()
}

// SetLazy says whether slices may wait for the node's next turn, for up to its node.LazyDelay. A lazy follower expects
// nothing, so it takes up to two seconds to leave a silent sequencer.
func (f *Follower) SetLazy(lazy bool) {
	if lazy != f.lazy {
		f.lazy, f.expecting = lazy, false
		f.renew(false)
		f.arm()
	}
}

// Doubt says that someone expects a slice that has not come. After a silence, it is asked for at once: an idle
// follower that lost it would otherwise hear nothing until its next probe, by when a bundle has timed out.
func (f *Follower) Doubt() {
	if now := f.cfg.Now(); !f.paused && !f.probed && now.Sub(f.heard) >= f.patience {
		f.heard, f.probed = now, true
		f.renew(false)
		f.arm()
	}
}

// Pause stops or resumes deliveries, for a caller that has enough work queued. Up to wire.FollowWindow slices
// that are on their way still arrive.
func (f *Follower) Pause(paused bool) {
	if paused == f.paused {
		return
	}
	if f.paused = paused; !paused {
		f.heard = f.cfg.Now()
		f.renew(f.dropped)
		f.dropped = false
	}
}

// Skip continues after a later slot, for a caller that got its state from elsewhere.
func (f *Follower) Skip(after wire.Slot) {
	f.withdraw(0)
	f.endDoubt()
	f.head, f.time, f.mark, f.currency = after, 0, Mark{}, currency{}
	f.subscribe()
}

// Receive takes a ProvenSlice message from any node.
func (f *Follower) Receive(from wire.NodeID, p *wire.ProvenSlice) {
	if from.Role != wire.RoleSequencer || p.Topic != f.opts.Topic {
		return
	}
	if !f.gathers(from, p) {
		f.takeGathered()
		f.take(from, p)
	}
}

func (f *Follower) take(from wire.NodeID, p *wire.ProvenSlice) {
	switch {
	case f.stopsAt(p):
	case p.Header.Slot <= f.head:
		if f.cfg.Now().Sub(f.time.Std()) > farBehind {
			if f.repeats.note(); f.repeats.staying(f.cfg.Now()) { // the link is full of these, so the source is not silent
				f.heard = f.cfg.Now()
			}
		}
	case f.paused && f.unacked >= wire.FollowWindow:
		f.dropped = true
	case p.Slice.Prev > f.head ||
		p.Header.Registry.Changes > f.cfg.Network.Registry().Changes+uint32(len(p.Amendments)):
		if from == f.Source() && f.gapAt != f.head+1 {
			f.gapAt = f.head + 1
			f.renew(true)
		}
	default:
		f.verify(from, p)
	}
}

func (f *Follower) verify(from wire.NodeID, p *wire.ProvenSlice) {
	switch err := p.Teach(f.cfg.Network); {
	case errors.Is(err, wire.ErrNewerRules):
		f.cfg.Stop(err)
	case err == nil && f.suffices(p) && f.proven(p):
		if !f.stopsAt(p) { // it may have needed the amendments to be proven
			f.accept(from, p)
		}
	case from == f.Source():
		f.move()
	}
}

func (f *Follower) accept(from wire.NodeID, p *wire.ProvenSlice) {
	now, wasProbed := f.cfg.Now(), f.probed
	params, gap := f.cfg.Network.Params, p.Header.Time.Std().Sub(f.time.Std())/time.Duration(p.Header.Slot-f.head)
	if f.expecting && f.wake > p.Header.Slot && gap > wire.IdleInterval*3/4 {
		f.cfg.Send(&wire.Hurry{}, f.cfg.Network.Sequencers().Nodes...)
	}
	f.link(p, now)
	f.settleHints(&p.Header)
	if f.row++; p.Header.Slot != f.head+1 {
		f.row = 0
	}
	f.head, f.time, f.heard, f.probed = p.Header.Slot, p.Header.Time, now, false
	f.noteReportLag(p)
	least := minPatience
	if !f.Wide() { // far apart, slots are never stretched
		least += patientStretches * f.Stretch()
		least += time.Duration(f.reportLag) * params.SlotInterval() // verdicts take as long
	}
	f.patience = max(f.patience-f.patience/16, least)
	lastView := f.view
	f.view, f.arrived, f.trainEnd = p.Header.View, now, p.Header.View+wire.View(len(p.Finality.Descendants))
	f.noteVoters(&p.Finality)
	f.unacked++
	f.settleRivalry(from)
	if from != f.Source() { // it has missed an Unfollow, and its slices would hide that the source is dead
		f.cfg.Send(&wire.Unfollow{}, from)
	}
	age := now.Sub(f.time.Std())
	f.leastAge = min(f.leastAge, age)
	f.currency.note(now, age, Lately(params))
	if age < behindAfter {
		f.repeats = repeats{}
	}
	if from != f.Source() && age > farBehind {
		f.repeats.stillArriving(now)
	}
	staying := f.repeats.staying(now)
	f.opts.Deliver(p)
	f.arm()
	switch {
	case f.paused:
		f.leastAge, f.pacedAt = unknownAge, time.Time{} // the delay is the caller's own
	case !staying && (age-f.leastAge > staleAfter+2*f.reach || !f.gains(now, age) || f.drops > mostDropCost):
		f.move()
	case age < behindAfter && f.shuns(lastView, p.Header.View, now):
	case age < behindAfter && f.leavesSlow(&p.Finality):
	case age < behindAfter && f.joinsNeighbours(from, now):
	case f.goesNearer(now):
	case f.unacked >= wire.FollowWindow/2 || now.Sub(f.renewed) >= renewEvery:
		f.renew(false)
	case wasProbed && f.wake > f.head: // the probe took the place of the caller's wish
		f.renew(false)
	}
}

func (f *Follower) noteReportLag(p *wire.ProvenSlice) {
	if f.opts.Topic == wire.Overview {
		return
	}
	var behind wire.Slot
	for i := range p.Slice.Reports {
		if r := &p.Slice.Reports[i]; !r.Cast() {
			behind = max(behind, min(p.Header.Slot-r.Slot, ledger.ReportSlots))
			f.reportLag = behind - 1
		}
	}
}

// gains reports whether the source keeps the follower up to date, or is bringing it there quickly.
func (f *Follower) gains(now time.Time, age time.Duration) bool {
	since, behind := now.Sub(f.pacedAt), age > behindAfter+3*f.reach && !f.pacedAt.IsZero()
	if behind && since < gainWithin {
		return true
	}
	gained := f.pacedAge - age
	f.pacedAt, f.pacedAge = now, age
	return !behind || gained >= since/2
}

const unknownAge = time.Duration(1 << 62)

// abandon replaces a source that is at fault.
func (f *Follower) abandon() {
	f.leave()
	f.left[f.source] = f.cfg.Now()
	f.source = f.neighbourly(f.nextSource(), f.cfg.Now())
}

func (f *Follower) move() {
	f.repeats.moved(f.cfg.Now())
	f.abandon()
	f.patience = min(f.patience+f.patience/2, maxPatience)
	f.subscribe()
}

func (f *Follower) noteVoters(proof *wire.Finality) {
	f.voters = wire.MemberSet{}
	for _, vote := range proof.Votes {
		f.voters.Add(vote.Index)
	}
}

// nextSource prefers the last slot's voters, which were alive a moment ago. A random choice keeps the replicas of a
// chain from gathering on one sequencer.
func (f *Follower) nextSource() int {
	size, others := f.cfg.Network.Sequencers().Size(), wire.MemberSet{}
	var choices []int
	for voter := range f.voters.All() {
		if int(voter) != f.source && int(voter) < size {
			choices = append(choices, int(voter))
			others.Add(voter)
		}
	}
	if f.voters = others; len(choices) > 0 {
		return choices[f.cfg.Rand().IntN(len(choices))]
	}
	return (f.source + 1 + f.cfg.Rand().IntN(max(size-1, 1))) % size
}

func (f *Follower) subscribe() {
	f.heard, f.probed, f.leastAge, f.gapAt = f.cfg.Now(), true, unknownAge, 0
	f.pacedAt, f.drops = time.Time{}, 0
	f.renew(true)
	f.arm()
}

func (f *Follower) renew(restart bool) {
	if f.paused {
		f.dropped = f.dropped || restart
		return
	}
	wake := f.wake
	if f.probed {
		wake = f.head + 1
	}
	if f.unacked, f.renewed = 0, f.cfg.Now(); restart {
		f.pace = wire.Pace{} // a new subscription is told any other
	}
	f.cfg.Send(&wire.Follow{
		Topic: f.opts.Topic, After: f.head, Restart: restart, Wake: wake, EverySlot: f.opts.EverySlot,
		Lazy: f.lazy, Ahead: f.ahead, Changes: f.cfg.Network.Registry().Changes,
	}, f.Source())
}

// due is when the present silence calls for a probe or, after one, for a move.
func (f *Follower) due() time.Time {
	switch {
	case f.expecting && f.probed:
		return f.heard.Add(f.patience*3/4 + f.reach + f.repeats.stay()/4)
	case f.expecting && len(f.shown) > 0: // a block that is shown waits for the rest of its train
		return f.heard.Add(f.patience*3/4 + f.reach/2 + f.Interval())
	case f.expecting:
		return f.heard.Add(f.patience*3/4 + f.reach/2)
	case f.probed:
		return f.heard.Add(idlePatience + f.reach + f.repeats.stay()/4)
	default:
		return f.heard.Add(f.probePause())
	}
}

func (f *Follower) probePause() time.Duration {
	if f.opts.Topic != wire.Overview && !f.lazy {
		return probeChainEvery
	}
	return probeEvery
}

// arm keeps one timer that fires no later than due. It is moved before it fires in vain, which would cost a wakeup.
func (f *Follower) arm() {
	due, now := f.due(), f.cfg.Now()
	if f.timer != nil {
		if due.Equal(f.timerAt) || (due.After(f.timerAt) && f.timerAt.Sub(now) > farOff) {
			return
		}
		f.timer.Cancel()
	}
	f.timerAt, f.timer = due, f.cfg.After(due.Sub(now), f.check)
}

// getsEverySlot reports whether a silence is the source's or the log's. A topic that has work in only some slots has a few of those in a row
// by chance, and its next may be some slots away.
func (f *Follower) getsEverySlot() bool {
	return f.row > 0 && (f.opts.EverySlot || f.row >= f.cfg.Network.Params.Heartbeat)
}

func (f *Follower) check() {
	f.timer = nil
	switch now := f.cfg.Now(); {
	case f.paused:
		f.heard = now
	case now.Before(f.due()):
	case f.probed:
		f.hedge()
		f.askNewest()
	case f.expecting && f.getsEverySlot() && !f.Wide() && !f.repeats.staying(now) && !f.servesNeighbours(now): // a probe of a dead source would double the wait
		f.rival = &rival{f.source, f.leastAge, f.pace}
		f.move()
	default:
		f.heard, f.probed = now, true
		f.renew(false)
	}
	f.arm()
}
