package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

func (d *desk) limits() Limits { return ask[Limits](d, QueryLimits, InMarket{}) }

func (d *desk) collect(account app.Account) int64 {
	return value[Collected](d, d.try(account, CallCollect, InMarket{})).Amount
}

// stake is the account's position in market 0.
func (d *desk) stake(account app.Account) Position {
	return append(d.portfolio(account).Positions, Position{})[0]
}

// cross makes alice long and bob short.
func (d *desk) cross(price, size int64) {
	d.place(alice, limit(Buy, price, size))
	require.Equal(d.t, size, d.place(bob, limit(Sell, price, size)).Filled)
}

func TestAMarkPastAStopClosesOutTheMarket(t *testing.T) {
	d := newDesk(t, 10_000)
	require.Equal(t, Limits{1, MaxPrice}, d.limits())
	d.cross(1000, 10)
	require.Equal(t, Limits{900, 1100}, d.limits())
	require.Zero(t, d.collect(alice))
	require.Empty(t, d.try(operator, CallSetMark, Mark{Price: 1100}).Events)

	events := d.try(operator, CallSetMark, Mark{Price: 1101}).Events
	require.Equal(t, []app.Event{{Name: "close_out", Data: []byte(`{"market":0,"price":1100}`)}}, events)
	require.Equal(t, Limits{1, MaxPrice}, d.limits())
	d.setMark(2000)
	require.Equal(t, Position{Equity: 2000, Healthy: true}, d.stake(alice))
	d.requireConserved()
	require.EqualValues(t, 2000, d.collect(alice))
	require.Equal(t, Portfolio{11_000, []Position{}}, d.portfolio(alice))

	d.cross(2000, 1) // bob's old position ends with his next trade
	require.Equal(t, Portfolio{8800, []Position{{Size: -1, Equity: 200, Healthy: true}}}, d.portfolio(bob))
	d.requireConserved()
}

func TestAMarketThatIsLiquidatedInTimeStaysOpen(t *testing.T) {
	d := newDesk(t, 1e6)
	d.cross(1000, 10)
	for mark := int64(1000); mark < 5000; mark += mark / 25 {
		d.setMark(mark)
		d.try(bob, CallLiquidate, Liquidation{Account: bob})
	}
	require.EqualValues(t, 10, d.stake(alice).Size)
}

func TestTheWholeGridFitsOneCall(t *testing.T) {
	d := newDesk(t, 1)
	for _, mark := range []int64{1, MaxPrice, 1} {
		d.setMark(mark)
		require.Equal(t, Limits{1, MaxPrice}, d.limits())
	}
}

func TestAQuoteOfGenesisIsNotFilledOnceTheMarkHasPassedIt(t *testing.T) {
	d := newDesk(t, 10_000)
	d.setMark(1020)
	require.EqualValues(t, 1, d.place(alice, limit(Buy, 1020, 1)).Filled)
	d.setMark(1021)
	require.Equal(t, Placed{Resting: 1}, d.place(alice, limit(Buy, 1020, 1)))
	d.requireConserved()
}

func TestPositionsFromTheOldRulesCarryOn(t *testing.T) {
	d := newDeskUnder(t, wire.LegacyRules, 10_000)
	d.cross(1000, 10)
	d.setMark(1040)
	d.refuses(app.ErrUnknownMethod, alice, CallCollect, InMarket{})
	before := d.portfolio(bob)
	d.serial.Upgrade(application)
	require.Equal(t, before, d.portfolio(bob))
	d.setMark(1010)
	d.cross(1010, 1)
	require.EqualValues(t, 11, d.stake(alice).Size)
	require.Equal(t, Limits{1040 - 52, 1040 + 52}, d.limits())
	d.setMark(1200)
	d.requireConserved()
	d.collect(alice)
	d.collect(bob)
	const won = 10*92 + 82
	require.Equal(t, Portfolio{10_000 + won, []Position{}}, d.portfolio(alice))
	require.Equal(t, Portfolio{10_000 - won, []Position{}}, d.portfolio(bob))
}

// So accounts whose lots cancel out gain nothing together, whatever the others hold.
func TestEveryLotWinsTheSameOnAMoveAndNoPositionOwes(t *testing.T) {
	account := rapid.SampledFrom(everyone)
	rapid.Check(t, func(t *rapid.T) {
		d, mark := newDesk(t, 1e15), rapid.SampledFrom([]int64{5, 1000, 70_001, MaxPrice}).Draw(t, "first")
		d.setMark(mark)
		near := func(t *rapid.T, part int64) int64 {
			return min(max(mark+rapid.Int64Range(-mark/part-1, mark/part+1).Draw(t, "offset"), 1), MaxPrice)
		}
		t.Repeat(map[string]func(*rapid.T){
			"order": func(t *rapid.T) {
				side := rapid.SampledFrom([]Side{Buy, Sell}).Draw(t, "side")
				d.try(account.Draw(t, "signer"), CallOrder, limit(side, near(t, 50), rapid.Int64Range(1, 99).Draw(t, "size")))
			},
			"liquidate": func(t *rapid.T) {
				d.try(account.Draw(t, "signer"), CallLiquidate, Liquidation{Account: account.Draw(t, "target")})
			},
			"collect": func(t *rapid.T) { d.collect(account.Draw(t, "signer")) },
			"mark": func(t *rapid.T) {
				limits, next := d.limits(), near(t, 5)
				move := min(max(next, limits.Low), limits.High) - mark
				var want []int64
				for _, a := range everyone {
					want = append(want, d.stake(a).Equity+d.stake(a).Size*move)
				}
				d.setMark(next)
				mark = next
				for i, a := range everyone {
					require.Equal(t, want[i], d.stake(a).Equity)
					require.GreaterOrEqual(t, want[i], int64(0))
				}
			},
			"": func(*rapid.T) { d.requireConserved() },
		})
	})
}
