package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func contended(c *resolve.Config) { c.Contended, c.HoldsFor = true, []wire.ChainID{1, 2, 3, 4} }

func TestOnAContendedChainALaterBundleOvertakesNoEarlierOne(t *testing.T) {
	for _, decider := range []wire.ChainID{0, 1, 3} {
		s := newStory(t, contended)
		subs := []*submission{s.send(1, 1, legs{1: {set(0, 1)}, 2: nil}), s.send(1, decider, legs{1: {set(0, 2)}, 3: nil})}
		s.late(2, 4)
		require.NoError(t, s.chains[1].restore(s.slot))
		s.run(6)
		require.Equal(t, map[string]int{"committed": 2}, s.endings(subs))
		require.EqualValues(t, 2, s.count(0))
	}
}

func TestALaterBundleOvertakesNoLegThatWaitsForABook(t *testing.T) {
	s := newStory(t, contended, limit(resolve.LegsPerGroup, 1))
	s.bundle(2, 2, set(0, 1))
	subs := []*submission{s.bundle(1, 3, set(0, 2), set(1, 1)), s.bundle(1, 3, set(1, 2))}
	s.late(2, 4)
	s.run(6)
	require.Equal(t, map[string]int{"committed": 2}, s.endings(subs))
	require.EqualValues(t, 2, s.count(1))
}

func TestUnderTheFourthRulesNoBundleThatWaitsOnAContendedChainDelaysItsSendersTransactions(t *testing.T) {
	s := newStory(t, contended)
	s.under(fourthRules)
	s.cutOff = 2
	s.send(1, 1, legs{1: {set(0, 1)}, 2: nil})
	second := s.send(1, 1, legs{1: {set(0, 2)}, 3: nil})
	s.run(3)
	plain := s.tx(1, set(0, 3))
	s.run(2 * longestWait)
	s.expect(plain, wire.Committed, 4)
	s.expect(second, wire.Conflict, 3+longestWait)
}

func TestOnAContendedChainABundleThatWaitsDelaysOnlyTransactionsThatDependOnIt(t *testing.T) {
	s := newStory(t, contended)
	s.cutOff = 2
	s.send(1, 1, legs{1: {set(0, 1)}, 2: nil})
	second := s.send(1, 1, legs{1: {set(0, 2)}, 3: nil})
	s.run(3)
	counting, dependent, stranger := s.tx(1, add(2, 1)), s.tx(1, set(0, 3)), s.tx(2, set(0, 4))
	lastTurn := 1 + s.params.Deadline - s.params.ReportAge
	s.run(int(lastTurn))
	s.expect(counting, wire.Committed, 4)
	s.expect(stranger, wire.Committed, 4)
	s.expect(second, wire.Conflict, 3+longestWait)
	s.expect(dependent, wire.Committed, lastTurn+1)
}

// The two bundles meet on the deciding chain alone. If the second took key 1 first, it would hold that until the first
// had got key 0.
func TestALegHoldsNoBookWhileItsDecidingLegWouldWaitForAnEarlierOne(t *testing.T) {
	s := newStory(t, contended, limit(resolve.LegsPerGroup, 1))
	s.bundle(2, 3, set(0, 1))
	subs := []*submission{
		s.send(1, 2, legs{1: {set(0, 2)}, 2: {set(0, 1)}}), s.send(1, 2, legs{1: {set(1, 2)}, 2: {set(0, 2)}}),
	}
	stranger := s.tx(3, set(1, 3))
	s.late(3, 4)
	s.run(6)
	s.expect(stranger, wire.Committed, 1)
	require.Equal(t, map[string]int{"committed": 2}, s.endings(subs))
}

func TestALegThatIsParkedAcrossASwitchOverwritesNoLaterCall(t *testing.T) {
	for name, c := range map[string]struct{ before, after func(*resolve.Config) }{
		"of the rules": {
			func(c *resolve.Config) { c.App = c.App.MachineUnder(2) }, func(c *resolve.Config) { c.App = c.App.MachineUnder(wire.NewestRules) },
		},
		"of the flag": {contended, func(c *resolve.Config) { c.Contended = false }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, c.before)
			earlier := s.send(1, 1, legs{1: {set(0, 1)}, 2: nil})
			s.run(1)
			kept := s.keepBack(2)
			s.chains[1].configure(c.after)
			later := s.tx(1, set(0, 2))
			s.run(2)
			s.mail = append(s.mail, kept...)
			s.run(3)
			require.Equal(t, map[string]int{"committed": 2}, s.endings([]*submission{earlier, later}))
			require.EqualValues(t, 2, s.count(0))
		})
	}
}

// In version 2 an Add also sets key 1.
func TestALegThatIsParkedAcrossAnUpgradeOverwritesNoLaterCall(t *testing.T) {
	second := app.New("scripted", 2)
	app.Call(second, "run", "", func(ctx *app.Context, s script) (app.None, error) {
		if s.Ops[0].Do == "add" {
			s.Ops = append(s.Ops, set(1, 1))
		}
		_, err := s.run(contextMachine{ctx, map[uint64]app.Amount{}})
		return app.None{}, err
	})
	s := newStory(t)
	earlier, later := s.send(1, 1, legs{1: {add(0, 1)}, 2: nil}), s.tx(1, set(1, 2))
	s.run(1)
	s.chains[1].configure(func(c *resolve.Config) { c.App = second })
	s.run(3)
	s.expect(later, wire.Committed, 1)
	s.expect(earlier, wire.Conflict, 3)
	require.EqualValues(t, 2, s.count(1))
}

// The first and the third bundle wait for a dead chain. The second conflicts with the third alone.
func TestALaterParkedLegHoldsUpNoEarlierBundle(t *testing.T) {
	for _, ops := range [][3]op{{get(0), get(0), set(0, 1)}, {take(0, 4), take(0, 4), take(0, 4)}} {
		s := newStory(t)
		s.cutOff = 2
		s.send(1, 1, legs{1: {ops[0]}, 2: nil})
		second := s.send(1, 1, legs{1: {ops[1]}, 3: nil})
		s.send(1, 1, legs{1: {ops[2]}, 2: nil})
		s.tx(1, add(1, 1)) // which has all three make their forecasts
		s.run(3)
		s.expect(second, wire.Committed, 3)
	}
}

// The first leg to get the book wakes a later call of its sender, which has to sit that round out.
func TestACallThatMustWaitForARoundLeavesItsPlacesToOthers(t *testing.T) {
	for name, later := range map[string]func(*story){
		"a deciding leg": func(s *story) { s.send(1, 1, legs{1: {set(0, 3)}, 3: nil}) },
		"a second leg":   func(s *story) { s.bundle(1, 3, set(0, 3)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, contended)
			s.bundle(9, 2, set(0, 1))
			s.tx(8, get(0)) // which closes the first round
			s.bundle(1, 3, set(0, 2))
			later(s)
			others := []*submission{s.bundle(2, 3, set(0, 4)), s.bundle(3, 3, set(0, 5))}
			s.late(2, 3)
			s.run(2)
			for _, other := range others {
				s.expect(other, wire.Committed, 5)
			}
		})
	}
}
