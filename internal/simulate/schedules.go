package simulate

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

const (
	// One seed in schedulesEvery schedules calls, under a few names.
	schedulesEvery, alarmNames = 5, 6

	callRing, eventPlanned, eventRang = "ring", "planned", "rang"
)

// alarm is the arguments of a scheduled call. Without a time it takes back the one that has its name.
type alarm struct {
	Name  uint8
	At    wire.Time
	Token uint32 // tells alarms apart
}

// drawAlarm may add a step that schedules a call.
func (s *source) drawAlarm(steps []step) []step {
	if s.result.Seed%schedulesEvery != 3 || !s.Network.Rules().Since4() || s.drops.uncontended || s.Chance(0.6) {
		return steps
	}
	a := alarm{Name: s.key(alarmNames), Token: s.Rand.Uint32()}
	if s.Chance(0.9) {
		a.At = s.log.state.Time.Add(ms + s.Upto(pick(s.run, 0, 300*ms, 2*time.Second)))
	}
	return append(steps, step{Op: opPlan, Alarm: &a})
}

func (a alarm) plan(ctx *app.Context) error {
	if ctx.Emit(eventPlanned, a); a.At == 0 {
		ctx.Unschedule(fmt.Sprint(a.Name))
		return nil
	}
	return ctx.Schedule(fmt.Sprint(a.Name), a.At.Std(), callRing, a)
}

// ringAlarm meets other calls' holds. It changes nothing, so a serial run of the submissions alone still gives every result.
func ringAlarm(ctx *app.Context, a alarm) error {
	ctx.Emit(eventRang, a)
	counters.Get(ctx, a.Name%purses)
	return errors.Join(counters.Add(ctx, calls, 1), counters.Take(ctx, calls, 1))
}

// owedAlarm is one whose plan has committed, and that has not rung.
type owedAlarm struct {
	alarm
	// doubtful says that its name was used again by a call that became final only after its time, and may have run before.
	doubtful bool
}

func (t *twin) checkAlarms(out *resolve.Output) {
	for _, o := range out.Outcomes {
		if o.Place.Batch == wire.ScheduledBatch {
			t.saw("outcome/scheduled call: " + o.Reason.Cause.String())
			t.holds(scheduledOnce, o.Reason.Cause != wire.Failed && wire.IsScheduled(o.ID, t.chain, o.Place), "a scheduled call ends as %+v", o)
		}
		for _, event := range o.Events {
			var a alarm
			if event.Name == eventPlanned && json.Unmarshal(event.Data, &a) == nil {
				t.notePlan(a, out.Time)
			} else if event.Name == eventRang && json.Unmarshal(event.Data, &a) == nil {
				before := len(t.alarms)
				t.alarms = slices.DeleteFunc(t.alarms, func(owed owedAlarm) bool { return owed.alarm == a })
				t.holds(scheduledOnce, len(t.alarms) < before && a.At <= out.Time,
					"on chain %d, %+v rings at %d: early, again, or without a plan", t.chain, a, out.Time)
			}
		}
	}
}

func (t *twin) notePlan(a alarm, now wire.Time) {
	t.alarms = slices.DeleteFunc(t.alarms, func(old owedAlarm) bool { return old.Name == a.Name && now < old.At })
	for i, old := range t.alarms {
		t.alarms[i].doubtful = old.doubtful || old.Name == a.Name
	}
	if a.At != 0 {
		t.alarms = append(t.alarms, owedAlarm{alarm: a})
	}
}

// silentAlarm names one that is overdue on a chain that is not suspended.
func (r *run) silentAlarm() string {
	for _, chain := range r.honestChains {
		for _, owed := range r.log.twin(chain).alarms {
			if !owed.doubtful && owed.At <= r.log.state.Time && !r.registry.AbortsCallsOf(chain, r.log.state.Slot) {
				return fmt.Sprintf("chain %d has not made the scheduled call %+v", chain, owed.alarm)
			}
		}
	}
	return ""
}
