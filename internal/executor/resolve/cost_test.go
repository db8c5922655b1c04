package resolve_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// endings counts how submissions ended on chain 1: by the limit that refused them, or else by their cause.
func (s *story) endings(subs []*submission) map[string]int {
	counts, by := map[string]int{}, map[wire.ID]wire.Reason{}
	for _, f := range s.chains[1].history {
		by[f.ID] = f.Reason
	}
	for _, sub := range subs {
		if reason, ended := by[sub.id]; !ended {
			counts["open"]++
		} else if reason.Cause == wire.Busy {
			counts[strings.TrimPrefix(reason.Detail, "the chain is at its limit of ")]++
		} else {
			counts[reason.Cause.String()]++
		}
	}
	return counts
}

func (s *story) limit(l resolve.Limit, value int) {
	s.chains[1].configure(limit(l, value))
}

func TestLegsWithLongArgumentsTakeTurnsAndAreNotTried(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	subs := aGroupWithLongArguments(s)
	require.Zero(t, s.first().Stats().SharedLegs)
	require.Equal(t, map[string]int{"committed": 6}, s.endings(subs))
}

func TestATrialPaysForDecoding(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	for i := range 12 {
		s.bundle(byte(i), 2, padded(3000, add(0, 11<<i), get(0))...)
	}
	s.run(1)
	require.Less(t, s.first().Stats().Runs, uint64(150))
}

func TestCallsThatAreTriedAgainAndAgainPayForIt(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	subs := longCallsThatWaitForManyHolders(s)
	require.Equal(t, map[string]int{"heavy_calls": 24}, s.endings(subs))
	require.Less(t, s.first().Stats().Runs, uint64(100))
}

func TestSmallCallsThatAreWokenInEverySlotPayForIt(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	s.cutOff = 2
	for range 60 {
		s.bundle(0, 2, add(0, 100))
		s.run(1)
	}
	var subs []*submission
	for i := range 200 {
		subs = append(subs, s.tx(byte(1+i), padded(600, take(0, 50))...))
	}
	s.run(int(s.params.Deadline))
	require.Equal(t, map[string]int{"heavy_calls": 200}, s.endings(subs))
	require.Less(t, s.first().Stats().Runs, uint64(200*60))
}

func TestCallsThatReadMuchOrFailArePacedAndLightOnesGoOn(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	var subs []*submission
	for i := range 100 {
		subs = append(subs, s.tx(byte(i), op{"scan", 0, 8}))
	}
	light := s.tx(200, take(0, 1), op{"emit", 0, 6})
	s.run(1)
	require.Equal(t, map[string]int{"failed": 66, "heavy_calls": 34}, s.endings(subs))
	s.expect(light, wire.Committed, 1)
	s.run(3)
	later := s.tx(0, op{"scan", 0, 7})
	s.run(1)
	s.expect(later, wire.Committed, 5)
}

func TestAHeavyLegPaysForItsWritesOnce(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	s.cutOff = 2
	s.bundle(1, 2, take(0, 5))
	s.tx(2, take(0, 5))
	for sender := range byte(8) { // each runs to its end, and then yields to the transaction
		s.bundle(3+sender, 3, take(0, 1), op{"spray", 0, 8})
	}
	other := s.tx(20, op{"spray", 1, 8})
	s.run(1)
	s.expect(other, wire.Committed, 1)
}

func TestALegWithAnUnknownAmountPaysForItsCommitWithItsYes(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	var subs []*submission
	for i := range 30 {
		subs = append(subs, s.sendOpen(byte(i), 0, 0, 12, padded(200_000, op{addAmount, 1, 0})...))
	}
	s.run(2)
	require.Equal(t, map[string]int{"committed": 21, "heavy_calls": 9}, s.endings(subs))
}

func TestASlotsOutcomesAreBoundedAndLightOnesGoOn(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	s.limit(resolve.OutcomeBytes, 2<<20)
	require.Equal(t, map[string]int{"committed": 400}, s.endings(manyEventsAtOnce(s)))
	perSlot := map[wire.Slot]int{}
	for _, f := range s.chains[1].history {
		for _, event := range f.Events {
			perSlot[f.slot] += len(event.Data)
		}
		require.LessOrEqual(t, perSlot[f.slot], 2<<20)
	}
	require.Less(t, s.first().Stats().Runs, uint64(5*400), "a call that is put off does not run in every slot")

	s.limit(resolve.OutcomeBytes, 10_000)
	var subs []*submission
	for i := range 20 {
		subs = append(subs, s.tx(byte(i), op{"store", 0, 8}), s.tx(byte(100+i), add(0, 1)))
	}
	s.run(1)
	require.NoError(t, s.chains[1].restore(s.slot))
	require.Equal(t, map[string]int{"committed": 26, "open": 14}, s.endings(subs))
	s.run(3)
	require.Equal(t, map[string]int{"committed": 40}, s.endings(subs))
}

func TestLargeCallsAreBoundedHoweverTheyStayUnresolved(t *testing.T) {
	store := op{"store", 0, 8}
	for name, send := range map[string]func(*story, byte) *submission{
		"prepared":           func(s *story, i byte) *submission { return s.bundle(i, 2, store) },
		"holding many reads": func(s *story, i byte) *submission { return s.bundle(i, 2, op{Do: "survey"}) },
		"with an unknown amount": func(s *story, i byte) *submission {
			return s.sendOpen(i, 0, 0, 12, op{addAmount, 1, 0}, store)
		},
		"in groups": func(s *story, i byte) *submission { return s.bundle(i, 2, set(1, 1), store) },
		"stacked":   func(s *story, i byte) *submission { return s.tx(i, get(3), store) },
		"parked":    func(s *story, i byte) *submission { return s.send(i, 1, legs{1: padded(3000), 2: nil}) },
		"waiting":   func(s *story, i byte) *submission { return s.tx(i, padded(3000, get(2))...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newHarshStory(t, wire.NewestRules)
			s.limit(resolve.LargeCallBytes, 9000)
			s.bundle(100, 4, set(2, 1))
			s.send(101, 1, legs{1: {set(3, 1)}, 3: nil})
			s.cutOff = 4
			s.late(1, 2)
			var subs []*submission
			for i := range byte(10) {
				subs = append(subs, send(s, i))
			}
			light := s.bundle(102, 2, add(0, 1))
			s.late(1, 1)
			require.NoError(t, s.chains[1].restore(s.slot))
			require.InDelta(t, 10_000, s.first().Stats().LargeCallBytes, 1500)
			s.run(1)
			s.expect(light, wire.Committed, 4)
			s.run(int(s.params.Deadline))
			require.Zero(t, s.first().Stats().LargeCallBytes)
			if name != "in groups" { // those wait, and go on once there is room
				require.Equal(t, map[string]int{"committed": 5, "large_call_bytes": 5}, s.endings(subs))
			}
		})
	}
}

func bloating() *app.Application {
	a := app.New("bloating", 1)
	app.Call(a, "list", "", func(*app.Context, []struct{ Room [512]byte }) (app.None, error) { return app.None{}, nil })
	return a
}

func emptyItems(count int) []struct{} { return make([]struct{}, count) }

func TestOnlyArgumentsThatStaySmallAreDecodedAhead(t *testing.T) {
	for rules := wire.LegacyRules; rules <= wire.NewestRules; rules++ {
		a := bloating().Under(rules)
		require.NotNil(t, resolve.DecodeAhead(a, &wire.Leg{Method: "list", Args: []byte("[]")}))
		require.Nil(t, resolve.DecodeAhead(a, &wire.Leg{Method: "list", Args: []byte("[{},{},{}]")}))
	}
}

func TestArgumentsThatTakeMuchMemoryAreBoundedAndPaced(t *testing.T) {
	const most = app.MaxDecodedBytes/512 - 1
	old := newLone(t, bloating().Under(secondRules), resolve.Map{})
	old.order(false, 1, "list", emptyItems(most+1))
	require.Zero(t, old.outcomes[0].Reason)

	s := newStory(t, func(c *resolve.Config) { c.App = bloating() })
	var entries []resolve.Entry
	for i := range 12 {
		e := s.tx(0).entry(1)
		e.Leg.Method, e.Leg.Args = "list", fmt.Appendf(nil, "[%s{}]", strings.Repeat("{},", most-i%2))
		entries = append(entries, e)
	}
	out, err := s.first().Step(resolve.Map{}, resolve.Input{Slot: 1, Time: timeOf(1), Batches: []resolve.Batch{{Entries: entries}}})
	require.NoError(t, err)
	require.Equal(t, app.ErrTooLarge.Code, out.Outcomes[0].Reason.Name)
	require.Zero(t, out.Outcomes[1].Reason)
	require.Equal(t, wire.Busy, out.Outcomes[11].Reason.Cause)
}

func TestIDsOfOneSecondComeInSmallChunks(t *testing.T) {
	l := newLone(t, scripted, resolve.Map{})
	entry := &wire.Entry{Header: wire.Header{Expiry: timeOf(100), Legs: []wire.LegRef{{Chain: 1}}}}
	entries := make([]resolve.Entry, 70_000)
	for i := range entries {
		entries[i] = resolve.Entry{ID: wire.ID(user(uint64(i))), Entry: entry}
	}
	l.step(resolve.Input{Batches: []resolve.Batch{{Entries: entries}}})
	require.Len(t, l.replica.IDs(), 2)
	l.restore()
}

// The schedules begin under any version of the rules, and switch with bundles open. Then they run under the newest alone.
func TestHarshSchedulesKeepThePromises(t *testing.T) {
	t.Parallel()
	seeds, refusals := uint64(40), [resolve.LimitCount]uint64{}
	if testing.Short() {
		seeds = 8
	}
	for run := range 2 * seeds {
		seed := run % seeds
		s := newHarsh(seed, func(slot wire.Slot) wire.Rules {
			if run >= seeds {
				return wire.NewestRules
			}
			return min(wire.LegacyRules+wire.Rules(seed%3)+wire.Rules(slot/25), wire.NewestRules)
		})
		for _, c := range s.chains[1:] {
			c.configure(func(config *resolve.Config) {
				if config.Limits[resolve.HeavyCalls] = 10_000; seed%4 != 0 {
					config.Limits[resolve.OutcomeBytes], config.Limits[resolve.LargeCallBytes] = 1000, 5000
				}
			})
		}
		configure, mix, most := s.before, s.mix, s.mostPerSlot
		s.before = func() {
			configure()
			if s.mix, s.mostPerSlot = mix, most; seed%4 == 0 && s.slot/4 == 15 { // this puts chains past their pace
				s.mix, s.mostPerSlot = []string{"spray"}, 20
			}
		}
		require.NoError(t, s.play(), "seed %d", seed)
		require.NoError(t, s.checkAgreement(), "seed %d", seed)
		for _, c := range s.honest() {
			require.NoError(t, c.stopped, "seed %d", seed)
			require.NoError(t, s.checkOutcomes(c), "seed %d", seed)
			for l, n := range c.dense.Stats().Refusals {
				refusals[l] += n
			}
		}
	}
	for l := drawnLimits; l <= resolve.LargeCallBytes && !testing.Short(); l++ {
		require.NotZero(t, refusals[l], l)
	}
}

func TestAForecastThatHasEndedCountsTowardNoLimit(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	s.cutOff = 2
	s.send(1, 1, legs{1: {{Do: "survey"}}, 2: nil})
	s.tx(1, add(0, 1))
	s.run(1)
	require.NotZero(t, s.first().Stats().LargeCallBytes)
	s.run(int(s.params.Deadline - s.params.ReportAge + 1))
	require.Equal(t, 1, s.first().Stats().OpenLegs)
	require.Zero(t, s.first().Stats().LargeCallBytes)
}
