package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// switchingAt has the chains run under old rules before a slot, and under the newest from it on.
func (w *world) switchingAt(first wire.Slot, old wire.Rules) {
	w.under(old)
	w.before = func() {
		if w.slot == first {
			w.under(wire.NewestRules)
		}
	}
}

func TestASwitchOfTheRulesDelaysAndAbortsNothingThatIsOpen(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*story) []*submission{
		"a sender's line": twoLegsOnOneKey, "a deciding leg": aDecidingLegAndATransaction, "a missed report": aNoThatMissesTheLog,
		"the stack": aTakeAndALaterCredit, "a timeout": aYesTooLateForTheDecider, "open amounts": openAmountsAtTheStatesLimit,
		"a group": func(s *story) []*submission {
			s.bundle(1, 2, get(0), set(0, 1))
			s.bundle(2, 3, get(0), set(0, 2))
			s.late(2, 4)
			s.run(2)
			return nil
		},
		"a migration": func(s *story) []*submission {
			s.bundle(1, 2, set(0, 1))
			s.run(1)
			s.chains[1].configure(func(c *resolve.Config) { c.App, c.Upgraded = harshApps[1].MachineUnder(c.App.Rules()), 2 })
			s.tx(2, add(1, 1))
			s.late(2, 4)
			require.True(t, s.first().Migrating())
			s.run(2)
			return nil
		},
	} {
		endings := func(first wire.Slot) (all []any) {
			s := newHarshStory(t, thirdRules)
			s.switchingAt(first, thirdRules)
			play(s)
			for _, c := range s.chains[1:] {
				require.Equal(t, first > s.slot, c.dense.Frozen())
				all = append(all, c.history, c.dense.state)
			}
			return all
		}
		want := endings(never)
		for _, first := range []wire.Slot{1, 2, 3, 4, 5, 6, 81, 82, 170, 201} {
			require.Equal(t, want, endings(first), "%s, with the switch in slot %d", name, first)
		}
	}
}

func TestSchedulesKeepThePromisesAcrossASwitch(t *testing.T) {
	t.Parallel()
	var open resolve.Stats
	for seed := range uint64(40) {
		s, first := newSchedule(seed), wire.Slot(1+seed*3)
		s.switchingAt(first, thirdRules)
		configure := s.before
		s.before = func() {
			if stats := s.chains[2].dense.Stats(); s.slot == first {
				open.Waiting += stats.Waiting
				open.Provisional += stats.Provisional
				open.HeldKeys += stats.HeldKeys
				require.NoError(t, s.chains[2].restore(s.slot-1), "one replica comes from a checkpoint")
			}
			configure()
		}
		require.NoError(t, s.run(), "seed %d", seed)
	}
	require.NotContains(t, []int{open.Waiting, open.Provisional, open.HeldKeys}, 0)
}

func TestARootTellsWhichRulesRestoreItsSnapshot(t *testing.T) {
	old, live := newLone(t, scripted.Under(thirdRules), nil), newLone(t, scripted, nil)
	require.NotEqual(t, old.replica.Digest(), live.replica.Digest())
	live.step(resolve.Input{})
	live.replica.Configure(old.config)
	_, err := live.replica.step(resolve.Input{Slot: 2})
	require.ErrorContains(t, err, "cannot go back")
}
