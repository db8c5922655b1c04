package simulate

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// One seed in schedulesEvery schedules calls, under a few names.
	schedulesEvery, alarmNames = 5, 6

	callRing, eventPlanned, eventRang, eventRelayed = "ring", "planned", "rang", "relayed"
)

// alarm is the arguments of a scheduled call. Without a time it takes back the one that has its name.
type alarm struct {
	Name  uint8
	At    wire.Time
	Token uint32 // tells alarms apart
	Hops  uint8  `json:",omitempty"` // how many generations of further alarms follow from its ringing
	Names uint8  `json:",omitempty"` // that those draw from
	Reads int    `json:",omitempty"` // make it costly
}

func (r *run) hasRelays() bool { return hasIntrigues(r.result.Seed) && r.result.Seed%3 != 1 }

// drawAlarm may add a step that schedules a call.
func (s *source) drawAlarm(steps []step) []step {
	if (s.result.Seed%schedulesEvery != 3 && !s.hasRelays()) || !s.Network.Rules().Since4() || s.drops.uncontended || s.Chance(0.6) {
		return steps
	}
	a := alarm{Name: s.key(alarmNames), Token: s.Rand.Uint32()}
	if s.Chance(0.9) {
		a.At = s.log.state.Time.Add(ms + s.Upto(pick(s.run, 0, 300*ms, 2*time.Second)))
	}
	if s.hasRelays() {
		if a.Hops, a.Names = s.key(4), alarmNames; s.Chance(0.1) { // a backlog
			a.Hops, a.Names, a.Reads = 6, math.MaxUint8, app.MaxFuel/app.FuelPerAccess/pick(s.run, 16, 64)
		}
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

// ringAlarm meets other calls' holds. It changes only appointments, so a serial run of the submissions alone still gives every result.
func ringAlarm(ctx *app.Context, a alarm) error {
	ctx.Emit(eventRang, a)
	for range 1 + a.Reads {
		counters.Get(ctx, a.Name%purses)
	}
	return errors.Join(a.relay(ctx), counters.Add(ctx, calls, 1), counters.Take(ctx, calls, 1))
}

// relay schedules, moves or takes back further alarms, also for past times.
func (a alarm) relay(ctx *app.Context) (err error) {
	if a.Hops == 0 {
		return nil
	}
	ctx.Emit(eventRelayed, wire.TimeOf(ctx.Time()))
	delays := []time.Duration{-time.Second, 0, 0, 20 * ms, 300 * ms, 30 * 24 * time.Hour}
	random := rand.New(rand.NewPCG(uint64(a.Token), 0))
	for i := 0; i < 3 && err == nil; i++ {
		next := alarm{Name: uint8(random.IntN(int(a.Names))), Token: random.Uint32(), Hops: a.Hops - 1, Names: a.Names, Reads: a.Reads}
		if at := random.IntN(len(delays) + 1); at < len(delays) {
			next.At = wire.TimeOf(ctx.Time().Add(delays[at]))
		}
		err = next.plan(ctx)
	}
	return err
}

// owedAlarm is one whose plan has committed, and that has not rung.
type owedAlarm struct {
	alarm
	dueBy wire.Time // a past time counts as that of the plan
	// doubtful says that its name was used again by a call that may or may not have come in time to replace it.
	doubtful bool
}

func (t *twin) checkAlarms(out *resolve.Output) {
	for _, o := range out.Outcomes {
		if o.Place.Batch == wire.ScheduledBatch {
			t.saw("outcome/scheduled call: " + o.Reason.Cause.String())
			t.holds(scheduledOnce, o.Reason.Cause != wire.Failed && wire.IsScheduled(o.ID, t.chain, o.Place), "a scheduled call ends as %+v", o)
		}
		earliest, latest := wire.Time(0), out.Time
		for _, event := range o.Events {
			var a alarm
			if event.Name == eventRelayed && json.Unmarshal(event.Data, &latest) == nil {
				earliest = latest
			} else if event.Name == eventPlanned && json.Unmarshal(event.Data, &a) == nil {
				t.notePlan(a, earliest, latest)
			} else if event.Name == eventRang && json.Unmarshal(event.Data, &a) == nil {
				before := len(t.alarms)
				t.alarms = slices.DeleteFunc(t.alarms, func(owed owedAlarm) bool { return owed.alarm == a })
				t.holds(scheduledOnce, len(t.alarms) < before && a.At <= out.Time,
					"on chain %d, %+v rings at %d: early, again, or without a plan", t.chain, a, out.Time)
			}
		}
	}
}

// notePlan takes the bounds of the time at which the call ran. It replaces no alarm whose time had passed.
func (t *twin) notePlan(a alarm, earliest, latest wire.Time) {
	t.alarms = slices.DeleteFunc(t.alarms, func(old owedAlarm) bool { return old.Name == a.Name && latest < old.At })
	for i, old := range t.alarms {
		if old.Name == a.Name && earliest <= old.dueBy {
			t.alarms[i].doubtful = true
		} else if old.Name == a.Name && !old.doubtful {
			t.saw("path/overdue call keeps its turn")
		}
	}
	if a.At != 0 {
		t.alarms = append(t.alarms, owedAlarm{alarm: a, dueBy: max(a.At, latest)})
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
