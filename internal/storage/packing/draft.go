package packing

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// lingerTicks is how long a draft outlasts its offer, for a member that is still copying its stripe.
	lingerTicks = 4 * ticksPerSecond
	// spareTicks is how long buffers wait for the next draft. Fresh memory costs more than filling it.
	spareTicks = 120 * ticksPerSecond
)

var errNoRoom = errors.New("the disk has no room for a draft")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// draft has the chunks of one stripe, or of all data stripes, row by row. It then makes each parity chunk as that is asked for. The rows that
// its memory cannot hold go to a file, which is not synced, and which a start deletes.
type draft struct {
	first  uint8 // stripe
	width  int   // the number of stripes
	size   int64
	parity *pack.Parity // nil for one stripe

	buffers *buffers
	memory  uint64   // that it may still take
	chunks  [][]byte // the first

	fs    vfs.FS
	path  string
	file  vfs.File // while a Work writes
	spare uint64   // of the disk, for that Work
	sums  []uint32 // of the other chunks

	// These are set once it has every chunk.
	pack    wire.Pack
	tree    codec.Value   // that follows one stripe in its file
	provers []pack.Prover // of every stripe
	usedAt  int           // the tick in which an offer last needed it
}

type drafts struct {
	made, madeAt int      // their number, and the tick of the last
	served       []*draft // each has every stripe
	buffers      buffers
	scratch      []byte // for a parity chunk
	// crampedUntil is the tick up to which the next pack counts as lacking room on the disk.
	crampedUntil int
}

// buffers are whole chunks that no draft has. Works may take them.
type buffers struct {
	sync.Mutex
	free [][]byte
}

func (b *buffers) copyOf(data []byte) []byte {
	var buffer []byte
	if b.Lock(); len(b.free) > 0 && len(data) == pack.ChunkBytes {
		buffer, b.free = b.free[len(b.free)-1], b.free[:len(b.free)-1]
	}
	b.Unlock()
	return append(buffer[:0], data...)
}

func (b *buffers) give(chunks [][]byte) {
	b.Lock()
	defer b.Unlock()
	b.free = append(b.free, slices.DeleteFunc(chunks, func(data []byte) bool { return len(data) < pack.ChunkBytes })...)
}

func (b *buffers) drop() {
	b.Lock()
	defer b.Unlock()
	b.free = nil
}

func (c *Core) draftsDir() string { return c.cfg.FS.PathJoin(c.cfg.Dir, node.DraftsDir) }

func (c *Core) clearDrafts() error { return c.cfg.FS.RemoveAll(c.draftsDir()) }

// newDraft gives it the memory for a pack whose last slot is large.
func (c *Core) newDraft(first uint8, width int) *draft {
	all := &c.drafts
	all.made, all.madeAt = all.made+1, c.ticks
	return &draft{
		first: first, width: width, buffers: &all.buffers, memory: c.packBytes + c.packBytes/4,
		fs: c.cfg.FS, path: c.cfg.FS.PathJoin(c.draftsDir(), fmt.Sprint(all.made)),
	}
}

// serve has an offer's draft answer for every stripe.
func (c *Core) serve(o *offer, d *draft) {
	o.draft, d.usedAt, c.drafts.served = d, c.ticks, append(c.drafts.served, d)
	o.drafters.Add(c.position)
	c.turns.news = true
}

// draftOf returns one with every stripe of a pack, or nil.
func (c *Core) draftOf(p *wire.Pack) *draft {
	if at := slices.IndexFunc(c.drafts.served, func(d *draft) bool { return d.pack == *p }); at >= 0 {
		return c.drafts.served[at]
	}
	return nil
}

// dropDrafts runs at each tick.
func (c *Core) dropDrafts() {
	for o := range c.offers() {
		if o.heldAt = c.ticks; o.draft != nil {
			o.draft.usedAt = c.ticks
		}
	}
	for _, d := range slices.Clone(c.drafts.served) {
		if c.ticks-d.usedAt > lingerTicks {
			c.discard(d)
		}
	}
	if c.ticks-c.drafts.madeAt > spareTicks {
		c.drafts.buffers.drop()
	}
	c.host.NeedRoom(c.ticks < c.drafts.crampedUntil)
}

// noteSigner follows a member's first receipt for an offer. The others then get a whole turn. Nobody needs the draft once all have their
// stripes.
func (c *Core) noteSigner(r *lot, o *offer) {
	if o.turn == r.turn && c.isVouched(o) {
		r.waited = 0
	}
	if r.movedAt = c.ticks; o.draft != nil && o.signers() == len(o.receipts) {
		c.discard(o.draft)
	}
}

// discard must not run while a Work has the draft.
func (c *Core) discard(d *draft) {
	c.drafts.served = slices.DeleteFunc(c.drafts.served, func(other *draft) bool { return other == d })
	for o := range c.offers() {
		if o.draft == d {
			o.draft = nil
			o.drafters.Remove(c.position)
		}
	}
	d.buffers.give(d.chunks)
	if d.chunks, c.turns.due = nil, true; d.memory == 0 {
		c.cfg.Work(func() { _ = d.fs.Remove(d.path) }, func() {}) // the next start deletes one that stays
	}
}

// inMemory returns a row's data chunks, unless they are in the file. They are only lent, until the event ends.
func (d *draft) inMemory(row int) [][]byte {
	if row*d.width >= len(d.chunks) {
		return nil
	}
	return d.chunks[row*d.width:][:d.width]
}

// chunk returns one of a finished draft of every stripe, given the data of its row. The node has worked out the pack's root from those
// very bytes.
func (d *draft) chunk(at pack.Address, row [][]byte, buffer []byte) (_ pack.Checked, err error) {
	if int(at.Stripe) < d.width {
		buffer = row[at.Stripe]
	} else {
		buffer, err = d.parity.Chunk(row, at.Stripe, buffer)
	}
	return d.provers[at.Stripe].Own(at.Row, buffer), err
}

// The other methods of a draft belong in a Work.

// write lets fill call add, which takes no more of the disk than is spare.
func (d *draft) write(spare uint64, fill func() error) error {
	d.spare = spare
	err := fill()
	if d.file != nil {
		err, d.file = errors.Join(err, d.file.Close()), nil
	}
	return err
}

// add is a pack.Sink, which passes over the chunks of other stripes.
func (d *draft) add(at pack.Address, data []byte) (err error) {
	length := uint64(len(data))
	if at.Stripe < d.first || int(at.Stripe-d.first) >= d.width {
		return nil
	} else if at.Stripe == d.first && length*uint64(d.width) >= d.memory {
		d.memory = 0
	}
	if d.size += int64(length); d.memory > 0 {
		d.memory, d.chunks = d.memory-length, append(d.chunks, d.buffers.copyOf(data))
		return nil
	} else if length > d.spare {
		return errNoRoom
	}
	if d.file == nil {
		if err = d.fs.MkdirAll(d.fs.PathDir(d.path), 0o700); err != nil {
			return err
		} else if d.file, err = d.fs.OpenReadWrite(d.path, vfs.WriteCategoryUnspecified); err != nil {
			d.file = nil
			return err
		}
	}
	_, err = d.file.WriteAt(data, int64(len(d.sums))*pack.ChunkBytes)
	d.spare, d.sums = d.spare-length, append(d.sums, crc32.Checksum(data, castagnoli))
	return err
}

func (d *draft) finish(built *pack.Built) {
	if d.pack = built.Pack; d.parity == nil {
		d.tree = &built.Trees[d.first]
		return
	}
	for i := range built.Trees {
		d.provers = append(d.provers, built.Trees[i].Prover())
	}
}

// inFile is chunk for a row in the file. Only the disk can have changed that, so checksums take the place of the root.
func (d *draft) inFile(at pack.Address) (pack.Checked, error) {
	file, err := d.fs.Open(d.path)
	if err != nil {
		return pack.Checked{}, err
	}
	defer file.Close()
	row := make([][]byte, d.width)
	first := len(d.sums) - (pack.Rows(&d.pack)-at.Row)*d.width // counted from the end, since the loop may discard the other rows
	for i := range row {
		if i != int(at.Stripe) && int(at.Stripe) < d.width {
			continue
		}
		row[i] = make([]byte, pack.ChunkLength(&d.pack, at.Row))
		if _, err := io.ReadFull(io.NewSectionReader(file, int64(first+i)*pack.ChunkBytes, pack.ChunkBytes), row[i]); err != nil {
			return pack.Checked{}, err
		} else if crc32.Checksum(row[i], castagnoli) != d.sums[first+i] {
			return pack.Checked{}, errDamaged
		}
	}
	return d.chunk(at, row, nil)
}

// stripeReader reads a finished draft of one stripe, until it is closed. An upload that was given up may go on reading, while the buffers
// have other bytes, which must never get this stripe's name.
type stripeReader struct {
	lent   sync.RWMutex
	*draft             // nil once it is closed
	rest   io.ReaderAt // its file, if it has one
}

func (s *stripeReader) close() {
	s.lent.Lock()
	defer s.lent.Unlock()
	s.draft = nil
}

func (s *stripeReader) ReadAt(buf []byte, offset int64) (count int, err error) {
	s.lent.RLock()
	defer s.lent.RUnlock()
	if s.draft == nil {
		return 0, fs.ErrClosed
	}
	for count < len(buf) && offset < s.size {
		row := int(offset / pack.ChunkBytes)
		if row >= len(s.chunks) {
			read, err := s.rest.ReadAt(buf[count:], offset-int64(len(s.chunks))*pack.ChunkBytes)
			return count + read, err
		}
		read := copy(buf[count:], s.chunks[row][offset%pack.ChunkBytes:])
		count, offset = count+read, offset+int64(read)
	}
	if count < len(buf) {
		err = io.EOF
	}
	return count, err
}
