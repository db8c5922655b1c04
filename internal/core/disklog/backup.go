package disklog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
)

// IsSegment reports whether a file's name is that of a segment.
func IsSegment(name string) bool {
	_, ok := parseName(name)
	return ok
}

// Written is the length of a segment's file without the zeros that its log has prepared for later records. A copy of
// so many bytes is what a crash could have left, also while the log goes on. A longer one could have zeros in place of
// records that the later ones show to be synced, which is damage.
func Written(file io.ReaderAt, size int64) (int64, error) {
	buf := make([]byte, windowBytes)
	for end := size; end > 0; {
		from := max(end-int64(len(buf)), 0)
		n, err := file.ReadAt(buf[:end-from], from)
		if err != nil && !errors.Is(err, io.EOF) { // sealing shortens a file
			return 0, err
		}
		for i, b := range slices.Backward(buf[:n]) {
			if b != 0 {
				return min(roundUp(from+int64(i)+1, diskBlockBytes), size), nil
			}
		}
		end = from
	}
	return 0, nil
}

// ErrUnknownEra says that a node cannot tell which of its archive's files a recovery has given up.
var ErrUnknownEra = errors.New("the archive has files of an era that the node's registry lacks")

// ErrHollow says that an archive has nothing to add to a backup, and less than it had then.
var ErrHollow = errors.New("the archive is not all there")

// WithoutEras is an archive whose lists leave out the segments of some eras.
func WithoutEras(archive node.Archive, names []sig.Hash) node.Archive {
	return withoutEras{archive, names}
}

type withoutEras struct {
	node.Archive
	names []sig.Hash
}

func (a withoutEras) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	return slices.DeleteFunc(files, func(file node.ArchivedFile) bool {
		n, _ := parseName(file.Name)
		if p, ok := parsePiece(file.Name); ok {
			n = p.segmentName
		}
		return slices.ContainsFunc(a.names, func(name sig.Hash) bool { return n.era == tagOf(name) })
	}), err
}

// ReadLastArchived gives read a log of only the last segment that the core's archive has of its present era, if there is one.
func ReadLastArchived(cfg node.Config, name string, read func(*Log) error) error {
	opts := Options{archive: meter(cfg.Archiving.Archive, prometheus.NewRegistry()), eras: erasOf(cfg.Network)}
	files, err := opts.archive.List(name + "/0")
	if err != nil {
		return fmt.Errorf("%w: %s", ErrUnreachable, err.Error())
	}
	s, _, err := openSegments(vfs.NewMem(), name, opts)
	if err != nil {
		return err
	}
	defer s.close()
	ofOtherEra := func(file node.ArchivedFile) bool {
		n, ok := parseName(file.Name)
		return ok && n.era != opts.eras.present()
	}
	files = slices.DeleteFunc(files, ofOtherEra)
	if files, err = s.withPieces(files, highestOf(files), nil); err != nil {
		return err
	}
	found := s.likeliest(slices.DeleteFunc(files, ofOtherEra))
	if len(found) == 0 {
		return nil
	}
	last := slices.Max(slices.Collect(maps.Keys(found)))
	return s.readApart(last, found[last].listing, read)
}

// Extension says how Extend treats the later segments.
type Extension struct {
	// Fetch copies them to the disk, also those of which there are only pieces. Otherwise they are only entered in the catalog.
	Fetch bool
	// Twins also takes the files whose numbers other disks of the seat have used again, by copies under new numbers in the archive.
	Twins bool
	// Seal is for an owner that drops segments, so that the archive may rightly lack the rest of the backup's last one. That one is
	// then ended where it is. Otherwise it would end in damage.
	Seal bool
	// Unordered is called if Fetch takes files of several disks, and nothing says which disk came last.
	Unordered func()
	// Hole is called with the name of each segment of which Fetch leaves pieces out, since the archive has lost an earlier one, and
	// with the number of each that it has lost whole.
	Hole func(segment string)
	// Before is called ahead of the first change.
	Before func() error
}

// Extend gives a core's log, which is from a backup and not open, the segments that were archived after the backup
// was taken. It returns how many. They may be of another disk of the seat, or of a lost log, so the log's owner must
// check what it reads.
func Extend(cfg node.Config, name string, how Extension) (int, error) {
	opts := Options{archive: meter(cfg.Archiving.Archive, prometheus.NewRegistry()), eras: erasOf(cfg.Network)}
	s, _, err := openSegments(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name), opts)
	if err != nil {
		return 0, err
	}
	defer s.close()
	later, err := s.later(how, loadReported(cfg, s.dir))
	if err == nil && len(later) > 0 && how.Before != nil {
		err = how.Before()
	}
	if last := Segment(s.newest.Load()); err == nil && how.Seal && len(later) > 0 && s.has(last) && later[last].size == 0 {
		err = s.sealAsItIs(last)
	}
	if err != nil {
		return 0, err
	}
	for _, segment := range slices.Sorted(maps.Keys(later)) {
		if how.Fetch {
			err = s.fetch(segment, later[segment])
		} else if err = s.catalog.set(segment, later[segment].listing); err == nil {
			err = s.remove(segment, later[segment].listing)
		}
		if err != nil {
			return 0, err
		}
	}
	return len(later), nil
}

// sealAsItIs leaves a segment alone if its end cannot be read.
func (s *segments) sealAsItIs(segment Segment) error {
	l := &Log{segments: s}
	l.Reader = Reader{log: l}
	if _, err := l.findEnd(segment); l.sealed || errors.Is(err, ErrUnreadable) {
		return nil
	} else if err != nil {
		return err
	}
	return l.seal()
}

// later finds the archive's files past the log's end: a longer copy of its last segment, and those that follow it.
func (s *segments) later(how Extension, damaged *reported) (map[Segment]Twin, error) {
	files, err := s.archive.List(s.fs.PathBase(s.dir) + "/0")
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrUnreachable, err.Error())
	}
	last, hollow, listed := Segment(s.newest.Load()), s.refuseHollow(files, damaged), files
	if how.Fetch {
		if files, err = s.withPieces(files, last, how.Hole); err != nil {
			return nil, err
		}
	}
	for _, file := range files {
		if n, ok := parseName(file.Name); ok && s.catalog.eras.rank(n.era) < 0 {
			return nil, fmt.Errorf("%w, such as %s", ErrUnknownEra, file.Name)
		}
	}
	if hollow != nil {
		return nil, hollow
	}
	if how.Fetch && how.Hole != nil {
		for _, segment := range missingFrom(listed, files, last) {
			how.Hole(fileName(segment, identity{})[:numberDigits])
		}
	}
	own, ownSize := s.identityOf(last), int64(0)
	if s.has(last) {
		if ownSize, err = s.fileSize(segmentName{last, own}); err != nil {
			return nil, err
		}
	}
	all := slices.Clone(files)
	files = slices.DeleteFunc(files, func(file node.ArchivedFile) bool {
		n, ok := parseName(file.Name)
		return ok && (n.segment < last || (n.segment == last && (!s.has(last) || n.salt != own.salt || file.Size <= ownSize)))
	})
	found := map[Segment]Twin{}
	for segment, m := range s.likeliest(files) {
		found[segment] = Twin{segment, m.listing}
	}
	if how.Twins {
		return found, s.copyTwins(files, found)
	} else if !how.Fetch {
		return found, nil
	}
	taken := map[Segment]identity{}
	if s.has(last) {
		taken[last] = own
	}
	for segment, file := range found {
		taken[segment] = file.identity
	}
	rivals, unordered := s.rivalsOf(taken, all)
	for i, rival := range rivals {
		found[max(last, highestOf(files))+1+Segment(i)] = rival
	}
	if unordered && how.Unordered != nil {
		how.Unordered()
	}
	return found, nil
}

// refuseHollow fails if an archive's files end before those that the log has moved there, or the seat has left no trace in it.
// A backup does not count on the files that were away already when it was taken.
func (s *segments) refuseHollow(files []node.ArchivedFile, damaged *reported) error {
	highest, moved := highestOf(files), s.lastListed()
	for moved > highest && damaged.segments[moved] == fileAway {
		moved = s.lastListedUpTo(moved - 1)
	}
	if moved > highest {
		return fmt.Errorf("%w: it lacks segment %d, which the backup counts on", ErrHollow, moved)
	} else if highest > 0 {
		return nil
	}
	if _, err := s.archive.Get(userMark, 0, 1); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: it has nothing of this seat", ErrHollow)
	} else if err != nil {
		return fmt.Errorf("%w: %s", ErrUnreachable, err.Error())
	}
	return nil
}

// fetch copies an archived file to the disk as a segment, in place of any shorter copy there. No checksum depends on its number.
func (s *segments) fetch(segment Segment, l Twin) error {
	id := l.identity
	if s.has(segment) {
		id = s.identityOf(segment)
	}
	return durable.Replace(s.fs, s.path(segment, id), func(file vfs.File) error {
		whole := io.NewSectionReader(s.copyOf(l.segment, l.identity), 0, l.size)
		_, err := io.CopyBuffer(struct{ io.Writer }{file}, whole, make([]byte, archiveStepBytes)) // in few requests
		return err
	})
}
