package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/loan"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// A batch's record is one piece for each section, a label, and the label's length in two bytes.
//
// A piece is the shards held of a section, with their proofs, and a checksum so that it can be read alone. The
// batch's header is not kept: its section roots would add a quarter to the cost of the proofs, readers have them
// from the log, and so has repair.
const (
	recordVersion   = 1
	checksumBytes   = 4
	labelSizeBytes  = 2
	pieceSlackBytes = 24 // more than a piece and its extent add to a shard and its proof
)

// label describes a record.
type label struct {
	Root     sig.Hash
	LastSlot wire.Slot // zero if the batch was known to be ordered
	Gateway  uint8
	contents
}

// contents is what the index keeps of a label.
type contents struct {
	Slot    wire.Slot // that ordered the batch; zero while that is not known
	Signed  bool      // the certificate has this node's receipt
	Extents []extent
}

// extent is the size of a piece.
type extent struct {
	Chain wire.ChainID
	Bytes uint32
}

func (l *label) Code(c *codec.Coder) {
	c.Version(recordVersion)
	l.Root.Code(c)
	codec.Uint(c, &l.LastSlot)
	codec.Uint(c, &l.Gateway)
	l.contents.Code(c)
}

func (t *contents) Code(c *codec.Coder) {
	codec.Uint(c, &t.Slot)
	c.Bool(&t.Signed)
	codec.List(c, &t.Extents, wire.MaxChains)
}

func (e *extent) Code(c *codec.Coder) {
	codec.Uint(c, &e.Chain)
	codec.Uint(c, &e.Bytes)
}

// bytes is the size of all the pieces.
func (t *contents) bytes() (total int) {
	for _, e := range t.Extents {
		total += int(e.Bytes)
	}
	return total
}

// find returns where a chain's piece lies in the record. The size is zero if there is none.
func (t *contents) find(chain wire.ChainID) (offset, size int) {
	for _, e := range t.Extents {
		if e.Chain == chain {
			return offset, int(e.Bytes)
		}
		offset += int(e.Bytes)
	}
	return 0, 0
}

type piece []wire.IndexedShard

func (p *piece) Code(c *codec.Coder) { codec.List(c, (*[]wire.IndexedShard)(p), wire.MaxMembers) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum starts from the root, so that another batch's piece does not pass.
func checksum(root sig.Hash, data []byte) uint32 {
	return crc32.Update(binary.LittleEndian.Uint32(root[:]), castagnoli, data)
}

// spareRecords holds the memory of records that are on disk. They are half of all that a node would allocate.
var spareRecords = sync.Pool{New: func() any { return new([]byte) }}

func recycle(record []byte) {
	loan.End(record)
	spareRecords.Put(&record)
}

// encodeRecord fills in the label's extents.
func encodeRecord(l *label, sections []wire.SectionRef, pieces []piece) []byte {
	room := 2 * len(l.Root)
	for _, p := range pieces {
		for _, s := range p {
			room += len(s.Data) + len(s.Proof)*len(l.Root) + pieceSlackBytes
		}
	}
	record := slices.Grow((*spareRecords.Get().(*[]byte))[:0], room)
	l.Extents = make([]extent, len(pieces))
	for i := range pieces {
		start := len(record)
		record = codec.Append(record, &pieces[i])
		record = binary.LittleEndian.AppendUint32(record, checksum(l.Root, record[start:]))
		l.Extents[i] = extent{sections[i].Chain, uint32(len(record) - start)}
	}
	return appendLabel(record, l)
}

func appendLabel(pieces []byte, l *label) []byte {
	record := codec.Append(pieces, l)
	return binary.LittleEndian.AppendUint16(record, uint16(len(record)-len(pieces)))
}

// relabel copies a record's pieces under another label.
func relabel(record []byte, l *label) []byte { return appendLabel(slices.Clone(record[:l.bytes()]), l) }

func decodeLabel(record []byte) (l label, err error) {
	end := len(record) - labelSizeBytes
	if end < 0 || int(binary.LittleEndian.Uint16(record[end:])) > end {
		return l, fmt.Errorf("%w: a batch's record has no label", codec.ErrMalformed)
	}
	start := end - int(binary.LittleEndian.Uint16(record[end:]))
	if err = codec.Decode(record[start:end], &l); err == nil && l.bytes() != start {
		err = fmt.Errorf("%w: a batch's record does not match its label", codec.ErrMalformed)
	}
	return l, err
}

// decodePiece returns shards that point into data.
func decodePiece(root sig.Hash, data []byte) (p piece, err error) {
	end := len(data) - checksumBytes
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != checksum(root, data[:end]) {
		return nil, disklog.ErrCorrupt
	}
	err = codec.Borrow(data[:end], &p)
	return p, err
}
