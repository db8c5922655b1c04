package run

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func idLimit(stateLimit uint64) int {
	return int(idMemory(stateLimit)) / idset.MemoryPerEntry
}

// leastRoom runs a chain at its full rate for half an hour. Callers take a lifetime of so many seconds whenever gateways let
// them, and otherwise the longest that is short. The executor reviews every 3 s, and its message takes a second to act.
func leastRoom(stateLimit uint64, life int) (least int, refusedAll bool) {
	short, limit := int(wire.ShortLife/time.Second), idLimit(stateLimit)
	byExpiry, heard := make([]int, 1800+max(life, short)+1), make([]*wire.IDsFull, 1900)
	least = limit
	for now := range 1800 {
		switch full := heard[now]; {
		case full == nil:
			byExpiry[now+life] += mostCallsPerSecond
		case full.Wholly:
			refusedAll = true
		default:
			byExpiry[now+min(life, short)] += mostCallsPerSecond
		}
		all, far := limit, limit/3
		for second, count := range byExpiry[now:] {
			if all -= count; second > short {
				far -= count
			}
		}
		least = min(least, all, far)
		if full := idsFull(all, min(all, far)); full != nil && now%3 == 0 {
			for i := range int(wire.IDsFullFor / time.Second) {
				heard[now+2+i] = full
			}
		}
	}
	return least, refusedAll
}

func TestIDsOfTheUsualLifetimeAreNeverRefused(t *testing.T) {
	least, refusedAll := leastRoom(wire.DefaultStateLimit, 60)
	require.GreaterOrEqual(t, least, spareIDs, "nor do they keep out others")
	require.False(t, refusedAll)
}

func TestAChainSkipsNothingThatHonestGatewaysLetIn(t *testing.T) {
	for _, life := range []int{60, 71, 75, 80, 90, 100, 120, 150, 200, 300, int(wire.DefaultParams().LifetimeSeconds)} {
		for _, stateLimit := range []uint64{1, 1 << 30, wire.DefaultStateLimit} {
			least, refusedAll := leastRoom(stateLimit, life)
			require.Positive(t, least, "with a lifetime of %d s", life)
			require.False(t, refusedAll && stateLimit == wire.DefaultStateLimit, "with a lifetime of %d s", life)
		}
	}
}

// crowdedChain has the least limit on state, and as many ids that expire in 600 s as it may.
func crowdedChain(t *testing.T, w *sim.World) *versioned.Chain {
	now := wire.TimeOf(w.Now())
	ids := make([]byte, idset.RecordBytes*(idLimit(1)/3))
	_, _ = rand.NewChaCha8([32]byte{}).Read(ids)
	rules := versioned.ConfigFor(w.Network, 1, 0, app.New("empty", 1))
	rules.StateLimit = 1
	chain, err := versioned.Restore(rules, 0, versioned.New(rules).Snapshot(), []resolve.IDChunk{{Second: uint64(now/1e6) + 600, Records: ids}})
	require.NoError(t, err)
	return chain
}

func TestGatewaysHearOfTooManyIDsUntilThoseAreShortLived(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	chain, now := crowdedChain(t, w), wire.TimeOf(w.Now())

	heard := 0
	require.NoError(t, w.Add(w.Network.Gateways().Nodes[0], func(node.Config) (node.Core, error) {
		return sim.Receiver(func(wire.NodeID, wire.Message) { heard++ }), nil
	}).Start())
	var room *Room
	n := w.Add(w.Network.Executors(1).Nodes[0], func(cfg node.Config) (node.Core, error) {
		room = NewRoom(cfg)
		return sim.Receiver(func(wire.NodeID, wire.Message) {}), nil
	})
	require.NoError(t, n.Start())
	for _, logTime := range []wire.Time{now, now.Add(600*time.Second - wire.ShortLife)} { // the chain gets no slice meanwhile
		n.Do(func() { room.Review(chain, logTime) })
		w.Run(time.Second)
		require.Equal(t, 1, heard)
	}
}

// Only gateways act on IDsFull. One that lies goes on ordering far expiries.
func TestALyingGatewayAddsNoLongLivedIDsToAChainThatIsFull(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	chain, now := crowdedChain(t, w), wire.TimeOf(w.Now())
	ids := chain.Stats().IDs
	all, far := chain.Live().IDRoom(now)
	require.Equal(t, []int{idLimit(1) - ids, 0}, []int{all, far}, "the executor asks for the memory of all that the chain may remember")

	entry := &wire.Entry{Header: wire.Header{Expiry: now.Add(590 * time.Second), Legs: []wire.LegRef{{Chain: 1}}}}
	entries := make([]resolve.Entry, 200)
	for i := range entries {
		entries[i] = resolve.Entry{ID: wire.ID{byte(i), 1}, Entry: entry}
	}
	_, err := chain.Step(resolve.Map{}, resolve.Input{Slot: 1, Time: now, Batches: []resolve.Batch{{Entries: entries}}})
	require.NoError(t, err)
	require.Equal(t, ids, chain.Stats().IDs)
}
