package host

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

type idleCore struct{}

func (idleCore) Receive(wire.NodeID, wire.Message) {}
func (idleCore) EndTurn() time.Time                { return time.Time{} }
func (idleCore) Ready() bool                       { return true }
func (idleCore) Close() error                      { return nil }

func start(t *testing.T, first func(node.Config)) *Host {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	self := wire.NodeID{Role: wire.RoleGateway}
	h, err := Start(transport.Config{
		Network: sim.NewNetwork(sim.SmallShape), Self: self, Key: sim.Key(self), Listener: listener,
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}, t.TempDir(), func(cfg node.Config) (node.Core, error) {
		first(cfg)
		return idleCore{}, nil
	})
	require.NoError(t, err)
	return h
}

func TestTimersRunInOrderNeverEarlyAndNotOnceCancelled(t *testing.T) {
	var ran []int
	h := start(t, func(cfg node.Config) {
		cfg.After(time.Hour, func() { ran = append(ran, -1) })
		after := func(ms int, then func()) node.Timer {
			due := cfg.Now().Add(time.Duration(ms) * time.Millisecond)
			return cfg.After(time.Duration(ms)*time.Millisecond, func() {
				if !cfg.Now().Before(due) {
					ran = append(ran, ms)
				}
				then()
			})
		}
		var cancelled node.Timer
		after(0, func() { cancelled.Cancel() })
		cancelled = after(1, func() {})
		after(5, func() { cancelled.Cancel(); after(20, func() { cfg.Stop(nil) }) })
	})
	require.NoError(t, h.Wait(t.Context()))
	require.Equal(t, []int{0, 5, 20}, ran)
}

// turnCounter notes how many events each of its turns had.
type turnCounter struct {
	idleCore
	events   int
	turns    []int
	deadline time.Time
	ended    func()
}

func (c *turnCounter) EndTurn() time.Time {
	if c.events > 0 {
		c.turns, c.events = append(c.turns, c.events), 0
	}
	if timing.Due(c.deadline, time.Now()) {
		c.ended()
	}
	return c.deadline
}

func TestEventsThatAreReadyShareATurnAndADeadlineBringsAnother(t *testing.T) {
	h, core := start(t, func(node.Config) {}), new(turnCounter)
	h.Do(func() {
		h.core, core.ended, core.deadline = core, func() { h.Stop(nil) }, time.Now().Add(time.Hour)
		core.events++
		for range 3 {
			h.Compute(time.Microsecond, func() {}, func() {
				core.events++
				core.deadline = time.Now().Add(time.Millisecond).Round(0) // by the wall clock
			})
		}
	})
	require.NoError(t, h.Wait(t.Context()))
	require.Equal(t, []int{1, 3}, core.turns)
}

func TestTheGovernorDoesNotTakeAnEarlierSettingForTheLimit(t *testing.T) {
	runtime.SetDefaultGOMAXPROCS()
	limit := runtime.GOMAXPROCS(1) // as an earlier host of the process may leave it
	t.Cleanup(runtime.SetDefaultGOMAXPROCS)
	busy := procsGovernor{cores: peakRate{at: time.Now(), peak: 1e6}}
	busy.adjust(0, 0)
	require.Eventually(t, func() bool { return !busy.changing.Load() }, time.Minute, time.Millisecond)
	require.Equal(t, limit, runtime.GOMAXPROCS(0))
}

func TestAnEventThatSchedulesItselfLetsOthersIn(t *testing.T) {
	rounds, spun := 0, make(chan struct{})
	h := start(t, func(cfg node.Config) {
		node.Every(cfg, 0, func() {
			if rounds++; rounds == 10_000 {
				close(spun)
			}
		})
	})
	<-spun
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, h.Wait(ctx))
	stoppedAt := rounds
	h.Do(func() { rounds++ })
	require.Equal(t, stoppedAt, rounds, "a stopped host runs nothing")
}

type closingCore struct {
	idleCore
	close func()
}

func (c closingCore) Close() error {
	c.close()
	return nil
}

func TestACoreThatHasStoppedIsClosedOnceAndAfterItsWork(t *testing.T) {
	var steps []string
	h, stopped := start(t, func(node.Config) {}), make(chan struct{})
	h.Do(func() {
		h.core = closingCore{close: func() { steps = append(steps, "close") }}
		h.Work(func() {
			<-stopped
			steps = append(steps, "work")
		}, func() {})
		h.Stop(new(wire.RedoError))
	})
	require.ErrorAs(t, h.Wait(t.Context()), new(*wire.RedoError))
	close(stopped)
	require.NoError(t, h.Close())
	require.NoError(t, h.Close())
	require.Equal(t, []string{"work", "close"}, steps)
}
