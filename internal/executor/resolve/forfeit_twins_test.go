package resolve_test

import (
	"crypto/sha256"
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
		{"it is later than the leg was", "planBackOff", timeOf(1), false},
	} {
		for _, then := range []string{"nobody carries it", "it is carried", "the log is silent"} {
			t.Run(c.name+", and "+then, func(t *testing.T) {
				t.Parallel()
				h := newTwinsHome(t)
				h.config.Params.Deadline, h.config.Params.ReportAge = 12, 4 // so that the errand outlasts the forfeit
				h.replica.Chain = versioned.New(h.config)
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

// Each scheduled call waits for a slice that tells the time, so the second of two is later than the leg was.
func TestALostErrandThatAForfeitPlacesByTwoScheduledCallsDoesNotLapse(t *testing.T) {
	t.Parallel()
	var lapses uint64
	for pause := range 12 {
		h := newTwinsHome(t)
		yes := h.order(true, 1, "planRelay", "a")
		h.idle(pause)
		h.yes(yes)
		yes = h.carry(h.awaitErrand(1))
		h.yes(yes)
		h.idle(100)
		h.redo(true, yes.Place.Slot)
		h.idle(settled)
		lapses += h.count("lapsed a")
	}
	showLapses(t, lapses)
}

func showLapses(t *testing.T, lapses uint64) {
	var broken error
	if lapses > 0 {
		broken = fmt.Errorf("an errand's Lapsed ran %d times, though its bundle stands", lapses)
	}
	knownbug.Shows(t, broken)
}

// lapseEarly has a call wait for a hold, which it does not in a forfeit. Its errand's bundle comes between the two ends.
func lapseEarly(t *testing.T) *home {
	h := newTwinsHome(t)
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

func TestAnErrandThatAForfeitEndsBeforeItsBundleDoesNotLapse(t *testing.T) {
	t.Parallel()
	showLapses(t, lapseEarly(t).count("lapsed a"))
}

func TestAnErrandThatAForfeitEndsBeforeItsBundleIsNotCarriedAtItsNextTry(t *testing.T) {
	t.Parallel()
	h := lapseEarly(t)
	h.order(false, 1, "pay", "a")
	h.yes(h.carry(h.newest()))
	require.Zero(t, h.count("paid a"))
}
