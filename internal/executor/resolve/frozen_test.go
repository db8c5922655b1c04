package resolve_test

// Version 3 of the rules is frozen: a change to what these schedules give needs a further version.

import (
	"hash"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

const thirdRules wire.Rules = 3

func TestThirdRulesKeepTheirDigests(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	pin(t, "rich", "3453eabc91608a96a60873f25fd24200", func(t *testing.T, sum hash.Hash) {
		for seed := range uint64(24) {
			w := newRich(seed, thirdRules)
			w.digests = sum
			require.NoError(t, w.run(map[string]uint64{}), "seed %d", seed)
		}
	})
	pin(t, "plain", "ca4d4ade6bb5e69d7723942765c69cff", func(t *testing.T, sum hash.Hash) {
		for seed := range uint64(30) {
			s := newSchedule(seed)
			s.under(thirdRules)
			s.digests = sum
			require.NoError(t, s.play(), "seed %d", seed)
		}
	})
	pin(t, "harsh", "9cc5b953f9d2e6c02b8d81f02040295a", func(t *testing.T, sum hash.Hash) {
		for seed := range uint64(18) {
			s := newHarsh(seed, func(slot wire.Slot) wire.Rules {
				if slot < 40 {
					return wire.Rules(1 + seed%3)
				}
				return thirdRules
			})
			s.digests = sum
			require.NoError(t, s.play(), "seed %d", seed)
		}
	})
}
