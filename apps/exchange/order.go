package exchange

import (
	"errors"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// MaxMatches is how many resting orders one order may meet. What is then left of it neither trades nor rests.
const MaxMatches = 64

// Side is "buy" or "sell" in JSON. The zero value is neither.
type Side uint8

// The sides.
const (
	Buy Side = iota + 1
	Sell
)

func (s Side) opposite() Side { return Buy + Sell - s }

// sign is the direction in which a trade moves this side's position.
func (s Side) sign() int64 { return int64(s.opposite()) - int64(s) }

// rank orders this side's prices, the best lowest.
func (s Side) rank(price int64) int64 { return -s.sign() * price }

var sideNames = [...]string{Buy: "buy", Sell: "sell"}

// MarshalText implements encoding.TextMarshaler.
func (s Side) MarshalText() ([]byte, error) { return []byte(sideNames[s]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Side) UnmarshalText(text []byte) error {
	switch string(text) {
	case "buy":
		*s = Buy
	case "sell":
		*s = Sell
	default:
		return errors.New(`the side must be "buy" or "sell"`)
	}
	return nil
}

// Ticket names one of the signer's orders. It is the arguments of CallCancel.
type Ticket struct {
	Market uint8  `json:"market"`
	Side   Side   `json:"side" doc:"buy or sell"`
	Price  int64  `json:"price"`
	ID     uint64 `json:"id,omitempty" doc:"chosen by the signer, to cancel the order by"`
}

// Order is the arguments of CallOrder.
type Order struct {
	Ticket
	Size       int64 `json:"size" doc:"in lots"`
	FillOrKill bool  `json:"fill_or_kill,omitempty" doc:"fail unless all of it trades at once"`
	bank.Flow
}

// Placed is the result of an order. Lots that neither traded nor rest were dropped, for MaxMatches or a full book.
type Placed struct {
	Filled  int64 `json:"filled"`
	Cost    int64 `json:"cost" doc:"the sum of the filled lots' prices"`
	Resting int64 `json:"resting"`
}

// Cancelled is the result of a cancel.
type Cancelled struct {
	Size int64 `json:"size" doc:"the lots that were still resting"`
	Gone bool  `json:"gone" doc:"the order was not in the book"`
}

func (t Ticket) open(ctx *app.Context) (market, error) {
	if t.Side == 0 {
		return market{}, app.ErrBadArguments.Withf("the side is missing")
	}
	if err := checkPrice(t.Price); err != nil {
		return market{}, err
	}
	return loadMarket(&ctx.View, t.Market)
}

func cancel(ctx *app.Context, t Ticket) (Cancelled, error) {
	m, err := t.open(ctx)
	if err != nil {
		return Cancelled{}, err
	}
	size, err := m.withdraw(ctx, t.Side, t.Price, t.ID)
	return Cancelled{Size: size, Gone: size == 0}, err
}

func order(ctx *app.Context, o Order) (Placed, error) {
	if o.Size < 1 || o.Size > MaxSize {
		return Placed{}, app.ErrBadArguments.Withf("the size must be from 1 to %d", MaxSize)
	}
	m, err := o.open(ctx)
	if err != nil {
		return Placed{}, err
	}
	placed, matches, err := m.match(ctx, &o)
	if err != nil {
		return Placed{}, err
	}
	left := o.Size - placed.Filled
	if o.FillOrKill && left > 0 {
		return Placed{}, ErrNotFilled
	}
	if placed.Filled > 0 {
		trade := position{Size: o.Side.sign() * placed.Filled, Cash: -o.Side.sign() * placed.Cost}
		if err := m.take(ctx, trade); err != nil {
			return Placed{}, err
		}
	}
	if left == 0 || matches == MaxMatches {
		return placed, nil
	}
	rests, err := m.rest(ctx, o.Side, resting{owner: ctx.Signer(), id: o.ID, size: left, price: o.Price})
	if rests {
		placed.Resting = left
	}
	return placed, err
}

// match trades an order against the other side, at the resting orders' prices, and settles with their owners.
func (m *market) match(ctx *app.Context, o *Order) (placed Placed, matches int, err error) {
	side := o.Side.opposite()
	wants := func() bool { return placed.Filled < o.Size && matches < MaxMatches }
	for wants() && m.Pages[side].count() > 0 {
		best, padded := m.load(&ctx.View, side, 0)
		if gone := best.count() == 0; gone && quirk.Of(ctx).EndlessMatch { // a trial run can see a page go before its market does
			continue
		} else if gone || side.rank(best.price(0)) > side.rank(o.Price) {
			break
		}
		p := best.copyTo(new(pageRoom))
		for wants() && len(p) > 0 && side.rank(p.read().price(0)) <= side.rank(o.Price) {
			maker := p.read().at(0)
			lots, err := m.fill(ctx, side, maker, min(maker.size, o.Size-placed.Filled))
			if err != nil {
				return placed, matches, err
			}
			matches++
			placed.Filled += lots
			placed.Cost += lots * maker.price
			if maker.size -= lots; lots == 0 || maker.size == 0 {
				p = p[restingBytes:]
			} else {
				p.put(0, maker)
			}
		}
		if m.store(ctx, side, 0, p, padded); len(p) > 0 {
			break
		}
	}
	return placed, matches, nil
}
