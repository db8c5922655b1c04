package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
)

// A host's value may lie in front of other keys' bytes, which no call must see.
func TestAStoredValueShowsNothingPastItsEnd(t *testing.T) {
	memory := make([]byte, 64)
	memory[7] = 1
	s := app.StoredOf(memory[:8])
	require.EqualValues(t, 1, s.Uint64(0))
	require.Equal(t, []byte{9, 0, 1}, s.Slice(6, 8).AppendTo([]byte{9}))
	require.Panics(t, func() { s.Slice(0, 9) })
	require.Panics(t, func() { s.Slice(0, 4).Slice(0, 5) })
	require.Panics(t, func() { s.Uint32(5) })
	require.Panics(t, func() { s.Uint64(1) })
	require.Panics(t, func() { s.Account(0) })
}
