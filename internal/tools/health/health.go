// Package health judges a network by what its gateways say of it. The command "status" and the explorer both show its
// report, so they cannot disagree. Nothing in a report is verified.
package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/display"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// Diagnose takes a status for each gateway's seat, and goes by the gateway that is furthest on. A silent one has a nil
// status; if all have, so is the result.
func Diagnose(n *client.Network, statuses []*client.Status) *Report {
	return diagnose(n, statuses, n.Gateways().Held())
}

// DiagnoseAt is Diagnose for a gateway that has asked no other. It says nothing of the other gateways.
func DiagnoseAt(n *client.Network, status *client.Status) *Report {
	statuses := make([]*client.Status, n.Gateways().Size())
	statuses[status.Gateway] = status
	return diagnose(n, statuses, []wire.NodeID{n.Gateways().Nodes[status.Gateway]})
}

func diagnose(n *client.Network, statuses []*client.Status, asked []wire.NodeID) *Report {
	var best *client.Status
	for _, s := range statuses {
		if s != nil && (best == nil || s.Slot > best.Slot) {
			best = s
		}
	}
	if best == nil {
		return nil
	}
	v := &Report{Network: n.Genesis.Name, ID: n.ID.String(), Era: EraOf(n), Serving: true, Slot: best.Slot, Time: best.Time, Problems: []string{}}
	if n.Genesis.Drill {
		v.DrillID = n.SigningID().String()
	}
	if names := outdatedNodes(n, statuses); len(names) > 0 {
		v.Warn("An older release runs on %s. It is too old to have links to the others, so restart all of those nodes with "+
			"the new one, without waiting for any to be ready.", display.SomeOf(names))
	}
	if v.LogStands = best.Slot == 0; v.LogStands {
		v.fault("The gateway has seen no slot yet.")
	} else {
		v.checkClocks(n, statuses, best)
	}
	nodes := standingsOf(n, statuses)
	v.Roles = []Group{v.count(nodes, "sequencers", n.Sequencers().Held(), n.Sequencers().Quorum, "nothing can be ordered")}
	stores := false
	for group := range n.GroupCount() {
		name := "storage"
		if n.GroupCount() > 1 {
			name = fmt.Sprintf("storage group %d", group)
		}
		needed, otherwise := storageNeeds(n, group)
		g := v.count(nodes, name, n.Group(group).Held(), needed, otherwise)
		v.Roles = append(v.Roles, g)
		stores = stores || (g.Answering >= needed && slices.Contains(n.GroupsInUse(), group))
		if !n.EverUsed(group) {
			v.Warn(`Storage group %d takes no batches yet. Once its nodes run, use "harborline member use-groups".`, group)
		}
	}
	v.checkRecovery(n)
	v.Roles = append(v.Roles, v.count(nodes, "gateways", asked, 1, "nothing can be sent"))
	open := slices.ContainsFunc(statuses, func(s *client.Status) bool { return s != nil && s.Closed == nil })
	for _, c := range best.Chains {
		if id, known := n.ChainNamed(c.Name); known {
			needed := n.Executors(id).Quorum
			if n.Suspended(id) {
				needed = 0
			}
			executors := v.count(nodes, c.Name, n.Executors(id).Held(), needed, c.Name+" is stopped and its bundles abort")
			v.addChain(Chain{
				Group: executors, LagSlots: c.LagSlots, Lagging: c.Lagging, Shed: c.Shed, Suspended: n.Suspended(id),
				StateBytes: c.StateBytes, StateLimit: c.StateLimit, Migration: c.Migration,
				Sponsored: len(n.Chain(id).Options.Sponsors) > 0,
			}, v.LogStands || !stores || !open)
			if a := n.Appointed(id); a != nil {
				v.Warn("The admins have appointed %s.", a.Describe(c.Name))
			}
			if n.HasSharedEVMID(id) && !n.Suspended(id) {
				v.Warn("%s has the EVM id %d, which releases before 0.5.0 gave out on every network. A transaction for another chain with that "+
					"id is valid here too, so use its accounts nowhere else, or move to a new chain.", c.Name, n.Chain(id).Options.EVM.ChainID)
			}
		}
	}
	v.checkGateways(n, statuses)
	v.checkQuotas(n)
	v.checkLinks(n, statuses, nodes.answering)
	v.checkArchives(nodes)
	v.checkPast(nodes)
	v.Rules = rulesOf(n, statuses)
	v.checkZones(n, PlacementOf(n, statuses), nodes)
	return v
}

// checkGateways names those that answer, and yet take no submissions or no new clients, or are slow.
func (v *Report) checkGateways(n *client.Network, statuses []*client.Status) {
	v.checkRefusals(n, statuses, "All submissions", func(s *client.Status) *client.Error { return s.Closed })
	v.checkRefusals(n, statuses, "New clients", func(s *client.Status) *client.Error { return s.Full })
	var slow []string
	var longest time.Duration
	for i, s := range statuses {
		if s != nil && s.SlowCertificates > 0 {
			slow, longest = append(slow, n.Name(n.Gateways().Nodes[i])), max(longest, s.SlowCertificates)
		}
	}
	if len(slow) > 0 {
		v.Warn("Saving is slow at %s: storage takes up to %v to sign for a batch. Check the processors there and the links to storage, "+
			"or storage itself if all gateways are slow.", display.SomeOf(slow), longest)
	}
}

// checkRefusals only warns while some gateway does not refuse.
func (v *Report) checkRefusals(n *client.Network, statuses []*client.Status, what string, refusal func(*client.Status) *client.Error) {
	say, refusing := v.fault, map[string][]string{}
	for i, s := range statuses {
		if s == nil {
			continue
		}
		if no := refusal(s); no == nil {
			say = v.Warn
		} else {
			refusing[no.Message] = append(refusing[no.Message], n.Name(n.Gateways().Nodes[i]))
		}
	}
	for _, why := range slices.Sorted(maps.Keys(refusing)) {
		say("%s are refused by %s: %s.", what, display.SomeOf(refusing[why]), display.Safe(why))
	}
}

// checkQuotas names those that are so low that their unit was probably mistaken.
func (v *Report) checkQuotas(n *client.Network) {
	const least = 16 << 10
	check := func(name string, quota uint64) {
		if quota > 0 && quota < least {
			v.Warn("The quota of %s is only %d bytes a second, so nearly all its submissions are refused.", name, quota)
		}
	}
	for _, id := range n.Gateways().Held() {
		check(n.Name(id), n.Gateway(id.Index).Quota)
	}
	for id := client.ChainID(1); n.HasChain(id); id++ {
		check(n.Chain(id).Name, n.Chain(id).Quota)
	}
}

// checkLinks names the gateways that do not hear from nodes that others do.
func (v *Report) checkLinks(n *client.Network, statuses []*client.Status, answering map[string]bool) {
	for i, s := range statuses {
		if s == nil {
			continue
		}
		var unheard []string
		for _, node := range s.Nodes {
			if !node.Answering && answering[node.Name] {
				unheard = append(unheard, node.Name)
			}
		}
		if len(unheard) > 0 {
			v.Warn("%s does not hear from %s, though another gateway does. Check their addresses and firewalls.",
				n.Name(n.Gateways().Nodes[i]), display.SomeOf(unheard))
		}
	}
}

// outdatedNodes lists the gateways of an older release, and the nodes that any other gateway has found to be.
func outdatedNodes(n *client.Network, statuses []*client.Status) (names []string) {
	for i, s := range statuses {
		if s == nil {
			continue
		}
		if s.Outdated {
			names = append(names, n.Name(n.Gateways().Nodes[i]))
		}
		for _, node := range s.Nodes {
			if node.Outdated && !slices.Contains(names, node.Name) {
				names = append(names, node.Name)
			}
		}
	}
	return names
}

// storageNeeds says how many of a storage group's nodes must answer, and what fails otherwise.
func storageNeeds(n *wire.Network, group uint8) (needed int, otherwise string) {
	switch c := n.Group(group); {
	case n.GroupCount() == 1:
		return c.Quorum, "nothing new can be saved"
	case slices.Contains(n.GroupsInUse(), group):
		return c.Quorum, "that group's gateways can save nothing"
	case n.EverUsed(group):
		return pack.Holders(c.Size(), c.Thresholds), "that group's batches cannot be read"
	}
	return 0, ""
}
