package exchange

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// scale runs calls, and measures the state as its limit does. A full state refuses any growth that a call has not allowed.
type scale struct {
	t       *testing.T
	state   resolve.Map
	allowed int // by the last call
}

func newScale(t *testing.T, rules wire.Rules) *scale {
	genesis, err := (&bank.Genesis{Accounts: everyone, Balance: 1_000_000}).Encode()
	require.NoError(t, err)
	writes, err := resolve.Genesis(application.Under(rules), 1, genesis)
	require.NoError(t, err)
	s := &scale{t: t, state: resolve.Map{}}
	s.state.Apply(writes)
	return s
}

func (s *scale) size() (size int) {
	for key, value := range s.state {
		size += len(key) + len(value) + wire.StateBytesPerKey
	}
	return size
}

func (s *scale) call(rules wire.Rules, signer app.Account, method string, args any) (result string, growth int) {
	data, err := json.Marshal(args)
	require.NoError(s.t, err)
	host, before := resolve.NewOverlay(s.state), s.size()
	ran := application.Under(rules).DecodeCall(method, data).Run(host, app.Invocation{Chain: 1, Signer: signer})
	require.Nil(s.t, ran.Err)
	s.state.Apply(host.Writes())
	s.allowed = int(host.AllowedGrowth())
	return string(ran.Value), s.size() - before
}

// The orders span pages, and a trade has taken the first. Each refund comes back to a new key.
func TestNoCancelGrowsTheState(t *testing.T) {
	s := newScale(t, wire.NewestRules)
	const orders = 3 * pageOrders
	for range orders + 1 {
		s.call(wire.NewestRules, alice, CallOrder, limit(Buy, 995, 1))
	}
	s.call(wire.NewestRules, bob, CallOrder, limit(Sell, 995, 1))
	for i := range orders {
		delete(s.state, bank.Balances.Key(alice))
		result, growth := s.call(wire.NewestRules, alice, CallCancel, limit(Buy, 995, 1).Ticket)
		require.JSONEq(t, `{"size": 1, "gone": false}`, result)
		require.LessOrEqual(t, growth, 0, "cancel %d", i)
	}
}

func TestAPageFromBeforeTheSwitchGetsItsRoomFromANewOrderAlone(t *testing.T) {
	s, bid := newScale(t, 2), limit(Buy, 995, 1)
	for range 8 {
		s.call(2, alice, CallOrder, bid)
	}
	s.call(2, bob, CallOrder, limit(Sell, 995, 1))
	_, growth := s.call(wire.NewestRules, alice, CallCancel, bid.Ticket)
	require.Negative(t, growth)
	_, growth = s.call(wire.NewestRules, bob, CallOrder, limit(Sell, 995, 1))
	require.LessOrEqual(t, growth, 0)

	s.call(wire.NewestRules, bob, CallOrder, bid)
	delete(s.state, bank.Balances.Key(alice))
	_, growth = s.call(wire.NewestRules, alice, CallCancel, bid.Ticket)
	require.LessOrEqual(t, growth, 0)
}

func TestAFullStateTakesTheCancelOfAnOrderFromBeforeTheSwitch(t *testing.T) {
	s, bid := newScale(t, 2), limit(Buy, 995, 1)
	s.call(2, alice, CallOrder, bid)
	delete(s.state, bank.Balances.Key(alice))
	_, growth := s.call(wire.NewestRules, alice, CallCancel, bid.Ticket)
	require.LessOrEqual(t, growth, s.allowed)
}

func TestCollectingDoesNotGrowTheState(t *testing.T) {
	s, _ := closeOut(t)
	delete(s.state, bank.Balances.Key(alice))
	result, growth := s.call(wire.NewestRules, alice, CallCollect, InMarket{})
	require.JSONEq(t, `{"amount": 2000}`, result)
	require.LessOrEqual(t, growth, 0)
}

func TestAFullStateTakesAMarkThatClosesOutAMarket(t *testing.T) {
	s, growth := closeOut(t)
	require.LessOrEqual(t, growth, s.allowed)
}

// closeOut returns the growth by a mark that passes the stop of bob's position.
func closeOut(t *testing.T) (_ *scale, growth int) {
	s := newScale(t, wire.NewestRules)
	s.call(wire.NewestRules, alice, CallOrder, limit(Buy, 1000, 10))
	s.call(wire.NewestRules, bob, CallOrder, limit(Sell, 1000, 10))
	_, growth = s.call(wire.NewestRules, operator, CallSetMark, Mark{Price: 1100})
	require.Zero(t, growth)
	_, growth = s.call(wire.NewestRules, operator, CallSetMark, Mark{Price: 1101})
	return s, growth
}
