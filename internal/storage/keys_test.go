package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// changeKey gives the first seat another key, and stops its node.
func (r *rig) changeKey() {
	n, seat := r.nodes[0], r.known.Entry(r.nodes[0].ID)
	n.Key = sig.NewKey(sig.Seed{0x5e})
	seat.Key = n.Key.Public()
	r.amend(wire.Change{Revision: 1, Seat: &seat})
	n.Kill()
}

func TestANewIndexTakesUpWhatTheSameDiskArchivedUnderAnEarlierKey(t *testing.T) {
	r, all := newOldRig(t)
	r.changeKey()
	files := len(all[0].Files)
	r.startWithoutIndex()
	r.awaitReady(20*time.Second, 0)
	r.Run(3 * flushEvery)
	require.Zero(t, r.metric(0, "repaired_batches_total"))
	require.Positive(t, r.metric(0, "adopted_pages_total"))
	require.LessOrEqual(t, len(all[0].Files), files+2)
	r.requireHoldsAll(0)
}

func TestAnotherDiskRebuildsWhatWasArchivedUnderAnEarlierKey(t *testing.T) {
	r, _ := newOldRig(t)
	r.changeKey()
	r.empty(0)
	r.awaitReady(20*time.Second, 0)
	require.Equal(t, len(r.sent), r.metric(0, "repaired_batches_total"))
}
