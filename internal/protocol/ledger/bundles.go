package ledger

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Bundles follows the bundles that have some of their verdicts. This is no rule of the log: leaders go by it, to know whose
// verdict comes next, and to keep the waits that count slots from ending early. The zero value knows of no bundle.
type Bundles struct {
	byID   map[wire.ID]*bundle
	groups []*group // by ascending slot
	// unsettled are those that may still wait. They are few, and the others have long left the cache.
	unsettled []*group

	counted []*bundle // of each verdict in the block that is being observed
}

type bundle struct {
	lacks uint64 // a bit for each of its chains that has yet to say yes, or zero after a no
	group *group
}

// group is the bundles whose first verdict followed a slot, and those of that slot which may have none yet.
type group struct {
	slot   wire.Slot
	time   wire.Time
	ids    []wire.ID
	open   int
	voting []wire.ChainID // are said to have legs in the slot
}

// Observe takes a block that is likely to become final, and may take it again. It returns in order the chains of the
// bundles that the block ends, and the chains whose verdict is now the only one that a bundle lacks.
func (b *Bundles) Observe(parent *State, block *wire.Block) (ended, last []wire.ChainID) {
	for len(b.groups) > 0 && b.groups[0].slot+parent.registry.Params.Deadline < parent.Slot {
		for _, id := range b.groups[0].ids {
			delete(b.byID, id)
		}
		b.groups[0], b.groups = nil, b.groups[1:]
	}
	b.groupOf(parent) // for its time
	reports := block.Body.Reports
	for i := range reports {
		for j := range reports[i].Verdicts {
			b.count(parent, reports[i].Chain, &reports[i].Verdicts[j])
		}
	}
	var ends, lasts chainSet
	counted := b.counted
	for i := range reports {
		for j := range reports[i].Verdicts {
			v, lacks := &reports[i].Verdicts[j], counted[0].lacks
			if counted = counted[1:]; lacks == 0 {
				ends.add(v.Chains...)
			} else if at := bits.TrailingZeros64(lacks); lacks == 1<<at && at < len(v.Chains) {
				lasts.add(v.Chains[at])
			}
		}
	}
	clear(b.counted)
	b.counted = b.counted[:0]
	return ends.list(), lasts.list()
}

// chainSet has a bit for each chain that there can be. A verdict may name others too.
type chainSet [wire.MaxChains/64 + 1]uint64

func (s *chainSet) add(chains ...wire.ChainID) {
	for _, id := range chains {
		if id <= wire.MaxChains {
			s[id/64] |= 1 << (id % 64)
		}
	}
}

func (s *chainSet) list() (chains []wire.ChainID) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			chains = append(chains, wire.ChainID(64*i+bits.TrailingZeros64(word)))
		}
	}
	return chains
}

func (b *Bundles) count(parent *State, chain wire.ChainID, v *wire.Verdict) {
	known := b.byID[v.ID]
	if known == nil {
		known = b.open(parent, v)
	}
	if b.counted = append(b.counted, known); known.lacks == 0 {
		return
	}
	if v.Reason.Cause != wire.Committed {
		known.lacks = 0
	} else if at := slices.Index(v.Chains, chain); at >= 0 {
		known.lacks &^= 1 << at
	}
	if known.lacks == 0 {
		known.group.open--
	}
}

// Expect takes the chains that are said to owe verdicts on a slot. A bundle whose only other leg decides has no verdict
// while such a chain is late, and its turn to withdraw must not come early either.
func (b *Bundles) Expect(s *State, voting []wire.ChainID) {
	if len(voting) > 0 {
		g := b.groupOf(s)
		g.voting = wire.WithChains(g.voting, voting...)
	}
}

// groupOf returns a slot's group, or a later one.
func (b *Bundles) groupOf(s *State) *group {
	if len(b.groups) == 0 || b.groups[len(b.groups)-1].slot < s.Slot {
		g := &group{slot: s.Slot, time: s.Time}
		b.groups, b.unsettled = append(b.groups, g), append(b.unsettled, g)
	}
	return b.groups[len(b.groups)-1]
}

// Settle takes each final state, so that Gap need not ask again about the slots that have all their verdicts by then.
func (b *Bundles) Settle(final *State) {
	b.unsettled = slices.DeleteFunc(b.unsettled, func(g *group) bool {
		mayGrow := g.slot > final.Slot || g == b.groups[len(b.groups)-1]
		return !mayGrow && (!g.waits(final) || g.slot+final.registry.Params.Deadline < final.Slot)
	})
}

func (g *group) waits(s *State) bool {
	return g.open > 0 || g.lacksReport(s)
}

func (g *group) lacksReport(s *State) bool {
	return slices.ContainsFunc(g.voting, func(id wire.ChainID) bool { return s.topics.has(id) && s.Owes(id, g.slot) })
}

func (b *Bundles) open(parent *State, v *wire.Verdict) *bundle {
	if b.byID == nil {
		b.byID = map[wire.ID]*bundle{}
	}
	g := b.groupOf(parent)
	opened := &bundle{lacks: 1<<len(v.Chains) - 1, group: g}
	if g.ids, b.byID[v.ID] = append(g.ids, v.ID), opened; opened.lacks != 0 {
		g.open++
	}
	return opened
}

// tripsToReport is how many round trips a chain needs for a report if it cannot run ahead: one and a half until its slot is final, half of
// one to hear of that, one to fetch its sections, and one to sign and send the report.
const tripsToReport = 4

// Gap is the time that should pass between a slot and the next. It is at least the LeastGap.
//
// A call's patience, a bundle's deadline and its turns to withdraw count slots, and a train has several. So once a bundle has been open for a
// third of the patience, slots slow down until each since its start has had a whole interval. They have caught up by the
// time that the first call which waits for the bundle runs out of patience. They do the same for a chain that is late with a
// report, before it counts as lagging.
//
// reach is the round trip between the sequencers. Where that is long, a bundle that nears a turn to withdraw is owed longer intervals,
// so that a chain which works has the time to report.
func (b *Bundles) Gap(s *State, reach time.Duration) time.Duration {
	params, gap := &s.registry.Params, s.LeastGap()
	long := max(params.SlotInterval(), tripsToReport*reach/time.Duration(params.TurnsToWithdraw(wire.Place{}, 0, 0).Silent))
	for _, g := range b.unsettled {
		interval := params.SlotInterval()
		if long > interval && (s.Slot >= g.slot+params.Patience || g.lacksReport(s)) {
			interval = long
		}
		if owed := g.repayment(s, interval); owed > gap && g.waits(s) {
			gap = owed
		}
	}
	for _, slot := range s.lateFor() {
		if at, found := slices.BinarySearchFunc(b.groups, slot, func(g *group, slot wire.Slot) int { return cmp.Compare(g.slot, slot) }); found {
			gap = max(gap, b.groups[at].repayment(s, long))
		}
	}
	return gap
}

// repayment is the gap after a slot that a group needs if it still waits.
func (g *group) repayment(s *State, interval time.Duration) time.Duration {
	params := &s.registry.Params
	quick := max(params.Patience/UsualTrain, 2*UsualTrain)
	age := s.Slot + 1 - g.slot
	if g.slot+quick > s.Slot || age > params.Deadline {
		return 0
	}
	owed := time.Duration(age) * interval
	if age < params.Patience {
		owed = time.Duration(params.Patience) * interval * time.Duration(age-quick) / time.Duration(params.Patience-quick)
	}
	return min(g.time.Add(owed).Std().Sub(s.Time.Std()), interval*3/2)
}
