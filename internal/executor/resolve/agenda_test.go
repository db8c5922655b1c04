package resolve_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

// newRivals has two calls due in slot 10. The first to run postpones the other, or takes it back if by is zero.
func newRivals(t *testing.T, rules wire.Rules, by time.Duration) *planning {
	a := app.New("scripted", 1)
	app.Call(a, "begin", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		if err := ctx.Schedule("a", timeOf(10).Std(), "move", "b"); err != nil {
			return app.None{}, err
		}
		return app.None{}, ctx.Schedule("b", timeOf(10).Std(), "move", "a")
	})
	app.Scheduled(a, "move", "", func(ctx *app.Context, other string) error {
		if by == 0 {
			ctx.Unschedule(other)
			return nil
		}
		return ctx.Schedule(other, ctx.Time().Add(by), "rest", app.None{})
	})
	app.Scheduled(a, "rest", "", func(*app.Context, app.None) error { return nil })
	w := &planning{world: newWorld(wire.DefaultParams(), func(c *resolve.Config) { c.App = a }).endingWith(t), t: t}
	if w.under(rules); rules != fourthRules || by != 0 {
		w.digests = pinned.Sum(t, rules)
	}
	for w.next(w.submit(1, "begin", app.None{})); w.slot < 600; {
		w.next()
	}
	return w
}

func TestAScheduledCallMayUnscheduleAnotherThatIsDue(t *testing.T) {
	for _, rules := range pinned.Versions[wire.Rules]() {
		w := newRivals(t, rules, 0)
		require.Len(t, w.rung(), 2, "the other is overdue, so it is made all the same")
		require.Zero(t, w.chains[1].dense.NextTimer())
	}
}

func TestACallThatIsPostponedInTheSlotOfItsTurnWaitsForItsNewTime(t *testing.T) {
	for _, rules := range pinned.Versions[wire.Rules]()[1:] {
		rung := newRivals(t, rules, time.Second).rung()
		require.Len(t, rung, 4, "both overdue calls, and the one that each schedules")
		require.GreaterOrEqual(t, rung[2].time, rung[0].time.Add(time.Second))
	}
}

func TestFourthRulesMakeAPostponedCallAtOnce(t *testing.T) {
	rung := newRivals(t, fourthRules, time.Second).rung()
	require.Equal(t, rung[0].slot, rung[1].slot)
}

// mendedPlanning is mendedSinceFourth for the planner's calls.
func mendedPlanning(t *testing.T, held func(*planning) bool) {
	a := planner()
	mendedSinceFourth(t, func(s *story) bool { return held(&planning{world: s.world, t: s.t}) }, func(c *resolve.Config) { c.App = a })
}

func (w *planning) runTo(slot wire.Slot) {
	for w.slot < slot {
		w.next()
	}
}

// Only a fingerprint in the log stops a replica that replays a call to another result.
func TestAReportCoversAScheduledCallThatWasTheLastWork(t *testing.T) {
	mendedPlanning(t, func(w *planning) bool {
		w.next(w.submit(1, "plan", plan{At: timeOf(50), Ring: ring{Key: -1}}))
		w.runTo(100)
		require.Zero(w.t, w.chains[1].dense.NextTimer())
		return w.lastReport[1] >= w.rung()[0].slot
	})
}

// The executor needs a slot's time for 50 calls, and its reports land when it gets to them.
func TestABacklogLetsItsChainKeepUp(t *testing.T) {
	const backlog, perSlot = 4000, 50
	mendedPlanning(t, func(w *planning) bool {
		for first := 0; first < backlog; first += 200 {
			w.next(w.submit(1, "plan", plan{Name: first, Count: 200, At: timeOf(40), Ring: ring{Key: -1}}))
		}
		mail, undone, worst := map[wire.Slot][]wire.Report{}, 0, wire.Slot(0)
		for w.slot < 40+2*backlog/perSlot {
			before := len(w.chains[1].history)
			w.next()
			undone = max(undone+len(w.chains[1].history)-before-perSlot, 0)
			lag := wire.Slot(undone / perSlot)
			mail[w.slot+lag] = append(mail[w.slot+lag], w.arrived...)
			w.arrived, worst = mail[w.slot], max(worst, lag)
		}
		require.Len(w.t, w.rung(), backlog)
		return worst < w.params.ReportAge/2
	})
}

func TestCallsForPastTimesStartInTheOrderOfThose(t *testing.T) {
	mendedPlanning(t, func(w *planning) bool {
		w.runTo(20)
		var plans []delivery
		for name := 9; name >= 0; name-- {
			plans = append(plans, w.submit(1, "plan", plan{Name: name, At: timeOf(wire.Slot(name)), Ring: ring{Key: -1}}))
		}
		w.next(plans...)
		w.runTo(30)
		var names []int
		for _, o := range w.rung() {
			var r ring
			require.NoError(w.t, json.Unmarshal(o.Events[0].Data, &r))
			names = append(names, r.Name)
		}
		require.Len(w.t, names, len(plans))
		return slices.IsSorted(names)
	})
}

func TestAnAlarmIsInTimeWithSlowSlots(t *testing.T) {
	const interval, wait = time.Second / 2, 30 * time.Second
	mendedPlanning(t, func(w *planning) bool {
		w.chains[1].configure(func(c *resolve.Config) { c.Params = c.Params.WithInterval(uint32(interval.Microseconds())) })
		w.next(w.submit(1, "plan", plan{At: timeOf(11).Add(wait), Ring: ring{Key: -1}}))
		w.runTo(11) // in which its heartbeat tells the time
		return time.Duration(w.chains[1].dense.NextTimer()-w.slot)*interval <= wait
	})
}

// migrate has chain 1 change in the next slot to a version whose steps take a slot each.
func (w *planning) migrate(steps ...func(*app.Context) error) {
	a := app.New("scripted", 2)
	app.Scheduled(a, "ring", "", func(*app.Context, ring) error { return nil })
	for _, step := range steps {
		app.Migrate(a, func(ctx *app.Context) error {
			for range 2000 {
				ctx.Get("cold")
			}
			return step(ctx)
		})
	}
	w.chains[1].configure(func(c *resolve.Config) { c.App, c.Upgraded = a.MachineUnder(c.App.Rules()), w.slot+1 })
}

func (w *planning) planFarAhead() {
	w.next(w.submit(1, "plan", plan{At: timeOf(1_000_000)}))
	w.runTo(20)
}

func TestACallThatAMigrationSchedulesIsInTime(t *testing.T) {
	mendedPlanning(t, func(w *planning) bool {
		w.planFarAhead()
		w.migrate(func(ctx *app.Context) error { return ctx.Schedule("soon", timeOf(30).Std(), "ring", ring{}) })
		w.runTo(33)
		return len(w.rung()) == 1
	})
}

func TestAllStepsOfAMigrationSeeOneTime(t *testing.T) {
	mendedPlanning(t, func(w *planning) bool {
		w.planFarAhead()
		w.migrate(slices.Repeat([]func(*app.Context) error{
			func(ctx *app.Context) error { return ctx.Add(fmt.Sprint(wire.TimeOf(ctx.Time())), 1) },
		}, 5)...)
		began := w.chains[1].dense.Time()
		w.runTo(22)
		require.NoError(w.t, w.chains[1].restore(w.slot))
		w.next(w.submit(1, "run", script{}))
		w.runTo(30)
		steps, _ := app.DecodeCounter(w.chains[1].dense.state[fmt.Sprint(began)])
		return steps == 5
	})
}

func TestAMigrationCannotScheduleACallThatCannotBeMade(t *testing.T) {
	for method, args := range map[string]any{"rnig": ring{}, "ring": "a string"} {
		t.Run(method, func(t *testing.T) {
			mendedPlanning(t, func(w *planning) bool {
				w.planFarAhead()
				w.migrate(func(ctx *app.Context) error { return ctx.Schedule("soon", timeOf(30).Std(), method, args) })
				_, err := w.step(nil, nil)
				require.NoError(w.t, err)
				return w.chains[1].stopped != nil
			})
		})
	}
}
