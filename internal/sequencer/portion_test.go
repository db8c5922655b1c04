package sequencer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
)

func TestASequencerCatchesUpOverASlowLine(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	victim := c.sequencers[0]
	before := victim.Received
	c.Run(time.Second)
	needed := victim.Received - before // each second, to keep up
	victim.Kill()
	c.Run(20 * time.Second)
	victim.Bandwidth = 3 * needed / 2
	c.start(victim)
	c.await(8*time.Second, "it to catch up", victim.Core.Ready)
	c.sequencers[1].Kill()
	c.awaitProgress(3 * time.Second)
}

func TestRepairsWaitForADiskThatStalls(t *testing.T) {
	t.Parallel()
	const pages = 30
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.await(2*time.Minute, "the pages", func() bool { return c.gateway.follower.Head() > pages*64 })
	c.gateway.sending = false
	victim := c.sequencers[0]
	victim.Kill()
	for _, path := range victim.Disk.Files() {
		if data := victim.Disk.ReadFile(path); strings.Contains(path, "slots") && strings.HasSuffix(path, ".log") {
			clear(data[4096 : len(strings.TrimRight(string(data), "\x00"))*9/10])
			victim.Disk.WriteFile(path, data)
		}
	}
	var disk heldWrites
	stalling := c.Add(victim.ID, func(cfg node.Config) (node.Core, error) {
		disk.Env, cfg.Env = cfg.Env, &disk
		return sequencer.Start(cfg)
	})
	stalling.Disk, stalling.DiskFault, c.sequencers[0] = victim.Disk, disk.note, stalling
	c.start(stalling)
	c.awaitReady()
	disk.holding = true
	c.gateway.cfg.Send(&wire.AskSlice{Slot: 100}, victim.ID)
	c.Run(3 * time.Second)
	require.InDelta(t, 14, c.metric(stalling, "repaired_pages_total"), 2, "16 pages may wait, and a few are new")
	stalling.Do(disk.release)
	c.await(10*time.Second, "the repairs", func() bool { return c.metric(stalling, "repaired_pages_total") > 20 })
}

// heldWrites is an Env in which a write of slots does not end while it is holding.
type heldWrites struct {
	node.Env
	holding, wrote bool
	held           []func()
}

func (h *heldWrites) note(op errorfs.Op) error {
	h.wrote = h.wrote || (op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "slots"))
	return nil
}

func (h *heldWrites) LongWork(work, done func()) { h.Work(work, done) }

func (h *heldWrites) Work(work, done func()) {
	var wrote bool
	h.Env.Work(func() {
		h.wrote = false
		work()
		wrote = h.wrote
	}, func() {
		if wrote && h.holding {
			h.held = append(h.held, done)
		} else {
			done()
		}
	})
}

func (h *heldWrites) release() {
	h.holding = false
	for _, done := range h.held {
		done()
	}
}

func TestAFarSequencerFetchesMoreThanAPageInEachRoundTrip(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4, func(g *wire.Genesis) { g.Params = g.Params.WithInterval(3000) })
	c.gateway.sending = true
	far := c.sequencers[0]
	far.Kill()
	c.await(time.Minute, "a long log", func() bool { return c.gateway.follower.Head() > 24*64 })
	const trip = 240 * ms
	c.Apart = func(a, b wire.NodeID) time.Duration {
		if a == far.ID || b == far.ID {
			return trip / 2
		}
		return 0
	}
	missed := c.metric(c.sequencers[1], "slot")
	c.start(far)
	c.await(time.Minute, "the first pages", func() bool { return c.Elapsed()%(10*ms) < ms && c.metric(far, "slot") >= 128 })
	pages := time.Duration(missed-c.metric(far, "slot")) / 64
	require.Greater(t, pages, time.Duration(8))
	c.Run(pages * trip / 2)
	require.GreaterOrEqual(t, c.metric(far, "slot"), missed)
	c.await(20*time.Second, "it to catch up", far.Core.Ready)
}
