package history

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// The log has three kinds of entry, each named by its first byte. A block is pieces, compressed with Zstandard: either some
// records of at most one page, or one page of a larger record. A commit follows the blocks of one Add, and has their
// number and the coverage with them. Blocks without a commit do not count. A chunk is a part of an archived table.
const (
	tagS2Block = 1 // as releases up to 0.5.0 compressed it, which takes an eighth more
	tagCommit  = 2
	tagChunk   = 3
	tagBlock   = 4
	// blockBytes ends a block. A lookup reads one.
	blockBytes = 64 << 10
	// pieceBytes is the most that a piece takes without its outcomes.
	pieceBytes = 176
)

// piece is one page of a record, or a record that has none.
type piece struct {
	wire.SlotRoot
	content      sig.Hash
	before       Mark
	time         wire.Time
	index, pages uint32 // of its page, and of the record
	first        uint32 // how many outcomes come before its page
	page         Page
	tree         merkle.Tree // the record's, if that is in memory
}

// Code implements codec.Value.
func (p *piece) Code(c *codec.Coder) {
	p.before.Code(c)
	p.SlotRoot.Code(c)
	p.content.Code(c)
	codec.Uint(c, &p.time)
	for _, n := range []*uint32{&p.index, &p.pages, &p.first} {
		codec.Uint(c, n)
	}
	p.page.code(c, p.time)
}

func (p *piece) key() key { return keyOfPage(p.Slot, p.index) }

func (p *piece) decode() (wire.Outcomes, wire.Calls, error) {
	if p.pages == 0 {
		return nil, nil, nil
	}
	return p.page.decode()
}

func (r *Record) pieces() []piece { return r.piecesIn(nil) }

func (r *Record) piecesIn(room []piece) []piece {
	count := max(len(r.Pages), 1)
	list := slices.Grow(room[:0], count)[:count]
	first := uint32(0)
	for i := range list {
		list[i] = piece{
			SlotRoot: r.SlotRoot, content: r.Content, before: r.Before, time: r.Time, tree: r.Tree,
			index: uint32(i), pages: uint32(len(r.Pages)), first: first,
		}
		if len(r.Pages) > 0 {
			list[i].page, first = r.Pages[i], first+r.Pages[i].Count
		}
	}
	return list
}

// block is one that has yet to be written.
type block struct {
	data []byte
	keys []key
}

// packer cuts records into blocks.
type packer struct {
	entries []entry // of the accounts, with room for those of the blocks
	blocks  []block
	raw     []byte
	packed  []byte
	keys    []key
	last    key
	pieces  []piece // for reuse
}

// newPacker has room for the largest block of these records, unless one page is larger than a block.
func newPacker(records []*Record) *packer {
	size, entries := 0, 0
	for _, r := range records {
		size += pieceBytes + r.Bytes()
		entries += 1 + len(r.keys)
		for i := range r.Pages {
			entries += 1 + len(r.Pages[i].accounts)
		}
	}
	size = min(size, 2*blockBytes)
	return &packer{
		raw: make([]byte, 0, size), packed: make([]byte, 0, size),
		entries: make([]entry, 0, entries),
	}
}

// add takes the record that follows the last one in the chain, unless cut came between.
func (w *packer) add(r *Record) {
	alone := len(r.Pages) > 1
	if alone {
		w.cut()
	}
	w.pieces = r.piecesIn(w.pieces)
	for i := range w.pieces {
		p := &w.pieces[i]
		w.raw, w.last = codec.Append(w.raw, p), p.key()
		w.entries = appendAccountEntries(w.entries, p.page.accounts, p.key())
		if w.keys = append(w.keys, r.keys[p.first:][:p.page.Count]...); alone || len(w.raw) >= blockBytes {
			w.cut()
		}
	}
}

func (w *packer) cut() {
	if len(w.raw) > 0 {
		w.packed = encoder().EncodeAll(w.raw, w.packed[:0])
		w.blocks = append(w.blocks, block{append([]byte{tagBlock}, w.packed...), slices.Concat(w.keys, []key{w.last})})
		w.raw, w.keys = w.raw[:0], w.keys[:0]
	}
}

var errBlock = errors.New("the entry is not a block")

// The log's checksums cover each block. Neither of these starts a goroutine, since it is given no stream, and their options are valid.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(2*blockBytes), zstd.WithAllLitEntropyCompression(true))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(disklog.MaxRecordBytes))
		return d
	})
)

func isBlock(data []byte) bool {
	return len(data) > 0 && (data[0] == tagBlock || data[0] == tagS2Block)
}

func expand(data []byte) ([]byte, error) {
	if !isBlock(data) {
		return nil, errBlock
	} else if data[0] == tagS2Block {
		return s2.Decode(nil, data[1:])
	}
	return decoder().DecodeAll(data[1:], nil)
}

func unpack(data []byte) (pieces []piece, err error) {
	for data, err = expand(data); len(data) > 0 && err == nil; {
		pieces = append(pieces, piece{})
		data, err = codec.DecodePrefix(data, &pieces[len(pieces)-1])
	}
	return pieces, err
}

// entriesOf returns what the index has of a stored block.
func entriesOf(data []byte, at disklog.Position) ([]entry, error) {
	pieces, err := unpack(data)
	if err != nil || len(pieces) == 0 {
		return nil, errBlock
	}
	entries := []entry{{pieces[len(pieces)-1].key(), at}}
	for i := range pieces {
		outcomes, calls, err := pieces[i].decode()
		if err != nil {
			return nil, err
		}
		entries = appendEntries(entries, appendKeys(nil, outcomes), at)
		entries = appendAccountEntries(entries, accountsIn(outcomes, calls), pieces[i].key())
	}
	return entries, nil
}

type commit struct {
	blocks uint32
	Coverage
}

// Code implements codec.Value.
func (m *commit) Code(c *codec.Coder) {
	c.Version(tagCommit)
	codec.Uint(c, &m.blocks)
	m.Coverage.Code(c)
}
