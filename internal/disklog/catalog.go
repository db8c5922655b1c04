package disklog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The catalog lists the segments that have left the disk. Each has an entry at a place that follows from its
// number, so neither opening nor memory depends on how many there are. An entry is
//
//	salt: 4 | size: 8 | CRC-32C of those and the segment's number: 4
//
// The checksum starts from the segment's version, and so tells that too.
const (
	catalogName = "archived.v1"
	entryBytes  = 16
)

type catalog struct {
	file vfs.File      // nil if the log has no archive
	last atomic.Uint32 // the highest segment with an entry
}

// listing is an entry. A segment that was dropped has no size.
type listing struct {
	identity
	size int64
}

var errUnlisted = errors.New("the catalog has no sound entry")

func (c *catalog) open(files vfs.FS, dir string, hasArchive bool) error {
	path := files.PathJoin(dir, catalogName)
	info, err := files.Stat(path)
	if err == nil {
		c.last.Store(uint32(info.Size() / entryBytes))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !hasArchive {
		if c.last.Load() > 0 {
			return errors.New("part of it is in an archive, so node.toml needs its [archive] table back")
		}
		return nil
	}
	c.file, err = files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return err
}

func entryOffset(segment Segment) int64 { return int64(segment-1) * entryBytes }

func (c *catalog) get(segment Segment) (listing, error) {
	if segment == 0 || uint32(segment) > c.last.Load() {
		return listing{}, errUnlisted
	}
	entry := make([]byte, entryBytes)
	if _, err := c.file.ReadAt(entry, entryOffset(segment)); err != nil && !errors.Is(err, io.EOF) &&
		!errors.Is(err, syscall.EIO) {
		return listing{}, fmt.Errorf("%w: reading the catalog: %s", ErrUnreachable, err.Error())
	}
	word := binary.LittleEndian.Uint32
	for version := uint32(1); version <= formatVersion; version++ {
		if word(entry[12:]) == guard(version, Position(segment), entry[:12]) {
			return listing{identity{word(entry), version}, int64(binary.LittleEndian.Uint64(entry[4:]))}, nil
		}
	}
	return listing{}, errUnlisted
}

// set is durable when it returns. Calls must not overlap.
func (c *catalog) set(segment Segment, l listing) error {
	entry := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, l.salt), uint64(l.size))
	entry = binary.LittleEndian.AppendUint32(entry, guard(max(l.version, 1), Position(segment), entry))
	if _, err := c.file.WriteAt(entry, entryOffset(segment)); err != nil {
		return err
	}
	if err := c.file.Sync(); err != nil {
		return err
	}
	c.last.Store(max(c.last.Load(), uint32(segment)))
	return nil
}
