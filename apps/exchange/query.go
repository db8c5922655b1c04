package exchange

import (
	"cmp"
	"iter"
	"math/bits"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

const defaultDepth = 5

// Depth is the arguments of QueryBook.
type Depth struct {
	Market uint8 `json:"market"`
	Levels uint8 `json:"levels,omitempty" doc:"for each side; 5 if missing"`
}

// Book answers QueryBook. Levels are best first.
type Book struct {
	Mark int64   `json:"mark"`
	Bids []Level `json:"bids"`
	Asks []Level `json:"asks"`
}

// Level is the orders at one price.
type Level struct {
	Price  int64 `json:"price"`
	Size   int64 `json:"size"`
	Orders int   `json:"orders"`
}

// Portfolio answers QueryPositions.
type Portfolio struct {
	Balance   uint64     `json:"balance" doc:"free margin"`
	Positions []Position `json:"positions"`
}

// Position is an account's stake in one market.
type Position struct {
	Market  uint8 `json:"market"`
	Size    int64 `json:"size" doc:"in lots; negative if short; zero if it was closed out"`
	Equity  int64 `json:"equity" doc:"its margin and profit at the mark price"`
	Healthy bool  `json:"healthy" doc:"false if it may be liquidated"`
}

func showBook(view *app.View, d Depth) (Book, error) {
	m, err := loadMarket(view, d.Market)
	if err != nil {
		return Book{}, err
	}
	depth := int(cmp.Or(d.Levels, defaultDepth))
	return Book{Mark: m.Mark, Bids: m.levels(view, Buy, depth), Asks: m.levels(view, Sell, depth)}, nil
}

func (m *market) levels(view *app.View, side Side, depth int) []Level {
	levels := []Level{}
	for index := range m.Pages[side].count() {
		p, _ := m.load(view, side, index)
		for i := range p.count() {
			o := p.at(i)
			if len(levels) == 0 || levels[len(levels)-1].Price != o.price {
				if len(levels) == depth {
					return levels
				}
				levels = append(levels, Level{Price: o.price})
			}
			levels[len(levels)-1].Size += o.size
			levels[len(levels)-1].Orders++
		}
	}
	return levels
}

func positionsOf(view *app.View, account app.Account) iter.Seq2[*market, position] {
	return func(yield func(*market, position) bool) {
		for left := held.Get(view, account); left != 0; left &= left - 1 {
			m, _ := loadMarket(view, uint8(bits.TrailingZeros64(left))) // only a market that exists has positions
			if !yield(&m, m.holding(view, account).position) {
				return
			}
		}
	}
}

func showPositions(view *app.View, h bank.Holder) (Portfolio, error) {
	portfolio := Portfolio{Balance: bank.Balances.Get(view, h.Account), Positions: []Position{}}
	for m, p := range positionsOf(view, h.Account) {
		portfolio.Positions = append(portfolio.Positions, Position{m.ID, p.Size, m.equity(p), m.healthy(p)})
	}
	return portfolio, nil
}

// auditPositions counts cash and not equity: the lots' worth cancels out over a market, as Net shows.
func auditPositions(view *app.View, account app.Account, into *bank.Tally) {
	into.Count(0, 0) // for reading held
	for m, p := range positionsOf(view, account) {
		into.Count(0, m.Pages[Buy].Len()+m.Pages[Sell].Len()) // for reading the market
		into.Count(0, 0)                                      // and perhaps a closing price
		into.Count(p.Cash, 0)
		into.CountNet(int(m.ID), p.Size)
	}
}

// auditSide counts the margin in one side of one book.
func auditSide(view *app.View, place uint64, into *bank.Tally) {
	m, _ := loadMarket(view, uint8(place/2)) // there are two places for each market
	side := Buy + Side(place%2)
	for index := range m.Pages[side].count() {
		p, padded := m.load(view, side, index)
		margin, stored := int64(0), p.Len()
		if padded {
			stored *= 2
		}
		for i := range p.count() {
			margin += p.at(i).margin * p.at(i).size
		}
		into.Count(margin, stored+entryBytes) // with its entry in the market
	}
}
