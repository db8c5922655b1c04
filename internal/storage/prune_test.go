package storage

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestPruningKeepsTheShardsOfSlotsThatARecoveryHasGivenUp(t *testing.T) {
	r, all := newArchivingRig(t)
	n, slots, lastFull, sent := r.nodes[0], len(r.slots), r.lastFull, len(r.sent)
	r.load(2 * time.Second)
	r.Run(flushEvery + 2*time.Second)
	files := maps.Clone(all[0].Files)
	r.slots, r.lastFull, r.sent, r.feeds = r.slots[:slots], lastFull, r.sent[:sent], map[wire.NodeID]*feed{}
	r.recover()
	r.Run(20 * time.Second)
	r.awaitReady(10*time.Second, 0)

	n.Kill()
	require.NoError(t, n.Disk.FS.MkdirAll(sim.Dir+"/"+indexName, 0o700)) // which a simulated index has no need of
	found, err := Prune(n.Stopped(), 0, true)
	require.NoError(t, err)
	require.Zero(t, found.Covered, "there is no pack")
	require.Subset(t, all[0].Files, files)
}
