package sequencer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
)

// backfillPages are verified in one step, which takes about a second.
const backfillPages = 64

// inheritedFile has the position at which the segments of the seat's earlier disks end, if the node has taken any up.
const inheritedFile = "inherited"

// takeUp gives an empty log the segments that the seat's earlier disks have archived. No page is written before done.
func (s *store) takeUp(done func()) {
	s.writing = true
	disklog.TakeUp(s.cfg, s.file.log, func() {
		end, err := s.inheritedEnd()
		if err != nil {
			s.cfg.Stop(fmt.Errorf("taking up the archive: %w", err))
			return
		}
		s.writing, s.inherited = false, disklog.Stretch{From: disklog.Segment(1).Start(), To: end}
		done()
		s.write()
	})
}

func storedEnd(end *disklog.Position) codec.Func {
	return func(c *codec.Coder) {
		c.Version(1)
		codec.Uint(c, end)
	}
}

func markInherited(cfg node.Config, end disklog.Position) error {
	return disklog.WriteFile(cfg.FS, cfg.FS.PathJoin(cfg.Dir, inheritedFile), codec.Encode(storedEnd(&end)))
}

// inheritedEnd counts all that a log has before its first page. If the file is damaged, it counts all that has left the disk.
func (s *store) inheritedEnd() (end disklog.Position, _ error) {
	log, path := s.file.log, s.cfg.FS.PathJoin(s.cfg.Dir, inheritedFile)
	if onDisk := log.Segments(); len(onDisk) > 0 {
		end = onDisk[0].Start()
	} else {
		end = log.End()
	}
	if s.listed == 0 && end > disklog.Segment(1).Start() {
		return end, markInherited(s.cfg, end)
	}
	switch data, err := disklog.ReadFile(s.cfg.FS, path); {
	case errors.Is(err, fs.ErrNotExist):
		return 0, nil
	case disklog.IsDamage(err):
		return end, nil
	case err == nil:
		err = codec.Decode(data, storedEnd(&end))
		return end, err
	default:
		return 0, err
	}
}

// ownPages is one step of looking for the gap's pages in the node's own segments. Those may be of a lost log, or of an earlier
// holder of the seat who lied, so they are checked as a peer's are.
type ownPages struct {
	*pageFile
	state   *ledger.State // before the page that is wanted next, or nil if that is not known
	taken   int
	refuted bool // the checked pages are not of the present log
}

func (o *ownPages) wanted() pageNumber { return pageOf(o.state.Slot + 1) }

// step returns zero if it has got anywhere, and otherwise the first later page that the segments may have.
func (o *ownPages) step() (lacksUntil pageNumber, _ error) {
	g := o.gap.get()
	switch {
	case g.has(g.next()) && o.givenUp(g.next()):
		o.state = nil
		return 0, o.passOverLost(g)
	case g.empty() || (o.state == nil && g.checked == 0) || (o.state != nil && o.wanted() != g.next()):
		return 0, nil // a page that was written for another cause has moved the gap
	case o.refuted:
		return 0, o.giveUp()
	case o.state == nil:
		return 0, o.resume(g)
	case g.next() == g.to:
		return 0, o.close(g)
	}
	return o.search(g)
}

func (o *ownPages) giveUp() error {
	o.state, o.refuted = nil, true
	return o.gap.change(func(g *gap) { g.checked, g.peersOnly = 0, true })
}

// resume reads the state after the checked pages, or else has the last of them count no more.
func (o *ownPages) resume(g gap) error {
	base, records, err := o.copyOf(o.log.WithArchive(), g.next()-1, 1+pageSlots)
	var last *page
	if err == nil {
		last, err = o.decode(base, records)
	}
	if err == nil {
		o.state = last.state
	} else if errors.Is(err, errPageDamaged) {
		return o.gap.change(func(g *gap) { g.checked -= min(g.checked, 1) })
	}
	return err
}

// close ends the gap if the page after it follows the checked ones.
func (o *ownPages) close(g gap) error {
	base, _, err := o.copyOf(o.log.WithArchive(), g.to, 1)
	if errors.Is(err, errPageDamaged) || (err == nil && base.Hash != o.state.Hash) {
		return o.giveUp()
	} else if err != nil {
		return err
	}
	return o.gap.change(func(now *gap) { now.from, now.checked = max(now.from, g.to), 0 })
}

func (o *ownPages) search(g gap) (lacksUntil pageNumber, _ error) {
	if g.peersOnly {
		return g.to, nil
	}
	hints, err := o.positions(g.next(), int(min(g.to-g.next(), backfillPages)))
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
			return g.next() + pageNumber(len(hints)), nil
		}
		g.inherited.From, unread, err = o.read(g.inherited.From)
	}
	if err == nil {
		err = o.index.SyncData()
	}
	if err == nil {
		err = o.gap.change(func(now *gap) {
			if now.next() == g.next() {
				now.checked, now.inherited = o.wanted()-now.from, g.inherited
			}
		})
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
			if !o.givenUp(number+1) && o.take(records) { // or no page could show that it is of the present log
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
