package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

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
	fit   wire.MemberSet // by seat
}

func (m *groupFitness) hear(from wire.NodeID) {
	if from.Role == wire.RoleStorage {
		m.fit.Add(from.Index)
	}
}

func (m *groupFitness) check() (ready bool, _ error) {
	n, ready := m.cfg.Network, true
	for _, group := range m.use {
		committee := n.Group(uint8(group))
		var unfit []string
		for _, id := range committee.Nodes {
			if !m.fit.Has(id.Index) {
				m.cfg.Send(&m.ask, id)
				unfit = append(unfit, n.Name(id))
			}
		}
		if len(unfit) <= committee.Faults() {
			continue
		}
		if ready = false; m.cfg.Now().Sub(m.began) >= fitnessPatience {
			return false, fmt.Errorf("%w: %d nodes of storage group %d must be up and have caught up, and %d are (not: %s)",
				wire.ErrQuorum, committee.Quorum, group, committee.Size()-len(unfit), strings.Join(unfit, ", "))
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
