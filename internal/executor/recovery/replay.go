package recovery

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/ingest"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	replayName = "replay"
	// A replay runs about replayBytes of sections in one Work, and then rests restFactor times as long as that took.
	// So it has at most a quarter of a core.
	replayBytes = 1 << 20
	restFactor  = 3
	// pagePause spares the sequencers, when all executors replay at once: each reads about 1,000 slots a second.
	pagePause = 50 * time.Millisecond
	// A replay adds to history once it has runBytes, or has spent runEffort. It saves its state then, if it has
	// spent ten times what that costs since it last did.
	runBytes  = 1 << 20
	runEffort = 500_000
)

// replay makes the records of old slots again, by running the chain from the log on a second replica. It only writes
// to history: it signs nothing, and its failure does not stop the executor.
type replay struct {
	past    *past
	fetcher *retrieval.Fetcher
	slices  *follower.Pager
	rerun   *rerun // belongs to the Work, while one runs
	done    func(error)

	queue   []*wire.ProvenSlice
	wants   []*retrieval.Want
	stopped bool
}

// startReplay runs the chain up to a root that is known to be right. done is its last event.
func startReplay(
	p *past, o replica.Origin, versions replica.Program, f *retrieval.Fetcher, until history.Mark, done func(error),
) *replay {
	cfg := p.cfg
	cfg.Network = cfg.Network.Clone()
	r := &replay{
		past: p, fetcher: f, done: done, slices: follower.NewPager(p.cfg, cfg.Self.Chain, 0, 0),
		rerun: &rerun{cfg: cfg, versions: versions, store: p.store, until: until},
	}
	r.work(func() error { return r.rerun.load(o) }, func() {
		r.slices = follower.NewPager(p.cfg, cfg.Self.Chain, r.rerun.Last.Slot, until.Slot)
		r.next()
	})
	return r
}

// stop ends a replay that is no longer needed.
func (r *replay) stop() {
	if r.stopped {
		return
	}
	r.stopped = true
	for _, w := range r.wants {
		w.Cancel()
	}
	if r.slices.Cancel() || len(r.wants) > 0 {
		r.end(nil)
	}
}

func (r *replay) end(err error) {
	r.stopped = true
	r.past.cfg.Work(func() {
		if err == nil {
			r.past.note(r.past.cfg.FS.RemoveAll(r.rerun.dir()))
		}
	}, func() { r.done(err) })
}

func (r *replay) work(work func() error, then func()) {
	env := r.past.cfg.Env
	began := env.Now()
	var err error
	r.past.room.Work(func() { err = work() }, func() {
		r.past.merge()
		if err != nil {
			r.end(err)
		} else {
			env.After(min(restFactor*env.Now().Sub(began), time.Minute), then)
		}
	})
}

func (r *replay) next() {
	switch env := r.past.cfg.Env; {
	case r.stopped:
		r.end(nil)
	case r.past.lacksRoom():
		env.After(ChoresEvery, r.next)
	case len(r.queue) > 0:
		r.fetch()
	case r.slices.Head() < r.rerun.until.Slot:
		r.slices.Next(func(page []*wire.ProvenSlice) {
			r.queue = page
			env.After(pagePause, r.next)
		})
	default:
		r.work(r.rerun.finish, func() { r.end(nil) })
	}
}

// oldSlot is a slot with its sections, which are nil if they are invalid.
type oldSlot struct {
	resolve.Input
	sections [][]byte
}

// fetch gets the sections of the next queued slots, and runs them.
func (r *replay) fetch() {
	var slots []oldSlot
	missing := 1
	arrived := func() {
		missing--
		if missing == 0 {
			r.wants = nil
			r.work(func() error { return r.rerun.run(slots) }, r.next)
		}
	}
	for bytes := 0; len(r.queue) > 0 && bytes < replayBytes; r.queue = r.queue[1:] {
		var sections [][]byte
		in := ingest.InputOf(r.queue[0], r.past.cfg.Self.Chain, func(batch *wire.OrderedBatch, ref wire.SectionRef) {
			at := len(sections)
			sections = append(sections, nil)
			if r.rerun.cfg.Network.TakesAsEmpty(ref.Chain, r.queue[0].Header.Slot, batch) {
				return
			}
			bytes += int(ref.Length)
			missing++
			of := retrieval.Batch{Slot: r.queue[0].Header.Slot, Root: batch.Root, Coding: batch.Header.Coding}
			r.wants = append(r.wants, r.fetcher.Fetch(of, ref, func(data []byte) {
				sections[at] = data
				arrived()
			}))
		})
		slots = append(slots, oldSlot{in, sections})
	}
	arrived()
}

// rerun is the second replica. Its methods belong in a Work.
type rerun struct {
	*replica.Replica
	Trace *resolve.Trace // or nil

	cfg      node.Config
	versions replica.Program
	store    *history.Store
	until    history.Mark

	// unconfirmed is not in history yet. A record goes there only once a report in the log has matched it, or the root
	// at until, so that a program whose results have changed adds nothing.
	unconfirmed history.Run
	bytes       int
	addedAt     uint64 // the effort when history was last added to

	series   *checkpoint.Series
	captured *checkpoint.Checkpoint // waits until history has all its records
}

func (r *rerun) dir() string { return r.cfg.FS.PathJoin(r.cfg.Dir, replayName) }

// load goes on where an earlier process had come to, unless a gap lies before that. Otherwise it starts from the newest
// checkpoint before the gap's end that the log names, or from the genesis.
func (r *rerun) load(o replica.Origin) (err error) {
	owner := OwnerOf(r.cfg.Network, r.cfg.Self.Chain)
	r.Replica, r.series, _ = restore(r.cfg, o, r.dir(), owner) // without it, the replay only takes longer
	base := checkpointBefore(r.cfg, r.until.Slot)
	if r.Replica == nil || r.Last.Slot > r.until.Slot || r.Last.Slot <= base.Slot || !r.store.Coverage().Has(base.Slot, r.Last.Slot) {
		if r.Replica, r.series, err = begin(r.cfg, r.dir(), func(pages *state.Folder) (*replica.Replica, error) {
			return shelfOf(r.cfg).loadNamed(o, pages, &base)
		}); err != nil {
			return err
		}
	}
	r.unconfirmed.After = r.Last
	return nil
}

// checkpointBefore returns the newest that the log names, or zero for the genesis.
func checkpointBefore(cfg node.Config, slot wire.Slot) (base wire.Checkpoint) {
	for _, redo := range cfg.Network.Redos(cfg.Self.Chain, 0) {
		if c := redo.Checkpoint; c != nil && c.Slot < slot {
			base = *c
		}
	}
	return base
}

func (r *rerun) run(slots []oldSlot) error {
	for _, s := range slots {
		if err := r.runTimers(s.Slot - 1); err != nil {
			return err
		}
		if err := r.step(s); err != nil {
			return err
		}
	}
	unproven := r.cfg.Network.NewResultsThrough(r.cfg.Self.Chain, r.Chain.Confirmed()) != 0 // by a report that binds only verdicts
	if unproven || (r.bytes < runBytes && r.Effort-r.addedAt < runEffort) {
		return nil
	}
	r.addedAt = r.Effort
	if err := r.confirm(); err != nil {
		return err
	}
	return r.save()
}

func (r *rerun) runTimers(through wire.Slot) (err error) {
	n := r.cfg.Network
	for timer := r.Chain.NextStep(n); timer != 0 && timer <= through && err == nil; timer = r.Chain.NextStep(n) {
		err = r.step(oldSlot{Input: resolve.Input{Slot: timer}})
	}
	return err
}

func (r *rerun) step(s oldSlot) error {
	rules, err := r.versions.Require(r.cfg.Network, r.cfg.Self.Chain, s.Slot)
	if err != nil {
		return err
	}
	rules.Trace = r.Trace
	r.Chain.Configure(rules)
	for i, entries := range ingest.Entries(r.cfg.Network, r.cfg.Self.Chain, s.Slot, rules.App, s.sections) {
		s.Batches[i].Entries = entries
	}
	out, changes, _, err := r.Step(s.Input, 0)
	if err != nil {
		return err
	}
	record, err := r.Commitment.Add(out, changes)
	if record != nil {
		record.Tree = nil
		r.unconfirmed.Records, r.bytes = append(r.unconfirmed.Records, record), r.bytes+recordOverhead+record.Bytes()
	}
	return err
}

// confirm adds to history what the log has vouched for.
func (r *rerun) confirm() error {
	run := r.unconfirmed
	count := slices.IndexFunc(run.Records, func(record *history.Record) bool { return record.Slot > r.Chain.Confirmed() })
	run.Until = r.Commitment.Mark
	switch count {
	case 0:
		return nil
	case -1:
		count = len(run.Records)
	default:
		run.Until = run.Records[count].Before
	}
	rest := slices.Clone(run.Records[count:])
	run.Records = run.Records[:count]
	if _, err := r.store.Add(run); err != nil {
		return err
	}
	r.unconfirmed, r.bytes = history.Run{After: run.Until, Records: rest}, 0
	return nil
}

func (r *rerun) save() (err error) {
	if c := r.captured; c != nil && c.End.Slot <= r.unconfirmed.After.Slot {
		r.captured = nil
		r.series, _, err = r.series.Save(c, false)
		return err
	}
	size := r.State.WalkSize()
	cost := replica.LoadEffort(size.Keys+r.Chain.Stats().IDs, uint64(size.Bytes))
	if r.captured == nil && (r.Effort-r.series.Effort() > 10*cost || r.State.Pressed()) {
		r.captured = wholeCheckpoint(r.Replica, r.series)
	}
	return nil
}

// wholeCheckpoint is for a replica whose slots all have their roots, and that is its series's only one.
func wholeCheckpoint(r *replica.Replica, series *checkpoint.Series) *checkpoint.Checkpoint {
	c := &checkpoint.Checkpoint{End: r.Commitment.Mark, IDs: r.Chain.IDs(), Replaces: true, Head: checkpoint.Head{
		Chain: r.Chain.Snapshot(), Link: r.Commitment.Link, ForgetIDs: r.ForgetIDs, Effort: r.Effort,
	}}
	c.End.Slot, c.Flush, c.SweepThrough = r.Last.Slot, r.State.Flush(), series.PagesBatch()
	c.Walk, _ = r.State.Walk(new(state.Cursor), math.MaxInt)
	return c
}

var errOtherPast = errors.New("this program does not run the chain's past as it was run")

func (r *rerun) finish() (err error) {
	if err = r.runTimers(r.until.Slot); err == nil && r.Commitment.Mark.Root != r.until.Root {
		err = fmt.Errorf("%w: slot %d has the root %s", errOtherPast, r.until.Slot, r.until.Root)
	}
	r.unconfirmed.Until = r.until
	if err == nil {
		_, err = r.store.Add(r.unconfirmed)
	}
	return err
}
