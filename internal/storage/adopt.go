package storage

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/wire"
)

// The node adopts each page in the log of pages, whichever disk wrote it. A page counts only once the sequencers have shown its mark,
// and a record in each of its segments has been read. A later page replaces those that it overlaps.

// adoptAtOnce pages are checked side by side.
const adoptAtOnce = 16

// offer is a page that may be adopted.
type offer struct {
	page
	record disklog.Record
	sound  bool
}

// unproven is pages that share a mark.
type unproven struct {
	mark   follower.Mark
	offers []*offer
	next   disklog.Position
}

// readPages begins a step of the backfill.
func (n *Node) readPages() {
	b, log, from := n.backfill, n.pages.log, n.books.checkpoint.AdoptAt
	b.busy = true
	w := &unproven{next: log.End()}
	var err error
	n.cfg.LongWork(func() {
		entries := 0
		err = log.WithArchive().Replay(from, func(e disklog.Entry) bool {
			o := &offer{record: disklog.Record{From: e.At, To: e.Next}}
			readable := e.Damage == nil && codec.Decode(e.Data, &o.page) == nil
			if entries++; entries > adoptAtOnce || (readable && len(w.offers) > 0 && o.Mark != w.mark) {
				w.next = e.At
				return false
			}
			if readable {
				w.mark, w.offers = o.Mark, append(w.offers, o)
			}
			return true
		})
	}, func() {
		switch {
		case err != nil:
			n.noteArchive(b, err)
			b.busy = false
		case w.mark == b.proven || len(w.offers) == 0 || w.mark.Slot > n.books.checkpoint.Head:
			n.checkPages(b, w)
		default:
			b.unproven = w
			n.askMark()
		}
	})
}

func (n *Node) askMark() {
	if w := n.backfill.unproven; w != nil {
		n.cfg.Send(&wire.AskSlice{Topic: wire.Overview, Slot: w.mark.Slot, Changes: wire.NoAmendments}, n.cfg.Network.Sequencers().Nodes...)
	}
}

// learnMark takes a verified header.
func (n *Node) learnMark(h *wire.BlockHeader) {
	b := n.backfill
	if w := b.unproven; w != nil && w.mark.Slot == h.Slot {
		b.unproven, b.proven = nil, follower.Mark{Slot: h.Slot, Time: h.Time}
		n.checkPages(b, w)
	}
}

// checkPages passes over pages whose mark the log does not have.
func (n *Node) checkPages(b *backfill, w *unproven) {
	running, failure := 1, error(nil)
	checked := func(err error) {
		if running, failure = running-1, cmp.Or(failure, err); running > 0 {
			return
		}
		if n.noteArchive(b, failure); failure != nil {
			b.busy = false
			return
		}
		adopted := 0
		n.endStep(b, change{apply: func(u *update) {
			adopted, u.checkpoint.AdoptAt = u.adopt(w.offers), w.next
		}, applied: func() {
			if n.metrics.adoptedPages.Add(float64(adopted)); adopted < len(w.offers) {
				b.foldAt = firstOnDisk(n.log) + foldSegments - 1 // or the same pages could be written without end
			}
		}})
	}
	for _, o := range w.offers {
		if w.mark == b.proven {
			var err error
			running++
			n.cfg.Work(func() { o.sound, err = n.findsAll(&o.page) }, func() { checked(err) })
		}
	}
	checked(nil)
}

// findsAll reads a page's last record in each of its segments. The error is one that says nothing of them.
func (n *Node) findsAll(p *page) (bool, error) {
	last := map[disklog.Segment]located{}
	for _, f := range p.Batches {
		if f.At > last[f.At.Segment()].At {
			last[f.At.Segment()] = f
		}
	}
	for _, segment := range slices.Sorted(maps.Keys(last)) {
		if found, err := n.finds(last[segment]); !found {
			return false, err
		}
	}
	return true, nil
}

// adopt enters the sound pages in place of their batches, and returns their number. It passes over one if the index knows better of any
// of its batches. It sees only the stored pages, so an update may adopt once.
func (u *update) adopt(offers []*offer) int {
	offers = slices.DeleteFunc(slices.Clone(offers), func(o *offer) bool {
		return !o.sound || slices.ContainsFunc(o.Batches, func(f located) bool {
			l := u.location(f.root)
			return l.Slot != 0 && (l.At != f.At || u.has(debt{slot: l.Slot, root: f.root}) || u.has(debt{slot: l.Slot, root: f.root, lost: true}))
		})
	})
	for _, o := range offers {
		replaced, _ := u.doubtPages(o.Slots)
		for _, r := range replaced {
			u.writes.Delete(pageKey(r.Slots.Until))
		}
	}
	for _, o := range offers {
		for _, f := range o.Batches {
			if u.location(f.root).At != 0 {
				u.unplace(f.root)
			}
			u.payAny(f.Slot, f.root)
			u.checkpoint.End = max(u.checkpoint.End, f.At+1)
		}
		u.writes.Set(pageKey(o.Slots.Until), codec.Encode(new(o.ref(o.record))))
		p := &u.checkpoint
		p.Paged, p.Gaps, p.Unscanned = p.Paged.With(o.Slots), p.Gaps.Without(o.Slots), p.Unscanned.Without(o.Closed)
	}
	return len(offers)
}
