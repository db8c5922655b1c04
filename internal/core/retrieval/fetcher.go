// Package retrieval gets sections from the storage nodes, for any core that needs them.
//
// It trusts no node: what it hands over has passed package dispersal's recoding check, or is proven invalid.
package retrieval

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// Each want counts in the window for wantOverhead more than its bytes, which bounds their number.
	wantOverhead = 1 << 10
	// groupBytes ends a group: the wants that go to the same nodes in one message each, or to one Work.
	groupBytes = 512 << 10
	// While the nodes each owe fullRequests answers, wants wait until they fill a group, or for gatherFor. So the slower
	// the answers, the fewer the requests.
	fullRequests, gatherFor = 2, 250 * time.Millisecond
)

// A want that no node could serve rests. After its first promptRests it goes to the front of the queue, since later slots wait
// for it. After growingRests it joins the unserved, of which one group is tried in each longest pause, so that lost
// batches cost little however many they are. Each of those that is served lets two more go.
const promptRests, growingRests = 3, 6

var restPause = timing.Backoff{Least: 10 * time.Millisecond, Most: 500 * time.Millisecond}

// Fetcher is the part of a core that gets sections from the storage nodes. It never gives up on a want, and a want
// that cannot be served does not hold up others. The caller bounds how many wants it has open.
type Fetcher struct {
	cfg      node.Config
	seats    int                 // of storage that sources covers
	sources  map[uint8]sources   // by storage group
	packed   map[uint8]wire.Slot // the same: up to where its nodes seem to answer from packs
	requests map[uint64]*request
	next     uint64 // numbers the requests
	turn     int

	nearby    Nearby    // or nil
	elsewhere Elsewhere // nil unless it stands in for storage; flight then counts groups

	waiting  []*Want // for room, oldest first
	unserved []*Want // in the order of their next tries
	retryDue bool
	touched  []*Want // in flight, and changed since the last step
	flight   int
	stepDue  bool
	gather   node.Timer // set while wants wait for more to join them
	gathered bool       // they have waited long enough
	window   window     // zero until the first step
	paused   bool
	fetched  uint64

	flightBytes, waitingWants prometheus.Gauge
	fetchedBytes              prometheus.Counter
	setbacks                  *prometheus.CounterVec
}

// Batch names one that the log has ordered.
type Batch struct {
	Slot   wire.Slot
	Root   sig.Hash
	Coding wire.Coding
}

// Want is a section being fetched.
type Want struct {
	fetcher    *Fetcher
	slot       wire.Slot
	batch      sig.Hash
	coding     wire.Coding
	ref        wire.SectionRef
	done       func(data []byte, hold []wire.IndexedShard) // nil once the want has ended
	rests      int
	everyShard bool
	ownShard   bool     // it is for the shards that this node should hold
	attempt    *attempt // nil unless in flight
}

// attempt is one pass of a want over the storage nodes.
type attempt struct {
	began      time.Time
	asked      wire.MemberSet
	given      wire.MemberSet // the nodes whose shards it has had
	needed     int            // shards for the next try, which is more than the coding needs if bare ones have failed
	awaited    int            // shards, in the answers that are relied on
	spare      int            // how many more than needed to ask, after a silence
	shards     []wire.IndexedShard
	from       []*source // who sent each shard; nil once it is known to be sound
	touched    bool
	rebuilding bool
	resting    bool
}

// NewFetcher returns a fetcher. A core has at most one, and passes it every wire.Shards.
func NewFetcher(cfg node.Config) *Fetcher { return newFetcher(cfg, cfg.Self.Role.String()) }

// Nearby is how a storage node reads what it holds itself, and who else is cheap to ask.
type Nearby interface {
	// AskOwn calls answer as a later event.
	AskOwn(ask *wire.AskShards, answer func(*wire.Shards))
	// IsNear takes an index in the node's storage group.
	IsNear(member uint8) bool
}

// NewNearbyFetcher returns a storage node's second fetcher, for packs. It asks the node itself and the near ones first.
func NewNearbyFetcher(cfg node.Config, nearby Nearby) *Fetcher {
	f := newFetcher(cfg, "packs")
	f.nearby = nearby
	return f
}

func newFetcher(cfg node.Config, part string) *Fetcher {
	family := metric.Of(cfg.Metrics, part+"_fetch")
	f := &Fetcher{
		cfg: cfg, sources: map[uint8]sources{}, packed: map[uint8]wire.Slot{}, requests: map[uint64]*request{},
		next: cfg.Rand().Uint64() >> 32, turn: cfg.Rand().IntN(wire.MaxMembers),
		flightBytes:  family.Gauge("flight_bytes", "Bytes of the sections being fetched."),
		waitingWants: family.Gauge("waiting", "Sections that wait for their turn to be fetched."),
		fetchedBytes: family.Counter("bytes", "Bytes of the sections fetched from storage nodes."),
		setbacks:     family.CounterBy("cause", "setbacks", "Times that another storage node had to be asked."),
	}
	return f
}

// noteSources adds the storage nodes that are new in the registry.
func (f *Fetcher) noteSources() {
	for nodes := f.cfg.Network.Storage().Nodes; f.seats < len(nodes); f.seats++ {
		if id := nodes[f.seats]; id != f.cfg.Self || f.nearby != nil {
			group, index := f.cfg.Network.Position(id.Index)
			f.sources[group] = append(f.sources[group], &source{id: id, index: index})
		}
	}
}

// Fetch gets a section of a certified batch. done runs as a later event, with the section's bytes, or with nil if
// the section is invalid. Wants start in the order given, but may end in any.
func (f *Fetcher) Fetch(batch Batch, ref wire.SectionRef, done func(section []byte)) *Want {
	return f.want(batch, ref, func(data []byte, _ []wire.IndexedShard) { done(data) })
}

// FetchProven is Fetch for a caller that passes an invalid section on. It then gets the shards that prove it so.
func (f *Fetcher) FetchProven(
	batch Batch, ref wire.SectionRef, done func(section []byte, proof []wire.IndexedShard),
) *Want {
	return f.want(batch, ref, done)
}

// FetchShard is Fetch for a storage node. done gets what RebuildShard says that the node should hold.
func (f *Fetcher) FetchShard(
	batch Batch, ref wire.SectionRef, done func(hold []wire.IndexedShard),
) *Want {
	w := f.want(batch, ref, func(_ []byte, hold []wire.IndexedShard) { done(hold) })
	w.ownShard = true
	return w
}

func (f *Fetcher) want(
	batch Batch, ref wire.SectionRef, done func([]byte, []wire.IndexedShard),
) *Want {
	w := &Want{fetcher: f, slot: batch.Slot, batch: batch.Root, coding: batch.Coding, ref: ref, done: done}
	f.enqueue(w)
	return w
}

// AskAll has every node read its shard and its stripe, which is how it finds rot. The want then waits for each node that is not
// suspect. It must be called in the event that made the want.
func (w *Want) AskAll() { w.everyShard = true }

// Cancel makes sure that the want's done does not run, if it has not yet.
func (w *Want) Cancel() {
	w.done = nil
	w.fetcher.ground(w)
}

// Unserved reports whether the want has been to all the storage nodes in vain, and is not merely waiting its turn.
func (w *Want) Unserved() bool { return w.done != nil && w.rests > 0 }

// Pause stops or resumes the start of further wants, to leave the link to something else.
func (f *Fetcher) Pause(paused bool) {
	if f.paused && !paused {
		f.stepSoon()
	}
	f.paused = paused
}

// Fetched is the bytes of all the sections that it has handed over.
func (f *Fetcher) Fetched() uint64 { return f.fetched }

func (w *Want) cost() int { return int(w.ref.Length) + wantOverhead }

func (f *Fetcher) enqueue(w *Want) {
	f.waiting = append(f.waiting, w)
	f.stepSoon()
}

// ground ends a want's attempt, and frees its room.
func (f *Fetcher) ground(w *Want) {
	if w.attempt != nil {
		*w.attempt, w.attempt = attempt{}, nil
		f.flight -= w.cost()
		f.stepSoon()
	}
}

func (f *Fetcher) touch(w *Want) {
	if !w.attempt.touched {
		w.attempt.touched = true
		f.touched = append(f.touched, w)
		f.stepSoon()
	}
}

// stepSoon puts the step in an event of its own, so that all that is wanted meanwhile shares its messages.
func (f *Fetcher) stepSoon() {
	if !f.stepDue {
		f.stepDue = true
		f.cfg.After(0, f.step)
	}
}

func (f *Fetcher) step() {
	if f.elsewhere != nil {
		f.stepElsewhere()
		return
	}
	f.noteSources()
	if f.window.bytes == 0 {
		f.window = newWindow(f.cfg.Reach(f.cfg.Network.Storage()))
	}
	for starts, now := f.mayStart(), f.cfg.Now(); starts && len(f.waiting) > 0 && f.flight < f.window.bytes; {
		w := f.waiting[0]
		if f.waiting[0], f.waiting = nil, f.waiting[1:]; w.done != nil {
			w.attempt = &attempt{
				began: now, needed: int(w.coding.Needed),
				shards: make([]wire.IndexedShard, 0, w.coding.Needed), from: make([]*source, 0, w.coding.Needed),
			}
			f.flight += w.cost()
			f.touch(w)
		}
	}
	var short, enough []*Want
	for _, w := range f.touched {
		a := w.attempt
		if a == nil || !a.touched { // a want is listed again if it has begun another attempt
			continue
		}
		switch a.touched = false; {
		case a.rebuilding, w.everyShard && a.awaited > 0:
		case len(a.shards) >= a.needed:
			enough = append(enough, w)
		case len(a.shards)+a.awaited < a.needed && !a.resting:
			short = append(short, w)
		}
	}
	f.touched, f.stepDue = nil, false
	inGroups(enough, f.rebuild)
	for _, wants := range byStorageGroup(short) {
		inGroups(wants, f.ask)
	}
	f.flightBytes.Set(float64(f.flight))
	f.waitingWants.Set(float64(len(f.waiting)))
}

// mayStart reports whether the waiting wants are worth their requests now, and otherwise makes sure of a later step.
func (f *Fetcher) mayStart() bool {
	if len(f.waiting) == 0 || f.flight >= f.window.bytes || f.paused {
		return false
	}
	coding := f.waiting[0].coding
	if f.gathered || groupOf(f.waiting) < len(f.waiting) || !f.sources[coding.Group].full(int(coding.Needed)) {
		if f.gather != nil {
			f.gather.Cancel()
		}
		f.gather, f.gathered = nil, false
		return true
	}
	if f.gather == nil {
		f.gather = f.cfg.After(gatherFor, func() {
			f.gather, f.gathered = nil, true
			f.stepSoon()
		})
	}
	return false
}

func byStorageGroup(wants []*Want) (lists [][]*Want) {
	for _, w := range wants {
		for len(lists) <= int(w.coding.Group) {
			lists = append(lists, nil)
		}
		lists[w.coding.Group] = append(lists[w.coding.Group], w)
	}
	return lists
}

func inGroups(wants []*Want, handle func([]*Want)) {
	for len(wants) > 0 {
		n := groupOf(wants)
		handle(wants[:n])
		wants = wants[n:]
	}
}

// groupOf is how many of the first wants make a group.
func groupOf(wants []*Want) (n int) {
	for size := 0; n < min(len(wants), wire.MaxAskedSections) && size < groupBytes; n++ {
		size += int(wants[n].ref.Length)
	}
	return n
}

// restAndRetry follows an attempt that has nobody left to ask. While no other want needs its room, it stays open for
// late answers.
func (f *Fetcher) restAndRetry(w *Want) {
	a := w.attempt
	if a.spare > 0 { // the answers may be stuck in a link that has become slow
		f.window.shrink(w.cost())
	}
	if a.resting = true; f.flight >= f.window.bytes/2 {
		f.ground(w)
	}
	pause := restPause.Pause(w.rests)
	if w.rests >= growingRests {
		pause = restPause.Most / 2 // so that it is in time for the next group
	}
	f.cfg.After(pause, func() {
		if a.resting = false; a.rebuilding {
			return
		}
		f.ground(w)
		if w.rests > growingRests {
			f.unserved = append(f.unserved, w)
			f.retryUnserved()
			return
		} else if w.rests > promptRests {
			f.enqueue(w)
			return
		}
		f.waiting = slices.Insert(f.waiting, 0, w)
		f.stepSoon()
	})
	w.rests++
}

// retryUnserved lets the next group go, unless one has just gone.
func (f *Fetcher) retryUnserved() {
	if f.retryDue || len(f.unserved) == 0 {
		return
	}
	f.retryDue = true
	f.cfg.After(0, func() { f.retry(wire.MaxAskedSections) }) // with all whose rests end now
	f.cfg.After(restPause.Most, func() {
		f.retryDue, f.unserved = false, slices.DeleteFunc(f.unserved, func(w *Want) bool { return w.done == nil })
		f.retryUnserved()
	})
}

func (f *Fetcher) retry(most int) {
	due := f.unserved[:min(most, len(f.unserved))]
	for _, w := range due {
		f.enqueue(w)
	}
	f.unserved = f.unserved[len(due):]
	clear(due)
}

type rebuildJob struct {
	want    *Want
	shards  []wire.IndexedShard
	rebuilt dispersal.Rebuilt
	hold    []wire.IndexedShard
}

func (f *Fetcher) rebuild(wants []*Want) {
	jobs := make([]rebuildJob, len(wants))
	for i, w := range wants {
		w.attempt.rebuilding = true
		jobs[i] = rebuildJob{want: w, shards: slices.Clip(w.attempt.shards)}
	}
	_, own := f.cfg.Network.Position(f.cfg.Self.Index)
	f.cfg.Work(func() {
		for i := range jobs {
			if job := &jobs[i]; job.want.ownShard {
				job.rebuilt, job.hold = dispersal.RebuildShard(job.want.coding, job.want.ref, job.shards, own)
			} else {
				job.rebuilt = dispersal.Rebuild(job.want.coding, job.want.ref, job.shards)
				job.hold = job.rebuilt.Sound
			}
		}
	}, func() {
		for i := range jobs {
			f.conclude(&jobs[i])
		}
	})
}

func (f *Fetcher) conclude(job *rebuildJob) {
	w, a := job.want, job.want.attempt
	if a == nil {
		return
	}
	for _, i := range job.rebuilt.Forged {
		f.caughtLying(a.from[i])
	}
	if job.rebuilt.Settled {
		if a.spare == 0 {
			f.window.observe(w.cost(), f.cfg.Now().Sub(a.began), len(f.waiting) > 0 && !f.paused)
		}
		if f.fetched += uint64(w.ref.Length); w.rests > growingRests {
			f.retry(2)
		}
		done := w.done
		w.Cancel()
		f.fetchedBytes.Add(float64(w.ref.Length))
		done(job.rebuilt.Data, job.hold)
		return
	}
	kept, from, tried := job.rebuilt.Sound, make([]*source, len(job.rebuilt.Sound)), len(job.shards)
	for _, i := range job.rebuilt.Bare {
		kept, from = append(kept, a.shards[i]), append(from, a.from[i])
	}
	a.shards, a.from, a.needed = append(kept, a.shards[tried:]...), append(from, a.from[tried:]...), max(int(w.coding.Needed), len(kept)+1)
	a.rebuilding = false
	f.touch(w)
}

func (f *Fetcher) caughtLying(s *source) {
	s.strike(f.cfg.Now(), maxStrikes)
	f.setbacks.WithLabelValues("forged").Inc()
}
