package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/state"
)

func TestKeysAreListedInPartsOfBoundedSize(t *testing.T) {
	table := state.NewTable()
	var want, got []string
	for i := range 500 {
		want = append(want, fmt.Sprintf("a/%03d", i))
		table.Set(fmt.Appendf(nil, "a/%03d", i*7%500), []byte{1})
		table.Set(fmt.Appendf(nil, "b/%03d", i), []byte{1})
	}
	for after := ""; len(got) < len(want); after = got[len(got)-1] {
		keys, further, err := firstKeys(state.New(table, 0), "a/", after, 40*listedKeyBytes)
		require.NoError(t, err)
		require.True(t, len(keys) > 0 && len(keys) <= 40)
		got = append(got, slices.Sorted(slices.Values(keys))...)
		require.EqualValues(t, len(want)-len(got), further)
	}
	require.Equal(t, want, got)
}
