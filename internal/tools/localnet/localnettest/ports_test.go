package localnettest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortsThatAreNotYetListenedOnAreNotGivenTwice(t *testing.T) {
	var firsts []int
	for range 30 {
		firsts = append(firsts, Ports(t))
	}
	slices.Sort(firsts)
	for i, first := range firsts[1:] {
		require.GreaterOrEqual(t, first, firsts[i]+100)
	}
}
