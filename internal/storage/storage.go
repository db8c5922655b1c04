// Package storage is the storage node: it keeps one or two shards of every section of its group, and signs for them.
//
// A receipt is released only by the sync that covers the batch's record. An ordered batch is kept for good; one
// that was never ordered is dropped once its last slot has passed.
//
// Records live in a disklog. A batch is known in memory until its fate is, and is then settled: entered in the
// index, or dropped. An ordered batch that the node lacks is a debt, also kept in the index, and repaired from the
// other nodes. Each write to the index carries a checkpoint that says from where the log and the overview must be
// read again after a crash, so neither memory nor the time to start follows the length of history.
//
// A debt is lost if the batch's certificate has this node's receipt, and otherwise missed. No node can tell an old disk
// from a current one, so after each start it catches up with the newest slot before it signs. One that is far behind leaps
// there, and reads the past in the background (backfill.go). If that shows a loss, the node is not ready until it has
// rebuilt everything up to there. Serving never waits for any of this, so all nodes can restart at once.
//
// Signing needs no running log. Being ready, and counting toward the redundancy, take more: see ready.go, peers.go,
// gateways.go, horizon.go, closing.go and first.go.
//
// The checkpoint also names the era and the block that the index has come to. In a new era the node forgets the slots that
// were given up (era.go). At a second log in its own era it stops, before it drops or settles anything by that log.
//
// A record that cannot be read becomes a debt, but its location and its file stay until a new copy is durable.
//
// The group turns its history into packs (package packing), and the node keeps a stripe of each in place of its shards: see held.go,
// packed.go and release.go.
//
// Segments go to the archive only where no pack can take them. Their positions hold there too (archive.go, pages.go).
package storage

import (
	"errors"
	"io/fs"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/storage/feeding"
	"harborline.example/harborline/internal/storage/packing"
)

const (
	// Chores are done at a tick. It waits up to tickSlack for a turn that comes anyway, so it wakes no busy node.
	tickEvery      = packing.TickEvery
	tickSlack      = 25 * time.Millisecond
	ticksPerSecond = int(time.Second / tickEvery)
	// zeroAhead speeds up the syncs of groups up to 64 KB, which is a third of a slot at the peak.
	zeroAhead = 512 << 10
	// The folders of the two logs, on the disk and in the archive.
	shardsName, pagesName = "shards", "slot-index"
	// remedy lets a node follow a second log.
	remedy = "remove the folder index in this node's data folder, and keep the rest"
)

// Node is a storage node's core.
type Node struct {
	cfg      node.Config
	log      *disklog.Log
	writer   *disklog.Writer
	room     *disklog.Room
	archiver *disklog.Archiver
	index    *index
	follower *follower.Follower
	fetcher  *retrieval.Fetcher
	packs    *packing.Core
	feeder   *feeding.Feeder
	metrics  *metrics
	pairs    *sig.Pairs

	group, position uint8 // its storage group, and its index there
	enoughShards    int   // to settle a section of the group's first size, so that another node's are as good as its own
	trustsArchive   bool  // also with what earlier holders of the seat have put there
	successor       bool  // its key and disk are new, so it has put nothing in its archive
	keys            ownKeys

	intake      intake
	gathering   gathering
	books       books
	standing    standing
	inquiries   inquiries
	server      server
	recalls     recalls
	repairs     repairs
	upkeep      upkeep
	tracing     tracing
	sweep       sweep
	salvage     salvage
	peers       peers
	gateways    gateways
	closing     closing
	archiveNeed archiveNeed
	writeOff    writeOff
	backfill    *backfill
	pages       pageLog

	listingDebts bool
	reach        wire.Slot // what reachFile has of the present era

	ticks  int
	tickAt time.Time
	heads  [4 * ticksPerSecond]wire.Slot // at the latest ticks, newest first
}

// Start builds a storage node from its disk.
func Start(cfg node.Config) (node.Core, error) {
	n := &Node{
		cfg: cfg, pairs: cfg.Network.Sequencers().Meet(sig.NewPairs(cfg.Key)), metrics: newMetrics(cfg.Metrics), fetcher: retrieval.NewFetcher(cfg),
	}
	n.group, n.position = cfg.Network.Position(cfg.Self.Index)
	n.feeder = feeding.New(cfg, n.position)
	n.enoughShards = cfg.Network.FirstThresholds(n.group).Shards()
	n.intake, n.repairs.gained, n.repairs.paid = newIntake(), cfg.Now(), cfg.Now()
	n.server.queued = map[wire.NodeID]int{}
	n.repairs.byRoot, n.repairs.headers.open = map[sig.Hash]*repair{}, map[wire.Slot]headerAsk{}

	var err error
	n.log, err = disklog.OpenArchived(cfg, shardsName, disklog.Options{
		ZeroAhead: zeroAhead, Renumbering: func() error { return removeIndex(cfg) },
	})
	if err != nil {
		return nil, err
	}
	_, err = cfg.FS.Stat(cfg.FS.PathJoin(cfg.Dir, restoredMark))
	n.trustsArchive, err = err == nil, nil
	n.recallKeys()
	n.standing.start = cfg.Rand().Uint64()
	starting := true
	disklog.TakeUp(cfg, n.log, func() {
		if err = n.begin(); err != nil && !starting {
			cfg.Stop(err)
		}
	})
	if starting = false; err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// begun is false while a node with an empty disk asks what its archive has.
func (n *Node) begun() bool { return n.follower != nil }

func (n *Node) begin() error {
	cfg := n.cfg
	n.recalls, n.backfill = n.newRecalls(), new(backfill)
	if err := n.open(); err != nil {
		return err
	}
	n.writer, n.room = disklog.NewWriter(cfg.Env, n.log), disklog.WatchRoom(cfg, reserveBytes)
	n.archiver, n.upkeep.settled = disklog.NewArchiver(cfg, n.log, n.room, n), n.index.checkpoint.From.Segment()
	n.books.checkpoint, n.upkeep.scrubAt = n.index.checkpoint, n.index.checkpoint.ScrubAt
	n.peers.loaded = max(n.books.checkpoint.Head, n.seatAdded())
	n.books.awaitsLeap = n.books.checkpoint.newOverArchive()
	n.recallMarks()
	n.reach, n.closing.durable = n.readSlot(reachFile), n.readSlot(closedFile)
	n.closing.through = n.closing.durable
	n.follower = follower.New(cfg, follower.Options{
		Topic: wire.Overview, After: max(n.books.checkpoint.Head, n.seatAdded()), Mark: n.books.checkpoint.mark(),
		Deliver: n.deliver, Remedy: remedy,
	})
	if err := n.startPacking(); err != nil {
		return err
	}
	n.pace()
	n.judge()
	n.openPages()
	n.seekPlace(0)
	cfg.Send(&wire.StoreRefused{Cause: wire.StorageCatchingUp}, cfg.Network.Gateways().Nodes...)
	n.tickAt = cfg.Now().Add(tickEvery)
	return nil
}

// seatAdded is the slot after which the overview concerns this seat.
func (n *Node) seatAdded() wire.Slot { return n.cfg.Network.SeatAdded(n.cfg.Self.Index) }

// heldSeatAt reports whether the seat had this node's key in a slot.
func (n *Node) heldSeatAt(slot wire.Slot) bool {
	return n.seatHad(n.cfg.Self, n.cfg.Key.Public(), slot)
}

func (n *Node) seatHad(seat wire.NodeID, key sig.PublicKey, slot wire.Slot) bool {
	then := n.cfg.Network.After(slot)
	return int(seat.Index) < then.Storage().Size() && then.Member(seat).Key == key
}

// open restores the node, and removes the mark of a new disk once the index has what follows from it. Such a disk may
// be a copy from before the node's first start, so the mark only lets a node that is new to its seat ask whether it is
// (first.go), and lets a new network begin at once.
func (n *Node) open() error {
	mark := n.cfg.FS.PathJoin(n.cfg.Dir, node.NewDiskMark)
	if _, err := n.cfg.FS.Stat(mark); errors.Is(err, fs.ErrNotExist) {
		return n.restore(marks{Rebuilding: true, Emptied: true})
	} else if err != nil {
		return err
	}
	founder := n.heldSeatAt(0)
	n.successor = !founder && !n.trustsArchive
	if err := n.restore(marks{Rebuilding: !founder}); err != nil {
		return err
	}
	n.standing.first = n.index.checkpoint.Head == 0 && n.log.End() == 0
	n.standing.founding = founder && n.standing.first
	return errors.Join(n.cfg.FS.Remove(mark), durable.SyncDir(n.cfg.FS, n.cfg.Dir))
}

// Receive implements node.Core.
func (n *Node) Receive(from wire.NodeID, m wire.Message) {
	if !n.begun() {
		return
	}
	switch m := m.(type) {
	case *wire.Store:
		n.store(from, m)
	case *wire.PassedShards:
		n.feeder.Passed(from, m)
	case *wire.AskShards:
		n.serve(&read{from: from, ask: m})
	case *wire.Shards:
		n.fetcher.Receive(from, m)
	case *wire.Pace:
		n.follower.HearPace(from, m)
	case *wire.ProvenSlice:
		n.follower.Receive(from, m)
	case *wire.Unfollow:
		n.follower.Restarted(from)
	case *wire.FoundSlice:
		n.foundSlice(from, &m.ProvenSlice)
	case *wire.AskFitness:
		n.books.awaited = n.books.awaited || n.books.complete < m.Slot
		n.books.askedThrough = min(m.Slot, n.newest())
		n.cfg.Send(n.fitness(m), from)
	case *wire.AskHead:
		n.cfg.Send(&wire.Head{Slot: n.reached(), Clock: wire.TimeOf(n.cfg.Clocks().Wall), Signs: n.standing.signing && !n.diskHung()}, from)
	case *wire.Holdings:
		n.hearHoldings(from, m)
	case *wire.History:
		n.hearSignerLists(m)
	case *wire.OpenBatches:
		n.hearGateway(from, m)
	}
	n.packs.Receive(from, m)
}

// EndTurn implements node.Core.
func (n *Node) EndTurn() time.Time {
	if !n.begun() {
		return time.Time{}
	}
	now := n.cfg.Now()
	if wait := n.tickAt.Sub(now); wait <= 0 || wait > tickEvery { // the clock may have been set back
		n.tickAt = now.Add(tickEvery + max(min(wait, 0), -2*tickSlack))
		n.tick()
	}
	gatherUntil := n.gathering.endTurn(now, n.follower.Beat())
	n.writer.Pause(!gatherUntil.IsZero())
	n.signAhead()
	n.reviewHorizon()
	n.packs.EndTurn()
	return timing.Earliest(gatherUntil, n.tickAt.Add(tickSlack))
}

// Close implements node.Core.
func (n *Node) Close() error {
	err := n.log.Close()
	if n.pages.log != nil {
		err = errors.Join(err, n.pages.log.Close())
	}
	if n.index != nil {
		err = errors.Join(err, n.index.store.Close())
	}
	return err
}

func (n *Node) tick() {
	n.ticks++
	copy(n.heads[1:], n.heads[:])
	n.heads[0] = n.follower.Head()
	n.askNewest()
	n.askSignerLists()
	n.seekReach()
	n.pace()
	n.watchRound()
	n.reviewStanding()
	n.reviewRepairs()
	// A round takes a thread, so a calm node has one a second, just before it tells its holdings.
	if !n.calm() || (n.ticks+1)%ticksPerSecond == 0 {
		n.settle()
	}
	if n.ticks%ticksPerSecond == 0 {
		n.tellHoldings()
		n.askToClose()
		if n.diskFull() { // so that gateways refuse a submission before it has to wait
			n.cfg.Send(&wire.StoreRefused{Cause: wire.StorageDiskFull}, n.cfg.Network.Gateways().Nodes...)
		}
		n.scrub()
		n.openPages()
		n.askMarks()
	}
	n.leap()
	n.backfillOn()
	n.traceSuspects()
	n.sweepOn()
	n.reviewArchiveNeed()
	n.salvageStep()
	n.compact()
	n.packs.Tick()
	n.observe()
}
