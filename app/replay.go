package app

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// ReplayWith has the slots under a version of the network's rules, and under all earlier ones, run the calls of old.
//
// It is only for a program that once changed its calls together with the network's rules, and kept its own version. Any new
// change belongs in a new version of the application.
func (a *Application) ReplayWith(rules int, old *Application) {
	if rules < 1 || rules >= int(wire.NewestRules) {
		panic(fmt.Sprintf("app: only versions 1 to %d of the rules are replayed", wire.NewestRules-1))
	}
	a.replayed[rules-1] = old.calls
}

// ReplayWithout declares calls and reserves messages that the slots under a version of the network's rules, and under all earlier
// ones, know nothing of. It is for a library that has grown together with the rules, as package bank has.
func (a *Application) ReplayWithout(rules wire.Rules, declare func(*Application)) {
	known := len(a.description.Calls)
	a.absentThrough = rules
	declare(a)
	a.absentThrough = 0
	for _, call := range a.description.Calls[known:] {
		a.absent[call.Name] = rules
	}
}

// reservation is a kind of message that only SendReserved sends.
type reservation struct {
	matches       func(data []byte) bool
	absentThrough wire.Rules
}

func (p *program) reserves(data []byte, rules wire.Rules) bool {
	return slices.ContainsFunc(p.reserved, func(r reservation) bool { return rules > r.absentThrough && r.matches(data) })
}

// callsInForce returns the calls under the application's rules.
func (a *Application) callsInForce() map[string]binder {
	for _, calls := range a.replayed[a.rules-1:] {
		if calls != nil {
			return calls
		}
	}
	return a.calls
}

// RepairWith has a chain that began under version 1 of the network's rules run the migration of another application once,
// when the network gets version 3 or a later one. It is for the same programs as ReplayWith.
func (a *Application) RepairWith(other *Application) { a.repair = other }

// Repair returns that application, or nil.
func (a *Application) Repair() Machine { return a.repair }
