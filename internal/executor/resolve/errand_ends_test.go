package resolve_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

const (
	wageLife    = 20 // slots
	courierByte = 9
)

// wages places errands with a leg on chain 2, and counts what becomes of them.
func wages() *app.Application {
	a := app.New("wages", 1)
	place := func(ctx *app.Context, memo string) error {
		return ctx.PlaceErrand(app.Errand{
			Party: "boss", Within: wageLife * slotMicros * time.Microsecond, Memo: memo, Lapsed: app.Later("lapsed", memo),
			Legs: []app.ErrandLeg{app.On(1, "paid", memo), app.On(2, "paid", memo)},
		})
	}
	app.Call(a, "pay", "", func(ctx *app.Context, memo string) (app.None, error) { return app.None{}, place(ctx, memo) })
	app.Scheduled(a, "payday", "", place)
	app.Call(a, "plan", "", func(ctx *app.Context, memo string) (app.None, error) {
		return app.None{}, ctx.Schedule(memo, ctx.Time().Add(time.Second), "payday", memo)
	})
	app.Call(a, "forget", "", func(ctx *app.Context, name []byte) (app.None, error) {
		ctx.Unschedule(string(name))
		return app.None{}, nil
	})
	app.Call(a, "paid", "", func(ctx *app.Context, memo string) (app.None, error) { return app.None{}, ctx.Add("paid "+memo, 1) })
	app.Scheduled(a, "lapsed", "", func(ctx *app.Context, memo string) error { return ctx.Add("lapsed "+memo, 1) })
	return a
}

// home is chain 1 of wages. It keeps its slices, so that it can run them again.
type home struct {
	*lone
	slices []resolve.Input
	calls  wire.Calls
	lost   []wire.Slot // whose batches every redo lacks
}

func newHome(t *testing.T, rules wire.Rules) *home {
	h := &home{lone: newLone(t, wages().Under(rules), resolve.Map{})}
	h.digests = pinned.Sum(t, rules)
	h.onStep = func(in resolve.Input, out *resolve.Output) {
		h.slices, h.calls = append(h.slices, in), append(h.calls, out.Calls...)
		h.digests.Write(codec.Encode(&out.Calls))
	}
	return h
}

// underSixthAndLater plays a story under each version that has errands. Under version 6 only its sum counts.
func underSixthAndLater(t *testing.T, story func(h *home) (check func(*testing.T))) {
	t.Parallel()
	sinceSixth(t, func(t *testing.T, rules wire.Rules) {
		if check := story(newHome(t, rules)); rules.Since7() {
			check(t)
		}
	})
}

func sinceSixth(t *testing.T, test func(*testing.T, wire.Rules)) {
	for rules := wire.Rules(6); rules <= wire.NewestRules; rules++ {
		t.Run(fmt.Sprint(int(rules)), func(t *testing.T) { test(t, rules) })
	}
}

func (h *home) idle(slots int) {
	for range slots {
		h.step(resolve.Input{})
	}
}

// news lists the events of errands so far, with those that were placed.
func (h *home) news() (events []string, placed []*errand.Placed) {
	for _, o := range h.outcomes {
		for _, n := range errand.Read(1, o.Events) {
			if events = append(events, n.Event); n.Placed != nil {
				placed = append(placed, n.Placed)
			}
		}
	}
	return events, placed
}

func (h *home) newest() *errand.Placed {
	_, placed := h.news()
	return placed[len(placed)-1]
}

// carry orders an errand's bundle, and returns chain 2's yes to it.
func (h *home) carry(e *errand.Placed) wire.Verdict {
	h.salt++
	header := wire.Header{
		Expiry: timeOf(h.slot + 500), Salt: [8]byte{h.salt}, Legs: []wire.LegRef{{Chain: 1}, {Chain: 2}},
		Messages: []wire.LegMessage{{From: 1, To: 2, Data: errand.Word(e.ID)}},
	}
	leg := wire.Leg{Signer: app.Account{courierByte}, Method: errand.Call, Args: e.Bytes}
	h.step(resolve.Input{Batches: []resolve.Batch{{Entries: []resolve.Entry{{ID: header.ID(), Entry: &wire.Entry{Header: header, Leg: leg}}}}}})
	return wire.Verdict{ID: header.ID(), Place: wire.Place{Slot: h.slot}, Chains: header.Chains()}
}

// redo runs all slots again from the genesis, as after a checkpoint in the newest one, and without the batches of some.
func (h *home) redo(forfeit bool, lost ...wire.Slot) {
	if h.config.ForgivenUntil = h.slot; forfeit {
		h.config.Forfeit = h.slot
	}
	h.replica, h.outcomes, h.calls, h.own = replica{Chain: versioned.New(h.config), state: resolve.Map{}}, nil, nil, nil
	for _, in := range h.slices {
		if slices.Contains(lost, in.Slot) || slices.Contains(h.lost, in.Slot) {
			in.Batches = []resolve.Batch{{}}
		}
		h.slot = in.Slot
		out, err := h.replica.step(in)
		require.NoError(h.t, err)
		h.digests.Write(out.Digest[:])
		h.outcomes, h.calls = append(h.outcomes, out.Outcomes...), append(h.calls, out.Calls...)
		h.restore()
	}
	h.slices = nil
}

// requireEnds takes the counts of the errand "a", and the events of all.
func (h *home) requireEnds(t *testing.T, paid, lapsed uint64, events ...string) {
	t.Helper()
	told, _ := h.news()
	require.Equal(t, events, told)
	require.Equal(t, [2]uint64{paid, lapsed}, [2]uint64{h.count("paid a"), h.count("lapsed a")})
}

// settled is long enough for a forfeit to end, and any errand.
const settled = 320

func TestAForfeitMakesScheduledCallsInTheirOwnSlots(t *testing.T) {
	underSixthAndLater(t, func(h *home) func(*testing.T) {
		h.order(false, 1, "plan", "a")
		h.idle(15)
		h.yes(h.carry(h.newest()))
		h.order(false, 1, "plan", "b") // which nobody carries
		h.idle(3 * wageLife)
		h.order(false, 1, "paid", "other")
		lost := h.slot
		h.idle(5)
		h.redo(true, lost)
		h.idle(settled)
		return func(t *testing.T) {
			h.requireEnds(t, 1, 0, errand.EventPlaced, errand.EventDone, errand.EventPlaced, errand.EventLapsed)
			require.EqualValues(t, 1, h.count("lapsed b"))
		}
	})
}

func TestAnErrandThatALostBatchMayHaveCarriedDoesNotLapse(t *testing.T) {
	underSixthAndLater(t, func(h *home) func(*testing.T) {
		h.order(false, 1, "pay", "a")
		yes := h.carry(h.newest())
		h.yes(yes)
		h.idle(2)
		h.redo(true, yes.Place.Slot)
		h.idle(settled)
		h.order(false, 1, "pay", "b") // which is too late to be in doubt
		h.idle(2 * wageLife)
		return func(t *testing.T) {
			h.requireEnds(t, 0, 0, errand.EventPlaced, errand.EventForfeited, errand.EventPlaced, errand.EventLapsed)
			require.EqualValues(t, 1, h.count("lapsed b"))
		}
	})
}

func TestAnErrandThatALostBatchMayHaveCarriedIsNotCarriedAgain(t *testing.T) {
	underSixthAndLater(t, func(h *home) func(*testing.T) {
		h.config.Params.Deadline, h.config.Params.ReportAge = 8, 4 // so that the errand outlasts the forfeit
		h.replica.Chain = versioned.New(h.config)
		h.order(false, 1, "pay", "a")
		e := h.newest()
		yes := h.carry(e)
		h.yes(yes)
		h.redo(true, yes.Place.Slot)
		h.idle(10)
		h.yes(h.carry(e))
		h.order(false, 1, "pay", "b")
		h.yes(h.carry(h.newest()))
		h.idle(settled)
		return func(t *testing.T) {
			h.requireEnds(t, 0, 0, errand.EventPlaced, errand.EventPlaced, errand.EventDone, errand.EventForfeited)
			require.EqualValues(t, 1, h.count("paid b"))
		}
	})
}

func TestAForfeitKeepsAnErrandThatCommittedAfterItsEnd(t *testing.T) {
	underSixthAndLater(t, func(h *home) func(*testing.T) {
		h.order(false, 1, "pay", "a")
		yes := h.carry(h.newest())
		h.idle(2 * wageLife)
		h.yes(yes)
		h.idle(2)
		h.redo(true)
		h.idle(settled)
		return func(t *testing.T) { h.requireEnds(t, 1, 0, errand.EventPlaced, errand.EventDone) }
	})
}

func TestAForfeitThatHasLostNothingKeepsTheErrandOfALeg(t *testing.T) {
	underSixthAndLater(t, func(h *home) func(*testing.T) {
		h.yes(h.order(true, 1, "pay", "a"))
		h.yes(h.carry(h.newest()))
		h.idle(2)
		h.redo(true)
		h.idle(settled)
		return func(t *testing.T) { h.requireEnds(t, 1, 0, errand.EventPlaced, errand.EventDone) }
	})
}

// The first lapse aborts, since it waits too long for a bundle. Its next try is stored under a name that follows from its id.
func TestNoCallCanTakeBackALapseThatIsMadeAgain(t *testing.T) {
	underSixthAndLater(t, func(h *home) func(*testing.T) {
		h.config.Contended = true
		h.replica.Configure(h.config)
		h.order(false, 1, "pay", "a")
		h.carry(h.newest())
		aborted := func(o wire.Outcome) bool { return o.Reason.Cause == wire.Conflict }
		for h.slot < settled && !slices.ContainsFunc(h.outcomes, aborted) {
			h.order(false, 3, "paid", "other") // which keeps the time moving
		}
		first := h.outcomes[slices.IndexFunc(h.outcomes, aborted)]
		name := append(binary.AppendUvarint([]byte("harborline/scheduled/1\x00\x01"), uint64(first.Place.Slot)), 0)
		require.Equal(h.t, first.ID, wire.ID(sha256.Sum256(name)))
		h.order(false, 2, "forget", name)
		h.idle(settled)
		return func(t *testing.T) { h.requireEnds(t, 0, 1, errand.EventPlaced, errand.EventLapsed) }
	})
}

func TestAnErrandsOutcomeNamesItsPartyOnceItCommits(t *testing.T) {
	underSixthAndLater(t, func(h *home) func(*testing.T) {
		h.order(false, 1, "pay", "a")
		e := h.newest()
		h.yes(h.carry(e))
		h.yes(h.carry(e))
		return func(t *testing.T) {
			require.Equal(t, wire.Calls{
				{Signer: app.Account{1}, Method: "pay"},
				{Signer: app.PartyAccount(1, "boss"), Method: errand.Call},
				{Signer: app.Account{courierByte}, Method: errand.Call}, // anybody can claim a party
			}, h.calls)
		}
	})
}

func TestNewResultsMayAskForTheTimeInOtherSlots(t *testing.T) {
	t.Parallel()
	forgotten, _ := json.Marshal([]byte("a"))
	for name, lose := range map[string]func(h *home){
		"the lost call had an appointment made": func(h *home) { h.order(false, 1, "pay", "a") },
		"it had one taken back": func(h *home) {
			h.order(false, 1, "plan", "a")
			h.order(false, 1, "forget", json.RawMessage(forgotten))
		},
	} {
		for _, rules := range []wire.Rules{6, wire.NewestRules} {
			t.Run(name, func(t *testing.T) {
				for pause := range 3 * wageLife {
					h := &home{lone: newLone(t, wages().Under(rules), resolve.Map{})}
					h.digests, h.onStep = sha256.New(), func(in resolve.Input, _ *resolve.Output) { h.slices = append(h.slices, in) }
					lose(h)
					lost := h.slot
					h.idle(pause)
					h.yes(h.order(true, 2, "paid", "before"))
					h.idle(3 * wageLife)
					h.redo(false, lost)
					h.idle(int(h.config.Params.ReportAge))
					h.yes(h.order(true, 2, "paid", "after"))
					require.Equal(t, [2]uint64{1, 1}, [2]uint64{h.count("paid before"), h.count("paid after")})
				}
			})
		}
	}
}

func TestNewResultsMustStillReachEachVerdict(t *testing.T) {
	t.Parallel()
	h := newLone(t, wages(), resolve.Map{})
	h.config.ForgivenUntil = 100
	h.replica.Configure(h.config)
	yes := h.order(true, 1, "paid", "a")
	for _, verdicts := range [][]wire.Verdict{nil, {{ID: yes.ID, Place: yes.Place, Chains: yes.Chains, Reason: wire.Reason{Cause: wire.Failed}}}} {
		c, err := versioned.Restore(h.config, h.slot, h.replica.Snapshot(), h.replica.IDs())
		require.NoError(t, err)
		_, err = c.Step(h.replica.state, resolve.Input{Slot: 2, Time: timeOf(2), Reports: []wire.Report{{Chain: 1, Slot: 1, Verdicts: verdicts}}})
		require.ErrorIs(t, err, resolve.ErrDiverged)
	}
}
