package cards

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/wire"
)

const funds = 1_000_000

var application = New()

// room is one chain, with a player for each turn of a round. They play at table 0.
type room struct {
	t       *testing.T
	serial  *apptest.Serial
	players []app.Account
	now     wire.Time
}

func newRoom(t *testing.T, rules wire.Rules) *room {
	r := &room{t: t, now: wire.TimeOf(apptest.Start)}
	for i := range TurnsPerRound {
		r.players = append(r.players, apptest.Account(fmt.Sprint("player ", i)))
	}
	genesis, err := (&bank.Genesis{Accounts: r.players, Balance: funds}).Encode()
	require.NoError(t, err)
	r.serial, err = apptest.NewSerial(application.Under(rules), 1, genesis)
	require.NoError(t, err)
	return r
}

func (r *room) encode(args any) []byte {
	data, err := json.Marshal(args)
	require.NoError(r.t, err)
	return data
}

func (r *room) try(player int, method string, args any) app.Result {
	return r.serial.Call(app.Invocation{Chain: 1, Time: r.now, Signer: r.players[player]}, method, r.encode(args))
}

func (r *room) call(player int, method string, args any) app.Result {
	result := r.try(player, method, args)
	require.Nil(r.t, result.Err)
	return result
}

func (r *room) refuses(want *app.Error, method string, args any) {
	result := r.try(0, method, args)
	require.NotNil(r.t, result.Err)
	require.ErrorIs(r.t, result.Err, want)
}

func ask[R any](r *room, query string, args any) (answer R) {
	result := r.serial.Query(app.Invocation{Chain: 1}, query, r.encode(args))
	require.Nil(r.t, result.Err)
	require.NoError(r.t, json.Unmarshal(result.Value, &answer))
	return answer
}

func secretOf(player int) Bytes32 { return Bytes32{1, byte(player)} }

func (r *room) move(player int, secret Bytes32) app.Result {
	return r.call(player, CallMove, Move{BuyIn: TurnCost, Commitment: Commit(r.players[player], secret)})
}

func (r *room) fill() {
	for i := range r.players {
		r.move(i, secretOf(i))
	}
}

func (r *room) reveal(round uint64, secret Bytes32) app.Result {
	return r.call(0, CallReveal, Revelation{RoundID{Round: round}, secret})
}

// gains lists what each player has won, once the pot is empty.
func (r *room) gains() (gains []int) {
	require.Zero(r.t, ask[Table](r, QueryTable, At{}).Pot)
	for _, player := range r.players {
		gains = append(gains, int(ask[bank.Balance](r, bank.QueryBalance, bank.Holder{Account: player}).Balance)-funds)
	}
	return gains
}

func (r *room) draws(result app.Result) []int {
	var deal Deal
	event := result.Events[len(result.Events)-2] // the payout follows it
	require.Equal(r.t, "deal", event.Name)
	require.NoError(r.t, json.Unmarshal(event.Data, &deal))
	return deal.Draws
}

func TestARoundPaysItsHighestDraw(t *testing.T) {
	r := newRoom(t, wire.NewestRules)
	r.fill()
	var last app.Result
	for i := range r.players {
		require.Equal(t, r.players[i:], ask[Round](r, QueryRound, RoundID{Round: 1}).Hidden)
		last = r.reveal(1, secretOf(i))
	}
	draws, want := r.draws(last), slices.Repeat([]int{-Stake}, TurnsPerRound)
	want[slices.Index(draws, slices.Max(draws))] += prize
	require.Equal(t, want, r.gains())
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(draws))), TurnsPerRound)
	require.Equal(t, Table{Turns: 6, Round: 2}, ask[Table](r, QueryTable, At{}))
}

// The cards were worked out from the manual by another program.
func TestTheDealIsAsDocumented(t *testing.T) {
	var r round
	for i := range TurnsPerRound {
		secret := secretOf(i)
		r.Turns = append(r.Turns, turn{Secret: secret[:]})
	}
	require.Equal(t, []int{46, 8, 16, 47, 17, 14}, r.deal())
}

func TestBadCallsAreRefused(t *testing.T) {
	r, some := newRoom(t, wire.NewestRules), Bytes32{1}
	first := Revelation{RoundID{Round: 1}, secretOf(0)}
	r.refuses(app.ErrBadArguments, CallMove, Move{BuyIn: TurnCost})
	r.refuses(app.ErrBadArguments, CallMove, map[string]any{"commitment": "01"})
	r.refuses(ErrNoChips, CallMove, Move{Commitment: some, BuyIn: TurnCost - 1})
	r.refuses(ErrNoTable, CallMove, Move{Commitment: some, BuyIn: TurnCost, Table: Tables})
	r.refuses(ErrWrongTurn, CallMove, Move{Commitment: some, BuyIn: TurnCost, Turn: 2})
	r.refuses(ErrNoRound, CallReveal, first)
	r.refuses(ErrNoRound, CallSettle, RoundID{})
	r.move(0, secretOf(0))
	r.refuses(ErrNotFull, CallReveal, first)
	r.call(1, CallMove, Move{BuyIn: TurnCost, Commitment: Commit(r.players[0], secretOf(0))})
	r.fill()
	r.reveal(1, secretOf(0))
	require.Contains(t, ask[Round](r, QueryRound, first.RoundID).Hidden, r.players[1], "a copied commitment stays shut")
	r.refuses(ErrWrongSecret, CallReveal, first)
}

func TestChipsCanBeCashedOut(t *testing.T) {
	r := newRoom(t, wire.NewestRules)
	r.call(0, CallBuyIn, BuyIn{Amount: TurnCost + 70})
	r.call(0, CallMove, Move{Commitment: Bytes32{1}})
	r.refuses(ErrNoChips, CallCashOut, BuyIn{Amount: 71})
	r.call(0, CallCashOut, BuyIn{Amount: 70})
	require.Zero(t, ask[Chips](r, QuerySeat, Seat{Player: r.players[0]}).Chips)
	require.EqualValues(t, TurnCost, ask[Table](r, QueryTable, At{}).Pot)
}

// All that the others can see or choose is the same in each run, the commitments too.
func TestOneSecretMakesTheDealFair(t *testing.T) {
	const runs = 6000
	for honest := range TurnsPerRound {
		wins := make([]int, TurnsPerRound)
		for run := range runs {
			r := round{Turns: slices.Repeat([]turn{{Secret: make([]byte, 32)}}, TurnsPerRound)}
			r.Turns[honest].Secret = fmt.Appendf(nil, "%32d", run)
			draws := r.deal()
			wins[slices.Index(draws, slices.Max(draws))]++
		}
		require.InDeltaSlice(t, slices.Repeat([]int{runs / TurnsPerRound}, TurnsPerRound), wins, 120) // four sigma
	}
}

func TestHoldingBackASecretPaysEveryOtherTurnAsAWinner(t *testing.T) {
	for revealed := 1; revealed < TurnsPerRound; revealed++ {
		r := newRoom(t, wire.NewestRules)
		r.fill()
		for i := range revealed {
			r.reveal(1, secretOf(i))
		}
		r.now = r.now.Add(RevealTime - time.Millisecond)
		r.refuses(ErrTooEarly, CallSettle, RoundID{Round: 1})
		r.now = r.now.Add(time.Millisecond)
		r.call(0, CallSettle, RoundID{Round: 1})
		r.refuses(ErrNoRound, CallSettle, RoundID{Round: 1})
		gains := r.gains()
		require.GreaterOrEqual(t, slices.Min(gains[:revealed]), prize-Stake)
		require.Equal(t, -TurnCost, slices.Max(gains[revealed:]))
	}
}

func TestARoundWithoutAnySecretIsRefunded(t *testing.T) {
	r := newRoom(t, wire.NewestRules)
	r.fill()
	r.move(1, secretOf(1)) // the table goes on meanwhile
	r.refuses(ErrTooEarly, CallSettle, RoundID{Round: 2})
	r.now = r.now.Add(FillTime)
	r.call(0, CallSettle, RoundID{Round: 2})
	r.now = r.now.Add(RevealTime)
	r.call(0, CallSettle, RoundID{Round: 1})
	require.Equal(t, make([]int, TurnsPerRound), r.gains())
	require.JSONEq(t, `{"turn":8,"round":3}`, string(r.move(0, secretOf(0)).Value))
}

func TestAMoveCanRevealForTheRoundBefore(t *testing.T) {
	r := newRoom(t, wire.NewestRules)
	r.fill()
	for i := range r.players {
		events := r.call(i, CallMove, Move{BuyIn: TurnCost, Commitment: Bytes32{9}, Reveal: secretOf(i)}).Events
		var names []string
		for _, event := range events {
			names = append(names, event.Name)
		}
		if i < TurnsPerRound-1 {
			require.Equal(t, []string{"buy_in", "bond"}, names)
		} else {
			require.Equal(t, []string{"buy_in", "round_full", "bond", "deal", "payout"}, names)
		}
	}
	r.refuses(ErrNoRound, CallSettle, RoundID{Round: 1})
}

func TestARoundFromTheOldRulesGoesToItsLeader(t *testing.T) {
	for _, end := range []string{CallSettle, CallMove} {
		r := newRoom(t, wire.LegacyRules)
		r.refuses(app.ErrUnknownMethod, CallSettle, RoundID{})
		r.refuses(app.ErrBadArguments, CallMove, Move{BuyIn: TurnCost, Commitment: Bytes32{1}})
		var draws []uint8
		for i := range 3 {
			var drawn legacyDraw
			require.NoError(t, json.Unmarshal(r.call(i, CallMove, legacyMove{BuyIn: Stake}).Value, &drawn))
			draws = append(draws, drawn.Draw)
		}
		r.serial.Upgrade(application)
		r.refuses(app.ErrBadArguments, CallMove, legacyMove{BuyIn: Stake})
		if end == CallSettle {
			r.call(5, CallSettle, RoundID{})
		}
		require.JSONEq(t, `{"turn":4,"round":1}`, string(r.move(5, secretOf(5)).Value))
		r.refuses(ErrNoRound, CallSettle, RoundID{})
		r.now = r.now.Add(FillTime)
		r.call(5, CallSettle, RoundID{Round: 1})
		want := []int{-Stake, -Stake, -Stake, 0, 0, 0}
		want[slices.Index(draws, slices.Max(draws))] += 3 * Stake
		require.Equal(t, want, r.gains())
	}
}
