package exchange_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// A trial run sees each key as its own holders leave it, so it can find a page gone that its market still lists.
func TestAnOrderStopsAtAPageThatIsGone(t *testing.T) {
	genesis, err := (&bank.Genesis{Balance: 1, Accounts: []app.Account{{1}}}).Encode()
	require.NoError(t, err)
	for rules, want := range map[wire.Rules]*app.Error{5: app.ErrOutOfFuel, wire.NewestRules: exchange.ErrNotFilled} {
		a, state := exchange.New().Under(rules), resolve.Map{}
		writes, err := resolve.Genesis(a, 1, genesis)
		require.NoError(t, err)
		for _, w := range writes {
			if !strings.HasPrefix(w.Key, "page/") {
				state[w.Key] = w.Value
			}
		}
		order := a.DecodeCall(exchange.CallOrder, []byte(`{"side":"buy","price":2000,"size":1,"fill_or_kill":true}`))
		result := order.Run(resolve.NewOverlay(state), app.Invocation{Chain: 1, Signer: app.Account{1}})
		require.Equal(t, want.Code, result.Err.Code, "version %d", rules)
	}
}
