package retrieval

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var (
	network = sim.NewNetwork(sim.FullShape)
	coding  = network.CodingFor(0)
)

func randomBytes(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// rig is a fetcher, and storage nodes that answer from memory.
type rig struct {
	*sim.World
	t            *testing.T
	fetcher      *Fetcher
	shards       map[sig.Hash][]wire.IndexedShard
	conduct      map[uint8]func(*wire.Shards) *wire.Shards
	asked        []int // messages, by node
	open         int
	slot, packed wire.Slot // of the next wants, and the last that nodes read from packs
}

func newRig(t *testing.T) *rig {
	r := &rig{
		World: sim.NewWorld(1, network), t: t, asked: make([]int, coding.Shards),
		shards: map[sig.Hash][]wire.IndexedShard{}, conduct: map[uint8]func(*wire.Shards) *wire.Shards{},
	}
	for _, id := range network.Storage().Nodes {
		require.NoError(t, r.Add(id, func(cfg node.Config) (node.Core, error) {
			return sim.Receiver(func(from wire.NodeID, m wire.Message) {
				r.answer(cfg, from, m.(*wire.AskShards))
			}), nil
		}).Start())
	}
	require.NoError(t, r.Add(network.Executors(1).Nodes[0], func(cfg node.Config) (node.Core, error) {
		r.fetcher = NewFetcher(cfg)
		return sim.Receiver(func(from wire.NodeID, m wire.Message) { r.fetcher.Receive(from, m.(*wire.Shards)) }), nil
	}).Start())
	return r
}

func (r *rig) answer(cfg node.Config, to wire.NodeID, m *wire.AskShards) {
	index, reply := cfg.Self.Index, &wire.Shards{Request: m.Request}
	r.asked[index]++
	for _, name := range m.Sections {
		answer := wire.ShardAnswer{Cause: wire.StorageNotFound}
		if all := r.shards[name.Batch]; all != nil {
			answer = wire.ShardAnswer{Shards: []wire.IndexedShard{all[index]}}
			if name.Slot != 0 && name.Slot <= r.packed {
				if answer.Cause = wire.StoragePacked; m.Enough {
					answer.Shards = slices.Clone(all[:coding.Needed])
				}
			}
		}
		reply.Answers = append(reply.Answers, answer)
	}
	if conduct := r.conduct[index]; conduct != nil {
		reply = conduct(reply)
	}
	if reply != nil {
		cfg.Send(reply, to)
	}
}

func silent(*wire.Shards) *wire.Shards { return nil }

func forging(m *wire.Shards) *wire.Shards {
	for _, a := range m.Answers {
		for i := range a.Shards {
			a.Shards[i].Data = randomBytes(9, len(a.Shards[i].Data))
		}
	}
	return m
}

func catchingUp(m *wire.Shards) *wire.Shards {
	for i := range m.Answers {
		m.Answers[i] = wire.ShardAnswer{Cause: wire.StorageCatchingUp}
	}
	return m
}

// want fetches a new section count times over.
func (r *rig) want(count, size int) (ref wire.SectionRef, last *Want) {
	data := randomBytes(byte(len(r.shards)), size)
	header := wire.BatchHeader{Coding: coding}
	stores := dispersal.Seal(&header, []dispersal.Section{{Chain: 1, Data: data}})
	ref = header.Sections[0]
	for i, store := range stores {
		r.shards[ref.Root] = append(r.shards[ref.Root], wire.IndexedShard{Index: uint8(i), Shard: store.Shards[0]})
	}
	for range count {
		r.open++
		last = r.fetcher.Fetch(Batch{Slot: r.slot, Root: ref.Root, Coding: r.Network.CodingFor(0)}, ref, func(got []byte) {
			require.Equal(r.t, data, got)
			r.open--
		})
	}
	return ref, last
}

// drain returns how long the open wants take.
func (r *rig) drain() time.Duration {
	start := r.Elapsed()
	require.True(r.t, r.RunUntil(time.Minute, func() bool {
		require.Less(r.t, r.fetcher.flight, maxFlightBytes+wire.MaxBatchBytes)
		return r.open == 0
	}))
	return r.Elapsed() - start
}

func TestWantsShareMessagesAndLoadIsSpread(t *testing.T) {
	r := newRig(t)
	for range 3 {
		r.want(50, 1000)
		r.drain()
	}
	require.Equal(t, []int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}, r.asked)
}

// fetchAt returns how many messages each node gets for a section of a slot.
func (r *rig) fetchAt(slot wire.Slot) []int {
	r.slot, r.asked = slot, make([]int, coding.Shards)
	r.want(1, 5000)
	r.drain()
	return r.asked
}

func messages(asked []int) (sum int) {
	for _, count := range asked {
		sum += count
	}
	return sum
}

func TestOneNodeServesThePackedSectionsOfNeighbouringSlots(t *testing.T) {
	r := newRig(t)
	r.packed = 5000
	require.Equal(t, 4, messages(r.fetchAt(5000)), "nobody has said yet that it is packed")
	first := r.fetchAt(10)
	require.Equal(t, 1, messages(first))
	require.Equal(t, first, r.fetchAt(11))
	require.NotEqual(t, first, r.fetchAt(2000))
	require.Equal(t, 4, messages(r.fetchAt(5001)))

	r.packed = 100 // as if that word had been false
	require.Equal(t, 4, messages(r.fetchAt(3000)))
	require.EqualValues(t, 2999, r.fetcher.packed[0])

	for _, conduct := range []func(*wire.Shards) *wire.Shards{silent, forging, catchingUp} {
		r.conduct[uint8(slices.Index(r.fetchAt(10), 1))] = conduct
		require.GreaterOrEqual(t, messages(r.fetchAt(10)), 5, "the others step in")
		require.Equal(t, 1, slices.Max(r.fetchAt(10)))
	}
}

func TestBadNodesCostOneWaitAndAreTrustedAgainLater(t *testing.T) {
	r := newRig(t)
	for i, conduct := range []func(*wire.Shards) *wire.Shards{silent, silent, forging, forging, forging, catchingUp} {
		r.conduct[uint8(2*i)] = conduct
	}
	slow := 0
	for range 200 {
		r.want(1, 500)
		if r.drain() > 5*time.Millisecond {
			slow++
		}
		r.Run(10 * time.Millisecond)
	}
	require.Positive(t, slow)
	require.LessOrEqual(t, slow, 4)

	clear(r.conduct)
	r.Run(10 * time.Second)
	r.want(1, 500)
	r.Run(time.Second)
	for _, s := range r.fetcher.sources[0] {
		require.Zero(t, s.strikes)
	}
}

func TestUnservedWantsBlockNothingAndNeverGiveUp(t *testing.T) {
	r := newRig(t)
	ref, last := r.want(40, 1<<20) // more than may be in flight
	hidden := r.shards[ref.Root]
	r.shards[ref.Root] = nil
	r.want(1, 100)
	require.True(t, r.RunUntil(time.Second, func() bool { return r.open == 40 }))
	r.Run(20 * time.Second)
	last.Cancel()
	r.shards[ref.Root] = hidden
	r.Run(2 * time.Second)
	require.Equal(t, 1, r.open)
	require.Zero(t, r.fetcher.flight)
}

// The wants come one by one, as they do for an executor that follows the log.
func TestSlowAnswersAreUsedAndLeadToFewerRequests(t *testing.T) {
	r := newRig(t)
	r.Conditions = sim.Conditions{Delay: 1500 * time.Millisecond}
	for range 100 {
		r.want(1, 500)
		r.Run(20 * time.Millisecond)
	}
	took, requests := r.drain(), messages(r.asked)
	t.Log(took, requests)
	require.Less(t, took, 4*time.Second)
	require.Less(t, requests, 100*int(coding.Needed), "as many as with prompt answers")
}

func TestCatchingUpOverSlowAndLossyLinks(t *testing.T) {
	r := newRig(t)
	r.Conditions = sim.Conditions{Delay: 40 * time.Millisecond, Jitter: 2 * time.Millisecond}
	r.want(1, 100)
	r.drain()
	r.want(2000, 25_000)
	require.Less(t, r.drain(), 400*time.Millisecond, "a second of the whole network's peak")

	r.Conditions = sim.Conditions{Delay: 400 * time.Millisecond, Loss: 0.3, Duplicate: 0.2, Reorder: 0.2}
	r.want(300, 10_000)
	r.drain()
}

func TestANarrowLinkCarriesLittleTwice(t *testing.T) {
	const total = 24 << 20
	for _, size := range []int{20_000, 2 << 20} {
		for _, delay := range []time.Duration{200 * time.Microsecond, 40 * time.Millisecond} {
			for _, bandwidth := range []int{125_000, 2_500_000} {
				r := newRig(t)
				n := r.Node(network.Executors(1).Nodes[0])
				r.Conditions.Delay, n.Bandwidth, r.conduct[3] = delay, bandwidth, silent
				r.want(total/size, size)
				require.True(t, r.RunUntil(time.Hour, func() bool { return r.open == 0 }))
				took := r.Elapsed().Seconds()
				r.Run(time.Hour)
				t.Logf("sections of %d, %s, %d a second: %.2f times the bytes, %.2f times the time",
					size, delay, bandwidth, float64(n.Received)/total, took*float64(bandwidth)/total)
				require.Less(t, n.Received, 2*total)
				require.Less(t, took, 1+2*total/float64(bandwidth))
			}
		}
	}
}

func TestLargeWantsGoOnSoonAfterAnOutage(t *testing.T) {
	r := newRig(t)
	n := r.Node(network.Executors(1).Nodes[0])
	n.Isolated = true
	r.want(20, 1<<20)
	r.Run(30 * time.Second)
	n.Isolated = false
	require.Less(t, r.drain(), time.Second)
}

func TestBareShardsAreRebuiltAmongLiars(t *testing.T) {
	misnaming := func(m *wire.Shards) *wire.Shards {
		for _, a := range forging(m).Answers {
			a.Shards[0].Index = 11
		}
		return m
	}
	for _, lie := range []func(*wire.Shards) *wire.Shards{forging, misnaming} {
		r := newRig(t)
		for i, conduct := range []func(*wire.Shards) *wire.Shards{lie, catchingUp, lie, catchingUp, lie, catchingUp, silent, silent} {
			r.conduct[uint8(i)] = conduct
		}
		for range 4 {
			ref, _ := r.want(3, 600)
			for i := range r.shards[ref.Root] {
				r.shards[ref.Root][i].Proof = nil
			}
			require.Less(t, r.drain(), time.Second)
		}
	}
}

// A small request is overdue before its ping is, so nothing has shown that the link is down.
func TestLostAnswersDoNotMakeALinkCountAsSlow(t *testing.T) {
	r := newRig(t)
	n := r.Node(network.Executors(1).Nodes[0])
	r.Conditions.Delay = 100 * time.Millisecond
	r.want(10, 1<<20)
	r.drain()
	n.Isolated = true
	r.want(1, 2000)
	r.Run(time.Minute)
	n.Isolated = false
	r.drain()

	// Nodes now answer pings, but the first shards of each are lost.
	for index := range coding.Shards {
		r.conduct[index] = func(m *wire.Shards) *wire.Shards {
			if len(m.Answers) == 0 {
				return m
			}
			delete(r.conduct, index)
			return nil
		}
	}
	r.want(1, 1<<20)
	require.Less(t, r.drain(), 5*time.Second)
}
