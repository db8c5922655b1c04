package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestACancelReadsFewOfThePagesAtItsPrice(t *testing.T) {
	const orders = 2000
	fuelUnder := func(rules wire.Rules) (fuel int64) {
		d, o := newDeskUnder(t, rules, 1e12), limit(Buy, 990, 1)
		for o.ID = range uint64(orders) {
			d.place(alice, o)
		}
		for o.ID = 0; o.ID < 2*orders; o.ID += 37 {
			result := d.try(alice, CallCancel, o.Ticket)
			require.Equal(t, o.ID >= orders, value[Cancelled](d, result).Gone)
			fuel += result.Fuel
		}
		return fuel
	}
	before, now := fuelUnder(5), fuelUnder(wire.NewestRules)
	t.Log(before, now)
	require.Less(t, 8*now, before)
}

func TestAPageThatBecomesTheLastTakesOrdersThatItsFilterLacks(t *testing.T) {
	d, o := newDesk(t, 1e12), limit(Buy, 990, 1)
	d.try(operator, CallCancel, Ticket{Side: Buy, Price: firstQuote(0, Buy)})
	place := func(from, to uint64) {
		for o.ID = from; o.ID < to; o.ID++ {
			d.place(alice, o)
		}
	}
	cancel := func(from, to uint64) {
		for o.ID = from; o.ID < to; o.ID++ {
			require.False(t, value[Cancelled](d, d.try(alice, CallCancel, o.Ticket)).Gone, o.ID)
		}
	}
	place(0, pageOrders+1)
	cancel(pageOrders/2, pageOrders+1)
	place(100, 100+3*pageOrders)
	cancel(100, 100+3*pageOrders)
	cancel(0, pageOrders/2)
	require.Empty(t, ask[Book](d, QueryBook, Depth{}).Bids)
}
