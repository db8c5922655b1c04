package run

import (
	"cmp"
	"time"

	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

const (
	// largeSlot is how many entries take about 2 ms, against which two further turns and a wakeup count for little.
	largeSlot, largeEVMSlot = 320, 24
	entryCost               = 6 * time.Microsecond
)

// aside is a large slot, or any of a state on disk, that runs beside the events. Links, checks, roots and reads then go on meanwhile, and only the
// calls themselves limit the chain. The slot stays in the queue until it has run.
type aside struct {
	running bool
	// justEnded keeps the next slot back for one turn, in which all that needs the replica gets it.
	justEnded bool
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
	if r.cfg.Network.RunsEVM(r.cfg.Self.Chain) { // where a verdict may give a costly leg its turn
		calls := entriesOf(in)
		for i := range in.Reports {
			calls += len(in.Reports[i].Verdicts)
		}
		return calls >= cmp.Or(r.cfg.LargeSlot, largeEVMSlot)
	}
	return entriesOf(in) >= cmp.Or(r.cfg.LargeSlot, largeSlot)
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

// stepAside steps the oldest queued slot, or a timer before it.
func (r *Runner) stepAside(in resolve.Input, bytes int, when bounds) {
	on, s := r.replica, &Slot{bounds: when}
	var err error
	began := r.cfg.Now()
	r.aside.running = true
	cost := time.Duration(entriesOf(&in))*entryCost + r.cfg.Speculator.Expects(entriesOf(&in))
	r.compute(cost, func() { err = s.run(on, in, bytes) }, func() {
		r.metrics.asideSeconds.Add(max(r.cfg.Now().Sub(began), 0).Seconds())
		waiting := r.aside.waiting
		r.aside = aside{justEnded: true}
		if err := r.stepped(in.Slot, s, err); err != nil {
			r.cfg.Stop(err)
			return
		}
		if r.queue.Next().Slot == in.Slot {
			r.pop()
		}
		r.observe()
		for _, event := range waiting {
			event()
		}
	})
}
