package simulate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// FirstUpgrade is the first seed in which operators install a made-up next release. The eighth tenth of every hundred million seeds
// has one, up to the disasters.
const FirstUpgrade = 70_000_000

func hasUpgrade(seed uint64) bool {
	return seed%100_000_000/10_000_000 == FirstUpgrade/10_000_000 && seed < FirstDisaster && seed%dropsEvery != 0
}

// The next release differs from this one only in its number.
const thisRelease, nextRelease = wire.NewestRules, wire.NewestRules + 1

// rollout is the operators, who put programs in place and take them back amid the storm. Every liar has the next release, and lies
// about that.
type rollout struct {
	*run
	patience time.Duration
	// Those in heldBack never get the next release, and leave their layer without a quorum, whatever its liars say. Those in slow get it
	// only once a switch has stopped them.
	heldBack, slow map[wire.NodeID]bool
	neverReady     map[wire.ChainID]bool         // the topics that have such a layer
	installed      map[wire.NodeID]time.Duration // when a seat first had the next release
	claims         map[*sim.Node]wire.Rules      // of each liar, or zero if it says something else each time
}

func (r *run) scheduleUpgrade() {
	if !hasUpgrade(r.result.Seed) {
		return
	}
	u := &rollout{
		run: r, patience: pick(r, time.Second, 3*time.Second, time.Hour), heldBack: map[wire.NodeID]bool{}, slow: map[wire.NodeID]bool{},
		neverReady: map[wire.ChainID]bool{}, installed: map[wire.NodeID]time.Duration{}, claims: map[*sim.Node]wire.Rules{},
	}
	r.rollout = u
	for _, m := range r.where(func(m *machine) bool { return m.liar != nil }) {
		m.Knows, u.installed[m.ID], u.claims[m.Node] = nextRelease, 0, pick(r, nextRelease, nextRelease, thisRelease, 0)
		u.patience = min(u.patience, 3*time.Second) // it can put the switch off for so long
		if m.ID.Role == wire.RoleSequencer {
			u.urge(m)
		}
	}
	for _, topic := range u.topics() {
		u.plan(topic)
	}
	r.result.Setup += fmt.Sprintf(", an upgrade with a patience of %v", u.patience)
	r.calmAt += 6 * time.Second
	during := pick(r, r.calmAt/10, r.calmAt/3, r.calmAt-time.Second)
	for _, m := range r.where(func(m *machine) bool { return m.liar == nil && !u.heldBack[m.ID] && !u.slow[m.ID] }) {
		at := r.Upto(during)
		r.After(at, func() { u.install(m, nextRelease) })
		if r.Chance(0.1) {
			r.After(at+r.Upto(during-at), func() { u.goBack(m) })
		}
	}
	u.tend()
}

func (u *rollout) topics() []wire.ChainID {
	return append([]wire.ChainID{wire.Overview}, u.traffic.chains()...)
}

// plan picks the honest nodes of a topic that keep this release.
func (u *rollout) plan(topic wire.ChainID) {
	layers := fitness.LayersOf(u.Network, topic)
	short := -1
	if u.Chance(0.3) {
		short = u.Rand.IntN(len(layers))
	}
	for i, layer := range layers {
		honest := slices.DeleteFunc(shuffled(u.run, layer.Seats), func(id wire.NodeID) bool { _, lies := u.installed[id]; return lies })
		if tooMany := len(layer.Seats) - layer.Needed + 1; i == short && tooMany <= len(honest) {
			u.neverReady[topic] = true
			for _, id := range honest[:tooMany] {
				u.heldBack[id] = true
			}
		} else if len(honest) > layer.Needed && u.Chance(0.3) {
			u.slow[honest[0]], u.neverReady[topic] = true, u.neverReady[topic] || u.patience == time.Hour
		}
	}
}

func (u *rollout) install(m *machine, knows wire.Rules) {
	if knows == max(m.Knows, thisRelease) {
		return
	}
	u.note("%s gets the release with version %d", m, knows)
	if _, had := u.installed[m.ID]; !had {
		u.installed[m.ID] = u.Elapsed()
	}
	if m.Knows = knows; m.Up() {
		m.Kill()
		u.start(m)
	}
}

func (u *rollout) goBack(m *machine) {
	if !u.passed(m.ID) && !u.calm() {
		u.saw("path/a node goes back")
		u.install(m, thisRelease)
	}
}

// passed reports whether a switch has left this release behind on a seat.
func (u *rollout) passed(seat wire.NodeID) bool {
	n := u.log.state.Registry()
	if seat.Role == wire.RoleExecutor {
		return n.ChainRulesAt(seat.Chain, u.log.state.Slot+1) > thisRelease
	}
	return n.Rules() > thisRelease
}

// tooOld reports whether an error says that a seat's program lacks rules that it really needs.
func (r *run) tooOld(seat wire.NodeID, err error) bool {
	return r.rollout != nil && r.rollout.passed(seat) && (errors.Is(err, wire.ErrNewerRules) || errors.Is(err, replica.ErrVersion))
}

// tend has the operators upgrade each node that a switch has stopped, and in the calm all that they have not held back.
func (u *rollout) tend() {
	u.After(100*ms+u.Upto(time.Second), u.tend)
	for _, m := range u.where(func(m *machine) bool { return m.liar == nil && m.Knows != nextRelease }) {
		if u.passed(m.ID) {
			u.saw("path/a switch stops a slow node")
		} else if !u.calm() || u.heldBack[m.ID] || (u.slow[m.ID] && u.spare(m.ID)) {
			continue
		}
		u.install(m, nextRelease)
	}
}

// spare reports whether a seat's layer has an honest quorum without it. Gateways may have been removed since the plan.
func (u *rollout) spare(seat wire.NodeID) bool {
	for _, layer := range fitness.LayersOf(u.registry, seat.Chain) {
		if slices.Contains(layer.Seats, seat) {
			others := u.where(func(m *machine) bool { return m.liar == nil && m.ID != seat && slices.Contains(layer.Seats, m.ID) })
			return len(others) >= layer.Needed
		}
	}
	return true
}

// urge has a lying sequencer propose every switch, and tell the others that it is due.
func (u *rollout) urge(m *machine) {
	u.After(300*ms, func() { u.urge(m) })
	due := &wire.Readiness{Rules: u.registry.Rules(), Topics: u.topics()}
	if m.Send(due, u.Network.Sequencers().Nodes...); !u.calm() { // a proposal that fails costs a view
		for _, id := range u.Network.Sequencers().Nodes {
			m.Deliver(id, due)
		}
	}
	u.saw("lie/a switch is due")
}

// distort changes what a liar says of its program.
func (u *rollout) distort(from *sim.Node, m wire.Message) {
	claim, lies := u.claims[from]
	if answer, ok := m.(*wire.Fitness); ok && lies {
		if answer.Knows = claim; claim == 0 {
			answer.Knows = pick(u.run, 0, thisRelease, nextRelease, nextRelease+9)
		}
		u.saw("lie/about its release")
	}
}

// checkSwitches holds a final block to what the operators have done.
func (u *rollout) checkSwitches(block *wire.Block) {
	for _, signed := range block.Body.Changes {
		if c := &signed.Change; c.Rules == nextRelease {
			u.saw("path/the log switches")
			u.note("the log switches")
			u.checkReady(wire.Overview)
			late := u.log.state.Registry().LateChains()
			u.holds(switchesWhenReady, len(late) == u.log.state.Registry().ChainCount(), "the log has taken all but the chains %v along", late)
		} else if c.ChainRules != nil && c.ChainRules.Rules == nextRelease { // an old log first comes to this release, which all have
			u.saw("path/a chain switches")
			for _, chain := range c.ChainRules.Chains {
				u.checkReady(chain)
			}
		}
	}
}

func (u *rollout) checkReady(topic wire.ChainID) {
	var quorumsAt time.Duration
	all := true
	for _, layer := range fitness.LayersOf(u.registry, topic) {
		var times []time.Duration
		for _, seat := range layer.Seats {
			if at, had := u.installed[seat]; had {
				times = append(times, at)
			}
		}
		u.holds(switchesWhenReady, len(times) >= layer.Needed, "the rules have switched with %d of %s ready", len(times), layer.Name)
		if slices.Sort(times); layer.Needed > 0 && len(times) >= layer.Needed {
			quorumsAt = max(quorumsAt, times[layer.Needed-1])
		}
		all = all && len(times) == len(layer.Seats)
	}
	u.holds(switchesWhenReady, all || u.Elapsed()-quorumsAt >= u.patience,
		"the rules of topic %d have switched without some nodes, only %v after a quorum was ready", topic, u.Elapsed()-quorumsAt)
}

// watch holds an honest executor to the rules that it knows.
func (u *rollout) watch(sender *machine, m wire.Message) {
	share, ok := m.(*wire.ReportShare)
	if !ok || sender.Knows == nextRelease {
		return
	}
	chain, slot := share.Report.Chain, share.Report.Slot
	u.holds(knownRules, u.registry.ChainRulesAt(chain, slot) <= thisRelease, "%s reports on slot %d, whose rules it lacks", sender, slot)
	if u.registry.RulesAt(slot) == nextRelease {
		u.saw("path/a late chain works")
	}
}

// unswitched names a switch that nothing holds back.
func (r *run) unswitched() string {
	u := r.rollout
	if u.neverReady[wire.Overview] {
		return ""
	} else if r.registry.Rules() != nextRelease {
		return "the log has not switched"
	}
	for _, chain := range r.registry.LateChains() {
		if !u.neverReady[chain] && slices.Contains(r.honestChains, chain) { // one that was registered later has no executors
			return fmt.Sprintf("chain %d has not switched", chain)
		}
	}
	return ""
}
