package transport

import (
	"bytes"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// These tests run the turns of both ends themselves, on real sockets, and make up what TCP says of the path.

type testEnd struct {
	*Transport
	events chan func()
	inbox  []wire.Message
}

func (e *testEnd) Receive(_ wire.NodeID, m wire.Message)  { e.inbox = append(e.inbox, m) }
func (e *testEnd) Post(event func())                      { e.events <- event }
func (*testEnd) Wake()                                    {}
func (*testEnd) Teach(*wire.Network)                      {}
func (*testEnd) Respond(wire.Message, func(wire.Message)) {}

type testPath struct {
	t        *testing.T
	from, to *testEnd
	link     *link
	state    socketState
	now      time.Time
}

func newTestPath(t *testing.T, roundTrip time.Duration, edits ...func(*wire.Genesis)) *testPath {
	p := &testPath{t: t, state: socketState{roundTrip: roundTrip, window: 20_000, room: 20_000}, now: time.Now()}
	var listeners [2]net.Listener
	network := sim.NewNetwork(sim.SmallShape, sim.Unique, func(g *wire.Genesis) {
		for i := range listeners {
			var err error
			listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			g.Storage[i].Address = listeners[i].Addr().String()
		}
		for _, edit := range edits {
			edit(g)
		}
	})
	open := func(index int) *testEnd {
		e, self := &testEnd{events: make(chan func(), 1024)}, network.Storage().Nodes[index]
		var err error
		e.Transport, err = New(Config{
			Network: network, Self: self, Key: sim.Key(self), Listener: listeners[index],
			Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		}, e)
		require.NoError(t, err)
		e.reader.poller.start(e.Wake)
		go e.accept()
		t.Cleanup(func() {
			require.NoError(t, e.Close())
			require.Empty(t, slices.DeleteFunc(e.reader.conns, func(c *conn) bool { return c == nil }))
		})
		return e
	}
	p.from, p.to = open(0), open(1)
	p.from.inspect = func(fd int) socketState {
		state := p.state
		if p.from.reader.conns[fd].extra {
			state.resent = 0
		}
		return state
	}
	p.to.inspect = func(int) socketState { return socketState{} }
	p.link = p.from.link(p.to.Self, Prompt)
	p.exchange(&wire.Hurry{})
	return p
}

func (p *testPath) runUntil(done func() bool) {
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		require.Less(p.t, time.Since(began), 30*time.Second)
		p.now = p.now.Add(dealEvery / 16)
		for _, e := range []*testEnd{p.from, p.to} {
			for len(e.events) > 0 {
				(<-e.events)()
			}
			e.Poll(p.now)
			e.Flush(p.now, false)
		}
	}
}

// exchange sends messages once it is time for a check, and returns what arrives.
func (p *testPath) exchange(messages ...wire.Message) []wire.Message {
	p.now, p.to.inbox = time.Now().Add(max(time.Until(p.now), 0)+checkEvery), nil
	for _, m := range messages {
		p.from.Send(Prompt, m, p.to.Self)
	}
	p.runUntil(func() bool { return len(p.to.inbox) >= len(messages) })
	return p.to.inbox
}

func (p *testPath) stripe() {
	p.state.resent++
	p.exchange(&wire.Hurry{})
	p.runUntil(func() bool { return len(p.link.striping.extras) >= leastExtras && len(p.inbound()) >= leastExtras })
}

func (p *testPath) striped() bool { return p.link.striping != nil && p.link.striping.lossy }

func (p *testPath) stripedLinks() float64 {
	families, err := p.from.Metrics.(*prometheus.Registry).Gather()
	require.NoError(p.t, err)
	for _, family := range families {
		if family.GetName() == "harborline_link_striped" {
			return family.Metric[0].Gauge.GetValue()
		}
	}
	return -1
}

func (p *testPath) inbound() []*conn { return p.to.link(p.from.Self, Prompt).inbound }

func TestOnlyAFarLinkThatLosesPacketsIsStriped(t *testing.T) {
	near, far := newTestPath(t, time.Millisecond), newTestPath(t, 80*time.Millisecond)
	near.state.resent++
	for _, p := range []*testPath{near, far} {
		p.exchange(&wire.Hurry{})
		require.False(t, p.striped())
	}
	far.stripe()
	far.now = far.now.Add(2 * lossMemory)
	far.exchange(&wire.Hurry{})
	require.False(t, far.striped())
	far.runUntil(func() bool { return len(far.inbound()) == 0 })
}

func TestALinkThatTurnsOutToBeNearGoesBackToOneConnection(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		p := newTestPath(t, 2*farRoundTrip) // as when its first packets meet a busy machine
		if lossy {
			p.stripe()
		} else {
			p.link.striping.dial(leastExtras)
			p.runUntil(func() bool { return len(p.link.striping.extras) == leastExtras && len(p.inbound()) == leastExtras })
		}
		p.state.roundTrip = time.Millisecond
		require.Equal(t, []wire.Message{&wire.Unfollow{}}, p.exchange(&wire.Unfollow{}))
		require.Nil(t, p.link.striping)
		require.Zero(t, p.stripedLinks())
		p.runUntil(func() bool { return len(p.inbound()) == 0 })
	}
}

func TestABusyFarLinkHasItsConnectionsBeforeTheFirstLoss(t *testing.T) {
	p := newTestPath(t, 80*time.Millisecond)
	p.state.room = 2 << 20
	p.runUntil(func() bool {
		p.exchange(&wire.Push{Section: make([]byte, 1<<20)})
		return len(p.link.striping.extras) == maxIdleExtras
	})
	for _, c := range p.link.striping.extras {
		require.Zero(t, c.sent)
	}
}

func TestWhatAFarLinksWindowHasNoRoomForTakesItsOtherConnections(t *testing.T) {
	p := newTestPath(t, 80*time.Millisecond)
	p.link.striping.dial(4)
	p.runUntil(func() bool { return len(p.link.striping.extras) == 4 && len(p.inbound()) == 4 })
	extras := slices.Clone(p.link.striping.extras)
	used := func() (n int) {
		for _, c := range extras {
			if c.sent > 0 {
				n++
			}
		}
		return n
	}
	section := func(size int) wire.Message { return &wire.Push{Section: bytes.Repeat([]byte{byte(size)}, size)} }

	fitting := []wire.Message{&wire.AskTip{Request: 1}, section(15_000), &wire.AskTip{Request: 2}}
	require.Equal(t, fitting, p.exchange(fitting...))
	require.Zero(t, used())

	large := []wire.Message{&wire.AskTip{Request: 3}, section(40_000), section(15_001), &wire.AskTip{Request: 4}}
	require.ElementsMatch(t, large, p.exchange(large...))
	require.Equal(t, 2, used())

	p.state.room = 0 // nothing waits for room, or is dropped, on a path that loses nothing
	require.ElementsMatch(t, large, p.exchange(large...))
	require.False(t, p.striped())
}

func TestAStripedLinkDeliversEachMessageOnce(t *testing.T) {
	p := newTestPath(t, 80*time.Millisecond)
	p.stripe()
	var small, large []wire.Message
	for i := range 20 {
		small = append(small, &wire.AskTip{Request: uint64(i)})
		large = append(large, &wire.Push{Section: bytes.Repeat([]byte{byte(i)}, 50_000)})
	}
	require.Equal(t, small, p.exchange(small...))
	require.ElementsMatch(t, large, p.exchange(large...))
	p.link.drop(p.link.striping.extras[0])
	require.Equal(t, small, p.exchange(small...))
}

func TestAFullLinkAddsConnectionsUpToItsLimitAndDropsWhatIsStale(t *testing.T) {
	p := newTestPath(t, 80*time.Millisecond)
	p.stripe()
	p.state.room = 0
	p.runUntil(func() bool {
		p.now = p.now.Add(50 * time.Millisecond)
		p.from.Send(Prompt, &wire.Push{Section: make([]byte, 10_000)}, p.to.Self)
		return len(p.link.striping.extras) == maxExtras && len(p.inbound()) == maxExtras
	})
	require.False(t, p.from.PollBy(p.now).IsZero())
	p.from.Flush(p.now, false)
	p.now = p.now.Add(10 * time.Second)
	p.from.Flush(p.now, false)
	require.Zero(t, p.link.striping.sender.Queued())
	p.state.room = 20_000
	require.Equal(t, []wire.Message{&wire.Unfollow{}}, p.exchange(&wire.Unfollow{}))
	require.Len(t, p.link.striping.extras, maxExtras)
}

func TestNoConnectionsAreAddedToAPathWithAQueue(t *testing.T) {
	p := newTestPath(t, 80*time.Millisecond)
	p.state.resent, p.state.queueing = 1, 2*mostQueueing
	p.exchange(&wire.Hurry{})
	require.Zero(t, p.link.striping.dialling+len(p.link.striping.extras))
}

func TestAVanishedPeerIsRedialled(t *testing.T) {
	for _, striped := range []bool{false, true} {
		p := newTestPath(t, 80*time.Millisecond)
		old := []*conn{p.link.newest}
		if striped {
			p.stripe()
			old = append(old, p.link.striping.extras...)
		}
		p.from.inspect = func(fd int) socketState {
			return socketState{vanished: slices.ContainsFunc(old, func(c *conn) bool { return !c.closed && c.fd == fd })}
		}
		require.Equal(t, []wire.Message{&wire.Unfollow{}}, p.exchange(&wire.Unfollow{}))
		require.Zero(t, p.stripedLinks())
		for _, c := range old {
			require.True(t, c.closed)
		}
	}
}
