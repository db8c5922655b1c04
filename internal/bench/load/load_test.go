package load

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/wire"
)

func TestPartsCoverEachNumberOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		total, of := rapid.IntRange(0, 50).Draw(t, "total"), rapid.IntRange(1, 9).Draw(t, "parts")
		sent := make([]int, total)
		for index := range of {
			part := Part{Index: index, Of: of}
			for row := range part.rows(total) {
				sent[part.number(row)]++
			}
		}
		for _, times := range sent {
			require.Equal(t, 1, times)
		}
	})
}

func TestRootsFormStretchesWithoutGaps(t *testing.T) {
	at := func(slots ...wire.Slot) (roots []wire.SlotRoot) {
		for _, slot := range slots {
			roots = append(roots, wire.SlotRoot{Slot: slot})
		}
		return roots
	}
	var r replica
	require.False(t, r.add(&client.Roots{Head: 5, Roots: at(2)}))
	require.False(t, r.add(&client.Roots{Head: 9, Roots: at(7)}))
	require.True(t, r.add(&client.Roots{Head: 3}), "a replica that went back is asked from the start")
	require.False(t, r.add(&client.Roots{Head: 3, Roots: at(2)}))
	require.False(t, r.add(&client.Roots{Since: 20, Head: 30, Roots: at(20)}))
	require.Equal(t, []record.Roots{{Head: 9, Roots: at(2, 7)}, {Head: 3, Roots: at(2)}, {Head: 30, Roots: at(20)}},
		r.stretches)
}
