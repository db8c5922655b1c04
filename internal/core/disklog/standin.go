package disklog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
)

// A block of the catalog that the disk keeps refusing gets a stand-in: a file with just that block, which is replaced
// whole. It takes new entries, and those that a search of the archive finds, so they outrank the copies'. The copies
// keep what they have, and get the stand-in's entries once both can be read.

// standInFormat takes the block's first segment.
const standInFormat = "archived-from-%010d.v1"

func (c *catalog) standInPath(first Segment) string {
	return c.fs.PathJoin(c.dir, fmt.Sprintf(standInFormat, first))
}

// standIn returns a whole block, which never changes, or nil.
func (c *catalog) standIn(first Segment) []byte {
	block, _ := c.standIns.Load(first)
	entries, _ := block.([]byte)
	return entries
}

func (c *catalog) loadStandIns() error {
	names, err := c.fs.List(c.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var first Segment
		_, _ = fmt.Sscanf(name, standInFormat, &first)
		if first != blockOf(first) || name != fmt.Sprintf(standInFormat, first) {
			continue
		}
		file, err := c.fs.Open(c.standInPath(first))
		if err != nil {
			return err
		}
		block := make([]byte, diskBlockBytes)
		_, err = file.ReadAt(block, 0)
		_ = file.Close() // nothing was written through it
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("reading %s: %w", name, err)
		}
		c.standIns.Store(first, block)
		for i := range Segment(blockEntries) {
			if _, sound := c.decode(first+i, block[i*entryBytes:]); sound {
				c.last.Store(max(c.last.Load(), uint32(first+i)))
			}
		}
	}
	return nil
}

func (c *catalog) saveStandIn(first Segment, block []byte) error {
	if bytes.Equal(c.standIn(first), block) {
		return nil
	}
	// Even on a full disk, the block's segments must be taken for unlisted.
	c.standIns.LoadOrStore(first, make([]byte, diskBlockBytes))
	err := durable.Replace(c.fs, c.standInPath(first), func(file vfs.File) error {
		_, err := file.Write(bytes.Clone(block))
		return err
	})
	if err == nil {
		c.standIns.Store(first, block)
	}
	return err
}

func (c *catalog) removeStandIn(first Segment) error {
	if err := c.fs.Remove(c.standInPath(first)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.SyncDir(c.fs, c.dir); err != nil {
		return err
	}
	c.standIns.Delete(first)
	return nil
}
