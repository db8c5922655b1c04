package health

import (
	"slices"

	"harborline.example/harborline/internal/base/display"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// withoutPast names the nodes of a storage group that are ready, and do not say that they hold what was saved before it grew.
func (s *standings) withoutPast(group uint8) (names []string) {
	for _, id := range s.network.Group(group).Nodes {
		if name := s.network.Name(id); s.ready[name] && !s.holdsPast[name] {
			names = append(names, name)
		}
	}
	return names
}

// leastSize is the fewest of a storage group's first seats on which some of its history may lie.
func (s *standings) leastSize(group uint8) int {
	c := s.network.Group(group)
	if len(s.withoutPast(group)) == 0 && slices.ContainsFunc(c.Nodes, func(id wire.NodeID) bool { return s.holdsPast[s.network.Name(id)] }) {
		return c.Size()
	}
	return s.network.FirstSize(group)
}

// checkPast says where a grown group's earlier history still bears fewer lost disks than its size promises.
func (v *Report) checkPast(nodes *standings) {
	n := nodes.network
	for group := range n.GroupCount() {
		first, names := n.FirstSize(group), nodes.withoutPast(group)
		borne, promised := pack.MarginAt(first, n.FirstThresholds(group)), pack.Margin(n.Group(group))
		if borne >= promised || len(names) == 0 || !n.EverUsed(group) {
			continue
		}
		when := "They take it by themselves once it is packed, but batches beside a loss get no pack."
		if !n.Rules().Since7() {
			when = "They take it once the log is on version 7 of the rules."
		}
		v.Warn("History from before the growth%s may bear only %d lost disks among the first %d, and not yet %d of any. It has yet to reach %s. %s",
			inGroup(n, group), borne, first, promised, display.SomeOf(names), when)
	}
}
