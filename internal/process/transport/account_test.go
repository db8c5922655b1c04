package transport_test

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var executor = wire.NodeID{Role: wire.RoleExecutor, Chain: 1}

// answerer deals with numbered requests, and tells the most that one turn brought once it has had all in order.
type answerer struct {
	sim.Receiver
	answer             func(from wire.NodeID)
	next, all          uint64
	inTurn, mostInTurn int
	done               chan int
}

func (a *answerer) Receive(from wire.NodeID, m wire.Message) {
	if m.(*wire.AskTip).Request == a.next {
		a.next++
	}
	a.inTurn++
	a.answer(from)
}

func (a *answerer) EndTurn() time.Time {
	if a.mostInTurn = max(a.mostInTurn, a.inTurn); a.inTurn > 0 && a.next == a.all {
		a.done <- a.mostInTurn
	}
	a.inTurn = 0
	return time.Time{}
}

// flood has a peer send so many requests at once, and returns the most that one turn handled, and how often the peer
// was held back.
func flood(t *testing.T, peer wire.NodeID, requests uint64, answer func(node.Env, wire.NodeID)) (most int, heldBack float64) {
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	from := open(t, network, sim.Key(peer), listen(t, "127.0.0.1:0"))
	core, metrics := &answerer{all: requests, done: make(chan int, 1)}, prometheus.NewRegistry()
	to, err := host.Start(transport.Config{
		Network: network, Self: receiver, Key: sim.Key(receiver), Listener: listener,
		Log: slog.New(slog.DiscardHandler), Metrics: metrics,
	}, t.TempDir(), func(cfg node.Config) (node.Core, error) {
		core.answer = func(from wire.NodeID) { answer(cfg.Env, from) }
		return core, nil
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, to.Wait(t.Context())) })
	from.Post(func() {
		for i := range requests {
			from.Send(&wire.AskTip{Request: i}, receiver)
		}
	})
	most = <-core.done
	return most, end{metrics: metrics}.counted(t, "harborline_link_held_back_total")
}

func TestSlowRequestsTakeOnlyAShareOfEachTurn(t *testing.T) {
	for _, peer := range []wire.NodeID{sender, executor} {
		most, _ := flood(t, peer, 50, func(node.Env, wire.NodeID) { time.Sleep(time.Millisecond) })
		require.LessOrEqual(t, most, 4, "two fill a share, and the turn that adopts the connection has two shares")
	}
}

func TestAPeerIsHeldBackForLargeAnswersAndLosesNoRequest(t *testing.T) {
	answer := &wire.Push{Section: make([]byte, wire.MaxBatchBytes)}
	_, heldBack := flood(t, sender, 2, func(env node.Env, from wire.NodeID) {
		for range 9 { // its credit covers eight
			env.Send(answer, from)
		}
	})
	require.Positive(t, heldBack)
}

func TestAnExecutorMaySendASequencerItsLargestReportAndNothingLarger(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	from, to := open(t, network, sim.Key(executor), listen(t, "127.0.0.1:0")), open(t, network, sim.Key(receiver), listener)
	largest := &wire.ReportShare{Report: wire.Report{Verdicts: slices.Repeat([]wire.Verdict{{
		Place: wire.Place{Slot: 1 << 63, Batch: wire.MaxBlockBatches}, Chains: slices.Repeat([]wire.ChainID{wire.MaxChains}, wire.MaxLegs),
		Reason: wire.Reason{
			Cause: wire.Failed, Name: strings.Repeat("n", wire.MaxNameBytes), Detail: strings.Repeat("d", wire.MaxDetailBytes),
		},
	}}, wire.MaxVerdicts)}}
	from.send(largest)
	require.IsType(t, largest, (<-to.inbox).message)

	from.send(&wire.Push{Section: make([]byte, wire.MaxBatchBytes)})
	require.Eventually(t, func() bool {
		from.send(&wire.Hurry{})
		return len(to.inbox) > 0
	}, patience, 10*time.Millisecond)
	require.IsType(t, &wire.Hurry{}, (<-to.inbox).message)
}

// counting counts the bytes that come back over a connection.
type counting struct {
	net.Conn
	read int
}

func (c *counting) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}

func TestAStrangersLongHandshakeIsNotRead(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	open(t, networkWithReceiverOn(listener), sim.Key(receiver), listener)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	counted := &counting{Conn: socket}
	_, err = io.ReadAll(tls.Client(counted, &tls.Config{
		ServerName: "node", NextProtos: slices.Repeat([]string{strings.Repeat("p", 200)}, 100),
	}))
	require.Error(t, err)
	require.Zero(t, counted.read, "it was not worth an answer, not even an alert")
}

func TestSilentStrangersCannotUseUpTheFiles(t *testing.T) {
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: usual.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
	listener := listen(t, "127.0.0.1:0")
	open(t, networkWithReceiverOn(listener), sim.Key(receiver), listener)
	var strangers []net.Conn
	for range 128 {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(9*time.Second))) // before its handshake times out
		strangers = append(strangers, socket)
	}
	_, err := strangers[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
