package resolve_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/errand"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/speculate"
	"harborline.example/harborline/internal/wire"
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
