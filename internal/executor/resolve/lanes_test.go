package resolve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

const slotsPerSecond = 1e6 / slotMicros

// numbered puts a submission into its sender's first lane.
func (s *submission) numbered(number uint32) *submission {
	s.lane, s.number = 1, number
	return s
}

func (s *submission) expiringIn(slot wire.Slot) *submission {
	s.header.Expiry = timeOf(slot)
	s.id = s.header.ID()
	return s
}

func TestACallThatIsLostHoldsUpNoLaterOne(t *testing.T) {
	s := newStory(t)
	first, third := s.tx(1, set(0, 1)).numbered(1), s.tx(1, set(0, 3)).numbered(3)
	s.run(1)
	s.expect(first, wire.Committed, 1)
	s.expect(third, wire.Committed, 1)
}

func TestACallThatAbortsStillOvertakes(t *testing.T) {
	s := newStory(t)
	failed := s.tx(1, take(0, firstCount+5)).numbered(2)
	s.run(1)
	s.chains[1].configure(func(c *resolve.Config) { c.Suspended = true })
	unrun := s.tx(2).numbered(2)
	s.run(1)
	s.chains[1].configure(func(c *resolve.Config) { c.Suspended = false })
	require.NoError(t, s.chains[1].restore(s.slot))
	late := []*submission{s.tx(1, add(0, 5)).numbered(1), s.tx(2, add(0, 5)).numbered(1)}
	s.run(1)
	s.expect(failed, wire.Failed, 1)
	s.expect(unrun, wire.Lagging, 2)
	for _, sub := range late {
		require.EqualValues(t, 1, s.expect(sub, wire.Overtaken, 3).Culprit)
	}
	require.EqualValues(t, firstCount, s.count(0))
}

// Every log of four of a sender's calls, with gaps and copies, in one slot or several.
func TestAGatewayThatReordersCanAbortACallButNeverRunItLate(t *testing.T) {
	const calls = 4
	for log := range calls * calls * calls * calls * 2 {
		s := newStory(t)
		for number := range uint32(calls) {
			s.tx(1, set(0, uint64(number+1))).numbered(number)
		}
		sent, highest, want := s.pending, 0, map[wire.ID]wire.Cause{}
		s.pending = nil
		for i := range calls {
			number := log >> (1 + 2*i) % calls
			if _, isCopy := want[sent[number].id]; !isCopy {
				want[sent[number].id] = map[bool]wire.Cause{true: wire.Overtaken, false: wire.Committed}[number < highest]
			}
			highest, s.pending = max(highest, number), append(s.pending, sent[number])
			s.run(log % 2)
		}
		s.run(1)
		got := map[wire.ID]wire.Cause{}
		for _, f := range s.chains[1].history {
			got[f.ID] = f.Reason.Cause
		}
		require.Equal(t, want, got)
		require.EqualValues(t, highest+1, s.count(0))
	}
}

func TestOnlyALowerNumberOfTheSameSignerAndLaneIsOvertaken(t *testing.T) {
	s := newStory(t)
	s.tx(1).numbered(5)
	otherLane := s.tx(1).numbered(1)
	otherLane.lane = 2
	passing := []*submission{otherLane, s.tx(2).numbered(1), s.tx(1), s.tx(1).numbered(5)}
	s.run(1)
	for _, sub := range passing {
		s.expect(sub, wire.Committed, 1)
	}
}

func TestOnlyItsSignerKeepsOutACallWithoutAPositionAndOnlyInItsOwnLane(t *testing.T) {
	sinceSixth(t, func(t *testing.T, rules wire.Rules) {
		s := newStory(t)
		s.under(rules)
		keptOut, sibling, strangers := s.tx(1, add(0, 1)), s.tx(1), s.tx(2)
		held := s.pending
		s.pending = nil
		s.tx(1).numbered(0).lane = wire.OwnLane(keptOut.id)
		s.tx(1).numbered(7).lane = wire.OwnLane(strangers.id)
		s.run(1)
		require.NoError(t, s.chains[1].restore(s.slot))
		s.pending = held
		s.run(1)
		s.expect(keptOut, map[bool]wire.Cause{true: wire.Overtaken, false: wire.Committed}[rules.Since7()], 2)
		s.expect(sibling, wire.Committed, 2)
		s.expect(strangers, wire.Committed, 2)
	})
}

func TestACopyWithAHigherNumberOvertakesNothing(t *testing.T) {
	s := newStory(t)
	again := *s.tx(1).numbered(1)
	s.pending = append(s.pending, delivery{submission: again.numbered(9)})
	next := s.tx(1).numbered(2)
	s.run(1)
	s.expect(next, wire.Committed, 1)
}

func TestABundleThatIsOvertakenOnOneChainAbortsWhole(t *testing.T) {
	for _, decider := range []wire.ChainID{0, 1, 2} {
		for _, missed := range []bool{false, true} {
			s, end := newStory(t), wire.Slot(2)
			s.tx(1).numbered(2)
			bundle := s.send(1, decider, legs{1: {add(0, 1)}, 2: {add(0, 1)}}).numbered(1)
			if missed {
				s.cutOff, end = 1, end+s.params.ReportAge
				s.run(int(s.params.ReportAge))
				s.cutOff = 0
			}
			s.run(3)
			require.Equal(t, []final{s.expect(bundle, wire.Overtaken, end)}, s.chains[2].history)
			require.Equal(t, s.chains[3].dense.state, s.chains[2].dense.state)
			require.EqualValues(t, firstCount, s.count(0))
		}
	}
}

func TestAMarkOutlastsTheCallsThatItOvertakes(t *testing.T) {
	const soon, usual, far = 2 * slotsPerSecond, 60 * slotsPerSecond, 200 * slotsPerSecond
	for name, c := range map[string]struct {
		earlier wire.Slot
		later   []wire.Slot
	}{
		"the later call expires first":  {usual, []wire.Slot{soon}},
		"both expire late":              {far, []wire.Slot{far}},
		"a yet later one expires first": {far, []wire.Slot{far, soon}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			for i, expiry := range c.later {
				s.tx(1).numbered(uint32(2 + i)).expiringIn(expiry)
			}
			s.run(int(c.earlier - 1))
			earlier := s.tx(1).numbered(1).expiringIn(c.earlier)
			s.run(1)
			s.expect(earlier, wire.Overtaken, c.earlier)
		})
	}
}

// The later call's number is lasting only where clients make it so. The longest lives lie on both sides of that bound.
func TestAMarkOutlastsTheCallsThatItOvertakesThoughTheLogIsBehind(t *testing.T) {
	const start, kept = 1, wire.Slot(wire.ShortLife / time.Second * slotsPerSecond)
	const behind = 20 * slotsPerSecond
	const soon, usual = behind + 2*slotsPerSecond, behind + 60*slotsPerSecond
	for _, expiry := range []wire.Slot{soon + 1, start + kept, start + kept + 1, start + kept + 2*slotsPerSecond, usual} {
		s := newStory(t)
		later := s.tx(1).numbered(2)
		later.header.NotBefore = timeOf(start)
		if later.expiringIn(soon); timeOf(expiry) > wire.KeptUntil(&later.header) {
			later.number |= wire.LastingBit
		}
		s.run(int(expiry - 1))
		earlier := s.tx(1).numbered(1).expiringIn(expiry)
		s.run(1)
		s.expect(later, wire.Committed, start)
		s.expect(earlier, wire.Overtaken, expiry)
	}
}

func TestMarksAreForgotten(t *testing.T) {
	s := newStory(t)
	s.tx(1).numbered(0).expiringIn(500 * slotsPerSecond)
	for number := range uint32(100) {
		s.tx(byte(number % 2)).numbered(number).expiringIn(1)
	}
	s.run(1)
	require.Equal(t, 101, s.first().Stats().IDs)
	s.run(int((wire.ShortLife/time.Second + 1) * slotsPerSecond))
	s.tx(1)
	s.run(1)
	require.Equal(t, 2, s.first().Stats().IDs, "one long-lived call does not keep the later marks of its lane")
}

func TestALastingNumberOutlastsAnyEarlierCall(t *testing.T) {
	s := newStory(t)
	life := wire.Slot(s.params.Lifetime()/time.Second) * slotsPerSecond
	s.tx(1).numbered(2 | wire.LastingBit).expiringIn(1)
	next := s.tx(1).numbered(3).expiringIn(1)
	s.run(int(life - 1))
	earlier := s.tx(1).numbered(1).expiringIn(life)
	s.run(1)
	s.expect(next, wire.Committed, 1)
	s.expect(earlier, wire.Overtaken, life)
}

func TestACallDoesNotRunWithoutRoomForItsLastingNumber(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		s := newCrampedStory(t, rules)
		var calls []*submission
		for number := range uint32(mostFarIDs + 1) {
			calls = append(calls, s.validFor(usualLife, s.tx(1).numbered(number|wire.LastingBit)))
		}
		usual := s.validFor(usualLife, s.tx(2).numbered(1))
		s.run(1)
		s.expect(calls[mostFarIDs-1], wire.Committed, 1)
		s.expect(calls[mostFarIDs], wire.Busy, 1)
		s.expect(usual, wire.Committed, 1)
	})
}
