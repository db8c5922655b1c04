package disklog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"harborline.example/harborline/internal/core/node"
)

var errOtherBytes = errors.New("the archive returns other bytes than the segment has")

// move puts a sealed segment in the archive, and deletes it from the disk once it has read the same bytes back.
// It returns the segment's size, and the damage that it had before.
func (l *Log) move(segment Segment) (size int64, damage []Stretch, err error) {
	if damage, err = l.check(segment); err != nil {
		return 0, nil, err
	}
	stored, err := l.store(segment)
	if err != nil {
		return 0, nil, err
	}
	return stored.size, damage, l.segments.remove(segment, stored)
}

// store returns the archive's file of a sealed segment, once it has read the same bytes from it.
func (l *Log) store(segment Segment) (listing, error) {
	s := l.segments
	r, err := s.acquire(segment, false)
	if err != nil {
		return listing{}, err
	}
	defer s.release(r)
	size, err := r.size()
	if err != nil {
		return listing{}, err
	}
	id, there, err := l.archiveIdentity(r, size)
	if err != nil {
		return listing{}, err
	}
	name := s.copyOf(segment, id).name
	// A bucket with versions keeps every upload, so a file goes again only if the archive says that it lacks it.
	if _, sent := l.uploaded.Load(name); !sent && !there {
		if err := s.noteSuccession(segmentName{segment, id}); err != nil {
			return listing{}, err
		}
		if err := s.archive.Put(name, io.NewSectionReader(r, 0, size)); err != nil {
			return listing{}, err
		}
		l.uploaded.Store(name, true)
	}
	if !there {
		err = compare(s.archive, name, r, size)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		l.uploaded.Delete(name)
	}
	return listing{id, size}, err
}

// archiveIdentity chooses a name that never stands for other bytes, and reports whether the archive has them under it already. A copy
// of a running node's disk has the start of a segment under the name of the whole, and seals it there. So only the run that made
// a segment may be the first to use that name. Any other adds a digest, unless the archive has these very bytes under it.
func (l *Log) archiveIdentity(r *reader, size int64) (_ identity, there bool, _ error) {
	s, id := l.segments, identity{salt: r.salt, version: r.version, era: r.era}
	differs := func() error { return compare(s.archive.Archive, s.copyOf(r.segment, id).name, r, size) } // a missing file is no failure here
	err := differs()
	if err == nil || (r.segment >= l.firstOwn && !errors.Is(err, errOtherBytes)) {
		return id, err == nil, nil
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, io.NewSectionReader(r, 0, size)); err != nil {
		return id, false, err
	}
	id.digest = max(binary.BigEndian.Uint32(hash.Sum(nil)), 1)
	return id, differs() == nil, nil
}

// compare returns nil if an archived file is the same as a segment, and no longer.
func compare(archive node.Archive, name string, r *reader, size int64) error {
	own := make([]byte, min(size, archiveStepBytes))
	for offset := int64(0); offset <= size; offset += archiveStepBytes {
		own = own[:min(size-offset, archiveStepBytes)]
		theirs, err := archive.Get(name, offset, min(len(own)+1, archiveStepBytes))
		if err = errors.Join(err, r.readFull(own, offset)); err != nil {
			return err
		}
		if !bytes.Equal(own, theirs) {
			return &fs.PathError{Op: "verifying", Path: name, Err: errOtherBytes}
		}
	}
	return nil
}
