package resolve_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// plan schedules Count calls from a name on, or takes one back.
type plan struct {
	Name, Count int
	At          wire.Time // zero takes it back
	Ring        ring
	Ran         wire.Time // in its event
}

type ring struct {
	Name, Token int
	Key         int // that it reads and writes, or -1
	Burn        int // how many further reads it makes
}

func planner() *app.Application {
	a := app.New("scripted", 1)
	app.Call(a, "run", "", func(ctx *app.Context, s script) (app.None, error) {
		_, err := s.run(contextMachine{ctx, map[uint64]app.Amount{}})
		return app.None{}, err
	})
	app.Call(a, "plan", "", func(ctx *app.Context, p plan) (_ app.None, err error) {
		for i := 0; i < max(p.Count, 1) && err == nil; i++ {
			if p.Ring.Name = p.Name + i; p.At == 0 {
				ctx.Unschedule(fmt.Sprint(p.Ring.Name))
			} else {
				err = ctx.Schedule(fmt.Sprint(p.Ring.Name), p.At.Std(), "ring", p.Ring)
			}
		}
		p.Ran = wire.TimeOf(ctx.Time())
		ctx.Emit("planned", p)
		return app.None{}, err
	})
	app.Scheduled(a, "ring", "", func(ctx *app.Context, r ring) error {
		if r.Key >= 0 {
			ctx.Set(keyName(r.Key), app.EncodeCounter(ctx.Count(keyName(r.Key))+1))
		}
		for range r.Burn {
			ctx.Get("cold")
		}
		ctx.Emit("rang", r)
		return nil
	})
	return a
}

type planning struct {
	*world
	t       *testing.T
	arrived []wire.Report
}

func newPlanning(t *testing.T, callsPerKey int) *planning {
	params, a := wire.DefaultParams(), planner()
	params.ReportAge, params.Heartbeat, params.Deadline, params.Patience = 8, 4, 24, 3
	w := newWorld(params, func(c *resolve.Config) { c.App, c.Limits[resolve.CallsPerKey] = a, callsPerKey })
	return &planning{world: w.endingWith(t), t: t}
}

const emptyScript = `{"Ops":null}`

// submit has chain 1 make the call, and any other chains an empty one.
func (w *planning) submit(sender byte, method string, args any, others ...wire.ChainID) delivery {
	header := wire.Header{Expiry: timeOf(w.slot + 50), Legs: []wire.LegRef{{Chain: 1}}}
	for _, chain := range others {
		header.Legs = append(header.Legs, wire.LegRef{Chain: chain})
	}
	s := w.make(header, sender, map[wire.ChainID]script{1: {Careless: true}})
	s.edit = func(leg *wire.Leg) {
		leg.Signer = app.Scheduler{sender}.Signer(wire.ID(leg.Signer))
		if string(leg.Args) != emptyScript {
			leg.Method = method
			leg.Args, _ = json.Marshal(args)
		}
	}
	return delivery{submission: s}
}

func (w *planning) next(deliveries ...delivery) {
	var err error
	w.arrived, err = w.step(w.arrived, deliveries)
	require.NoError(w.t, err)
	require.NoError(w.t, w.chains[1].stopped)
}

func (w *planning) rung() (all []final) {
	for _, o := range w.chains[1].history {
		if o.Place.Batch == wire.ScheduledBatch && o.Reason.Cause == wire.Committed {
			all = append(all, o)
		}
	}
	return all
}

func TestAScheduledCallIsMadeOnAnIdleChainAndLeavesNothing(t *testing.T) {
	w := newPlanning(t, 100)
	before, at := maps.Clone(w.chains[1].dense.state), timeOf(3000)
	w.next(w.submit(1, "plan", plan{At: at, Ring: ring{Key: -1}}))
	reports := 0
	for w.slot < 3010 {
		w.next()
		reports += len(w.arrived)
	}
	require.Len(t, w.rung(), 1)
	require.WithinRange(t, w.rung()[0].time.Std(), at.Std(), at.Std().Add(wire.IdleInterval))
	require.Less(t, reports, 25)
	require.Equal(t, before, w.chains[1].dense.state)
	require.Zero(t, w.chains[1].dense.NextTimer())
}

func TestASlotStartsOnlySoManyScheduledCalls(t *testing.T) {
	for burn, most := range map[int]int{0: 256, 1000: 5} {
		w := newPlanning(t, 100)
		for i := range 3 {
			w.next(w.submit(1, "plan", plan{Name: 200 * i, Count: 200, At: timeOf(10), Ring: ring{Key: -1, Burn: burn}}))
		}
		for w.slot < 2000 && len(w.rung()) < 600 {
			if w.next(); len(w.rung()) > 0 && len(w.rung()) < 600 {
				require.NotEmpty(t, w.arrived, "without a report, an idle network would take its time over the next slot")
			}
		}
		bySlot := map[wire.Slot]int{}
		for _, o := range w.rung() {
			bySlot[o.slot]++
			require.LessOrEqual(t, bySlot[o.slot], most)
		}
		require.Len(t, w.rung(), 600)
	}
}

func TestAnOverdueCallIsMadeWhateverHappensToItsName(t *testing.T) {
	for _, again := range []wire.Time{0, timeOf(1), timeOf(30)} {
		w := newPlanning(t, 100)
		for i := range 7 {
			w.next(w.submit(1, "plan", plan{Name: 1 + 200*i, Count: 200, At: timeOf(10) - 1, Ring: ring{Key: -1}}))
		}
		w.next(w.submit(1, "plan", plan{At: timeOf(10), Ring: ring{Key: -1}}))
		for w.slot < 10 {
			w.next()
		}
		for sender := range byte(2) {
			w.next(w.submit(sender, "plan", plan{At: again, Ring: ring{Key: -1}}))
			require.Less(t, len(w.rung()), 1400, "it still waits")
		}
		for w.slot < 200 {
			w.next()
		}
		require.Equal(t, 1401+map[wire.Time]int{timeOf(1): 2, timeOf(30): 1}[again], len(w.rung()))
		require.Zero(t, w.chains[1].dense.NextTimer())
	}
}

func TestABacklogDelaysNoOtherAccountsCalls(t *testing.T) {
	for name, c := range map[string]struct{ accounts, each, burn, own, slots int }{
		"one account's light calls":   {1, 4000, 0, 1, 1},
		"one account's heavy calls":   {1, 200, 4100, 1, 3},
		"many accounts' heavy calls":  {100, 3, 4100, 1, 3},
		"beside a backlog of its own": {1, 200, 4100, 5, 12},
	} {
		t.Run(name, func(t *testing.T) {
			const own, due = 255, 43
			w := newPlanning(t, 100)
			for first := 0; first < c.each; first += 200 {
				var plans []delivery
				for account := range c.accounts {
					p := plan{Name: 10 + account*c.each + first, Count: min(c.each, 200), At: timeOf(40), Ring: ring{Key: -1, Burn: c.burn}}
					plans = append(plans, w.submit(byte(account), "plan", p))
				}
				w.next(plans...)
			}
			w.next(w.submit(own, "plan", plan{Count: c.own, At: timeOf(due), Ring: ring{Key: -1, Token: own}}))
			for w.slot < due+wire.Slot(c.slots) {
				w.next()
			}
			made := 0
			for _, o := range w.rung() {
				var r ring
				require.NoError(t, json.Unmarshal(o.Events[0].Data, &r))
				made += r.Token / own
			}
			require.Equal(t, c.own, made)
			require.Less(t, len(w.rung()), c.accounts*c.each/2, "the backlog lasts")
		})
	}
}

func TestHeldAppointmentsDelayNoOther(t *testing.T) {
	for _, held := range []int{1, 300} {
		w := newPlanning(t, 100)
		w.next(w.submit(1, "plan", plan{Name: 1, Count: held, At: timeOf(8), Ring: ring{Key: -1}}))
		w.next(w.submit(2, "plan", plan{At: timeOf(12), Ring: ring{Key: -1}}))
		stuck := w.submit(1, "plan", plan{Name: 1, Count: held}, 2)
		stuck.leftOut = 2
		for w.next(stuck); w.slot < 14; {
			w.next()
		}
		require.Len(t, w.rung(), 1)
		for w.slot < 40 {
			w.next()
		}
		require.Len(t, w.rung(), 1+held)
	}
}

// Each plan that commits rings once, and not early, unless a later one replaces it before its time. That holds with bundles that
// hold its name or its key, reports that are lost, and a chain that is restored.
func TestScheduledCallsUnderFaults(t *testing.T) {
	retried := 0
	for seed := range uint64(24) {
		w, r := newPlanning(t, 1+int(seed%4)), rand.New(rand.NewPCG(seed, 1))
		for token := 0; w.slot < 400; token++ {
			var deliveries []delivery
			if w.slot < 200 && r.IntN(2) == 0 {
				others := [][]wire.ChainID{nil, {2}}[r.IntN(2)]
				p := plan{Name: r.IntN(6), At: timeOf(w.slot).Add(time.Duration(r.IntN(3000)) * time.Millisecond), Ring: ring{Token: token, Key: r.IntN(2)}}
				if r.IntN(5) == 0 {
					p.At = 0
				}
				d := w.submit(byte(r.IntN(4)), "plan", p, others...)
				if r.IntN(3) == 0 {
					d = w.submit(byte(r.IntN(4)), "run", script{Ops: []op{get(0), set(0, 1)}}, 2)
				}
				if r.IntN(6) == 0 {
					d.leftOut = 2
				}
				if r.IntN(4) == 0 && len(d.header.Legs) > 1 {
					d.header.Decider = 1
				}
				deliveries = append(deliveries, d)
			}
			if w.slot < 250 && r.IntN(12) == 0 {
				w.arrived = nil
			}
			if w.next(deliveries...); r.IntN(10) == 0 {
				require.NoError(t, w.chains[1].restore(w.slot))
			}
		}

		plans, owed, latest := map[int]plan{}, map[int]bool{}, map[int]int{}
		for _, o := range w.chains[1].history {
			if o.Place.Batch == wire.ScheduledBatch && o.Reason.Cause != wire.Committed {
				retried++
			}
			for _, event := range o.Events {
				var p plan
				if event.Name == "rang" {
					require.NoError(t, json.Unmarshal(event.Data, &p.Ring))
					_, unspent := owed[p.Ring.Token]
					require.True(t, unspent, "seed %d: %s was replaced, or has rung before", seed, event.Data)
					require.GreaterOrEqual(t, o.time, plans[p.Ring.Token].At, "seed %d", seed)
					delete(owed, p.Ring.Token)
					continue
				}
				require.NoError(t, json.Unmarshal(event.Data, &p))
				if p.At != 0 {
					p.At = max(p.At, p.Ran) // a time in the past stands for now
				}
				if old, has := latest[p.Name]; has && owed[old] && p.Ran <= plans[old].At {
					if owed[old] = false; p.Ran < plans[old].At { // or else it may have started
						delete(owed, old)
					}
				}
				if plans[p.Ring.Token], latest[p.Name] = p, p.Ring.Token; p.At != 0 {
					owed[p.Ring.Token] = true
				}
			}
		}
		require.Greater(t, len(w.rung()), 5, "seed %d", seed)
		for token, must := range owed {
			require.False(t, must, "seed %d: %+v never rang", seed, plans[token])
		}
		require.Zero(t, w.chains[1].dense.NextTimer(), "seed %d", seed)
	}
	require.Positive(t, retried)
}

// lateBetween is how many slots late a call is, if the heavy calls of some accounts are due before it, and those of others one a slot after it.
func lateBetween(t *testing.T, before, after int) int {
	const own, due = 255, 43
	w := newPlanning(t, 100)
	var plans []delivery
	for account := range before + after {
		at := wire.Slot(40)
		if account < after {
			at = due + wire.Slot(account)
		}
		plans = append(plans, w.submit(byte(account), "plan", plan{Name: 1 + account, At: timeOf(at), Ring: ring{Key: -1, Burn: 4100}}))
	}
	w.next(plans...)
	w.next(w.submit(own, "plan", plan{At: timeOf(due) - 1, Ring: ring{Key: -1, Token: own}}))
	w.runTo(400)
	var made wire.Slot
	for _, o := range w.rung() {
		var r ring
		if require.NoError(t, json.Unmarshal(o.Events[0].Data, &r)); r.Token == own {
			made = o.slot
		}
	}
	require.NotZero(t, made)
	return int(made - due)
}

func TestOnlyAccountsThatWereDueEarlierDelayACall(t *testing.T) {
	const before, lines = 20, 3
	require.LessOrEqual(t, lateBetween(t, before, 120), lines*before)
}

func TestManyAccountsThatScheduleAroundACallDoNotDelayIt(t *testing.T) {
	const wait = 30
	var broken error
	if late := lateBetween(t, 100, wait); late > wait {
		broken = fmt.Errorf("it was made %d slots late", late)
	}
	knownbug.Shows(t, broken)
}
