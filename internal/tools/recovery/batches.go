package recovery

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// Slots can outlive their batches, as when sequencers' archives go further than storage's. Running storage nodes rebuild
// what they can from each other, and running executors go as far as the batches let them. So once nothing moves, where
// they stand shows what is lost.

// Gap says that a storage group is not known to hold the batches after a slot.
type Gap struct {
	Group uint8     `json:"storage_group"`
	After wire.Slot `json:"after_slot"`
	// Lacking says that its nodes have read further, and lack some. Otherwise they have not come that far, or do not answer.
	Lacking bool `json:"lacking"`
}

// Stuck is a chain that has come no further than a slot, while batches are lacking.
type Stuck struct {
	Chain wire.ChainID `json:"chain"`
	After wire.Slot    `json:"after_slot"`
}

// nthBest returns the state of the member that has come nth furthest, or an empty one if fewer answer.
func (s *Survey) nthBest(end *End, c *wire.Committee, nth int) *wire.LogState {
	return s.nthBy(end, c, nth, func(l *wire.LogState) uint64 { return uint64(l.Complete) })
}

func (s *Survey) nthBy(end *End, c *wire.Committee, nth int, measure func(*wire.LogState) uint64) *wire.LogState {
	var states []*wire.LogState
	for _, id := range c.Nodes {
		if v := s.Of(end.Network, id); v != nil {
			states = append(states, v.LogState)
		}
	}
	if len(states) < nth {
		return new(wire.LogState)
	}
	slices.SortStableFunc(states, func(a, b *wire.LogState) int { return cmp.Compare(measure(b), measure(a)) })
	return states[nth-1]
}

// behind allows for the latest slots, of which a node hears late if they have nothing for it.
func (e *End) behind(slot wire.Slot) bool {
	return slot+e.Network.Params.Deadline < e.Final.Header.Slot
}

// Gaps lists the storage groups that may be unable to rebuild some batch of the log.
func (s *Survey) Gaps() (gaps []Gap) {
	end := s.End
	for group := uint8(0); end != nil && group < end.Network.GroupCount(); group++ {
		c := end.Network.Group(group)
		last := s.nthBest(end, c, c.Shards())
		lacking := last.Owed > 0 && last.Complete < end.Final.Header.Slot
		if end.Network.EverUsed(group) && (lacking || end.behind(last.Complete)) {
			gaps = append(gaps, Gap{group, last.Complete, lacking})
		} else if striped := s.striped(end, c); striped < end.Final.Header.Slot {
			gaps = append(gaps, Gap{Group: group, After: striped})
		}
	}
	return gaps
}

// striped is the slot up to which enough of a group's nodes hold the stripes of its packs. Once enough say that they lack one, they owe
// its batches, so this matters only while some are silent or have yet to look.
func (s *Survey) striped(end *End, c *wire.Committee) wire.Slot {
	needed := s.nthBy(end, c, 1, func(l *wire.LogState) uint64 { return uint64(l.Stripes) }).Stripes
	if needed == 0 {
		return math.MaxUint64
	}
	return s.nthBy(end, c, min(int(needed), c.Size()-pack.Margin(c)), func(l *wire.LogState) uint64 { return uint64(l.Striped) }).Striped
}

// isLost reports whether the seats that do not lack a batch surely have too few shards of it.
func (s *Survey) isLost(coding wire.Coding, lacks func(seat uint8) bool) bool {
	var shards wire.MemberSet
	for index, id := range s.End.Network.Group(coding.Group).Nodes[:coding.Shards] {
		for nth := 0; nth < dispersal.Kept(coding) && !lacks(id.Index); nth++ {
			shards.Add(uint8((index + nth) % int(coding.Shards)))
		}
	}
	return shards.Count() < int(coding.Needed)
}

func (s *Survey) codingOf(g Gap) wire.Coding {
	group := s.End.Network.Group(g.Group)
	return wire.Coding{Needed: uint8(group.Shards()), Shards: uint8(group.Size()), Group: g.Group}
}

// debts is what a group's running nodes say of the batches in a gap.
type debts struct {
	group   uint8
	seats   map[wire.LostBatch]wire.MemberSet // that lack each
	striped pack.Shelves
	// unlisted counts the running nodes that have given no list.
	unlisted int
}

// batchesOf lists those of a slot that some node lacks, in a fixed order.
func (d debts) batchesOf(slot wire.Slot) []wire.LostBatch {
	all := slices.DeleteFunc(slices.Collect(maps.Keys(d.seats)), func(b wire.LostBatch) bool { return b.Slot != slot })
	slices.SortFunc(all, func(a, b wire.LostBatch) int { return bytes.Compare(a.Root[:], b.Root[:]) })
	return all
}

// askDebts lists the first batches that each node lacks, at least up to a slot if they are not too many. Each may be waiting for
// its archive, so all that have come equally far are asked at once.
func (s *Survey) askDebts(nodes Nodes, gap Gap, upTo wire.Slot) debts {
	const maxLists = 32
	told, group := debts{group: gap.Group, seats: map[wire.LostBatch]wire.MemberSet{}}, s.End.Network.Group(gap.Group)
	all := slices.DeleteFunc(s.running(wire.RoleStorage), func(node Node) bool { return !slices.Contains(group.Nodes, node.ID) })
	listed, open := map[Node]bool{}, map[wire.Slot][]Node{gap.After + 1: all}
	for range maxLists {
		next := map[wire.Slot][]Node{}
		for _, from := range slices.Sorted(maps.Keys(open)) {
			for i, answer := range nodes.Ask(open[from], &wire.AskLacked{AskDebts: wire.AskDebts{From: from}}) {
				node := open[from][i]
				list, ok := answer.(*wire.Debts)
				if !ok {
					continue
				}
				if told.add(node.ID, list); list.Through != 0 {
					listed[node] = true
				}
				if rest := max(from, list.Through+1); list.Through == 0 || (list.More && rest <= upTo) {
					next[rest] = append(next[rest], node)
				}
			}
		}
		open = next
	}
	told.unlisted = len(all) - len(listed)
	return told
}

func (d *debts) add(node wire.NodeID, list *wire.Debts) {
	d.striped.Add(node, d.group, list)
	for _, b := range list.Batches {
		seats := d.seats[b]
		seats.Add(node.Index)
		d.seats[b] = seats
	}
}

func (s *Survey) anySilentIn(group uint8) bool {
	n := s.End.Network
	return len(s.silent(n, n.Group(group).Nodes, new(wire.Era))) > 0
}

// weighStripes is pack.Shelves.Weigh for a batch of a slot.
func (s *Survey) weighStripes(told debts, slot wire.Slot, lacks func(seat uint8) bool) (readers []wire.NodeID, awaited bool) {
	untold := slices.DeleteFunc(slices.Clone(s.End.Network.Group(told.group).Nodes), func(id wire.NodeID) bool { return lacks(id.Index) })
	return told.striped.Weigh(slot, told.group, untold, s.anySilentIn(told.group))
}

// awaitsStripes reports whether the nodes that do not answer may have what a pack with a batch of a slot lacks.
func (s *Survey) awaitsStripes(told debts, slot wire.Slot, lacks func(seat uint8) bool) bool {
	_, awaited := s.weighStripes(told, slot, lacks)
	return awaited
}

// silentMayClose reports whether the nodes that do not answer may have the shards or the stripes that a gap's first batch lacks.
func (s *Survey) silentMayClose(nodes Nodes, g Gap) bool {
	lacks := func(seat uint8) bool {
		v := s.Of(s.End.Network, wire.NodeID{Role: wire.RoleStorage, Index: seat})
		return v != nil && v.Complete <= g.After
	}
	return s.anySilentIn(g.Group) && (!s.isLost(s.codingOf(g), lacks) || s.awaitsStripes(s.askDebts(nodes, g, g.After+1), g.After+1, lacks))
}

// Stuck lists the chains that wait for a batch that storage lacks, or that has been given up.
func (s *Survey) Stuck() (stuck []Stuck) {
	end, lacking := s.End, slices.ContainsFunc(s.Gaps(), func(g Gap) bool { return g.Lacking })
	for chain := wire.ChainID(1); end != nil && end.Network.HasChain(chain); chain++ {
		c := end.Network.Executors(chain)
		if last := s.nthBest(end, c, c.Quorum); last.Owed > 0 && (lacking || s.hasGivenUp(last.Complete+1)) {
			stuck = append(stuck, Stuck{chain, last.Complete})
		}
	}
	return stuck
}

// hasGivenUp reports whether the admins have given up a batch of a slot. Storage no longer owes it, but a chain that had run it needs it
// for a replay.
func (s *Survey) hasGivenUp(slot wire.Slot) bool {
	return slices.ContainsFunc(s.Network.Amendments(), func(a wire.Amendment) bool {
		l := a.Change.Loss
		return l != nil && (slices.ContainsFunc(l.Spans, func(span wire.LostSpan) bool { return span.First <= slot && slot <= span.Last }) ||
			slices.ContainsFunc(l.Batches, func(b wire.LostBatch) bool { return b.Slot == slot }))
	})
}

// catchingUp reports whether a gap may yet close, or a chain that seems stuck still moves.
func (s *Survey) catchingUp(before *Survey) bool {
	gaps := s.Gaps()
	if len(gaps) == 0 {
		return !slices.Equal(s.Stuck(), before.Stuck()) // given-up batches may have come back
	}
	for _, v := range s.Survivors {
		if v.ID.Role != wire.RoleStorage {
			continue
		}
		at := slices.IndexFunc(before.Survivors, func(was Survivor) bool { return was.Node == v.Node })
		if at < 0 || before.Survivors[at].Owed != v.Owed || (v.Owed == 0 && s.End.behind(v.Complete)) {
			return true
		}
	}
	return !slices.Equal(gaps, before.Gaps()) || !slices.Equal(s.Stuck(), before.Stuck())
}
