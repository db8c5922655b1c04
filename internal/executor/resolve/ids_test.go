package resolve_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/pinned"
)

const (
	mostIDs, mostFarIDs = 30, 10
	usualLife, longLife = 60 * slotsPerSecond, 200 * slotsPerSecond
)

// newCrampedStory gives chain 1 room for mostIDs.
func newCrampedStory(t *testing.T, rules wire.Rules) *story {
	const half = mostIDs / 2 * idset.MemoryPerEntry
	s := newStory(t, limit(resolve.IDBytes, half), func(c *resolve.Config) { c.StateLimit = 2 * half })
	s.under(rules)
	s.digests = pinned.Sum(t, rules)
	return s
}

// validFor gives a submission a start and an expiry, as a client does.
func (s *story) validFor(slots wire.Slot, sub *submission) *submission {
	sub.header.NotBefore = timeOf(s.slot)
	return sub.expiringIn(s.slot + slots)
}

func (s *story) hasOutcome(sub *submission) bool {
	return slices.ContainsFunc(s.chains[1].history, func(f final) bool { return f.ID == sub.id })
}

func TestAFloodOfLongLivedIDsShutsOutNoShortLivedOne(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		s := newCrampedStory(t, rules)
		for s.slot < longLife+usualLife {
			for range mostFarIDs {
				s.validFor(longLife, s.bundle(1, 2))
			}
			usual, undated := s.validFor(usualLife, s.bundle(2, 3)), s.tx(2).expiringIn(s.slot+1)
			s.run(2)
			s.expect(undated, wire.Committed, s.slot-1)
			s.expect(usual, wire.Committed, s.slot)
			_, far := s.first().Live().IDRoom(timeOf(s.slot))
			require.LessOrEqual(t, far, 0)
			s.run(10*slotsPerSecond - 2)
		}
		require.NotZero(t, s.first().Stats().Refusals[resolve.IDBytes])
	})
}

func TestNoFloodTakesAChainPastItsLimitOfIDsOrMarks(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		for _, life := range []wire.Slot{1, usualLife, longLife} { // the marks of the first outlast their ids
			s := newCrampedStory(t, rules)
			for range 40 {
				for sender := range byte(7) {
					s.validFor(life, s.tx(sender).numbered(uint32(s.slot)))
				}
				s.run(5 * slotsPerSecond)
				require.LessOrEqual(t, s.first().Stats().IDs, mostIDs)
			}
			require.NotZero(t, s.first().Stats().Refusals[resolve.IDBytes])
		}
	})
}

// The log then proves to a client that the bundle never commits.
func TestALegThatWasSkippedNeverTakesAPlace(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		s := newCrampedStory(t, rules)
		for range mostIDs {
			s.validFor(slotsPerSecond, s.tx(1))
		}
		first := s.pending[0]
		bundle, tx := s.validFor(usualLife, s.bundle(2, 2, add(0, 1))), s.validFor(usualLife, s.tx(3))
		s.pending[mostIDs].leftOut = 2
		s.pending = append(s.pending, first)
		s.run(int(s.params.Deadline) + 1)
		require.False(t, s.hasOutcome(tx))
		require.Len(t, s.chains[1].copies, 1, "a full chain still knows a copy")
		require.NoError(t, s.chains[1].restore(s.slot))

		s.pending = []delivery{{submission: bundle}, {submission: tx}}
		next := s.validFor(usualLife, s.bundle(2, 2))
		s.run(2)
		s.expect(tx, wire.Committed, s.slot-1)
		s.expect(next, wire.Committed, s.slot)
		s.run(int(s.params.Deadline))
		require.False(t, s.hasOutcome(bundle))
		require.Equal(t, wire.TimedOut, s.chains[2].history[1].Reason.Cause)
		require.EqualValues(t, firstCount, s.count(0))
	})
}

func TestASkippedLegIsInTheDigestUntilItExpires(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		var digests [2][]sig.Hash
		for i := range digests {
			s := newCrampedStory(t, rules)
			for range mostFarIDs {
				s.validFor(longLife, s.tx(1))
			}
			s.validFor(usualLife*wire.Slot(2+i), s.bundle(1, 2))
			s.run(1)
			digests[i] = append(digests[i], s.first().Digest())
			s.run(longLife)
			s.tx(1)
			s.run(2 * int(s.params.Heartbeat))
			digests[i] = append(digests[i], s.first().Digest())
		}
		require.NotEqual(t, digests[0][0], digests[1][0])
		require.Equal(t, digests[0][1], digests[1][1])
	})
}

func TestOneGatewaysFloodOfIDsShutsOutNoOtherGateway(t *testing.T) {
	s := newCrampedStory(t, fourthRules+1)
	for range mostIDs {
		s.validFor(usualLife, s.tx(1))
		s.pending[len(s.pending)-1].gateway = 1
	}
	s.run(1)
	honest := s.validFor(usualLife, s.tx(2))
	s.run(1)
	var broken error
	if !s.hasOutcome(honest) {
		broken = errors.New("the chain has skipped another gateway's only call")
	}
	knownbug.Shows(t, broken)
}
