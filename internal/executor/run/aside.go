package run

import (
	"cmp"
	"math"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// largeSlot is how many entries take about 2 ms, against which two further turns and a wakeup count for little.
	largeSlot, largeEVMSlot = 320, 24
	entryCost               = 6 * time.Microsecond
	// freeEvery is how long large slots follow one another before a turn is left free, which keeps the calls waiting for some milliseconds.
	freeEvery = 50 * time.Millisecond
)

// aside is a large slot, or any of a state on disk, that runs beside the events. Links, checks, roots and reads then go on meanwhile, and only the
// calls themselves limit the chain. The slot stays in the queue until it has run.
type aside struct {
	running bool
	// justEnded keeps the next slot back for one turn, in which all that needs the replica gets it.
	justEnded bool
	freed     time.Time // when the last such turn was
	waiting   []func()
	unhashed  *series // that has run, and whose last slot is being hashed beside the one that is running
	err       error   // of ending such a one
}

// Summary is what can be known of the replica after the slot Ran, even while the runner is Busy.
type Summary struct {
	Time      wire.Time
	Confirmed wire.Slot
	// Unresolved says that provisional state may differ from final state.
	Unresolved bool
	Migrating  bool
	// KeysInMemory is zero for a state on disk.
	KeysInMemory int
	Effort       uint64
	// DefaultStateLimit is as in resolve.Chain.
	DefaultStateLimit uint64
}

// Summary describes the replica.
func (r *Runner) Summary() Summary { return r.summary }

func summaryOf(on *replica.Replica) Summary {
	chain := on.Chain
	s := Summary{
		Time: chain.Time(), Confirmed: chain.Confirmed(), Unresolved: chain.Unresolved(), Migrating: chain.Migrating(),
		Effort: on.Effort, DefaultStateLimit: chain.DefaultStateLimit(),
	}
	if !on.State.OnDisk() {
		s.KeysInMemory = on.State.Size().Keys
	}
	return s
}

// Busy reports whether a slot is running beside the events. Nothing else may use the replica then.
func (r *Runner) Busy() bool { return r.aside.running }

// WhenFree runs an event as soon as the runner is not Busy.
func (r *Runner) WhenFree(event func()) {
	if r.Busy() {
		r.aside.waiting = append(r.aside.waiting, event)
	} else {
		event()
	}
}

func entriesOf(in *resolve.Input) (count int) {
	for i := range in.Batches {
		count += len(in.Batches[i].Entries)
	}
	return count
}

func (r *Runner) isLarge(in *resolve.Input) bool {
	if r.cfg.Speculator.Expects(entriesOf(in)) >= largeSlot*entryCost {
		return true
	}
	calls, large := entriesOf(in), largeSlot
	for i := range in.Reports { // a verdict may give a leg its turn, or make many calls final
		calls += len(in.Reports[i].Verdicts)
	}
	if r.cfg.Network.RunsEVM(r.cfg.Self.Chain) {
		large = largeEVMSlot
	}
	return calls >= cmp.Or(r.cfg.LargeSlot, large)
}

// LargeNext reports whether the oldest queued slot has yet to begin, and would run beside the events.
func (r *Runner) LargeNext() bool {
	next := r.queue.Next()
	return next != nil && !r.Busy() && r.isLarge(next)
}

// OnDisk reports whether the state is. No event may then run a call or compute a root.
func (r *Runner) OnDisk() bool { return r.replica.State.OnDisk() }

// Pressed is that of the state.
func (r *Runner) Pressed() bool { return r.replica.State.Pressed() }

// compute runs work that uses the state or its tree.
func (r *Runner) compute(cost time.Duration, work, done func()) {
	if r.OnDisk() {
		r.cfg.Work(work, done)
	} else {
		r.cfg.Compute(cost, work, done)
	}
}

// series is queued slots that run in one Work, with the timers before each. So a replica that is behind catches up however long a
// Work takes to begin.
type series struct {
	queued []queuedSlot
	cost   time.Duration
	until  wire.Slot // no later slot may run
	time   wire.Time // of the last delivered slot that has run
	// handsOn says that a further series may follow at once, with no turn left free, so that this one need not wait for its last hashing.
	handsOn bool
	more    bool // a later slot is queued too

	ran     []*Slot
	passed  int // of the queued ones
	after   Summary
	hashing func() // of the last slot, if that is left to do
	err     error
}

type queuedSlot struct {
	resolve.Input
	bytes        int
	ready, large bool
}

// nextSeries takes as many of the queued slots as may run in a turn, past those that have run. The last may not be ready.
func (r *Runner) nextSeries(passed int, last wire.Time) *series {
	s := &series{until: math.MaxUint64, time: last}
	if r.OwesJournal() { // which is compared with the state after that slot
		s.until = r.journal.Earlier()
	}
	for i, ready := passed, true; ready && r.queue.At(i) != nil; i++ {
		in, bytes := r.queue.At(i), 0
		rules, err := r.program.Require(r.cfg.Network, r.cfg.Self.Chain, in.Slot)
		if ready = err == nil; ready {
			bytes, ready = r.queue.Fill(i, rules.App)
		}
		more := time.Duration(entriesOf(in))*entryCost + r.cfg.Speculator.Expects(entriesOf(in))
		if i > passed && s.cost+more > turnTime {
			break
		}
		s.queued, s.cost = append(s.queued, queuedSlot{*in, bytes, ready, ready && r.isLarge(in)}), s.cost+more
	}
	s.handsOn, s.more = r.mayHandOn(s.cost), r.queue.At(passed+len(s.queued)) != nil
	return s
}

// mayHandOn holds while nothing else waits for the replica, and its next free turn is not due by the end of a series.
func (r *Runner) mayHandOn(cost time.Duration) bool {
	return len(r.aside.waiting) == 0 && r.cfg.Now().Add(cost).Sub(r.aside.freed).Abs() < freeEvery &&
		!r.OnDisk() && !r.OwesJournal() && r.roots.backlog < maxBacklog/2
}

// run leaves a missing version to the events.
func (s *series) run(on *replica.Replica, cfg *node.Config, program replica.Program) {
	if s.runSlots(on, cfg, program); s.err != nil || !s.handsOn || s.hashing == nil {
		s.hashing = nil
		on.Chain.AwaitSeal()
	}
	s.after = summaryOf(on)
}

func (s *series) runSlots(on *replica.Replica, cfg *node.Config, program replica.Program) {
	for effort := on.Effort; s.passed < len(s.queued) && on.Effort-effort <= turnEffort; {
		next := &s.queued[s.passed]
		slot, steps := nextStep(on, cfg.Network, &next.Input)
		rules, err := program.Require(cfg.Network, cfg.Self.Chain, slot)
		if err != nil || slot > s.until || (slot == next.Slot && !next.ready) {
			return
		}
		on.Chain.Configure(rules)
		ran, in, bytes := &Slot{bounds: bounds{s.time, next.Time}}, resolve.Input{Slot: slot}, 0
		var offer resolve.Offer
		if slot == next.Slot {
			if ran.earliest, in, bytes = next.Time, next.Input, next.bytes; next.large && s.isFollowed() {
				offer = s.keepHashing
			}
		}
		if steps {
			if s.hashing != nil {
				defer parallel.Offer(s.hashing)()
				s.hashing = nil
			}
			if s.err = ran.run(cfg, on, in, bytes, offer); s.err != nil {
				return
			}
			s.ran = append(s.ran, ran)
		}
		if slot == next.Slot {
			s.passed, s.time = s.passed+1, next.Time
		}
	}
}

// isFollowed reports whether another slot is likely to run at once after the next.
func (s *series) isFollowed() bool {
	if later := s.queued[s.passed+1:]; len(later) > 0 {
		return later[0].ready || s.handsOn
	}
	return s.more && s.handsOn
}

// keepHashing is a resolve.Offer. The hashing begins with the next slot, in this series or beside the next one.
func (s *series) keepHashing(hashing func()) (finish func()) {
	s.hashing = sync.OnceFunc(hashing)
	return s.hashing
}

// runAside begins with the oldest queued slot, or a timer before it.
func (r *Runner) runAside() {
	r.aside.running = true
	r.runSeries(r.nextSeries(0, r.time))
}

func (r *Runner) runSeries(s *series) {
	on, began, thread := r.replica, r.cfg.Now(), r.cfg.CallThread
	if s.cost < largeSlot*entryCost { // the two further wakeups would cost more than cold caches
		thread = nil
	}
	work := func() { thread.Run(func() { s.run(on, &r.cfg, r.program) }) }
	done := func() {
		r.metrics.asideSeconds.Add(max(r.cfg.Now().Sub(began), 0).Seconds())
		if r.endHashed(r.aside.unhashed) && s.hashing != nil { // this series has waited for that hashing
			r.handOn(s)
		} else {
			r.endAside(s)
		}
	}
	if r.aside.unhashed != nil { // however little it costs, it may have to wait for that
		r.cfg.Work(work, done)
	} else {
		r.compute(s.cost, work, done)
	}
}

// handOn has a series' last slot hashed beside the next series. The runner stays Busy, and tells nothing of those slots until then.
func (r *Runner) handOn(s *series) {
	r.aside.unhashed = s
	r.runSeries(r.nextSeries(s.passed, s.time))
	r.cfg.Work(s.hashing, func() { r.endHashed(s) })
}

// endHashed ends the series that was handed on, unless that has been done. It reports whether the runner may go on.
func (r *Runner) endHashed(s *series) bool {
	if s != nil && s == r.aside.unhashed {
		r.aside.unhashed = nil
		if r.aside.err = r.endSeries(s); r.aside.err != nil {
			r.cfg.Stop(r.aside.err)
		}
	}
	return r.aside.err == nil
}

func (r *Runner) endAside(s *series) {
	waiting, err := r.aside.waiting, r.aside.err
	if r.aside = (aside{freed: r.aside.freed}); err == nil {
		err = r.endSeries(s)
	}
	if err != nil {
		r.cfg.Stop(err)
		return
	}
	r.observe()
	for _, event := range waiting {
		event()
	}
	if now := r.cfg.Now(); r.queue.Next() != nil && now.Sub(r.aside.freed).Abs() < freeEvery {
		r.goOn(now)
	}
	if !r.Busy() {
		r.aside.justEnded, r.aside.freed = true, r.cfg.Now()
	}
}

func (r *Runner) endSeries(s *series) (err error) {
	if s.err != nil {
		return explained(s.err)
	}
	for i := 0; i < len(s.ran) && err == nil; i++ {
		err = r.stepped(s.ran[i], s.after)
	}
	for i := 0; i < s.passed && err == nil; i++ {
		err = r.moveTo(s.queued[i].Slot)
		r.pop()
	}
	return err
}
