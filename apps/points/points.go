// Package points is a chain of loyalty points. A point is worth one unit on any chain that this one trusts: it is
// issued when a unit is locked there, and redeemed by sending it back. The rules are those of package bank.
package points

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// Name is the application's name in the registry.
const Name = "points"

// New returns the application.
func New() *app.Application { return bank.New(Name, 1, bank.Extension{}) }
