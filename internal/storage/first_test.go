package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAFirstFolderIsKnownForACopyWhateverSomePeersSayOrForget(t *testing.T) {
	t.Parallel()
	for name, stage := range map[string]func(*rig){
		"three lie, and three never heard of the first start": func(r *rig) {
			first := r.nodes[0].Disk
			for _, i := range span(1, 4) {
				r.core(i).peers.all[0].starts = starts{}
			}
			r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				if _, is := m.(*wire.Holdings); is && from == r.nodes[0] && to.ID.Index <= 3 && from.Disk == first {
					return nil
				}
				if answer, is := m.(*wire.Holdings); is && from.ID.Index >= 9 {
					answer.First = true
				}
				return m
			}
		},
		"all restart while it is down": func(r *rig) {
			r.After(50*time.Millisecond, func() { r.nodes[0].Isolated = true }) // it has signed by then
			r.After(90*time.Millisecond, func() {
				for _, n := range r.nodes[1:] {
					n.Kill()
					require.NoError(r.t, n.Start())
				}
			})
			r.After(110*time.Millisecond, func() { r.nodes[0].Isolated = false })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.Run(batchLife / 4 * slotEvery)
			stage(r)
			require.NoError(t, r.outlivesHiddenReceipts(sim.NewDisk()))
		})
	}
}

// Or else its first folder would pass for a first start.
func TestANodeThatIsNewToItsSeatSignsOnlyOnceItsPeersHaveHeardOfIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.cutOff(0, wire.RoleStorage)
	var b *sent
	for _, end := range []func(){func() { r.nodes[0].Rewind(sim.NewDisk()) }, r.nodes[0].Kill} {
		end()
		require.NoError(t, r.nodes[0].Start())
		r.awaitSigning(time.Second, 0)
		b = r.send(r.seal(100), 0)
		r.Run(5 * slotEvery)
		require.Empty(t, b.receipts)
	}
	r.Filter = nil
	r.Run(tickEvery)
	require.Len(t, b.receipts, 1)
}

func TestANodeThatHasLongHadItsSeatSignsWithoutItsPeers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.Run(2 * batchLife * slotEvery)
	r.cutOff(1, wire.RoleStorage)
	r.nodes[1].Kill()
	require.NoError(t, r.nodes[1].Start())
	b := r.send(r.seal(100), 1)
	r.Run(2 * slotEvery)
	require.Len(t, b.receipts, 1)
}

func TestANewNetworkIsReadyAtOnceThoughThreeNodesAreDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	for _, n := range r.nodes[9:] {
		n.Isolated = true
	}
	r.awaitReady(500*time.Millisecond, span(0, 9)...)
}

// Seven peers confirm a first start, but a quorum takes eight.
func TestANodeThatHoldsBackItsReceiptsIsNotReady(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if to == r.nodes[0] && from.ID.Role == wire.RoleStorage && from.ID.Index >= 8 {
			return nil
		}
		return m
	}
	r.awaitReady(time.Second, span(1, 12)...)
	b := r.send(r.seal(100), 0)
	require.False(t, r.RunUntil(batchLife/4*slotEvery, r.core(0).Ready))
	require.Empty(t, b.receipts)

	r.Filter = nil
	r.awaitReady(time.Second, 0)
	r.Run(slotEvery) // the receipt is on its way
	require.Len(t, b.receipts, 1)
}
