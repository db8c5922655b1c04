package exchange

import (
	"math/bits"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// A position can lose only its margin, so no position may win more than the others can pay. Each therefore has a
// stop: the furthest mark at which its equity is not negative. A mark that would pass any stop closes out the market:
// all its positions end at that stop, and a new session begins. Every lot wins or loses the same on every move of the
// mark, so a long and a short always cancel out, whoever holds them.
//
// State cannot be scanned, so a position is closed out when it is next loaded.

// stop is a price at which some positions of one side and session run out of equity. The zero value is none.
type stop struct {
	Market  uint8
	Session uint32
	Side    Side
	Price   int64
}

type session struct {
	Market uint8
	Number uint32
}

var (
	// stops counts the positions at each stop. As counters, they make no two trades conflict.
	stops   = app.NewCounters[stop]("stop")
	closing = app.NewTable[session, int64]("closing") // the price at which each past session ended
)

// Stops lie on a grid of prices with this many significant bits. It has under 8,000 points up to MaxPrice, so one call
// can search them all.
const gridBits = 10

// gridStep is the distance from the grid point at or below a price to the next one.
func gridStep(price int64) int64 { return 1 << max(bits.Len64(uint64(price))-gridBits, 0) }

// toGrid rounds a long's stop up and a short's down, so both towards the mark.
func (s Side) toGrid(price int64) int64 {
	step := gridStep(price)
	if s == Buy {
		price += step - 1
	}
	return price &^ (step - 1)
}

// stopOf returns none for a position that can bear any mark.
func (m *market) stopOf(p position, session uint32) stop {
	switch {
	case p.Size > 0 && p.Cash < 0:
		return stop{m.ID, session, Buy, Buy.toGrid((p.Size - 1 - p.Cash) / p.Size)}
	case p.Size < 0 && p.Cash/p.lots() < MaxPrice:
		return stop{m.ID, session, Sell, Sell.toGrid(p.Cash / p.lots())}
	}
	return stop{}
}

func moveStop(ctx *app.Context, from, to stop) error {
	if from == to {
		return nil
	}
	if from != (stop{}) {
		if err := stops.Take(ctx, from, 1); err != nil {
			return err
		}
	}
	if to == (stop{}) {
		return nil
	}
	return stops.Add(ctx, to, 1)
}

// reach returns how far the mark can move towards a price with no position's equity below zero.
func (m *market) reach(r *app.View, price int64) int64 {
	losers := Sell
	if price < m.Mark {
		losers = Buy
	}
	price = m.legacyReach(r, price)
	// The search goes the other way from the rounding of these stops.
	next := losers.opposite().toGrid
	for at := next(m.Mark); losers.rank(at) < losers.rank(price); at = next(at - losers.sign()) {
		if stops.Get(r, stop{m.ID, m.Session, losers, at}) > 0 {
			return at
		}
	}
	return price
}

// CloseOut is the data of EventCloseOut.
type CloseOut struct {
	Market uint8 `json:"market"`
	Price  int64 `json:"price"`
}

// closeOutBefore ends the session if its positions cannot all bear the new mark.
func (m *market) closeOutBefore(ctx *app.Context, mark int64) {
	m.noteLegacyMark(ctx)
	if price := m.reach(&ctx.View, mark); price != mark {
		ctx.AllowGrowth(closeOutBytes)
		closing.Set(ctx, session{m.ID, m.Session}, price)
		ctx.Emit(EventCloseOut, CloseOut{m.ID, price})
		m.Session++
	}
}

// closeOutBytes is more than a close-out adds to the state. If a full state refused that, the mark could not pass a stop.
const closeOutBytes = 256

// InMarket is the arguments of CallCollect and QueryLimits.
type InMarket struct {
	Market uint8 `json:"market"`
}

// Limits answers QueryLimits.
type Limits struct {
	Low  int64 `json:"low" doc:"a lower mark would close out all positions at this price"`
	High int64 `json:"high" doc:"a higher mark would close them out at this price"`
}

func showLimits(view *app.View, in InMarket) (Limits, error) {
	m, err := loadMarket(view, in.Market)
	if err != nil {
		return Limits{}, err
	}
	return Limits{Low: m.reach(view, 1), High: m.reach(view, MaxPrice)}, nil
}

// Collected is the result of CallCollect.
type Collected struct {
	Amount int64 `json:"amount" doc:"zero unless the position was closed out"`
}

func collect(ctx *app.Context, in InMarket) (Collected, error) {
	m, err := loadMarket(&ctx.View, in.Market)
	if err != nil {
		return Collected{}, err
	}
	h := m.holding(&ctx.View, ctx.Signer())
	if !h.collectable() {
		return Collected{}, nil
	}
	return Collected{h.Cash}, m.payOut(ctx, h)
}

// collectable reports whether the position was closed out, and owes nothing.
func (h holding) collectable() bool { return h.closedOut && h.Cash >= 0 }

func (m *market) payOut(ctx *app.Context, h holding) error {
	if err := m.replace(ctx, h, position{}); err != nil {
		return err
	}
	if h.Cash > 0 {
		ctx.Emit(EventPayout, bank.Payment{To: h.owner, Amount: uint64(h.Cash)})
	}
	return bank.Balances.Add(ctx, h.owner, uint64(h.Cash))
}

// staleQuote reports whether an order is one of the operator's quotes of genesis, and the mark has passed it. Filling it
// would hand the difference to whoever came first, though the operator never chose that price.
func (m *market) staleQuote(side Side, o resting) bool {
	return side.rank(o.price) < side.rank(m.Mark) && o.owner == m.Operator && o.id == 0 &&
		o.price == firstQuote(m.ID, side)
}
