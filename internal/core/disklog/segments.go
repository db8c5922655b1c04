package disklog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
)

// maxOpenSegments bounds the files kept open for reading. Past it, the one opened first is closed.
const maxOpenSegments = 64

// segments is the files of a log.
type segments struct {
	fs  vfs.FS
	dir string

	archive     *metered  // or nil
	copied      bool      // as in Options
	beside      *segments // of Options.Beside, or nil
	catalog     catalog
	searches    searches
	inheritance inheritance
	badFiles    sync.Map // has the segments whose files in the archive the scrub has found unreadable
	awayFiles   sync.Map // the segments that were reported as missing, short or bad
	failed      failedReads
	succession  succession
	newest      atomic.Uint32 // the highest segment, wherever it is
	removing    sync.Mutex    // held while a segment leaves the disk

	mu      sync.Mutex
	onDisk  map[Segment]identity
	readers []*reader // in the order that they were opened
}

// reader is an open segment. It is closed once it is neither listed nor in use.
type reader struct {
	io.ReaderAt
	file     vfs.File // nil if the segment is read from the archive
	archived int64    // its size there
	segment  Segment
	identity
	users int
}

// openSegments also returns the twins of findFiles.
func openSegments(fs vfs.FS, dir string, opts Options) (s *segments, twins []segmentName, err error) {
	if err := durable.MkdirAll(fs, dir, 0o700); err != nil {
		return nil, nil, err
	}
	s = &segments{fs: fs, dir: dir, archive: opts.archive, copied: opts.Copied, onDisk: map[Segment]identity{}}
	s.catalog.eras, s.searches.noGuessing, s.searches.keptErasOnly = opts.eras, opts.NoGuessing, opts.KeptErasOnly
	if opts.Beside != nil {
		s.beside = opts.Beside.segments
	}
	if err = s.catalog.open(fs, dir, s.archive != nil); err == nil {
		twins, err = s.findFiles()
	}
	if err = errors.Join(err, durable.SyncDir(fs, dir)); err != nil {
		s.close()
		return nil, nil, err
	}
	s.newest.Store(uint32(slices.Max(append(s.list(), Segment(s.catalog.last.Load())))))
	return s, twins, nil
}

func (s *segments) path(segment Segment, id identity) string {
	return s.fs.PathJoin(s.dir, fileName(segment, id))
}

func (s *segments) has(segment Segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, exists := s.onDisk[segment]
	return exists
}

func (s *segments) list() []Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.onDisk))
}

func (s *segments) create(segment Segment) (vfs.File, uint32, error) {
	// Nothing but checksums and names depend on the salt, so a seeded run still replays.
	id := identity{salt: rand.Uint32(), version: formatVersion, era: s.catalog.eras.present()}
	file, err := s.fs.Create(s.path(segment, id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, 0, err
	}
	if err := durable.SyncDir(s.fs, s.dir); err != nil {
		return nil, 0, errors.Join(err, file.Close(), s.fs.Remove(s.path(segment, id)))
	}
	s.add(segment, id)
	return file, id.salt, nil
}

// add takes a file for the newest segment.
func (s *segments) add(segment Segment, id identity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onDisk[segment] = id
	s.newest.Store(uint32(segment))
}

func (s *segments) identityOf(segment Segment) identity {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onDisk[segment]
}

func (s *segments) openForWriting(segment Segment) (vfs.File, error) {
	return s.fs.OpenReadWrite(s.path(segment, s.identityOf(segment)), vfs.WriteCategoryUnspecified)
}

// acquire opens a segment for reading. The caller must release it.
func (s *segments) acquire(segment Segment, fromArchive bool) (*reader, error) {
	if r, err := s.acquireFile(segment); r != nil || err != nil {
		return r, err
	}
	if !fromArchive && s.archived(segment) {
		return nil, ErrArchived
	}
	l, err := s.listing(segment)
	if err != nil {
		return nil, err
	}
	copied := s.copyOf(segment, l.identity)
	return &reader{ReaderAt: copied, archived: l.size, segment: segment, identity: l.identity, users: 1}, nil
}

// acquireFile returns nothing at all if the segment is not on the disk.
func (s *segments) acquireFile(segment Segment) (*reader, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range slices.Backward(s.readers) {
		if r.segment == segment {
			r.users++
			return r, nil
		}
	}
	id, exists := s.onDisk[segment]
	if !exists {
		return nil, nil
	}
	file, err := s.fs.Open(s.path(segment, id))
	if err != nil {
		return nil, unreadable(err)
	}
	disableReadAhead(file)
	if len(s.readers) == maxOpenSegments {
		s.unlist(0)
	}
	r := &reader{ReaderAt: file, file: file, segment: segment, identity: id, users: 2} // the list, and the caller
	s.readers = append(s.readers, r)
	return r, nil
}

func (s *segments) release(r *reader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.leave()
}

func (r *reader) leave() {
	if r.users--; r.users == 0 && r.file != nil {
		_ = r.file.Close() // nothing was written through it
	}
}

func (r *reader) size() (int64, error) {
	if r.file == nil {
		return r.archived, nil
	}
	info, err := r.file.Stat()
	if err != nil {
		return 0, r.explain(err)
	}
	return info.Size(), nil
}

func (s *segments) unlist(i int) {
	s.readers[i].leave()
	s.readers = slices.Delete(s.readers, i, i+1)
}

// readFull fills buf. A file that ends too soon is damaged.
func (r *reader) readFull(buf []byte, offset int64) error {
	n, err := r.ReadAt(buf, offset)
	switch {
	case n == len(buf):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: segment %d ends before byte %d", ErrCorrupt, r.segment, offset+int64(len(buf)))
	default:
		return r.explain(err)
	}
}

// explain says what a failed read means. The archive's errors say that themselves.
func (r *reader) explain(err error) error {
	if r.file == nil {
		return err
	}
	return unreadable(err)
}

// remove deletes a segment's file, once the catalog says where it went.
func (s *segments) remove(segment Segment, went listing) error {
	s.removing.Lock()
	defer s.removing.Unlock()
	if !s.has(segment) {
		return nil
	}
	if s.archive != nil {
		if err := s.catalog.set(segment, went); err != nil {
			return err
		}
	}
	s.mu.Lock()
	id := s.onDisk[segment]
	delete(s.onDisk, segment)
	if i := slices.IndexFunc(s.readers, func(r *reader) bool { return r.segment == segment }); i >= 0 {
		s.unlist(i)
	}
	s.mu.Unlock()
	if err := s.fs.Remove(s.path(segment, id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.SyncDir(s.fs, s.dir); !IsShortage(err) {
		return err
	}
	return nil // a file that a crash brings back is only removed again
}

func (s *segments) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.readers) > 0 {
		s.unlist(0)
	}
	clear(s.onDisk)
	s.catalog.close()
}
