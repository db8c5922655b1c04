package pack

import (
	"fmt"

	"harborline.example/harborline/internal/protocol/wire"
)

// Reader reads a pack's blocks and sections. They are the log's if the pack is certified.
type Reader struct {
	stripes *Stripes
	index   *Index
}

// ReadIndex fetches the pack's index.
func (s *Stripes) ReadIndex() (*Index, error) {
	data, err := s.read(IndexExtent(&s.pack))
	if err != nil {
		return nil, err
	}
	return DecodeIndex(&s.pack, data)
}

// NewReader takes the index that was read from the same pack, which a caller may keep for many readers.
func NewReader(stripes *Stripes, index *Index) *Reader { return &Reader{stripes, index} }

// Blocks visits the blocks from a slot on, until visit returns false.
func (r *Reader) Blocks(from wire.Slot, visit func(*wire.FinalBlock) bool) error {
	return scan(r, Blocks, wire.Place{Slot: from}, func(b *blockRecord) bool { return visit(&b.FinalBlock) })
}

// Sections visits a chain's sections from a place on, until visit returns false.
func (r *Reader) Sections(chain wire.ChainID, from wire.Place, visit func(*Section) bool) error {
	if chain == Blocks {
		return fmt.Errorf("chain %d is %w", chain, ErrNotInPack)
	}
	return scan(r, chain, from, visit)
}

// Section returns one section, and checks it against the log's word. So it also serves for a pack whose certificate was lost,
// or that goes on into slots which a recovery has given up.
func (r *Reader) Section(ref Ref) (Content, error) {
	var found *Section
	err := r.Sections(ref.Chain, ref.Place, func(s *Section) bool {
		found = s
		return false
	})
	if err != nil {
		return Content{}, err
	}
	if found != nil && found.Coding == ref.Coding {
		if has, err := found.ref(ref.Chain); err == nil && has == ref {
			return found.Content, nil
		}
	}
	return Content{}, fmt.Errorf("that section of chain %d in slot %d is %w", ref.Chain, ref.Place.Slot, ErrNotInPack)
}

func (r *Reader) records(f Frame) ([]byte, error) {
	stored, err := r.stripes.read(f.Extent())
	if err != nil {
		return nil, err
	}
	return expand(f, stored, nil)
}

func scan[T any, P record[T]](r *Reader, chain wire.ChainID, from wire.Place, visit func(P) bool) error {
	more := true
	for _, f := range r.index.From(chain, from) {
		plain, err := r.records(f)
		if err != nil {
			return err
		}
		err = eachRecord(f, plain, func(record P) bool {
			more = comparePlaces(record.place(), from) < 0 || visit(record)
			return more
		})
		if err != nil || !more {
			return err
		}
	}
	return nil
}
