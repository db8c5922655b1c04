package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestSlotsPassOverIdleChains(t *testing.T) {
	m := newModel(1)
	awake := func() []wire.ChainID { return slices.Collect(m.gateways[0].Awake) }
	for range 2 {
		s := &source{count: 100}
		m.run(time.Second, s)
		require.Equal(t, []wire.ChainID{1}, awake())
		require.Empty(t, s.refused)
		require.LessOrEqual(t, s.longestInAll, 2*slot)
		m.run(time.Second)
		require.Empty(t, awake())
	}
}
