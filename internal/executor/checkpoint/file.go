package checkpoint

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
)

// A file is written once, and holds values in the order of their kinds:
//
//	| values | where each begins, and where the last ends: 8 each | label | the label's length: 4 |
//
// A value and the label are each an S2 block and then its CRC-32C. That of a value starts from its place in the
// file, so that a damaged offset cannot pass one value off as another.

// kind is a sort of value.
type kind uint8

const (
	kindRecord kind = iota // history, only of release 0.1.0: one for each slot that changed the root
	kindIDs                // history: the ids that were used up
	kindPrints             // history, likewise: an index of those, which is no longer read
	kindFences             // history, likewise
	kindState              // state: changes, and a part of a walk
	kindHead               // state: the rest of the chain
	kindPages              // state: the files of a state on disk; in a snapshot, some of their keys
	kindCount
)

const (
	offsetBytes   = 8
	lengthBytes   = 4
	maxLabelBytes = 1 << 10
	bufferBytes   = 32 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// folder is where a series has its files.
type folder struct {
	fs  vfs.FS
	dir string
}

// file is what is remembered of one, and most of its label.
type file struct {
	name    name
	counts  [kindCount]uint32
	bytes   [kindCount]uint64 // as parts of a snapshot
	offsets uint64            // where they begin
	block   sig.Hash          // as in Checkpoint; only a file of history has one
}

// name is a segment's number, and which of its two files is meant.
type name struct {
	number uint64
	suffix string
}

const (
	historySuffix = "history"
	stateSuffix   = "state"
	draftSuffix   = "draft"
)

func (n name) String() string { return fmt.Sprintf("%016x.%s", n.number, n.suffix) }

func parseName(text string) (n name, ok bool) {
	_, err := fmt.Sscanf(text, "%x.%s", &n.number, &n.suffix)
	return n, err == nil && n.String() == text
}

func (d folder) path(n name) string { return d.fs.PathJoin(d.dir, n.String()) }

// Code implements codec.Value.
func (f *file) Code(c *codec.Coder) {
	version, kinds := uint8(formatVersion), kindPages
	if f.counts[kindPages] > 0 {
		version = pagedVersion
	}
	if f.block != (sig.Hash{}) {
		version = blockVersion
	}
	if c.VersionUpTo(&version, blockVersion); version >= pagedVersion {
		kinds = kindCount
	} else if version != formatVersion {
		c.Fail("no release has written format version %d", version)
	}
	codec.Uint(c, &f.name.number)
	codec.Uint(c, &f.offsets)
	for k := range kinds {
		codec.Uint(c, &f.counts[k])
		codec.Uint(c, &f.bytes[k])
	}
	if version == blockVersion {
		f.block.Code(c)
	}
}

// place counts the values before one.
func (f *file) place(k kind, index uint32) uint32 {
	for _, count := range f.counts[:k] {
		index += count
	}
	return index
}

// writer fills one file. Its buffer keeps the first error.
type writer struct {
	*file
	out    *bufio.Writer
	starts []byte
	block  []byte
}

// write makes a file's content durable, but not its name. The label must include f.
func (d folder) write(f *file, label codec.Value, fill func(*writer)) (size int, err error) {
	err = durable.Write(d.fs, d.path(f.name), func(out vfs.File) error {
		w := &writer{file: f, out: bufio.NewWriterSize(out, bufferBytes)}
		fill(w)
		tail := append(binary.BigEndian.AppendUint64(w.starts, f.offsets), w.encode(codec.Encode(label), 0)...)
		tail = binary.BigEndian.AppendUint32(tail, uint32(len(w.block)))
		_, _ = w.out.Write(tail)
		size = int(f.offsets) + len(tail)
		return w.out.Flush()
	})
	return size, err
}

func (w *writer) encode(data []byte, place uint32) []byte {
	w.block = s2.Encode(w.block[:cap(w.block)], data)
	w.block = binary.BigEndian.AppendUint32(w.block, crc32.Update(place, castagnoli, w.block))
	return w.block
}

func (w *writer) put(k kind, data []byte) {
	block := w.encode(data, w.place(k, w.counts[k]))
	w.starts = binary.BigEndian.AppendUint64(w.starts, w.offsets)
	w.offsets += uint64(len(block))
	w.counts[k]++
	w.bytes[k] += 1 + uint64(len(data))
	_, _ = w.out.Write(block)
}

// reader reads a folder's files, and keeps only the last one open.
type reader struct {
	folder
	name name
	open vfs.File
}

func (r *reader) close() {
	if r.open != nil {
		_ = r.open.Close() // nothing was written
		r.open = nil
	}
}

func (r *reader) turnTo(n name) error {
	if r.open != nil && r.name == n {
		return nil
	}
	r.close()
	open, err := r.fs.Open(r.path(n))
	if err == nil {
		r.name, r.open = n, open
	}
	return err
}

func (r *reader) damaged() error { return fmt.Errorf("the file %s is damaged", r.path(r.name)) }

// read returns the bytes from one offset to another.
func (r *reader) read(from, to uint64) ([]byte, error) {
	data := make([]byte, to-from)
	if n, err := r.open.ReadAt(data, int64(from)); n < len(data) {
		return nil, fmt.Errorf("reading %s: %w", r.path(r.name), cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return data, nil
}

func (r *reader) decode(block []byte, place uint32) ([]byte, error) {
	end := len(block) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(block[end:]) != crc32.Update(place, castagnoli, block[:end]) {
		return nil, r.damaged()
	}
	return s2.Decode(nil, block[:end])
}

// label reads the label of the file that f names. The value must include f.
func (r *reader) label(f *file, label codec.Value) error {
	if err := r.turnTo(f.name); err != nil {
		return err
	}
	info, err := r.open.Stat()
	if err != nil {
		return err
	}
	size := uint64(info.Size())
	data, err := r.read(size-min(size, maxLabelBytes), size)
	if err != nil {
		return err
	}
	end := len(data) - lengthBytes
	if end < 0 || binary.BigEndian.Uint32(data[end:]) > uint32(end) {
		return r.damaged()
	}
	if data, err = r.decode(data[end-int(binary.BigEndian.Uint32(data[end:])):end], 0); err != nil {
		return err
	}
	if err = codec.Decode(data, label); err == nil && f.name != r.name {
		return r.damaged()
	}
	return err
}

func (r *reader) get(f *file, k kind, index uint32) ([]byte, error) {
	if err := r.turnTo(f.name); err != nil {
		return nil, err
	}
	place := f.place(k, index)
	at := f.offsets + offsetBytes*uint64(place)
	data, err := r.read(at, at+2*offsetBytes)
	if err != nil {
		return nil, err
	}
	from, to := binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[offsetBytes:])
	if from > to || to > f.offsets {
		return nil, r.damaged()
	}
	if data, err = r.read(from, to); err != nil {
		return nil, err
	}
	return r.decode(data, place)
}
