package run

import (
	"cmp"
	"math"
	"time"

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
}

// Summary is what can be known of the replica after the slot Ran, even while the runner is Busy.
type Summary struct {
	Time      wire.Time
	Confirmed wire.Slot
	// Unresolved says that provisional state may differ from final state.
	Unresolved bool
	// KeysInMemory is zero for a state on disk.
	KeysInMemory int
	Effort       uint64
	// DefaultStateLimit is as in resolve.Chain.
	DefaultStateLimit uint64
}

// Summary describes the replica.
func (r *Runner) Summary() Summary { return r.summary }

func (r *Runner) summarize() {
	chain := r.replica.Chain
	r.summary = Summary{
		Time: chain.Time(), Confirmed: chain.Confirmed(), Unresolved: chain.Unresolved(),
		Effort: r.replica.Effort, DefaultStateLimit: chain.DefaultStateLimit(),
	}
	if !r.OnDisk() {
		r.summary.KeysInMemory = r.replica.State.Size().Keys
	}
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
	until  wire.Slot // no later slot may run
	time   wire.Time // of the last delivered slot that has run

	ran    []*Slot
	passed int // of the queued ones
	err    error
}

type queuedSlot struct {
	resolve.Input
	bytes int
	ready bool
}

// nextSeries takes as many of the oldest queued slots as may run in a turn. The last may not be ready.
func (r *Runner) nextSeries() (s *series, cost time.Duration) {
	s = &series{until: math.MaxUint64, time: r.time}
	if r.OwesJournal() { // which is compared with the state after that slot
		s.until = r.journal.Earlier()
	}
	for i, ready := 0, true; ready && r.queue.At(i) != nil; i++ {
		in, bytes := r.queue.At(i), 0
		rules, err := r.program.Require(r.cfg.Network, r.cfg.Self.Chain, in.Slot)
		if ready = err == nil; ready {
			bytes, ready = r.queue.Fill(i, rules.App)
		}
		more := time.Duration(entriesOf(in))*entryCost + r.cfg.Speculator.Expects(entriesOf(in))
		if i > 0 && cost+more > turnTime {
			break
		}
		s.queued, cost = append(s.queued, queuedSlot{*in, bytes, ready}), cost+more
	}
	return s, cost
}

// run leaves a missing version to the events. Each slot but the last is hashed beside the next. nextSeries has bounded the entries,
// so only the effort beyond theirs ends it early.
func (s *series) run(on *replica.Replica, cfg *node.Config, program replica.Program) {
	defer on.Chain.AwaitSeal()
	for mostEffort := on.Effort + turnEffort; s.passed < len(s.queued) && on.Effort <= mostEffort; {
		next := &s.queued[s.passed]
		slot, steps := nextStep(on, cfg.Network, &next.Input)
		rules, err := program.Require(cfg.Network, cfg.Self.Chain, slot)
		if err != nil || slot > s.until || (slot == next.Slot && !next.ready) {
			return
		}
		on.Chain.Configure(rules)
		ran, in, bytes := &Slot{bounds: bounds{s.time, next.Time}}, resolve.Input{Slot: slot}, 0
		if slot == next.Slot {
			ran.earliest, in, bytes = next.Time, next.Input, next.bytes
		}
		if steps {
			if s.err = ran.run(cfg, on, in, bytes, s.passed+1 < len(s.queued) && s.queued[s.passed+1].ready); s.err != nil {
				return
			}
			s.ran, mostEffort = append(s.ran, ran), mostEffort+replica.EntriesEffort(entriesOf(&in))
		}
		if slot == next.Slot {
			s.passed, s.time = s.passed+1, next.Time
		}
	}
}

// runAside begins with the oldest queued slot, or a timer before it.
func (r *Runner) runAside() {
	on, began := r.replica, r.cfg.Now()
	s, cost := r.nextSeries()
	r.aside.running = true
	thread := r.cfg.CallThread
	if cost < largeSlot*entryCost { // the two further wakeups would cost more than cold caches
		thread = nil
	}
	r.compute(cost, func() { thread.Run(func() { s.run(on, &r.cfg, r.program) }) }, func() {
		r.metrics.asideSeconds.Add(max(r.cfg.Now().Sub(began), 0).Seconds())
		waiting := r.aside.waiting
		r.aside = aside{freed: r.aside.freed}
		if err := r.endSeries(s); err != nil {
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
	})
}

func (r *Runner) endSeries(s *series) (err error) {
	if s.err != nil {
		return explained(s.err)
	}
	for i := 0; i < len(s.ran) && err == nil; i++ {
		err = r.stepped(s.ran[i])
	}
	for i := 0; i < s.passed && err == nil; i++ {
		err = r.moveTo(s.queued[i].Slot)
		r.pop()
	}
	return err
}
