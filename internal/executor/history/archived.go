package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// An archived table has its entries of accounts and ids in chunks, which are entries of the log, and so leave the disk with their
// segments. Its file keeps the entries of blocks, and then two for each chunk: the chunk's last entry, and one with its position.
// So a search reads one chunk, and the disk keeps about one part in 500.
const chunkEntries = 1024

// archivedPart is what an archived table has beside the fields of any other.
type archivedPart struct {
	chunks    disklog.Stretch // that has them all
	firstPage key             // the lowest that an account's entry names
	time      wire.Time       // no outcome is later
}

// Code implements codec.Value.
func (a *archivedPart) Code(c *codec.Coder) {
	codec.Uint(c, &a.chunks.From)
	codec.Uint(c, &a.chunks.To)
	codec.Uint(c, &a.firstPage)
	codec.Uint(c, &a.time)
}

func (t *table) chunkCount() uint64 { return (t.count - t.blocks + chunkEntries - 1) / chunkEntries }

// stub returns the layout of an archived table's file.
func (t *table) stub() *table {
	return &table{number: t.number, count: t.blocks + 2*t.chunkCount(), blocks: t.blocks, last: t.last, file: t.file}
}

// loadArchived brings in the entries around one.
func (c *cursor) loadArchived(i uint64) error {
	if i < c.blocks {
		c.kept.at(i)
		c.first = c.kept.first
		c.entries = append(c.entries[:0], c.kept.entries[:min(uint64(len(c.kept.entries)), c.blocks-c.first)]...)
		return c.kept.err
	}
	chunk := (i - c.blocks) / chunkEntries
	at := c.kept.at(c.blocks + 2*chunk + 1).at
	if c.first, c.entries = c.blocks+chunk*chunkEntries, c.entries[:0]; c.kept.err != nil {
		return c.kept.err
	}
	raw, err := c.view.readChunk(at, 1+int(min(c.count-c.first, chunkEntries))*entryBytes)
	c.entries = decodeEntries(c.entries, raw)
	return err
}

// searchChunks is search for an account or an id in an archived table.
func (c *cursor) searchChunks(e entry) uint64 {
	chunk := uint64(sort.Search(int(c.chunkCount()), func(i int) bool { return !c.kept.at(c.blocks + 2*uint64(i)).before(e) }))
	if c.kept.err != nil {
		c.err = c.kept.err
	}
	if chunk == c.chunkCount() {
		return c.count
	}
	c.at(c.blocks + chunk*chunkEntries)
	below, _ := slices.BinarySearchFunc(c.entries, e, byKey)
	return c.first + uint64(below)
}

// readChunk returns a chunk's entries, and tells the store of damage.
func (v *View) readChunk(at disklog.Position, length int) ([]byte, error) {
	data, err := v.readEntry(at)
	switch {
	case errors.Is(err, disklog.ErrArchived) && v.recalled != nil:
		v.recalled.add(disklog.Record{From: at, To: at.Next(length)})
	case disklog.IsDamage(err) || (err == nil && (len(data) != length || data[0] != tagChunk)):
		_, failed := v.store.Lose(at.Segment().Whole())
		err = errors.Join(fmt.Errorf("%w: an archived part of its index", ErrDamaged), failed)
	case err == nil:
		return data[1:], nil
	}
	return nil, err
}

// ArchivedUntil is a time after which every outcome is in the part of the index that is on the disk.
func (v *View) ArchivedUntil() (until wire.Time) {
	for _, t := range v.index.tables {
		if t.archived != nil {
			until = max(until, t.archived.time)
		}
	}
	return until
}

// split returns the cursors of the tables that are on the disk, and those of the archived ones in the order of their pages.
func (x index) split(step int) (local, archived []*cursor) {
	for _, c := range x.cursors {
		if c.archived == nil {
			local = append(local, c)
		} else {
			archived = append(archived, c)
		}
	}
	slices.SortFunc(archived, func(a, b *cursor) int { return step * cmp.Compare(a.edge(step), b.edge(step)) })
	return local, archived
}

// edge is the first page of an archived table that a walk in some direction can meet.
func (t *table) edge(step int) key {
	if step > 0 {
		return t.archived.firstPage
	}
	return t.last
}
