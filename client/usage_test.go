package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/protocol/wire/wiretest"
	"harborline.example/harborline/internal/testing/sim"
)

func TestADrillCountsThePassesOfTheRealSlotsThatItBeginsWith(t *testing.T) {
	live := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 3},
		func(g *wire.Genesis) { g.Chains[0].Options.Sponsors = []PublicKey{wiretest.Sponsor.Public()} })
	drill, genesis := live.Clone(), *live.Genesis
	genesis.Drill, drill.Genesis = true, &genesis
	isSponsored := func(on, builtFor, passFor *Network) bool {
		s, err := Build(builtFor, Draft{Legs: []Leg{{Chain: "chain-1", Method: "call"}}}, GenerateKey())
		require.NoError(t, err)
		terms := wire.Pass{Expiry: wire.TimeOf(time.Now().Add(time.Hour)), Calls: 1, Bytes: 1000, PeriodSeconds: 1}
		body := wiretest.GivePass(passFor, &s.body, 0, terms)
		return (&Client{network: on}).sponsored(&wire.Entry{Header: body.Header, Leg: body.Legs[0]}, 1, 1, map[wire.SignedDigest]bool{})
	}
	require.True(t, isSponsored(drill, live, live))
	require.True(t, isSponsored(drill, live, drill))
	require.True(t, isSponsored(drill, drill, drill))
	require.False(t, isSponsored(drill, drill, live))
	require.False(t, isSponsored(live, live, drill))
}
