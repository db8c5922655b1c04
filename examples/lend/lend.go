package main

import (
	"errors"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

const (
	feePercent = 1
	// priceUnit is the number of shares that a price is given for. They cost as much at first.
	priceUnit = 1_000_000
	// Shares are whole, so a supply can lose up to the price of one. That may be 1, or one part in lossParts.
	lossParts = 1000
)

var (
	chains     = app.NewConstants[app.None, Chains]("chains")
	sharePrice = app.NewTable[app.None, uint64]("price")

	// The market's totals.
	cash      = app.NewCounters[app.None]("cash")
	allDebt   = app.NewCounters[app.None]("all-debt")
	allShares = app.NewCounters[app.None]("all-shares")
	// unposted counts the loans and liquidations that are not in the price yet.
	unposted = app.NewCounters[app.None]("unposted")

	shares     = app.NewCounters[app.Account]("shares")
	debt       = app.NewCounters[app.Account]("debt")
	collateral = app.NewCounters[app.Account]("collateral")
)

// Refusals.
var (
	ErrPayment    = app.NewError("wrong_payment", "a payment must be to the signer, and within the claim limit")
	ErrCollateral = app.NewError("too_little_collateral", "the pool must appraise at most half of the collateral")
	ErrNoCash     = app.NewError("no_cash", "the market has too little that is not lent out")
	ErrFewShares  = app.NewError("too_few_shares", "the supply would lose too much to rounding")
)

// Chains is the genesis data.
type Chains struct {
	Asset      app.ChainID `json:"asset"` // whose value is lent
	Collateral app.ChainID `json:"collateral"`
	Pool       app.ChainID `json:"pool"` // whose prices are believed
}

// Appraisal is the pool's message: this much of a chain's value would now fetch an open amount.
type Appraisal struct {
	Chain  app.ChainID `json:"chain"`
	Amount uint64      `json:"amount"`
	Open   string      `json:"open"`
}

// Withdrawal names the open amount that the call sets.
type Withdrawal struct {
	Open string `json:"open" doc:"the open amount to set to what the shares are worth"`
}

// Repayment names the open amounts that the call sets.
type Repayment struct {
	Debt       string `json:"debt" doc:"the open amount to set to the signer's debt"`
	Collateral string `json:"collateral" doc:"the one to set to the signer's collateral"`
}

// Supplied is what a supply gained. An app.Amount in a result is written as the number that it comes to.
type Supplied struct {
	Shares app.Amount `json:"shares"`
}

// Move is the data of each call's event. The call says which way the amounts go.
type Move struct {
	Asset      app.Amount `json:"asset"`
	Collateral app.Amount `json:"collateral"`
}

// Market is the totals.
type Market struct {
	Cash   uint64 `json:"cash"`
	Debt   uint64 `json:"debt"`
	Shares uint64 `json:"shares"`
	Price  uint64 `json:"price" doc:"of a million shares"`
}

// Position is what one account has here.
type Position struct {
	Shares     uint64 `json:"shares"`
	Debt       uint64 `json:"debt"`
	Collateral uint64 `json:"collateral"`
}

func newMarket() *app.Application {
	a := app.New("lend", 1)
	a.Genesis(genesis)
	app.Call(a, "supply", "Takes a payment of the asset, for shares.", supply)
	app.Call(a, "withdraw", "Pays out all of the signer's shares.", withdraw)
	app.Call(a, "borrow", "Takes a payment of collateral, and lends what the pool says that up to half of it is worth.", borrow)
	app.Call(a, "repay", "Takes a payment of the signer's whole debt, and returns the collateral.", repay)
	app.Call(a, "accrue", "Raises the price of a share by the fees so far.", accrue)
	app.Receives[bank.PaymentMessage](a, "supply", "from the asset's chain")
	app.Sends[bank.PaymentMessage](a, "withdraw", "to the asset's chain")
	app.Receives[bank.PaymentMessage](a, "borrow", "from the collateral's chain")
	app.Receives[Appraisal](a, "borrow", "from the pool")
	app.Sends[bank.PaymentMessage](a, "borrow", "the loan, to the asset's chain")
	app.Receives[bank.PaymentMessage](a, "repay", "from the asset's chain")
	app.Sends[bank.PaymentMessage](a, "repay", "to the collateral's chain")
	app.Emits[Move](a, "moved", "The signer supplied, withdrew, borrowed or repaid.")
	app.Query(a, "market", "Returns the totals.", func(view *app.View, _ app.None) (Market, error) {
		return marketOf(view), nil
	})
	app.Query(a, "position", "Returns what an account has here.", func(view *app.View, h bank.Holder) (Position, error) {
		return Position{shares.Get(view, h.Account), debt.Get(view, h.Account), collateral.Get(view, h.Account)}, nil
	})
	declareLiquidation(a)
	replayOldSlots(a)
	return a
}

func genesis(ctx *app.Context, data []byte) error {
	var c Chains
	if ctx.DecodeJSON(data, &c) != nil || c.Asset == 0 || c.Collateral == 0 || c.Pool == 0 {
		return errors.New(`the data must be {"asset": CHAIN, "collateral": CHAIN, "pool": CHAIN}, with chains' numbers`)
	}
	chains.Set(ctx, app.None{}, c)
	sharePrice.Set(ctx, app.None{}, priceUnit)
	return nil
}

func chainsOf(r app.Reader) Chains {
	c, _ := chains.Get(r, app.None{})
	return c
}

func priceOf(r app.Reader) uint64 {
	price, _ := sharePrice.Get(r, app.None{})
	return price
}

func marketOf(r app.Reader) Market {
	return Market{cash.Get(r, app.None{}), allDebt.Get(r, app.None{}), allShares.Get(r, app.None{}), priceOf(r)}
}

// receive takes a payment, whose amount may be open.
func receive(ctx *app.Context, from app.ChainID) (app.Amount, error) {
	payee, amount, err := bank.ReceivePayment(ctx, from)
	if err == nil && (payee != ctx.Signer() || amount.Max() > bank.MaxClaim) {
		err = ErrPayment
	}
	return amount, err
}

// payOut sends the signer some of the market's cash.
func payOut(ctx *app.Context, amount app.Amount) error {
	if cash.TakeAmount(ctx, app.None{}, amount) != nil {
		return ErrNoCash.Withf("the market cannot pay out %d", amount.Max())
	}
	return bank.SendPayment(ctx, chainsOf(ctx).Asset, ctx.Signer(), amount)
}

func supply(ctx *app.Context, _ app.None) (Supplied, error) {
	paid, err := receive(ctx, chainsOf(ctx).Asset)
	if err != nil {
		return Supplied{}, err
	}
	price := currentPrice(ctx)
	gained := paid.Scale(priceUnit, price)
	loss := price / priceUnit
	if paid.Min() == paid.Max() {
		loss = paid.Max() - gained.Scale(price, priceUnit).Max()
	}
	if loss > max(1, paid.Min()/lossParts) {
		return Supplied{}, ErrFewShares.Withf("supply the price of a whole number of shares: a million cost %d", price)
	}
	return issueShares(ctx, paid, gained)
}

func issueShares(ctx *app.Context, paid, gained app.Amount) (Supplied, error) {
	ctx.Emit("moved", Move{Asset: paid})
	return Supplied{gained}, errors.Join(
		cash.AddAmount(ctx, app.None{}, paid),
		allShares.AddAmount(ctx, app.None{}, gained),
		shares.AddAmount(ctx, ctx.Signer(), gained),
	)
}

func withdraw(ctx *app.Context, w Withdrawal) (app.None, error) {
	own := shares.Get(ctx, ctx.Signer())
	return app.None{}, redeemShares(ctx, own, currentPrice(ctx), w.Open)
}

func redeemShares(ctx *app.Context, own, price uint64, open string) error {
	value, _ := app.Fixed(own).Scale(price, priceUnit).Value()
	worth, err := ctx.SetAmount(open, value)
	if err != nil {
		return err
	}
	ctx.Emit("moved", Move{Asset: worth})
	return errors.Join(
		shares.Take(ctx, ctx.Signer(), own),
		allShares.Take(ctx, app.None{}, own),
		payOut(ctx, worth),
	)
}

func borrow(ctx *app.Context, _ app.None) (app.None, error) {
	if _, err := borrowUnwatched(ctx, app.None{}); err != nil {
		return app.None{}, err
	}
	return app.None{}, watchLoan(ctx)
}

func borrowUnwatched(ctx *app.Context, _ app.None) (app.None, error) {
	loan, pledged, err := receivePledge(ctx)
	if err != nil {
		return app.None{}, err
	}
	_ = unposted.Add(ctx, app.None{}, 1) // an error fails the call by itself
	return app.None{}, lend(ctx, loan, pledged)
}

// receivePledge takes the collateral, and the pool's appraisal of it.
func receivePledge(ctx *app.Context) (loan, pledged app.Amount, err error) {
	c := chainsOf(ctx)
	if pledged, err = receive(ctx, c.Collateral); err != nil {
		return loan, pledged, err
	}
	var appraisal Appraisal
	if err := ctx.ReceiveJSON(c.Pool, &appraisal); err != nil {
		return loan, pledged, err
	}
	if appraisal.Chain != c.Collateral || appraisal.Amount > pledged.Min()/2 {
		return loan, pledged, ErrCollateral
	}
	loan, err = ctx.Amount(appraisal.Open)
	return loan, pledged, err
}

func lend(ctx *app.Context, loan, pledged app.Amount) error {
	owed := loan.ScaleUp(100+feePercent, 100)
	ctx.Emit("moved", Move{loan, pledged})
	return errors.Join(
		allDebt.AddAmount(ctx, app.None{}, owed),
		debt.AddAmount(ctx, ctx.Signer(), owed),
		collateral.AddAmount(ctx, ctx.Signer(), pledged),
		payOut(ctx, loan),
	)
}

func repay(ctx *app.Context, r Repayment) (app.None, error) {
	c, signer := chainsOf(ctx), ctx.Signer()
	due := debt.Get(ctx, signer)
	owed, err := ctx.SetAmount(r.Debt, due)
	if err != nil {
		return app.None{}, err
	}
	pledged, err := ctx.SetAmount(r.Collateral, collateral.Get(ctx, signer))
	if err != nil {
		return app.None{}, err
	}
	switch paid, err := receive(ctx, c.Asset); {
	case err != nil:
		return app.None{}, err
	case paid.Name() != r.Debt:
		return app.None{}, ErrPayment.Withf("the payment must be of the open amount %s", r.Debt)
	}
	ctx.Emit("moved", Move{owed, pledged})
	return app.None{}, errors.Join(
		cash.AddAmount(ctx, app.None{}, owed),
		allDebt.TakeAmount(ctx, app.None{}, owed),
		debt.TakeUncapped(ctx, signer, due),
		collateral.TakeAmount(ctx, signer, pledged),
		bank.SendPayment(ctx, c.Collateral, signer, pledged),
	)
}

// currentPrice includes every fee so far. Whoever bought at an older price would take a part of others' fees.
func currentPrice(ctx *app.Context) uint64 {
	if unposted.Get(ctx, app.None{}) > 0 {
		m, _ := accrue(ctx, app.None{})
		return m.Price
	}
	return priceOf(ctx)
}

// accrue alone reads the totals. As a transaction it need not wait for the legs that are changing them.
func accrue(ctx *app.Context, _ app.None) (Market, error) {
	_ = unposted.Take(ctx, app.None{}, unposted.Get(ctx, app.None{})) // it holds that much
	m := marketOf(ctx)
	if m.Shares > 0 {
		m.Price, _ = app.Fixed(m.Cash+m.Debt).Scale(priceUnit, m.Shares).Value()
	} else { // an empty market starts afresh
		m.Price = priceUnit
	}
	sharePrice.Set(ctx, app.None{}, m.Price)
	return m, nil
}
