package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
)

// A file holds one subtree, and is never changed:
//
//	| the subtree, packed | the forks above its pages | for each page: its offset, its length and its CRC-32C, 4 each |
//
// A page is a subtree that is small enough to be read at once, or else the head of a bucket. The last two parts are the file's
// index, which stays in memory. Its forks are nodes, with parents first. A ref of theirs is twice a fork's number plus two, or
// twice a page's number plus one.

const (
	pageEntryBytes = 12
	// syncEveryBytes has a file reach the disk as it is written, so that its sync holds up no other.
	syncEveryBytes = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ErrChecksum comes with ErrPages if a file has changed since it was written.
var ErrChecksum = errors.New("its bytes are not those that were written")

// label describes a file. A checkpoint keeps it.
type label struct {
	batch  uint64 // with the prefix, it names the file
	prefix prefix
	hash   sig.Hash
	size   Size

	packedBytes, forks, pages uint32
	packedSum, indexSum       uint32
}

// Code implements codec.Value.
func (l *label) Code(c *codec.Coder) {
	codec.Uint(c, &l.batch)
	c.Fixed(l.prefix.first[:])
	l.hash.Code(c)
	for _, n := range []*int{&l.prefix.depth, &l.size.Keys, &l.size.Bytes} {
		unsigned := uint32(*n)
		if codec.Uint(c, &unsigned); int(unsigned) != *n { // others may read a label that is being encoded
			*n = int(unsigned)
		}
	}
	for _, n := range []*uint32{&l.packedBytes, &l.forks, &l.pages, &l.packedSum, &l.indexSum} {
		codec.Uint(c, n)
	}
}

func (l *label) name() string { return fmt.Sprintf("%016x-%s", l.batch, l.prefix) }

// file is open for as long as it is reachable, so its readers need not mind that it is replaced or deleted.
type file struct {
	label
	folder *Folder
	handle vfs.File // nil if the subtree is empty, which needs no file
	index  []byte
}

func (f *file) root() ref {
	if f.forks > 0 {
		return 2
	}
	return ref(f.pages)
}

func isFork(r ref) bool { return r != 0 && r%2 == 0 }

func (f *file) fork(r ref) node { return node(f.index[int(r/2-1)*forkBytes:][:forkBytes]) }

// page is where one lies in its file.
type page struct {
	offset, length int
	sum            uint32
}

func (f *file) page(number int) page {
	entry := f.index[int(f.forks)*forkBytes+number*pageEntryBytes:]
	word := func(i int) uint32 { return binary.LittleEndian.Uint32(entry[4*i:]) }
	return page{int(word(0)), int(word(1)), word(2)}
}

// descend follows a path through the index, down to a depth at most.
func (f *file) descend(p *path, limit int) (at ref, depth int) {
	for at, depth = f.root(), f.prefix.depth; depth < limit && isFork(at); depth++ {
		at = f.fork(at).child(p.digit(depth))
	}
	return at, depth
}

// indexer cuts a packed subtree into pages.
type indexer struct {
	pageBytes    int
	forks, pages []byte
}

func (x *indexer) add(p packed, offset int) ref {
	if len(p) == 0 {
		return 0
	}
	if len(p) > x.pageBytes && p.isFork() {
		at := len(x.forks)
		x.forks = append(x.forks, p[1:packedForkBytes]...)
		for digit := range fanOut {
			child, start := p.child(digit)
			added := x.add(child, offset+start)
			node(x.forks[at:]).setRef(digit, added)
		}
		return ref(2*at/forkBytes + 2)
	}
	if len(p) > x.pageBytes {
		_, end := p.head(new([bucketLeaves]stored))
		p = p[:end]
	}
	for _, word := range [...]uint32{uint32(offset), uint32(len(p)), checksum(p)} {
		x.pages = binary.LittleEndian.AppendUint32(x.pages, word)
	}
	return ref(2*len(x.pages)/pageEntryBytes - 1)
}

// write completes a file's label, and stores its subtree. Unless it is a draft, that makes its content durable.
func (f *file) write(content packed, draft bool) error {
	if len(content) == 0 {
		return nil
	}
	x := indexer{pageBytes: f.folder.pageBytes()}
	x.add(content, 0)
	f.index = slices.Concat(x.forks, x.pages)
	f.packedBytes, f.forks, f.pages = uint32(len(content)), uint32(len(x.forks)/forkBytes), uint32(len(x.pages)/pageEntryBytes)
	f.packedSum, f.indexSum = checksum(content), checksum(f.index)
	fill := func(out vfs.File) (err error) {
		written := 0
		for chunk := range slices.Chunk(content, syncEveryBytes) {
			if _, err = out.Write(chunk); err != nil {
				return err
			}
			if written += len(chunk); !draft && len(chunk) == syncEveryBytes {
				if _, err = out.SyncTo(int64(written)); err != nil {
					return err
				}
			}
		}
		_, err = out.Write(slices.Clone(f.index)) // a Write may change what it is given
		return err
	}
	create := durable.Write
	if draft {
		create = writeDraft
	}
	if err := create(f.folder.fs, f.path(), fill); err != nil {
		return err
	}
	return f.openHandle()
}

func writeDraft(fs vfs.FS, path string, fill func(vfs.File) error) error {
	out, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(fill(out), out.Close())
}

func (f *file) path() string { return f.folder.path(f.name()) }

func (f *file) openHandle() (err error) {
	f.handle, err = f.folder.fs.Open(f.path(), vfs.RandomReadsOption)
	return err
}

// open reads the index of a file whose label is known.
func (f *file) open() error {
	if f.pages == 0 {
		return nil
	}
	if err := f.openHandle(); err != nil {
		return err
	}
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	length := int64(f.forks)*forkBytes + int64(f.pages)*pageEntryBytes
	if info.Size() != int64(f.packedBytes)+length {
		return f.failed(ErrChecksum)
	}
	f.index, err = f.readChecked(nil, page{int(f.packedBytes), int(length), f.indexSum})
	return err
}

// failed wraps the error of every read.
func (f *file) failed(err error) error {
	if f.index != nil { // every start reads the index anyway
		f.folder.suspect()
	}
	return fmt.Errorf("%w: %s: %w", ErrPages, f.path(), err)
}

// read reuses room if that is large enough.
func (f *file) read(room []byte, offset, length int) ([]byte, error) {
	room = slices.Grow(room[:0], length)[:length]
	if length == 0 {
		return room, nil
	}
	if n, err := f.handle.ReadAt(room, int64(offset)); n < length {
		return nil, f.failed(cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return room, nil
}

func (f *file) readChecked(room []byte, p page) ([]byte, error) {
	data, err := f.read(room, p.offset, p.length)
	if err == nil && checksum(data) != p.sum {
		return nil, f.failed(ErrChecksum)
	}
	return data, err
}

// reader reads files for one goroutine. It keeps what it has read and checked last. What its methods return is valid until the
// next call.
type reader struct {
	file   *file
	offset int
	data   []byte
}

func (r *reader) holds(f *file, offset, length int) bool {
	return r.file == f && offset >= r.offset && offset+length <= r.offset+len(r.data)
}

func (r *reader) page(f *file, p page) (_ packed, err error) {
	if !r.holds(f, p.offset, p.length) {
		r.file, r.offset = f, p.offset
		f.folder.reads.Add(1)
		if r.data, err = f.readChecked(r.data, p); err != nil {
			return nil, err
		}
	}
	return r.data[p.offset-r.offset:][:p.length], nil
}

func (r *reader) whole(f *file) (packed, error) {
	return r.page(f, page{0, int(f.packedBytes), f.packedSum})
}

// descend follows a path to its bucket, or to a depth. It returns the subtree there and its offset, or a fork of the index.
func (r *reader) descend(f *file, p *path, limit int) (sub packed, offset int, fork node, err error) {
	at, depth := f.descend(p, limit)
	if isFork(at) {
		return nil, 0, f.fork(at), nil
	} else if at == 0 {
		return nil, 0, nil, nil
	}
	found := f.page(int(at / 2))
	sub, err = r.page(f, found)
	for offset = found.offset; depth < limit && sub.isFork(); depth++ {
		child, start := sub.child(p.digit(depth))
		sub, offset = child, offset+start
	}
	return sub, offset, nil, err
}

// get returns a key's value, or nil.
func (r *reader) get(f *file, p *path, key []byte) ([]byte, error) {
	bucket, offset, _, err := r.descend(f, p, maxDepth)
	var room [bucketLeaves]stored
	keys, _ := bucket.head(&room)
	for i := range keys {
		if bytes.Equal(keys[i].key, key) {
			return r.value(f, offset, &keys[i])
		}
	}
	return nil, err
}

// value is that of a key in the bucket at an offset.
func (r *reader) value(f *file, offset int, s *stored) ([]byte, error) {
	if offset += s.offset; !s.long() {
		return s.inline, nil
	} else if r.holds(f, offset, s.length) {
		return r.data[offset-r.offset:][:s.length], nil
	}
	value, err := f.read(nil, offset, s.length)
	if err == nil && sha256.Sum256(value) != sig.Hash(s.inline) {
		return nil, f.failed(ErrChecksum)
	}
	return value, err
}

// appendNode appends a subtree's top node as it is hashed. The subtree's parent must be a fork.
func (r *reader) appendNode(n node, f *file, p prefix) (node, error) {
	sub, _, fork, err := r.descend(f, &p.first, p.depth)
	if fork != nil {
		return append(n, fork[:forkHashBytes]...), nil
	} else if sub.isFork() {
		return append(n, sub.hashes()...), nil
	}
	var room [bucketLeaves]stored
	keys, _ := sub.head(&room)
	for i := range keys {
		l := keys[i].leaf()
		n = append(n, l[:]...)
	}
	return n, err
}

// Span is some consecutive pages of a file.
type Span struct {
	file     *file
	from, to int
}

func (s Span) extent() (offset, end int) {
	if offset, end = s.file.page(s.from).offset, int(s.file.packedBytes); s.to < int(s.file.pages) {
		end = s.file.page(s.to).offset
	}
	return offset, end
}

// Each visits the keys and values in the tree's order. Their bytes never change.
func (s Span) Each(visit func(key, value []byte)) error {
	if s.from == s.to {
		return nil
	}
	f := s.file
	offset, end := s.extent()
	data, err := f.read(nil, offset, end-offset)
	if err != nil {
		return err
	}
	for number := s.from; number < s.to; number++ {
		p := f.page(number)
		rest := packed(data[p.offset-offset:])
		if checksum(rest[:p.length]) != p.sum || (!rest.isFork() && !rest.hasItsLongValues()) {
			return f.failed(ErrChecksum)
		}
		rest.each(visit)
	}
	return nil
}

// hasItsLongValues checks those of a bucket against its head.
func (p packed) hasItsLongValues() bool {
	var room [bucketLeaves]stored
	keys, _ := p.head(&room)
	return !slices.ContainsFunc(keys, func(s stored) bool {
		return s.long() && (s.offset+s.length > len(p) || sha256.Sum256(p[s.offset:][:s.length]) != sig.Hash(s.inline))
	})
}

// span returns the pages that may have paths with a prefix.
func (f *file) span(p prefix) Span {
	at, _ := f.descend(&p.first, p.depth)
	if at == 0 {
		return Span{}
	}
	outermost := func(digits ...int) int {
		r := at
		for isFork(r) {
			fork := f.fork(r)
			r = fork.child(digits[slices.IndexFunc(digits, func(digit int) bool { return fork.child(digit) != 0 })])
		}
		return int(r / 2)
	}
	return Span{f, outermost(0, 1, 2, 3), outermost(3, 2, 1, 0) + 1}
}
