package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// zoned is a world whose seats are dealt to zones in turn, and which counts what goes to the executors outside gateway 0's.
type zoned struct {
	*world
	tamper func(from, to *sim.Node, m wire.Message) wire.Message

	fed, direct, fetches int
	pushed, extra        int // bytes
}

func newZoned(t *testing.T, storage, zones int) *zoned {
	t.Parallel()
	shape := sim.SmallShape
	shape.Storage = storage
	z := &zoned{world: startShaped(t, shape, func(n *sim.Node) { n.Zone = fmt.Sprint(int(n.ID.Index) % zones) })}
	z.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Push:
			if from.ID.Role == wire.RoleStorage {
				require.Equal(t, from.Zone, to.Zone)
				z.fed, z.pushed = z.fed+1, z.pushed+len(m.Section)
			} else if from.Zone != to.Zone {
				z.direct++
			}
		case *wire.PassedShards:
			require.Equal(t, from.Zone, to.Zone)
		case *wire.AskShards:
			if from.ID.Role == wire.RoleExecutor {
				z.fetches++
			}
		case *wire.Store:
			for i := 0; m.Feed != nil && i < len(m.Feed.Deliveries); i++ {
				for _, shard := range m.Feed.Deliveries[i].Extra {
					z.extra += len(shard.Data)
				}
			}
		}
		if z.tamper != nil {
			return z.tamper(from, to, m)
		}
		return m
	}
	return z
}

// load has bundles with a large and a small leg commit for a while, and counts only those.
func (z *zoned) load(d time.Duration) {
	z.fed, z.direct, z.fetches, z.pushed, z.extra = 0, 0, 0, 0, 0
	attempts := z.stream(d, 5*time.Millisecond, call{chain: 1, method: "add", memo: 20_000}, add(2))
	fed, direct, fetches, pushed, extra := z.fed, z.direct, z.fetches, z.pushed, z.extra
	z.commits(5*time.Second, attempts...)
	z.fed, z.direct, z.fetches, z.pushed, z.extra = fed, direct, fetches, pushed, extra
}

func TestEachZoneFeedsItsExecutorsFromItsOwnShards(t *testing.T) {
	for _, c := range []struct {
		storage, zones int
		extra          float64 // the share of fed bytes that the gateway must add
	}{{12, 3, 0}, {12, 4, 0.25}, {4, 3, 0}, {7, 3, 0}, {10, 3, 0.25}} {
		t.Run(fmt.Sprint(c.storage, " in ", c.zones), func(t *testing.T) {
			z := newZoned(t, c.storage, c.zones)
			z.load(time.Second / 2)
			require.Positive(t, z.fed)
			require.Zero(t, z.direct)
			require.Zero(t, z.fetches)
			require.InDelta(t, c.extra, float64(z.extra)/float64(z.pushed), 0.01)
		})
	}
}

func TestAGatewayAddsTheShardsOfANodeThatIsCutOff(t *testing.T) {
	for _, position := range []int{1, 4} { // a feeder, and a helper
		t.Run(fmt.Sprint(position), func(t *testing.T) {
			z := newZoned(t, 12, 3)
			z.Node(z.Network.Storage().Nodes[position]).Isolated = true
			z.load(time.Second)
			z.load(time.Second / 2)
			require.Zero(t, z.direct+z.fetches)
			require.InDelta(t, 0.125, float64(z.extra)/float64(z.pushed), 0.01)
		})
	}
}

func TestAZoneThatFeedsWronglyGetsDirectPushes(t *testing.T) {
	spoilt := func(data []byte) []byte {
		data = slices.Clone(data)
		for i := range data {
			data[i]++
		}
		return data
	}
	for name, tamper := range map[string]func(wire.Message) wire.Message{
		"a helper lies": func(m wire.Message) wire.Message {
			if passed, ok := m.(*wire.PassedShards); ok {
				return &wire.PassedShards{Root: passed.Root, Shards: [][]byte{spoilt(passed.Shards[0]), spoilt(passed.Shards[1])}}
			}
			return m
		},
		"a feeder lies": func(m wire.Message) wire.Message {
			if push, ok := m.(*wire.Push); ok {
				return &wire.Push{Root: push.Root, Entries: push.Entries, Section: spoilt(push.Section)}
			}
			return m
		},
		"a feeder is silent": func(m wire.Message) wire.Message {
			if _, ok := m.(*wire.Push); ok {
				return nil
			}
			return m
		},
	} {
		t.Run(name, func(t *testing.T) {
			z := newZoned(t, 12, 3)
			z.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
				if from.ID.Role == wire.RoleStorage {
					return tamper(m)
				}
				return m
			}
			z.load(2 * time.Second)
			require.Positive(t, z.fetches)
			require.Greater(t, z.direct, 4*z.fed)
			z.tamper = nil
			z.Run(4 * time.Second)
			z.load(time.Second)
			z.load(time.Second / 2)
			require.Zero(t, z.direct+z.fetches, "the doubt has ended")
		})
	}
}

func TestAStorageNodeCannotSpoilDirectPushes(t *testing.T) {
	z := newZoned(t, 12, 3)
	liar := z.Node(z.Network.Storage().Nodes[0])
	z.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if push, ok := m.(*wire.Push); ok && from.ID.Role == wire.RoleGateway {
			to.Deliver(liar.ID, &wire.Push{Root: push.Root, Entries: push.Entries, Section: make([]byte, len(push.Section))})
		}
		return m
	}
	z.load(time.Second / 2)
	require.Zero(t, z.fetches)
}

func TestFollowersTakeTheirSlotsFromTheirOwnZoneWhileItServesThem(t *testing.T) {
	z := newZoned(t, 4, 2)
	crossing, mute := 0, ""
	z.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.ProvenSlice); ok && from.Zone == mute {
			return nil
		} else if ok && from.Zone != to.Zone {
			crossing++
		}
		return m
	}
	z.load(3 * time.Second)
	crossing = 0
	z.load(time.Second / 2)
	require.Zero(t, crossing)
	mute = "0"
	z.load(2 * time.Second)
	require.Positive(t, crossing)
}
