// Package apps lists the applications that come with Harborline, and makes their genesis data.
package apps

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/apps/points"
)

// Each is built when it is first asked for. All of them would take half of the time in which a node's process starts.
var all = []struct {
	name  string
	built func() *app.Application
}{
	{exchange.Name, sync.OnceValue(exchange.New)}, {payments.Name, sync.OnceValue(payments.New)},
	{cards.Name, sync.OnceValue(cards.New)}, {points.Name, sync.OnceValue(points.New)},
}

// Names lists the applications.
func Names() []string {
	names := make([]string, len(all))
	for i, a := range all {
		names[i] = a.name
	}
	return names
}

// Named finds an application.
func Named(name string) (*app.Application, error) {
	for _, a := range all {
		if a.name == name {
			return a.built(), nil
		}
	}
	return nil, fmt.Errorf("there is no application %q: choose from %s", name, strings.Join(Names(), ", "))
}

// Contended reports whether an application's chains should be marked so in the registry.
func Contended(name string) bool { return name == exchange.Name }

// Genesis makes the genesis data of a chain that runs the named application, exchanges value with the trusted
// chains, and gives each account the balance. An exchange's first account is its operator.
func Genesis(name string, trusted []app.ChainID, accounts []app.Account, balance uint64) ([]byte, error) {
	return encode(name, bank.Genesis{Trusted: trusted, Accounts: accounts, Balance: balance})
}

// GenesisAmong is Genesis for one of a new network's chains. Those that hold cash trust one another, and so do those that hold
// points. Cash can buy points, and points never turn into cash.
func GenesisAmong(name string, chain app.ChainID, cash, points []app.ChainID, accounts []app.Account, balance uint64) ([]byte, error) {
	if slices.Contains(points, chain) {
		return encode(name, bank.Genesis{Trusted: points, ReceiveOnly: cash, Accounts: accounts, Balance: balance})
	}
	return Genesis(name, cash, accounts, balance)
}

// FirstValue is how much of the banks' unit a chain began with. Of an application that is not one of these, it knows only bank.ListedValue.
func FirstValue(name string, genesis []byte) (value uint64, known bool) {
	if value, known = bank.ListedValue(genesis); name == exchange.Name {
		value += exchange.OperatorFunds
	}
	return value, known
}

// HoldsPoints reports whether an application's unit is no cash, unless a network says otherwise.
func HoldsPoints(name string) bool { return name == points.Name }

func encode(name string, g bank.Genesis) ([]byte, error) {
	if _, err := Named(name); err != nil {
		return nil, err
	}
	if name == exchange.Name && len(g.Accounts) == 0 {
		return nil, exchange.ErrNoOperator
	}
	return g.Encode()
}

// Catalog is this package as a value, for code that must not import it.
type Catalog struct{}

// Named is the function of that name.
func (Catalog) Named(name string) (*app.Application, error) { return Named(name) }

// GenesisAmong is the function of that name.
func (Catalog) GenesisAmong(name string, chain app.ChainID, cash, points []app.ChainID, accounts []app.Account, balance uint64) ([]byte, error) {
	return GenesisAmong(name, chain, cash, points, accounts, balance)
}

// HoldsPoints is the function of that name.
func (Catalog) HoldsPoints(name string) bool { return HoldsPoints(name) }

// IsLocal is bank.IsLocal.
func (Catalog) IsLocal(genesis []byte) bool { return bank.IsLocal(genesis) }
