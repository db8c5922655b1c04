package resolve_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

func TestLegsOfAGroupCommitInAnyOrderAndEachSeesThoseBefore(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	stuck := s.bundle(1, 2, get(0), set(0, 0))
	late := s.send(2, 4, legs{1: {get(0), set(0, 1)}, 4: nil})
	early := s.bundle(3, 3, get(0), set(0, 2))
	s.run(201)
	require.JSONEq(t, `"[9]"`, string(s.expect(early, wire.Committed, 2).Result))
	require.JSONEq(t, `"[6]"`, string(s.expect(late, wire.Committed, 3).Result))
	s.expect(stuck, wire.TimedOut, 201)
}

func TestAGroupCommitsUnderTheVersionThatItRanIn(t *testing.T) {
	for _, versions := range [][]app.Machine{{scripted}, nil} {
		s := newStory(t)
		s.bundle(1, 2, set(0, 1))
		second := s.bundle(2, 2, set(0, 2))
		s.run(1)
		c := s.chains[1]
		c.config.App, c.config.Versions = app.New(scripted.Name(), 2), versions
		c.dense.Configure(c.config)
		c.sparse.Configure(c.config)
		if s.run(1); versions == nil {
			require.ErrorIs(t, c.stopped, resolve.ErrUnrepeatable)
		} else {
			s.expect(second, wire.Committed, 2)
		}
	}
}

func TestALegJoinsNoGroupThatSomeOrderWouldBreak(t *testing.T) {
	for name, c := range map[string]struct{ holder, leg []op }{
		"it would fail":           {[]op{set(0, 1)}, []op{take(0, 5)}},
		"the holder would":        {[]op{get(0), set(0, 0)}, []op{set(0, 10)}},
		"a counter would run out": {[]op{set(0, 1), take(1, 3)}, []op{set(0, 1), take(1, 3)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.bundle(1, 2, take(1, 4))
			s.bundle(2, 2, c.holder...)
			s.bundle(3, 2, c.leg...)
			s.run(1)
			require.Equal(t, 1, s.first().Stats().Waiting)
		})
	}
}

func TestFewLegsQueueForOneKey(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		s := newStory(t)
		s.under(rules)
		var bundles []*submission
		for sender := range byte(50) {
			bundles = append(bundles, s.bundle(sender, 2, get(1), set(1, 0)))
		}
		plain := s.tx(99, set(1, 1))
		limits, rounds := resolve.DefaultLimits(), 1
		if rules != fourthRules { // the limit applies once the other chain has reported
			rounds = 2
		}
		s.run(rounds)
		require.Equal(t, limits[resolve.LegsPerKey]+s.endings([]*submission{plain})["open"], s.first().Stats().Waiting)
		s.run(10 - rounds)
		group := limits[resolve.LegsPerGroup]
		for i, bundle := range bundles {
			if i < rounds*group+limits[resolve.LegsPerKey] {
				s.expect(bundle, wire.Committed, wire.Slot(2+i/group))
			} else {
				s.expect(bundle, wire.Busy, wire.Slot(1+rounds))
			}
		}
		s.expect(plain, wire.Committed, 2)
	})
}

// The naive twin of a trial runs every order of the legs that said yes.
func TestPreparedLegsSucceedInEveryOrder(t *testing.T) {
	t.Parallel()
	var shared uint64
	for seed := range uint64(400) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newStory(t)
		var legs []*submission
		for sender := range byte(6) {
			ops := make([]op, 1+rng.IntN(3))
			for i := range ops {
				ops[i] = op{pick(rng, "get", "set", "hop", "add", "add", "take"), rng.IntN(keyCount), 1 + rng.Uint64N(4)}
			}
			legs = append(legs, s.bundle(sender, 2, ops...))
		}
		s.run(1)
		shared += s.first().Stats().SharedLegs
		var explore func(counts map[string]uint64, rest []*submission)
		explore = func(counts map[string]uint64, rest []*submission) {
			for i, leg := range rest {
				after := oracle{counts: maps.Clone(counts)}
				_, err := after.run(leg.scripts[1])
				require.NoError(t, err, "seed %d", seed)
				for key, count := range after.counts {
					holds := func(h resolve.Hold) bool { return h.Key == key && h.Mode != resolve.Read }
					require.True(t, count == counts[key] || slices.ContainsFunc(s.first().Live().Holds(leg.id), holds), seed)
				}
				explore(after.counts, slices.Delete(slices.Clone(rest), i, i+1))
			}
		}
		explore(firstCounts(), slices.DeleteFunc(legs, func(l *submission) bool { return s.first().Live().Holds(l.id) == nil }))
	}
	require.Greater(t, shared, uint64(400))
}

func TestAGroupCostsFewRunsUnlessItsOrderShows(t *testing.T) {
	group := resolve.DefaultLimits()[resolve.LegsPerGroup]
	s := newStory(t)
	for sender := range byte(group) {
		s.bundle(sender, 2, add(0, 23), set(1, 1), get(1))
	}
	s.run(1)
	require.Zero(t, s.first().Stats().Waiting)
	require.Less(t, s.first().Stats().Runs, uint64(4*group))

	s = newStory(t, limit(resolve.TrialFuel, 100_000))
	for sender := range byte(group) {
		s.bundle(sender, 2, add(0, 11<<sender), get(0))
	}
	s.run(1)
	require.Positive(t, s.first().Stats().Refusals[resolve.TrialFuel])
	require.Less(t, s.first().Stats().Runs, uint64(60))
	s.run(group)
	require.Zero(t, s.first().Stats().OpenLegs, "they took turns")
}

func TestAGroupTakesInTheHoldersOfEveryKey(t *testing.T) {
	s := newStory(t)
	s.bundle(1, 2, set(0, 1))
	s.bundle(2, 2, set(1, 1))
	both := s.bundle(3, 2, set(0, 2), set(1, 2))
	s.run(2)
	s.expect(both, wire.Committed, 2)
}

func TestATakeWaitsForWhatAGroupMayAdd(t *testing.T) {
	s := newStory(t)
	s.bundle(1, 2, set(0, 1), add(1, 5))
	s.bundle(2, 2, set(0, 2), add(1, 5))
	all := s.tx(3, take(1, firstCount+10))
	s.run(2)
	s.expect(all, wire.Committed, 2)
}

func TestAGroupGivesNoHostageToAnUntrustedChain(t *testing.T) {
	s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = true, []wire.ChainID{2} })
	untrusted := s.bundle(1, 3, add(0, 1))
	s.bundle(2, 2, set(0, 1))
	s.run(1)
	require.Equal(t, []resolve.Hold{{Key: keyName(0), Mode: resolve.Count}}, s.first().Live().Holds(untrusted.id))
}

func TestAContendedChainPausesNewHoldsOnlyForAWaitThatThisCanEnd(t *testing.T) {
	for _, c := range []struct {
		holder op
		slot   wire.Slot
	}{{set(0, 1), 23}, {add(0, 5), 12}} {
		s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = true, []wire.ChainID{2, 3} })
		s.cutOff = 2
		s.bundle(1, 2, c.holder)
		s.tx(2, take(0, firstCount+1))
		s.run(10)
		other := s.bundle(3, 3, set(1, 1))
		s.run(20)
		s.expect(other, wire.Committed, c.slot)
	}
}
