// Package executor is the node that computes one chain from the log. It is a pipeline:
//
//	follower -> inbox -> resolve -> seal -> series
//	slices      sections, calls,    root,   checkpoints,
//	            checked   report    results history
//
// Only resolve runs among the events; signatures, the state tree, queries and the disk go through Env.Work. Each
// stage's queue is bounded, and a full one holds up the stage before it, down to pausing the follower.
//
// What an executor signs is a function of the log alone. Pushes, timing, restarts and snapshots decide only when it
// signs, and which slots with empty slices it hears of. So it signs without waiting for its disk, and after a crash
// at worst signs the same bytes again. It trusts the sequencers' and the storage nodes' quorums, and a quorum of its
// own chain's executors for a snapshot or for a section's signatures. It trusts no gateway and no single peer, and
// checks its own disk.
package executor

import (
	"fmt"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/retrieval"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// choresEvery is the pace of checkpoints, and of whatever else is retried slowly.
const choresEvery = 3 * time.Second

type executor struct {
	node.Config
	origin   origin
	rulebook rulebook
	metrics  *metrics

	*replica // nil until the disk has been read
	follower *follower.Follower
	inbox    *inbox

	progress
	sealer   sealer
	reporter reporter
	reads    waitingReads
	lookups  lookups
	spans    spans
	disk     disk
	past     *past
	witness  witness
	peers    peers
	transfer transfer
	backfill backfill
	clock    logClock
	stopped  bool
}

// Start builds the executor of the seat cfg.Self. genesis returns the chain's genesis data, and is
// called from a Work whenever the state has to be built from it. The core is not Ready until it has caught up.
//
// Among application and others must be the chain's first version. The executor stops where it needs one that is not.
func Start(
	cfg node.Config, application *app.Application, genesis func() ([]byte, error), others ...*app.Application,
) (node.Core, error) {
	if cfg.Self.Role != wire.RoleExecutor || !cfg.Network.HasChain(cfg.Self.Chain) {
		return nil, fmt.Errorf("the seat %+v is not an executor's", cfg.Self)
	}
	chain := cfg.Network.Chain(cfg.Self.Chain)
	versions := append(program{application}, others...)
	if application = versions.find(chain, chain.AppVersion); application == nil {
		return nil, versions.lacks(chain, chain.AppVersion, "from its genesis")
	}
	first := resolve.ConfigFor(cfg.Network, cfg.Self.Chain, cfg.Network.Registered(cfg.Self.Chain), application)
	e := &executor{
		Config: cfg, metrics: newMetrics(cfg.Metrics),
		origin:   origin{first, chain, genesis},
		rulebook: rulebook{program: versions},
		reporter: reporter{pairs: sig.NewPairs(cfg.Key)},
		clock:    logClock{started: cfg.Now()},
	}
	e.peers.byIndex = make([]peer, e.committee().Size())
	e.reads.overdue = map[string]int{}
	e.lookups.watchers = map[wire.ID]wire.MemberSet{}
	e.inbox = newInbox(cfg, e.origin.rules.App, retrieval.NewFetcher(cfg), e.metrics, e.advance)
	var loaded *replica
	var saved *checkpoint.Series
	var kept *past
	var err error
	e.Work(func() {
		if loaded, saved, err = e.load(); err == nil {
			err = e.witness.open(e)
		}
		if err == nil {
			kept, err = openPast(cfg, ownerOf(cfg.Network, cfg.Self.Chain), saved, loaded.last, e.metrics.rebuilds)
		}
	}, func() {
		if err != nil {
			e.fail(err)
			return
		}
		e.disk.series, e.past = saved, kept
		e.past.start()
		e.install(loaded)
		e.follower = follower.New(cfg, follower.Options{Topic: cfg.Self.Chain, After: e.slot, Deliver: e.deliver})
		e.probe()
		e.fillHistory()
		// The offset keeps the executors of one machine from writing at the same moment.
		e.After(time.Duration(e.Rand().Int64N(int64(choresEvery))), func() {
			node.Every(e, choresEvery, e.chores)
			e.chores()
		})
		e.advance()
	})
	return e, nil
}

// install goes on from a loaded state. Nothing of an earlier one may be waiting for its root.
func (e *executor) install(r *replica) {
	e.replica, e.slot, e.disk.after = r, r.last.Slot, r.last
	e.sealer.marks, e.sealer.link = []timedMark{{Mark: r.last}}, r.commitment.link
	clear(e.lookups.watchers)
	e.metrics.counted = resolve.Stats{}
	e.observe()
	e.reporter.newest = e.slot
	e.armResend(minResend) // it may have unconfirmed reports
}

func (e *executor) chores() {
	e.checkpointIfDue()
	e.tellRoot()
	e.lookForSnapshot()
	e.past.merge()
	e.fillHistory()
	if !e.clock.known || e.behind() {
		e.probe()
	}
}

// Receive implements node.Core.
func (e *executor) Receive(from wire.NodeID, m wire.Message) {
	if e.replica == nil || e.stopped {
		return
	}
	switch m := m.(type) {
	case *wire.ProvenSlice:
		e.follower.Receive(from, m)
	case *wire.FoundSlice:
		e.hearSlice(from, &m.ProvenSlice)
	case *wire.Shards:
		e.inbox.fetcher.Receive(from, m)
	default:
		if from.Role == wire.RoleGateway {
			e.fromGateway(from, m)
		} else if from.Role == wire.RoleExecutor && from.Chain == e.Self.Chain {
			e.fromPeer(from, m)
		}
	}
}

func (e *executor) fromGateway(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Push:
		e.inbox.push(from.Index, m.Section)
	case *wire.AskOutcomes:
		e.askOutcomes(from.Index, m.IDs, true)
	case *wire.AskReads:
		e.askReads(from.Index, m.Reads)
	case *wire.AskRoots:
		e.askRoots(from, m)
	case *wire.AskSpan:
		e.askSpan(from, *m)
	}
	e.advance()
}

func (e *executor) fromPeer(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.SignedRoot:
		e.vouch(from.Index, m)
		e.hearRoot(from.Index, m)
	case *wire.WellFormed:
		if e.inbox.excuses.hear(from.Index, m.Root) {
			e.advance()
		}
	case *wire.AskSignedRoot:
		if mark, ok := e.markAt(m.Slot); ok {
			e.Send(e.signRoot(wire.SlotRoot{Slot: m.Slot, Root: mark.Root}), from)
		}
	case *wire.AskSnapshot:
		e.offerSnapshot(from)
	case *wire.AskSnapshotPart:
		e.servePart(from, m)
	case *wire.Snapshot:
		e.considerSnapshot(from, m)
	case *wire.SnapshotPart:
		e.takePart(from, m)
	case *wire.AskRecords:
		e.serveRecords(from, m)
	case *wire.Records:
		e.takeRecords(from, m)
	}
}

// EndTurn implements node.Core.
func (*executor) EndTurn() time.Time { return time.Time{} }

// Ready implements node.Core.
func (e *executor) Ready() bool {
	return e.replica != nil && !e.stopped && !e.behind() && !e.disk.broken && !e.backfilling()
}

func (e *executor) committee() *wire.Committee { return e.Network.Executors(e.Self.Chain) }

// gateway does not ask the registry, which after a start may be older than the checkpoint that names the gateway.
func (*executor) gateway(index uint8) wire.NodeID {
	return wire.NodeID{Role: wire.RoleGateway, Index: index}
}

func (e *executor) fail(err error) {
	if !e.stopped {
		e.stopped = true
		e.Stop(err)
	}
}
