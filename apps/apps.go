// Package apps lists the applications that come with Harborline, and makes their genesis data.
package apps

import (
	"fmt"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/apps/points"
)

var all = []*app.Application{exchange.New(), payments.New(), cards.New(), points.New()}

// Names lists the applications.
func Names() []string {
	names := make([]string, len(all))
	for i, a := range all {
		names[i] = a.Name()
	}
	return names
}

// Named finds an application.
func Named(name string) (*app.Application, error) {
	for _, a := range all {
		if a.Name() == name {
			return a, nil
		}
	}
	return nil, fmt.Errorf("there is no application %q: choose from %s", name, strings.Join(Names(), ", "))
}

// Contended reports whether an application's chains should be marked so in the registry.
func Contended(name string) bool { return name == exchange.Name }

// Genesis makes the genesis data of a chain that runs the named application, exchanges value with the trusted
// chains, and gives each account the balance. An exchange's first account is its operator.
func Genesis(name string, trusted []app.ChainID, accounts []app.Account, balance uint64) ([]byte, error) {
	if _, err := Named(name); err != nil {
		return nil, err
	}
	if name == exchange.Name && len(accounts) == 0 {
		return nil, exchange.ErrNoOperator
	}
	return (&bank.Genesis{Trusted: trusted, Accounts: accounts, Balance: balance}).Encode()
}

// Catalog is this package as a value, for code that must not import it.
type Catalog struct{}

// Named is the function of that name.
func (Catalog) Named(name string) (*app.Application, error) { return Named(name) }

// Genesis is the function of that name.
func (Catalog) Genesis(name string, trusted []app.ChainID, accounts []app.Account, balance uint64) ([]byte, error) {
	return Genesis(name, trusted, accounts, balance)
}

// IsLocal is bank.IsLocal.
func (Catalog) IsLocal(genesis []byte) bool { return bank.IsLocal(genesis) }
