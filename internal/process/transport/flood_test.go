package transport_test

import (
	"log/slog"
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

// slowReader takes its time over each push, so that its socket fills up again.
type slowReader struct {
	sim.Receiver
	inTurn, most, left int // bytes
	done               chan int
}

func (s *slowReader) Receive(_ wire.NodeID, m wire.Message) {
	time.Sleep(time.Millisecond)
	s.inTurn += len(m.(*wire.Push).Section)
}

func (s *slowReader) EndTurn() time.Time {
	s.most, s.left = max(s.most, s.inTurn), s.left-s.inTurn
	if s.inTurn > 0 && s.left == 0 {
		s.done <- s.most
	}
	s.inTurn = 0
	return time.Time{}
}

func TestAPeerThatFloodsGetsOneReadInATurn(t *testing.T) {
	const pushBytes, pushes, readBytes = 64 << 10, 500, 1 << 20
	listener := listen(t, "127.0.0.1:0")
	network := networkWithReceiverOn(listener)
	from := open(t, network, sim.Key(sender), listen(t, "127.0.0.1:0"))
	reader := &slowReader{left: pushes * pushBytes, done: make(chan int, 1)}
	to, err := host.Start(transport.Config{
		Network: network, Self: receiver, Key: sim.Key(receiver), Listener: listener,
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}, t.TempDir(), func(node.Config) (node.Core, error) { return reader, nil })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, to.Wait(t.Context())) })

	for range pushes {
		from.send(&wire.Push{Section: make([]byte, pushBytes)})
	}
	require.LessOrEqual(t, <-reader.done, readBytes+2*pushBytes)
}
