package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/display"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// Placement has the zone of each seat for which that is known.
type Placement map[wire.NodeID]string

// Zone says what a network would lack without one zone. A node whose zone is not known counts as being elsewhere.
type Zone struct {
	Name  string `json:"name"`
	Nodes int    `json:"nodes"`
	// Stops names the work that all chains would lack, and StopsChains the chains that would have too few executors.
	Stops       []string `json:"stops"`
	StopsChains []string `json:"stops_chains"`

	lacksQuorum bool // of sequencers or storage nodes
}

// Duty is some work, and the seats of which so many must be up for it.
type Duty struct {
	work   string // for executors, their chain's name
	seats  []wire.NodeID
	needed int
	out    map[wire.NodeID]bool // the seats that do no work now
}

// Ordering is the duty of the sequencers.
func Ordering(n *wire.Network) Duty {
	return Duty{work: "ordering", seats: n.Sequencers().Nodes, needed: n.Sequencers().Quorum}
}

// Sending is the duty of some gateways.
func Sending(seats []wire.NodeID) Duty { return Duty{work: "all calls", seats: seats, needed: 1} }

// Saving is the duty of a storage group in use, if it has these seats.
func Saving(n *wire.Network, group uint8, seats []wire.NodeID) Duty {
	return Duty{work: "saving" + inGroup(n, group), seats: seats, needed: n.GroupThresholds(len(seats)).Quorum}
}

// Running is the duty of a chain's executors.
func Running(chain string, seats []wire.NodeID) Duty {
	return Duty{work: chain, seats: seats, needed: wire.ExecutorThresholds(len(seats)).Quorum}
}

// without counts the duty's seats but for some.
func (d *Duty) without(gone func(wire.NodeID) bool) int {
	return len(slices.DeleteFunc(slices.Clone(d.seats), gone))
}

func inGroup(n *wire.Network, group uint8) string {
	if group == 0 && n.GroupCount() == 1 {
		return ""
	}
	return fmt.Sprintf(" in storage group %d", group)
}

// Duties lists all that a network has.
func Duties(n *wire.Network) []Duty { return dutiesOf(n, n.FirstSize) }

// dutiesOf is told the fewest seats on which some of each storage group's history lies.
func dutiesOf(n *wire.Network, leastSize func(group uint8) int) []Duty {
	duties := []Duty{Ordering(n)}
	for group := range n.GroupCount() {
		seats := n.Group(group).Nodes
		if slices.Contains(n.GroupsInUse(), group) {
			duties = append(duties, Saving(n, group, seats))
		}
		// A batch lies on the seats that there were at its time.
		for size := leastSize(group); size <= len(seats) && n.EverUsed(group); size++ {
			duties = append(duties, Duty{
				work: "the reading of saved batches" + inGroup(n, group), seats: seats[:size], needed: pack.Holders(size, n.GroupThresholds(size)),
			})
		}
	}
	duties = append(duties, Sending(n.Gateways().Held()))
	for chain := wire.ChainID(1); n.HasChain(chain); chain++ {
		if !n.Suspended(chain) {
			duties = append(duties, Running(n.Chain(chain).Name, n.Executors(chain).Nodes))
		}
	}
	return duties
}

// Zones judges the loss of each zone, in the order of their names.
func (p Placement) Zones(duties ...Duty) (zones []Zone) {
	nodes := map[string]int{}
	for _, name := range p {
		nodes[name]++
	}
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		zone, stopped := Zone{Name: name, Nodes: nodes[name], Stops: []string{}, StopsChains: []string{}}, map[string]bool{}
		for _, d := range duties {
			inZone := func(id wire.NodeID) bool { return p[id] == name }
			left := d.without(func(id wire.NodeID) bool { return inZone(id) || d.out[id] })
			switch role := d.seats[0].Role; {
			case left >= d.needed || !slices.ContainsFunc(d.seats, inZone):
			case role == wire.RoleExecutor:
				zone.StopsChains = append(zone.StopsChains, d.work)
			case !stopped[d.work]:
				stopped[d.work], zone.lacksQuorum = true, zone.lacksQuorum || role != wire.RoleGateway
				zone.Stops = append(zone.Stops, fmt.Sprintf("%s (%d %s left, %d needed)", d.work, left, plurals[role], d.needed))
			}
		}
		zones = append(zones, zone)
	}
	return zones
}

var plurals = map[wire.Role]string{wire.RoleSequencer: "sequencers", wire.RoleStorage: "storage nodes", wire.RoleGateway: "gateways"}

// Risks has a sentence for each zone whose loss would stop something.
func Risks(zones []Zone) (sentences []string) {
	for _, zone := range zones {
		if stopped := zone.stopped(); stopped != "" {
			sentences = append(sentences, fmt.Sprintf("The loss of zone %s would stop %s.", zone.Name, stopped))
		}
	}
	return sentences
}

// LacksQuorum reports whether the loss of some zone would leave too few sequencers or storage nodes.
func LacksQuorum(zones []Zone) bool {
	return slices.ContainsFunc(zones, func(zone Zone) bool { return zone.lacksQuorum })
}

// ZonesNeeded is the fewest zones over which a network's sequencers and storage groups can be spread, so that they go on
// without any one. It is zero if some committee needs all its members.
func ZonesNeeded(n *wire.Network) (needed int) {
	committees := []*wire.Committee{n.Sequencers()}
	for _, group := range n.GroupsInUse() {
		committees = append(committees, n.Group(group))
	}
	for _, c := range committees {
		if c.Absent == 0 {
			return 0
		}
		needed = max(needed, (c.Size()+c.Absent-1)/c.Absent)
	}
	return needed
}

// ZoneAdvice says how a network with its present quorums could go on without any one zone.
func ZoneAdvice(n *wire.Network, zones []Zone) string {
	switch needed := ZonesNeeded(n); {
	case LacksQuorum(zones) && needed == 0:
		return "The sequencers or a storage group need all their nodes, wherever those are."
	case LacksQuorum(zones) && needed > len(zones):
		return fmt.Sprintf("With these quorums, spread the sequencers and storage nodes evenly over %d zones or more.", needed)
	}
	return "Spread the nodes of each role, and at least 3 executors of each chain, evenly over the zones."
}

// PlacementOf gathers the zones that nodes have named to the gateways. A gateway remembers that of a node which has gone silent.
func PlacementOf(n *client.Network, statuses []*client.Status) Placement {
	named, current := map[string]string{}, map[string]bool{}
	for i, s := range statuses {
		if s == nil {
			continue
		}
		named[n.Name(n.Gateways().Nodes[i])] = s.Zone
		for _, node := range s.Nodes {
			if node.Zone != "" && !current[node.Name] {
				named[node.Name], current[node.Name] = node.Zone, node.Answering
			}
		}
	}
	p := Placement{}
	for _, id := range n.Nodes() {
		if zone := named[n.Name(id)]; wire.ValidZone(zone) {
			p[id] = zone
		}
	}
	return p
}

// checkZones says nothing of a network whose nodes name no zones.
func (v *Report) checkZones(n *client.Network, p Placement, nodes *standings) {
	planned, answering := p.Zones(dutiesOf(n, nodes.leastSize)...), nodes.answering
	if v.Zones = p.Zones(presentDuties(n, nodes)...); len(v.Zones) == 0 {
		return
	}
	var unplaced []string
	heard := map[string]bool{}
	for _, id := range n.Nodes() {
		if name := n.Name(id); answering[name] && p[id] == "" {
			unplaced = append(unplaced, name)
		} else if answering[name] {
			heard[p[id]] = true
		}
	}
	for _, zone := range v.Zones {
		if !heard[zone.Name] {
			v.Warn("No node of zone %s answers.", zone.Name)
		}
	}
	if risks := Risks(planned); len(risks) > 0 {
		v.Warn("%s %s", strings.Join(risks, " "), ZoneAdvice(n, planned))
	}
	for i, zone := range v.Zones {
		if stopped := zone.stopped(); stopped != "" && planned[i].stopped() == "" {
			v.Warn("With the nodes that are not ready, or down now, the loss of zone %s would stop %s.", zone.Name, stopped)
		}
	}
	if len(unplaced) > 0 {
		v.Warn("No zone is set for %s, so the loss of a zone may stop more than is known. Set zone in their node.toml.", display.SomeOf(unplaced))
	}
}

// presentDuties counts only on the nodes that are ready. A duty for which too few even answer has its own warning, so it is left as planned.
func presentDuties(n *client.Network, nodes *standings) []Duty {
	out, duties := map[wire.NodeID]bool{}, dutiesOf(n, nodes.leastSize)
	for _, id := range n.Nodes() {
		out[id] = !nodes.ready[n.Name(id)] || nodes.closed[n.Name(id)]
	}
	for i := range duties {
		if d := &duties[i]; d.without(func(id wire.NodeID) bool { return !nodes.answering[n.Name(id)] }) >= d.needed {
			d.out = out
		}
	}
	return duties
}

// stopped says all that the zone's loss would stop, and is empty if that is nothing.
func (z *Zone) stopped() string {
	stops := slices.Clone(z.Stops)
	if len(z.StopsChains) > 0 {
		stops = append(stops, "the work of "+display.SomeOf(z.StopsChains))
	}
	return strings.Join(stops, ", and ")
}
