package cards

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// The game is high card. Each turn stakes chips and draws, and a round's highest draw, the earliest of equals, wins
// the round's stakes. The draw follows from the moves so far, so it is no secret from a player who works it out.
const (
	Tables        = 10_000
	TurnsPerRound = 6
	Stake         = 10 // chips, for each turn
	deckSize      = 52
)

// A pot is the sum of its table's seats and the round's stakes, so a Take from it never fails and never waits.
var (
	pots  = app.NewCounters[uint32]("pot")
	seats = app.NewCounters[Seat]("seat")
	games = app.NewTable[uint32, game]("table")
)

type game struct {
	Turns  uint64 // taken since genesis
	Seed   uint64
	Leader app.Account
	Best   uint8 // the leader's draw
}

// Seat names a player's place at a table.
type Seat struct {
	Table  uint32      `json:"table"`
	Player app.Account `json:"player"`
}

// Chips answers QuerySeat.
type Chips struct {
	Chips uint64 `json:"chips"`
}

// BuyIn is the arguments of CallBuyIn and CallCashOut.
type BuyIn struct {
	Table  uint32 `json:"table"`
	Amount uint64 `json:"amount"`
	bank.Flow
}

// Move is the arguments of CallMove.
type Move struct {
	Table uint32 `json:"table"`
	Cut   uint8  `json:"cut" doc:"where the player cuts the deck"`
	BuyIn uint64 `json:"buy_in,omitempty" doc:"chips to buy first"`
	Turn  uint64 `json:"turn,omitempty" doc:"the only turn to take, counted from 1; the next one if missing"`
}

// Drawn is the result of a move.
type Drawn struct {
	Turn uint64 `json:"turn"`
	Draw uint8  `json:"draw" doc:"from 1 to 52"`
}

// At asks about one table.
type At struct {
	Table uint32 `json:"table"`
}

// Table answers QueryTable.
type Table struct {
	Turns  uint64      `json:"turns" doc:"taken since genesis"`
	Pot    uint64      `json:"pot" doc:"all seats' chips, and this round's stakes"`
	Leader app.Account `json:"leader,omitzero"`
	Best   uint8       `json:"best,omitempty" doc:"the leader's draw"`
}

func buyIn(ctx *app.Context, b BuyIn) (app.None, error) {
	return app.None{}, buyChips(ctx, b.Table, b.Amount)
}

func buyChips(ctx *app.Context, table uint32, amount uint64) error {
	if table >= Tables {
		return ErrNoTable
	}
	if amount == 0 {
		return nil
	}
	if err := bank.Spend(ctx, amount); err != nil {
		return err
	}
	if err := pots.Add(ctx, table, amount); err != nil {
		return err
	}
	return seats.Add(ctx, Seat{table, ctx.Signer()}, amount)
}

func takeChips(ctx *app.Context, table uint32, amount uint64) error {
	if seats.Take(ctx, Seat{table, ctx.Signer()}, amount) != nil {
		return ErrNoChips
	}
	return nil
}

func payOut(ctx *app.Context, table uint32, p bank.Payment) error {
	if err := pots.Take(ctx, table, p.Amount); err != nil {
		return err
	}
	return bank.Balances.Add(ctx, p.To, p.Amount)
}

func cashOut(ctx *app.Context, b BuyIn) (app.None, error) {
	if err := takeChips(ctx, b.Table, b.Amount); err != nil {
		return app.None{}, err
	}
	return app.None{}, payOut(ctx, b.Table, bank.Payment{To: ctx.Signer(), Amount: b.Amount})
}

func move(ctx *app.Context, m Move) (Drawn, error) {
	if err := buyChips(ctx, m.Table, m.BuyIn); err != nil {
		return Drawn{}, err
	}
	if err := takeChips(ctx, m.Table, Stake); err != nil {
		return Drawn{}, err
	}
	g, _ := games.Get(ctx, m.Table)
	if m.Turn != 0 && m.Turn != g.Turns+1 {
		return Drawn{}, ErrWrongTurn.Withf("the table's next turn is %d", g.Turns+1)
	}
	drawn := g.play(ctx.Signer(), m.Cut)
	if g.Turns%TurnsPerRound == 0 {
		prize := bank.Payment{To: g.Leader, Amount: TurnsPerRound * Stake}
		if err := payOut(ctx, m.Table, prize); err != nil {
			return Drawn{}, err
		}
		ctx.Emit("payout", prize)
		g.Leader, g.Best = app.Account{}, 0
	}
	games.Set(ctx, m.Table, g)
	return drawn, nil
}

func (g *game) play(player app.Account, cut uint8) Drawn {
	shuffle := sha256.Sum256(slices.Concat(binary.BigEndian.AppendUint64(nil, g.Seed), player[:], []byte{cut}))
	g.Turns++
	g.Seed = binary.BigEndian.Uint64(shuffle[:])
	draw := uint8(g.Seed%deckSize) + 1
	if draw > g.Best {
		g.Leader, g.Best = player, draw
	}
	return Drawn{Turn: g.Turns, Draw: draw}
}

func showTable(view *app.View, at At) (Table, error) {
	if at.Table >= Tables {
		return Table{}, ErrNoTable
	}
	g, _ := games.Get(view, at.Table)
	return Table{Turns: g.Turns, Pot: pots.Get(view, at.Table), Leader: g.Leader, Best: g.Best}, nil
}

// auditTable counts the pot alone, since chips are claims on it.
func auditTable(view *app.View, table uint64, into *bank.Tally) {
	into.Count(int64(pots.Get(view, uint32(table))), 0)
}
