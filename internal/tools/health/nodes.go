package health

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/display"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	unreadyWords = "Not ready: %s. A node that has just started needs a moment. If it lasts, their logs say why: an emptied, full or hung disk, or peers that cannot reach them."
	archiveWords = "Not ready: %s. Their archives have not answered a check, or have lost files that are yet to be rebuilt from peers."
	gapWords     = "Still getting the past back, beside new work: %s. Empty or replace no further node of that kind meanwhile."
)

// standings are sets of nodes' names. A node is in one if any gateway says so.
type standings struct {
	network *client.Network

	answering, ready, archiveFault, archiveCrowded, backfilling map[string]bool
	closed                                                      map[string]bool // gateways that take no submissions
	holdsPast                                                   map[string]bool
	unreadDays                                                  map[string]int // the most that a gateway gives
}

func standingsOf(n *client.Network, statuses []*client.Status) *standings {
	all := &standings{n, map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]int{}}
	for i, s := range statuses {
		if s == nil {
			continue
		}
		gateway := n.Name(n.Gateways().Nodes[i])
		all.answering[gateway], all.ready[gateway] = true, true // checkGateways says if it takes no submissions
		all.closed[gateway] = s.Closed != nil
		for _, node := range s.Nodes {
			all.answering[node.Name] = all.answering[node.Name] || node.Answering
			all.ready[node.Name] = all.ready[node.Name] || (node.Answering && !node.Unready)
			all.archiveFault[node.Name] = all.archiveFault[node.Name] || node.ArchiveFault
			all.archiveCrowded[node.Name] = all.archiveCrowded[node.Name] || node.ArchiveCrowded
			all.backfilling[node.Name] = all.backfilling[node.Name] || node.Backfilling
			all.holdsPast[node.Name] = all.holdsPast[node.Name] || node.HoldsPast
			all.unreadDays[node.Name] = max(all.unreadDays[node.Name], node.ArchiveUnreadDays)
		}
	}
	return all
}

// count reports on a committee. otherwise says what fails without the needed members.
func (v *Report) count(nodes *standings, name string, members []wire.NodeID, needed int, otherwise string) Group {
	var silent, unready, byArchive, backfilling, causes []string
	for _, id := range members {
		switch name := nodes.network.Name(id); {
		case !nodes.answering[name]:
			silent = append(silent, name)
		case nodes.ready[name]:
		case nodes.backfilling[name] && !nodes.archiveFault[name]:
			backfilling = append(backfilling, name)
		case nodes.archiveFault[name]:
			byArchive = append(byArchive, name)
		case id.Role != wire.RoleStorage || !v.LogStands: // no storage node is ready while the log stands
			unready = append(unready, name)
		}
	}
	if len(silent) > 0 {
		causes = append(causes, fmt.Sprintf("No answer from %s.", display.SomeOf(silent)))
	}
	if len(unready) > 0 {
		causes = append(causes, fmt.Sprintf(unreadyWords, display.SomeOf(unready)))
	}
	if len(byArchive) > 0 {
		causes = append(causes, fmt.Sprintf(archiveWords, display.SomeOf(byArchive)))
	}
	if len(backfilling) > 0 {
		causes = append(causes, fmt.Sprintf(gapWords, display.SomeOf(backfilling)))
	}
	g := Group{Name: name, Answering: len(members) - len(silent), Size: len(members), Needed: needed}
	g.ready = g.Answering - len(unready) - len(byArchive) - len(backfilling)
	spare := g.ready - needed
	if len(causes) > 0 && members[0].Role == wire.RoleStorage {
		group, _ := nodes.network.Position(members[0].Index)
		spare = min(spare, spareForOldBatches(nodes.network, group, nodes.leastSize(group), slices.Concat(silent, unready, byArchive, backfilling)))
	}
	switch {
	case g.ready < needed:
		if g.Answering >= needed && members[0].Role == wire.RoleStorage { // one that lacks shards may sign all the same
			otherwise = "saved data is at risk, or " + otherwise
		} else if g.Answering >= needed && members[0].Role == wire.RoleSequencer && !v.LogStands { // or old slots, and vote
			otherwise = "old slots are at risk, or " + otherwise
		}
		v.fault("%s That leaves %d of the %d needed, so %s.", strings.Join(causes, " "), g.ready, needed, otherwise)
	case len(causes) == 0:
	case needed == 0:
		v.Warn("%s Nothing needs them yet.", strings.Join(causes, " "))
	case spare < 0:
		v.Warn("%s Work goes on, but too few may be left to read batches from before the group grew.", strings.Join(causes, " "))
	default:
		v.Warn("%s Work goes on, and %d more may fail.", strings.Join(causes, " "), spare)
	}
	return g
}

// spareForOldBatches is how many more of a storage group's nodes may fail, whichever they are, with the batches of each of its
// earlier sizes from the least on still readable. Those lie only on the seats that it then had.
func spareForOldBatches(n *client.Network, group uint8, least int, failed []string) int {
	seats := n.Group(group).Nodes
	spare, ready := len(seats), 0
	for size := 1; size < len(seats); size++ {
		if !slices.Contains(failed, n.Name(seats[size-1])) {
			ready++
		}
		if size >= least {
			spare = min(spare, ready-pack.Holders(size, n.GroupThresholds(size)))
		}
	}
	return spare
}

// checkArchives names the nodes that have found too many of their committee in their archive, and those that are behind with reading it.
func (v *Report) checkArchives(nodes *standings) {
	var names, behind []string
	longest := 0
	for _, id := range nodes.network.Nodes() {
		name := nodes.network.Name(id)
		if nodes.archiveCrowded[name] {
			names = append(names, name)
		}
		if days := nodes.unreadDays[name]; days >= wire.MaxUnreadDays {
			behind, longest = append(behind, name), max(longest, days)
		}
	}
	if len(behind) > 0 {
		v.Warn("Archived files of %s have gone unread for up to %d days, so rot may hide there. "+
			"Nodes catch up by themselves while their archives answer.", display.SomeOf(behind), longest)
	}
	if len(names) > 0 {
		v.Warn("The archive of %s is shared by more nodes than may fail together, or hides who shares it. "+
			"Some move nothing there, and their disks will fill up. "+
			"Give them separate archives: see \"ArchiveCrowded\" in the runbooks.", display.SomeOf(names))
	}
}
