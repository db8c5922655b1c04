package cards

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// Tables is how many a chain has.
const Tables = 10_000

// A pot is the sum of its table's seats, stakes and bonds, so a Take from it never fails and never waits.
var (
	pots  = app.NewCounters[uint32]("pot")
	seats = app.NewCounters[Seat]("seat")
)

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
	bank.Announce(ctx, EventBuyIn, BuyIn{Table: table, Amount: amount})
	return seats.Add(ctx, Seat{table, ctx.Signer()}, amount)
}

// takeChips leaves it to its caller to count them as spent.
func takeChips(ctx *app.Context, table uint32, amount uint64) error {
	if seats.TakeUncapped(ctx, Seat{table, ctx.Signer()}, amount) != nil {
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

// seatShortfallBytes is how much shorter a seat's key can be than a balance's. So a full state lets a player take all of a seat's
// chips. Taking only some into a new balance could be repeated without end, so it must not use up the reserve.
const seatShortfallBytes = uint16(len("balance") - len("seat"))

func cashOut(ctx *app.Context, b BuyIn) (app.None, error) {
	if err := takeChips(ctx, b.Table, b.Amount); err != nil {
		return app.None{}, err
	}
	ctx.AllowGrowth(seatShortfallBytes)
	ctx.AllowRepeatableGrowth(bank.BalanceBytes)
	bank.Announce(ctx, EventCashOut, BuyIn{Table: b.Table, Amount: b.Amount})
	return app.None{}, payOut(ctx, b.Table, bank.Payment{To: ctx.Signer(), Amount: b.Amount})
}

// auditTable counts the pot alone, since chips are claims on it.
func auditTable(view *app.View, table uint64, into *bank.Tally) {
	into.Count(int64(pots.Get(view, uint32(table))), 0)
}
