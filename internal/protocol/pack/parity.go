package pack

import (
	"github.com/klauspost/reedsolomon"

	"harborline.example/harborline/internal/protocol/wire"
)

// Parity makes single parity chunks again, for a node that keeps only a pack's data. Callers may share it.
type Parity struct {
	code   reedsolomon.Encoder
	shards uint8
}

// NewParity takes the coding of a pack.
func NewParity(coding wire.Coding) (Parity, error) {
	code, err := newCode(coding)
	return Parity{code, coding.Shards}, err
}

// Chunk returns that of a parity stripe, given the row's data chunks. It uses the room of a buffer if that is enough.
func (p Parity) Chunk(data [][]byte, stripe uint8, buffer []byte) ([]byte, error) {
	row, wanted := make([][]byte, p.shards), make([]bool, p.shards)
	copy(row, data)
	row[stripe], wanted[stripe] = buffer[:0], true
	err := p.code.ReconstructSome(row, wanted)
	return row[stripe], err
}
