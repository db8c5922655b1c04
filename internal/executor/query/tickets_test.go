package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAnEVMChainsKeyGetsLessRoomThanAnothers(t *testing.T) {
	n := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
		g.Chains[0].Options.EVM = wire.EVMOptions{ChainID: 7, GasPerSecond: wire.DefaultGasPerSecond}
	})
	for chain, room := range map[wire.ChainID]int{1: 16, 2: 48} {
		s := tickets{base: &base{Config: node.Config{Network: n, Self: wire.NodeID{Chain: chain}}}, rooms: map[ticketKey]*keyRoom{}}
		var prompt ticket
		s.write(&prompt, 1)
		prompt.uses[0].learn(firstTickets, 1, 100, wire.Committed)
		require.Equal(t, room, prompt.uses[0].limit)
	}
}
