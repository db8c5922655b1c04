package storage

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/sim"
)

// archiveFirst gives only the first node an archive, and has its first batches moved there.
func (r *rig) archiveFirst() *sim.Archive {
	archive := sim.NewArchive()
	r.nodes[0].Kill()
	r.nodes[0].Archiving, r.nodes[0].Tight = behind(archive), true
	require.NoError(r.t, r.nodes[0].Start())
	r.load(time.Second)
	r.Run(flushEvery + 2*time.Second)
	return archive
}

func TestAnUnreadableFileDoesNotHoldUpASweep(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	archive := r.archiveFirst()
	names, pass := slices.Sorted(maps.Keys(archive.Files)), new(sweepPass)
	require.NoError(t, pass.list(r.core(0).index))
	// No probe comes to this byte, and the sweep does.
	read := pass.left[1]
	archive.BadByte = map[string]int{names[1]: int(read.At.Next(read.bytes()-1) - read.At.Segment().Start())}
	delete(archive.Files, names[0])
	require.True(t, r.RunUntil(11*time.Second, func() bool { return !r.core(0).Ready() }))
	r.awaitReady(25*time.Second, 0)
	r.readBack(0, 1, 2, 3)
}

func TestASweepTakesNoRewrittenSegmentForLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.send(r.seal(100))
	r.send(r.seal(4*minWasteBytes), 0) // never ordered
	r.Run(1500 * time.Millisecond)
	n, pass := r.core(0), new(sweepPass)
	require.NoError(t, pass.list(n.index))
	require.Len(t, pass.left, 1)
	require.True(t, r.RunUntil(30*time.Second, func() bool {
		return !slices.Contains(n.log.Segments(), pass.left[0].At.Segment())
	}))
	require.NoError(t, pass.step(n.index, n.finds))
	require.Empty(t, pass.failed)
}

func TestARunOfUnreadableArchivedFilesIsRebuiltTogether(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	archive := r.archiveFirst()
	r.load(2 * time.Second)
	r.Run(flushEvery + 2*time.Second)
	names := slices.Sorted(maps.Keys(archive.Files))
	require.Greater(t, len(names), 8)
	r.nodes[0].Kill()
	archive.BadByte = map[string]int{}
	for _, name := range names[:len(names)-2] {
		archive.BadByte[name] = len(archive.Files[name]) - 1
	}
	require.NoError(t, r.nodes[0].Start())
	r.awaitReady(40*time.Second, 0)
	for name := range archive.BadByte {
		delete(archive.Files, name)
	}
	r.readBack(0, 1, 2, 3)
}
