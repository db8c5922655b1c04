package history

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// Salvage fills gaps from the segments that the index does not use: those that could not be read for a while, or whose
// index was lost. They may be of another history, so their records are checked as a peer's are. It serves one goroutine.
type Salvage struct {
	store     *Store
	listed    bool
	queue     []disklog.Segment        // to be read in this round, the newest last
	read      map[disklog.Segment]bool // without damage, so that no later round reads them again
	finds     []find
	bridgedAt wire.Slot // the end of a gap that this round has tried to bridge
}

// find is records that follow each other in the chain and in the log, and that fit in an export.
type find struct {
	at          disklog.Position // of the block in which the first begins
	first, last wire.Slot
	root        sig.Hash  // after the last
	triedAt     wire.Slot // the end of a gap that this round has tried it for
}

// NewSalvage does not block.
func (s *Store) NewSalvage() *Salvage { return &Salvage{store: s, read: map[disklog.Segment]bool{}} }

// Step adds some of the records that lead up to the end of a gap, or reads one more segment in search of them. Once
// there is nothing more to try it returns false, and the next call starts a new round.
func (s *Salvage) Step(upTo Mark) (more bool, err error) {
	if more, err = s.step(upTo); !more {
		s.finds = slices.DeleteFunc(s.finds, func(f find) bool { return !s.read[f.at.Segment()] })
		for i := range s.finds {
			s.finds[i].triedAt = 0
		}
		s.listed, s.bridgedAt = false, 0
	}
	return more, err
}

func (s *Salvage) step(upTo Mark) (more bool, err error) {
	if !s.listed {
		if s.queue, err = s.unused(); err != nil {
			return false, err
		}
		s.listed = true
	}
	for i := range s.finds {
		f := &s.finds[i]
		if f.triedAt == upTo.Slot || f.first > upTo.Slot || (f.last <= upTo.Slot && f.root != upTo.Root) {
			continue
		}
		f.triedAt = upTo.Slot
		return s.add(s.export(f, upTo.Slot), upTo)
	}
	if s.bridgedAt != upTo.Slot {
		s.bridgedAt = upTo.Slot
		return s.bridge(upTo)
	}
	if len(s.queue) == 0 {
		return false, nil
	}
	segment := s.queue[len(s.queue)-1]
	s.queue = s.queue[:len(s.queue)-1]
	if err := s.search(segment); errors.Is(err, disklog.ErrUnreachable) { // each of the others would wait as long
		s.queue = slices.DeleteFunc(s.queue, s.store.log.Archived)
	}
	return true, nil
}

// add passes over an export that does not lead up to the mark, since another may.
func (s *Salvage) add(export []byte, upTo Mark) (more bool, err error) {
	if run, refused := CheckExport(export, upTo); refused == nil && len(run.Records) > 0 {
		_, err = s.store.Add(run)
	}
	return err == nil, err
}

// bridge closes the newest gap if it has no records, so that those before it lead up to its end.
func (s *Salvage) bridge(upTo Mark) (more bool, err error) {
	v := s.store.View(Run{}, Archive)
	export, err := v.Export(v.NewestGap().After)
	v.Close()
	if err != nil { // the segments that are still to be read may be within reach
		return true, err
	}
	return s.add(export, upTo)
}

// unused lists the sealed segments that no entry points to, and that no round has read whole.
func (s *Salvage) unused() (list []disklog.Segment, err error) {
	v := s.store.View(Run{}, Disk)
	defer v.Close()
	used := map[disklog.Segment]bool{}
	for e := range v.index.blocksFrom(0) {
		used[e.at.Segment()] = true
	}
	for _, t := range v.index.tables {
		if t.archived != nil {
			for segment := range t.archived.chunks.Segments() {
				used[segment] = v.index.counts(entry{at: segment.Start()})
			}
		}
	}
	for segment := disklog.Segment(1); segment < s.store.log.End().Segment(); segment++ {
		if !used[segment] && !s.read[segment] {
			list = append(list, segment)
		}
	}
	return list, v.indexError()
}

// search notes the finds that begin in a segment.
func (s *Salvage) search(segment disklog.Segment) error {
	whole, bytes := true, ExportBytes // of the last find
	entries := 0
	err := s.store.log.WithArchive().ReplaySegment(segment, func(e disklog.Entry) bool {
		if entries++; e.Damage != nil {
			whole, bytes = false, ExportBytes
			return true
		}
		pieces, _ := unpack(e.Data) // a commit has none
		for i := range pieces {
			p := &pieces[i]
			if p.index == 0 {
				if bytes >= ExportBytes || s.finds[len(s.finds)-1].root != p.before.Root {
					s.finds, bytes = append(s.finds, find{at: e.At, first: p.Slot}), 0
				}
				f := &s.finds[len(s.finds)-1]
				f.last, f.root = p.Slot, p.Root
			}
			bytes += pieceBytes + p.page.bytes()
		}
		return true
	})
	s.read[segment] = whole && err == nil && entries > 0 // an archive may have had no file for it just now
	return err
}

// export encodes a find's records up to a slot as Export does. What cannot be read is left out, and fails the check.
func (s *Salvage) export(f *find, until wire.Slot) (data []byte) {
	var records []*Record
	until = min(until, f.last)
	more := true
	_ = s.store.log.WithArchive().Replay(f.at, func(e disklog.Entry) bool {
		pieces, _ := unpack(e.Data)
		for i := 0; i < len(pieces) && more; i++ {
			p := &pieces[i]
			switch {
			case len(records) == 0 && (p.Slot < f.first || p.index > 0):
			case p.Slot > until || (len(records) > 0 && p.Slot < records[len(records)-1].Slot):
				more = false
			default:
				records, more = appendPiece(records, p), p.Slot < until || p.index+1 < p.pages
			}
		}
		return more && e.Damage == nil
	})
	for _, r := range slices.Backward(records) {
		data = codec.Append(data, r)
	}
	return data
}
