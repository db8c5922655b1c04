// Package consensus is Simplex as a state machine: it acts only through a node.Env and a Host.
//
// Each view has a leader, by rotation, who proposes a block. A sequencer votes to notarize the first valid proposal
// whose parent is notarized and whose views in between are nullified; to nullify, if the view takes too long; and to
// finalize a notarized block, unless it voted to nullify. A quorum of one kind is a decision, and any decision ends
// its view. Two quorums share an honest node, so a view has at most one notarized block, and a finalized view is
// never nullified. Every later block therefore descends from a final one, whatever the timing, while at most f of
// 3f+1 sequencers lie.
//
// It departs from the paper in these ways. Decisions and blocks are fetched when they are missed, instead of being
// broadcast. Proposals are not signed, since links are authenticated, so they need not wait for a disk. Every start
// begins without signing (join.go), sequencers work on several views at once (ahead.go), one vote stands for a train of
// blocks and waits for their proofs (backing.go), and the committee changes between runs of the protocol, never within one
// (handover.go, era.go). All that only speed depends on, such as pacing blocks and skipping leaders, is the pacemaker's.
package consensus

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// viewsAhead is how far past the current view proposals and votes are kept. A later one only prompts a fetch.
const viewsAhead = 16

// Host is the rest of the sequencer.
type Host interface {
	// Persist appends to the journal, and calls durable, in a later event, once that and all before it are on disk.
	Persist(r *Record, durable func())
	// Check verifies the signatures in a proposal whose block obeys the ledger's rules and leads to a state.
	Check(p *wire.Proposal, after *ledger.State, done func(valid bool))
	// Commit takes each slot once, in order, with the state after it.
	Commit(entry *ledger.Entry, after *ledger.State)
	// Fetch says that a peer may have further slots, which are to be given to Adopt.
	Fetch(peer wire.NodeID)
	// Backing says that Branch has changed. The vote behind that is not on disk yet.
	Backing()
	// Finalizing says that a vote to finalize is on its way to the disk. concerned is as in ledger.State, or empty if the block is
	// missing. Nothing that stands for the vote may be used before durable is called, just ahead of sending the vote.
	Finalizing(b wire.Ballot, concerned []wire.ChainID) (durable func())
	// Turned says that Coming may have changed.
	Turned()
	// SteppingIn says that this node is about to lead in place of one that may have been sent the newest reports.
	SteppingIn()
}

// Pool is what waits for a block.
type Pool interface {
	// Build makes the block that follows parent.
	Build(
		parent *ledger.State, view wire.View, at wire.Time, nonces []wire.Nonce, next wire.Succession,
	) (*wire.Proposal, *ledger.Entry, *ledger.State)
	// HasWork reports whether that block would order anything.
	HasWork(parent *ledger.State, at wire.Time) bool
	// HoldBatches keeps batches out of the blocks that are built from now on, or lets them in again.
	HoldBatches(hold bool)
	// HasBatch reports whether that block could order a batch of a gateway, and no other waits for its check.
	HasBatch(parent *ledger.State, gateway uint8) bool
	// Reported is the slot of the newest report of a chain that the log would have after that block.
	Reported(parent *ledger.State, chain wire.ChainID) wire.Slot
	// HasVerdicts reports whether that block would have any.
	HasVerdicts(parent *ledger.State) bool
	// Unproven returns those whose hints a valid proposal rests on, and whose proofs this node lacks.
	Unproven(proposal *wire.Proposal, after *ledger.State) []wire.Hinter
	// Omits reports whether a block, which leads from one state to another, leaves out something that has waited longer than a limit.
	Omits(parent *ledger.State, block *ledger.Entry, after *ledger.State, limit time.Duration) bool
}

// Engine is one sequencer's part in consensus.
type Engine struct {
	cfg       node.Config
	host      Host
	pool      Pool
	committee *wire.Committee // of the next slot
	seated    bool            // this key is in it
	metrics   *metrics

	final     *candidate     // the last slot
	finalized *wire.Decision // which made it final
	// floor is the highest view known to be finalized. Nothing is signed at or below it.
	floor   wire.View
	waiting []*wire.Decision // finalizations past final, by view, whose blocks are missing
	// voted is the highest view in which this key has voted to notarize, and votedAt is when. That vote spends all earlier views.
	voted   wire.View
	votedAt time.Time
	tip     wire.View // the highest in which this key may have voted to finalize

	rounds map[wire.View]*round // all past final
	blocks map[sig.Hash]*candidate
	backed sig.Hash // the last block that this node found fit for its vote
	record Record   // for the journal, with the next vote
	// entrusted are the polls in which only the leader has been sent this key's vote.
	entrusted []*poll
	// adopted are slots that came as history, and are neither in the journal nor stored yet.
	adopted []*ledger.Entry

	view     wire.View // one past the highest decided
	pace     pacemaker
	join     joining
	fence    fence
	rollCall rollCall
	// proven is the number of epochs whose hand-over has been taken from the registry.
	proven    wire.Epoch
	nonces    []uint64 // of the sequencers that wait for theirs to be in a slot, or zero
	fetch     fetching
	witnesses witnesses
	gap       gap
	laggards  laggards

	renounced   bool
	pausedUntil time.Time

	again bool // the step has made another possible
	alarm
}

// New returns an engine that continues after a slot; last is nil at genesis. The caller gives the journal to
// Restore, and then calls Start.
func New(cfg node.Config, host Host, pool Pool, last *ledger.Entry, after *ledger.State) *Engine {
	committee := cfg.Network.Sequencers()
	e := &Engine{
		cfg: cfg, host: host, pool: pool, committee: committee, metrics: newMetrics(cfg.Metrics),
		final: &candidate{hash: after.Hash, state: after}, floor: after.View, view: after.View + 1,
		rounds: map[wire.View]*round{}, blocks: map[sig.Hash]*candidate{},
		nonces: make([]uint64, committee.Size()),
	}
	e.pace = pacemaker{
		alarm: &e.alarm, cfg: cfg, pool: pool, committee: committee, metrics: e.metrics,
		trains: trains{misses: map[wire.ChainID]int{}, ran: map[wire.ChainID]wire.Ran{}},
		view:   e.view, mode: light, leaders: newLeaders(committee), clock: steadyClock{cfg: cfg, metrics: e.metrics},
	}
	e.seat()
	e.metrics.mode.WithLabelValues(e.pace.mode.name).Set(1)
	e.metrics.epoch.Set(float64(e.epoch()))
	if last != nil {
		e.final.block, e.finalized = &last.Block, finalizationOf(last)
		e.raiseFloor(e.finalized.Ballot.View)
	}
	return e
}

// Receive handles a message from a sequencer, if it is one of consensus.
func (e *Engine) Receive(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Proposal:
		e.onProposal(from, m)
	case *wire.Vote:
		e.onVote(from, m)
	case *wire.Gathered:
		e.onGathered(from, m)
	case *wire.DoubleVote:
		e.convict(m)
	case *wire.HeldBack:
		e.onHeldBack(m)
	case *wire.Unproven:
		if m.Chain == 0 || e.Final().Registry().HasChain(m.Chain) {
			e.pace.doubts.miss(m.Hinter, e.cfg.Now())
		}
	case *wire.Leaving:
		e.pace.leaders.members[from.Index].leaving = e.cfg.Now()
	case *wire.AskViews:
		e.onAskViews(from, m)
	case *wire.Views:
		e.onViews(from, m)
	case *wire.AskClock:
		e.onAskClock(from, m)
	case *wire.ClockReading:
		e.onClockReading(from, m)
	}
}

// EndTurn does whatever the turn's events have made possible, and returns when time alone may allow more.
func (e *Engine) EndTurn() (deadline time.Time) {
	for e.again = true; e.again; {
		now := e.cfg.Now()
		e.again, e.deadline = false, time.Time{}
		e.fetch.lacking, e.pace.trains.waiting = false, false
		e.takeHandover()
		e.commitFinalized()
		if e.pace.clock.tick(now, e.Final().Slot, e.Final().Time) {
			e.forgetBehind()
		}
		e.askClocks(now)
		e.tryFallback(now)
		e.runView(now)
		e.spreadOverdue(now)
		e.fetchMissing(now)
		e.secure()
		e.keepAdopted(now)
	}
	return e.deadline
}

// Final is the state after the last slot.
func (e *Engine) Final() *ledger.State { return e.final.state }

// CaughtUp reports whether the node signs, has on its disk what it lacked at its start, and is not far behind.
func (e *Engine) CaughtUp() bool {
	return e.seated && e.join.secured && !e.farBehind()
}

// Progressed is when the node last heard of a new final slot, or began to sign.
func (e *Engine) Progressed() time.Time { return latest(e.join.progressed, e.join.joined) }

// farBehind reports whether many final slots are still to be fetched. The node could not lead then. It casts no vote
// either, since the others would take that as a sign that its turn is worth waiting for.
func (e *Engine) farBehind() bool { return e.floor > e.Final().View+viewsAhead }

// Tip returns a view at or past every one that this key voted to finalize, also on a disk since lost. It is not
// known before the node signs.
func (e *Engine) Tip() (wire.View, bool) { return max(e.tip, e.floor), e.join.signing && e.seated }

// Timeout is how long a peer may take to answer.
func (e *Engine) Timeout() time.Duration { return e.pace.leaders.timeout() }

// Coming returns the next view whose block is yet to be built, its leader, and the state that it is likely to follow.
func (e *Engine) Coming() (wire.View, wire.NodeID, *ledger.State) {
	view, tip, now := e.view, cmp.Or(e.parent(), e.final), e.cfg.Now()
	for r := e.rounds[view]; r != nil && r.proposed != nil && r.proposed.state != nil; r = e.rounds[view] {
		view, tip = view+1, r.proposed
	}
	leader := e.pace.leaderAfter(tip, view)
	if e.pace.skips(leader, now) {
		view = e.pace.firstLed(view+1, now)
		leader = e.pace.leaders.of(view)
	}
	return view, e.committee.Nodes[leader], tip.state
}

// Backed is a block that this node has found fit for its vote, with what only speed depends on.
type Backed struct {
	*ledger.Entry
	wire.Train
	Ends []wire.ChainID // the chains of the bundles that it ends
	Next uint8          // who leads after it
}

// Branch returns the blocks from the one after the last slot up to the last that this node found fit for its vote. They
// obey the rules, but may lack certificates, and may yet be dropped.
func (e *Engine) Branch() (branch []Backed) {
	for hash := e.backed; hash != e.Final().Hash; {
		c := e.blocks[hash]
		if c == nil || c.entry == nil {
			return nil
		}
		next := e.pace.leaderAfter(c, c.block.Header.View+1)
		branch, hash = append(branch, Backed{c.entry, c.train, c.ends, next}), c.block.Header.Parent
	}
	slices.Reverse(branch)
	return branch
}

// Wide reports whether the sequencers are further apart than their slots.
func (e *Engine) Wide() bool { return e.pace.mode == far }

// Hurry keeps the full pace for as long as a deadline may run, which the log alone does not show.
func (e *Engine) Hurry() { e.pace.hurriedUntil = e.Final().Slot + e.cfg.Network.Params.Deadline }

// Rush is Hurry at the beat of a light load, for a node that only waits for slots to pass.
func (e *Engine) Rush() {
	e.Hurry()
	e.pace.rushedUntil = e.pace.hurriedUntil
}

func (e *Engine) enter(view wire.View) {
	if view <= e.view {
		return
	}
	e.view = view
	e.pace.enter(view)
	e.metrics.view.Set(float64(view))
	e.metrics.leader.Set(float64(e.round(view).leader))
	e.host.Turned()
}

func (e *Engine) raiseFloor(view wire.View) {
	if view > e.floor {
		e.floor, e.join.progressed = view, e.cfg.Now()
		e.pace.leaders.finalized()
		e.enter(view + 1)
	}
}
