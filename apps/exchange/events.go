package exchange

import (
	"encoding/hex"
	"strconv"

	"harborline.example/harborline/app"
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
	Side   Side        `json:"side"` // the maker's
	Price  int64       `json:"price"`
	Size   int64       `json:"size"`
	ID     uint64      `json:"id,omitempty"`
}

// TakenOver is a liquidation with its result.
type TakenOver struct {
	Liquidation
	Liquidated
}

// announce writes a Met by hand, since it is on the path of every trade.
func (m *market) announce(ctx *app.Context, name string, side Side, o resting, lots int64) {
	if ctx.Legacy() {
		return
	}
	text := strconv.AppendUint(append(make([]byte, 0, 192), `{"market":`...), uint64(m.ID), 10)
	text = hex.AppendEncode(append(text, `,"maker":"`...), o.owner[:])
	text = append(append(text, `","side":"`...), sideNames[side]...)
	text = strconv.AppendInt(append(text, `","price":`...), o.price, 10)
	text = strconv.AppendInt(append(text, `,"size":`...), lots, 10)
	if o.id != 0 {
		text = strconv.AppendUint(append(text, `,"id":`...), o.id, 10)
	}
	ctx.EmitJSON(name, append(text, '}'))
}

// drop refunds an order that its owner has not cancelled.
func (m *market) drop(ctx *app.Context, side Side, o resting) error {
	m.announce(ctx, EventDrop, side, o, o.size)
	return o.refund(ctx)
}
