package sequencer

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// backfillRoom must be free, since a full disk would take the node out of consensus.
	backfillRoom = 4 * reserveBytes
	// A peer counts as whole for wholeLasts after it has said so.
	wholeLasts = 3 * scrubEvery
)

// backfill closes the gap from its oldest page on, so that each page is checked against a state that follows from the genesis. It
// takes a page from the segments of the seat's earlier disks where they have it, which stores nothing twice, and otherwise from peers.
type backfill struct {
	*losses
	room  *disklog.Room
	fetch *pageFetch

	state   *ledger.State // after the last page that has been verified, or nil
	working bool
	refuted bool                       // a peer's slot does not follow the checked pages
	whole   [wire.MaxMembers]time.Time // when each peer last said that it is fit
}

func newBackfill(l *losses, room *disklog.Room) *backfill {
	b, h := &backfill{losses: l, room: room}, l.history
	b.fetch = h.newFetch(func(p *page) {
		h.metrics.backfilled.WithLabelValues("peers").Inc()
		b.state, p.backfilled = p.state, true
		h.store.put(p)
	})
	b.fetch.misfit = func(err error) {
		if b.refuted, b.state = true, nil; h.store.file.gap.get().checked == 0 {
			h.cfg.Stop(err)
		}
	}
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
	g, pages := b.store.file.gap.get(), b.store.gapPages()
	b.metrics.gapSlots.Set(float64(max(pages-min(g.checked, pages), min(pages, 1)) * pageSlots))
	if pages == 0 || b.working || b.fetch.active() || b.room.Free() < backfillRoom {
		return
	}
	// Only fetched pages that wait for the disk put the state ahead of the gap. A search's do not count if the gap has moved under it.
	writing := slices.ContainsFunc(b.store.unwritten, func(p *page) bool { return p.backfilled })
	if b.state != nil && (b.state.Slot < g.next().before() || (b.state.Slot > g.next().before() && !writing)) {
		b.state = nil
	}
	switch {
	case g.has(g.next()) && b.store.file.givenUp(g.next()):
		b.state = nil
		b.takeOwn()
	case b.state == nil && g.checked == 0:
		b.working = true
		b.baseOf(g.from, func(base *ledger.State) {
			if b.working, b.state = false, base; base != nil {
				b.step()
			}
		})
	case b.state == nil || b.state.Slot == g.next().before(): // or else fetched pages are on their way to the disk
		b.takeOwn()
	}
}

// takeOwn tries the node's own segments, and turns to the peers once those have nothing more for the next page.
func (b *backfill) takeOwn() {
	b.working = true
	search := &ownPages{pageFile: b.store.file, state: b.state, refuted: b.refuted}
	var lacksUntil pageNumber
	var err error
	b.cfg.LongWork(func() { lacksUntil, err = search.step() }, func() {
		if b.working, b.state = false, nil; err != nil {
			b.cfg.Log.Warn("taking up archived slots failed; peers supply what stays unreadable", "error", err)
			return
		}
		b.metrics.backfilled.WithLabelValues("own").Add(float64(search.taken))
		if b.state, b.refuted = search.state, false; search.refuted {
			b.cfg.Log.Warn("the archive's slots do not lead to the present log, so peers supply them")
		}
		if lacksUntil != 0 {
			b.fetch.start(b.state, b.store.file.beforeLost(search.wanted(), lacksUntil))
		} else {
			b.step()
		}
	})
}
