package pending

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFloodOfLossesMakesNoLostTagSeemSaved(t *testing.T) {
	var lost lostTags
	quiet, flood := new(losses), new(losses)
	lost.add(quiet, 7)
	for tag := range uint64(3 * keptLosses) {
		lost.add(flood, tag)
	}
	require.True(t, lost.has(quiet, 7))
	require.False(t, lost.has(quiet, 8))
}
