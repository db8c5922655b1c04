package run

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/resolve/versioned"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestIDsOfTheUsualLifetimeNeedNoFurtherMemory(t *testing.T) {
	require.Equal(t, neededMemory(0, 0), neededMemory(0, 60*mostCallsPerSecond))
	require.False(t, fullOfIDs(0, 0, 60*mostCallsPerSecond, 1000), "nor do they keep out a few others")
}

// mostIDs runs a chain at its full rate for half an hour. Callers take a lifetime of so many seconds whenever gateways let
// them, and otherwise the longest that is short. The executor reviews every 3 s, and its word takes a second to act.
func mostIDs(memory uint64, life int) (most int) {
	short, fullUntil := int(wire.ShortLife/time.Second), 0
	byExpiry := make([]int, 1800+life+1)
	for now := range 1800 {
		if now < fullUntil {
			byExpiry[now+short] += mostCallsPerSecond
		} else {
			byExpiry[now+life] += mostCallsPerSecond
		}
		all, long := 0, 0
		for second, count := range byExpiry[now:] {
			if all += count; second > short {
				long += count
			}
		}
		if most = max(most, all); now%3 == 0 && fullOfIDs(memory, 0, all-mostCallsPerSecond, long-mostCallsPerSecond) {
			fullUntil = now + int(wire.IDsFullFor/time.Second)
		}
	}
	return most
}

// A chain takes all the ids that the log gives it, so this is what a gateway that lies can make it remember.
func TestIDsOfTheLongestLifetimeNeedNoFurtherMemory(t *testing.T) {
	var broken error
	if more := neededMemory(0, int(wire.DefaultParams().LifetimeSeconds)*mostCallsPerSecond) - neededMemory(0, 0); more > 0 {
		broken = fmt.Errorf("remembered ids need %d MiB beyond twice the state's limit and 1 GiB", more>>20)
	}
	knownbug.Shows(t, broken)
}

func TestIDsThatHonestGatewaysLetInNeedNoFurtherMemory(t *testing.T) {
	longest := int(wire.DefaultParams().LifetimeSeconds)
	for _, life := range []int{71, 75, 80, 90, 100, 120, 150, 200, 300, longest} {
		require.Equal(t, neededMemory(0, 0), neededMemory(0, mostIDs(0, life)), "with a lifetime of %d s", life)
		require.LessOrEqual(t, neededMemory(0, mostIDs(3<<29, life)), uint64(3<<29), "with a lifetime of %d s", life)
	}
	require.GreaterOrEqual(t, mostIDs(4<<30, longest), longest*mostCallsPerSecond, "an executor with the memory refuses none")
}

// crowdedChain remembers three million ids, which expire in 600 s.
func crowdedChain(t *testing.T, w *sim.World) *versioned.Chain {
	now := wire.TimeOf(w.Now())
	ids := make([]byte, 16*3_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(ids)
	rules := versioned.ConfigFor(w.Network, 1, 0, app.New("empty", 1))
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

// Only gateways act on IDsFull. One that lies goes on ordering far expiries, and nothing after it holds them back.
func TestALyingGatewayAddsNoLongLivedIDsToAChainThatIsFull(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	chain, now := crowdedChain(t, w), wire.TimeOf(w.Now())
	long := chain.IDsPast(now.Add(wire.ShortLife))
	require.True(t, fullOfIDs(0, 0, chain.IDsPast(now), long))

	entry := &wire.Entry{Header: wire.Header{Expiry: now.Add(590 * time.Second), Legs: []wire.LegRef{{Chain: 1}}}}
	entries := make([]resolve.Entry, 200)
	for i := range entries {
		entries[i] = resolve.Entry{ID: wire.ID{byte(i), 1}, Entry: entry}
	}
	_, err := chain.Step(resolve.Map{}, resolve.Input{Slot: 1, Time: now, Batches: []resolve.Batch{{Entries: entries}}})
	require.NoError(t, err)
	var broken error
	if more := chain.IDsPast(now.Add(wire.ShortLife)) - long; more > 0 {
		broken = fmt.Errorf("a chain with room only for short-lived ids took all %d long-lived ones", more)
	}
	knownbug.Shows(t, broken)
}
