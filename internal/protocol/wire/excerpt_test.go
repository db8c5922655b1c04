package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// The count sets the length of each proof, and so the memory that an opened excerpt takes.
func TestAnExcerptOfMoreThanAPageIsNotOpened(t *testing.T) {
	for count, opened := range map[uint32]int{wire.MaxPageOutcomes: 1, wire.MaxPageOutcomes + 1: 0} {
		list := make(wire.Outcomes, count)
		tree := list.Tree()
		excerpt := list.Excerpt(tree, []uint32{7})
		require.Len(t, excerpt.Open(&wire.Attestation{Outcomes: tree.Root(), Count: count}), opened)
	}
}
