package storage

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// newClosingRig has a second gateway that follows the log. It may change or drop what a storage node tells its peers.
func newClosingRig(t *testing.T, tells func(from, to *sim.Node, h *wire.Holdings) bool) *rig {
	t.Parallel()
	r := newRig(t, 1)
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if open, is := m.(*wire.OpenBatches); is {
			open.Head = wire.Slot(len(r.slots))
		} else if h, is := m.(*wire.Holdings); is && tells != nil && !tells(from, to, h) {
			return nil
		}
		return m
	}
	r.load(3 * time.Second)
	r.Run(2 * flushEvery)
	return r
}

// crawl makes up to so many slots, one a second, and reports whether the first node gets ready.
func (r *rig) crawl(slots int) (ready bool) {
	for ; slots > 0 && !ready; slots-- {
		r.stalled = false
		r.Run(slotEvery)
		r.stalled = true
		ready = r.RunUntil(time.Second, r.core(0).Ready)
	}
	return ready
}

// loseAReceipt has the first node and some others sign for a batch that its gateway hides, and then starts the first on an old disk.
func (r *rig) loseAReceipt(others ...int) *sent {
	old, b := r.nodes[0].Backup(), r.sealFor(batchLife+leastLead)
	b.withheld, r.stalled = true, true
	r.send(b, append(others, 0)...)
	r.Run(time.Second)
	require.Len(r.t, b.receipts, 1+len(others))
	r.nodes[0].Rewind(old)
	require.NoError(r.t, r.nodes[0].Start())
	r.awaitSigning(time.Second, 0)
	return b
}

func TestOnASlowLogANodeIsReadyOnceNoPeerWouldSignForItsOldBatches(t *testing.T) {
	for name, after := range map[string]func(r *rig, old []*sim.Disk){
		"at once": func(*rig, []*sim.Disk) {},
		"after a power cut": func(r *rig, _ []*sim.Disk) {
			for _, n := range r.nodes {
				n.Crash()
			}
		},
		"on old disks": func(r *rig, old []*sim.Disk) {
			for i, disk := range old {
				r.nodes[1+i].Rewind(disk)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			apart := false
			r := newClosingRig(t, func(_, _ *sim.Node, _ *wire.Holdings) bool { return !apart })
			old := []*sim.Disk{r.nodes[1].Backup(), r.nodes[2].Backup(), r.nodes[3].Backup()}
			hidden := r.loseAReceipt()
			require.True(t, r.crawl(batchLife*3/4))

			after(r, old)
			for _, n := range r.nodes {
				if !n.Up() {
					require.NoError(t, n.Start())
				}
			}
			for _, apart = range []bool{true, false} {
				r.awaitSigning(time.Second, span(0, 12)...)
				r.send(hidden, span(1, 12)...)
				fresh := r.send(r.seal(100))
				r.Run(2 * time.Second)
				require.Len(t, hidden.receipts, 1)
				require.Len(t, fresh.receipts, 12)
			}
		})
	}
}

func TestOnASlowLogANodeWaitsOutAHiddenBatchThatOnePeerHasSignedFor(t *testing.T) {
	r := newClosingRig(t, nil)
	hidden := r.loseAReceipt(7)
	require.True(t, r.crawl(2*batchLife))
	require.GreaterOrEqual(t, wire.Slot(len(r.slots)), hidden.stores[0].Header.LastSlot)
}

func TestNeitherASlowLogNorALyingPeerClosesABatchThatAGatewayHasOpen(t *testing.T) {
	r := newClosingRig(t, func(from, _ *sim.Node, h *wire.Holdings) bool {
		if from.ID.Index == 11 {
			h.WishesClosed, h.Closed = math.MaxUint32, math.MaxUint32
		}
		return true
	})
	open := r.loseAReceipt()
	open.withheld = false
	require.False(t, r.crawl(batchLife))
	r.send(open)
	r.Run(slotEvery)
	require.Len(t, open.receipts, 12)
}

func TestNodesThatHaveAllBeenDownSignForABatchThatHasWaitedForThem(t *testing.T) {
	r := newClosingRig(t, nil)
	for _, n := range r.nodes {
		n.Crash()
	}
	b := r.seal(100)
	r.Run(batchLife / 2 * slotEvery)
	for _, n := range r.nodes[:9] {
		require.NoError(t, n.Start())
	}
	r.send(b)
	r.Run(2 * slotEvery)
	require.Len(t, b.receipts, 9)
}

func TestOnASlowLogANodeIsReadyAsSoonBesideAGatewayOrAPeerThatIsOut(t *testing.T) {
	for name, stage := range map[string]func(*rig){
		"a gateway is silent": func(r *rig) {
			tells := r.Filter
			r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				if _, is := m.(*wire.OpenBatches); is && from.ID.Index == 1 {
					return nil
				}
				return tells(from, to, m)
			}
		},
		"a peer is down": func(r *rig) { r.nodes[11].Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newClosingRig(t, nil)
			stage(r)
			r.loseAReceipt()
			var broken error
			if !r.crawl(batchLife * 3 / 4) {
				broken = errors.New("it waits for a batch's whole life")
			}
			knownbug.Shows(t, broken)
		})
	}
}
