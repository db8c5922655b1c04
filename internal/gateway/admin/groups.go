package admin

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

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
