package resolve_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// Every other bundle has a deciding leg that its errand does not name.
func TestAGuessedLegOfAnErrandKnowsItsBundlesShape(t *testing.T) {
	t.Parallel()
	const bundles = 40
	run := func(s *speculate.Speculator) *lone {
		l := newLone(t, app.New("bystander", 1), resolve.Map{})
		l.replica.speculator = s
		var entries []resolve.Entry
		for i := range bundles {
			data, _ := json.Marshal(errand.Terms{Home: 2, Party: "crew", Until: wire.Time(i), Depth: 1, Legs: []errand.Leg{{Chain: 1}, {Chain: 2}}})
			h := wire.Header{
				Expiry: timeOf(l.slot + 500), Legs: []wire.LegRef{{Chain: 1}, {Chain: 2}}, Decider: wire.ChainID(i % 2 * 2),
				Messages: []wire.LegMessage{{From: 2, To: 1, Data: errand.Word(errand.IDOf(data))}},
			}
			leg := wire.Leg{Signer: app.Account{byte(i + 1)}, Method: errand.Call, Args: data}
			entries = append(entries, resolve.Entry{ID: h.ID(), Entry: &wire.Entry{Header: h, Leg: leg}})
		}
		l.step(resolve.Input{Batches: []resolve.Batch{{Entries: entries}}})
		verdicts := l.replica.Unconfirmed()[0].Verdicts
		require.Len(t, verdicts, bundles)
		for i, v := range verdicts {
			require.Equal(t, []string{"", app.ErrErrandShape.Code}[i%2], v.Reason.Name)
		}
		return l
	}
	guesser := speculate.Seeded(1)
	require.Equal(t, run(nil).replica.Digest(), run(guesser).replica.Digest())
	require.Positive(t, guesser.Stats().Replayed)
}

// Under version 5 any call of the home could have sent its word, or an answer.
func TestABundleFromBeforeTheSwitchCarriesNoErrandAndNoAnswer(t *testing.T) {
	t.Parallel()
	a := app.New("bystander", 1)
	app.Call(a, "read", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		_, err := ctx.ReceiveNumber(2, "q", 1, "")
		return app.None{}, err
	})
	terms, _ := json.Marshal(errand.Terms{Home: 2, Party: "crew", Depth: 1, Decider: 1, Legs: []errand.Leg{{Chain: 1}, {Chain: 2}}})
	for message, leg := range map[string]wire.Leg{
		string(errand.Word(errand.IDOf(terms))):         {Method: errand.Call, Args: terms},
		`{"_answer":"q","args":1,"field":"","value":5}`: {Method: "read"},
	} {
		for before, want := range []string{"", app.ErrUnknownMethod.Code} {
			cfg := resolve.Config{Chain: 1, App: a.Under(wire.Rules(6 - before)), Sixth: wire.Slot(1 + before), Params: wire.DefaultParams(), Limits: resolve.DefaultLimits()}
			h := wire.Header{
				Expiry: timeOf(500), Legs: []wire.LegRef{{Chain: 1}, {Chain: 2}}, Decider: 1, Messages: []wire.LegMessage{{From: 2, To: 1, Data: []byte(message)}},
			}
			c, entry := resolve.New(cfg), resolve.Entry{ID: h.ID(), Entry: &wire.Entry{Header: h, Leg: leg}}
			_, err := c.Step(resolve.Map{}, resolve.Input{Slot: 1, Time: timeOf(1), Batches: []resolve.Batch{{Entries: []resolve.Entry{entry}}}})
			require.NoError(t, err)
			cfg.App = a.Under(6)
			c.Configure(cfg)
			yes := wire.Report{Chain: 2, Slot: 1, Verdicts: []wire.Verdict{{ID: h.ID(), Place: wire.Place{Slot: 1}, Chains: h.Chains()}}}
			out, err := c.Step(resolve.Map{}, resolve.Input{Slot: 2, Time: timeOf(2), Reports: []wire.Report{yes}})
			require.NoError(t, err)
			require.Equal(t, want, out.Report.Verdicts[0].Reason.Name, message)
		}
	}
}
