package packing

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// A stripe's file is the wire.Pack, padded with zeros to headerBytes, then the stripe, and then its pack.Tree. The pack and the seat
// settle every byte, so a name never gets other bytes, and a successor's file is the same as its predecessor's.
//
// An added stripe has a pack.AddedTree, whose signature a successor replaces. A late upload can put the old one back, which costs a repair.

const (
	// ShelfDir has the stripes, in a node's data and in its archive.
	ShelfDir    = "packs"
	headerBytes = 128
	// A folder has the packs that begin in folderSlots, which one answer of a bucket lists unless the log is busy.
	folderSlots = 1 << 20
	// archivedMark is a file on the disk, which is there before any stripe goes to the archive.
	archivedMark = "stripes-are-archived"
)

// errDamaged says that a file was read, and is wrong.
var errDamaged damage

type damage struct{}

func (damage) Error() string        { return "the stripe's file is damaged" }
func (damage) Is(target error) bool { return target == disklog.ErrCorrupt }

// shelf is where a node keeps its stripes: its archive, or its disk if it has no archive that it may use. Its methods belong in a Work.
type shelf struct {
	fs      vfs.FS
	dir     string
	archive *archive // or nil
	stripe  uint8
	keys    []sig.PublicKey // whose added stripes the node relies on
	// archiveOnly passes over the disk.
	archiveOnly bool
}

func shelfOf(cfg node.Config) shelf {
	_, position := cfg.Network.Position(cfg.Self.Index)
	s := shelf{fs: cfg.FS, dir: cfg.Dir, stripe: position}
	if cfg.Archiving.Archive != nil {
		s.archive = &archive{Archive: cfg.Archiving.Archive}
	}
	return s
}

// CheckShelf reads a little of a pack's stripe, for a node that is not running. Its error wraps disklog.ErrHollow if that is lost.
func CheckShelf(cfg node.Config, p *wire.Pack) error {
	s := shelfOf(cfg)
	if pack.IsAdded(p, s.stripe) {
		return nil
	}
	err := s.read(sampleOf(p, 0))
	if disklog.AnswerOf(err).IsLoss() {
		return fmt.Errorf("%w: it lacks the stripe of slots %d to %d, which the backup counts on", disklog.ErrHollow, p.First, p.Last)
	}
	return err
}

// requireArchive keeps a node from taking its stripes for lost because of a mistake in its settings.
func (s shelf) requireArchive() error {
	if _, err := s.fs.Stat(s.onDisk(archivedMark)); err == nil && s.archive == nil {
		return errors.New("its stripes are in an archive, so node.toml needs its [archive] table back")
	}
	return nil
}

func folderOf(slot wire.Slot) string {
	return fmt.Sprintf("%s/%08x", ShelfDir, uint64((slot-1)/folderSlots))
}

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

// isArchived reports whether a file is looked for in the archive.
func (s shelf) isArchived(name string) bool {
	_, err := s.fs.Stat(s.onDisk(name))
	return s.archiveOnly || (errors.Is(err, fs.ErrNotExist) && s.archive != nil)
}

// sync is node.Syncer's. A file gets its name only once its content is durable, and its folder is.
func (s shelf) sync(name string) error {
	if s.isArchived(name) {
		return s.archive.Sync(name)
	}
	return durable.SyncDir(s.fs, s.onDisk(path.Dir(name)))
}

// get is node.Archive's.
func (s shelf) get(name string, offset int64, length int) ([]byte, error) {
	if s.archiveOnly {
		return s.archive.Get(name, offset, length)
	}
	file, err := s.fs.Open(s.onDisk(name))
	if errors.Is(err, fs.ErrNotExist) && s.archive != nil {
		return s.archive.Get(name, offset, length)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if length > pack.ChunkBytes { // so it is one step of a pass over the file
		defer disklog.Uncache(file, offset+int64(length))
	}
	data := make([]byte, length)
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

// put stores a finished draft of the node's stripe. A file on the disk is replaced there, since it would hide the archive's.
func (s shelf) put(d *draft, toArchive bool, brake brake) error {
	stripe := &stripeReader{draft: d}
	defer stripe.close()
	if len(d.sums) > 0 {
		file, err := s.fs.Open(d.path)
		if err != nil {
			return err
		}
		defer file.Close()
		stripe.rest = file
	}
	whole := &framed{headerOf(&d.pack), stripe, d.size, codec.Encode(d.tree)}
	name, size := nameOf(&d.pack), headerBytes+d.size+int64(len(whole.tail))
	content := io.NewSectionReader(braked{whole, brake}, 0, size)
	if toArchive && s.isArchived(name) {
		return s.upload(name, content)
	}
	if err := durable.MkdirAll(s.fs, s.onDisk(path.Dir(name)), 0o700); err != nil {
		return err
	}
	return durable.Replace(s.fs, s.onDisk(name), func(file vfs.File) error {
		buffer := make([]byte, min(size, writeBytes))
		for written := int64(0); written < size; written += writeBytes {
			step := buffer[:min(size-written, writeBytes)]
			if _, err := io.ReadFull(content, step); err != nil {
				return err
			} else if _, err := file.Write(step); err != nil {
				return err
			} else if _, err := file.SyncTo(min(size, written+writeBytes)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s shelf) upload(name string, content *io.SectionReader) error {
	if _, err := s.fs.Stat(s.onDisk(archivedMark)); err != nil {
		if err := durable.Replace(s.fs, s.onDisk(archivedMark), func(vfs.File) error { return nil }); err != nil {
			return err
		}
	}
	return s.archive.Put(name, content)
}

// anyOnDisk returns a pack whose stripe is on the disk, and sound. It returns nil if there is none but of some slots.
func (s shelf) anyOnDisk(but spans.Set[wire.Slot]) (*wire.Pack, error) {
	folders, err := s.fs.List(s.onDisk(ShelfDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	s.archive = nil
	for _, folder := range slices.Sorted(slices.Values(folders)) {
		for p, err := range s.packsIn(path.Join(ShelfDir, folder), func(slots spans.Span[wire.Slot]) bool { return !but.Overlaps(slots) }) {
			if err != nil {
				return nil, err
			} else if s.readBack(&p) == nil {
				return &p, nil
			}
		}
	}
	return nil, err
}

// move deletes a stripe from the disk once it has read all of it back from the archive.
func (s shelf) move(p *wire.Pack) error {
	name := nameOf(p)
	file, err := s.fs.Open(s.onDisk(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if s.archiveOnly = true; s.readBack(p) != nil {
		if err := s.upload(name, io.NewSectionReader(file, 0, info.Size())); err != nil {
			return err
		} else if err := s.readBack(p); err != nil {
			return err
		}
	}
	return s.fs.Remove(s.onDisk(name))
}

// leastFileBytes leaves out the tree's lengths and proof.
func leastFileBytes(p *wire.Pack) int64 {
	return headerBytes + int64(pack.StripeBytes(p)) + int64(pack.Rows(p)*len(sig.Hash{}))
}

// probe reads one byte near a file's end, unless the archive shows without a read that the file is ready.
func (s shelf) probe(p *wire.Pack) error {
	if s.isArchived(nameOf(p)) && s.archive.Peek(nameOf(p)) >= leastFileBytes(p) {
		return nil
	}
	data, err := s.get(nameOf(p), leastFileBytes(p)-1, 1)
	if err == nil && len(data) == 0 {
		return fmt.Errorf("%w: it is too short", errDamaged)
	}
	return err
}

// prover reads a file's tree, and checks all of it.
func (s shelf) prover(p *wire.Pack) (*pack.Prover, error) {
	const slack = 1 << 10 // for the lengths and the proof
	var tree interface {
		codec.Value
		Of(*wire.Pack, uint8) bool
		Prover() pack.Prover
	} = new(pack.Tree)
	trees := 1
	if pack.IsAdded(p, s.stripe) {
		tree, trees = new(pack.AddedTree), 1+int(p.Coding.Needed)
	}
	data, err := s.get(nameOf(p), headerBytes+int64(pack.StripeBytes(p)), trees*(pack.Rows(p)*len(sig.Hash{})+slack))
	if err != nil {
		return nil, err
	}
	if codec.Decode(data, tree) != nil || !tree.Of(p, s.stripe) {
		return nil, fmt.Errorf("%w: its tree is not that of the pack", errDamaged)
	}
	return new(tree.Prover()), nil
}

// chunks reads and checks some rows.
func (s shelf) chunks(p *wire.Pack, prover *pack.Prover, first, count int) (chunks []pack.Checked, _ error) {
	data, err := s.get(nameOf(p), headerBytes+int64(first)*pack.ChunkBytes, (count-1)*pack.ChunkBytes+pack.ChunkLength(p, first+count-1))
	for row := first; row < first+count && err == nil; row++ {
		length := min(pack.ChunkLength(p, row), len(data))
		var chunk pack.Checked
		if chunk, err = prover.Check(p, pack.Address{Stripe: s.stripe, Row: row}, data[:length]); err != nil {
			err = fmt.Errorf("%w: %w", errDamaged, err)
		}
		chunks, data = append(chunks, chunk), data[length:]
	}
	return chunks, err
}

// readBack checks every byte of a file, and makes it durable.
func (s shelf) readBack(p *wire.Pack) error {
	r := wholeOf(p, brake{})
	r.sync = true
	return s.read(r)
}

// files lists a folder by name. It leaves out the archive's files if that may not be listed, and then fails with errors.ErrUnsupported.
func (s shelf) files(folder string) (map[string]node.ArchivedFile, error) {
	names, err := s.fs.List(s.onDisk(folder)) // first, since stripes move from there
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	all := map[string]node.ArchivedFile{}
	for _, name := range names {
		if info, err := s.fs.Stat(s.onDisk(path.Join(folder, name))); err == nil {
			all[name] = node.ArchivedFile{Name: name, Size: info.Size()}
		}
	}
	if s.archive == nil {
		return all, nil
	}
	files, err := s.archive.List(folder + "/0") // with which every name begins, since a prefix cannot end in a slash
	for _, file := range files {
		all[file.Name] = cmp.Or(all[file.Name], file)
	}
	return all, err
}

// packsIn yields the packs of a folder's files whose slots are wanted, and ends with any error. It passes over a file whose header is damaged.
// The disk's packs come before the error of an archive that may not be listed.
func (s shelf) packsIn(folder string, wanted func(spans.Span[wire.Slot]) bool) iter.Seq2[wire.Pack, error] {
	return func(yield func(wire.Pack, error) bool) {
		files, unlisted := s.files(folder)
		if unlisted != nil && !errors.Is(unlisted, errors.ErrUnsupported) {
			yield(wire.Pack{}, unlisted)
			return
		}
		for _, name := range slices.Sorted(maps.Keys(files)) {
			var p wire.Pack
			if _, err := fmt.Sscanf(name, nameFormat, &p.First, &p.Last); err != nil || !wanted(p.Slots()) {
				continue
			}
			header, err := s.get(path.Join(folder, name), 0, headerBytes)
			if disklog.AnswerOf(err) == disklog.Unavailable {
				yield(p, err)
				return
			}
			_, err = codec.DecodePrefix(header, &p)
			if err == nil && p.Check() == nil && !p.Empty() && nameOf(&p) == path.Join(folder, name) && !yield(p, nil) {
				return
			}
		}
		if unlisted != nil {
			yield(wire.Pack{}, unlisted)
		}
	}
}

// list returns the packs on the shelf that have any of some slots, and whether those are all. No range spans two folders.
func (s shelf) list(slots spans.Set[wire.Slot]) (packs []wire.Pack, all bool, _ error) {
	all = true
	var folders []string
	for _, span := range slots {
		for slot := span.After + 1; slot <= span.Until; slot += folderSlots - (slot-1)%folderSlots {
			folders = append(folders, folderOf(slot))
		}
	}
	for _, folder := range slices.Compact(folders) {
		for p, err := range s.packsIn(folder, slots.Overlaps) {
			if errors.Is(err, errors.ErrUnsupported) {
				all = false
			} else if err != nil {
				return nil, false, err
			} else {
				packs = append(packs, p)
			}
		}
	}
	return packs, all, nil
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
