package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func linksAt(trips ...time.Duration) (links []*link) {
	for i, trip := range trips {
		links = append(links, &link{index: i, health: health{leastTrip: trip, trips: farTrips}})
	}
	return links
}

func TestOnlyABusyChainHasSeveralUsualGateways(t *testing.T) {
	for chains, gateways := range map[int]int{1: 4, 4: 2, 40: 1} {
		require.Len(t, spread(chains, linksAt(0, 0, 0, 0))[1], gateways)
	}
	homes, load := spread(400, linksAt(make([]time.Duration, 32)...)), make([]float64, 32)
	for chain := 1; chain <= 400; chain++ {
		for _, l := range homes[chain] {
			load[l.index] += 1 / float64(chain*len(homes[chain]))
		}
	}
	require.InEpsilon(t, slices.Min(load), slices.Max(load), 0.1)
	require.Len(t, homes[1], 5)
	require.Len(t, homes[5], 1)
	require.Equal(t, []int{5, 6, 7, 10}, // as in the TypeScript client
		[]int{homes[2][0].index, homes[2][1].index, homes[2][2].index, homes[400][0].index})
}

func TestALostGatewaysLoadIsSharedAmongTheOthers(t *testing.T) {
	const chains, gateways, senders = 400, 16, 900
	f := fleet{links: linksAt(make([]time.Duration, gateways)...)}
	f.homes = spread(chains, f.links)
	var own [gateways]float64
	var moved [gateways][gateways]float64
	for chain := ChainID(1); chain <= chains; chain++ {
		for sender := range uint16(senders) {
			r := f.routeFor(chain, sender)
			own[r.home.index] += 1 / float64(chain)
			moved[r.home.index][f.choice(r, 1).index] += 1 / float64(chain)
		}
	}
	for lost := range gateways {
		require.Less(t, slices.Max(moved[lost][:]), own[lost]/3, "gateway %d", lost)
	}
}

func TestGatewaysOfOtherRegionsAreNotUsual(t *testing.T) {
	const ms = time.Millisecond
	links := linksAt(80*ms, ms, 15*ms, 0)
	require.Equal(t, links[1:], near(links), "one that is not measured yet may be near")
	links[0].trips = 1
	require.Equal(t, links, near(links), "one slow start says little")
	links = linksAt(80*ms, 120*ms)
	require.Equal(t, links, near(links))
}
