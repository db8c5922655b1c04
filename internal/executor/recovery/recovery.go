// Package recovery keeps a chain through restarts, damage and long absences. It saves checkpoints and history, fetches
// and serves snapshots, fills gaps in history, and compares roots with the peers.
//
// All that it stores or tells is of final slots. It believes a peer only as far as a quorum's signed root vouches.
package recovery

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// ChoresEvery is the pace of checkpoints, and of whatever else is retried slowly.
const ChoresEvery = 3 * time.Second

// Chain is the running chain. A run.Runner is one, and explains these.
type Chain interface {
	Replica() *replica.Replica
	Busy() bool
	Pressed() bool
	Summary() run.Summary
	Ran() wire.Slot
	Final() wire.Slot
	Idle() bool
	Behind() bool
	Lag() time.Duration
	WhenFinal(event func())
	Newest() (history.Mark, sig.Hash)
	MarkAt(slot wire.Slot) (history.Mark, bool)
}

// Checkpointer joins the parts that keep a replica's data. It signs nothing.
type Checkpointer struct {
	cfg      node.Config
	disk     disk
	transfer transfer
	backfill backfill
	comparer comparer
	insurer  insurer
	offers   []offer // by seat
	telling  bool    // a Work reads the disk for TellSaved
}

// Open reads the disk, so it belongs in a Work. It durably forgets the slots past kept, and returns the replica to go on from.
func (o *Opening) Open(origin replica.Origin, program replica.Program, kept wire.Slot) (*Checkpointer, *replica.Replica, error) {
	cfg, m := o.cfg, o.metrics
	if err := rewindStores(cfg, kept); err != nil {
		return nil, nil, err
	}
	hashOwn(cfg, origin)
	loaded, saved, past, err := o.openStores(origin, kept)
	if err != nil {
		return nil, nil, err
	}
	seats := committee(cfg).Nodes
	c := &Checkpointer{
		cfg:      cfg,
		disk:     disk{cfg: cfg, past: past, metrics: m, series: saved, tail: tail{cfg: cfg}, after: loaded.Last, block: saved.Block()},
		transfer: newTransfer(cfg, origin, m),
		backfill: backfill{
			cfg: cfg, past: past, origin: origin, program: program, metrics: m,
			length: firstPieceBytes, allowance: firstAllowance,
		},
		comparer: comparer{cfg: cfg, metrics: m, peers: make([]peerRoots, len(seats))},
	}
	// A state from the shelf is not in the store yet.
	parts, _ := saved.Parts()
	c.disk.broken, c.insurer.disk = loaded.Last.Slot > 0 && len(parts) == 0, &c.disk
	c.disk.due = c.disk.broken || (loaded.State.OnDisk() && !saved.OnDisk()) // or the next start would write the pages again
	if len(parts) > 0 {
		c.disk.tail.follow(saved)
	}
	if c.transfer.disk = &c.disk; o.arrived() {
		c.transfer.bytesPerMicro = o.transfer.bytesPerMicro
	}
	for _, seat := range seats {
		c.offers = append(c.offers, offer{disk: &c.disk, to: seat})
	}
	return c, loaded, nil
}

// Start comes before all else, once the chain has the replica.
func (c *Checkpointer) Start(chain Chain, fetcher *retrieval.Fetcher) {
	c.disk.chain, c.transfer.chain = chain, chain
	c.backfill.chain, c.comparer.chain = chain, chain
	c.backfill.fetcher, c.transfer.fetcher = fetcher, fetcher
	c.disk.past.start()
	c.backfill.fill()
}

func committee(cfg node.Config) *wire.Committee { return cfg.Network.Executors(cfg.Self.Chain) }

// Receive takes a message from one of the chain's executors.
func (c *Checkpointer) Receive(from wire.NodeID, m wire.Message) {
	c.transfer.receive(from, m)
	switch m := m.(type) {
	case *wire.SignedRoot:
		if stands(c.cfg, m.Slot) {
			c.comparer.hearRoot(from.Index, m)
		}
	case *wire.AskSnapshot:
		c.offers[from.Index].offerSnapshot()
		c.disk.notePeerBehind()
	case *wire.AskSnapshotPart:
		c.offers[from.Index].servePart(m)
	case *wire.AskRecords:
		c.offers[from.Index].serveRecords(m)
	case *wire.Records:
		c.backfill.takeRecords(from, m)
	}
}

// stands is false for the root or snapshot of a slot that is to be redone. Its peer may not know of that yet.
func stands(cfg node.Config, slot wire.Slot) bool {
	return !cfg.Network.Redos(cfg.Self.Chain, slot).Voids(slot)
}

// TakeSlice reports whether a FoundSlice was for the checkpointer.
func (c *Checkpointer) TakeSlice(from wire.NodeID, p *wire.ProvenSlice) bool {
	return c.backfill.takeSlice(from, p)
}

// Keep takes a final slot.
func (c *Checkpointer) Keep(s *run.Slot) { c.disk.note(s.Block, s.Changes, s.NewIDs, s.Record) }

// Holds reports whether no slot may run for now: too much is unsaved or in memory, or a snapshot waits for the stages to drain.
func (c *Checkpointer) Holds() bool {
	return c.disk.full() || c.disk.chain.Pressed() || c.transfer.loaded != nil || (c.DetourUnsaved() && !c.disk.saving)
}

// DetourUnsaved reports whether only memory has the state past a lacking batch. It is captured before further slots run, since
// those do not become final if the next batch is lacking too.
func (c *Checkpointer) DetourUnsaved() bool { return c.transfer.detoured && c.disk.broken }

// Snapshot returns a verified snapshot that the caller must go on from, or nil. Nothing may be using the replica.
func (c *Checkpointer) Snapshot() *replica.Replica {
	r, chain := c.transfer.loaded, c.disk.chain
	if r == nil || !chain.Idle() || c.disk.saving {
		return nil
	}
	c.transfer.loaded = nil
	if r.Last.Slot <= chain.Ran() {
		return nil
	}
	c.cfg.Log.Info("continuing from a peer's snapshot or an own checkpoint", "from", chain.Ran(), "to", r.Last.Slot)
	c.disk.metrics.snapshots.Inc()
	c.disk.restart(r.Last)
	return r
}

// SeekSnapshot asks the peers for one, if the chain is behind.
func (c *Checkpointer) SeekSnapshot() { c.transfer.look() }

// LacksBatch says that the chain waits for a batch of this slot, or with zero that it does not. If that was given up, the
// chain has run it, so any state from that slot on is worth fetching at once.
func (c *Checkpointer) LacksBatch(slot wire.Slot, givenUp bool) {
	if c.transfer.lacking = slot; !givenUp {
		slot = 0
	}
	if slot > c.transfer.needed {
		c.cfg.Log.Warn("a batch that this chain has run was given up, so this executor needs the state of a quorum of its peers, "+
			`or a "harborline chain checkpoint"`, "slot", slot)
	}
	c.transfer.needed = slot
}

// Chores is called every ChoresEvery, when the chain is not Busy.
func (c *Checkpointer) Chores() {
	if err := c.disk.past.failure.Load(); err != nil {
		c.cfg.Stop(fmt.Errorf("writing the chain's history: %w", *err))
		return
	}
	c.disk.review()
	c.insurer.chores()
	c.transfer.look()
	c.transfer.lookOnShelf()
	c.tendHistory()
	for i := range c.offers {
		c.offers[i].forgetUnused()
	}
}

func (c *Checkpointer) tendHistory() {
	c.disk.past.merge()
	c.backfill.fill()
}

// EndTurn starts a checkpoint or a step of the tail, and compares roots, if those are due.
func (c *Checkpointer) EndTurn() {
	if c.transfer.loaded == nil && !c.disk.chain.Busy() {
		c.disk.saveIfDue(c.transfer.sweepThrough(), c.tendHistory)
		c.disk.stepIfDue()
	}
	c.transfer.fetcher.Pause(c.transfer.needsLink())
	c.comparer.endTurn()
}

// SuspectStore has the store written anew, if the error of a read from it shows damage.
func (c *Checkpointer) SuspectStore(err error) { c.disk.afterRead(c.disk.series, err) }

// SaveAll asks for a checkpoint of all that has run. It reports whether there is one, and else whether the disk has refused it.
func (c *Checkpointer) SaveAll() (saved, refused bool) { return c.disk.saveAll(), c.disk.refused }

// ForgetRefusal has SaveAll go by the next try, since the disk may have room again.
func (c *Checkpointer) ForgetRefusal() { c.disk.refused = false }

// Whole reports whether the disk leads to the replica, takes checkpoints, and has the recent history that peers can supply.
func (c *Checkpointer) Whole() bool { return !c.disk.broken && !c.disk.stuck() && !c.Backfilling() }

// Backfilling reports whether recent history is missing, and a peer may yet supply it.
func (c *Checkpointer) Backfilling() bool { return c.backfill.backfilling() }

// HistorySince is the slot from which history has no gap.
func (c *Checkpointer) HistorySince() wire.Slot {
	return c.disk.past.store.Coverage().NewestGap().Until
}

// HistoryEnd is the last slot that the stored history covers. After going back, that can be later than the state.
func (c *Checkpointer) HistoryEnd() wire.Slot { return c.disk.past.store.Coverage().End.Slot }

// Unsaved is the final records that history may lack.
func (c *Checkpointer) Unsaved() history.Run { return c.disk.unsaved() }

// ReadHistory belongs in a Work.
func (c *Checkpointer) ReadHistory(unsaved history.Run, source history.Source, use func(*history.View) error) error {
	return c.disk.past.read(unsaved, source, func(v *history.View) error {
		if c.cfg.Observes() {
			v.KeepToVouched()
		}
		return use(v)
	})
}

// RecallHistory is history.Recaller's Recall.
func (c *Checkpointer) RecallHistory(into *history.Recalled, done func(error)) {
	c.disk.past.recaller.Recall(into, done)
}

// Close closes the files. With save, it first takes a last checkpoint.
func (c *Checkpointer) Close(save bool) (err error) {
	if save {
		err = c.disk.saveLast()
	}
	return errors.Join(err, c.disk.past.store.Close())
}

type metrics struct {
	savedSlot, missingSlots, unsavedBytes               prometheus.Gauge
	savedBytes, writesFailed, rebuilds, dissents        prometheus.Counter
	snapshots, snapshotsFailed, backfilled, runsRefused prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	family := metric.Of(registerer, "executor")
	return &metrics{
		savedSlot:       family.Gauge("saved_slot", "The slot of the newest checkpoint written since the start."),
		missingSlots:    family.Gauge("history_missing_slots", "Old slots whose outcomes have yet to be fetched or replayed."),
		unsavedBytes:    family.Gauge("unsaved_bytes", "Changes and outcomes that wait for a checkpoint."),
		savedBytes:      family.Counter("saved_bytes", "Bytes of checkpoints and of new history."),
		writesFailed:    family.Counter("writes_failed", "Tries at a checkpoint that the disk did not take."),
		rebuilds:        family.Counter("rebuilds", "Times that the store was found damaged."),
		dissents:        family.Counter("dissents", "Roots signed by a peer that differ from this replica's."),
		snapshots:       family.Counter("snapshots", "Snapshots adopted from a peer."),
		snapshotsFailed: family.Counter("snapshots_failed", "Snapshots that did not arrive or had a wrong root."),
		backfilled:      family.Counter("backfilled_slots", "Slots whose outcomes and roots came from a peer."),
		runsRefused: family.Counter("backfills_refused",
			"Runs of a peer's history that did not lead to the right root."),
	}
}
