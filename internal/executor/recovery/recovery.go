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

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/retrieval"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

// ChoresEvery is the pace of checkpoints, and of whatever else is retried slowly.
const ChoresEvery = 3 * time.Second

// Chain is the running chain. A run.Runner is one, and explains these.
type Chain interface {
	Replica() *replica.Replica
	Busy() bool
	Summary() run.Summary
	Ran() wire.Slot
	Final() wire.Slot
	Idle() bool
	Behind() bool
	WhenFinal(event func())
	Newest() (history.Mark, sig.Hash)
	MarkAt(slot wire.Slot) (history.Mark, bool)
}

// Keeper joins the package's parts.
type Keeper struct {
	cfg      node.Config
	disk     disk
	transfer transfer
	backfill backfill
	comparer comparer
	insurer  insurer
	offers   []offer // by seat
}

// Open reads the disk, so it belongs in a Work. It durably forgets the slots past kept, and returns the replica to go on from.
func Open(cfg node.Config, origin replica.Origin, program replica.Program, kept wire.Slot) (*Keeper, *replica.Replica, error) {
	if err := rewindStores(cfg, kept); err != nil {
		return nil, nil, err
	}
	m := newMetrics(cfg.Metrics)
	loaded, saved, err := load(cfg, origin, m)
	if err != nil {
		return nil, nil, err
	}
	past, err := openPast(cfg, OwnerOf(cfg.Network, cfg.Self.Chain), saved, loaded.Last, kept, m.rebuilds)
	if err != nil {
		return nil, nil, err
	}
	seats := committee(cfg).Nodes
	k := &Keeper{
		cfg:      cfg,
		disk:     disk{cfg: cfg, past: past, metrics: m, series: saved, after: loaded.Last},
		transfer: transfer{cfg: cfg, origin: origin, metrics: m, patience: firstPatience, sources: make([]source, len(seats))},
		backfill: backfill{
			cfg: cfg, past: past, origin: origin, program: program, metrics: m,
			length: firstPieceBytes, allowance: firstAllowance,
		},
		comparer: comparer{cfg: cfg, metrics: m, peers: make([]peerRoots, len(seats))},
	}
	// A state from the shelf is not in the store yet.
	parts, _ := saved.Parts()
	k.disk.broken, k.insurer.disk = loaded.Last.Slot > 0 && len(parts) == 0, &k.disk
	k.disk.due = k.disk.broken
	for _, seat := range seats {
		k.offers = append(k.offers, offer{disk: &k.disk, to: seat})
	}
	return k, loaded, nil
}

// Start comes before all else, once the chain has the replica.
func (k *Keeper) Start(chain Chain, fetcher *retrieval.Fetcher) {
	k.disk.chain, k.transfer.chain = chain, chain
	k.backfill.chain, k.comparer.chain = chain, chain
	k.backfill.fetcher, k.transfer.fetcher = fetcher, fetcher
	k.disk.past.start()
	k.backfill.fill()
}

func committee(cfg node.Config) *wire.Committee { return cfg.Network.Executors(cfg.Self.Chain) }

// Receive takes a message from one of the chain's executors.
func (k *Keeper) Receive(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.SignedRoot:
		if k.cfg.Network.Redos(k.cfg.Self.Chain, m.Slot).Voids(m.Slot) { // the peer may not know of that yet
			return
		}
		k.transfer.vouch(from.Index, m)
		k.comparer.hearRoot(from.Index, m)
	case *wire.AskSignedRoot:
		if mark, ok := k.disk.chain.MarkAt(m.Slot); ok {
			k.cfg.Send(signRoot(k.cfg, wire.SlotRoot{Slot: m.Slot, Root: mark.Root}), from)
		}
	case *wire.AskSnapshot:
		k.offers[from.Index].offerSnapshot()
	case *wire.AskSnapshotPart:
		k.offers[from.Index].servePart(m)
	case *wire.AskRecords:
		k.offers[from.Index].serveRecords(m)
	case *wire.Snapshot:
		k.transfer.consider(from, m)
	case *wire.SnapshotPart:
		k.transfer.takePart(from, m)
	case *wire.Records:
		k.backfill.takeRecords(from, m)
	}
}

// TakeSlice reports whether a FoundSlice was for the keeper.
func (k *Keeper) TakeSlice(from wire.NodeID, p *wire.ProvenSlice) bool {
	return k.backfill.takeSlice(from, p)
}

// Keep takes a final slot. Its record is nil if it changed nothing.
func (k *Keeper) Keep(changes state.Changes, ids []resolve.IDChunk, record *history.Record) {
	k.disk.note(changes, ids, record)
}

// Holds reports whether no slot may run for now: too much is unsaved, or a snapshot waits for the stages to drain.
func (k *Keeper) Holds() bool { return k.disk.full() || k.transfer.loaded != nil }

// Snapshot returns a verified snapshot that the caller must go on from, or nil. Nothing may be using the replica.
func (k *Keeper) Snapshot() *replica.Replica {
	r, chain := k.transfer.loaded, k.disk.chain
	if r == nil || !chain.Idle() || k.disk.saving {
		return nil
	}
	k.transfer.loaded = nil
	if r.Last.Slot <= chain.Ran() {
		return nil
	}
	k.cfg.Log.Info("continuing from a peer's snapshot", "from", chain.Ran(), "to", r.Last.Slot)
	k.disk.metrics.snapshots.Inc()
	k.disk.restart(r.Last)
	return r
}

// SeekSnapshot asks the peers for one, if the chain is behind.
func (k *Keeper) SeekSnapshot() { k.transfer.look() }

// NeedSnapshot says that the chain waits for a batch of this slot that was given up, or with zero that it does not. The
// chain has run that batch, so any state from that slot on is worth fetching.
func (k *Keeper) NeedSnapshot(slot wire.Slot) {
	if slot > k.transfer.needed {
		k.cfg.Log.Warn("a batch that this chain has run was given up, so this executor needs the state of a quorum of its peers, "+
			`or a "harborline chain checkpoint"`, "slot", slot)
	}
	k.transfer.needed = slot
}

// Chores is called every ChoresEvery, when the chain is not Busy.
func (k *Keeper) Chores() {
	if err := k.disk.past.failure.Load(); err != nil {
		k.cfg.Stop(fmt.Errorf("writing the chain's history: %w", *err))
		return
	}
	k.disk.review()
	k.insurer.chores()
	k.transfer.look()
	k.tendHistory()
	for i := range k.offers {
		k.offers[i].forgetExport()
	}
}

func (k *Keeper) tendHistory() {
	k.disk.past.merge()
	k.backfill.fill()
}

// EndTurn starts a checkpoint and compares roots, if either is due.
func (k *Keeper) EndTurn(now time.Time) {
	if k.transfer.loaded == nil && !k.disk.chain.Busy() {
		k.disk.saveIfDue(k.tendHistory)
	}
	k.transfer.fetcher.Pause(k.transfer.needsLink())
	k.comparer.endTurn(now)
}

// Whole reports whether the disk leads to the replica, takes checkpoints, and has the recent history that peers can supply.
func (k *Keeper) Whole() bool { return !k.disk.broken && !k.disk.stuck() && !k.Backfilling() }

// Backfilling reports whether recent history is missing, and a peer may yet supply it.
func (k *Keeper) Backfilling() bool { return k.backfill.backfilling() }

// HistorySince is the slot from which history has no gap.
func (k *Keeper) HistorySince() wire.Slot { return k.disk.past.store.Coverage().NewestGap().Until }

// Unsaved is the final records that history may lack.
func (k *Keeper) Unsaved() history.Run { return k.disk.unsaved() }

// ReadHistory belongs in a Work.
func (k *Keeper) ReadHistory(unsaved history.Run, source history.Source, use func(*history.View) error) error {
	return k.disk.past.read(unsaved, source, use)
}

// Close closes the files. With save, it first takes a last checkpoint.
func (k *Keeper) Close(save bool) (err error) {
	if save {
		err = k.disk.saveLast()
	}
	return errors.Join(err, k.disk.past.store.Close())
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
