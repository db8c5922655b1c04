package executor

import (
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/retrieval"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	// grace is how long an ordered section waits for its push. A push has a head start of a certificate and a
	// round of consensus, so one that is not here by then is most likely lost.
	grace = 3 * time.Millisecond
	// maxHintBytes bounds one gateway's pushes that wait for their slot. Further ones are dropped, since the older
	// ones are needed first. Each counts hintOverhead besides its length.
	maxHintBytes = 32 << 20
	hintOverhead = 512
	// A hint is dropped once a slot has run that is hintLife younger, and is not tried for a slot that is more
	// than hintLateness older.
	hintLife     = wire.PushLife
	hintLateness = time.Second
	// orderWithin is how long after a push its slot counts as due.
	orderWithin = 300 * time.Millisecond
)

// section is an ordered section.
type section struct {
	coding   wire.Coding
	batch    sig.Hash
	ref      wire.SectionRef
	slotTime time.Time // by the local clock, like every time here
	fetchAt  time.Time

	parcel *parcel // its bytes, once they are known
	trying *parcel // a hint of its length, whose root is being computed
	fetch  *retrieval.Want
	gone   bool
}

func (s *section) ready() bool { return s.parcel != nil && s.parcel.checked() }

// inbox turns ordered sections into checked entries.
//
// A push is kept as a hint, and first known only by its length. Hints are coded and checked as they come, if
// there is CPU time to spare. Any other is left alone until a section of its length is ordered, so that a starved
// chain wastes nothing.
type inbox struct {
	checker
	fetcher *retrieval.Fetcher

	wanted   []*section // without a parcel, oldest first
	timer    node.Timer
	lastPush time.Time

	hints     []*parcel // by arrival; some are no longer held
	held      int
	heldBytes [wire.MaxMembers]int   // by gateway
	byLength  map[uint32][]*parcel   // held, with no root yet, and not being tried
	byRoot    map[sig.Hash][]*parcel // held; a resend can make two batches with the same section
	untouched []*parcel              // by arrival; some are no longer untouched
}

func newInbox(cfg node.Config, a *app.Application, f *retrieval.Fetcher, m *metrics, changed func()) *inbox {
	in := &inbox{
		fetcher:  f,
		byLength: map[uint32][]*parcel{}, byRoot: map[sig.Hash][]*parcel{},
	}
	in.checker = checker{cfg: cfg, app: a, metrics: m, coded: in.index, changed: changed}
	in.excuses = excuses{cfg: cfg, metrics: m}
	return in
}

func (in *inbox) newSection(batch *wire.OrderedBatch, ref wire.SectionRef, slotTime time.Time) *section {
	s := &section{batch: batch.Root, coding: batch.Header.Coding, ref: ref, slotTime: slotTime, fetchAt: in.cfg.Now()}
	if s.fetchAt.Sub(in.lastPush) < hintLateness && s.fetchAt.Sub(slotTime) < hintLateness {
		s.fetchAt = s.fetchAt.Add(grace)
	}
	return s
}

// want starts gathering sections. They must be released in the end.
func (in *inbox) want(sections []*section) {
	for _, s := range sections {
		if !in.claim(s) {
			in.wanted = append(in.wanted, s)
		}
	}
}

func (in *inbox) release(sections []*section) {
	for _, s := range sections {
		if s.gone = true; s.fetch != nil {
			s.fetch.Cancel()
		}
		if s.parcel != nil && (s.ready() || s.parcel.excused) {
			s.parcel.entries = nil // the list of hints may still point at it
		}
	}
}

func (in *inbox) push(gateway uint8, data []byte) {
	if len(data) == 0 || in.heldBytes[gateway]+len(data) > maxHintBytes {
		in.metrics.pushesDropped.Inc()
		return
	}
	in.lastPush = in.cfg.Now()
	p := &parcel{data: data, length: uint32(len(data)), gateway: gateway, arrived: in.lastPush, held: true}
	in.hints, in.untouched = append(in.hints, p), append(in.untouched, p)
	in.byLength[p.length] = append(in.byLength[p.length], p)
	in.held++
	in.heldBytes[gateway] += len(data) + hintOverhead
	in.metrics.hintBytes.Add(float64(len(data)))
}

// awaitsOrder reports whether a recent push has yet to show up in a slot.
func (in *inbox) awaitsOrder() bool {
	return in.held > 0 && in.cfg.Now().Sub(in.lastPush) < orderWithin
}

// index takes a hint whose root has been computed.
func (in *inbox) index(p *parcel) {
	if !p.held {
		return
	}
	in.unlist(p)
	in.byRoot[p.root] = append(in.byRoot[p.root], p)
	for _, s := range in.wanted {
		if s.ref.Length == p.length && s.parcel == nil && !s.gone && in.claim(s) {
			return
		}
	}
}

func (in *inbox) unlist(p *parcel) { strike(in.byLength, p.length, p) }

func strike[K comparable](lists map[K][]*parcel, key K, p *parcel) {
	list := lists[key]
	switch at := slices.Index(list, p); {
	case at < 0:
	case len(list) == 1:
		delete(lists, key)
	default:
		lists[key] = slices.Delete(list, at, at+1)
	}
}

// unhold takes a hint out of the cache.
func (in *inbox) unhold(p *parcel) {
	p.touched = true
	in.unlist(p)
	strike(in.byRoot, p.root, p)
	p.held, in.held = false, in.held-1
	in.heldBytes[p.gateway] -= int(p.length) + hintOverhead
	in.metrics.hintBytes.Sub(float64(p.length))
}

func (in *inbox) drop(p *parcel) {
	if in.unhold(p); p.checked() || p.excused {
		p.entries = nil
	}
	in.metrics.pushesDropped.Inc()
}

// touch reports whether nothing had been done with a hint so far.
func (p *parcel) touch() (first bool) {
	first, p.touched = !p.touched, true
	return first
}

// expire drops the hints that a slot with this time has left behind.
func (in *inbox) expire(slotTime time.Time) {
	for len(in.hints) > 0 && (!in.hints[0].held || slotTime.Sub(in.hints[0].arrived) > hintLife) {
		if in.hints[0].held {
			in.drop(in.hints[0])
		}
		in.hints[0], in.hints = nil, in.hints[1:]
	}
	for len(in.untouched) > 0 && in.untouched[0].touched {
		in.untouched[0], in.untouched = nil, in.untouched[1:]
	}
}

// dispatch finds a source for each wanted section, and starts Works. With ahead, it also works on hints.
func (in *inbox) dispatch(ahead bool) {
	in.wanted = slices.DeleteFunc(in.wanted, func(s *section) bool {
		if s.gone || s.parcel != nil {
			return true
		}
		in.seek(s)
		return false
	})
	for ahead && len(in.untouched) > 0 && in.hasRoomAhead() {
		p := in.untouched[0]
		if in.untouched[0], in.untouched = nil, in.untouched[1:]; p.touch() {
			in.add(p)
		}
	}
	in.start()
}

// seek tries the hints of a section's length one by one, and fetches it once none is left that came in time.
func (in *inbox) seek(s *section) {
	if s.trying != nil && (s.trying.opened || !s.trying.held) {
		s.trying = nil
	}
	if list := in.byLength[s.ref.Length]; s.trying == nil && len(list) > 0 &&
		list[0].arrived.Sub(s.slotTime) < hintLateness {
		s.trying = list[0]
		if in.unlist(s.trying); s.trying.touch() {
			in.add(s.trying)
		}
	}
	if s.fetch != nil || (s.trying != nil && !s.trying.arrived.After(s.fetchAt)) {
		return
	}
	if wait := s.fetchAt.Sub(in.cfg.Now()); wait <= 0 {
		s.fetch = in.fetcher.Fetch(s.batch, s.coding, s.ref, func(data []byte) { in.fetched(s, data) })
	} else if in.timer == nil {
		in.timer = in.cfg.After(wait, func() {
			in.timer = nil
			in.changed()
		})
	}
}

// claim gives a section the hint with its root, if there is one.
func (in *inbox) claim(s *section) bool {
	hints := in.byRoot[s.ref.Root]
	// Under another coding a root proves nothing.
	at := slices.IndexFunc(hints, func(p *parcel) bool { return p.length == s.ref.Length && p.coding == s.coding })
	if at < 0 {
		return false
	}
	p := hints[at]
	in.unhold(p)
	if s.parcel = p; s.fetch != nil {
		s.fetch.Cancel()
	}
	in.metrics.pushed.Inc()
	return true
}

func (in *inbox) fetched(s *section, data []byte) {
	s.parcel = &parcel{data: data, length: uint32(len(data)), root: s.ref.Root, opened: data == nil}
	if data == nil {
		in.metrics.invalid.Inc()
	} else {
		in.metrics.fetched.Inc()
		in.add(s.parcel)
	}
	in.changed()
}
