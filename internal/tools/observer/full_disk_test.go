package observer

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/observer/changelog"
)

func TestAFullDiskDoesNotStopAnObserver(t *testing.T) {
	const full = "/dev/full" // which answers each write as a full disk does
	if _, err := os.Stat(full); err != nil {
		t.Skip("this system has no " + full)
	}
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	h, err := host.StartAlone(transport.Config{Log: log, Metrics: prometheus.NewRegistry()}, t.TempDir(),
		func(node.Config) (node.Core, error) { return sim.Receiver(func(wire.NodeID, wire.Message) {}), nil })
	require.NoError(t, err)
	held := make(chan bool, 2)
	d := &desk{
		subject: &subject{log: log}, host: h, holdLog: func(is bool) { held <- is }, lag: prometheus.NewGauge(prometheus.GaugeOpts{}),
		changes: changelog.Open(dir, 700), // so each file has one slot
	}
	rootOf := func(slot wire.Slot) wire.SlotRoot { return wire.SlotRoot{Slot: slot, Root: [32]byte{byte(slot)}} }
	defer d.changes.Close()

	h.Do(func() { d.Installed(history.Mark{SlotRoot: rootOf(1)}) })
	require.NoError(t, os.Symlink(full, filepath.Join(dir, fmt.Sprintf("%020d", 2))))
	h.Do(func() { // in one event, so that no retry comes between
		for slot := wire.Slot(2); slot <= 4; slot++ {
			s := new(run.Slot)
			s.Record, s.Changes = &history.Record{SlotRoot: rootOf(slot)}, []byte{byte(slot)}
			d.Changed(s)
			s.Changes[0] = 0 // the core uses its buffers again
		}
		p := new(wire.ProvenSlice)
		p.Header.Slot = 4
		d.Reached(p, rootOf(4))
		assert.Equal(t, errNoRoom, d.behind())
		assert.Nil(t, d.head.Load())
	})
	require.True(t, <-held)
	require.False(t, <-held, "the failed try has removed the link, which is room")
	h.Do(func() { assert.Equal(t, rootOf(4), d.head.Load().root) })
	reader, err := d.changes.After(rootOf(1))
	require.NoError(t, err)
	for slot := wire.Slot(2); slot <= 4; slot++ {
		record, err := reader.Next()
		require.NoError(t, err)
		require.Equal(t, &changelog.Record{SlotRoot: rootOf(slot), Changes: []byte{byte(slot)}}, record)
	}
	require.NoError(t, h.Close())
}
