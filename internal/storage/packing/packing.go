// Package packing is the part of a storage node that turns history into packs, and keeps its stripe of each. It deletes no shard and
// no stripe. Package pack has the format, and journal/packs.md the reasons.
//
// The log is cut into ranges of a fixed number of slots. For each, the members take turns (turns.go):
//
//  1. One builds a draft of the pack from the blocks and the sections (build.go).
//  2. More members than may lie each read the draft, verify it against the log, and vouch for it (vouch.go).
//  3. Every member stores its stripe, reads it back, and gives a receipt (shelve.go).
//  4. Any member that has enough receipts sends the certificate to the sequencers (offers.go).
//
// These hold whatever the clocks say, and whoever builds:
//
//   - A voucher is signed only for a pack that has passed this node's own pack.Verifier, or for an empty pack
//     of slots that its operator has given up.
//   - A receipt is signed only for a pack with its vouchers, whose stripe this start has read back from where it is kept.
//   - A receipt expires after ReceiptLife. So once KnownThrough is that far past a start, the node knows of every pack that it has
//     signed for. So it does if no unpacked range had ended by then.
//   - The catalog has only packs that a final block has ordered, and they adjoin from slot 1 (catalog.go).
//   - A stripe counts as held only once it has been read, and as lost only once it was found missing or wrong (states.go).
//   - Every chunk from a peer or the shelf is checked against the pack's root before it is used or served (chunks.go).
//
// One member of each other zone builds the same pack again, so that no stripe crosses between zones (copy.go).
//
// A pack that is not in the catalog is still served, since a recovery may have lost its certificate after the shards went (read.go).
package packing

import (
	"cmp"
	"iter"
	"time"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// TickEvery is how often the host calls Tick. The core counts ticks, and only its round reads a clock.
	TickEvery      = 250 * time.Millisecond
	ticksPerSecond = int(time.Second / TickEvery)
	usualPatience  = 2 * time.Minute
	// restTicks lie between two tries of what has failed.
	restTicks = ticksPerSecond
)

// Host is the storage node around the core.
type Host interface {
	// Slots returns the last one that the node has read, and the newest that it knows to be final.
	Slots() (head, newest wire.Slot)
	// Wake has the node read a slot as soon as that is final, though it may have no batch.
	Wake(wire.Slot)
	// Awaited is the slot through which the node is waiting to know of every ordered pack.
	Awaited() wire.Slot
	// Signs reports whether the node has caught up, and can write.
	Signs() bool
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
	patience        int // in ticks
	ticks           int

	catalog catalog
	held    holdings
	shelf   shelf
	watch   watch
	scrub   scrub
	drafts  drafts
	turns   turns
	blocks  []*blockAsk
	chunks  chunks
	queue   queue
	reads   reads

	// The node runs at most one job of each kind.
	building           *build
	vouching, shelving bool
}

// Start takes the packs of the host's index, and the slot through which the node held their stripes.
func Start(cfg node.Config, host Host, ordered iter.Seq[wire.CatalogEntry], heldThrough wire.Slot) (*Core, error) {
	pace := cfg.Archiving.Packing
	c := &Core{
		cfg: cfg, host: host, metrics: newMetrics(cfg.Metrics),
		rangeSlots: pace.Range(), patience: int(cmp.Or(pace.Patience, usualPatience) / TickEvery),
		catalog: catalog{told: map[uint8][]wire.CatalogEntry{}}, chunks: newChunks(cfg), reads: newReads(),
		queue: queue{byChunk: map[rowOf]*chunkRead{}}, scrub: scrub{askedAt: map[wire.Slot]int{}},
	}
	c.group, c.position = cfg.Network.Position(cfg.Self.Index)
	c.fetcher, c.turns.peers[c.position].zone = retrieval.NewNearbyFetcher(cfg, nearby{c}), cfg.Zone
	if c.shelf = shelfOf(cfg); c.shelf.archive != nil {
		c.shelf.archive.failures = c.metrics.archiveFailures
	}
	if err := c.shelf.requireArchive(); err != nil {
		return nil, err
	}
	for o := range ordered {
		c.catalog.add(o)
		c.catalog.trim(o.Pack.Last)
	}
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
	c.askPacked()
	c.reviewBlockAsks()
	c.reviewRanges()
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
	if len(t.ranges) > 0 {
		c.reviewEpoch()
		c.renewReceipts()
	}
	if t.due {
		t.due = false
		c.startBuild()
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
	c.metrics.failures.WithLabelValues(job).Inc()
	if c.ticks >= c.metrics.quietUntil {
		c.metrics.quietUntil = c.ticks + 60*ticksPerSecond
		c.cfg.Log.Warn("work on a pack has failed; trying again", "work", job, "first_slot", first, "error", err)
	}
}
