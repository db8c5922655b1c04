package exchange

import (
	"encoding/binary"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// market is all that every order reads. It is written only when the mark moves or a page comes or goes.
// It is stored as the operator, the mark and the number of pages ever made in 8 bytes each, the session and the length of the
// bids' directory in 4 each, and then both directories.
type market struct {
	ID       uint8
	Mark     int64
	Operator app.Account
	NextPage uint64
	Session  uint32              // goes up at each close-out
	Pages    [Sell + 1]directory // by Side
}

// marketKeys has the key of each id.
var marketKeys = func() (keys [1 << 8]string) {
	for id := range keys {
		keys[id] = string(append([]byte("market/"), byte(id)))
	}
	return keys
}()

// loadMarket does not copy the directories, so an order costs no more in a deep book.
func loadMarket(state *app.View, id uint8) (market, error) {
	b := state.Peek(marketKeys[id])
	if b.Len() == 0 {
		return market{}, ErrNoMarket
	}
	asks := 56 + int(b.Uint32(52))
	return market{
		ID: id, Operator: b.Account(0), Mark: int64(b.Uint64(32)), NextPage: b.Uint64(40), Session: b.Uint32(48),
		Pages: [...]directory{Buy: {b.Slice(56, asks)}, Sell: {b.Slice(asks, b.Len())}},
	}, nil
}

func (m *market) save(ctx *app.Context) {
	header := append(make([]byte, 0, 56+m.Pages[Buy].Len()+m.Pages[Sell].Len()), m.Operator[:]...)
	for _, field := range []uint64{uint64(m.Mark), m.NextPage, uint64(m.Session)<<32 | uint64(m.Pages[Buy].Len())} {
		header = binary.BigEndian.AppendUint64(header, field)
	}
	ctx.Set(marketKeys[m.ID], m.Pages[Sell].AppendTo(m.Pages[Buy].AppendTo(header)))
}

// initialMargin and maintenanceMargin are for one lot: a tenth and a twentieth of the mark price, rounded up.
func (m *market) initialMargin() int64     { return (m.Mark + 9) / 10 }
func (m *market) maintenanceMargin() int64 { return (m.Mark + 19) / 20 }

func firstQuote(market uint8, side Side) int64 { return FirstMark(market) - side.sign()*OperatorSpread }

func openMarkets(ctx *app.Context, g *bank.Genesis) error {
	if len(g.Accounts) == 0 {
		return ErrNoOperator
	}
	operator, funded := g.Accounts[0], g.Unit == ""
	if funded {
		if err := g.Grant(ctx, operator, OperatorFunds); err != nil {
			return err
		}
	}
	for id := range uint8(Markets) {
		m := &market{ID: id, Mark: FirstMark(id), Operator: operator}
		if !quirk.Of(ctx).NoStops {
			m.Session = 1
		}
		if !funded {
			m.save(ctx)
			continue
		}
		for _, side := range []Side{Buy, Sell} {
			quote := resting{owner: operator, price: firstQuote(id, side), size: MaxSize}
			if _, err := m.rest(ctx, side, quote); err != nil {
				return err
			}
		}
	}
	return nil
}

// Mark is the arguments of CallSetMark.
type Mark struct {
	Market uint8 `json:"market"`
	Price  int64 `json:"price"`
}

// MarkQuestion is the arguments of QueryMark, which returns a Mark.
type MarkQuestion struct {
	Market uint8 `json:"market"`
}

func showMark(view *app.View, q MarkQuestion) (Mark, error) {
	m, err := loadMarket(view, q.Market)
	return Mark{q.Market, m.Mark}, err
}

func checkPrice(price int64) error {
	if price < 1 || price > MaxPrice {
		return app.ErrBadArguments.Withf("the price must be from 1 to %d", MaxPrice)
	}
	return nil
}

func setMark(ctx *app.Context, mark Mark) (app.None, error) {
	m, err := loadMarket(&ctx.View, mark.Market)
	if err != nil {
		return app.None{}, err
	}
	if ctx.Signer() != m.Operator {
		return app.None{}, ErrNotOracle
	}
	if err := checkPrice(mark.Price); err != nil {
		return app.None{}, err
	}
	if !quirk.Of(ctx).NoStops {
		ctx.AllowManyKeys() // the search for stops reads 512 for each doubling of the mark
		m.closeOutBefore(ctx, mark.Price)
	}
	m.Mark = mark.Price
	m.save(ctx)
	return app.None{}, nil
}
