package main

import (
	"errors"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// Each loan has an open errand that sells its collateral in the pool. The errand's bounds are the whole test: it can commit only while the
// collateral fetches less than a safe amount. Otherwise it lapses, and the market places another.

const (
	// The collateral is sold once it fetches at most the first share of the debt, in percent. It is never sold for less than the second.
	unsafePercent, leastPercent = 125, 80

	liquidator = "liquidator"
	proceeds   = "proceeds"
	errandLife = time.Minute
)

// ErrLoanChanged refuses the errand of a loan that has since been repaid or raised.
var ErrLoanChanged = app.NewError("loan_changed", "the loan is no longer the one that the errand is for")

// Loan is an account's debt with its collateral.
type Loan struct {
	Account    app.Account `json:"account"`
	Debt       uint64      `json:"debt"`
	Collateral uint64      `json:"collateral"`
}

// swap is the arguments of the pool's call.
type swap struct {
	From app.ChainID `json:"from"`
	Open string      `json:"open"`
}

func declareLiquidation(a *app.Application) {
	app.Scheduled(a, "watch", "Places the errand that liquidates an account's loan.", func(ctx *app.Context, account app.Account) error {
		return offerCollateral(ctx, loanOf(ctx, account))
	})
	a.LetSessionsSchedule("watch") // the collateral counted when it came
	app.Scheduled(a, "watch_again", "Follows such an errand's lapse, unless the loan has changed.", func(ctx *app.Context, l Loan) error {
		if l != loanOf(ctx, l.Account) { // then it is repaid, or has a newer errand
			return nil
		}
		return offerCollateral(ctx, l)
	})
	app.Call(a, "liquidate", "Gives up a loan's collateral, for what the pool pays. Only the market's own errand may.", liquidate)
	app.Sends[bank.PaymentMessage](a, "liquidate", "to the collateral's chain")
	app.Receives[bank.PaymentMessage](a, "liquidate", "from the asset's chain")
	app.Emits[Loan](a, "liquidated", "A loan's collateral was sold.")
}

func loanOf(r app.Reader, account app.Account) Loan {
	return Loan{account, debt.Get(r, account), collateral.Get(r, account)}
}

// watchLoan comes back once the bundle has committed, since until then the leg does not know what it has lent.
func watchLoan(ctx *app.Context) error {
	return ctx.Schedule(ctx.Signer().String(), time.Time{}, "watch", ctx.Signer())
}

func offerCollateral(ctx *app.Context, l Loan) error {
	if l.Debt == 0 {
		return nil
	}
	c, owed := chainsOf(ctx), app.Fixed(l.Debt)
	through := func(from, to app.ChainID, r bank.Remittance) bank.Flow {
		in, out := r, r
		in.Chain, out.Chain = from, to
		return bank.Flow{Receive: []bank.Remittance{in}, Send: []bank.Remittance{out}}
	}
	return ctx.PlaceErrand(app.Errand{
		Party: liquidator, Within: errandLife, Decider: c.Pool,
		Amounts: []app.OpenAmount{{Name: proceeds, Setter: c.Pool, Min: owed.ScaleUp(leastPercent, 100).Max(), Max: owed.Scale(unsafePercent, 100).Max()}},
		Legs: []app.ErrandLeg{
			app.On(ctx.Chain(), "liquidate", l),
			app.On(c.Collateral, bank.CallSend, through(ctx.Chain(), c.Pool, bank.Remittance{Amount: l.Collateral})),
			app.On(c.Pool, "swap", swap{c.Collateral, proceeds}),
			app.On(c.Asset, bank.CallSend, through(c.Pool, ctx.Chain(), bank.Remittance{Open: proceeds})),
		},
		Lapsed: app.Later("watch_again", l),
	})
}

// liquidate leaves the lenders with all the proceeds, so they gain or lose the difference from the debt.
func liquidate(ctx *app.Context, l Loan) (app.None, error) {
	c := chainsOf(ctx)
	if ctx.Signer() != app.PartyAccount(ctx.Chain(), liquidator) {
		return app.None{}, app.ErrNotAuthorized
	} else if l != loanOf(ctx, l.Account) {
		return app.None{}, ErrLoanChanged
	} else if err := bank.SendPayment(ctx, c.Collateral, ctx.Signer(), app.Fixed(l.Collateral)); err != nil {
		return app.None{}, err
	}
	paid, err := receive(ctx, c.Asset)
	if err != nil {
		return app.None{}, err
	}
	ctx.Emit("liquidated", l)
	return app.None{}, errors.Join(
		cash.AddAmount(ctx, app.None{}, paid),
		allDebt.Take(ctx, app.None{}, l.Debt),
		debt.Take(ctx, l.Account, l.Debt),
		collateral.Take(ctx, l.Account, l.Collateral),
		unposted.Add(ctx, app.None{}, 1),
	)
}
