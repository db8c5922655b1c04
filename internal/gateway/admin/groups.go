package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/fitness"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// groupFitness holds a choice of storage groups back until each has a quorum that signs. The gateways that are dealt to
// a group without one could save nothing.
type groupFitness struct {
	cfg   node.Config
	use   []uint32
	ask   wire.AskFitness
	began time.Time
	// These are by seat. No node of a new group is fit until a quorum of it runs, so a refusal names those that are not up.
	fit, up wire.MemberSet
}

func (m *groupFitness) hear(from wire.NodeID, answer *wire.Fitness) {
	if from.Role == wire.RoleStorage && (answer.Fit || answer.Unheard) {
		if m.up.Add(from.Index); answer.Fit {
			m.fit.Add(from.Index)
		}
	}
}

func (m *groupFitness) check() (ready bool, _ error) {
	n, ready := m.cfg.Network, true
	for _, group := range m.use {
		committee := n.Group(uint8(group))
		var unfit, down []string
		for _, id := range committee.Nodes {
			if !m.fit.Has(id.Index) {
				m.cfg.Send(&m.ask, id)
				unfit = append(unfit, n.Name(id))
			}
			if !m.up.Has(id.Index) {
				down = append(down, n.Name(id))
			}
		}
		if len(unfit) <= committee.Faults() {
			continue
		}
		if ready = false; m.cfg.Now().Sub(m.began) >= fitness.Patience {
			need, lacking := "be up and have caught up", down
			if len(down) <= committee.Faults() {
				need, lacking = "be in touch with a quorum of it", unfit
			}
			return false, fmt.Errorf("%w: %d nodes of storage group %d must %s, and %d are (not: %s)",
				wire.ErrQuorum, committee.Quorum, group, need, committee.Size()-len(lacking), strings.Join(lacking, ", "))
		}
	}
	return ready, nil
}

// checkDealing refuses a change that leaves a storage group in use without a gateway, where its clients could not go when
// another group fails. Gateways are dealt to groups by their seats' numbers, and a vacant seat has its turn too.
func checkDealing(n *wire.Network, c *wire.Change) error {
	removes := c.Seat != nil && c.Seat.Role == wire.RoleGateway && c.Seat.Vacant()
	if !removes && (c.Groups == nil || len(c.Groups.Use) == 0) {
		return nil
	}
	after := n.Amended(wire.Amendment{Change: *c})
	for _, group := range after.GroupsInUse() {
		switch {
		case hasGateway(after, group):
		case !removes:
			return fmt.Errorf("no gateway would store with group %d, since only vacant seats are dealt to it: "+
				"add a gateway first", group)
		case hasGateway(n, group):
			return fmt.Errorf("it is the last gateway that stores with group %d: "+
				"replace it, or first add a gateway or take that group out of use", group)
		}
	}
	return nil
}

func hasGateway(n *wire.Network, group uint8) bool {
	return slices.ContainsFunc(n.Gateways().Held(), func(id wire.NodeID) bool { return n.CodingFor(id.Index).Group == group })
}
