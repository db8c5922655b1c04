package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sequencer"
)

func TestABlockThatIsSpoiltInEveryJournalIsMendedFromStorage(t *testing.T) {
	c := withdrawn(t)
	kill(c.sequencers...)
	for _, n := range c.sequencers {
		require.Equal(t, 2, sequencer.SpoilWithdrawals(t, n.Stopped()))
	}
	c.start(c.sequencers...)
	c.awaitProgress(5 * time.Second)

	c.tamper = nil // so storage is silent
	c.restart(c.sequencers...)
	c.awaitProgress(2 * time.Second)
	c.readAll(c.sequencers[0], 2, c.gateway.follower.Head())
}
