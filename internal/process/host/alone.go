package host

import (
	"context"
	"runtime/metrics"
	"time"

	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
)

// links is what a host uses of a transport.Transport.
type links interface {
	Start()
	Send(transport.Class, wire.Message, ...wire.NodeID)
	SendEncoded(transport.Class, wire.ChainID, []byte, ...wire.NodeID)
	Poll(now time.Time)
	PollBy(now time.Time) time.Time
	Flush(now time.Time, moreToDo bool)
	Connected() bool
	Outdated(wire.NodeID) bool
	RoundTrip(wire.NodeID) time.Duration
	Congested(wire.NodeID, time.Time) bool
	ZoneOf(wire.NodeID) string
	Close() error
}

// StartAlone is Start for a core that has no key, and so no links. All that it sends through the host is lost.
func StartAlone(cfg transport.Config, dir string, start node.Start) (*Host, error) {
	if err := system.CheckNodes(); err != nil {
		return nil, err
	}
	return startWith(cfg, dir, start, func(*Host) (links, error) { return noLinks{}, nil })
}

type noLinks struct{}

func (noLinks) Start()                                                            {}
func (noLinks) Send(transport.Class, wire.Message, ...wire.NodeID)                {}
func (noLinks) SendEncoded(transport.Class, wire.ChainID, []byte, ...wire.NodeID) {}
func (noLinks) Poll(time.Time)                                                    {}
func (noLinks) PollBy(time.Time) time.Time                                        { return time.Time{} }
func (noLinks) Flush(time.Time, bool)                                             {}
func (noLinks) Connected() bool                                                   { return true }
func (noLinks) Outdated(wire.NodeID) bool                                         { return false }
func (noLinks) RoundTrip(wire.NodeID) time.Duration                               { return 0 }
func (noLinks) Congested(wire.NodeID, time.Time) bool                             { return false }
func (noLinks) ZoneOf(wire.NodeID) string                                         { return "" }
func (noLinks) Close() error                                                      { return nil }

// KeepWithinMemory is the part of Govern that holds the collector to the process's memory. It returns when ctx ends.
func KeepWithinMemory(ctx context.Context) {
	g, live := newMemoryGovernor(), []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for tick := time.Tick(gcEvery); ctx.Err() == nil; <-tick {
		metrics.Read(live)
		g.adjust(time.Now(), int64(live[0].Value.Uint64()))
	}
}
