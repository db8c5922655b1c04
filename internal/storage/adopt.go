package storage

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
)

// The node adopts each page in the log of pages, whichever disk wrote it. A page counts only if the node's key has signed it, the
// sequencers have shown its mark, and a record in each of its segments has been read. A later page replaces those that it overlaps.

// adoptAtOnce pages are checked side by side.
const adoptAtOnce = 16

// offer is a page that may be adopted.
type offer struct {
	page
	record disklog.Record
	sound  bool
}

// adoption is the next pages of the log.
type adoption struct {
	offers []*offer
	next   disklog.Position
	// shown has the time that the log gives each marked slot, or zero while that is being asked for.
	shown map[wire.Slot]wire.Time
}

// readPages begins a step of the backfill.
func (n *Node) readPages() {
	b, log, from := n.backfill, n.pages.log, n.books.checkpoint.AdoptAt
	b.busy = true
	w := &adoption{next: log.End(), shown: map[wire.Slot]wire.Time{}}
	var err error
	n.cfg.LongWork(func() {
		entries := 0
		err = log.WithArchive().Replay(from, func(e disklog.Entry) bool {
			o := &offer{record: disklog.Record{From: e.At, To: e.Next}}
			readable := e.Damage == nil && codec.Decode(e.Data, &o.page) == nil
			replaces := slices.ContainsFunc(w.offers, func(earlier *offer) bool { return earlier.Slots.Overlaps(o.Slots) })
			if entries++; entries > adoptAtOnce || replaces {
				w.next = e.At
				return false
			}
			if readable {
				w.offers = append(w.offers, o)
			}
			return true
		})
	}, func() {
		if err != nil {
			n.noteArchive(b, err)
			b.busy = false
			return
		}
		for _, o := range w.offers {
			if o.Mark.Slot != 0 && o.Mark.Slot <= n.books.checkpoint.Head && !n.cfg.LostSlots.Has(o.Mark.Slot) {
				w.shown[o.Mark.Slot] = 0
			}
		}
		b.adoption = w
		n.learnMark(b.folded)
		n.askMarks()
	})
}

func (w *adoption) awaited() []wire.Slot {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.shown)), func(slot wire.Slot) bool { return w.shown[slot] != 0 })
}

func (n *Node) askMarks() {
	if w := n.backfill.adoption; w != nil {
		for _, slot := range w.awaited() {
			n.cfg.Send(&wire.AskSlice{Topic: wire.Overview, Slot: slot, Changes: wire.NoAmendments}, n.cfg.Network.Sequencers().Nodes...)
		}
	}
}

// learnMark takes a slot of the log, and its time.
func (n *Node) learnMark(m follower.Mark) {
	b, w := n.backfill, n.backfill.adoption
	if w == nil {
		return
	}
	if _, marked := w.shown[m.Slot]; marked {
		w.shown[m.Slot] = m.Time
	}
	if len(w.awaited()) == 0 {
		b.adoption = nil
		n.checkPages(b, w)
	}
}

// checkPages passes over pages whose mark the log does not have.
func (n *Node) checkPages(b *backfill, w *adoption) {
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
		if shown, known := w.shown[o.Mark.Slot]; known && shown == o.Mark.Time {
			var err error
			running++
			n.cfg.Work(func() { o.sound, err = n.mayAdopt(o) }, func() { checked(err) })
		}
	}
	checked(nil)
}

// mayAdopt belongs in a Work. A segment on the disk may be in the middle of a compaction.
func (n *Node) mayAdopt(o *offer) (bool, error) {
	onDisk := firstOnDisk(n.log)
	if slices.ContainsFunc(o.Batches, func(f located) bool { return f.At.Segment() >= onDisk }) || !n.trusts(&o.page) {
		return false, nil
	}
	return n.findsAll(&o.page)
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
// of its batches. It sees only the stored pages, so no two offers of an update may overlap.
func (u *update) adopt(offers []*offer) int {
	offers = slices.DeleteFunc(slices.Clone(offers), func(o *offer) bool {
		return !o.sound || slices.ContainsFunc(o.Batches, func(f located) bool {
			l := u.location(f.root)
			if l.Slot == 0 {
				return l.At > f.At // a later copy may have been made since the page's was damaged
			}
			return l.At != f.At || u.has(debt{slot: l.Slot, root: f.root}) || u.has(debt{slot: l.Slot, root: f.root, lost: true})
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
			u.checkpoint.End, u.checkpoint.Folded = max(u.checkpoint.End, f.At+1), max(u.checkpoint.Folded, f.At.Segment())
		}
		u.writes.Set(pageKey(o.Slots.Until), codec.Encode(new(o.ref(o.record))))
		p := &u.checkpoint
		p.Paged, p.Gaps, p.Unscanned = p.Paged.With(o.Slots), p.Gaps.Without(o.Slots), p.Unscanned.Without(o.Closed)
	}
	return len(offers)
}
