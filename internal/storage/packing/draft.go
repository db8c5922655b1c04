package packing

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// lingerTicks is how long a draft outlasts its offer, for a member that is still copying its stripe.
const lingerTicks = 4 * ticksPerSecond

var errNoRoom = errors.New("the disk has no room for a draft")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// draft is a file with the chunks of some stripes, row by row. Nothing depends on it: it is not synced, and a start deletes it.
type draft struct {
	fs    vfs.FS
	path  string
	first uint8 // stripe
	width int   // the number of stripes
	file  vfs.File
	size  int64
	sums  []uint32 // of its chunks, in the file's order

	// These are set once it has every chunk.
	pack    wire.Pack
	trees   []pack.Tree
	provers []pack.Prover
	usedAt  int // the tick in which an offer last had it
}

type drafts struct {
	made   int
	served []*draft // each has every stripe
}

func (c *Core) draftsDir() string { return c.cfg.FS.PathJoin(c.cfg.Dir, node.DraftsDir) }

func (c *Core) clearDrafts() error { return c.cfg.FS.RemoveAll(c.draftsDir()) }

func (c *Core) newDraft(first uint8, width int) *draft {
	c.drafts.made++
	return &draft{fs: c.cfg.FS, path: c.cfg.FS.PathJoin(c.draftsDir(), fmt.Sprint(c.drafts.made)), first: first, width: width}
}

// serve has an offer's draft answer for every stripe.
func (c *Core) serve(o *offer, d *draft) {
	o.draft, d.usedAt, c.drafts.served = d, c.ticks, append(c.drafts.served, d)
	o.drafters.Add(c.position)
}

// draftOf returns one with every stripe of a pack, or nil.
func (c *Core) draftOf(p *wire.Pack) *draft {
	if at := slices.IndexFunc(c.drafts.served, func(d *draft) bool { return d.pack == *p }); at >= 0 {
		return c.drafts.served[at]
	}
	return nil
}

func (c *Core) dropDrafts() {
	for o := range c.offers() {
		if o.draft != nil {
			o.draft.usedAt = c.ticks
		}
	}
	for _, d := range slices.Clone(c.drafts.served) {
		if c.ticks-d.usedAt > lingerTicks {
			c.discard(d)
		}
	}
}

func (c *Core) discard(d *draft) {
	c.drafts.served = slices.DeleteFunc(c.drafts.served, func(other *draft) bool { return other == d })
	for o := range c.offers() {
		if o.draft == d {
			o.draft = nil
			o.drafters.Remove(c.position)
		}
	}
	c.cfg.Work(func() { _ = d.fs.Remove(d.path) }, func() {}) // the next start deletes one that stays
}

// The methods of a draft belong in a Work.

// write lets fill call add. A draft of no stripes has no file.
func (d *draft) write(fill func() error) (err error) {
	if d.width == 0 {
		return fill()
	} else if err = d.fs.MkdirAll(d.fs.PathDir(d.path), 0o700); err != nil {
		return err
	}
	if d.file, err = d.fs.OpenReadWrite(d.path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	return errors.Join(fill(), d.file.Close())
}

// add is a pack.Sink, which passes over the chunks of other stripes.
func (d *draft) add(at pack.Address, data []byte) error {
	if at.Stripe < d.first || int(at.Stripe-d.first) >= d.width {
		return nil
	}
	_, err := d.file.WriteAt(data, d.size)
	d.size, d.sums = d.size+int64(len(data)), append(d.sums, crc32.Checksum(data, castagnoli))
	return err
}

func (d *draft) finish(built *pack.Built) {
	d.pack, d.trees = built.Pack, built.Trees[d.first:][:d.width]
	for i := range d.trees {
		d.provers = append(d.provers, d.trees[i].Prover())
	}
}

// chunk reads from a finished draft. The node has worked out the pack's root from the very bytes that it wrote, so only its disk can
// have changed them, and a checksum takes the place of the root.
func (d *draft) chunk(at pack.Address) (pack.Checked, error) {
	file, err := d.fs.Open(d.path)
	if err != nil {
		return pack.Checked{}, err
	}
	defer file.Close()
	data, column := make([]byte, pack.ChunkLength(&d.pack, at.Row)), int(at.Stripe-d.first)
	_, err = io.ReadFull(io.NewSectionReader(file, int64(at.Row*d.width)*pack.ChunkBytes+int64(column*len(data)), int64(len(data))), data)
	if err == nil && crc32.Checksum(data, castagnoli) != d.sums[at.Row*d.width+column] {
		err = errDamaged
	}
	return d.provers[column].Own(at.Row, data), err
}
