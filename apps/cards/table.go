package cards

import (
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// table takes turns for one round after another. Full rounds wait apart from it, so nobody can stall it.
type table struct {
	Turns  uint64 // taken since genesis
	Number uint64 // of the open round
	Open   round
}

var tables = app.NewTable[uint32, table]("play")

// loadTable also reports whether the table is stored. If not, it goes on from any turns of release 0.1.0.
func loadTable(r app.Reader, id uint32) (table, bool) {
	if t, ok := tables.Get(r, id); ok {
		return t, true
	}
	g, _ := games.Get(r, id)
	return table{Turns: g.Turns, Number: 1}, false
}

func (t *table) nextRound() {
	t.Number++
	t.Open = round{Seed: t.Open.Seed}
}

// Move is the arguments of CallMove.
type Move struct {
	Table      uint32  `json:"table"`
	Commitment Bytes32 `json:"commitment" doc:"the SHA-256 of the signer's 32 bytes and then 32 secret random ones"`
	BuyIn      uint64  `json:"buy_in,omitempty" doc:"chips to buy first"`
	Turn       uint64  `json:"turn,omitempty" doc:"the only turn to take, counted from 1; the next one if missing"`
	Reveal     Bytes32 `json:"reveal,omitzero" doc:"a secret for the round before, or this one if the move fills it"`
}

// Moved is the result of a move.
type Moved struct {
	Turn  uint64 `json:"turn"`
	Round uint64 `json:"round"`
}

func checkTurn(wanted, taken uint64) error {
	if wanted != 0 && wanted != taken+1 {
		return ErrWrongTurn.Withf("the table's next turn is %d", taken+1)
	}
	return nil
}

func move(ctx *app.Context, m Move) (Moved, error) {
	if m.Commitment == (Bytes32{}) {
		return Moved{}, app.ErrBadArguments.Withf("the commitment is missing")
	}
	if err := buyChips(ctx, m.Table, m.BuyIn); err != nil {
		return Moved{}, err
	}
	if err := takeChips(ctx, m.Table, TurnCost); err != nil {
		return Moved{}, err
	}
	ctx.CountSpending(TurnCost - min(m.BuyIn, TurnCost)) // the buy-in is counted already
	t, stored := loadTable(ctx, m.Table)
	if err := checkTurn(m.Turn, t.Turns); err != nil {
		return Moved{}, err
	}
	if !stored {
		if err := endLegacyRound(ctx, m.Table); err != nil {
			return Moved{}, err
		}
	}
	t.Turns++
	moved := Moved{Turn: t.Turns, Round: t.Number}
	t.Open.Turns = append(t.Open.Turns, turn{Player: ctx.Signer(), Commitment: m.Commitment})
	t.Open.Seed = hash(t.Open.Seed, m.Commitment)
	t.Open.Deadline = ctx.Time().Add(FillTime).UnixMilli()
	if t.Open.full() {
		id := RoundID{m.Table, t.Number}
		t.Open.Deadline = ctx.Time().Add(RevealTime).UnixMilli()
		if !quirk.Of(ctx).NoPadding {
			t.Open.keepRoom()
		}
		rounds.Set(ctx, id, t.Open)
		ctx.Emit(EventRoundFull, id)
		t.nextRound()
	}
	tables.Set(ctx, m.Table, t)
	if m.Reveal == (Bytes32{}) {
		return moved, nil
	}
	for number := moved.Round - 1; number < t.Number; number++ { // the round before, and this one if it is now full
		id := RoundID{m.Table, number}
		r, _ := rounds.Get(ctx, id)
		if _, err := r.reveal(ctx, id, m.Reveal); err != nil {
			return Moved{}, err
		}
	}
	return moved, nil
}

// Revelation is the arguments of CallReveal.
type Revelation struct {
	RoundID
	Secret Bytes32 `json:"secret" doc:"send it only once a final answer shows that the round is full"`
}

// findRound returns a round that has begun and is not over.
func findRound(r app.Reader, id RoundID) (round, error) {
	if found, ok := rounds.Get(r, id); ok {
		return found, nil
	}
	if t, _ := loadTable(r, id.Table); t.Number == id.Round && len(t.Open.Turns) > 0 {
		return t.Open, nil
	}
	return round{}, ErrNoRound
}

func reveal(ctx *app.Context, v Revelation) (app.None, error) {
	r, err := findRound(ctx, v.RoundID)
	if err != nil {
		return app.None{}, err
	}
	if !r.full() {
		return app.None{}, ErrNotFull
	}
	opened, err := r.reveal(ctx, v.RoundID, v.Secret)
	if err == nil && !opened {
		err = ErrWrongSecret
	}
	return app.None{}, err
}

func settle(ctx *app.Context, id RoundID) (app.None, error) {
	if id.Round == 0 {
		return app.None{}, settleLegacyRound(ctx, id.Table)
	}
	r, err := findRound(ctx, id)
	switch {
	case err != nil:
		return app.None{}, err
	case ctx.Time().UnixMilli() < r.Deadline:
		return app.None{}, ErrTooEarly
	case r.full():
		rounds.Delete(ctx, id)
	default:
		ctx.AllowGrowth(TurnsPerRound * bank.BalanceBytes)
		t, _ := loadTable(ctx, id.Table)
		t.nextRound()
		tables.Set(ctx, id.Table, t)
	}
	return app.None{}, r.abandon(ctx, id.Table)
}

// At asks about one table.
type At struct {
	Table uint32 `json:"table"`
}

// Table answers QueryTable.
type Table struct {
	Turns uint64 `json:"turns" doc:"taken since genesis"`
	Pot   uint64 `json:"pot" doc:"all seats' chips, and the stakes and bonds of rounds that are not over"`
	Round uint64 `json:"round" doc:"the one that takes the next turn"`
}

func showTable(view *app.View, at At) (Table, error) {
	if at.Table >= Tables {
		return Table{}, ErrNoTable
	}
	t, _ := loadTable(view, at.Table)
	return Table{Turns: t.Turns, Pot: pots.Get(view, at.Table), Round: t.Number}, nil
}

// Round answers QueryRound.
type Round struct {
	Full     bool          `json:"full"`
	Players  []app.Account `json:"players" doc:"by turn"`
	Hidden   []app.Account `json:"hidden" doc:"those who have not revealed"`
	Deadline time.Time     `json:"deadline" doc:"from when anyone may settle it"`
}

func showRound(view *app.View, id RoundID) (Round, error) {
	r, err := findRound(view, id)
	shown := Round{Full: r.full(), Deadline: time.UnixMilli(r.Deadline).UTC()}
	for _, t := range r.Turns {
		if shown.Players = append(shown.Players, t.Player); !t.revealed() {
			shown.Hidden = append(shown.Hidden, t.Player)
		}
	}
	return shown, err
}
