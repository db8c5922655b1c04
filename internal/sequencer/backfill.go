package sequencer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/wire"
)

const (
	// backfillPages are verified in one step, which takes about a second.
	backfillPages = 64
	// backfillRoom must be free, since a full disk would take the node out of consensus.
	backfillRoom = 4 * reserveBytes
	// A peer counts as whole for wholeLasts after it has said so.
	wholeLasts = 3 * scrubEvery
)

// backfill closes the gap from its oldest page on, so that each page is checked against a state that follows from the genesis. It
// takes a page from the segments of the seat's earlier disks where they have it, which stores nothing twice, and otherwise from peers.
type backfill struct {
	*history
	room  *disklog.Room
	fetch *pageFetch

	state   *ledger.State // after the last page that has been verified, or nil
	working bool
	whole   [wire.MaxMembers]time.Time // when each peer last said that it is fit
}

func newBackfill(h *history, room *disklog.Room) *backfill {
	b := &backfill{history: h, room: room}
	b.fetch = h.newFetch(func(p *page) {
		h.metrics.backfilled.WithLabelValues("peers").Inc()
		b.state = p.state
		h.store.put(p)
	})
	b.fetch.backlog = catchUpPages / 2 // which leaves room for catching up
	return b
}

// backfillRequest numbers the questions whether a peer is whole.
const backfillRequest = 0

func (b *backfill) tick() {
	if b.step(); b.store.gapPages() > 0 {
		b.cfg.Send(&wire.AskFitness{Request: backfillRequest, Slot: b.store.file.gap.get().to.before()}, b.cfg.Network.Sequencers().Nodes...)
	}
}

func (b *backfill) hearFitness(from wire.NodeID, m *wire.Fitness) {
	if m.Request != backfillRequest {
		return
	}
	if b.whole[from.Index] = (time.Time{}); m.Fit {
		b.whole[from.Index] = b.cfg.Now()
	}
}

// covered reports whether the gap is harmless, since a quorum has the whole log. If one of those is emptied next and f lie,
// f still have it. So whoever empties sequencers in turn, each once the last is ready, loses no slot.
func (b *backfill) covered() bool {
	if b.store.gapPages() == 0 {
		return true
	}
	committee, count := b.cfg.Network.Sequencers(), 0
	for _, said := range b.whole[:committee.Size()] {
		if b.cfg.Now().Sub(said).Abs() < wholeLasts {
			count++
		}
	}
	return count >= committee.Quorum
}

func (b *backfill) step() {
	b.metrics.gapSlots.Set(float64(b.store.gapPages() * pageSlots))
	if b.store.gapPages() == 0 || b.working || b.fetch.active() || b.room.Free() < backfillRoom {
		return
	}
	switch first := b.store.file.gap.get().from; {
	case b.state == nil || b.state.Slot < first.before():
		b.working = true
		b.store.baseOf(first, func(base *ledger.State) {
			if b.working, b.state = false, base; base != nil {
				b.step()
			}
		})
	case b.state.Slot == first.before(): // or else fetched pages are on their way to the disk
		b.takeOwn()
	}
}

// takeOwn tries the node's own segments, and turns to the peers once those have nothing more for the next page.
func (b *backfill) takeOwn() {
	b.working = true
	search := &ownPages{pageFile: b.store.file, state: b.state}
	var lacksUntil pageNumber
	var err error
	b.cfg.LongWork(func() { lacksUntil, err = search.step() }, func() {
		b.working, b.state = false, nil
		switch {
		case err != nil:
			b.cfg.Log.Warn("taking up archived slots failed; peers supply what stays unreadable", "error", err)
		case lacksUntil != 0:
			b.state = search.state
			b.fetch.start(b.state, lacksUntil)
		default:
			b.metrics.backfilled.WithLabelValues("own").Add(float64(search.taken))
			b.state = search.state
			b.step()
		}
	})
}

// ownPages is one step of looking for the gap's pages in the node's own segments. Those may be of a lost log, or of an earlier
// holder of the seat who lied, so they are checked as a peer's are.
type ownPages struct {
	*pageFile
	state *ledger.State // before the page that is wanted next
	taken int
}

func (o *ownPages) wanted() pageNumber { return pageOf(o.state.Slot + 1) }

// step returns zero if it has got anywhere, and otherwise the first later page that the segments may have.
func (o *ownPages) step() (lacksUntil pageNumber, _ error) {
	g := o.gap.get()
	if g.empty() || g.from != o.wanted() { // a page that was written for another cause has moved the gap
		return 0, nil
	}
	hints, err := o.positions(g.from, int(min(g.to-g.from, backfillPages)))
	if err != nil {
		return 0, err
	}
	var unread error
	if o.inLog(hints[0]) {
		_, _, err = o.read(hints[0]) // peers make up for a copy that cannot be read
	}
	if err == nil && o.taken == 0 {
		if g.inherited.From >= g.inherited.To {
			if at := slices.IndexFunc(hints[1:], o.inLog); at >= 0 {
				hints = hints[:1+at]
			}
			return g.from + pageNumber(len(hints)), nil
		}
		g.inherited.From, unread, err = o.read(g.inherited.From)
	}
	if err == nil {
		err = o.index.SyncData()
	}
	if err == nil {
		err = o.gap.change(func(now *gap) { now.from, now.inherited = max(now.from, o.wanted()), g.inherited })
	}
	return 0, errors.Join(unread, err)
}

// read goes through the pages from a position on, within its segment. It takes each that is wanted, and notes where later ones are.
// It returns where to go on, which is past the segment if that could not be read.
func (o *ownPages) read(from disklog.Position) (next disklog.Position, unread, err error) {
	g, next, left := o.gap.get(), (from.Segment() + 1).Start(), backfillPages
	unread = eachPage(o.log.WithArchive(), disklog.Stretch{From: from, To: next}, func(number pageNumber, at disklog.Position, records [][]byte) bool {
		switch left--; {
		case left < 0:
			next = at
			return false
		case !g.has(number) || number < o.wanted():
		case number == o.wanted():
			if o.take(records) {
				err = o.enter(number, at)
			}
		default:
			if known, _ := o.position(number); !o.inLog(known) && !o.lost(records[pageSlots]) {
				err = o.enter(number, at)
			}
		}
		return err == nil
	})
	return next, unread, err
}

// take reports whether some records are the wanted page, and then goes past it.
func (o *ownPages) take(records [][]byte) bool {
	stored := new(ledger.State)
	slots, err := decodeSlots(records[1:])
	if err != nil || codec.Decode(records[0], stored) != nil || !bytes.Equal(codec.Encode(stored), codec.Encode(o.state)) {
		return false
	}
	_, rest, err := newPage(o.state).extended(o.n.Clone(), slots)
	if err == nil {
		o.state, o.taken = rest.state, o.taken+1
	}
	return err == nil
}
