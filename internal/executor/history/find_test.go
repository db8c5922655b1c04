package history

import (
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestALargeSlotIsFoundAlikeBeforeAndAfterItsOutcomesAreCollected(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const large = 50
	c := newChain(rand.New(rand.NewPCG(1, 1)), large+1)
	r, id := c.records[large], c.ids[large][pageOutcomes+7]
	find := func() []Found {
		s := search{missing: map[wire.ID]Miss{id: Absent}}
		require.NoError(t, s.inMemory([]wire.ID{id}, c.records))
		require.Empty(t, s.missing)
		return s.found
	}
	require.NotNil(t, r.decoded.Value())
	before := find()
	runtime.GC()
	require.Nil(t, r.decoded.Value())
	require.Equal(t, before, find())
}
