// Package exchange trades perpetual futures on price-time order books.
//
// Margin is isolated. An account's free margin is its balance in package bank, so deposits and withdrawals touch
// only counters. Margin moves from there into a resting order, from the order into a position, and back when a
// trade leaves a surplus. A trade only moves cash from one position to another, so value is conserved exactly, and
// each market's positions add up to zero.
//
// A market's book is a hot key. Its chain should be marked contended, so that a trade is its bundle's deciding leg.
// The operator sets the marks. No mark can leave a position in debt, since the market is closed out first. There are
// no fees or funding payments.
package exchange

import (
	"errors"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// Name is the application's name in the registry.
const Name = "exchange"

// The calls and queries, besides those of package bank.
const (
	CallOrder      = "order"
	CallCancel     = "cancel"
	CallLiquidate  = "liquidate"
	CallSetMark    = "set_mark"
	CallCollect    = "collect"
	QueryLimits    = "limits"
	QueryBook      = "book"
	QueryMark      = "mark"
	QueryPositions = "positions"
)

// These limits are what keeps the arithmetic from overflowing. No order or position is worth more than
// MaxPrice*MaxSize = 2e17. A position's cash and equity stay below ten times that, and an int64 holds 46 times.
const (
	Markets  = 20
	MaxPrice = 10_000_000
	MaxSize  = 20_000_000_000 // lots, of an order or a position
)

// At genesis the operator is given OperatorFunds, and quotes MaxSize lots on both sides of every market, at
// OperatorSpread from the mark price. So each market can be traded from the first slot. An exchange whose unit
// is an asset has no money to give, and begins with empty books.
const (
	OperatorFunds  = 1_000_000_000_000_000
	OperatorSpread = 20
)

// FirstMark is a market's mark price at genesis.
func FirstMark(market uint8) int64 { return 1000 + 50*int64(market) }

// Refusals.
var (
	ErrNoMarket      = app.NewError("no_such_market", "the exchange has no such market")
	ErrNotFilled     = app.NewError("not_filled", "the book cannot fill the whole order at its price")
	ErrPositionLimit = app.NewError("position_limit", "the position would be too large")
	ErrNotOracle     = app.NewError("not_oracle", "only the operator may set the mark price")
	ErrHealthy       = app.NewError("healthy", "the position has its maintenance margin")
)

// ErrNoOperator refuses genesis data without accounts.
var ErrNoOperator = errors.New("an exchange needs at least one account, as its operator")

// The names of the raw keys. Like tables, they are declared before any variable that calls New.
var _, _, _ = app.Reserve("market"), app.Reserve("page"), app.Reserve("position")

// New returns the application.
func New() *app.Application {
	a := newTrading()
	app.Call(a, CallCollect, "Moves what a close-out left of the signer's position to its balance.", collect)
	app.Query(a, QueryLimits, "Returns the marks past which a market would be closed out.", showLimits)
	app.SteadyQuery(a, QueryMark, "Returns a market's mark price.", showMark)
	app.Emits[Met](a, EventFill, "Lots of a resting order traded with the signer's.")
	app.Emits[Met](a, EventDrop, "A resting order was refunded without a cancel.")
	app.Emits[TakenOver](a, EventLiquidation, "The signer took over a position.")
	app.Emits[CloseOut](a, EventCloseOut, "A mark ended all positions of a market.")
	app.Emits[bank.Payment](a, EventPayout, "What a close-out left of a position was paid out.")
	a.ReplayWith(1, newTrading())
	a.RepairWith(newRepair())
	return a
}

// newTrading declares what release 0.1.0 had too.
func newTrading() *app.Application {
	a := bank.New(Name, 1, bank.Extension{
		Genesis: openMarkets, Places: 2 * Markets, AuditPlace: auditSide, AuditAccount: auditPositions,
	})
	bank.Call(a, CallOrder, "Places a limit order, or a fill-or-kill order.", order)
	app.Call(a, CallCancel, "Cancels what is left of an order. It succeeds even if the order is gone.", cancel)
	app.Call(a, CallLiquidate, "Takes over a position that lacks its maintenance margin.", liquidate)
	app.Call(a, CallSetMark, "Sets a market's mark price. Only the operator may.", setMark)
	app.Query(a, QueryBook, "Returns a market's mark price and its best price levels.", showBook)
	app.Query(a, QueryPositions, "Returns an account's free margin and positions.", showPositions)
	return a
}
