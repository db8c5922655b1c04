// Package cards is a card game: unique cards that are owned and sold, and tables with buy-ins, turns and a payout.
//
// A table's record is a hot key, so no call that is meant for bundles touches it. A buy-in changes only counters:
// the buyer's balance, the table's pot and the buyer's seat. A sale touches only the card and counters.
package cards

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// Name is the application's name in the registry.
const Name = "cards"

// Cap is the name in app.Grant.SpendAssets for how often a session may sell or offer a card.
const Cap = "cards"

// The calls and queries, besides those of package bank.
const (
	CallSell    = "sell"
	CallOffer   = "offer"
	CallBuy     = "buy"
	CallBuyIn   = "buy_in"
	CallCashOut = "cash_out"
	CallMove    = "move"
	CallReveal  = "reveal"
	CallSettle  = "settle"
	QueryCard   = "card"
	QueryTable  = "table"
	QueryRound  = "round"
	QuerySeat   = "seat"
)

// The events, besides those of package bank, with the types of their data.
const (
	EventHandover  = "handover"   // Handover
	EventBuyIn     = "buy_in"     // BuyIn
	EventCashOut   = "cash_out"   // BuyIn
	EventRoundFull = "round_full" // RoundID
	EventBond      = "bond"       // bank.Payment
	EventDeal      = "deal"       // Deal
	EventPayout    = "payout"     // bank.Payment
)

// Refusals.
var (
	ErrNotOwner    = app.NewError("not_owner", "the signer does not own the card")
	ErrNotOffered  = app.NewError("not_offered", "the card is not on offer at this price")
	ErrNoTable     = app.NewError("no_such_table", "the chain has no such table")
	ErrWrongTurn   = app.NewError("wrong_turn", "the table is at another turn")
	ErrNoChips     = app.NewError("no_chips", "the signer has too few chips at this table")
	ErrNoRound     = app.NewError("no_such_round", "the round has not begun, or is over")
	ErrNotFull     = app.NewError("round_not_full", "the round still has turns to be taken")
	ErrWrongSecret = app.NewError("wrong_secret", "no turn of the round waits for this secret")
	ErrTooEarly    = app.NewError("too_early", "the round's deadline has not passed")
)

// New returns the application.
func New() *app.Application {
	a := newShop()
	app.Call(a, CallMove, "Takes a table's next turn: stakes chips and commits to a secret.", move)
	app.Call(a, CallReveal, "Reveals a turn's secret. The round's last one deals the cards.", reveal)
	app.Call(a, CallSettle, "Ends a round whose deadline has passed.", settle)
	app.Query(a, QueryTable, "Returns the state of a table's game.", showTable)
	app.Query(a, QueryRound, "Returns the turns and the deadline of a round that is not over.", showRound)
	app.Emits[Handover](a, EventHandover, "A card was sold or bought.")
	app.Emits[BuyIn](a, EventBuyIn, "The signer bought chips.")
	app.Emits[BuyIn](a, EventCashOut, "The signer turned chips into balance.")
	app.Emits[RoundID](a, EventRoundFull, "A round's last turn was taken, so its secrets are due.")
	app.Emits[bank.Payment](a, EventBond, "A turn whose secret was revealed got its bond back.")
	app.Emits[Deal](a, EventDeal, "A round's cards were dealt.")
	app.Emits[bank.Payment](a, EventPayout, "A round paid a player.")
	a.ReplayWith(1, newLegacy())
	return a
}

// newShop declares all but the game.
func newShop() *app.Application {
	a := bank.New(Name, 1, bank.Extension{Places: Tables, AuditPlace: auditTable})
	bank.Call(a, CallSell, "Hands a card to a buyer, for the payment that the leg receives.", sell)
	app.Call(a, CallOffer, "Offers a card to anyone on this chain, or withdraws the offer.", offer)
	bank.Call(a, CallBuy, "Buys a card that is on offer.", buy)
	bank.Call(a, CallBuyIn, "Pays into a table's pot, for chips at the signer's seat.", buyIn)
	bank.Call(a, CallCashOut, "Turns chips back into balance.", cashOut)
	app.Query(a, QueryCard, "Returns a card's owner and asking price.", func(view *app.View, card Card) (Title, error) {
		return titleOf(view, card), nil
	})
	app.Query(a, QuerySeat, "Returns a player's chips at a table.", func(view *app.View, seat Seat) (Chips, error) {
		return Chips{seats.Get(view, seat)}, nil
	})
	return a
}

// Card names a card. Every account has an edition of its own, and owns each card of it until it first sells it.
type Card struct {
	Edition app.Account `json:"edition"`
	Number  uint64      `json:"number"`
}

// Title says whose a card is.
type Title struct {
	Owner app.Account `json:"owner"`
	Price uint64      `json:"price" doc:"zero unless the card is on offer"`
}

var titles = app.NewTable[Card, Title]("card")

func titleOf(r app.Reader, card Card) Title {
	if title, ok := titles.Get(r, card); ok {
		return title
	}
	return Title{Owner: card.Edition}
}

// Sale is the arguments of CallSell. The buyer pays in another leg of the bundle; without one the card is a gift.
type Sale struct {
	Card  Card        `json:"card"`
	Buyer app.Account `json:"buyer"`
	bank.Flow
}

// Offer is the arguments of CallOffer.
type Offer struct {
	Card  Card   `json:"card"`
	Price uint64 `json:"price" doc:"zero withdraws the offer"`
}

// Purchase is the arguments of CallBuy.
type Purchase struct {
	Card  Card   `json:"card"`
	Price uint64 `json:"price" doc:"must be the asking price"`
	bank.Flow
}

// Handover is a card with its new owner.
type Handover struct {
	Card Card        `json:"card"`
	To   app.Account `json:"to"`
}

func sell(ctx *app.Context, s Sale) (app.None, error) {
	if err := bank.CheckRecipient(s.Buyer); err != nil {
		return app.None{}, err
	}
	bank.Announce(ctx, EventHandover, Handover{s.Card, s.Buyer})
	return app.None{}, retitle(ctx, s.Card, Title{Owner: s.Buyer})
}

func offer(ctx *app.Context, o Offer) (app.None, error) {
	return app.None{}, retitle(ctx, o.Card, Title{Owner: ctx.Signer(), Price: o.Price})
}

func retitle(ctx *app.Context, card Card, title Title) error {
	if titleOf(ctx, card).Owner != ctx.Signer() {
		return ErrNotOwner
	}
	if parts := title != (Title{Owner: ctx.Signer()}); parts && !quirk.Of(ctx).UncappedCards {
		ctx.CountSpendingOf(Cap, app.Fixed(1))
	}
	titles.Set(ctx, card, title)
	return nil
}

func buy(ctx *app.Context, p Purchase) (app.None, error) {
	title := titleOf(ctx, p.Card)
	if title.Price == 0 || title.Price != p.Price {
		return app.None{}, ErrNotOffered
	}
	titles.Set(ctx, p.Card, Title{Owner: ctx.Signer()})
	bank.Announce(ctx, EventHandover, Handover{p.Card, ctx.Signer()})
	return app.None{}, bank.Pay(ctx, bank.Payment{To: title.Owner, Amount: p.Price})
}
