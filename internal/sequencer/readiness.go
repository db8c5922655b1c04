package sequencer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// usualUpgradePatience lets an operator upgrade the last nodes on the next day.
const usualUpgradePatience = 24 * time.Hour

// readiness decides when the log, and then each chain, switches to newer rules.
//
// A switch stops the nodes that lack the new rules. So each sequencer asks them all, and finds a switch due once each layer has
// a quorum that is fit and knows the rules, and no node is left that does not. A liar and a slow operator look the same, so
// the last nodes can put the switch off only for the upgrade's patience.
//
// Sequencers tell each other their findings, and count them as they do clearances: a leader needs a quorum, and a voter one that
// is correct.
type readiness struct {
	cfg node.Config
	own func(*wire.AskFitness) *wire.Fitness // this node's answer
	// unused says that the log has ordered no work. Nobody then needs a way back, so a node counts before it is fit, and a new network has
	// its newest rules by the time that it serves.
	unused bool

	rules   wire.Rules // the log's, when the round began
	topics  []wire.ChainID
	ask     wire.AskFitness
	asked   int // seats
	answers map[wire.NodeID]wire.Fitness
	// quorumSince is the uptime at which each topic first had its quorums. Silence does not undo that, or a lost answer would.
	quorumSince map[wire.ChainID]time.Duration
	found       map[uint8]finding // by sequencer
}

type finding struct {
	*wire.Readiness
	at time.Time
}

func newReadiness(cfg node.Config, own func(*wire.AskFitness) *wire.Fitness) *readiness {
	return &readiness{
		cfg: cfg, own: own, answers: map[wire.NodeID]wire.Fitness{}, quorumSince: map[wire.ChainID]time.Duration{}, found: map[uint8]finding{},
	}
}

// stepped takes the state after each final slot. A switch of the log begins the round for the next at once.
func (r *readiness) stepped(after *ledger.State) {
	if r.unused = after.LastSlice(wire.Overview) == 0; r.rules != r.cfg.Network.Rules() {
		r.tick()
	}
}

// tick ends a round of questions, and begins the next. Nothing is sent unless some switch is outstanding.
func (r *readiness) tick() {
	n := r.cfg.Network
	if r.rules != n.Rules() {
		clear(r.quorumSince)
	} else if len(r.topics) > 0 {
		r.announce()
	}
	r.rules, r.topics = n.Rules(), n.LateChains()
	if r.rules >= wire.RollingRules && r.rules < n.Program().Knows {
		r.topics = slices.Insert(r.topics, 0, wire.Overview)
	}
	clear(r.answers)
	if r.asked = 0; len(r.topics) == 0 {
		return
	}
	r.ask.Request = r.cfg.Rand().Uint64()
	r.answers[r.cfg.Self] = *r.own(&r.ask)
	for _, topic := range r.topics {
		for _, layer := range fitness.LayersOf(n, topic) {
			r.cfg.Send(&r.ask, layer.Seats...)
			r.asked += len(layer.Seats)
		}
	}
	if r.topics[0] != wire.Overview { // its own answer counts, though it was not asked
		r.asked++
	}
}

// announce tells the sequencers which switches are due, by the round's answers.
func (r *readiness) announce() {
	m := &wire.Readiness{Rules: r.rules, Topics: slices.DeleteFunc(slices.Clone(r.topics), func(topic wire.ChainID) bool { return !r.judge(topic) })}
	r.hear(r.cfg.Self.Index, m)
	r.cfg.Send(m, r.cfg.Network.Sequencers().Nodes...)
}

// hearFitness does not wait for the round's end once all have answered, since a new network is not ready until it has switched.
func (r *readiness) hearFitness(from wire.NodeID, m *wire.Fitness) {
	if len(r.topics) == 0 || m.Request != r.ask.Request {
		return
	}
	_, repeated := r.answers[from]
	if r.answers[from] = *m; !repeated && len(r.answers) == r.asked && r.rules == r.cfg.Network.Rules() {
		r.announce()
	}
}

// judge reports whether a topic's switch is due, by the round's answers.
func (r *readiness) judge(topic wire.ChainID) bool {
	wanted := r.rules
	if topic == wire.Overview {
		wanted++
	}
	quorums, all := true, true
	for _, layer := range fitness.LayersOf(r.cfg.Network, topic) {
		ready, older := 0, 0
		for _, seat := range layer.Seats {
			answer, answered := r.answers[seat]
			if answer.Knows >= wanted && (answer.Fit || r.unused) {
				ready++
			} else if answered && answer.Knows < wanted {
				older++
			}
			all = all && answer.Knows >= wanted
		}
		if quorums = quorums && ready >= layer.Needed; len(layer.Seats)-older < layer.Needed { // its operators have gone back
			delete(r.quorumSince, topic)
		}
	}
	if !quorums {
		return false
	}
	uptime, patience := r.cfg.Clocks().Uptime, cmp.Or(r.cfg.UpgradePatience, usualUpgradePatience)
	if _, known := r.quorumSince[topic]; !known {
		r.quorumSince[topic] = uptime
	}
	return all || uptime-r.quorumSince[topic] >= patience
}

func (r *readiness) hear(sequencer uint8, m *wire.Readiness) {
	if slices.IsSorted(m.Topics) {
		r.found[sequencer] = finding{m, r.cfg.Now()}
	}
}

// finders counts the sequencers that have lately found a topic's switch due, in a log with these rules.
func (r *readiness) finders(rules wire.Rules, topic wire.ChainID, within time.Duration) (count int) {
	for f := range maps.Values(r.found) {
		if _, due := slices.BinarySearch(f.Topics, topic); due && f.Rules == rules && r.cfg.Now().Sub(f.at).Abs() < within {
			count++
		}
	}
	return count
}

// due returns the switch that a block should begin with, given its parent's registry, or nil.
func (r *readiness) due(n *wire.Network) *wire.SignedChange {
	rules, quorum := n.Rules(), n.Sequencers().Quorum
	if len(r.topics) == 0 {
		return nil
	} else if rules < n.Program().Knows && r.finders(rules, wire.Overview, leaderTrust) >= quorum {
		return &wire.SignedChange{Change: wire.SwitchTo(rules + 1)}
	}
	own, has := r.found[r.cfg.Self.Index] // so a chain that stays late for months costs no block any time
	if !has || len(own.Topics) == 0 {
		return nil
	}
	chains := slices.DeleteFunc(n.LateChains(), func(id wire.ChainID) bool { return r.finders(rules, id, leaderTrust) < quorum })
	if len(chains) == 0 {
		return nil
	}
	return &wire.SignedChange{Change: wire.Change{ChainRules: &wire.ChainSwitch{Rules: rules, Chains: chains}}}
}

// mayVoteFor takes a block that the ledger has accepted.
func (r *readiness) mayVoteFor(block *wire.Block) bool {
	unready := func(rules wire.Rules, topic wire.ChainID) bool {
		return r.finders(rules, topic, voterTrust) <= r.cfg.Network.Sequencers().Liars
	}
	for i := range block.Body.Changes {
		switch c := &block.Body.Changes[i].Change; {
		case c.Rules > wire.RollingRules && unready(c.Rules-1, wire.Overview):
			return false
		case c.ChainRules != nil && slices.ContainsFunc(c.ChainRules.Chains, func(id wire.ChainID) bool { return unready(c.ChainRules.Rules, id) }):
			return false
		}
	}
	return true
}
