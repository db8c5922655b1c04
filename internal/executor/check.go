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
	// One Work takes sections up to groupBytes, and checks their signatures as one batch. A section with pieceEntries
	// or more is only split there, so that all its pieces can be checked at once.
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
	excused bool // its entries are only decoded, and the peers have yet to say that they are well formed
	pieces  int  // of entries that are still to be checked
	entries []resolve.Entry
	legacy  int              // how many of them count in a slot with the legacy rules
	app     *app.Application // decodes their calls

	// Of a hint:
	gateway       uint8
	arrived       time.Time
	held, touched bool
}

func (p *parcel) checked() bool { return p.opened && p.pieces == 0 && !p.excused }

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
	excuses excuses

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
	application, network := c.app, c.cfg.Network.Clone()
	committee, welcome := c.excuses.peers(), c.excuses.welcome()
	found := make([]struct {
		root    sig.Hash
		entries []resolve.Entry
		legacy  int
		excused bool
	}, count)
	c.cfg.Work(func() {
		whole := make([][]resolve.Entry, count)
		for i, p := range group {
			f := &found[i]
			f.entries, f.legacy = split(p.data)
			// Only a push is excused. The peers may have been through a fetched section long ago.
			if f.root = p.root; p.root == (sig.Hash{}) {
				f.root = dispersal.SectionRoot(network.CodingFor(p.gateway), p.data)
				f.excused = welcome && excusedFrom(f.root, len(f.entries), committee, c.cfg.Self.Index)
			}
			if f.excused {
				decode(application, f.entries)
			} else if len(f.entries) < pieceEntries {
				whole[i] = f.entries
			}
		}
		c.check(application, whole...)
	}, func() {
		for i, p := range group {
			f := &found[i]
			p.data, p.root, p.entries, p.app, p.coding, p.opened = nil, f.root, f.entries, application,
				network.CodingFor(p.gateway), true
			if p.legacy, p.excused = f.legacy, f.excused; !p.excused && len(p.entries) >= pieceEntries {
				c.addPieces(p)
			}
			c.finish(p)
			c.coded(p)
		}
		c.running--
		c.changed()
	})
}

func (c *checker) addPieces(p *parcel) {
	for rest := range slices.Chunk(p.entries, pieceOf(p.entries)) {
		c.pieces, p.pieces = append(c.pieces, piece{p, rest}), p.pieces+1
	}
}

func (c *checker) checkAfterAll(p *parcel) {
	p.excused = false
	c.addPieces(p)
}

// pieceOf is the size of a section's pieces. They are equal, since a short batch of signatures is dear.
func pieceOf(entries []resolve.Entry) int {
	pieces := len(entries)/pieceEntries + 1
	return (len(entries) + pieces - 1) / pieces
}

func (c *checker) finish(p *parcel) {
	if p.checked() {
		if dropped := p.dropMalformed(); dropped > 0 {
			c.metrics.malformed.Add(float64(dropped))
		} else {
			c.excuses.tell(p)
		}
	}
}

// dropMalformed removes the entries that their checks have cleared.
func (p *parcel) dropMalformed() (dropped int) {
	all := len(p.entries)
	for _, e := range p.entries[:min(p.legacy, all)] {
		if e.Entry == nil {
			p.legacy--
		}
	}
	p.entries = slices.DeleteFunc(p.entries, func(e resolve.Entry) bool { return e.Entry == nil })
	return all - len(p.entries)
}

func split(section []byte) (entries []resolve.Entry, legacy int) {
	decoded := wire.Entries(section)
	entries = make([]resolve.Entry, len(decoded))
	for i := range decoded {
		entries[i].Entry = &decoded[i]
	}
	return entries, wire.LegacyCount(decoded)
}

// decode gives each entry its id and call, without checking it.
func decode(application *app.Application, entries []resolve.Entry) {
	for i := range entries {
		e := &entries[i]
		e.ID, e.Call = e.Header.ID(), application.DecodeCall(e.Leg.Method, e.Leg.Args)
	}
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
