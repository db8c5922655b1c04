package health

import (
	"errors"
	"testing"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// Only a gateway itself tells its zone. The registry has none, and gateways have no links to each other.
func TestStatusKnowsTheZoneOfAGatewayThatIsDown(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: 1, Executors: 3})
	up := &client.Status{Zone: "east"}
	for _, id := range n.Nodes() {
		if id.Role != n.Gateways().Nodes[0].Role {
			up.Nodes = append(up.Nodes, client.NodeStatus{Name: n.Name(id), Answering: true, Zone: "east"})
		}
	}
	var broken error
	if PlacementOf(n, []*client.Status{up, nil})[n.Gateways().Nodes[1]] == "" {
		broken = errors.New("it is counted in no zone")
	}
	knownbug.Shows(t, broken)
}
