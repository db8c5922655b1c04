package exchange

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// The events, besides those of package bank, with the types of their data.
const (
	EventFill        = "fill"        // Met: lots of a resting order traded with the signer
	EventDrop        = "drop"        // Met: the signer's call removed a resting order, and refunded its margin
	EventLiquidation = "liquidation" // TakenOver
	EventCloseOut    = "close_out"   // CloseOut
	EventPayout      = "payout"      // bank.Payment: what a close-out left of a position
)

// Met is some lots of a resting order.
type Met struct {
	Market uint8       `json:"market"`
	Maker  app.Account `json:"maker"`
	Side   string      `json:"side"` // the maker's: "buy" or "sell"
	Price  int64       `json:"price"`
	Size   int64       `json:"size"`
	ID     uint64      `json:"id,omitempty"`
}

// TakenOver is a liquidation with its result.
type TakenOver struct {
	Liquidation
	Liquidated
}

func (m *market) announce(ctx *app.Context, name string, side Side, o resting, lots int64) {
	bank.Announce(ctx, name, Met{Market: m.ID, Maker: o.owner, Side: sideNames[side], Price: o.price, Size: lots, ID: o.id})
}

// drop refunds an order that its owner has not cancelled.
func (m *market) drop(ctx *app.Context, side Side, o resting) error {
	m.announce(ctx, EventDrop, side, o, o.size)
	return o.refund(ctx)
}
