// Command payroll is the smallest chain that places errands. It pays on another chain, out of an account that each employer has there.
package main

import (
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/observer"
)

// Wage is the arguments of the call pay.
type Wage struct {
	Chain app.ChainID `json:"chain" doc:"which has a bank"`
	bank.Payment
	Memo string `json:"memo,omitempty" doc:"tells it from an equal wage"`
}

// pay says whom the errand pays and how much, so that a session may make the call within its limits.
func pay(ctx *app.Context, w Wage) (app.None, error) {
	return app.None{}, ctx.PayTo(w.Chain, w.To, func() error {
		ctx.CountSpending(w.Amount)
		return ctx.PlaceErrand(app.Errand{
			Party: ctx.Signer().String(), Within: 30 * time.Second, Memo: w.Memo,
			Legs: []app.ErrandLeg{app.On(w.Chain, bank.CallTransfer, w.Payment)},
		})
	})
}

func newPayroll() *app.Application {
	a := app.New("payroll", 1)
	app.Call(a, "pay", "Pays a wage out of the party whose name is the signer's account in hex.", pay)
	return a
}

func main() { observer.Main(newPayroll()) }
