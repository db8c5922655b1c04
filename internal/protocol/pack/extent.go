package pack

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// This file is for readers. One finds out which chunks it needs, gets them, and then decodes them.

// Extent is the index or a frame, as a part of the body.
type Extent struct {
	Offset uint64
	Length uint32
}

// IndexExtent is where the index lies.
func IndexExtent(p *wire.Pack) Extent { return Extent{p.Bytes - uint64(p.IndexBytes), p.IndexBytes} }

// Extent is where the frame lies.
func (f *Frame) Extent() Extent { return Extent{f.offset, f.Stored} }

// Chunks lists those that have the extent, in order.
func (e Extent) Chunks(p *wire.Pack) (chunks []Address) {
	for offset := e.Offset; offset < e.Offset+uint64(e.Length); {
		at, skip := locate(p, offset)
		chunks, offset = append(chunks, at), offset+uint64(ChunkLength(p, at.Row)-skip)
	}
	return chunks
}

// Cut returns the extent's bytes, given the data of its Chunks.
func (e Extent) Cut(p *wire.Pack, chunks [][]byte) []byte {
	_, skip := locate(p, e.Offset)
	return slices.Concat(chunks...)[skip:][:e.Length]
}

// Blocks visits the records of a frame of that stream, given the bytes of its Extent.
func (f *Frame) Blocks(stored []byte, visit func(*wire.FinalBlock)) error {
	return visitAll(*f, stored, func(b *blockRecord) { visit(&b.FinalBlock) })
}

// Sections is Blocks for a frame of a chain.
func (f *Frame) Sections(stored []byte, visit func(*Section)) error {
	return visitAll(*f, stored, visit)
}

func visitAll[T any, P record[T]](f Frame, stored []byte, visit func(P)) error {
	plain, err := expand(f, stored, nil)
	if err != nil {
		return err
	}
	return eachRecord(f, plain, func(r P) bool {
		visit(r)
		return true
	})
}

// RebuildData fills in the data chunks that are nil in a row, which must have Needed true chunks.
func RebuildData(coding wire.Coding, row [][]byte) error {
	code, err := newCode(coding)
	if err != nil {
		return err
	}
	return code.ReconstructData(row)
}
