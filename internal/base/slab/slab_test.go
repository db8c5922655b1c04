package slab_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/slab"
)

func TestWhatIsHandedOutIsNeverTouchedAgain(t *testing.T) {
	var values slab.Of[byte]
	var texts slab.Strings
	want := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1+i*37%700) }
	var cloned [][]byte
	var made []string
	for i := range 1000 {
		require.Equal(t, make([]byte, i%9+1), values.Make(i%9+1))
		cloned, made = append(cloned, values.Clone(want(i))), append(made, texts.Of(want(i)))
		require.Len(t, cloned[i], cap(cloned[i]), "an append would reach the next one")
	}
	for i := range cloned {
		require.Equal(t, want(i), cloned[i])
		require.Equal(t, string(want(i)), made[i])
	}
	require.Nil(t, values.Clone([]byte{}))
	require.Equal(t, []int{7}, (*slab.Of[int])(nil).Clone([]int{7}))
}

func TestSmallSlicesShareAllocations(t *testing.T) {
	var values slab.Of[byte]
	var texts slab.Strings
	require.LessOrEqual(t, testing.AllocsPerRun(10, func() {
		for range 256 {
			texts.Of(values.Make(8))
		}
	}), 2.0)
}
