package packing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// A block is also proven by any later one's votes, with all the headers between. An honest proof can be as long, so no check refuses it.
func TestProofsThatLyingSequencersPadTakeLittleRoomInAPack(t *testing.T) {
	t.Parallel()
	firstStripe := func(t *testing.T, padded bool) int {
		r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots = 256 })
		r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
			if h, is := m.(*wire.History); is && padded && to.ID.Role == wire.RoleStorage {
				for i := len(h.Slots) - 2; i >= 0; i-- {
					next := &h.Slots[i+1]
					h.Slots[i].Finality = wire.Finality{
						Descendants: append([]wire.BlockHeader{next.Block.Header}, next.Finality.Descendants...), Votes: next.Finality.Votes,
					}
				}
			}
			return m
		}
		for r.head < 256 {
			r.save(1, 10)
		}
		r.await("a stripe", func() bool { return len(stripesOf(r.nodes[0])) > 0 })
		return len(archiveOf(r.nodes[0]).Files[stripesOf(r.nodes[0])[0]])
	}
	var usual, padded int
	require.True(t, t.Run("stripes", func(t *testing.T) {
		t.Run("usual", func(t *testing.T) { usual = firstStripe(t, false) })
		t.Run("padded", func(t *testing.T) { padded = firstStripe(t, true) })
	}))
	var broken error
	if padded > usual*3/2 {
		broken = fmt.Errorf("a stripe has %d bytes in place of %d", padded, usual)
	}
	knownbug.Shows(t, broken)
}
