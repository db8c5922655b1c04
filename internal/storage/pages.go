package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
)

// The index would grow with the network's age. So the locations of archived batches are folded into pages, each of which has all the
// node's batches of some slots. Pages have a log of their own, which goes to the archive at once, and the index keeps one entry for
// each. A reader names its batch's slot, and so its page.
//
// A page that proves wrong, or points to a record that is lost, is doubted. Its slots become a gap and its segments unscanned, so
// the backfill finds again whatever is still there. It goes on serving readers until another page replaces it.

const pageVersion = 1

type page struct {
	Slots slots
	// Mark is a slot and its time, from which it follows that the page is of this log.
	Mark follower.Mark
	// Closed segments have no record that a later page needs.
	Closed    segments
	Batches   []located     // by slot
	Signature sig.Signature // of its node
}

// pageRef is what the index keeps of a page.
type pageRef struct {
	Slots    slots
	Record   disklog.Record
	Segments spans.Set[disklog.Segment] // that it points into
}

func (p *page) Code(c *codec.Coder) {
	p.codeSigned(c)
	p.Signature.Code(c)
}

func (p *page) digest() sig.Hash {
	return sig.Digest("harborline/index-page/1", codec.Func(p.codeSigned))
}

func (p *page) codeSigned(c *codec.Coder) {
	c.Version(pageVersion)
	p.Slots.Code(c)
	codec.Uint(c, &p.Mark.Slot)
	codec.Uint(c, &p.Mark.Time)
	p.Closed.Code(c)
	codec.List(c, &p.Batches, math.MaxInt32)
}

func (f *located) Code(c *codec.Coder) {
	f.root.Code(c)
	f.location.Code(c)
}

func (r *pageRef) Code(c *codec.Coder) {
	r.Slots.Code(c)
	codec.Uint(c, &r.Record.From)
	codec.Uint(c, &r.Record.To)
	r.Segments.Code(c)
}

func pageKey(until wire.Slot) []byte {
	return binary.BigEndian.AppendUint64([]byte{pageKeys}, uint64(until))
}

// locate returns a zero location if the page has no such batch.
func (p *page) locate(slot wire.Slot, root sig.Hash) location {
	first, _ := slices.BinarySearchFunc(p.Batches, slot, func(f located, slot wire.Slot) int { return cmp.Compare(f.Slot, slot) })
	for i := first; i < len(p.Batches) && p.Batches[i].Slot == slot; i++ {
		if p.Batches[i].root == root {
			return p.Batches[i].location
		}
	}
	return location{}
}

func (p *page) ref(record disklog.Record) pageRef {
	r := pageRef{Slots: p.Slots, Record: record}
	for _, f := range p.Batches {
		if segment := f.At.Segment(); !r.Segments.Has(segment) {
			r.Segments = r.Segments.With(spans.Of(segment-1, segment))
		}
	}
	return r
}

// scanPages visits the pages that end past a slot, in order.
func (x *index) scanPages(after wire.Slot, visit func(pageRef) bool) error {
	return scan(x, pageKey(after+1), pageKeys, func(_ []byte, r pageRef) bool { return visit(r) })
}

// pagesOf returns the pages that have any of some slots.
func (x *index) pagesOf(s slots) (refs []pageRef, err error) {
	err = x.scanPages(s.After, func(r pageRef) bool {
		if r.Slots.Overlaps(s) {
			refs = append(refs, r)
		}
		return r.Slots.Until < s.Until
	})
	return refs, err
}

// doubtPages doubts those that have any of some slots, and returns them. The slot is the last that it has made a gap of, or zero.
func (u *update) doubtPages(s slots) (refs []pageRef, last wire.Slot) {
	refs, err := u.pagesOf(s)
	u.err = cmp.Or(u.err, err)
	for _, r := range refs {
		if p := &u.checkpoint; p.Paged.Overlaps(r.Slots) {
			p.Paged, last = p.Paged.Without(r.Slots), r.Slots.Until
			u.addGap(r.Slots)
			for _, pointedTo := range r.Segments {
				p.Unscanned = p.Unscanned.With(pointedTo)
			}
		}
	}
	return refs, last
}

// doubtOutdated doubts the page of a batch if this copy was written after all that the page points to. The copy may be a repair
// that only a lost index knew of.
func (u *update) doubtOutdated(a archived) {
	if !u.checkpoint.Paged.Has(a.slot) {
		return
	}
	own := slots{After: a.slot - 1, Until: a.slot}
	refs, err := u.pagesOf(own)
	u.err = cmp.Or(u.err, err)
	if len(refs) > 0 && !slices.ContainsFunc(refs[0].Segments, func(in segments) bool { return in.Until >= a.at.Segment() }) {
		u.doubtPages(own)
	}
}

// pageLog is the owner of that log. Its fields are nil without an archive, and until it can be opened.
type pageLog struct {
	log      *disklog.Log
	archiver *disklog.Archiver
	recaller *disklog.Recaller[pageAt, *page]
	takingUp bool
	tracing  *tracing
}

// pageAt is where the page of some slots lies.
type pageAt struct {
	disklog.Record
	slots slots
}

func (r *pageRef) at() pageAt { return pageAt{r.Record, r.Slots} }

// Movable implements disklog.Owner.
func (*pageLog) Movable(disklog.Segment) bool { return true }

// Suspect implements disklog.Owner.
func (l *pageLog) Suspect(stretches []disklog.Stretch) { l.tracing.add(&l.tracing.pages, stretches) }

// openPages may fail, as on a full disk, and is then tried again. The node does not vouch for its pages meanwhile.
func (n *Node) openPages() {
	l, cfg := &n.pages, n.cfg
	if cfg.Archiving.Archive == nil || l.log != nil {
		return
	}
	// The shards' log counts for the archive, and has claimed it before there is any page.
	cfg.Metrics, cfg.Archiving.PartOf = nil, nil
	cfg.Archiving.KeepBytes, cfg.Archiving.SegmentBytes = 0, 0
	cfg.Archiving.ScrubBytes = cmp.Or(cfg.Archiving.ScrubBytes, disklog.DefaultScrubBytes) / foldSegments
	log, err := disklog.OpenArchived(cfg, pagesName, disklog.Options{Beside: n.log})
	if err != nil {
		n.indexFailed(err)
		return
	}
	*l = pageLog{log: log, recaller: disklog.NewRecaller(cfg, log, maxRecalls, l.open), takingUp: true, tracing: &n.tracing}
	disklog.TakeUp(cfg, log, func() {
		l.takingUp, l.archiver = false, disklog.NewArchiver(cfg, log, n.room, l)
		if end := log.End(); end < n.books.checkpoint.AdoptAt { // new pages will take the places of lost ones
			l.Suspect([]disklog.Stretch{{From: end, To: n.books.checkpoint.AdoptAt}})
			n.books.changes = append(n.books.changes, change{apply: func(u *update) { u.checkpoint.AdoptAt = end }})
		}
	})
}

// open checks a page's bytes.
func (l *pageLog) open(at pageAt, data []byte) (*page, error) {
	record, err := l.log.OpenRecord(at.Record, data)
	return at.decode(record, err)
}

// read belongs in a Work.
func (l *pageLog) read(at pageAt) (*page, error) {
	if l.log == nil {
		return nil, disklog.ErrUnreachable
	}
	return at.decode(l.log.WithArchive().Read(at.From))
}

func (at pageAt) decode(record []byte, err error) (*page, error) {
	if err != nil {
		return nil, err
	}
	p := new(page)
	if err = codec.Decode(record, p); err != nil || p.Slots != at.slots {
		return nil, errors.Join(disklog.ErrCorrupt, err)
	}
	return p, nil
}

// pagesHold reports whether the archive can be taken to hold the pages that the index relies on.
func (n *Node) pagesHold() bool {
	return len(n.books.checkpoint.Paged) == 0 || (n.pages.archiver != nil && n.pages.archiver.Vouches())
}
