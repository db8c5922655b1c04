package apptest_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

var (
	deeds = app.NewCounters[app.Account]("errand-deeds")
	mourn = app.NewCounters[app.None]("errand-lapses")
	own   = app.NewTable[app.None, string]("errand-word")
	text  = app.NewTable[app.None, string]("errand-text")

	somebody = apptest.Account("somebody")
)

// hire is the arguments of the call that places an errand.
type hire struct {
	Party   string
	Within  time.Duration
	Memo    string
	Decider app.ChainID
	Amounts []errand.Amount
	Legs    []hired
	Lapsed  string
	Fail    bool // after placing it
}

type hired struct {
	Chain  app.ChainID
	Method string
	Args   json.RawMessage
}

// relay has a call take a text from one chain, add its own word, and pass it on or keep it.
type relay struct {
	From, To app.ChainID
	Say      string // in place of all that
}

func doing(chain app.ChainID, method string, args any) hired {
	data, _ := json.Marshal(args)
	return hired{chain, method, data}
}

func newAgency() *app.Application {
	a := app.New("agency", 1)
	app.Call(a, "hire", "", func(ctx *app.Context, h hire) (app.None, error) {
		e := app.Errand{Party: h.Party, Within: h.Within, Memo: h.Memo, Decider: h.Decider, Lapsed: app.Later(h.Lapsed, nil)}
		for _, leg := range h.Legs {
			e.Legs = append(e.Legs, app.On(leg.Chain, leg.Method, leg.Args))
		}
		for _, amount := range h.Amounts {
			e.Amounts = append(e.Amounts, app.OpenAmount(amount))
		}
		if err := ctx.PlaceErrand(e); err != nil || !h.Fail {
			return app.None{}, err
		}
		return app.None{}, app.ErrFailed
	})
	app.Call(a, "work", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, deeds.Add(ctx, ctx.Signer(), 1)
	})
	app.Call(a, "price", "", func(ctx *app.Context, price uint64) (app.None, error) {
		_, err := ctx.SetAmount("price", price)
		return app.None{}, err
	})
	app.Call(a, "learn", "", func(ctx *app.Context, word string) (app.None, error) {
		own.Set(ctx, app.None{}, word)
		return app.None{}, nil
	})
	app.Call(a, "relay", "", func(ctx *app.Context, r relay) (_ app.None, err error) {
		var heard []byte
		if r.Say != "" {
			return app.None{}, ctx.SendReserved(r.To, []byte(r.Say))
		} else if r.From != 0 {
			heard, err = ctx.Receive(r.From)
		}
		word, _ := own.Get(ctx, app.None{})
		if r.To != 0 && err == nil {
			return app.None{}, ctx.Send(r.To, append(heard, word...))
		}
		text.Set(ctx, app.None{}, string(heard))
		return app.None{}, err
	})
	app.Call(a, "plan", "", func(ctx *app.Context, method string) (app.None, error) {
		return app.None{}, ctx.Schedule("plan", ctx.Time(), method, nil)
	})
	app.Scheduled(a, "mourn", "", func(ctx *app.Context, _ *app.None) error { return mourn.Add(ctx, app.None{}, 1) })
	app.Query(a, "deeds", "", func(v *app.View, of app.Account) (uint64, error) { return deeds.Get(v, of), nil })
	app.Query(a, "lapses", "", func(v *app.View, _ app.None) (uint64, error) { return mourn.Get(v, app.None{}), nil })
	app.Query(a, "text", "", func(v *app.View, _ app.None) (string, error) {
		kept, _ := text.Get(v, app.None{})
		return kept, nil
	})
	return a
}

// agencies are chains with that application, of which the first is the home.
type agencies struct {
	*apptest.Network
	chains []*apptest.Chain
}

func newAgencies(t *testing.T, count int, options ...apptest.Option) agencies {
	return newAgenciesUnder(t, wire.NewestRules, count, options...)
}

func newAgenciesUnder(t *testing.T, rules wire.Rules, count int, options ...apptest.Option) agencies {
	w := agencies{Network: apptest.New(t)}
	for i := range count {
		w.chains = append(w.chains, w.Add(string(rune('a'+i)), newAgency().Under(rules), nil, options...))
	}
	return w
}

// workOn is an errand that does one deed on each of some chains.
func workOn(chains ...app.ChainID) hire {
	h := hire{Party: "crew", Within: time.Second, Lapsed: "mourn"}
	for _, chain := range chains {
		h.Legs = append(h.Legs, doing(chain, "work", app.None{}))
	}
	return h
}

func (w agencies) place(h hire) *apptest.Outcome {
	return w.Submit(w.chains[0].Call(somebody, "hire", h))
}

func (w agencies) deeds() (all []uint64) {
	for _, c := range w.chains {
		all = append(all, apptest.Query[uint64](c, "deeds", app.PartyAccount(1, "crew")))
	}
	return all
}

func (w agencies) lapses() uint64 { return apptest.Query[uint64](w.chains[0], "lapses", nil) }

func TestOfRacingCouriersJustOneCommits(t *testing.T) {
	for rules := wire.Rules(6); rules <= wire.NewestRules; rules++ {
		raceCouriers(t, rules)
	}
}

func raceCouriers(t *testing.T, rules wire.Rules) {
	w := newAgenciesUnder(t, rules, 3)
	w.place(workOn(2, 1, 3)).MustCommit()
	w.place(workOn(2, 1, 3)).MustFail(app.ErrErrandExists)
	outcomes := w.RunTogether(slices.Repeat(w.Errands(), 8)...)
	outcomes[0].MustCommit()
	for _, late := range outcomes[1:] {
		late.MustFail(app.ErrNoErrand)
	}
	require.Empty(t, w.Carry())
	require.Empty(t, w.Advance(time.Minute))
	require.Equal(t, []uint64{1, 1, 1}, w.deeds())
	require.Zero(t, w.lapses())

	sum := pinned.Sum(t, rules)
	for _, c := range w.chains {
		digest := c.Digest()
		sum.Write(digest[:])
	}
}

func TestAnErrandLapsesOnce(t *testing.T) {
	w := newAgencies(t, 2)
	w.place(workOn(1, 2)).MustCommit()
	late := w.Errands()[0]
	require.Empty(t, w.Advance(time.Second-time.Microsecond))
	outcomes := w.Advance(time.Microsecond)
	require.Len(t, outcomes, 1)
	outcomes[0].MustCommit()
	w.Run(late).MustFail(app.ErrNoErrand)
	require.Empty(t, w.Carry())
	require.Empty(t, w.Advance(time.Hour))
	require.Equal(t, []uint64{0, 0}, w.deeds())
	require.EqualValues(t, 1, w.lapses())

	w.Submit(w.chains[0].Call(somebody, errand.Lapse, nil)).MustFail(app.ErrUnknownMethod)
	w.Submit(w.chains[0].Call(somebody, "plan", errand.Lapse)).MustFail(app.ErrUnknownMethod)
}

func TestASessionPlacesOnlyTheErrandsThatItsCallCounts(t *testing.T) {
	// Each letter is a step: ( and ) are around a PayTo, c counts 1, and e places an errand. s schedules a call that places one, and
	// o one that is the program's own.
	var take func(ctx *app.Context, steps string) error
	take = func(ctx *app.Context, steps string) (err error) {
		for i := 0; i < len(steps) && err == nil; i++ {
			switch rest := steps[i+1:]; steps[i] {
			case '(':
				inside, _, _ := strings.Cut(rest, ")")
				i, err = i+len(inside), ctx.PayTo(1, somebody, func() error { return take(ctx, inside) })
			case 'c':
				ctx.CountSpending(1)
			case 's', 'o':
				err = ctx.Schedule(steps+"/"+rest, ctx.Time(), steps[i:i+1], steps+"/"+rest)
			case 'e':
				err = ctx.PlaceErrand(app.Errand{Party: "p", Within: time.Second, Memo: steps + "/" + rest})
			}
		}
		return err
	}
	a, key := app.New("steps", 1), apptest.Account("key")
	app.Call(a, "take", "", func(ctx *app.Context, steps string) (app.None, error) { return app.None{}, take(ctx, steps) })
	place := func(ctx *app.Context, memo string) error {
		return ctx.PlaceErrand(app.Errand{Party: "later", Within: time.Second, Memo: memo})
	}
	app.Scheduled(a, "s", "", place)
	app.Scheduled(a, "o", "", place)
	a.LetSessionsSchedule("o")
	for rules := wire.Rules(6); rules <= wire.NewestRules; rules++ {
		n := apptest.New(t)
		c := n.Add("steps", a.Under(rules), nil)
		grant := app.Grant{Key: key, Role: app.SessionKey, Methods: []string{"take"}, Spend: 100, Expires: apptest.Start.Add(time.Hour).Unix()}
		n.ChangeKeys(somebody, somebody, app.KeyChange{Add: []app.Grant{grant}}, c).MustCommit()
		for steps, counted := range map[string]bool{
			"(ce)": true, "(cece)": true, "e": false, "ce": false, "(e)": false, "(c)e": false, "c(e)": false, "(cee)": false,
			"(cs)": true, "o": true, "(coe)": true, "s": false, "cs": false, "(s)": false, "(css)": false, "(cse)": false,
		} {
			n.Advance(time.Minute)
			if o := n.Submit(c.Call(key, "take", steps).For(somebody)); counted || rules == 6 {
				o.MustCommit()
			} else {
				o.MustFail(app.ErrNotAuthorized)
			}
			n.Advance(time.Minute)
			n.Submit(c.Call(somebody, "take", steps)).MustCommit()
		}
	}
}

func TestOnlyACallThatCommitsPlacesAnErrand(t *testing.T) {
	w, h := newAgencies(t, 2), workOn(2)
	h.Fail = true
	w.place(h).MustFail(app.ErrFailed)
	require.Empty(t, w.Errands())

	elsewhere := newAgencies(t, 2)
	elsewhere.place(workOn(2)).MustCommit()
	var parts []errand.Notice
	for _, event := range elsewhere.place(workOn(1, 2)).MustCommit().Legs[0].Events {
		parts = append(parts, errand.Notice{})
		require.NoError(t, json.Unmarshal(event.Data, &parts[len(parts)-1]))
	}
	require.Len(t, parts, 1)
	w.Run(w.Discover(apptest.Bundle{Legs: []apptest.Leg{
		w.chains[0].Call(somebody, errand.Call, parts[0].Part), w.chains[1].Call(somebody, errand.Call, parts[0].Part),
	}})).MustFail(app.ErrNoErrand)
}

func TestACourierCannotAlterAnErrand(t *testing.T) {
	w, h := newAgencies(t, 4), workOn(1, 2)
	h.Legs, h.Decider = append(h.Legs, doing(3, "price", 7)), 3
	h.Amounts = []errand.Amount{{Name: "price", Setter: 3, Min: 5, Max: 9}}
	w.place(h).MustCommit()
	word := string(w.Errands()[0].Messages[0].Data)
	for name, c := range map[string]struct {
		alter func(*apptest.Bundle)
		want  *app.Error
	}{
		"no deciding leg":      {func(b *apptest.Bundle) { b.Decider = nil }, app.ErrErrandShape},
		"another deciding leg": {func(b *apptest.Bundle) { b.Decider = w.chains[1] }, app.ErrErrandShape},
		"other bounds":         {func(b *apptest.Bundle) { b.Amounts[0].Min = 0 }, app.ErrErrandShape},
		"a leg less":           {func(b *apptest.Bundle) { b.Legs, b.Messages = slices.Delete(b.Legs, 1, 2), b.Messages[1:] }, app.ErrErrandShape},
		"a leg more":           {func(b *apptest.Bundle) { b.Legs = append(b.Legs, w.chains[3].Call(somebody, "work", nil)) }, app.ErrErrandShape},
		"the home alone":       {func(b *apptest.Bundle) { *b = apptest.Bundle{Legs: b.Legs[:1]} }, app.ErrErrandShape},
		"a further call":       {func(b *apptest.Bundle) { b.Legs[1] = b.Legs[1].Then("work", nil) }, app.ErrBadArguments},
		"a plain leg":          {func(b *apptest.Bundle) { b.Legs[1] = w.chains[1].Call(somebody, "work", nil) }, app.ErrMessages},
		"a swallowed word":     {func(b *apptest.Bundle) { b.Legs[1] = w.chains[1].Call(somebody, "relay", relay{From: 1}) }, app.ErrMessages},
		"no word":              {func(b *apptest.Bundle) { b.Legs[0], b.Messages = w.chains[0].Call(somebody, "work", nil), nil }, app.ErrMessages},
		"a forged word": {func(b *apptest.Bundle) {
			b.Legs[0] = w.chains[0].Call(somebody, "relay", relay{To: 2, Say: word}).Then("relay", relay{To: 3, Say: word})
		}, app.ErrMessages},
	} {
		b := w.Errands()[0]
		c.alter(&b)
		require.ErrorIs(t, w.Run(b).Err, c.want, name)
	}
	require.Equal(t, []uint64{0, 0, 0, 0}, w.deeds())
	w.Carry()[0].MustCommit()
	require.Equal(t, []uint64{1, 1, 0, 0}, w.deeds())
}

func TestAResultPassesThroughEightChains(t *testing.T) {
	w, h := newAgencies(t, 8), workOn()
	for _, c := range w.chains {
		w.Submit(c.Call(somebody, "learn", c.Name)).MustCommit()
		h.Legs = append(h.Legs, doing(c.ID, "relay", relay{From: c.ID - 1, To: (c.ID + 1) % 9}))
	}
	h.Memo = strings.Repeat("a long errand takes several events", 90)
	w.place(h).MustCommit()
	stale := w.Errands()[0]
	w.Submit(w.chains[3].Call(somebody, "learn", "D")).MustCommit()
	w.Run(stale).MustFail(app.ErrMessages)
	w.Carry()[0].MustCommit()
	require.Equal(t, "abcDefg", apptest.Query[string](w.chains[7], "text", nil))
}

func TestAContendedHomeNeedNotDecide(t *testing.T) {
	w := newAgencies(t, 2, apptest.Contended())
	w.place(workOn(1, 2)).MustCommit()
	w.Carry()[0].MustCommit()
}

func TestErrandsNestFourDeep(t *testing.T) {
	w, h := newAgencies(t, 1), workOn(1)
	for range app.MaxErrandDepth {
		h.Legs = []hired{doing(1, "hire", h)}
	}
	w.place(h).MustCommit()
	outcomes := w.Carry()
	require.Len(t, outcomes, app.MaxErrandDepth)
	require.ErrorContains(t, outcomes[len(outcomes)-1].Err, "only 4 deep")
}

func TestAnErrandThatNoBundleCouldCarryIsRefused(t *testing.T) {
	w := newAgencies(t, 2)
	for words, spoil := range map[string]func(*hire){
		"lasts from":          func(h *hire) { h.Within = app.MaxErrandLife + 1 },
		"1 ms":                func(h *hire) { h.Within = 0 },
		"party's name":        func(h *hire) { h.Party = "" },
		"4096 bytes":          func(h *hire) { h.Memo = strings.Repeat("x", app.MaxErrandBytes) },
		"chain of its own":    func(h *hire) { *h = workOn(2, 2) },
		"at most 8 chains":    func(h *hire) { *h = workOn(2, 3, 4, 5, 6, 7, 8, 9) },
		"deciding leg":        func(h *hire) { h.Decider = 3 },
		"setter":              func(h *hire) { h.Amounts = []errand.Amount{{Name: "price", Setter: 3, Max: 1}} },
		"declared no call":    func(h *hire) { h.Lapsed = "work" },
		`not "_set_keys"`:     func(h *hire) { h.Legs[0].Method = app.SetKeysCall },
		`not "a scheduled ca`: func(h *hire) { h.Legs[0].Method = app.ScheduledMethod("mourn") },
	} {
		h := workOn(2)
		spoil(&h)
		require.ErrorContains(t, w.place(h).Err, words)
	}
	require.Empty(t, w.Errands())
}

func TestAnEVMChainRefusesAGoCallSoTheErrandLapses(t *testing.T) {
	w := newAgencies(t, 1)
	evm := w.Add("evm", newAgency(), nil, apptest.EVM(7, wire.DefaultGasPerSecond))
	w.place(workOn(1, 2)).MustCommit()
	refused := w.Carry()[0].MustFail(app.ErrBadArguments)
	require.Equal(t, evm, refused.Culprit)
	require.ErrorContains(t, refused.Err, "lists its calls in its arguments")
	w.Advance(time.Second)
	require.Equal(t, []uint64{0}, w.deeds())
	require.EqualValues(t, 1, w.lapses())
}

func TestOldSlotsKnowNoErrands(t *testing.T) {
	old, err := apptest.NewSerial(newAgency().Under(5), 1, nil)
	require.NoError(t, err)
	call := func(method string, args any, messages ...app.Message) *app.Error {
		return old.Call(app.Invocation{Chain: 1, Time: 1, Messages: messages}, method, doing(1, method, args).Args).Err
	}
	require.ErrorContains(t, call("hire", workOn(1)), "no errands yet")
	require.Equal(t, app.ErrUnknownMethod, call(errand.Call, nil))
	require.Equal(t, app.ErrUnknownMethod, call(app.ScheduledMethod(errand.Lapse), nil))
	word := errand.Word([32]byte{})
	require.Nil(t, call("relay", relay{To: 2, Say: string(word)}, app.Message{From: 1, To: 2, Data: word}))
	require.Nil(t, call("relay", relay{From: 2}, app.Message{From: 2, To: 1, Data: word}))
}

func FuzzErrand(f *testing.F) {
	f.Add([]byte(`{"home":1,"party":"crew","until":9,"depth":1,"legs":[{"chain":1,"calls":[{"call":"work","args":{}}]}]}`))
	chain, err := apptest.NewSerial(newAgency(), 1, nil)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, data []byte) {
		result := chain.Try(app.Invocation{Chain: 1}, errand.Call, data)
		require.NotNil(t, result.Err, "none was placed, and no home has vouched")
		require.Empty(t, result.Panic)
		notice, err := json.Marshal(errand.Notice{ID: errand.IDOf(data), Board: errand.Board, Part: data})
		require.NoError(t, err)
		for _, news := range errand.Read(1, []app.Event{{Name: errand.EventPlaced, Data: data}, {Name: errand.EventPlaced, Data: notice}}) {
			require.NoError(t, news.Placed.Check())
		}
	})
}
