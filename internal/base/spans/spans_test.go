package spans_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/spans"
)

func TestASetHasWhatAMapWouldInTheFewestSpans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set spans.Set[uint32]
	model := map[uint32]bool{}
	for range 2000 {
		span, adds := spans.Of(random.Uint32N(30), random.Uint32N(30)), random.IntN(2) == 0
		if set = set.Without(span); adds {
			set = set.With(span)
		}
		runs := 0
		for n := range uint32(32) {
			if span.Has(n) {
				model[n] = adds
			}
			if model[n] && !model[n-1] {
				runs++
			}
			require.Equal(t, model[n], set.Has(n))
		}
		require.Len(t, set, runs)
	}
}
