package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAPeersProposalsKeepBoundedMemoryAndTheLogGoesOn(t *testing.T) {
	c := loaded(t)
	liar, victim, memory := c.sequencers[6], c.sequencers[0], new(codectest.Memory)
	macs := slices.Repeat([]sig.MACs{make(sig.MACs, wire.MaxMembers*len(sig.MAC{}))}, wire.MaxMembers)
	padded := wire.Proposal{ReceiptMACs: slices.Repeat([][]sig.MACs{macs}, 12)} // 12 MB
	last := c.gateway.headers[len(c.gateway.headers)-1].View
	for ahead := range wire.View(16) {
		padded.Block.Header.View = last + 1 + ahead
		frame := wire.AppendMessage(nil, &padded)
		m, err := wire.DecodeMessage(frame)
		require.NoError(t, err)
		memory.Watch(frame, m)
		victim.Deliver(liar.ID, m)
	}
	require.Less(t, memory.Kept(), 100<<20)
	c.awaitProgress(2 * time.Second)
}
