package pack

import (
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file and reader_test.go have a plain reader for the tests, which waits for its chunks. A node has its own, which does not.

// ErrTooFewStripes says that too few holders gave a true chunk of some row.
var ErrTooFewStripes = errors.New("too few stripes of the pack could be read")

// Source fetches a chunk from its holder. It may fail or lie, but must not change a chunk that it has returned.
type Source func(at Address) (Chunk, error)

// Stripes gives a pack's true chunks, while any Needed holders of each row are honest. It holds one row.
type Stripes struct {
	pack   wire.Pack
	source Source
	code   reedsolomon.Encoder // made by the first rebuild
	failed wire.MemberSet
	row    int
	known  [][]byte // the row's true chunks, by stripe
}

// NewStripes fetches nothing yet.
func NewStripes(p wire.Pack, source Source) (*Stripes, error) {
	if err := p.Check(); err != nil {
		return nil, err
	}
	return &Stripes{pack: p, source: source, known: make([][]byte, p.Coding.Shards)}, nil
}

// Failed has the stripes that have given an error or a false chunk.
func (s *Stripes) Failed() wire.MemberSet { return s.failed }

// Chunk returns a chunk's data, from its holder or else from the others. The caller must not change it. A rebuilt chunk is
// the one under the root if the pack is a codeword, as every certified pack is.
func (s *Stripes) Chunk(at Address) ([]byte, error) {
	if err := checkAddress(&s.pack, at); err != nil {
		return nil, err
	}
	if at.Row != s.row {
		s.row = at.Row
		clear(s.known)
	}
	if s.known[at.Stripe] == nil {
		if err := s.gather(at.Stripe); err != nil {
			return nil, err
		}
	}
	return s.known[at.Stripe], nil
}

// gather fetches chunks of the row until it has the wanted one, or enough to rebuild it.
func (s *Stripes) gather(wanted uint8) error {
	lacking := s.lacking(wanted)
	short := int(s.pack.Coding.Needed) - (len(s.known) - len(lacking))
	var cause error
	for _, stripe := range lacking {
		if short <= 0 {
			break
		}
		if err := s.fetch(stripe); err != nil {
			cause = err
			s.failed.Add(stripe)
		} else if stripe == wanted {
			return nil
		} else {
			short--
		}
	}
	if short > 0 {
		// The cause is only text, so that no holder's error passes for a verdict on the pack.
		return fmt.Errorf("%w: row %d needs %d more; the last failure: %s", ErrTooFewStripes, s.row, short, cause.Error())
	}
	return s.rebuild(wanted)
}

// lacking lists the stripes whose chunks of the row are unknown, in the order in which to ask them.
func (s *Stripes) lacking(wanted uint8) []uint8 {
	order := []uint8{wanted}
	for stripe := range s.pack.Coding.Shards {
		if stripe != wanted && s.known[stripe] == nil {
			order = append(order, stripe)
		}
	}
	failed := slices.DeleteFunc(slices.Clone(order), func(stripe uint8) bool { return !s.failed.Has(stripe) })
	return append(slices.DeleteFunc(order, s.failed.Has), failed...)
}

func (s *Stripes) fetch(stripe uint8) error {
	at := Address{stripe, s.row}
	chunk, err := s.source(at)
	if err == nil {
		_, err = CheckChunk(&s.pack, at, chunk)
	}
	if err == nil {
		s.known[stripe] = chunk.Data
	}
	return err
}

func (s *Stripes) rebuild(wanted uint8) (err error) {
	if s.code == nil {
		if s.code, err = newCode(s.pack.Coding); err != nil {
			return err
		}
	}
	if wanted < s.pack.Coding.Needed {
		return s.code.ReconstructData(s.known)
	}
	return s.code.Reconstruct(s.known)
}

// walk visits the body's bytes from an offset on, a chunk's share at a time.
func (s *Stripes) walk(offset, length uint64, visit func([]byte) error) error {
	for length > 0 {
		at, skip := locate(&s.pack, offset)
		data, err := s.Chunk(at)
		if err != nil {
			return err
		}
		taken := min(uint64(len(data)-skip), length)
		if err := visit(data[skip:][:taken]); err != nil {
			return err
		}
		offset, length = offset+taken, length-taken
	}
	return nil
}

func (s *Stripes) read(e Extent) (data []byte, _ error) {
	err := s.walk(e.Offset, uint64(e.Length), func(part []byte) error {
		data = append(data, part...)
		return nil
	})
	return data, err
}

// Repair makes every stripe and tree again. What the sink was given counts only if it succeeds.
func (s *Stripes) Repair(sink Sink) (*Built, error) {
	copier, err := NewCopier(s.pack, sink)
	if err != nil {
		return nil, err
	}
	if err := s.walk(0, s.pack.Bytes, copier.out.write); err != nil {
		return nil, err
	}
	return copier.Finish()
}

// Verify gives a Verifier what it wants.
func (s *Stripes) Verify(n *wire.Network, lastBlock sig.Hash) error {
	v, err := NewVerifier(n, s.pack, lastBlock)
	if err != nil {
		return err
	}
	for extent, wanted := v.Wanted(); wanted; extent, wanted = v.Wanted() {
		stored, err := s.read(extent)
		if err != nil {
			return err
		} else if err := v.AddWanted(stored); err != nil {
			return err
		}
	}
	for row := range Rows(&s.pack) {
		data := make([]Checked, s.pack.Coding.Needed)
		for stripe := range s.pack.Coding.Needed {
			if data[stripe].Data, err = s.Chunk(Address{stripe, row}); err != nil {
				return err
			}
		}
		if err := v.AddRow(data); err != nil {
			return err
		}
	}
	return v.Finish()
}
