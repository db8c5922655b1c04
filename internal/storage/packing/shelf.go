package packing

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// A stripe's file is the wire.Pack, padded with zeros to headerBytes, then the stripe, and then its pack.Tree. The pack and the seat
// settle every byte, so a name never gets other bytes, and a successor's file is the same as its predecessor's.

const (
	headerBytes = 128
	// A folder has the packs that begin in folderSlots, which are about as many as one answer of a bucket lists.
	folderSlots = 1 << 20
	// readBackRows are read at a time.
	readBackRows = 64
)

// errDamaged says that a file was read, and is wrong.
var errDamaged = errors.New("the stripe's file is damaged")

func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, pack.ErrFalseChunk)
}

// shelf is where a node keeps its stripes: its archive, or its disk if it has no archive that it may use. Its methods belong in a Work.
type shelf struct {
	fs      vfs.FS
	dir     string
	archive node.Archive // or nil
	stripe  uint8
}

func folderOf(slot wire.Slot) string { return fmt.Sprintf("packs/%08x", uint64((slot-1)/folderSlots)) }

const nameFormat = "%016x-%016x-"

func nameOf(p *wire.Pack) string {
	id := p.ID()
	return path.Join(folderOf(p.First), fmt.Sprintf(nameFormat+"%x.stripe", uint64(p.First), uint64(p.Last), id[:]))
}

func headerOf(p *wire.Pack) []byte {
	header := make([]byte, headerBytes)
	copy(header, codec.Encode(p))
	return header
}

func (s shelf) onDisk(name string) string { return s.fs.PathJoin(s.dir, name) }

// get is node.Archive's.
func (s shelf) get(name string, offset int64, length int) ([]byte, error) {
	file, err := s.fs.Open(s.onDisk(name))
	if errors.Is(err, fs.ErrNotExist) && s.archive != nil {
		return s.archive.Get(name, offset, length)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, length)
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

// put stores a finished draft of the node's stripe. A file on the disk is replaced there, since it would hide the archive's.
func (s shelf) put(d *draft, toArchive bool) error {
	stripe, err := s.fs.Open(d.path)
	if err != nil {
		return err
	}
	defer stripe.Close()
	whole := &framed{headerOf(&d.pack), stripe, d.size, codec.Encode(&d.trees[0])}
	name, content := nameOf(&d.pack), io.NewSectionReader(whole, 0, headerBytes+d.size+int64(len(whole.tail)))
	if _, err := s.fs.Stat(s.onDisk(name)); errors.Is(err, fs.ErrNotExist) && toArchive && s.archive != nil {
		return s.archive.Put(name, content)
	}
	if err := durable.MkdirAll(s.fs, s.onDisk(path.Dir(name)), 0o700); err != nil {
		return err
	}
	return durable.Replace(s.fs, s.onDisk(name), func(file vfs.File) error {
		_, err := io.Copy(file, content)
		return err
	})
}

// prover reads a file's tree, and checks all of it.
func (s shelf) prover(p *wire.Pack) (*pack.Prover, error) {
	const slack = 1 << 10 // for the lengths and the proof
	data, err := s.get(nameOf(p), headerBytes+int64(pack.StripeBytes(p)), pack.Rows(p)*len(sig.Hash{})+slack)
	if err != nil {
		return nil, err
	}
	var tree pack.Tree
	if codec.Decode(data, &tree) != nil || !tree.Of(p, s.stripe) {
		return nil, fmt.Errorf("%w: its tree is not that of the pack", errDamaged)
	}
	return new(tree.Prover()), nil
}

// chunks reads and checks some rows.
func (s shelf) chunks(p *wire.Pack, prover *pack.Prover, first, count int) (chunks []pack.Chunk, _ error) {
	data, err := s.get(nameOf(p), headerBytes+int64(first)*pack.ChunkBytes, (count-1)*pack.ChunkBytes+pack.ChunkLength(p, first+count-1))
	for row := first; row < first+count && err == nil; row++ {
		length := min(pack.ChunkLength(p, row), len(data))
		chunks, data = append(chunks, prover.Chunk(row, data[:length])), data[length:]
		err = pack.CheckChunk(p, pack.Address{Stripe: s.stripe, Row: row}, chunks[row-first])
	}
	return chunks, err
}

// check reads the tree and one row. The tree comes last in the file, so that also finds one that was cut short.
func (s shelf) check(p *wire.Pack, row int) error {
	prover, err := s.prover(p)
	if err == nil {
		_, err = s.chunks(p, prover, row, 1)
	}
	return err
}

// readBack checks every byte of a file.
func (s shelf) readBack(p *wire.Pack) error {
	header, err := s.get(nameOf(p), 0, headerBytes)
	if err != nil {
		return err
	} else if !slices.Equal(header, headerOf(p)) {
		return fmt.Errorf("%w: it begins with another pack", errDamaged)
	}
	prover, err := s.prover(p)
	for row := 0; row < pack.Rows(p) && err == nil; row += readBackRows {
		_, err = s.chunks(p, prover, row, min(readBackRows, pack.Rows(p)-row))
	}
	return err
}

// list returns the packs of a folder's files that end past a slot. It passes over a file whose header is damaged.
func (s shelf) list(folder string, after wire.Slot) (packs []wire.Pack, _ error) {
	names, err := s.fs.List(s.onDisk(folder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if s.archive != nil {
		files, err := s.archive.List(folder + "/0") // with which every name begins, since a prefix cannot end in a slash
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return nil, err
		}
		for _, file := range files {
			names = append(names, file.Name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		var first, last wire.Slot
		if _, err := fmt.Sscanf(name, nameFormat, &first, &last); err != nil || last <= after {
			continue
		}
		header, err := s.get(path.Join(folder, name), 0, headerBytes)
		if err != nil && !isDamage(err) {
			return nil, err
		}
		var p wire.Pack
		if _, err := codec.DecodePrefix(header, &p); err == nil && p.Check() == nil && nameOf(&p) == path.Join(folder, name) {
			packs = append(packs, p)
		}
	}
	return packs, nil
}

// framed is a file between two lists of bytes.
type framed struct {
	head []byte
	file io.ReaderAt
	size int64
	tail []byte
}

func (f *framed) ReadAt(buf []byte, offset int64) (count int, err error) {
	for count < len(buf) && err == nil {
		rest, at, read := buf[count:], offset+int64(count)-int64(len(f.head)), 0
		switch {
		case at < 0:
			read = copy(rest, f.head[at+int64(len(f.head)):])
		case at < f.size:
			read, err = io.ReadFull(io.NewSectionReader(f.file, at, f.size-at), rest[:min(int64(len(rest)), f.size-at)])
		case at-f.size < int64(len(f.tail)):
			read = copy(rest, f.tail[at-f.size:])
		default:
			err = io.EOF
		}
		count += read
	}
	return count, err
}
