package main

import (
	"errors"
	"math/big"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

const (
	feePerMille = 3
	// maxAmount bounds each reserve, each payment and the shares, so that a thousand times a sum of two fits 64 bits.
	maxAmount = 1_000_000_000_000_000
)

var (
	pair    = app.NewConstants[app.None, [2]app.ChainID]("pair")
	pool    = app.NewTable[app.None, Pool]("pool")
	shares  = app.NewCounters[app.Account]("shares")
	credits = app.NewCounters[creditKey]("credit")
)

// Refusals.
var (
	ErrNotInPair = app.NewError("not_in_pair", "the pool does not trade that chain's value")
	ErrPayment   = app.NewError("wrong_payment", "a payment must be to the signer, and of a positive amount")
	ErrSlippage  = app.NewError("slippage", "the pool gives less than was asked for")
	ErrFull      = app.NewError("pool_full", "the pool cannot hold that much")
)

type creditKey struct {
	Account app.Account
	Chain   app.ChainID
}

// Pool is the hot key.
type Pool struct {
	Reserves [2]uint64 `json:"reserves" doc:"in the order of the pair"`
	Shares   uint64    `json:"shares"`
	Swaps    uint64    `json:"swaps"`
}

// Swap trades the payment that arrives from one chain of the pair.
type Swap struct {
	From app.ChainID `json:"from"`
	Open string      `json:"open,omitempty" doc:"the open amount to set to all that it gains, which goes to the other chain"`
	Out  uint64      `json:"out,omitempty" doc:"in place of open: what goes there. It must gain that, and the rest is credit"`
}

// Appraisal is a message: this much of a chain's value would now fetch an open amount.
type Appraisal struct {
	Amount
	Open string `json:"open" doc:"the open amount to set to what a swap would gain"`
}

// Inquiry asks for an Appraisal.
type Inquiry struct {
	Appraisal
	For app.ChainID `json:"for" doc:"the chain to tell"`
}

// Amount is an amount of one chain's value.
type Amount struct {
	Chain  app.ChainID `json:"chain"`
	Amount uint64      `json:"amount"`
}

// Shares is a part of the pool.
type Shares struct {
	Shares uint64 `json:"shares"`
}

// Holdings is what one account has here.
type Holdings struct {
	Shares  uint64    `json:"shares"`
	Credits [2]uint64 `json:"credits" doc:"in the order of the pair"`
}

func newPool() *app.Application {
	a := app.New("pool", 1)
	a.Genesis(genesis)
	app.Call(a, "add", "Takes a payment from each chain of the pair, for at least so many shares.", add)
	app.Call(a, "remove", "Turns shares into credit.", remove)
	app.Call(a, "swap", "Trades a payment from one chain for one to the other. Returns all that it gained.", swap)
	app.Call(a, "appraise", "Tells another leg what a swap would gain now.", appraise)
	app.Call(a, "withdraw", "Sends credit to its chain.", withdraw)
	app.Receives[bank.PaymentMessage](a, "add", "one from each chain of the pair")
	app.Receives[bank.PaymentMessage](a, "swap", "what to trade")
	app.Sends[bank.PaymentMessage](a, "swap", "the proceeds, to the pair's other chain")
	app.Sends[Appraisal](a, "appraise", "to the chain that is to be told")
	app.Sends[bank.PaymentMessage](a, "withdraw", "the credit")
	app.Query(a, "pool", "Returns the reserves.", func(view *app.View, _ app.None) (Pool, error) {
		return poolOf(view), nil
	})
	app.SteadyQuery(a, "quote", "Returns what a swap of this amount would gain now.", quote)
	app.Query(a, "holdings", "Returns an account's shares and credit.", holdings)
	return a
}

func genesis(ctx *app.Context, data []byte) error {
	var g struct {
		Pair []app.ChainID `json:"pair"`
	}
	if ctx.DecodeJSON(data, &g) != nil || len(g.Pair) != 2 || g.Pair[0] == g.Pair[1] {
		return errors.New(`the data must be {"pair": [CHAIN, CHAIN]}, with two chains' numbers`)
	}
	pair.Set(ctx, app.None{}, [2]app.ChainID(g.Pair))
	return nil
}

func poolOf(r app.Reader) Pool {
	p, _ := pool.Get(r, app.None{})
	return p
}

func pairOf(r app.Reader) []app.ChainID {
	chains, _ := pair.Get(r, app.None{})
	return chains[:]
}

func save(ctx *app.Context, p Pool) error {
	if max(p.Reserves[0], p.Reserves[1], p.Shares) > maxAmount {
		return ErrFull
	}
	pool.Set(ctx, app.None{}, p)
	return nil
}

// scale is a*b/c rounded down, which favours the pool. It stops just past maxAmount.
func scale(a, b, c uint64) uint64 {
	var x, y big.Int
	if x.Mul(x.SetUint64(a), y.SetUint64(b)).Quo(&x, y.SetUint64(c)); !x.IsUint64() {
		return maxAmount + 1
	}
	return min(x.Uint64(), maxAmount+1)
}

// gain keeps the product of the reserves from falling. The amount is positive.
func (p Pool) gain(side int, amount uint64) uint64 {
	amount *= 1000 - feePerMille
	return scale(amount, p.Reserves[1-side], 1000*p.Reserves[side]+amount)
}

// receive takes what a bank's "send" has locked for this chain.
func receive(ctx *app.Context, from app.ChainID) (uint64, error) {
	payee, amount, err := bank.ReceivePayment(ctx, from)
	if err != nil {
		return 0, err
	}
	switch paid, err := amount.Value(); { // the deciding leg knows it, even if it is open
	case err != nil:
		return 0, err
	case payee != ctx.Signer() || paid == 0:
		return 0, ErrPayment
	case paid > maxAmount:
		return 0, ErrFull
	default:
		return paid, nil
	}
}

func swap(ctx *app.Context, s Swap) (gained Amount, err error) {
	chains, p := pairOf(ctx), poolOf(ctx)
	side := slices.Index(chains, s.From)
	if side < 0 {
		return gained, ErrNotInPair
	}
	amount, err := receive(ctx, s.From)
	if err != nil {
		return gained, err
	}
	gained = Amount{chains[1-side], p.gain(side, amount)}
	if gained.Amount < max(s.Out, 1) {
		return gained, ErrSlippage.Withf("the pool gives %d", gained.Amount)
	}
	out, surplus := app.Fixed(s.Out), gained.Amount-s.Out
	if s.Open != "" {
		if out, err = ctx.SetAmount(s.Open, gained.Amount); err != nil {
			return gained, err
		}
		surplus = 0
	}
	p.Reserves[side] += amount
	p.Reserves[1-side] -= gained.Amount
	p.Swaps++
	return gained, errors.Join(
		save(ctx, p),
		credits.Add(ctx, creditKey{ctx.Signer(), gained.Chain}, surplus),
		bank.SendPayment(ctx, gained.Chain, ctx.Signer(), out),
	)
}

func appraise(ctx *app.Context, q Inquiry) (Amount, error) {
	worth, err := quote(&ctx.View, q.Amount)
	if err != nil {
		return worth, err
	}
	if _, err := ctx.SetAmount(q.Open, worth.Amount); err != nil {
		return worth, err
	}
	return worth, ctx.SendJSON(q.For, q.Appraisal)
}

// add gives shares for the smaller of its payments, measured against the reserves. The rest is a gift to the pool.
func add(ctx *app.Context, least Shares) (Shares, error) {
	p, minted := poolOf(ctx), uint64(maxAmount+1)
	for side, chain := range pairOf(ctx) {
		amount, err := receive(ctx, chain)
		if err != nil {
			return Shares{}, err
		}
		if p.Shares == 0 {
			minted = min(minted, amount)
		} else {
			minted = min(minted, scale(amount, p.Shares, p.Reserves[side]))
		}
		p.Reserves[side] += amount
	}
	if minted < max(least.Shares, 1) {
		return Shares{}, ErrSlippage.Withf("the pool gives %d shares", minted)
	}
	p.Shares += minted
	return Shares{minted}, errors.Join(save(ctx, p), shares.Add(ctx, ctx.Signer(), minted))
}

func remove(ctx *app.Context, s Shares) (app.None, error) {
	if err := shares.Take(ctx, ctx.Signer(), s.Shares); err != nil || s.Shares == 0 {
		return app.None{}, err
	}
	p := poolOf(ctx)
	for side, chain := range pairOf(ctx) {
		amount := scale(p.Reserves[side], s.Shares, p.Shares)
		p.Reserves[side] -= amount
		if err := credits.Add(ctx, creditKey{ctx.Signer(), chain}, amount); err != nil {
			return app.None{}, err
		}
	}
	p.Shares -= s.Shares
	return app.None{}, save(ctx, p)
}

func withdraw(ctx *app.Context, a Amount) (app.None, error) {
	if err := credits.Take(ctx, creditKey{ctx.Signer(), a.Chain}, a.Amount); err != nil {
		return app.None{}, err
	}
	return app.None{}, bank.SendPayment(ctx, a.Chain, ctx.Signer(), app.Fixed(a.Amount))
}

func quote(view *app.View, in Amount) (Amount, error) {
	chains := pairOf(view)
	side := slices.Index(chains, in.Chain)
	if side < 0 {
		return Amount{}, ErrNotInPair
	}
	if in.Amount == 0 || in.Amount > maxAmount {
		return Amount{}, app.ErrBadArguments.Withf("the amount must be from 1 to %d", maxAmount)
	}
	return Amount{chains[1-side], poolOf(view).gain(side, in.Amount)}, nil
}

func holdings(view *app.View, h bank.Holder) (Holdings, error) {
	has := Holdings{Shares: shares.Get(view, h.Account)}
	for side, chain := range pairOf(view) {
		has.Credits[side] = credits.Get(view, creditKey{h.Account, chain})
	}
	return has, nil
}
