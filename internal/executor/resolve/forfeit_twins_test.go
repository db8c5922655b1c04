package resolve_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// newTwinsHome has wages with further ways to come to an errand.
func newTwinsHome(t *testing.T) *home {
	a := wages()
	app.Call(a, "planDated", "", func(ctx *app.Context, _ string) (app.None, error) {
		return app.None{}, ctx.Schedule("a", ctx.Time().Add(time.Second), "payday", fmt.Sprint(ctx.Time().UnixMicro()))
	})
	app.Call(a, "planBackOff", "", func(ctx *app.Context, first wire.Time) (app.None, error) {
		return app.None{}, ctx.Schedule("a", ctx.Time().Add(time.Second+8*ctx.Time().Sub(first.Std())), "payday", "a")
	})
	app.Scheduled(a, "relay", "", func(ctx *app.Context, memo string) error {
		return ctx.Schedule(memo, ctx.Time().Add(time.Second), "payday", memo)
	})
	app.Call(a, "planRelay", "", func(ctx *app.Context, memo string) (app.None, error) {
		return app.None{}, ctx.Schedule(memo, ctx.Time().Add(time.Second), "relay", memo)
	})
	loop := func(ctx *app.Context, memo string) error {
		return errors.Join(ctx.Schedule(memo, ctx.Time(), "payday", memo), ctx.Schedule("loop", ctx.Time().Add(time.Second), "loop", memo))
	}
	app.Scheduled(a, "loop", "", loop)
	app.Call(a, "planLoop", "", func(ctx *app.Context, memo string) (app.None, error) { return app.None{}, loop(ctx, memo) })
	app.Call(a, "hold", "", func(ctx *app.Context, _ string) (app.None, error) {
		ctx.Set("held", []byte{1})
		return app.None{}, nil
	})
	app.Call(a, "planHeld", "", func(ctx *app.Context, memo string) (app.None, error) {
		ctx.Set("held", []byte{2})
		return app.None{}, ctx.Schedule(memo, ctx.Time().Add(time.Second), "payday", memo)
	})
	h := &home{lone: newLone(t, a, resolve.Map{})}
	h.digests = sha256.New()
	h.onStep = func(in resolve.Input, _ *resolve.Output) { h.slices = append(h.slices, in) }
	return h
}

// loseACall has a forfeit stray, long before anything that follows.
func (h *home) loseACall() {
	h.order(false, 3, "paid", "other")
	h.lost = append(h.lost, h.slot)
	h.idle(2 * wageLife)
}

// awaitErrand idles until the chain has placed so many, and returns the last.
func (h *home) awaitErrand(count int) *errand.Placed {
	for range settled {
		if _, placed := h.news(); len(placed) >= count {
			return placed[count-1]
		}
		h.idle(1)
	}
	require.FailNow(h.t, "no errand was placed")
	return nil
}

func TestAnErrandThatAForfeitPlacesAfterItsBundleEndsAsForfeited(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, method string
		args         any
		lost         bool
	}{
		{"a leg has scheduled it", "plan", "a", false},
		{"a scheduled call stands between", "planRelay", "a", false},
		{"its bundle is lost", "plan", "a", true},
		{"its terms name the leg's time", "planDated", "a", false},
		{"it is later than the leg was", "planBackOff", timeOf(2*wageLife + 2), false},
	} {
		for _, then := range []string{"nobody carries it", "it is carried", "the log is silent"} {
			t.Run(c.name+", and "+then, func(t *testing.T) {
				t.Parallel()
				h := newTwinsHome(t)
				h.config.Params.Deadline, h.config.Params.ReportAge = 12, 4 // so that the errand outlasts the forfeit
				h.replica.Chain = versioned.New(h.config)
				h.loseACall()
				yes := h.order(true, 1, c.method, c.args)
				h.idle(8)
				h.yes(yes)
				yes = h.carry(h.awaitErrand(1))
				if h.yes(yes); then == "the log is silent" {
					h.idle(100)
				}
				if c.lost {
					h.redo(true, yes.Place.Slot)
				} else {
					h.redo(true)
				}
				if twin := h.awaitErrand(1); then == "it is carried" {
					h.idle(8)
					h.yes(h.carry(twin))
				}
				h.idle(settled)
				h.requireEnds(t, 0, 0, errand.EventPlaced, errand.EventForfeited)

				h.order(false, 1, "plan", "a") // the next of its kind is in no doubt
				h.yes(h.carry(h.awaitErrand(2)))
				h.idle(settled)
				h.requireEnds(t, 1, 0, errand.EventPlaced, errand.EventForfeited, errand.EventPlaced, errand.EventDone)
			})
		}
	}
}

// A leg runs later once the chain has strayed, so its errand gets another id than the one that was carried.
func TestAnErrandThatAForfeitHasPlacedAnewDoesNotLapse(t *testing.T) {
	t.Parallel()
	for pause := range wageLife - 2 {
		h := newTwinsHome(t)
		h.loseACall()
		h.yes(h.order(true, 1, "pay", "a"))
		h.idle(pause)
		yes := h.carry(h.newest())
		h.idle(5) // so that the new end may come between the bundle and its commit
		h.yes(yes)
		h.requireEnds(t, 1, 0, errand.EventPlaced, errand.EventDone)
		h.redo(true)
		h.idle(settled)
		h.requireEnds(t, 0, 0, errand.EventPlaced, errand.EventForfeited)
	}
}

// Each scheduled call waits for a slice that tells the time, so the second of two is later than the leg was.
func TestALostErrandThatAForfeitPlacesByTwoScheduledCallsDoesNotLapse(t *testing.T) {
	t.Parallel()
	for pause := range 24 {
		h := newTwinsHome(t)
		if pause >= 12 {
			h.loseACall()
		}
		yes := h.order(true, 1, "planRelay", "a")
		h.idle(pause % 12)
		h.yes(yes)
		yes = h.carry(h.awaitErrand(1))
		h.yes(yes)
		h.idle(100)
		h.redo(true, yes.Place.Slot)
		h.idle(settled)
		h.requireEnds(t, 0, 0, errand.EventPlaced, errand.EventForfeited)
	}
}

// endEarly has a call wait for a hold, which it does not once the chain has strayed. Its errand's bundle comes between the two ends.
func endEarly(t *testing.T, strays bool) *home {
	h := newTwinsHome(t)
	if strays {
		h.loseACall()
	}
	yes := h.order(true, 2, "hold", "")
	h.order(false, 1, "planHeld", "a")
	h.idle(10)
	h.yes(yes)
	e := h.awaitErrand(1)
	h.idle(wageLife - 3)
	h.yes(h.carry(e))
	h.requireEnds(t, 1, 0, errand.EventPlaced, errand.EventDone)
	h.redo(true)
	h.idle(settled)
	return h
}

func TestAnErrandWhoseCallHadWaitedForAHoldDoesNotLapseInAForfeit(t *testing.T) {
	t.Parallel()
	endEarly(t, false).requireEnds(t, 1, 0, errand.EventPlaced, errand.EventDone)
	endEarly(t, true).requireEnds(t, 0, 0, errand.EventPlaced, errand.EventForfeited)
}

// The errand's end comes before the report that shows the replay's no to be wrong.
func TestAnErrandWhoseLegNowFailsDoesNotLapseBeforeTheForfeitStrays(t *testing.T) {
	t.Parallel()
	a, mended := wages(), false
	app.Call(a, "fickle", "", func(*app.Context, app.None) (app.None, error) {
		if mended {
			return app.None{}, app.ErrFailed
		}
		return app.None{}, nil
	})
	app.Call(a, "payFickle", "", func(ctx *app.Context, memo string) (app.None, error) {
		return app.None{}, ctx.PlaceErrand(app.Errand{
			Party: "boss", Within: wageLife * slotMicros * time.Microsecond, Lapsed: app.Later("lapsed", memo),
			Legs: []app.ErrandLeg{app.On(1, "fickle", nil), app.On(2, "paid", memo)},
		})
	})
	h := &home{lone: newLone(t, a, resolve.Map{})}
	h.digests, h.onStep = sha256.New(), func(in resolve.Input, _ *resolve.Output) { h.slices = append(h.slices, in) }
	h.order(false, 1, "payFickle", "a")
	h.idle(wageLife - 2)
	yes, late := h.carry(h.newest()), []wire.Report(nil)
	for range 3 {
		late, h.own = append(late, h.own...), nil
		h.order(false, 3, "paid", "other") // which tells the time
	}
	h.own = append(late, h.own...)
	h.yes(yes)
	h.requireEnds(t, 0, 0, errand.EventPlaced, errand.EventDone)
	mended = true
	h.redo(true)
	h.idle(settled)
	h.requireEnds(t, 0, 0, errand.EventPlaced, errand.EventForfeited)
}

func TestAnErrandThatNoBundleHasCarriedLapsesAtTheEndOfAForfeit(t *testing.T) {
	t.Parallel()
	h := newTwinsHome(t)
	h.loseACall()
	h.order(false, 1, "pay", "a")
	h.idle(5 * wageLife)
	h.redo(true)
	h.requireEnds(t, 0, 0, errand.EventPlaced)
	h.idle(settled)
	h.requireEnds(t, 0, 1, errand.EventPlaced, errand.EventLapsed)
}

func TestALoopThatAForfeitHasMadeLateComesOutOfDoubt(t *testing.T) {
	t.Parallel()
	h := newTwinsHome(t)
	h.loseACall()
	yes := h.order(true, 1, "planLoop", "a")
	h.idle(3)
	h.yes(yes)
	h.idle(50)
	h.loseACall()
	h.redo(true)
	h.idle(2 * settled)
	told, _ := h.news()
	require.Contains(t, told, errand.EventForfeited)
	h.yes(h.carry(h.newest()))
	require.EqualValues(t, 1, h.count("paid a"))
}

// Whether the call was due before the loss at first depends on the program, and the log has nothing else of the bundle.
func TestALostErrandWhoseDelayGrewWithItsLegsTimeDoesNotLapse(t *testing.T) {
	t.Parallel()
	h := newTwinsHome(t)
	h.loseACall()
	yes := h.order(true, 1, "planBackOff", timeOf(h.slot+1))
	h.idle(8)
	h.yes(yes)
	yes = h.carry(h.awaitErrand(1))
	h.yes(yes)
	h.redo(true, yes.Place.Slot)
	h.idle(settled)
	var broken error
	if h.count("lapsed a") > 0 {
		broken = errors.New("an errand's Lapsed ran, though its bundle stands")
	}
	knownbug.Shows(t, broken)
}
