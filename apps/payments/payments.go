// Package payments is a chain of balances: transfers, and value sent to and received from other chains.
// It is package bank and nothing more.
package payments

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// Name is the application's name in the registry.
const Name = "payments"

// New returns the application.
func New() *app.Application { return bank.New(Name, 1, bank.Extension{}) }
