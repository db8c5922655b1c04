// Package points is a chain of loyalty points. The rules are those of package bank. In a new network a unit of cash buys a point,
// and a point cannot be turned into cash: see apps.GenesisAmong.
package points

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// Name is the application's name in the registry.
const Name = "points"

// New returns the application.
func New() *app.Application { return bank.New(Name, 1, bank.Extension{}) }
