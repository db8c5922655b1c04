package feeding

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var (
	network = sim.NewNetwork(sim.FullShape)
	gateway = network.Gateways().Nodes[0]
	section = bytes.Repeat([]byte("section"), 1000)
)

// rig is the feeder at position 0, with a batch of one section. It notes what each executor is pushed.
type rig struct {
	node.Env
	*Feeder
	stores []wire.Store
	root   sig.Hash
	pushed map[wire.NodeID][][]byte
}

func (r *rig) Send(m wire.Message, to ...wire.NodeID) {
	for _, id := range to {
		if push, ok := m.(*wire.Push); ok {
			r.pushed[id] = append(r.pushed[id], bytes.Clone(push.Section))
		}
	}
}

func (r *rig) SendLazy(m wire.Message, to ...wire.NodeID) { r.Send(m, to...) }

func newRig() *rig {
	header := wire.BatchHeader{Coding: network.CodingFor(0)}
	r := &rig{stores: dispersal.Seal(&header, []dispersal.Section{{Chain: 1, Data: section}}), pushed: map[wire.NodeID][][]byte{}}
	r.root, r.Feeder = header.Root(), New(node.Config{Env: r, Network: network, Metrics: prometheus.NewRegistry()}, 0)
	r.stores[0].Feed = &wire.Feed{Helpers: []uint8{3, 6, 9}, Deliveries: []wire.Delivery{{Prompt: []uint8{1}}}}
	return r
}

func (r *rig) pass(position int) {
	r.Passed(network.Storage().Nodes[position], &wire.PassedShards{Root: r.root, Shards: [][]byte{r.stores[position].Shards[0].Data}})
}

func TestASectionIsPushedOnceItsPartsHaveComeInAnyOrder(t *testing.T) {
	for own := range 4 {
		r := newRig()
		helpers := []int{9, 3, 6}
		for step := range 4 {
			require.Empty(t, r.pushed)
			r.pass(5) // which is no helper
			if step == own {
				r.Stored(gateway, r.root, &r.stores[0])
			} else {
				r.pass(helpers[0])
				helpers = helpers[1:]
			}
		}
		r.pass(3)
		require.Equal(t, map[wire.NodeID][][]byte{network.Executors(1).Nodes[1]: {section}}, r.pushed)
	}
}

func TestAFloodOfPartsIsBoundedAndCrowdsOutNoOtherSenders(t *testing.T) {
	r, flooder, other := newRig(), network.Storage().Nodes[5], network.Gateways().Nodes[1]
	r.Stored(gateway, r.root, &r.stores[0])
	r.pass(3)
	for i := range 1000 {
		root := sig.Hash{byte(i), byte(i >> 8), 1}
		r.Passed(flooder, &wire.PassedShards{Root: root, Shards: [][]byte{make([]byte, 1<<20)}})
		r.Stored(other, root, &r.stores[0])
	}
	require.LessOrEqual(t, r.waiting[flooder].bytes, maxWaitingBytes)
	require.Len(t, r.origins, maxWaiting+1)
	r.pass(6)
	r.pass(9)
	require.Len(t, r.pushed, 1)
}

// Whatever a gateway asks for, no executor gets a section twice.
func FuzzFeed(f *testing.F) {
	f.Add(codec.Encode(newRig().stores[0].Feed))
	f.Add(codec.Encode(&wire.Feed{Feeder: 200}))
	f.Add(codec.Encode(&wire.Feed{Helpers: []uint8{3, 3, 250}}))
	f.Add(codec.Encode(&wire.Feed{Helpers: []uint8{3, 6, 9}, Deliveries: []wire.Delivery{
		{Prompt: []uint8{1, 1, 9}, Lazy: []uint8{1}, Extra: []wire.IndexedShard{{Index: 99}}}, {Prompt: []uint8{1}}, {Section: 7},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := newRig()
		if r.stores[0].Feed = new(wire.Feed); codec.Decode(data, r.stores[0].Feed) != nil {
			return
		}
		r.Stored(gateway, r.root, &r.stores[0])
		for position := 1; position < len(r.stores); position++ {
			r.pass(position)
		}
		for _, pushed := range r.pushed {
			require.Len(t, pushed, 1)
		}
	})
}

func TestLongFeedsThatWaitForGoodKeepNoMoreThanTheirGatewaysRoom(t *testing.T) {
	for _, deliveries := range []int{50, wire.MaxChains / 2} {
		r, memory := newRig(), new(codectest.Memory)
		filler := wire.Delivery{Prompt: make([]uint8, wire.MaxMembers), Extra: make([]wire.IndexedShard, 100)}
		r.stores[0].Feed.Deliveries = slices.Repeat([]wire.Delivery{filler}, deliveries)
		for i := range min(maxWaiting, wire.MaxChains/deliveries) {
			frame := wire.AppendMessage(nil, &r.stores[0])
			m, err := wire.DecodeMessage(frame)
			require.NoError(t, err)
			memory.Watch(frame, m)
			r.Stored(gateway, sig.Hash{byte(i)}, m.(*wire.Store))
		}
		require.LessOrEqual(t, memory.Kept(), maxWaitingBytes)
		runtime.KeepAlive(r)
	}
}
