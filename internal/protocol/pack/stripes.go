package pack

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"harborline.example/harborline/internal/protocol/wire"
)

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

// Failed has the stripes that have given an error or a false chunk. They are asked only when the others are too few.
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
	if err != nil {
		return err
	} else if err := CheckChunk(&s.pack, at, chunk); err != nil {
		return err
	}
	s.known[stripe] = chunk.Data
	return nil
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
		if data == nil { // A length takes memory only once a holder has answered.
			data = make([]byte, 0, e.Length)
		}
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
	if err := s.walk(0, s.pack.Bytes, copier.Add); err != nil {
		return nil, err
	}
	return copier.Finish()
}

// Copier is Repair for a caller that gets the chunks itself.
type Copier struct {
	pack wire.Pack
	out  *striper
}

// NewCopier takes a pack that has passed its Check.
func NewCopier(p wire.Pack, sink Sink) (*Copier, error) {
	out, err := newStriper(p.Coding, sink)
	return &Copier{p, out}, err
}

// Add takes the next data chunk, row by row.
func (c *Copier) Add(chunk []byte) error {
	return c.out.write(chunk[:min(uint64(len(chunk)), c.pack.Bytes-c.out.bytes)])
}

// Finish fails with ErrUnsound unless the stripes that it has made are the pack's.
func (c *Copier) Finish() (*Built, error) {
	built, err := c.out.finish(c.pack)
	if err == nil && built.Pack != c.pack {
		return nil, fmt.Errorf("%w: its stripes are not the coding of one body", ErrUnsound)
	}
	return built, err
}
