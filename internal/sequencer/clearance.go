package sequencer

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// pollEvery is the time between two questions to a node that is not known to be fit.
	pollEvery = 100 * time.Millisecond
	// A leader counts a clearance for leaderTrust, and a voter for longer, so that it accepts what a correct leader proposes.
	leaderTrust, voterTrust = fitness.Patience, 2 * fitness.Patience
	// keptClearances are remembered of each sequencer. There are several only if the admins have signed rival changes.
	keptClearances = 16
)

// clearance keeps a lying gateway or leader from making a change of members that would now cost data or a quorum.
// The admins' signatures do not show that: a gateway can keep a change that it has refused, and pass it on at the worst time.
//
// Each sequencer that is sent such a change polls the committee itself, and tells the others if enough are fit. A leader
// proposes the change once a quorum has done so. At least f + 1 of those are correct and have told everyone, so a voter asks
// for f + 1, of which one is correct, and never waits for a poll.
type clearance struct {
	cfg   node.Config
	own   func(*wire.AskFitness) *wire.Fitness // this node's answer
	polls []openPoll
	heard map[uint8][]cleared // by sequencer, oldest first
}

type openPoll struct {
	fitness.Guard
	change sig.Hash
	ask    wire.AskFitness
}

// needsClearance holds for a change of a sequencer's or a storage node's seat, and for a choice of storage groups.
func needsClearance(c *wire.Change) bool {
	return (c.Seat != nil && c.Seat.Role != wire.RoleGateway) || (c.Groups != nil && len(c.Groups.Use) > 0)
}

type seatGuard struct {
	*fitness.Poll
	contact           *fitness.ContactPoll // asks only if a storage node moves
	storage, replaces bool
	moves             bool
}

func newSeatGuard(cfg node.Config, seat *wire.SeatChange, ask wire.AskFitness) seatGuard {
	return seatGuard{
		Poll:     fitness.NewPoll(cfg, seat.ID(), ask),
		contact:  fitness.NewContactPoll(cfg, wire.AskContact{Request: ask.Request, Storage: seat.Index}),
		storage:  seat.Role == wire.RoleStorage,
		replaces: fitness.Replaces(cfg.Network, seat),
		moves:    cfg.Network.Entry(seat.ID()).Key == seat.Key,
	}
}

func (g seatGuard) Hear(from wire.NodeID, answer *wire.Fitness) {
	g.Poll.Hear(from, answer)
	g.contact.Hear(from, answer)
}

func (g seatGuard) Check() (bool, error) {
	switch {
	case g.storage && g.replaces:
		return g.CheckReplacement()
	case g.storage && g.HolderUnfit(): // it has moved already, and its new address can only help
		return g.Poll.Check(fitness.Rebuild)
	case g.storage && g.moves && g.contact.CutOff():
		return g.Poll.Check(fitness.Rebuild)
	}
	return g.Poll.Check(fitness.Quorum)
}

type cleared struct {
	change sig.Hash
	at     time.Time
}

// examine takes a change that the pool has accepted, and the last slot. A gateway sends its change until the log has it, which
// keeps the clearances fresh.
func (c *clearance) examine(change *wire.Change, slot wire.Slot) {
	n := c.cfg.Network
	if !needsClearance(change) || n.Admitted(change) != 0 {
		return
	}
	p := openPoll{change: change.Digest(n)}
	if slices.ContainsFunc(c.polls, p.same) {
		return
	}
	p.ask = wire.AskFitness{Request: c.cfg.Rand().Uint64(), Slot: slot}
	if seat := change.Seat; seat != nil {
		p.Guard = newSeatGuard(c.cfg, seat, p.ask)
	} else {
		p.ask.Slot = 0 // the groups have only to sign new batches
		p.Guard = fitness.NewGroupPoll(c.cfg, change.Groups.Use, p.ask)
	}
	c.polls = append(c.polls, p)
	c.check(p)
}

func (p openPoll) same(other openPoll) bool { return p.change == other.change }

func (c *clearance) check(p openPoll) {
	p.Hear(c.cfg.Self, c.own(&p.ask))
	switch passed, err := p.Check(); {
	case passed:
		c.hear(c.cfg.Self.Index, p.change)
		c.cfg.Send(&wire.Cleared{Change: p.change}, c.cfg.Network.Sequencers().Nodes...)
	case err != nil:
		c.cfg.Log.Warn("a gateway has sent a change that is not safe now", "error", err)
	default:
		c.cfg.After(pollEvery, func() { c.check(p) })
		return
	}
	c.polls = slices.DeleteFunc(c.polls, p.same)
}

func (c *clearance) hearFitness(from wire.NodeID, answer *wire.Fitness) {
	for _, p := range c.polls {
		p.Hear(from, answer)
	}
}

func (c *clearance) hear(sequencer uint8, change sig.Hash) {
	kept := slices.DeleteFunc(c.heard[sequencer], func(old cleared) bool { return old.change == change })
	c.heard[sequencer] = append(kept[max(len(kept)+1-keptClearances, 0):], cleared{change, c.cfg.Now()})
}

func (c *clearance) mayPropose(change *wire.Change) bool {
	return c.has(change, c.cfg.Network.Sequencers().Quorum, leaderTrust)
}

func (c *clearance) mayVoteFor(block *wire.Block) bool {
	for i := range block.Body.Changes {
		if !c.has(&block.Body.Changes[i].Change, c.cfg.Network.Sequencers().Liars+1, voterTrust) {
			return false
		}
	}
	return true
}

// has reports whether a change needs no clearance, or enough sequencers have lately given theirs.
func (c *clearance) has(change *wire.Change, needed int, within time.Duration) bool {
	if !needsClearance(change) {
		return true
	}
	digest, now := change.Digest(c.cfg.Network), c.cfg.Now()
	for _, list := range c.heard {
		if slices.ContainsFunc(list, func(one cleared) bool { return one.change == digest && now.Sub(one.at).Abs() < within }) {
			needed--
		}
	}
	return needed <= 0
}
