package admin

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxProbes bounds the callers waiting for the status. Others get it as it stands, or are refused a fresh one.
	maxProbes = 1024
	// Probes begin at least probeEvery apart. A node is answering if it was heard within that time before the last, or since.
	probeEvery = time.Second
	// A node that is not answering is asked again each probeWait, until it has left probeTries questions in a row unanswered.
	// Those count until there has been no probe for triesLast, so a node that is down slows only the first of many.
	probeWait, probeTries, triesLast = 300 * time.Millisecond, 5, time.Minute
	// An executor is asked for the size of its state at most once in usageEvery.
	usageEvery = 10 * time.Second
	// probeRequest numbers a probe's AskFitness. A sequencer may lack the newest probeSlack slots, and still be ready.
	probeRequest, probeSlack = 0, 32
)

// Status is the network as this gateway sees it.
type Status struct {
	Closed   *refusal.Error // why the gateway refuses all submissions, or nil
	Zone     string         // the gateway's own
	Ready    bool
	Slot     wire.Slot
	Time     wire.Time
	InFlight int // submissions accepted and not yet final
	Chains   []ChainStatus
	Nodes    []NodeStatus // sequencers, storage nodes and executors
	// SlowCertificates is how long storage has lately taken to sign for a batch, if that is too long.
	SlowCertificates time.Duration
}

// ChainStatus says how well a chain keeps up.
type ChainStatus struct {
	Chain     wire.ChainID
	Lag       wire.Slot       // the age of its oldest work that no admitted report covers
	Flagged   bool            // by the newest slot's header
	Shed      float64         // the share of its submissions being refused
	State     wire.StateUsage // zero unless an executor has told it
	Migration wire.Migration
}

// NodeStatus says whether a node answers.
type NodeStatus struct {
	Node              wire.NodeID
	Answering         bool
	Unready           bool       // it answers, but says that it does not do its job
	ArchiveFault      bool       // it gives its archive as a cause of that
	ArchiveCrowded    bool       // as in wire.Fitness
	Backfilling       bool       // likewise
	HoldsPast         bool       // likewise
	ArchiveUnreadDays uint32     // likewise, in its last answer
	Zone              string     // likewise
	Knows             wire.Rules // likewise
}

// probe knows which nodes answer.
type probe struct {
	cfg      node.Config
	view     *view.View
	inFlight func() int

	heard       map[wire.NodeID]contact
	fitness     map[wire.NodeID]wire.Fitness // the last answer of each
	usages      map[wire.NodeID]usage
	began, ends time.Time            // of the last probe, and of its present wait; ends is zero once it is over
	silent      map[wire.NodeID]bool // those that it waits for
	callers     *ask.Callers[*Status]
	fresh       bool                  // the last probe goes only by the answers to its own questions
	later       *ask.Callers[*Status] // those who wait for a fresh probe to begin
}

// contact is when a node was last heard, and how many questions it has been asked since.
type contact struct {
	at    time.Time
	tries int
}

// usage is what an executor last told of its state.
type usage struct {
	wire.StateUsage
	at time.Time
}

// Status answers at once if the nodes were probed lately, and otherwise after a probe. That takes under half a second,
// or 1.5 s if it is the first to find a node silent. A fresh status waits for the next probe to begin, so it cannot miss a
// node that stopped before the call.
func (s *Service) Status(fresh bool, done func(*Status, *refusal.Error)) ask.Cancel {
	p := &s.probe
	if fresh {
		if p.later.Len() >= maxProbes {
			done(nil, refusal.New(refusal.Overloaded, "too many callers wait for a fresh status").After(probeEvery))
			return ask.NothingToCancel
		}
		return p.later.Add(done, func() {})
	}
	if now := s.cfg.Now(); p.mayBegin(now) {
		p.begin(now)
	}
	if len(p.silent) == 0 || p.callers.Len() >= maxProbes {
		done(p.status(), nil)
		return ask.NothingToCancel
	}
	return p.callers.Add(done, func() {})
}

func (p *probe) mayBegin(now time.Time) bool {
	return p.ends.IsZero() && now.Sub(p.began) >= probeEvery
}

func (p *probe) deadline() time.Time {
	if p.ends.IsZero() && p.later.Len() > 0 {
		return p.began.Add(probeEvery)
	}
	return p.ends
}

func (p *probe) watched() []wire.NodeID {
	return slices.DeleteFunc(p.cfg.Network.Nodes(), func(id wire.NodeID) bool { return id.Role == wire.RoleGateway })
}

// begin asks nodes whether they are ready.
func (p *probe) begin(now time.Time) {
	if now.Sub(p.began) >= triesLast {
		for id, c := range p.heard {
			p.heard[id] = contact{at: c.at}
		}
	}
	p.began, p.ends = now, now.Add(probeWait)
	p.silent = map[wire.NodeID]bool{}
	if p.fresh = p.later.Len() > 0; p.fresh {
		p.callers, p.later = p.later, p.callers // nobody waits between probes
	}
	for _, id := range p.watched() {
		if p.fresh {
			p.heard[id] = contact{tries: p.heard[id].tries}
		}
		if !p.spares(id, now) {
			p.ask(id)
		}
	}
}

// spares reports whether a node need not be asked. Executors are many, so those that are ready and at work are spared,
// unless an upgrade may have begun a migration, or their programs are being replaced.
func (p *probe) spares(id wire.NodeID, now time.Time) bool {
	if n := p.cfg.Network; id.Role == wire.RoleExecutor && n.ChainRulesAt(id.Chain, p.view.Header.Slot+1) < n.Program().Knows {
		return false
	}
	return id.Role == wire.RoleExecutor && !p.lacksUsage(id) && now.Sub(p.heard[id].at) < probeEvery/2 && !p.unfit(id) &&
		len(p.cfg.Network.Chain(id.Chain).Upgrades) == 0
}

func (p *probe) unfit(id wire.NodeID) bool {
	answer, has := p.fitness[id]
	return has && !answer.Fit
}

func (p *probe) ask(id wire.NodeID) {
	question := &wire.AskFitness{Request: probeRequest}
	if newest := p.view.Header.Slot; id.Role == wire.RoleSequencer {
		question.Slot = newest - min(newest, probeSlack)
	}
	p.silent[id], p.heard[id] = true, contact{p.heard[id].at, p.heard[id].tries + 1}
	if p.cfg.Send(question, id); p.lacksUsage(id) {
		p.cfg.Send(&wire.AskRoots{}, id)
	}
}

// askAgain asks the nodes that it is too early to call silent, and reports whether there are any.
func (p *probe) askAgain() (asked bool) {
	for _, id := range p.watched() {
		if !p.answering(id) && p.heard[id].tries < probeTries {
			p.ask(id)
			asked = true
		}
	}
	return asked
}

func (p *probe) answering(id wire.NodeID) bool { return p.began.Sub(p.heard[id].at) < probeEvery }

// hear takes any message for a sign of life. A fresh probe waits for the answer, since a restarted node's last one is void.
func (p *probe) hear(from wire.NodeID) {
	if !p.fresh || !p.silent[from] {
		p.heard[from] = contact{at: p.cfg.Now()}
	}
}

// tellContact calls the storage node too, which says nothing unasked while the network is idle.
func (p *probe) tellContact(from wire.NodeID, m *wire.AskContact) {
	if from.Role != wire.RoleSequencer || int(m.Storage) >= p.cfg.Network.Storage().Size() {
		return
	}
	id := wire.NodeID{Role: wire.RoleStorage, Index: m.Storage}
	p.cfg.Send(&wire.AskFitness{Request: probeRequest}, id)
	p.cfg.Send(&wire.Fitness{Request: m.Request, Fit: p.cfg.Now().Sub(p.heard[id].at) < fitness.Patience}, from)
}

func (p *probe) hearFitness(from wire.NodeID, m *wire.Fitness) {
	p.fitness[from], p.heard[from] = *m, contact{at: p.cfg.Now()}
	if !p.lacksUsage(from) {
		delete(p.silent, from)
	}
}

func (p *probe) lacksUsage(id wire.NodeID) bool {
	return id.Role == wire.RoleExecutor && p.cfg.Now().Sub(p.usages[id].at) >= usageEvery
}

func (p *probe) hearUsage(from wire.NodeID, told wire.StateUsage) {
	p.usages[from] = usage{told, p.cfg.Now()}
	delete(p.silent, from)
}

// usageOf is the median of what a chain's executors have lately told.
func (p *probe) usageOf(chain wire.ChainID) wire.StateUsage {
	var told []wire.StateUsage
	for _, id := range p.cfg.Network.Executors(chain).Nodes {
		if u := p.usages[id]; p.cfg.Now().Sub(u.at) < 2*usageEvery {
			told = append(told, u.StateUsage)
		}
	}
	if len(told) == 0 {
		return wire.StateUsage{}
	}
	slices.SortFunc(told, func(a, b wire.StateUsage) int { return cmp.Compare(a.Bytes, b.Bytes) })
	return p.cfg.Network.StateUsageOf(chain, told[len(told)/2])
}

// migrationOf believes a chain's executors if more of them tell of a migration than may lie.
func (p *probe) migrationOf(chain wire.ChainID) wire.Migration {
	executors := p.cfg.Network.Executors(chain)
	var told []wire.Migration
	for _, id := range executors.Nodes {
		if m := p.fitness[id].Migration; m.Active() && p.answering(id) {
			told = append(told, m)
		}
	}
	if len(told) <= executors.Liars {
		return wire.Migration{}
	}
	slices.SortFunc(told, func(a, b wire.Migration) int {
		return cmp.Or(cmp.Compare(a.Step, b.Step), cmp.Compare(a.Visited, b.Visited))
	})
	return told[len(told)/2]
}

func (p *probe) endTurn(now time.Time) {
	switch {
	case p.ends.IsZero() || (len(p.silent) > 0 && !timing.Due(p.ends, now)):
	case p.askAgain():
		p.ends = now.Add(probeWait)
	default:
		p.ends, p.silent = time.Time{}, nil
		p.callers.Answer(p.status(), nil)
	}
	if p.later.Len() > 0 && p.mayBegin(now) {
		p.begin(now)
	}
}

func (p *probe) status() *Status {
	v, now := p.view, p.cfg.Now()
	status := &Status{Zone: p.cfg.Zone, Ready: v.Ready(now), Slot: v.Header.Slot, Time: v.Header.Time, InFlight: p.inFlight()}
	migrating := map[wire.ChainID]bool{}
	for id := wire.ChainID(1); int(id) < len(v.Chains); id++ {
		c, migration := &v.Chains[id], p.migrationOf(id)
		status.Chains = append(status.Chains, ChainStatus{id, c.Lag, c.Flagged, c.Shed, p.usageOf(id), migration})
		migrating[id] = migration.Active()
	}
	for _, id := range p.watched() {
		answering, answer := p.answering(id), p.fitness[id]
		excused := migrating[id.Chain] && answer.Migration.Active() // its chain's status says why it serves nothing
		unready := answering && p.unfit(id) && !excused
		status.Nodes = append(status.Nodes, NodeStatus{
			Node: id, Answering: answering, Unready: unready, ArchiveFault: unready && answer.ArchiveFault,
			ArchiveCrowded: answering && answer.ArchiveCrowded, Backfilling: unready && answer.Backfilling,
			ArchiveUnreadDays: answer.ArchiveUnreadDays, Zone: answer.Zone, Knows: answer.Knows, HoldsPast: answering && answer.HoldsPast,
		})
	}
	return status
}
