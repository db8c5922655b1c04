package cards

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
// Each player has the cost of one turn, so that what comes back after it makes a new key.
type scale struct {
	t       *testing.T
	players []app.Account
	state   resolve.Map
	allowed int // by the last call
	now     wire.Time
}

func newScale(t *testing.T) *scale {
	s := &scale{t: t, players: newRoom(t, wire.NewestRules).players, state: resolve.Map{}}
	genesis, err := (&bank.Genesis{Accounts: s.players, Balance: TurnCost}).Encode()
	require.NoError(t, err)
	writes, err := resolve.Genesis(application, 1, genesis)
	require.NoError(t, err)
	s.state.Apply(writes)
	return s
}

func (s *scale) size() (size int) {
	for key, value := range s.state {
		size += len(key) + len(value) + wire.StateBytesPerKey
	}
	return size
}

func (s *scale) call(player app.Account, method string, args any) (growth int) {
	data, err := json.Marshal(args)
	require.NoError(s.t, err)
	host, before := resolve.NewOverlay(s.state), s.size()
	require.Nil(s.t, application.DecodeCall(method, data).Run(host, app.Invocation{Chain: 1, Time: s.now, Signer: player}).Err)
	s.state.Apply(host.Writes())
	s.allowed = int(host.AllowedGrowth())
	return s.size() - before
}

func (s *scale) takeTurns(players []app.Account) {
	for _, player := range players {
		s.call(player, CallMove, Move{Commitment: Commit(player, Bytes32(player)), BuyIn: TurnCost})
	}
}

func TestNoRevealGrowsTheState(t *testing.T) {
	s := newScale(t)
	s.takeTurns(s.players)
	for _, player := range s.players {
		require.LessOrEqual(t, s.call(player, CallReveal, Revelation{RoundID{Round: 1}, Bytes32(player)}), 0)
	}
}

func TestSettlingAFullRoundDoesNotGrowTheState(t *testing.T) {
	s := newScale(t)
	s.takeTurns(s.players)
	s.now = s.now.Add(RevealTime)
	require.LessOrEqual(t, s.call(s.players[0], CallSettle, RoundID{Round: 1}), 0)
}

func TestAFullStateTakesEveryOtherPayout(t *testing.T) {
	for name, payOut := range map[string]func(*scale) (growth int){
		"some of a seat's chips": func(s *scale) int {
			s.call(s.players[0], CallBuyIn, BuyIn{Amount: TurnCost})
			return s.call(s.players[0], CallCashOut, BuyIn{Amount: 1})
		},
		"all of a seat's chips, from a pot that has more": func(s *scale) int {
			s.takeTurns(s.players[1:2])
			s.call(s.players[0], CallBuyIn, BuyIn{Amount: TurnCost})
			return s.call(s.players[0], CallCashOut, BuyIn{Amount: TurnCost})
		},
		"the refund of a round that did not fill": func(s *scale) int {
			s.takeTurns(s.players[:TurnsPerRound-1])
			s.now = s.now.Add(FillTime)
			return s.call(s.players[0], CallSettle, RoundID{Round: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScale(t)
			growth := payOut(s)
			require.LessOrEqual(t, growth, s.allowed)
		})
	}
}
