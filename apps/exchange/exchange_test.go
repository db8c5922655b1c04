package exchange

import (
	"cmp"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/wire"
)

var (
	operator, alice, bob = apptest.Account("operator"), apptest.Account("alice"), apptest.Account("bob")
	everyone             = []app.Account{operator, alice, bob, apptest.Account("carol")}
	application          = New()
)

type desk struct {
	t      require.TestingT
	serial *apptest.Serial
	funds  uint64
}

func newDesk(t require.TestingT, funds uint64) *desk { return newDeskUnder(t, wire.NewestRules, funds) }

func newDeskUnder(t require.TestingT, rules wire.Rules, funds uint64) *desk {
	genesis, err := (&bank.Genesis{Accounts: everyone, Balance: funds}).Encode()
	require.NoError(t, err)
	serial, err := apptest.NewSerial(application.Under(rules), 1, genesis)
	require.NoError(t, err)
	return &desk{t, serial, funds}
}

func (d *desk) encode(args any) []byte {
	data, err := json.Marshal(args)
	require.NoError(d.t, err)
	return data
}

func (d *desk) try(signer app.Account, method string, args any) app.Result {
	result := d.serial.Call(app.Invocation{Chain: 1, Signer: signer, CapsKeys: true}, method, d.encode(args))
	require.Empty(d.t, result.Panic)
	return result
}

func (d *desk) refuses(want *app.Error, signer app.Account, method string, args any) {
	result := d.try(signer, method, args)
	require.NotNil(d.t, result.Err)
	require.ErrorIs(d.t, result.Err, want)
}

func value[R any](d *desk, result app.Result) (r R) {
	require.Nil(d.t, result.Err)
	require.NoError(d.t, json.Unmarshal(result.Value, &r))
	return r
}

func ask[R any](d *desk, query string, args any) R {
	return value[R](d, d.serial.Query(app.Invocation{Chain: 1}, query, d.encode(args)))
}

func limit(side Side, price, size int64) Order {
	return Order{Ticket: Ticket{Side: side, Price: price}, Size: size}
}

func (d *desk) place(signer app.Account, o Order) Placed {
	return value[Placed](d, d.try(signer, CallOrder, o))
}

func (d *desk) setMark(price int64) {
	require.Nil(d.t, d.try(operator, CallSetMark, Mark{Price: price}).Err)
}

func (d *desk) portfolio(account app.Account) Portfolio {
	return ask[Portfolio](d, QueryPositions, bank.Holder{Account: account})
}

func (d *desk) requireConserved() {
	tally := ask[bank.Tally](d, bank.QueryAudit, bank.Page{})
	want := new(big.Int).SetUint64(d.funds)
	want.Mul(want, big.NewInt(int64(len(everyone)))).Add(want, big.NewInt(OperatorFunds))
	require.Equal(d.t, want.String(), tally.Value.String())
	require.Equal(d.t, make([]int64, len(tally.Net)), append([]int64{}, tally.Net...))
}

// naiveBook is one unsorted list, in the order of arrival.
type naiveBook struct {
	orders []*naiveOrder
	lots   map[app.Account]int64
}

type naiveOrder struct {
	Order
	owner app.Account
}

func (b *naiveBook) place(owner app.Account, o Order) (placed Placed) {
	for o.Size > 0 {
		var best *naiveOrder
		for _, other := range b.orders {
			if other.Side != o.Side && other.Size > 0 && (o.Price-other.Price)*o.Side.sign() >= 0 &&
				(best == nil || (best.Price-other.Price)*o.Side.sign() > 0) {
				best = other
			}
		}
		if best == nil {
			break
		}
		lots := min(o.Size, best.Size)
		o.Size, best.Size = o.Size-lots, best.Size-lots
		placed.Filled, placed.Cost = placed.Filled+lots, placed.Cost+lots*best.Price
		b.lots[owner] += o.Side.sign() * lots
		b.lots[best.owner] -= o.Side.sign() * lots
	}
	b.orders = append(b.orders, &naiveOrder{o, owner})
	placed.Resting = o.Size
	return placed
}

func TestTheBookAgreesWithANaiveOne(t *testing.T) {
	for seed := range uint64(4) {
		d, r := newDesk(t, 1e12), rand.New(rand.NewPCG(seed, 0))
		naive := &naiveBook{lots: map[app.Account]int64{}}
		naive.place(operator, limit(Buy, 980, MaxSize))
		naive.place(operator, limit(Sell, 1020, MaxSize))
		deepest := 0
		for id := range uint64(2000) {
			if old := naive.orders[r.IntN(len(naive.orders))]; r.IntN(4) == 0 && old.ID != 0 {
				require.True(t, value[Cancelled](d, d.try(operator, CallCancel, old.Ticket)).Gone, "not the owner")
				cancelled := value[Cancelled](d, d.try(old.owner, CallCancel, old.Ticket))
				require.Equal(t, Cancelled{old.Size, old.Size == 0}, cancelled)
				old.Size = 0
				continue
			}
			side, owner := Buy+Side(r.IntN(2)), everyone[1+r.IntN(3)]
			o := limit(side, 1000-side.sign()*r.Int64N(3<<seed), 1+r.Int64N(5))
			if r.IntN(12) == 0 {
				o = limit(side, 1000+side.sign()*25, 1+r.Int64N(30))
			}
			o.ID = id + 1
			require.Equal(t, naive.place(owner, o), d.place(owner, o))
			for _, level := range ask[Book](d, QueryBook, Depth{Levels: 30}).Bids {
				deepest = max(deepest, level.Orders)
			}
		}
		require.True(t, seed > 0 || deepest > pageOrders, "a price level must have spanned pages")
		for _, account := range everyone { // who holds the lots shows that time priority was kept
			require.Equal(t, naive.lots[account], append(d.portfolio(account).Positions, Position{})[0].Size)
		}
		d.requireConserved()
	}
}

func TestProfitAndLossAreSettledOnClosing(t *testing.T) {
	d := newDesk(t, 10_000)
	d.place(alice, limit(Buy, 1000, 10))
	require.EqualValues(t, 9000, d.portfolio(alice).Balance)
	d.refuses(app.ErrInsufficient, alice, CallOrder, limit(Buy, 1000, 91))
	d.refuses(app.ErrInsufficient, bob, CallOrder, limit(Buy, 1020, 84))
	d.place(bob, limit(Sell, 990, 10))
	d.place(alice, limit(Sell, 1015, 10))
	d.place(bob, limit(Buy, 1015, 10))
	require.Equal(t, Portfolio{10_150, []Position{}}, d.portfolio(alice))
	require.Equal(t, Portfolio{9_850, []Position{}}, d.portfolio(bob))
}

func TestAMakersPositionDoesNotShowTheOrderOfItsFills(t *testing.T) {
	after := func(sides ...Side) Portfolio {
		d := newDesk(t, 1e6)
		for _, side := range append([]Side{Buy, Buy}, sides...) {
			d.place(alice, limit(side, FirstMark(0)+side.sign()*OperatorSpread, 3))
		}
		d.requireConserved()
		return d.portfolio(operator)
	}
	require.Equal(t, after(Buy, Sell), after(Sell, Buy))
}

func TestLiquidation(t *testing.T) {
	for mark, want := range map[int64]struct{ reward, returned int64 }{940: {200, 200}, 900: {0, 0}} {
		d := newDesk(t, 10_000)
		d.place(alice, limit(Buy, 1020, 10))
		d.refuses(ErrNotOracle, bob, CallSetMark, Mark{Price: 1})
		d.setMark(948)
		d.refuses(ErrHealthy, bob, CallLiquidate, Liquidation{Account: alice})
		d.setMark(mark)
		liquidated := value[Liquidated](d, d.try(bob, CallLiquidate, Liquidation{Account: alice}))
		require.Equal(t, Liquidated{10, want.reward}, liquidated)
		require.Equal(t, Portfolio{uint64(8800 + want.returned), []Position{}}, d.portfolio(alice))
		taken := []Position{{Size: 10, Equity: mark, Healthy: true}}
		require.Equal(t, Portfolio{uint64(10_000 + want.reward - mark), taken}, d.portfolio(bob))
		d.requireConserved()
	}
}

func TestTheOperatorCoversADeficitFromTheOldRulesIfItCan(t *testing.T) {
	const deficit = 500
	for left, reward := range map[uint64]int64{deficit: 0, deficit - 1: -deficit} {
		d := newDeskUnder(t, wire.LegacyRules, 10_000)
		d.place(alice, limit(Buy, 1020, 10))
		d.setMark(850)
		d.serial.Upgrade(application)
		drain := bank.Payment{To: alice, Amount: d.portfolio(operator).Balance - left}
		require.Nil(t, d.try(operator, bank.CallTransfer, drain).Err)
		require.Equal(t, reward, value[Liquidated](d, d.try(bob, CallLiquidate, Liquidation{Account: alice})).Reward)
		require.EqualValues(t, int64(left)-deficit-reward, d.portfolio(operator).Balance)
		d.requireConserved()
	}
}

func TestAStaleOrderIsRefundedAndNotFilled(t *testing.T) {
	d := newDesk(t, 10_000)
	d.place(alice, limit(Buy, 1000, 10))
	d.setMark(500)
	require.Equal(t, Placed{Resting: 10}, d.place(bob, limit(Sell, 1000, 10)))
	require.Equal(t, Portfolio{10_000, []Position{}}, d.portfolio(alice))
}

func TestOneOrderMeetsOnlySoManyOthers(t *testing.T) {
	d := newDesk(t, 1e9)
	for range MaxMatches + 1 {
		d.place(alice, limit(Sell, 1000, 1))
	}
	sweep := limit(Buy, 1000, MaxMatches+1)
	sweep.FillOrKill = true
	d.refuses(ErrNotFilled, bob, CallOrder, sweep)
	sweep.FillOrKill = false
	require.Equal(t, Placed{Filled: MaxMatches, Cost: MaxMatches * 1000}, d.place(bob, sweep))
}

func TestAFullBookDropsItsWorstOrdersButNotTheOperators(t *testing.T) {
	d := newDesk(t, 1e9)
	for d.place(alice, limit(Buy, 990, 1)).Resting == 1 {
		continue
	}
	before := d.portfolio(alice).Balance
	for range 3 * pageOrders {
		require.Equal(t, Placed{Resting: 1}, d.place(bob, limit(Buy, 995, 1)))
	}
	require.Greater(t, d.portfolio(alice).Balance, before)
	bids := ask[Book](d, QueryBook, Depth{}).Bids
	require.Equal(t, []Level{{995, 3 * pageOrders, 3 * pageOrders}, bids[1], {980, MaxSize, 1}}, bids)
	require.Less(t, bids[1].Orders, maxPages*pageOrders)
	require.True(t, value[Cancelled](d, d.try(bob, CallCancel, Ticket{Side: Buy, Price: 990})).Gone)
	d.requireConserved()
}

func TestBadOrdersAreRefused(t *testing.T) {
	d := newDesk(t, 1e9)
	for _, o := range []Order{
		limit(Buy, 0, 1), limit(Buy, MaxPrice+1, 1), limit(Sell, 1, -1), limit(Sell, 1, MaxSize+1),
	} {
		d.refuses(app.ErrBadArguments, alice, CallOrder, o)
	}
	d.refuses(app.ErrBadArguments, alice, CallOrder, map[string]any{"price": 1, "size": 1})
	d.refuses(app.ErrBadArguments, alice, CallCancel, map[string]any{"price": 1, "side": "up"})
	d.refuses(ErrNoMarket, alice, CallCancel, Ticket{Market: Markets, Side: Buy, Price: 1})
}

// The audit adds with unbounded integers, so it would show any sum that wrapped around.
func TestValueIsConservedAtTheLimits(t *testing.T) {
	price := rapid.OneOf(rapid.Int64Range(1, MaxPrice), rapid.SampledFrom([]int64{1, 1000, MaxPrice}))
	size := rapid.OneOf(rapid.Int64Range(1, MaxSize), rapid.SampledFrom([]int64{1, MaxSize / 2, MaxSize}))
	account := rapid.SampledFrom(everyone)
	rapid.Check(t, func(t *rapid.T) {
		d := newDeskUnder(t, 2, 2e18) // a new chain cannot start with so much
		d.serial.Upgrade(application)
		t.Repeat(map[string]func(*rapid.T){
			"order": func(t *rapid.T) {
				side := rapid.SampledFrom([]Side{Buy, Sell}).Draw(t, "side")
				o := limit(side, price.Draw(t, "price"), size.Draw(t, "size"))
				d.try(account.Draw(t, "signer"), CallOrder, o)
			},
			"mark": func(t *rapid.T) { d.setMark(price.Draw(t, "mark")) },
			"liquidate": func(t *rapid.T) {
				d.try(account.Draw(t, "signer"), CallLiquidate, Liquidation{Account: account.Draw(t, "target")})
			},
			"": func(t *rapid.T) {
				d.requireConserved()
				book := ask[Book](d, QueryBook, Depth{})
				slices.Reverse(book.Bids)
				levels := slices.Concat(book.Bids, book.Asks)
				byPrice := func(a, b Level) int { return cmp.Compare(a.Price, b.Price) }
				require.True(t, slices.IsSortedFunc(levels, byPrice), "the book must not cross")
			},
		})
	})
}
