package resolve_test

// Every sum in this file is what the release with version 2 of the rules (0.2.0) gives. A slot that it ordered must
// replay to the same root for ever, so none may be changed. Record a further one only with that release's code.

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
)

const secondRules wire.Rules = 2

func pin(t *testing.T, name, want string, run func(*testing.T, hash.Hash)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		sum := sha256.New()
		run(t, sum)
		assert.Equal(t, want, hex.EncodeToString(sum.Sum(nil)[:16]))
	})
}

func TestSecondRulesKeepTheirDigests(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	pin(t, "rich", "0a2d40ac100a611e0716854656bb9129", func(t *testing.T, sum hash.Hash) {
		for seed := range uint64(48) {
			w := newRich(seed, secondRules)
			w.digests = sum
			require.NoError(t, w.run(map[string]uint64{}), "seed %d", seed)
		}
	})
	pin(t, "plain", "5304f66a33a28383b0874a56a4ee36d6", func(t *testing.T, sum hash.Hash) {
		for seed := range uint64(60) {
			s := newSchedule(seed)
			s.under(secondRules)
			s.digests = sum
			require.NoError(t, s.play(), "seed %d", seed)
		}
	})
	pin(t, "harsh", "c181f5073d128fba0e909ba5a043338d", func(t *testing.T, sum hash.Hash) {
		seen := map[string]bool{}
		for seed := range uint64(30) {
			s := newHarsh(seed, func(slot wire.Slot) wire.Rules {
				if seed%3 == 0 && slot < 40 {
					return wire.LegacyRules
				}
				return secondRules
			})
			s.digests = sum
			require.NoError(t, s.play(), "seed %d", seed)
			for _, c := range s.honest() {
				require.NoError(t, c.stopped, "seed %d", seed)
				for _, f := range c.history {
					seen[f.Reason.Cause.String()], seen[f.Reason.Name] = true, true
				}
			}
		}
		for _, want := range []string{"state_full", "out_of_fuel", "too_large"} {
			assert.True(t, seen[want], want)
		}
	})
}

func TestSecondRulesKeepTheDigestsOfTheirCases(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, sum string
		play      func(*story) []*submission
	}{
		{"group", "6665c85e780dd2da2d7877e039f00a6d", twoLegsOnOneKey},
		{"decider", "175cf021155f0ded723064acab0e57ee", aDecidingLegAndATransaction},
		{"rollback", "462bd86ebdf8c1a46e0f0570ca83f4a2", aNoThatMissesTheLog},
		{"credit", "25583ceaf4e3f5fcf3a042b3e78bd89f", aTakeAndALaterCredit},
		{"blame", "63b52fc96c3604b7804b6bde20a42c74", aYesTooLateForTheDecider},
		{"events", "4a37eeafb5b3f0640de3b6404406fde7", manyEventsAtOnce},
		{"heavy", "5fd41541c201d3dcca57c0725fc409a1", heavyCallsThatFail},
		{"paced", "3011b36256ca2c1ba216d1fce7d1f662", heavyCallsThatSucceed},
		{"trial", "95b121e78bfa08b2a6bd4e309de953c4", aGroupWithLongArguments},
		{"waiting", "949b3f7159730390387ddd0c2ca6baae", longCallsThatWaitForManyHolders},
		{"amounts", "44e64097ff77ab5c32cc2e35e97ca9df", openAmountsAtTheStatesLimit},
		{"back", "b759f758d0e5aee322d5e2652673b2c7", versions(2, 3, 2, 1, 2)},
		{"skip", "14453bcb5d3d1150a48be48412652cf9", versions(3)},
	} {
		pin(t, c.name, c.sum, func(t *testing.T, sum hash.Hash) {
			if testing.Short() && (c.name == "waiting" || c.name == "trial" || c.name == "heavy") {
				t.Skip("it is slow under the race detector")
			}
			s := newHarshStory(t, secondRules)
			s.digests = sum
			c.play(s)
		})
	}
	pin(t, "text", "9b0e34623be4836ae08e0423155ea5eb", func(t *testing.T, sum hash.Hash) {
		l := aLongErrorText(t, secondRules)
		for range 2 {
			digest := l.replica.Digest()
			sum.Write(digest[:])
			l.step(resolve.Input{})
		}
		require.Greater(t, len(l.outcomes[0].Reason.Detail), wire.MaxDetailBytes)
	})
}

// The file has a line for each chain of a schedule, in every thirtieth slot.
func TestSnapshotsOfTheSecondRulesAreRestored(t *testing.T) {
	t.Parallel()
	stored, err := os.ReadFile("testdata/snapshots-2.hex")
	require.NoError(t, err)
	lines, left := strings.Fields(string(stored)), resolve.Stats{}
	s := newHarsh(4, always(secondRules))
	configure := s.before
	s.before = func() {
		for _, c := range s.chains[1:] {
			if s.slot%30 != 0 || s.slot > 120 {
				break
			}
			snapshot, err := hex.DecodeString(lines[0])
			require.NoError(t, err)
			restored, err := versioned.Restore(c.config, s.slot-1, snapshot, c.dense.IDs())
			require.NoError(t, err)
			require.Equal(t, c.dense.Digest(), restored.Digest())
			c.adopt(restored)
			stats := restored.Stats()
			left.Waiting += stats.Waiting
			left.Provisional += stats.Provisional
			left.HeldKeys += stats.HeldKeys
			lines = lines[1:]
		}
		configure()
	}
	require.NoError(t, s.play())
	require.Empty(t, lines)
	require.NotContains(t, []int{left.Waiting, left.Provisional, left.HeldKeys}, 0)
}
