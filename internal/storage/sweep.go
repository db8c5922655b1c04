package storage

import (
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// The archiver finds files that are lost. Only the index can show that a sound file is not the one that it points into,
// or that the catalog has forgotten one. So once any record is not where the index says, the node sweeps: it reads the
// last record of every segment, and makes debts of the segments that fail. It does not vouch meanwhile.

const (
	// One pass over the index finds the last records of sweepSegments. A Work reads sweepStep of them.
	sweepSegments, sweepStep = 1 << 16, 64
	// sweepRest is the ticks after a step that has failed.
	sweepRest = 2 * ticksPerSecond
)

type sweep struct {
	busy      bool
	restUntil int  // a tick
	due       bool // another sweep
	doubted   bool // until the last has ended
	pass      *sweepPass
}

// sweepPass covers some segments. It belongs to the Work that is running, if there is one.
type sweepPass struct {
	first  disklog.Segment
	listed bool
	more   bool      // segments follow these
	left   []located // one for each segment
	failed []disklog.Stretch

	// The last pass goes on through the pages.
	paged       wire.Slot // those up to here are swept
	ended       bool
	failedPages []archived
}

// located is a batch and its record.
type located struct {
	root sig.Hash
	location
}

// doubtsLocations reports whether the index may point to records that cannot be read, and does not owe them.
func (n *Node) doubtsLocations() bool {
	k := &n.books
	return n.sweep.doubted || (n.tracing.open() && n.tracing.news) || len(k.unread) > 0 ||
		(k.running != nil && len(k.running.unread) > 0)
}

// finds reads the last piece of a record. The error is one that says nothing of the record.
func (n *Node) finds(f located) (bool, error) {
	if len(f.Extents) == 0 {
		return true, nil
	}
	data := make([]byte, f.Extents[len(f.Extents)-1].Bytes)
	if err := n.log.WithArchive().ReadPart(f.At, f.bytes()-len(data), data); disklog.IsDamage(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	p, err := decodePiece(f.root, data)
	return err == nil && n.owns(p), nil
}

// sweepOn takes the next step, if there is one.
func (n *Node) sweepOn() {
	w := &n.sweep
	if w.busy || n.books.broken || n.ticks < w.restUntil || (w.pass == nil && (!w.due || n.tracing.open())) {
		return
	}
	if w.busy = true; w.pass == nil {
		w.due, w.pass = false, new(sweepPass)
	}
	pass, pages := w.pass, n.pages
	n.readIndex(func(x *index) error {
		if err := pass.step(x, n.finds); err != nil || len(pass.left) > 0 {
			return err
		}
		return pass.stepPages(x, &pages, n.findsAll)
	}, func(err error) {
		n.books.unread, pass.failedPages = append(n.books.unread, pass.failedPages...), nil
		if w.busy, w.doubted = false, w.doubted || len(pass.failed) > 0; err != nil {
			w.restUntil = n.ticks + sweepRest
			return
		}
		if !pass.ended {
			n.sweepOn()
			return
		}
		if len(pass.failed) > 0 {
			n.cfg.Log.Warn("segments are missing, or are not those that the index names; getting their records from other nodes",
				"segments", len(pass.failed))
			n.metrics.lostSegments.Add(float64(len(pass.failed)))
			n.Suspect(pass.failed)
		}
		if w.pass = nil; pass.more {
			w.pass = &sweepPass{first: pass.first + sweepSegments}
		}
		w.doubted = w.doubted && (w.due || pass.more)
	})
}

func (p *sweepPass) step(x *index, finds func(located) (bool, error)) error {
	if !p.listed {
		if err := p.list(x); err != nil {
			return err
		}
	}
	for range min(len(p.left), sweepStep) {
		found, err := finds(p.left[0])
		if err != nil {
			p.left = append(p.left[1:], p.left[0]) // so that one file holds up no others
			return err
		}
		now, err := x.locate(p.left[0].root)
		if err != nil {
			return err
		}
		if !found && now.At == p.left[0].At { // or else a compaction has moved it since the list was made
			p.failed = append(p.failed, p.left[0].At.Segment().Whole())
		}
		p.left = p.left[1:]
	}
	return nil
}

// stepPages sweeps the next page.
func (p *sweepPass) stepPages(x *index, log *pageLog, findsAll func(*page) (bool, error)) error {
	var next *pageRef
	err := x.scanPages(p.paged, func(r pageRef) bool {
		next = &r
		return false
	})
	if p.ended = err == nil && (p.more || next == nil); p.ended || err != nil {
		return err
	}
	found := false
	page, err := log.read(next.at())
	if err == nil {
		found, err = findsAll(page)
	}
	if err != nil && !disklog.IsDamage(err) {
		return err
	}
	if p.paged = next.Slots.Until; !found {
		p.failedPages = append(p.failedPages, archived{slot: p.paged})
	}
	return nil
}

func (p *sweepPass) list(x *index) error {
	last := map[disklog.Segment]located{}
	err := scan(x, []byte{batchKeys}, batchKeys, func(key []byte, l location) bool {
		switch segment := l.At.Segment(); {
		case l.Slot == 0 || segment < p.first:
		case segment-p.first >= sweepSegments:
			p.more = true
		case l.At > last[segment].At:
			last[segment] = located{sig.Hash(key[1:]), l}
		}
		return true
	})
	if err != nil {
		return err
	}
	for _, segment := range slices.Sorted(maps.Keys(last)) {
		p.left = append(p.left, last[segment])
	}
	p.listed = true
	return nil
}
