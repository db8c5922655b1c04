package simulate

import (
	"reflect"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// fault begins, and returns what ends it.
type fault struct {
	name  string
	begin func(r *run, lasts time.Duration) (end func())
}

var faults = []fault{
	{"bad links", (*run).badLinks}, {"partition", (*run).partition}, {"delay", (*run).delay},
	{"dropped kind", (*run).dropKind}, {"echo", (*run).echo}, {"pause", (*run).pause}, {"slow", (*run).slow},
	{"clock", (*run).wrongClock}, {"crash", (*run).crash}, {"crash in a sync", (*run).crashInSync},
	{"power cut", (*run).powerCut}, {"wipe", (*run).wipe}, {"rewind", (*run).rewind}, {"rot", (*run).rot},
	{"ambush", (*run).ambush}, {"failed sync", (*run).failSync}, {"full disk", (*run).fillDisk},
	{"registry change", (*run).amend}, {"member changes", (*run).changeMembers}, {"suspension", (*run).suspend},
	{"storage groups", (*run).changeGroups}, {"clock jump", (*run).jumpClocks}, {"limit on state", (*run).limitState},
}

var dropFaults = []fault{
	{"lost blocks", (*run).loseBlocks}, {"registry change in lost blocks", (*run).amendAndLose},
	{"forged proposals", (*run).forgeHints},
}

// scheduleFaults draws from only some kinds, since with all of them each run would be stalled by the harshest.
func (r *run) scheduleFaults() {
	kinds := shuffled(r, faults)[:pick(r, 2, 4, 8, len(faults))]
	if r.drops.alone {
		kinds = dropFaults
	} else if r.Chance(0.4) {
		kinds = append(kinds, dropFaults...)
	}
	if hasDisasters(r.result.Seed) {
		kinds = some(r, slices.DeleteFunc(slices.Concat(faults, dropFaults), func(f fault) bool { return !slices.Contains(disasterFaults, f.name) }))
	}
	for range pick(r, 3, 6, 12, 24) {
		r.scheduleFault(pick(r, kinds...))
	}
	if r.Chance(0.25) {
		r.weather.add(&link{name: "dropped push", drops: true, hits: ofKind(new(wire.Push))})
	}
	for i := 0; i < 3 && hasCheckpoints(r.result.Seed) && !r.drops.alone; i++ {
		r.scheduleFault(fault{"owner's checkpoint", (*run).checkpoint})
	}
	for i := 0; i < 2 && hasThreeZones(r.result.Seed) && !r.drops.alone; i++ {
		r.scheduleFault(fault{"zone cut off", (*run).cutOffZone})
	}
	if r.packs != nil && !r.drops.alone {
		r.packs.scheduleFaults()
	}
	r.favourSnapshots()
	if r.onDisk && !r.drops.alone {
		r.schedulePageFaults()
	}
	if r.absences {
		r.scheduleAbsences()
	}
}

// scheduleFault has a fault begin and end within the storm.
func (r *run) scheduleFault(f fault) {
	at := 50*ms + r.Upto(r.calmAt-100*ms)
	lasts := min(r.Upto(pick(r, 50*ms, 400*ms, 2*time.Second, r.calmAt/2)), r.calmAt-at-ms)
	r.After(at, func() {
		r.note("%s begins, for %v", f.name, lasts)
		end := f.begin(r, lasts)
		r.After(lasts, func() {
			r.note("%s ends", f.name)
			end()
		})
	})
}

// victims draws one node, some or all of a committee, or some of all nodes.
func (r *run) victims(roles ...wire.Role) (victims []*machine) {
	if len(roles) == 0 {
		roles = []wire.Role{
			wire.RoleSequencer, wire.RoleSequencer, wire.RoleStorage, wire.RoleGateway, wire.RoleExecutor,
		}
	}
	role := pick(r, roles...)
	one := pick(r, r.where(func(m *machine) bool { return m.ID.Role == role })...)
	committee := r.where(func(m *machine) bool { return m.ID.Role == role && m.ID.Chain == one.ID.Chain })
	victims = pick(r, []*machine{one}, []*machine{one}, some(r, committee), some(r, committee), committee,
		some(r, r.where(func(m *machine) bool { return slices.Contains(roles, m.ID.Role) })))
	r.note("  on %v", victims)
	return victims
}

func among(machines []*machine, n *sim.Node) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return m.Node == n })
}

// link is a fault of some links or messages.
type link struct {
	name  string
	hits  func(from, to *sim.Node, m wire.Message) bool
	drops bool
	delay time.Duration
	also  func(from, to *sim.Node, m wire.Message)
}

// weather is the faults that the links have now.
type weather struct {
	links   []*link
	delayed time.Duration // by the last filter
}

func (w *weather) add(l *link) (end func()) {
	w.links = append(w.links, l)
	return func() { w.links = slices.DeleteFunc(w.links, func(other *link) bool { return other == l }) }
}

// heldBack ends with the storm. Links keep order, so a message that was held past it would cut its link in the calm.
func (r *run) heldBack(_, _ *sim.Node) time.Duration {
	return min(r.weather.delayed, max(r.calmAt-r.Elapsed(), 0))
}

// filter passes a message through its sender's lies, the weather, and what its receiver chooses not to hear.
func (r *run) filter(from, to *sim.Node, m wire.Message) wire.Message {
	if l := r.byNode[from].liar; l != nil && l.says != nil {
		if m = l.says(from, to, m); m == nil {
			return nil
		} else if p, changed := m.(*wire.Proposal); changed {
			r.log.propose(p)
		}
	}
	if r.rollout != nil {
		r.rollout.distort(from, m)
	}
	r.log.overhear(to.ID, m)
	r.weather.delayed = 0
	for _, l := range r.weather.links {
		if !l.hits(from, to, m) {
			continue
		}
		if r.saw("fault/" + l.name); l.drops {
			return nil
		}
		if r.weather.delayed += l.delay; l.also != nil {
			l.also(from, to, m)
		}
	}
	if l := r.byNode[to].liar; l != nil && l.ignores != nil && l.ignores(from, m) {
		return nil
	}
	return m
}

func (r *run) badLinks(time.Duration) func() {
	c := &r.Conditions
	c.Loss, c.Duplicate, c.Reorder = pick(r, 0, 0.02, 0.1, 0.4), pick(r, 0, 0.1), pick(r, 0, 0.1, 0.5)
	return func() { c.Loss, c.Duplicate, c.Reorder = 0, 0, 0 }
}

// border draws the links out of a set of nodes, into it, or both.
func (r *run) border() func(from, to *sim.Node, _ wire.Message) bool {
	side, ways := r.victims(), pick(r, "out", "in", "both")
	r.note("  %s", ways)
	return func(from, to *sim.Node, _ wire.Message) bool {
		out := among(side, from)
		return out != among(side, to) && (ways == "both" || out == (ways == "out"))
	}
}

func (r *run) partition(time.Duration) func() {
	return r.weather.add(&link{name: "partition", hits: r.border(), drops: true})
}

func (r *run) delay(lasts time.Duration) func() {
	return r.weather.add(&link{name: "delay", hits: r.border(), delay: r.Upto(lasts)})
}

func ofKind(kind wire.Message) func(_, _ *sim.Node, m wire.Message) bool {
	return func(_, _ *sim.Node, m wire.Message) bool { return reflect.TypeOf(m) == reflect.TypeOf(kind) }
}

// dropKind loses one kind of message, or of vote, on its way to some nodes.
func (r *run) dropKind(time.Duration) func() {
	kind := pick[wire.Message](r, new(wire.Vote), new(wire.Vote), new(wire.Vote), new(wire.Proposal), new(wire.Views),
		new(wire.History), new(wire.ReportShare), new(wire.ReportShare), new(wire.Certificate), new(wire.ProvenSlice),
		new(wire.Follow), new(wire.Store), new(wire.Receipt), new(wire.Shards), new(wire.Results),
		new(wire.ProposedSlice))
	isKind, spared := ofKind(kind), shuffled(r, r.machines)[:r.Rand.IntN(len(r.machines))]
	ballot := pick(r, wire.Notarize, wire.Nullify, wire.Finalize)
	r.note("  %T (if a vote, of kind %d), but not to %v", kind, ballot, spared)
	return r.weather.add(&link{name: "dropped kind", drops: true, hits: func(from, to *sim.Node, m wire.Message) bool {
		v, isVote := m.(*wire.Vote)
		return isKind(from, to, m) && (!isVote || v.Ballot.Kind == ballot) && !among(spared, to)
	}})
}

// echo delivers some messages once more, at any time in the storm, and so perhaps to a later life of their receiver.
func (r *run) echo(time.Duration) func() {
	return r.weather.add(&link{
		name: "echo", hits: func(_, _ *sim.Node, _ wire.Message) bool { return r.Chance(0.05) },
		also: func(from, to *sim.Node, m wire.Message) {
			again := copyOf(m)
			r.After(r.Upto(r.calmAt-r.Elapsed()), func() { to.Deliver(from.ID, again) })
		},
	})
}

// ambush crashes some nodes just as they have sent a signature or a block, and starts them again at once.
// It spares what a node resends while it starts, or else each start could cause several more, and no time would pass.
func (r *run) ambush(time.Duration) func() {
	victims := r.victims(wire.RoleSequencer, wire.RoleStorage, wire.RoleExecutor)
	return r.weather.add(&link{
		name: "ambush",
		hits: func(from, _ *sim.Node, m wire.Message) bool {
			switch m.(type) {
			case *wire.Vote, *wire.Proposal, *wire.Receipt, *wire.ReportShare, *wire.ReportShares:
				return among(victims, from) && r.Chance(0.03) && r.byNode[from].startedAt < r.Elapsed()
			}
			return false
		},
		also: func(from, _ *sim.Node, _ wire.Message) { r.After(0, func() { r.reboot(r.byNode[from]) }) },
	})
}
