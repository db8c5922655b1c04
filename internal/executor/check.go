package executor

import (
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxChecks is how many Works check at once. Half of them are kept for ordered sections.
	maxChecks = 8
	// aheadBytes of hints are worth a Work before their slot. Fewer take at most a few milliseconds after it.
	aheadBytes = 24 << 10
	// One Work takes sections up to groupBytes, and checks their signatures as one batch. A section with more than
	// pieceEntries is shared among several.
	groupBytes   = 64 << 10
	pieceEntries = 256
)

// parcel is the bytes of a section on their way to checked entries.
type parcel struct {
	coding wire.Coding // under which a hint has its root
	length uint32
	data   []byte   // until it is opened
	root   sig.Hash // zero in a hint that is not opened

	opened  bool // it has been split into entries
	pieces  int  // of entries that are still to be checked
	entries []resolve.Entry
	app     *app.Application // decodes their calls

	// Of a hint:
	gateway       uint8
	arrived       time.Time
	held, touched bool
}

func (p *parcel) checked() bool { return p.opened && p.pieces == 0 }

// piece is some of a parcel's entries. Checking it clears those that are not well formed.
type piece struct {
	parcel  *parcel
	entries []resolve.Entry
}

// checker runs the Works that code, split and check parcels, in the order that they were added.
type checker struct {
	cfg     node.Config
	app     *app.Application // the version that ran last
	metrics *metrics
	coded   func(*parcel) // a hint has its root
	changed func()

	closed      []*parcel
	closedBytes int
	pieces      []piece
	running     int
}

func (c *checker) add(p *parcel) {
	c.closed, c.closedBytes = append(c.closed, p), c.closedBytes+int(p.length)
}

func (c *checker) hasRoomAhead() bool {
	return c.running+len(c.pieces)+c.closedBytes/groupBytes < maxChecks/2
}

func (c *checker) start() {
	for ; c.running < maxChecks && len(c.pieces)+len(c.closed) > 0; c.running++ {
		if len(c.pieces) > 0 {
			c.startPiece()
		} else {
			c.startGroup()
		}
	}
}

func (c *checker) startPiece() {
	next := c.pieces[0]
	c.pieces[0], c.pieces = piece{}, c.pieces[1:]
	c.cfg.Work(func() { c.check(next.parcel.app, next.entries) }, func() {
		next.parcel.pieces--
		c.finish(next.parcel)
		c.running--
		c.changed()
	})
}

func (c *checker) startGroup() {
	count, bytes := 0, 0
	for ; count < len(c.closed) && bytes < groupBytes; count++ {
		bytes += int(c.closed[count].length)
	}
	group := slices.Clone(c.closed[:count])
	c.closed, c.closedBytes = slices.Delete(c.closed, 0, count), c.closedBytes-bytes
	application, coding := c.app, c.cfg.Network.Coding()
	roots, entries := make([]sig.Hash, count), make([][]resolve.Entry, count)
	c.cfg.Work(func() {
		first := make([][]resolve.Entry, count)
		for i, p := range group {
			if roots[i] = p.root; p.root == (sig.Hash{}) {
				roots[i] = dispersal.SectionRoot(coding, p.data)
			}
			entries[i] = split(p.data)
			first[i] = entries[i][:pieceOf(entries[i])]
		}
		c.check(application, first...)
	}, func() {
		for i, p := range group {
			p.data, p.root, p.entries, p.app, p.opened = nil, roots[i], entries[i], application, true
			p.coding = coding
			size := pieceOf(p.entries)
			for rest := range slices.Chunk(p.entries[size:], max(size, 1)) {
				c.pieces, p.pieces = append(c.pieces, piece{p, rest}), p.pieces+1
			}
			c.finish(p)
			c.coded(p)
		}
		c.running--
		c.changed()
	})
}

// pieceOf is the size of a section's pieces. They are equal, since a short batch of signatures is dear.
func pieceOf(entries []resolve.Entry) int {
	pieces := len(entries)/pieceEntries + 1
	return (len(entries) + pieces - 1) / pieces
}

func (c *checker) finish(p *parcel) {
	if p.checked() {
		all := len(p.entries)
		p.entries = slices.DeleteFunc(p.entries, func(e resolve.Entry) bool { return e.Entry == nil })
		if len(p.entries) < all {
			c.metrics.malformed.Add(float64(all - len(p.entries)))
		}
	}
}

func split(section []byte) []resolve.Entry {
	decoded := wire.Entries(section)
	entries := make([]resolve.Entry, len(decoded))
	for i := range decoded {
		entries[i].Entry = &decoded[i]
	}
	return entries
}

// check gives each well-formed entry its id and decoded call, and clears the others.
func (c *checker) check(application *app.Application, lists ...[]resolve.Entry) {
	var batch sig.Batch
	signed := make([]*resolve.Entry, 0, len(lists[0]))
	for _, entries := range lists {
		for i := range entries {
			e := &entries[i]
			if e.Check(c.cfg.Network, c.cfg.Self.Chain) != nil {
				e.Entry = nil
				continue
			}
			e.ID = e.Header.ID()
			batch.Add(e.Leg.Signer, e.ID, e.Leg.Signature)
			signed = append(signed, e)
		}
	}
	if len(signed) == 0 {
		return
	}
	for i, valid := range batch.Verify() {
		if e := signed[i]; valid {
			e.Call = application.DecodeCall(e.Leg.Method, e.Leg.Args)
		} else {
			e.Entry = nil
		}
	}
}
