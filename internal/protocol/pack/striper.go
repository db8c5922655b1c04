package pack

import (
	"fmt"

	"github.com/klauspost/reedsolomon"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Sink takes every chunk of a pack, row by row. It must copy what it keeps.
type Sink func(at Address, data []byte) error

// Built is what remains of a pack once a Sink has its chunks.
type Built struct {
	Pack  wire.Pack
	Trees []Tree // by stripe
}

// newCode has no cache of inverted matrices, which liars could fill in a large group.
func newCode(coding wire.Coding) (reedsolomon.Encoder, error) {
	code, err := reedsolomon.New(int(coding.Needed), int(coding.Shards)-int(coding.Needed),
		reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		return nil, fmt.Errorf("coding %d of %d stripes: %w", coding.Needed, coding.Shards, err)
	}
	return code, nil
}

// striper turns a body into stripes. It holds one row, and a digest for each chunk.
type striper struct {
	coding wire.Coding
	code   reedsolomon.Encoder
	sink   Sink
	row    []byte // the body's bytes that no row has yet, with room for the parity
	bytes  uint64
	trees  []Tree
}

func newStriper(coding wire.Coding, sink Sink) (*striper, error) {
	code, err := newCode(coding)
	if err != nil {
		return nil, err
	}
	return &striper{
		coding: coding, code: code, sink: sink,
		row: make([]byte, 0, int(coding.Shards)*ChunkBytes), trees: make([]Tree, coding.Shards),
	}, nil
}

func (s *striper) write(data []byte) error {
	if s.bytes += uint64(len(data)); s.bytes > wire.MaxPackBytes {
		return fmt.Errorf("a pack has at most %d bytes", uint64(wire.MaxPackBytes))
	}
	for full := int(rowBytes(s.coding)); len(data) > 0; {
		taken := min(len(data), full-len(s.row))
		if s.row, data = append(s.row, data[:taken]...), data[taken:]; len(s.row) == full {
			if err := s.endRow(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *striper) endRow() error {
	length := int(divideUp(uint64(len(s.row)), uint64(s.coding.Needed)))
	clear(s.row[len(s.row) : int(s.coding.Needed)*length])
	chunks := make([][]byte, s.coding.Shards)
	for i := range chunks {
		chunks[i] = s.row[i*length : (i+1)*length : (i+1)*length]
	}
	s.row = s.row[:0]
	return s.addRow(chunks, nil)
}

// copyRow is write for a whole row, of which no byte is padding. It neither copies nor hashes the data.
func (s *striper) copyRow(data []Checked) error {
	chunks := make([][]byte, s.coding.Shards)
	for i := range chunks {
		if chunks[i] = s.row[i*ChunkBytes : (i+1)*ChunkBytes]; i < len(data) {
			chunks[i] = data[i].Data
		}
	}
	s.bytes += rowBytes(s.coding)
	return s.addRow(chunks, data)
}

// addRow fills in the parity. The first chunks may be known.
func (s *striper) addRow(chunks [][]byte, known []Checked) error {
	if err := s.code.Encode(chunks); err != nil {
		return err
	}
	for i, data := range chunks {
		tree, chunk := &s.trees[i], Checked{Chunk: Chunk{Data: data}}
		if i < len(known) {
			chunk.leaf = known[i].leaf
		}
		tree.Leaves = append(tree.Leaves, chunk.digest())
		if err := s.sink(Address{uint8(i), len(tree.Leaves) - 1}, data); err != nil {
			return err
		}
	}
	return nil
}

// finish gives a pack its coding, length and root.
func (s *striper) finish(p wire.Pack) (*Built, error) {
	if len(s.row) > 0 {
		if err := s.endRow(); err != nil {
			return nil, err
		}
	}
	roots := make([]sig.Hash, len(s.trees))
	for i, tree := range s.trees {
		roots[i] = merkle.New(tree.Leaves).Root()
	}
	top := merkle.New(roots)
	for i := range s.trees {
		s.trees[i].InPack = top.Proof(i)
	}
	p.Coding, p.Bytes, p.Root = s.coding, s.bytes, top.Root()
	if err := p.Check(); err != nil {
		return nil, err
	}
	return &Built{p, s.trees}, nil
}
