package courier

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func TestEachOutcomeIsTakenOnceWhateverAGatewayLeavesOut(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var whole, partial []client.ChainOutcome
		for i := range 40 {
			o := client.ChainOutcome{Slot: client.Slot(1 + i/3), Index: uint32(i % 3)}
			if whole = append(whole, o); rng.IntN(4) > 0 {
				partial = append(partial, o)
			}
		}
		var m merger
		var taken []client.ChainOutcome
		for streams := [2][]client.ChainOutcome{partial, slices.Clone(whole)}; len(streams[0])+len(streams[1]) > 0; {
			which := rng.IntN(2)
			count := min(rng.IntN(6), len(streams[which]))
			m.add(streams[which][:count], which == 1, func(o *client.ChainOutcome) { taken = append(taken, *o) })
			streams[which] = streams[which][count:]
		}
		require.ElementsMatch(t, whole, taken)
		require.Empty(t, m.ahead)
	}
}
