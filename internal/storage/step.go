package storage

import (
	"cmp"

	"harborline.example/harborline/internal/core/disklog"
)

// damageBytes is what a stretch of damage counts for, so that a step over an empty archive ends too.
const damageBytes = 32 << 10

// wholeSegment is a budget that no segment uses up.
const wholeSegment = 1 << 40

// step is one stretch of the log that is read in order.
type step struct {
	at, end disklog.Position // at reaches end when nothing is left
	budget  int              // of bytes to read
	owns    func(piece) bool
	damages []damage
}

func (n *Node) newStep(at, end disklog.Position, budget int) *step {
	return &step{at: at, end: end, budget: budget, owns: n.owns}
}

// owns tells this seat's piece from another's, whose files may have been copied here. It may run in a Work.
func (n *Node) owns(p piece) bool {
	return len(p) == 0 || len(p) >= n.enoughShards || p[0].Index == n.position
}

// ownLabel returns a record's label, and whether the record is sound and this seat's.
func ownLabel(record []byte, owns func(piece) bool) (label, bool) {
	l, err := decodeLabel(record)
	if err != nil || len(l.Extents) == 0 {
		return l, err == nil
	}
	first, err := decodePiece(l.Root, record[:l.Extents[0].Bytes])
	return l, err == nil && owns(first)
}

// read visits the sound records of the next stretch, and notes the rest as damage.
func (s *step) read(log disklog.Reader, visit func(disklog.Entry, label) error) (err error) {
	paused := false
	readErr := log.Replay(s.at, func(e disklog.Entry) bool {
		if paused = s.budget <= 0 && e.At < s.end; paused || e.At >= s.end {
			return false
		}
		if s.budget -= len(e.Data); e.Damage != nil {
			s.budget -= damageBytes
			s.damages = append(s.damages, damage{from: e.At, to: min(e.Next, s.end)})
		} else if l, own := ownLabel(e.Data, s.owns); own {
			err = visit(e, l)
		} else {
			s.damages = append(s.damages, damage{from: e.At, to: e.Next, root: &l.Root})
		}
		s.at = e.Next
		return err == nil
	})
	if readErr == nil && err == nil && !paused {
		s.at = s.end
	}
	return cmp.Or(err, readErr)
}
