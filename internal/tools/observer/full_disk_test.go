package observer

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/observer/changelog"
)

// A node waits for room. The desk stops at any write of its changes that fails, though a feed can start again without them.
func TestAFullDiskDoesNotStopAnObserver(t *testing.T) {
	const full = "/dev/full" // which answers each write as a full disk does
	if _, err := os.Stat(full); err != nil {
		t.Skip("this system has no " + full)
	}
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	h, err := host.StartAlone(transport.Config{Log: log, Metrics: prometheus.NewRegistry()}, t.TempDir(),
		func(node.Config) (node.Core, error) { return sim.Receiver(func(wire.NodeID, wire.Message) {}), nil })
	require.NoError(t, err)
	d := &desk{subject: &subject{log: log}, host: h, changes: changelog.Open(dir, 1)} // so each slot begins a file
	defer d.changes.Close()

	h.Do(func() { d.Installed(history.Mark{SlotRoot: wire.SlotRoot{Slot: 1}}) })
	require.NoError(t, os.Symlink(full, filepath.Join(dir, fmt.Sprintf("%020d", 2))))
	for slot := wire.Slot(2); slot <= 4; slot++ {
		s := new(run.Slot)
		s.Record = &history.Record{SlotRoot: wire.SlotRoot{Slot: slot}}
		h.Do(func() { d.Changed(s) })
	}

	ended, end := context.WithCancel(t.Context())
	end()
	broken := h.Wait(ended)
	if broken != nil {
		require.ErrorIs(t, broken, syscall.ENOSPC)
		require.NoError(t, h.Close())
	}
	knownbug.Shows(t, broken)
}
