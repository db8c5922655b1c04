package transport_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

const patience = 30 * time.Second

var (
	sender   = wire.NodeID{Role: wire.RoleSequencer, Index: 0}
	receiver = wire.NodeID{Role: wire.RoleSequencer, Index: 1}
)

type delivery struct {
	from    wire.NodeID
	message wire.Message
}

// end is a node that only passes on what it receives.
type end struct {
	*host.Host
	Network *wire.Network
	inbox   chan delivery
	metrics *prometheus.Registry
	close   func()
	waited  *sync.Once
}

func listen(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	return listener
}

func networkWithReceiverOn(listener net.Listener) *wire.Network {
	return sim.NewNetwork(sim.SmallShape, sim.Unique, func(g *wire.Genesis) { g.Sequencers[1].Address = listener.Addr().String() })
}

func open(t *testing.T, network *wire.Network, key *sig.Key, listener net.Listener) end {
	e := end{Network: network, inbox: make(chan delivery, 1024), metrics: prometheus.NewRegistry(), waited: new(sync.Once)}
	self, _ := network.Seat(key.Public())
	ctx, cancel := context.WithCancel(t.Context())
	var err error
	e.Host, err = host.Start(transport.Config{
		Network: network, Self: self, Key: key, Listener: listener, Log: slog.New(slog.DiscardHandler),
		Metrics: e.metrics, Zone: fmt.Sprint("zone-", self.Index),
	}, t.TempDir(), func(node.Config) (node.Core, error) {
		return sim.Receiver(func(from wire.NodeID, m wire.Message) {
			select {
			case e.inbox <- delivery{from, m}:
			case <-ctx.Done():
			}
		}), nil
	})
	require.NoError(t, err)
	e.close = func() {
		cancel()
		e.waited.Do(func() { require.NoError(t, e.Wait(ctx)) })
	}
	t.Cleanup(e.close)
	return e
}

func (e end) send(m wire.Message) { e.sendTo(receiver, m) }

func (e end) sendTo(peer wire.NodeID, m wire.Message) {
	e.Post(func() { e.Send(m, peer) })
}

func (e end) hasDropped(t *testing.T) bool {
	return e.counted(t, "harborline_link_dropped_bytes_total") > 0
}

func (e end) counted(t *testing.T, name string) (sum float64) {
	families, err := e.metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			sum += family.Metric[0].Counter.GetValue()
		}
	}
	return sum
}

func TestMessagesOfAnySizeArriveInOrder(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	from, to := open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0")),
		open(t, network, sim.Key(receiver), listener)
	for range 2 { // while dialling, and on the open connection
		var sent []wire.Message
		for i, size := range []int{1, 100, wire.MaxBatchBytes, 5, 70_000, wire.MaxBatchBytes, 1} {
			sent = append(sent, &wire.Push{Section: bytes.Repeat([]byte{byte(i)}, size)})
			from.send(sent[i])
		}
		for _, m := range sent {
			select {
			case got := <-to.inbox:
				require.Equal(t, delivery{sender, m}, got)
			case <-time.After(patience):
				t.Fatalf("a message has not arrived; the sender has dropped bytes: %t", from.hasDropped(t))
			}
		}
	}
}

func TestALinkReturnsWithItsPeer(t *testing.T) {
	listener := listen(t, fmt.Sprint("127.0.0.1:", localnettest.Ports(t))) // which nobody takes while it is closed
	network := networkWithReceiverOn(listener)
	from := open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0"))
	for range 2 {
		to := open(t, network, sim.Key(receiver), listener)
		require.Eventually(t, func() bool {
			from.send(&wire.Unfollow{})
			select {
			case <-to.inbox:
				return true
			default:
				return false
			}
		}, patience, 10*time.Millisecond)
		to.close()
		listener = listen(t, listener.Addr().String())
	}
	listener.Close()
}

func TestDataDoesNotPileUpForAPeerThatCannotBeReached(t *testing.T) {
	listener := listen(t, fmt.Sprint("127.0.0.1:", localnettest.Ports(t)))
	network := networkWithReceiverOn(listener)
	listener.Close()
	from := open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0"))
	push := &wire.Push{Section: make([]byte, 64<<10)}
	from.send(push)
	require.Eventually(t, func() bool { return from.hasDropped(t) }, patience, time.Millisecond)

	defer listen(t, listener.Addr().String()).Close() // the next attempt hangs in its handshake
	for range 100 {
		from.Do(func() { from.Send(push, receiver) })
	}
	require.Less(t, from.counted(t, "harborline_link_sent_messages_total"), 10.0)
}

// pair returns two ends with a working link.
func pair(t *testing.T) (from, to end) {
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	from, to = open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0")), open(t, network, sim.Key(receiver), listener)
	from.send(&wire.Hurry{})
	<-to.inbox
	return from, to
}

// stall keeps an end from reading until the result is called.
func (e end) stall(t *testing.T) (resume func()) {
	stalled := make(chan struct{})
	ctx, resume := context.WithCancel(t.Context())
	go e.Post(func() {
		close(stalled)
		<-ctx.Done()
	})
	<-stalled
	return resume
}

func TestAPeerThatDoesNotReadCostsMessagesButBlocksNobody(t *testing.T) {
	from, to := pair(t)
	to.stall(t)
	big := &wire.Push{Section: make([]byte, wire.MaxBatchBytes)}
	for range 40 {
		from.Do(func() { from.Send(big, receiver) })
	}
	// Do returns before its turn writes.
	require.Eventually(t, func() bool { return from.hasDropped(t) }, patience, time.Millisecond)
}

func TestAPeerThatPausesItsReadingLosesNothing(t *testing.T) {
	t.Parallel()
	from, to := pair(t)
	resume := to.stall(t)
	const count = 160
	began := time.Now()
	for i := range count { // the socket is full long before the last
		from.send(&wire.Push{Section: bytes.Repeat([]byte{byte(i)}, 128<<10)})
		time.Sleep(time.Until(began.Add(time.Duration(i+1) * 20 * time.Millisecond))) // late wakeups must not add up to an outage
	}
	resume()
	for i := range count {
		require.EqualValues(t, i, (<-to.inbox).message.(*wire.Push).Section[0])
	}
	require.False(t, from.hasDropped(t))
}

func TestALinkServesBothDirectionsAndEveryClass(t *testing.T) {
	from, to := pair(t) // nothing listens at the sender's address
	for i := range uint64(20) {
		from.Post(func() { from.SendLazy(&wire.AskTip{Request: i}, receiver) })
		require.Equal(t, delivery{sender, &wire.AskTip{Request: i}}, <-to.inbox)
		from.send(&wire.Shards{Request: i})
		require.Equal(t, delivery{sender, &wire.Shards{Request: i}}, <-to.inbox)
		to.sendTo(sender, &wire.Tip{Request: i})
		require.Equal(t, delivery{receiver, &wire.Tip{Request: i}}, <-from.inbox)
	}
}

func TestBothEndsOfALinkLearnTheOthersZone(t *testing.T) {
	from, to := pair(t)
	zones := make(chan string, 1)
	from.Post(func() { zones <- from.ZoneOf(receiver) })
	require.Equal(t, "zone-1", <-zones)
	to.Post(func() { zones <- to.ZoneOf(sender) })
	require.Equal(t, "zone-0", <-zones)
}

// heard tells of each connection that it accepts.
type heard struct {
	net.Listener
	accepted chan<- bool
}

func (h heard) Accept() (net.Conn, error) {
	c, err := h.Listener.Accept()
	if err == nil {
		h.accepted <- true
	}
	return c, err
}

func TestAStorageNodeOpensBothLinksToItsZonesExecutorsBeforeAnyMessage(t *testing.T) {
	accepted := make(chan bool, 64)
	listener := heard{listen(t, "127.0.0.1:0"), accepted}
	network := sim.NewNetwork(sim.SmallShape, sim.Unique, func(g *wire.Genesis) { g.Chains[0].Executors[1].Address = listener.Addr().String() })
	open(t, network, sim.Key(network.Executors(1).Nodes[1]), listener)
	open(t, network, sim.Key(network.Storage().Nodes[1]), listen(t, "127.0.0.1:0"))
	require.Eventually(t, func() bool { return len(accepted) >= 2 }, patience, time.Millisecond)
}

func TestARefusedKeyPausesBetweenItsHandshakes(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	to := open(t, network, sim.Key(receiver), listener)
	began := time.Now()
	stranger := open(t, network, sig.GenerateKey(), listen(t, "127.0.0.1:0"))
	for range 300 {
		stranger.send(&wire.Hurry{})
		time.Sleep(time.Millisecond)
	}
	require.Eventually(t, func() bool { return stranger.hasDropped(t) }, patience, time.Millisecond)
	require.LessOrEqual(t, to.counted(t, "harborline_link_refused_total"), 1+10*time.Since(began).Seconds())
	stranger.Do(func() { assert.Zero(t, stranger.RoundTrip(receiver)) })
}

func TestNothingIsSaidToTheWrongPeer(t *testing.T) {
	other := sim.NewNetwork(sim.FullShape)
	for name, peer := range map[string]func(*wire.Network) (*wire.Network, *sig.Key){
		"an unlisted key": func(n *wire.Network) (*wire.Network, *sig.Key) { return n, sig.GenerateKey() },
		"another seat":    func(n *wire.Network) (*wire.Network, *sig.Key) { return n, sim.Key(n.Storage().Nodes[0]) },
		"another network": func(*wire.Network) (*wire.Network, *sig.Key) { return other, sim.Key(receiver) },
	} {
		listener := listen(t, "127.0.0.1:0")
		network := networkWithReceiverOn(listener)
		peerNetwork, peerKey := peer(network)
		open(t, peerNetwork, peerKey, listener)
		from := open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0"))
		from.send(&wire.Unfollow{})
		require.Eventually(t, func() bool { return from.hasDropped(t) }, patience, time.Millisecond, name)
	}
}

func TestNothingIsHeardFromAnUnlistedKey(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	to := open(t, network, sim.Key(receiver), listener)
	stranger := open(t, network, sig.GenerateKey(), listen(t, "127.0.0.1:0"))
	member := open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0"))
	for i := range uint64(100) {
		stranger.send(&wire.Unfollow{})
		member.send(&wire.AskTip{Request: i})
		require.Equal(t, delivery{sender, &wire.AskTip{Request: i}}, <-to.inbox)
	}
}

func TestAnExecutorIsNotHeardByThoseOfAnotherChain(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	network := sim.NewNetwork(sim.SmallShape, sim.Unique, func(g *wire.Genesis) {
		g.Chains[0].Executors[0].Address = listener.Addr().String()
	})
	own, foreign := network.Executors(1).Nodes, network.Executors(2).Nodes
	to := open(t, network, sim.Key(own[0]), listener)
	stranger := open(t, network, sim.Key(foreign[0]), listen(t, "127.0.0.1:0"))
	peer := open(t, network, sim.Key(own[1]), listen(t, "127.0.0.1:0"))
	for i := range uint64(100) {
		stranger.sendTo(own[0], &wire.Unfollow{})
		peer.sendTo(own[0], &wire.AskTip{Request: i})
		require.Equal(t, delivery{own[1], &wire.AskTip{Request: i}}, <-to.inbox)
	}
}

func TestLinksFollowTheRegistry(t *testing.T) {
	seat, successor := wire.NodeID{Role: wire.RoleExecutor, Chain: 1}, wire.GenerateNodeKey(false)
	listener, first, second := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	genesis := sim.NewNetwork(sim.SmallShape, sim.Unique, func(g *wire.Genesis) {
		g.Sequencers[1].Address, g.Chains[0].Executors[0].Address = listener.Addr().String(), first.Addr().String()
	})
	chain := *genesis.Chain(1)
	chain.Executors = slices.Clone(chain.Executors)
	chain.Executors[0] = wire.Member{Key: successor.Public(), Address: second.Addr().String()}
	amended := genesis.Amended(wire.Amendment{Slot: 1, Change: wire.Change{Revision: 1, Chain: chain}})
	to := open(t, genesis.Clone(), sim.Key(receiver), listener)
	old, next := open(t, genesis, sim.Key(seat), first), open(t, amended, successor, second)

	// Both holders of the seat keep sending, and only the one that is listed may be heard, in either direction.
	exchange := func(listed end, mark wire.Slot, strays int) {
		for heard, answered := 0, false; heard < 5 || !answered; {
			old.send(&wire.AskSlice{Slot: 1})
			next.send(&wire.AskSlice{Slot: 2})
			to.sendTo(seat, &wire.AskSlice{Slot: mark})
			select {
			case d := <-to.inbox:
				if d.message.(*wire.AskSlice).Slot == mark {
					heard++
				} else {
					strays--
					require.GreaterOrEqual(t, strays, 0)
				}
			case <-listed.inbox:
				answered = true
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	exchange(old, 1, 0)
	to.Do(func() {
		to.Network.Adopt(amended)
		for len(to.inbox) > 0 {
			<-to.inbox
		}
	})
	exchange(next, 2, 0)
}
