package recovery

import (
	"errors"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	incomingName = "chain-incoming"
	// While the disk is being opened, the node has a turn every openingTick. Only turns give it more processors.
	openingTick = 50 * time.Millisecond
	// lookEvery so many ticks, it finds out whether a snapshot could help.
	lookEvery = 20
)

// Opening lasts while an executor opens its disk. If that is empty and the genesis takes long, it fetches a peer's snapshot meanwhile,
// into a store of its own. The executor goes on from whichever is there first, so a lying peer delays nothing.
type Opening struct {
	cfg      node.Config
	metrics  *metrics
	transfer transfer
	incoming disk // only its series is used, which is nil until there is a store
	timer    node.Timer
	looked   bool
	working  bool
	ended    bool
	snapshot atomic.Int32
	empty    atomic.Bool // the store has no state that can be loaded
	coming   atomic.Bool // a download has begun
}

// What has become of the snapshot. It changes only once.
const (
	snapshotAwaited = iota
	snapshotStored
	snapshotGivenUp // for its room
)

func (o *Opening) arrived() bool { return o.snapshot.Load() == snapshotStored }

// FoundEmpty reports whether the store is known to have no slots. A genesis may then still take long.
func (o *Opening) FoundEmpty() bool { return o.empty.Load() }

// emptyChain is the chain that has yet to be built.
type emptyChain struct{}

func (emptyChain) Ran() wire.Slot       { return 0 }
func (emptyChain) Behind() bool         { return true }
func (emptyChain) Lag() time.Duration   { return math.MaxInt64 }
func (emptyChain) Summary() run.Summary { return run.Summary{} }

// BeginOpening comes before Open, and End after it.
func BeginOpening(cfg node.Config, origin replica.Origin, fetcher *retrieval.Fetcher) *Opening {
	o := &Opening{cfg: cfg, metrics: newMetrics(cfg.Metrics)}
	origin.Data = func() ([]byte, error) { return nil, errors.New("the snapshot builds on it, and so saves no time") }
	o.transfer = newTransfer(cfg, origin, o.metrics)
	o.transfer.chain, o.transfer.disk, o.transfer.fetcher, o.transfer.needed = emptyChain{}, &o.incoming, fetcher, 1
	o.tick(1)
	return o
}

func (o *Opening) dir() string { return o.cfg.FS.PathJoin(o.cfg.Dir, incomingName) }

func (o *Opening) work(work, done func()) {
	o.working = true
	o.cfg.Work(work, func() {
		o.working = false
		done()
	})
}

func (o *Opening) tick(count int) {
	switch download := o.transfer.active; {
	case o.working || (download != nil && download.loading):
	case o.ended || o.snapshot.Load() == snapshotGivenUp:
		o.transfer.active, o.transfer.loaded, o.incoming.series = nil, nil, nil
		o.work(func() { _ = o.cfg.FS.RemoveAll(o.dir()) }, func() {}) // or else the next start does
		return
	case o.transfer.loaded != nil:
		o.store()
	case count%lookEvery == 0 && download == nil && !o.arrived():
		o.look()
	}
	o.timer = o.cfg.After(openingTick, func() { o.tick(count + 1) })
}

// look asks for snapshots, unless the executor has a checkpoint of its own.
func (o *Opening) look() {
	var series *checkpoint.Series
	o.looked = true
	o.work(func() {
		if checkpoint.Empty(o.cfg.FS, o.cfg.FS.PathJoin(o.cfg.Dir, storeName)) {
			series, _ = checkpoint.New(o.cfg.FS, o.dir(), OwnerOf(o.cfg.Network, o.cfg.Self.Chain), history.Mark{})
		}
	}, func() {
		if o.incoming.series = series; series != nil && !o.ended {
			o.cfg.Send(&wire.AskSnapshot{}, committee(o.cfg).Nodes...)
		}
	})
}

// Receive takes a message from one of the chain's executors.
func (o *Opening) Receive(from wire.NodeID, m wire.Message) {
	offer, isOffer := m.(*wire.Snapshot)
	small := isOffer && offer.Bytes < min(uint64(run.StateMemory(o.cfg)), wire.DefaultStateLimit)/4
	if !o.ended && !o.working && o.incoming.series != nil && !small {
		o.transfer.receive(from, m)
		o.coming.CompareAndSwap(false, o.transfer.active != nil)
	}
}

func (o *Opening) store() {
	r, series := o.transfer.loaded, o.incoming.series
	o.transfer.loaded, o.incoming.series = nil, nil
	o.work(func() {
		if _, _, err := series.Save(wholeCheckpoint(r, series), false); err == nil { // or else the genesis goes on
			o.snapshot.CompareAndSwap(snapshotAwaited, snapshotStored)
		}
	}, func() {})
}

// makeRoom deletes the other stores for a genesis that has filled the disk, unless the snapshot has arrived. It belongs in the
// Work of Open.
func (o *Opening) makeRoom() (made bool) {
	if !o.snapshot.CompareAndSwap(snapshotAwaited, snapshotGivenUp) {
		return false
	}
	o.cfg.Log.Warn("the disk has no room for the chain's first state, so any damaged store and any part of a snapshot are deleted")
	dropAside(o.cfg)
	_ = o.cfg.FS.RemoveAll(o.dir()) // or else the next tick does
	runtime.GC()                    // which closes their files, and so frees the room
	return true
}

// adopt makes the snapshot that has arrived the executor's store. It belongs in the Work of Open.
func (o *Opening) adopt(dir string) error {
	o.cfg.Log.Info("continuing from a peer's snapshot, which has come before the genesis was done")
	o.metrics.snapshots.Inc()
	if err := o.cfg.FS.RemoveAll(dir); err != nil {
		return err
	}
	return durable.Rename(o.cfg.FS, o.dir(), dir)
}

// End drops a snapshot that has come too late.
func (o *Opening) End() {
	if o.ended = true; !o.looked {
		o.timer.Cancel()
	}
}
