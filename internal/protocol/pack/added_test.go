package pack_test

import (
	"bytes"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

var maker = sig.NewKey(sig.Seed{1})

// add returns the chunks of an added stripe, as its holder serves them.
func (h *holders) add(t *testing.T, stripe uint8) (claims []pack.Checked, tree *pack.AddedTree) {
	var chunks [][]byte
	adder, err := pack.NewAdder(h.Pack, stripe, func(_ pack.Address, data []byte) error {
		chunks = append(chunks, bytes.Clone(data))
		return nil
	})
	require.NoError(t, err)
	for row := range pack.Rows(&h.Pack) {
		data := make([]pack.Checked, h.Pack.Coding.Needed)
		for i := range data {
			data[i].Data = h.data(pack.Address{Stripe: uint8(i), Row: row})
		}
		require.NoError(t, adder.AddRow(data))
	}
	tree, err = adder.Finish(maker)
	require.NoError(t, err)
	require.True(t, tree.Of(&h.Pack, stripe))
	for row, data := range chunks {
		own, err := tree.Prover().Check(&h.Pack, pack.Address{Stripe: stripe, Row: row}, data)
		require.NoError(t, err)
		claim, err := pack.CheckClaim(&h.Pack, row, own.Data, own.Rebuilds)
		require.NoError(t, err)
		claims = append(claims, claim)
	}
	return claims, tree
}

// Each faulty holder of an added stripe gives false bytes with true digests.
func TestAddedStripesRebuildAPackWhicheverLie(t *testing.T) {
	const size = 10
	s := randomStory(1, 5, 200)
	for _, coding := range []wire.Coding{{Needed: 4, Shards: 7}, {Needed: 2, Shards: 4}, {Needed: 1, Shards: 1}} {
		h, all := s.build(t, coding), make([]pack.Checked, size)
		for stripe := range uint8(size) {
			if pack.IsAdded(&h.Pack, stripe) {
				claims, _ := h.add(t, stripe)
				all[stripe] = claims[0]
			} else {
				all[stripe].Data = h.data(pack.Address{Stripe: stripe})
			}
		}
		for faulty := range uint(1) << size {
			row := make([][]byte, size)
			for stripe := range uint8(size) {
				if faulty>>stripe&1 == 0 {
					row[stripe] = all[stripe].Data
				} else if pack.IsAdded(&h.Pack, stripe) {
					row[stripe] = bytes.Clone(all[stripe].Data)
					row[stripe][stripe]++
				}
			}
			before := slices.Clone(row)
			_, err := pack.RebuildClaimed(coding, row, all[size-1].Rebuilds)
			if size-bits.OnesCount(faulty) < int(coding.Needed) {
				require.ErrorIs(t, err, pack.ErrFalseClaims)
				require.Equal(t, before, row)
				continue
			}
			require.NoError(t, err)
			for stripe := range coding.Needed {
				require.Equal(t, all[stripe].Data, row[stripe])
			}
		}
	}
}

func TestAnAddedStripePassesOnlyInItsOwnPlace(t *testing.T) {
	h := randomStory(1, 20, 50_000).build(t, wire.Coding{Needed: 2, Shards: 4})
	claims, tree := h.add(t, 254)
	require.Greater(t, len(claims), 2)
	_, err := pack.CheckClaim(&h.Pack, 0, claims[0].Data, claims[1].Rebuilds)
	require.ErrorIs(t, err, pack.ErrFalseChunk)
	_, err = pack.CheckClaim(&h.Pack, 0, claims[0].Data, claims[0].Rebuilds[:1])
	require.ErrorIs(t, err, pack.ErrFalseChunk)
	_, err = pack.CheckClaim(&h.Pack, 0, claims[0].Data[1:], claims[0].Rebuilds)
	require.ErrorIs(t, err, pack.ErrFalseChunk)
	_, err = tree.Prover().Check(&h.Pack, pack.Address{Stripe: 254}, claims[1].Data)
	require.ErrorIs(t, err, pack.ErrFalseChunk)

	require.False(t, tree.Prover().MadeByAnother(maker.Public()))
	require.True(t, tree.Prover().MadeByAnother(sig.PublicKey{1}))
	require.False(t, tree.Of(&h.Pack, 253))
	tree.Leaves[1][0]++
	require.False(t, tree.Of(&h.Pack, 254))
}

// So a stripe on each added seat is enough for the margin of any later size.
func TestAGrowingGroupNeverNeedsFewerHolders(t *testing.T) {
	check := func(bounds wire.Bounds) {
		for size := max(int(bounds.Size), 1); size < 64; size++ {
			require.LessOrEqual(t, size-pack.MarginAt(size, bounds.At(size)), size+1-pack.MarginAt(size+1, bounds.At(size+1)), "%v at %d", bounds, size)
		}
	}
	for size := 1; size <= 16; size++ {
		for quorum := size/2 + 1; quorum <= size; quorum++ {
			for liars := range size {
				if bounds, err := wire.NewBounds(size, quorum, &liars); err == nil {
					check(bounds)
				}
			}
		}
	}
}
