package exchange

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// oldChain is an exchange that began under older rules.
type oldChain struct {
	t      *testing.T
	config resolve.Config
	chain  *versioned.Chain
	state  resolve.Map
	slot   wire.Slot
}

func newOldChain(t *testing.T, rules wire.Rules, funds uint64) *oldChain {
	c := &oldChain{t: t, state: resolve.Map{}, config: resolve.Config{
		Chain: 1, App: application.Under(rules), Params: wire.DefaultParams(), Limits: resolve.DefaultLimits(),
	}}
	genesis, err := (&bank.Genesis{Accounts: everyone, Balance: funds}).Encode()
	require.NoError(t, err)
	writes, err := resolve.Genesis(c.config.App, 1, genesis)
	require.NoError(t, err)
	c.state.Apply(writes)
	c.chain = versioned.New(c.config)
	return c
}

func (c *oldChain) step(entries ...resolve.Entry) *resolve.Output {
	c.slot++
	out, err := c.chain.Step(c.state, resolve.Input{Slot: c.slot, Time: 1, Batches: []resolve.Batch{{Entries: entries}}})
	require.NoError(c.t, err)
	c.state.Apply(out.Writes)
	return out
}

func (c *oldChain) switchRules() {
	if c.config.App.Rules().Legacy() {
		c.config.Repaired, c.config.Repairer = c.slot+1, application.Version()
	}
	c.config.App = application
	c.chain.Configure(c.config)
	c.step()
	require.False(c.t, c.chain.Migrating())
}

func (c *oldChain) try(signer app.Account, method string, args any) wire.Reason {
	data, _ := json.Marshal(args)
	return c.step(resolve.Entry{ID: wire.ID{byte(c.slot)}, Entry: &wire.Entry{
		Header: wire.Header{Expiry: 1, Legs: []wire.LegRef{{Chain: 1}}},
		Leg:    wire.Leg{Signer: signer, Method: method, Args: data},
	}}).Outcomes[0].Reason
}

func (c *oldChain) call(signer app.Account, method string, args any) {
	c.t.Helper()
	require.Zero(c.t, c.try(signer, method, args))
}

// cross has alice buy from bob.
func (c *oldChain) cross(price, size int64) {
	c.call(bob, CallOrder, limit(Sell, price, size))
	c.call(alice, CallOrder, limit(Buy, price, size))
}

func (c *oldChain) limits() (l Limits) {
	answer, reason, err := resolve.Query(c.config, c.state, 1, wire.Question{Query: QueryLimits})
	require.NoError(c.t, err)
	require.Zero(c.t, reason)
	require.NoError(c.t, json.Unmarshal(answer, &l))
	return l
}

func TestOnlyStopsBoundAnUpgradedMarketWhosePositionsAreHealthy(t *testing.T) {
	for _, tradedBefore := range []bool{false, true} {
		c := newOldChain(t, wire.LegacyRules, 10_000)
		if tradedBefore {
			c.cross(1000, 10)
		}
		c.switchRules()
		if !tradedBefore {
			require.Equal(t, Limits{1, MaxPrice}, c.limits())
			c.cross(1000, 10)
		}
		require.Equal(t, Limits{900, 1100}, c.limits())
		c.call(operator, CallSetMark, Mark{Price: 1030})
		c.call(operator, CallSetMark, Mark{Price: 1060})
		require.Equal(t, Limits{900, 1100}, c.limits(), "the positions are still open")
		c.cross(1010, 1)
	}
}

func TestAnUnhealthyOldPositionBoundsItsMarketUntilItIsLiquidated(t *testing.T) {
	c := newOldChain(t, wire.LegacyRules, 10_000)
	c.cross(1000, 10)
	c.call(operator, CallSetMark, Mark{Price: 1060})
	c.switchRules()
	require.Equal(t, Limits{1060 - 53, 1060 + 53}, c.limits())
	c.call(everyone[3], CallLiquidate, Liquidation{Account: bob})
	require.Equal(t, Limits{900, 1166}, c.limits())
}

// Only a new chain's genesis is held to what one balance can take.
func TestAFullBalanceBlocksNoMarketOfAnOlderChain(t *testing.T) {
	const funds = 5e18
	c := newOldChain(t, 2, funds)
	c.switchRules()
	c.call(alice, CallOrder, limit(Sell, 1005, 1))
	filled, _ := app.DecodeCounter(c.state[bank.Balances.Key(alice)])
	c.call(bob, bank.CallTransfer, bank.Payment{To: alice, Amount: app.MaxCounter - filled})
	var broken error
	if reason := c.try(everyone[3], CallOrder, limit(Buy, 1005, 1)); reason.Cause != wire.Committed {
		require.Equal(t, app.ErrOverflow.Code, reason.Name)
		broken = app.ErrOverflow.Withf("an order fails since its maker's balance is full")
	}
	knownbug.Shows(t, broken)
}
