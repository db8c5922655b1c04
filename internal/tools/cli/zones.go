package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/health"
)

const threeZonesOffer = `In three zones, a new network can have 9 sequencers and 12 storage nodes, a third of each in every zone, with
    sequencer_quorum = 6
    storage_quorum = 8
at the top of its topology. Where init spreads the nodes, also set sequencers = 9 under [counts].
As many nodes may then lie as by default. With one zone out, no layer has a spare. All clients must be of release 0.6.0 or later.`

// judgeZones refuses a topology in which the loss of a zone would stop something, unless that is accepted.
func (in *Invocation) judgeZones(t *layout.Topology, accepted bool) ([]health.Zone, error) {
	if len(t.Zones) == 0 {
		return nil, nil
	}
	n, err := layout.Preview(t)
	if err != nil {
		return nil, err
	}
	placement := health.Placement{}
	for _, id := range n.Nodes() {
		placement[id] = t.ZoneOf(n.Member(id))
	}
	zones := placement.Zones(health.Duties(n)...)
	risks := health.Risks(zones)
	switch {
	case len(risks) == 0:
		in.note("The network goes on without any one of its %d zones.", len(zones))
		if q := n.Sequencers(); len(zones) == 3 && 3*q.Absent == q.Size() {
			in.note("With one of three zones out, no layer has a spare: one more fault can then stop the network.")
		}
	case accepted:
		in.note("%s", strings.Join(risks, "\n"))
	default:
		risks = append(risks, health.ZoneAdvice(n, zones))
		if len(zones) == 3 && health.LacksQuorum(zones) && health.ZonesNeeded(n) != 3 {
			risks = append(risks, threeZonesOffer)
		}
		return nil, errors.New("the network would not outlast the loss of a zone.\n" + strings.Join(risks, "\n") +
			"\nTo create it as it is, give --accept-zone-loss.")
	}
	return zones, nil
}

func addZoneFlag(cmd *cobra.Command) {
	cmd.Flags().StringSlice("zone", nil, "the zone of each node that is named, to be told what a zone's loss would then stop")
}

// noteZones says what the loss of a zone would stop once a change is in force, of the duty that it affects. The registry has no
// zones, so --zone gives those of the seats that the change places. It says nothing if no node names a zone.
func (in *Invocation) noteZones(n *wire.Network, duty health.Duty, placed ...wire.NodeID) error {
	given, _ := in.cmd.Flags().GetStringSlice("zone") // a command that places no seat lacks the flag
	if len(given) > 0 && len(given) != len(placed) {
		return badInput("--zone names %d zones, and the change places %d nodes", len(given), len(placed))
	}
	for _, zone := range given {
		if err := layout.CheckZone(zone); err != nil {
			return badInput("--zone: %w", err)
		}
	}
	placement := in.askPlacement(n)
	if len(placement) == 0 {
		return nil
	} else if len(given) < len(placed) {
		in.note(`Without --zone, what the loss of a zone would stop is not known until the node runs. See "harborline status" then.`)
		return nil
	}
	for i, id := range placed {
		placement[id] = given[i]
	}
	for _, risk := range health.Risks(placement.Zones(duty)) {
		in.note("With this change: %s", risk)
	}
	return nil
}

// askPlacement waits for the other gateways only if the first that answers knows of any zone.
func (in *Invocation) askPlacement(n *wire.Network) health.Placement {
	ctx, cancel := context.WithTimeout(in.ctx, min(statusPatience, in.timeout))
	defer cancel()
	first, err := in.client.Status(ctx)
	if err != nil || (first.Zone == "" && !slices.ContainsFunc(first.Nodes, func(node client.NodeStatus) bool { return node.Zone != "" })) {
		return nil
	}
	statuses, _ := askGateways(ctx, n, in.client.Status)
	return health.PlacementOf(n, statuses)
}

// noteLineupZones is noteZones for a change of members.
func (in *Invocation) noteLineupZones(n *wire.Network, c *wire.Change) error {
	if c.Groups != nil && len(c.Groups.Add) > 0 {
		var seats []wire.NodeID
		for i := range c.Groups.Add {
			seats = append(seats, wire.NodeID{Role: wire.RoleStorage, Index: uint8(n.Storage().Size() + i)})
		}
		return in.noteZones(n, health.Saving(n, n.GroupCount(), seats), seats...)
	} else if c.Seat == nil {
		return nil
	}
	id := c.Seat.ID()
	with := func(seats []wire.NodeID) []wire.NodeID {
		seats = slices.DeleteFunc(slices.Clone(seats), func(other wire.NodeID) bool { return other == id })
		if c.Seat.Vacant() {
			return seats
		}
		return append(seats, id)
	}
	var duty health.Duty
	switch id.Role {
	case wire.RoleSequencer:
		duty = health.Ordering(n)
	case wire.RoleStorage:
		group, _ := n.Position(id.Index)
		duty = health.Saving(n, group, with(n.Group(group).Nodes))
	default:
		seats := with(n.Gateways().Held())
		if len(seats) == 0 { // the log refuses that
			return nil
		}
		duty = health.Sending(seats)
	}
	stays := c.Seat.Address == n.Entry(id).Address && !in.cmd.Flags().Changed("zone")
	if stays || c.Seat.Vacant() {
		return in.noteZones(n, duty)
	}
	return in.noteZones(n, duty, id)
}

// noteChainZones is noteZones for a chain's next entry, whose new executors it places. The id of a new chain is zero.
func (in *Invocation) noteChainZones(n *wire.Network, id wire.ChainID, chain *wire.Chain) error {
	var seats, placed []wire.NodeID
	for i, executor := range chain.Executors {
		seats = append(seats, wire.NodeID{Role: wire.RoleExecutor, Index: uint8(i), Chain: id})
		if id == 0 || !slices.Contains(n.Executors(id).Members, executor) {
			placed = append(placed, seats[i])
		}
	}
	if len(placed) == 0 {
		return nil
	}
	return in.noteZones(n, health.Running(chain.Name, seats), placed...)
}

// describeQuorums says what a network bears whose genesis states its quorums.
func describeQuorums(n *wire.Network) string {
	sequencers, storage := n.Sequencers(), n.Group(n.GroupCount()-1) // the last group is the smallest
	return fmt.Sprintf("The network needs %d of %d sequencers, of which %d may lie, and %d of %d storage nodes, of which %d may lie. "+
		"Its clients must be of release 0.6.0 or later.",
		sequencers.Quorum, sequencers.Size(), sequencers.Liars, storage.Quorum, storage.Size(), storage.Liars)
}
