package cards

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// In release 0.1.0 a move drew at once, from a hash that its player could work out. That game is kept to replay its
// slots, and to pay out the rounds that it left unfinished.

var games = app.NewTable[uint32, game]("table")

type game struct {
	Turns  uint64 // taken since genesis
	Seed   uint64
	Leader app.Account
	Best   uint8 // the leader's draw
}

type legacyMove struct {
	Table uint32 `json:"table"`
	Cut   uint8  `json:"cut"`
	BuyIn uint64 `json:"buy_in,omitempty"`
	Turn  uint64 `json:"turn,omitempty"`
}

type legacyDraw struct {
	Turn uint64 `json:"turn"`
	Draw uint8  `json:"draw"`
}

func newLegacy() *app.Application {
	a := newShop()
	app.Call(a, CallMove, "", drawAtOnce)
	return a
}

func drawAtOnce(ctx *app.Context, m legacyMove) (legacyDraw, error) {
	if err := buyChips(ctx, m.Table, m.BuyIn); err != nil {
		return legacyDraw{}, err
	}
	if err := takeChips(ctx, m.Table, Stake); err != nil {
		return legacyDraw{}, err
	}
	g, _ := games.Get(ctx, m.Table)
	if err := checkTurn(m.Turn, g.Turns); err != nil {
		return legacyDraw{}, err
	}
	player := ctx.Signer()
	shuffle := sha256.Sum256(slices.Concat(binary.BigEndian.AppendUint64(nil, g.Seed), player[:], []byte{m.Cut}))
	g.Turns++
	g.Seed = binary.BigEndian.Uint64(shuffle[:])
	draw := uint8(g.Seed%deckSize) + 1
	if draw > g.Best {
		g.Leader, g.Best = player, draw
	}
	if g.Turns%TurnsPerRound == 0 {
		if err := award(ctx, m.Table, bank.Payment{To: g.Leader, Amount: prize}); err != nil {
			return legacyDraw{}, err
		}
		g.Leader, g.Best = app.Account{}, 0
	}
	games.Set(ctx, m.Table, g)
	return legacyDraw{Turn: g.Turns, Draw: draw}, nil
}

// endLegacyRound gives the stakes of an unfinished round to its leader. The other players had lost already.
func endLegacyRound(ctx *app.Context, id uint32) error {
	g, _ := games.Get(ctx, id)
	if g.stakes() == 0 {
		return nil
	}
	games.Delete(ctx, id)
	return award(ctx, id, bank.Payment{To: g.Leader, Amount: g.stakes()})
}

func (g game) stakes() uint64 { return g.Turns % TurnsPerRound * Stake }

// settleLegacyRound ends it without a move.
func settleLegacyRound(ctx *app.Context, id uint32) error {
	if g, _ := games.Get(ctx, id); g.stakes() == 0 {
		return ErrNoRound
	}
	t, _ := loadTable(ctx, id)
	tables.Set(ctx, id, t)
	return endLegacyRound(ctx, id)
}
