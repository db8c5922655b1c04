package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

// busySender plays a story on a contended chain under each version of the rules, and holds it to its recorded digests.
func busySender(t *testing.T, play func(s *story, putsOffClaims bool)) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		s := newStory(t, contendedAlone)
		s.under(rules)
		s.digests = pinned.Sum(t, rules)
		play(s, rules > 5)
	})
}

func contendedAlone(c *resolve.Config) { c.Contended = c.Chain == 1 }

func TestABusySendersCallsEachRunWholeOnlyOnce(t *testing.T) {
	busySender(t, func(s *story, putsOffClaims bool) {
		const pairs = 20
		var subs []*submission
		for i := range uint64(pairs) {
			subs = append(subs, s.send(1, 1, legs{1: {set(0, i), add(1, 1)}, 2: nil}), s.tx(1, set(0, i+1), add(1, 1)))
		}
		s.run(6)
		if runs := s.first().Stats().Runs; putsOffClaims {
			require.Equal(s.t, map[string]int{"committed": 2 * pairs}, s.endings(subs))
			require.EqualValues(s.t, pairs, s.count(0))
			require.EqualValues(s.t, 2*pairs+pairs+1, runs, "one forecast, and a short trial of each transaction")
		}
	})
}

func TestACallThatOnlyCountsLearnsTheClaimsOfThoseThatItPasses(t *testing.T) {
	busySender(t, func(s *story, putsOffClaims bool) {
		s.tx(2, set(1, 10))
		s.run(1)
		leg := s.send(1, 1, legs{1: {set(0, 1)}, 2: nil})
		waiting := []*submission{leg, s.tx(1, set(0, 2), take(1, 4)), s.tx(1, set(0, 3), take(1, 4))}
		s.run(1)
		kept := s.keepBack(2)
		require.NoError(s.t, s.chains[1].restore(s.slot))
		fits, lacksRoom := s.tx(1, take(1, 2)), s.tx(1, take(1, 1))
		s.run(2)
		s.mail = append(s.mail, kept...)
		s.run(6)
		if s.expect(fits, wire.Committed, 3); putsOffClaims {
			require.Equal(s.t, map[string]int{"committed": 3}, s.endings(waiting))
			require.False(s.t, s.committed(lacksRoom))
			require.Greater(s.t, s.rank(lacksRoom), s.rank(waiting[2]))
		}
	})
}
