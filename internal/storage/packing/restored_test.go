package packing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// The restored log may end with blocks that are not final, and that the lost log went on to pack.
func TestARecoveryCanReadAPackOfSlotsPastTheRestoredLog(t *testing.T) {
	r := newRig(t, 4)
	backups := map[*sim.Node]*sim.Disk{}
	for _, n := range r.nodes {
		backups[n] = n.Backup()
	}
	r.Run(time.Second)
	r.release(1, 100_000)
	b := r.batches[0]
	for _, id := range r.Network.Sequencers().Nodes {
		r.Node(id).Kill()
	}
	for _, n := range r.nodes {
		n.Rewind(backups[n])
		require.NoError(t, n.Start())
	}
	r.Run(10 * time.Second)

	n, roots := r.nodes[0], []sig.Hash{b.root}
	require.Equal(t, &wire.Unheld{Roots: roots}, r.ask(n, &wire.AskUnheld{Slot: b.slot, Roots: roots}))
	read := r.ask(n, &wire.AskShards{Sections: []wire.SectionName{{Slot: b.slot, Batch: b.root, Chain: 1}}}).(*wire.Shards)
	require.Equal(t, wire.StoragePacked, read.Answers[0].Cause)
}
