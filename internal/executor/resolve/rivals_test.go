package resolve_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/testing/knownbug"
)

// Each false claim holds key 0 for a round, until its deciding leg fails.
func TestFalseClaimsOnAKeyKeepNoFundedBundleOut(t *testing.T) {
	for name, use := range map[string]op{"that reads it": get(0), "that writes it": set(0, 2)} {
		t.Run(name, func(t *testing.T) {
			mendedSinceFourth(t, func(s *story) bool {
				var funded []*submission
				for s.slot < 90 {
					for range 3 {
						s.send(byte(1+s.made%200), 2, legs{1: {set(0, 1)}, 2: {take(0, 100)}})
					}
					if s.slot%10 == 5 {
						funded = append(funded, s.bundle(0, 2, use))
					}
					s.run(1)
				}
				return s.endings(funded)["committed"] == len(funded)
			}, limit(resolve.LegsPerGroup, 1))
		})
	}
}

// endingsBesideFillers sends funded bundles, so many at a time, while false claims hold their key. The other legs of the fillers
// between them say yes, and their own would fail if the key were free.
func endingsBesideFillers(t *testing.T, together int) map[string]int {
	s := newStory(t, limit(resolve.LegsPerGroup, 1))
	var funded []*submission
	for s.slot < 40 {
		for range 3 {
			s.send(byte(1+s.made%100), 2, legs{1: {set(0, 1)}, 2: {take(0, 100)}})
		}
		for range together {
			for range 30 {
				s.bundle(byte(101+s.made%100), 2, set(0, 1), take(1, 100))
			}
			if len(funded) < 6 && s.slot%6 == 0 {
				funded = append(funded, s.bundle(201+byte(len(funded)), 2, set(0, 2)))
			}
		}
		s.run(1)
	}
	return s.endings(funded)
}

func TestLegsThatAreGoingToFailFillNoQueueBehindAFalseClaim(t *testing.T) {
	require.Equal(t, map[string]int{"committed": 6}, endingsBesideFillers(t, 1))
}

func TestLegsThatAreGoingToFailFillNoQueueBehindATrueClaim(t *testing.T) {
	var broken error
	if got := endingsBesideFillers(t, 2); got["committed"] < 6 {
		require.GreaterOrEqual(t, got["committed"], 3, "the first of each two commits")
		broken = fmt.Errorf("the funded bundles ended as %v", got)
	}
	knownbug.Shows(t, broken)
}

func TestFalseClaimsOnAKeyKeepOutNoBundleThatAnotherChainDecides(t *testing.T) {
	endings := func(claims int) map[string]int {
		s := newStory(t, limit(resolve.LegsPerGroup, 1))
		var funded []*submission
		for s.slot < 90 || (s.endings(funded)["open"] > 0 && s.slot < 90+s.params.Deadline) {
			for range claims {
				s.send(byte(1+s.made%200), 2, legs{1: {set(0, 1)}, 2: {take(0, 100)}})
			}
			if s.slot < 90 && s.slot%10 == 5 {
				funded = append(funded, s.send(0, 2, legs{1: {set(0, 2)}, 2: nil}))
			}
			s.run(1)
		}
		return s.endings(funded)
	}
	require.Equal(t, map[string]int{"committed": 9}, endings(0))
	var broken error
	if got := endings(3); got["committed"] < 9 {
		broken = fmt.Errorf("beside claims without funds, the funded bundles ended as %v", got)
	}
	knownbug.Shows(t, broken)
}

func TestTrueClaimsOnAKeyKeepOutNoBundleThatAnotherChainDecides(t *testing.T) {
	s := newStory(t, limit(resolve.LegsPerGroup, 1))
	var decided []*submission
	for s.slot < 130 {
		for sender := range byte(110) {
			s.bundle(1+sender, 2, set(0, 1))
		}
		if s.slot%10 == 5 && s.slot < 30 {
			decided = append(decided, s.send(200+byte(s.slot), 2, legs{1: {set(0, 2)}, 2: nil}))
		}
		s.run(1)
	}
	require.Equal(t, map[string]int{"committed": len(decided)}, s.endings(decided))
}
