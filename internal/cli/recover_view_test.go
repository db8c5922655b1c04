package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/recovery"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestAPlanThatKeepsNoGatewaysURLSaysThatClientsNeedAFile(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1}, sim.WithAdmin,
		func(g *wire.Genesis) { g.Gateways[0].URL = "https://old.example" })
	for url, needed := range map[string]bool{"https://old.example": false, "https://new.example": true} {
		seat := n.Entry(n.Gateways().Nodes[0])
		seat.Address, seat.URL = "moved.example:7500", url
		era := wire.Era{Changes: []wire.Change{{Seat: &seat}}}
		era.Kept.Final = sim.Final(n, wire.BlockHeader{Slot: 1, View: 1, Registry: n.Registry()})
		var plan, steps strings.Builder
		viewPlan(n, n, &era).write(&plan)
		require.Equal(t, needed, strings.Contains(plan.String(), "TELL"))
		begun := viewEra(new(Invocation), recovery.NewSurvey(n, nil), sim.Recovered(n, era))
		begun.Witnessed = true
		begun.write(&steps)
		require.Equal(t, needed, strings.Contains(steps.String(), "Give each client the file"))
	}
}
