package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/recovery"
)

func TestAnUndecidedPlanListsEachEndAndSuggestsNone(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 2, Executors: 1}, sim.WithAdmin)
	endAt := func(slot wire.Slot) *recovery.End {
		final := sim.Final(n, wire.BlockHeader{Slot: slot, View: wire.View(slot), Registry: n.Registry()})
		return &recovery.End{LogEnd: &wire.LogEnd{Final: final}, Network: n}
	}
	s := &recovery.Survey{Network: n, End: endAt(80)}
	s.Cuts = []recovery.Cut{
		{End: endAt(30), Cost: recovery.Cost{Undoes: []wire.ChainID{2}}}, {End: s.End, Cost: recovery.Cost{Waits: []wire.ChainID{1}}},
	}
	plan := &recovery.Plan{Recovery: &wire.Recovery{Era: wire.Era{Kept: *s.End.LogEnd}}, Kept: n, Undecided: true}
	view := viewSurvey(s, plan)
	require.True(t, view.Undecided)
	require.Subset(t, view.Warnings, []string{
		"--lose-after 30 undoes the later work of " + n.Chain(2).Name + ", and leaves no chain waiting.",
		"--lose-after 80 undoes no further work that a chain has run, and leaves " + n.Chain(1).Name + " waiting for a lost batch.",
	})
	require.NotContains(t, nextFlags(plan), "--lose-after")
}

func TestAPlanThatLosesSlotsWarnsOfAPort(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 2, Executors: 1}, sim.WithAdmin,
		func(g *wire.Genesis) { g.Chains[1].App = portApp })
	end := &recovery.End{LogEnd: &wire.LogEnd{Final: sim.Final(n, wire.BlockHeader{Slot: 9, View: 9, Registry: n.Registry()})}, Network: n}
	for lossless, want := range map[bool]int{false: 1, true: 0} {
		plan := &recovery.Plan{Recovery: &wire.Recovery{Era: wire.Era{Kept: *end.LogEnd, Lossless: lossless}}, Kept: n}
		warnings := strings.Join(viewSurvey(&recovery.Survey{Network: n, End: end}, plan).Warnings, "\n")
		require.Equal(t, want, strings.Count(warnings, "harborline-port reconcile"))
		require.Equal(t, want, strings.Count(warnings, "withdrawals from "+n.Chain(2).Name))
	}
}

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

// A restarted executor may report any slot between the end and the one that it can prove.
func TestAPlanNamesTheProofOfALaterSlotWhateverSlotsNodesReport(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 1}, sim.WithAdmin)
	final := func(slot wire.Slot) wire.FinalHeader {
		return sim.Final(n, wire.BlockHeader{Slot: slot, View: wire.View(slot), Registry: n.Registry()})
	}
	later, id := final(200), n.Executors(1).Nodes[0]
	witness := recovery.Survivor{
		Node: recovery.Node{ID: id, Member: n.Member(id)}, LogState: &wire.LogState{Slot: 81, Finalization: later.Finality.Decision(&later.Header)},
	}
	s := &recovery.Survey{Network: n, Survivors: []recovery.Survivor{witness}, End: &recovery.End{LogEnd: &wire.LogEnd{Final: final(78)}, Network: n}}
	for _, ahead := range [][]recovery.Survivor{nil, {witness}} {
		plan := &recovery.Plan{Recovery: &wire.Recovery{Era: wire.Era{Kept: *s.End.LogEnd}}, Kept: n, Ahead: ahead}
		require.Contains(t, strings.Join(viewSurvey(s, plan).Warnings, "\n"), "as "+n.Name(id)+" proves")
	}
}
