//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// warmUp is how long messages are sent before they are timed, and how long the last ones are waited for.
const warmUp = 4 * time.Second

var (
	sender   = wire.NodeID{Role: wire.RoleSequencer, Index: 0}
	receiver = wire.NodeID{Role: wire.RoleSequencer, Index: 1}
)

// load is the traffic of one link. A timed message starts with the time at which it was sent.
type load struct {
	bytes        int
	every, lasts time.Duration
	data         bool
}

func start(self wire.NodeID, core sim.Receiver) (*host.Host, error) {
	network := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
		for i := range g.Sequencers {
			g.Sequencers[i].Address = fmt.Sprintf("192.0.2.%d:24000", i+1)
		}
	})
	listener, err := net.Listen("tcp", network.Member(self).Address)
	if err != nil {
		return nil, err
	}
	return host.Start(transport.Config{
		Network: network, Self: self, Key: sim.Key(self), Listener: listener, Log: slog.Default(),
		Metrics: prometheus.NewRegistry(),
	}, os.TempDir(), func(node.Config) (node.Core, error) { return core, nil })
}

func (l load) send() error {
	h, err := start(sender, func(wire.NodeID, wire.Message) {})
	if err != nil {
		return err
	}
	began := time.Now()
	for at := -warmUp; at < l.lasts; at += l.every {
		time.Sleep(time.Until(began.Add(warmUp + at)))
		body := make([]byte, max(l.bytes, 8))
		if at >= 0 {
			binary.BigEndian.PutUint64(body, uint64(time.Now().UnixNano()))
		}
		h.Do(func() { h.Send(l.message(body), receiver) })
	}
	time.Sleep(warmUp / 2)
	return nil
}

func (l load) message(body []byte) wire.Message {
	if l.data {
		return &wire.Push{Section: body}
	}
	m := new(wire.Results)
	for part := range slices.Chunk(body, 1000) {
		m.Provisional = append(m.Provisional, wire.Provisional{Result: part})
	}
	return m
}

// receive prints the messages' delays. One that has not come counts as infinite.
func (l load) receive() error {
	var delays []float64
	h, err := start(receiver, func(_ wire.NodeID, m wire.Message) {
		var body []byte
		switch m := m.(type) {
		case *wire.Results:
			body = m.Provisional[0].Result
		case *wire.Push:
			body = m.Section
		}
		if sent := binary.BigEndian.Uint64(body); sent != 0 {
			delays = append(delays, float64(time.Now().UnixNano()-int64(sent))/1e6)
		}
	})
	if err != nil {
		return err
	}
	time.Sleep(warmUp + l.lasts + warmUp/2)
	h.Do(func() {
		sent, came := int((l.lasts+l.every-1)/l.every), len(delays)
		slices.Sort(delays)
		for len(delays) < sent {
			delays = append(delays, math.Inf(1))
		}
		at := func(part float64) float64 { return delays[int(part*float64(len(delays)-1))] }
		fmt.Printf("%d of %d came; ms: median %.0f, p90 %.0f, p99 %.0f, slowest that came %.0f\n",
			came, sent, at(.5), at(.9), at(.99), delays[max(came-1, 0)])
	})
	return nil
}
