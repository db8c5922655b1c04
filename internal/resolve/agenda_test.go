package resolve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/pinned"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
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
	w := &planning{world: newWorld(wire.DefaultParams(), func(c *resolve.Config) { c.App = a }), t: t}
	if w.under(rules); rules == fourthRules && by != 0 {
		w.digests = pinned.Sum(t)
	}
	for w.next(w.submit(1, "begin", app.None{})); w.slot < 600; {
		w.next()
	}
	return w
}

func TestAScheduledCallMayUnscheduleAnotherThatIsDue(t *testing.T) {
	for _, rules := range []wire.Rules{fourthRules, wire.NewestRules} {
		w := newRivals(t, rules, 0)
		require.Len(t, w.rung(), 2, "the other is overdue, so it is made all the same")
		require.Zero(t, w.chains[1].dense.NextTimer())
	}
}

func TestACallThatIsPostponedInTheSlotOfItsTurnWaitsForItsNewTime(t *testing.T) {
	rung := newRivals(t, wire.NewestRules, time.Second).rung()
	require.Len(t, rung, 4, "both overdue calls, and the one that each schedules")
	require.GreaterOrEqual(t, rung[2].time, rung[0].time.Add(time.Second))
}

func TestFourthRulesMakeAPostponedCallAtOnce(t *testing.T) {
	rung := newRivals(t, fourthRules, time.Second).rung()
	require.Equal(t, rung[0].slot, rung[1].slot)
}
