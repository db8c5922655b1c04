// Package packing is the part of a storage node that turns history into packs, and keeps its stripe of each. It deletes no shard and
// no stripe. Package pack has the format, and journal/packs.md the reasons.
//
// The log is cut into lots, each of which becomes a pack (lots.go). Several are at work at once, at the log's pace (pace.go). For each, the
// members take turns (turns.go, roles.go):
//
//  1. One builds a draft of the pack from the blocks and the sections (build.go), and so does one in each other zone (copy.go).
//  2. More members than may lie vouch for it: those, and others that read a draft and verify it against the log (vouch.go).
//  3. Every member stores its stripe, reads it back, and gives a receipt (shelve.go).
//  4. Any member that has enough receipts sends the certificate to the sequencers (offers.go).
//
// These hold whatever the clocks say, and whoever builds:
//
//   - A voucher is signed only for a pack that this node has built from blocks and sections that it has checked, or that has passed its
//     own pack.Verifier, or for an empty pack of slots that its operator has given up.
//   - A receipt is signed only for a pack with its vouchers, whose stripe this start has read back from where it is kept.
//   - A receipt expires after ReceiptLife. So once KnownThrough is that far past a start, the node knows of every pack that it has
//     signed for. So it does if the log had not come to SignedFrom by then.
//   - The catalog has only packs that a final block has ordered, and they adjoin from slot 1 (catalog.go).
//   - A stripe counts as held only once it has been read, and as lost only once it was found missing or wrong (states.go).
//   - Every chunk from a peer or the shelf is checked against the pack's root before it is used or served. For an added stripe (past.go), the
//     data that it rebuilds is (chunks.go).
//
// A pack that is not in the catalog is still served, since a recovery may have lost its certificate after the shards went (read.go).
package packing

import (
	"cmp"
	"errors"
	"iter"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// TickEvery is how often the host calls Tick. The core counts ticks, and only its round reads a clock.
	TickEvery      = 250 * time.Millisecond
	ticksPerSecond = int(time.Second / TickEvery)
	usualPatience  = 2 * time.Minute
	// restTicks lie between two tries of what has failed.
	restTicks = ticksPerSecond
	// A node has jobsAtOnce drafts of every stripe, verifies as many packs, and stores as many stripes.
	jobsAtOnce = 3
)

// Host is the storage node around the core.
type Host interface {
	// Slots returns the last one that the node has read, and the newest that it knows to be final.
	Slots() (head, newest wire.Slot)
	// Wake has the node read a slot as soon as that is final, though it may have no batch.
	Wake(wire.Slot)
	// Awaited is the slot through which the node is waiting to know of every ordered pack.
	Awaited() wire.Slot
	// Lead is how many slots the node may have known of before a start, beyond the newest that it then learns of.
	Lead() wire.Slot
	// Signs reports whether the node has caught up, and can write.
	Signs() bool
	// Keys are those that have run on the node's disk.
	Keys() []sig.PublicKey
	// EnteredTo is the last slot of the packs that the node's index has.
	EnteredTo() wire.Slot
	// Entered reads the first of those that end past a slot. done runs as a later event, and gets none after a failure.
	Entered(after wire.Slot, most int, done func([]wire.CatalogEntry))
	// Unpacked has the slots of ordered packs whose shards the node keeps all the same.
	Unpacked() spans.Set[wire.Slot]
	// AskOwn is that of retrieval.Nearby.
	AskOwn(ask *wire.AskShards, answer func(*wire.Shards))
	// Spare is the bytes of the disk that drafts may take.
	Spare() uint64
	// NeedRoom says whether the next pack lacks room on the disk.
	NeedRoom(bool)
	// Tight is that of disklog.Room.
	Tight() bool
	// ClaimArchive finds out whether one more file may depend on the archive, which too many nodes may share.
	ClaimArchive(done func(allowed bool, err error))
}

// Core is a storage node's part in packs.
type Core struct {
	cfg             node.Config
	host            Host
	fetcher         *retrieval.Fetcher
	metrics         metrics
	group, position uint8
	rangeSlots      wire.Slot
	packBytes       uint64
	patience        int // in ticks
	ticks           int

	catalog catalog
	held    holdings
	shelf   shelf
	watch   watch
	scrub   scrub
	drafts  drafts
	scale   scale
	turns   turns
	blocks  []*blockAsk
	chunks  chunks
	queue   queue
	reads   reads

	stranded strandedPacks

	builds    []*build
	verifying map[*offer]bool
	shelving  map[wire.Pack]bool // the stripes whose files are being stored, mended or moved
}

// Start takes the packs of the host's index, and the slots through which the node held their stripes, and its added ones.
func Start(cfg node.Config, host Host, ordered iter.Seq[wire.CatalogEntry], heldThrough, addedThrough wire.Slot) (*Core, error) {
	pace := cfg.Archiving.Packing
	c := &Core{
		cfg: cfg, host: host, metrics: newMetrics(cfg.Metrics),
		rangeSlots: pace.Range(), patience: int(cmp.Or(pace.Patience, usualPatience) / TickEvery),
		packBytes: cmp.Or(pace.PackBytes, usualPackBytes), verifying: map[*offer]bool{}, shelving: map[wire.Pack]bool{},
		drafts:  drafts{scratch: make([]byte, pack.ChunkBytes)},
		catalog: catalog{told: map[uint8][]wire.CatalogEntry{}}, chunks: newChunks(cfg), reads: newReads(),
		queue: queue{byChunk: map[rowOf]*chunkRead{}}, scrub: scrub{askedAt: map[wire.Slot]int{}},
	}
	c.group, c.position = cfg.Network.Position(cfg.Self.Index)
	c.fetcher, c.turns.peers[c.position].zone = retrieval.NewNearbyFetcher(cfg, nearby{c}), cfg.Zone
	c.shelf = shelfOf(cfg)
	if c.shelf.keys = host.Keys(); c.shelf.archive != nil {
		c.shelf.archive.failures = c.metrics.archiveFailures
	}
	if err := c.shelf.requireArchive(); err != nil {
		return nil, err
	}
	var ofLostSlots strandedPacks
	for o := range ordered {
		if cfg.LostSlots.Has(o.At) {
			ofLostSlots = append(ofLostSlots, strandedPack{o, c.catalog.newest().At})
		}
		c.catalog.add(o)
		c.catalog.trim(o.Pack.Last)
	}
	c.keepStranded(ofLostSlots)
	c.beginAdding(addedThrough)
	c.recallHeld(heldThrough)
	return c, c.clearDrafts()
}

func (c *Core) members() *wire.Committee { return c.cfg.Network.Group(c.group) }

func (c *Core) signs() bool {
	return c.cfg.Network.EverUsed(c.group) && c.host.Signs()
}

// Receive takes any message, and ignores those that are not about packs.
func (c *Core) Receive(from wire.NodeID, m wire.Message) {
	switch from.Role {
	case wire.RoleSequencer:
		switch m := m.(type) {
		case *wire.Packed:
			c.hearPacked(from.Index, m)
		case *wire.FoundSlice:
			c.hearSlice(from, &m.ProvenSlice)
		case *wire.History:
			c.hearBlocks(from.Index, m.Slots)
		}
	case wire.RoleStorage:
		group, member := c.cfg.Network.Position(from.Index)
		if group != c.group {
			return
		}
		switch m := m.(type) {
		case *wire.PackOffers:
			c.hearOffers(member, m)
		case *wire.Shards:
			c.fetcher.Receive(from, m)
		case *wire.AskCatalog:
			c.serveCatalog(member, m)
		case *wire.Catalog:
			c.hearCatalog(member, m.Entries)
		case *wire.AskChunk:
			c.serveChunk(member, m)
		case *wire.FoundChunk:
			c.hearChunk(member, m)
		}
	}
}

// Tick does the chores that wait for time.
func (c *Core) Tick() {
	c.ticks++
	c.catalog.trim(c.host.EnteredTo())
	c.beginAdding(0)
	c.askPacked()
	c.reviewBlockAsks()
	c.reviewLots()
	c.countAbsences()
	c.passTime()
	c.dropDrafts()
	c.watchShelf()
	c.reviewScrub()
	c.reads.parts.tick()
	if c.ticks%ticksPerSecond == 1 {
		c.reviewBroken()
		c.warnOfStall()
		c.turns.news = true
	}
	c.turns.due = true
	c.observe()
}

// EndTurn starts what has become due, and tells the group of any news.
func (c *Core) EndTurn() {
	t := &c.turns
	c.askAwaited()
	if len(t.lots) > 0 {
		c.reviewEpoch()
		c.renewReceipts()
	}
	if t.due {
		t.due = false
		c.startBuilds()
		c.startVouching()
		c.startShelving()
		c.startChecks()
		c.startScrubbing()
		c.startMending()
		c.certify()
	}
	if t.news {
		t.news = false
		c.tellOffers()
	}
}

// failed logs why a job has ended, which is tried again.
func (c *Core) failed(job string, first wire.Slot, err error) {
	if errors.Is(err, errNoRoom) && first <= c.catalog.packed()+1 { // a later lot can wait until it is the next
		c.drafts.crampedUntil = c.ticks + c.patience/hurry + restTicks
	}
	c.metrics.failures.WithLabelValues(job).Inc()
	if c.ticks >= c.metrics.quietUntil {
		c.metrics.quietUntil = c.ticks + 60*ticksPerSecond
		c.cfg.Log.Warn("work on a pack has failed; trying again", "work", job, "first_slot", first, "error", err)
	}
}
