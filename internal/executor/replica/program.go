package replica

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrVersion is why an executor stops at a slot that needs another program.
var ErrVersion = errors.New("this program lacks a version that its chain needs")

// Program is the versions of an application that an executor carries.
type Program []app.Machine

// Find returns a version of a chain's application, or nil.
func (p Program) Find(chain *wire.Chain, version uint32) app.Machine {
	for _, a := range p {
		if a.Name() == chain.App && a.Version() == version {
			return a
		}
	}
	return nil
}

// Versions answers a request with those of a chain's application, as far as a message can.
func (p Program) Versions(request uint64, chain *wire.Chain) *wire.Versions {
	own := slices.DeleteFunc(slices.Clone(p), func(a app.Machine) bool { return a.Name() != chain.App })
	answer := &wire.Versions{Request: request}
	for _, a := range own[max(len(own)-wire.MaxVersions, 0):] {
		if answer.Versions = append(answer.Versions, a.Version()); len(a.Migration()) > 0 {
			answer.Migrating = append(answer.Migrating, a.Version())
		}
	}
	return answer
}

// Lacks is the error for a version that Find does not find.
func (p Program) Lacks(chain *wire.Chain, version uint32, when string) error {
	var has []string
	for _, a := range p {
		has = append(has, fmt.Sprintf("%s version %d", a.Name(), a.Version()))
	}
	return fmt.Errorf("%w: chain %s runs %s version %d %s, but this program has %q",
		ErrVersion, chain.Name, chain.App, version, when, has)
}

// CheckRules fails with ErrVersion if a chain's calls in a slot are under newer rules than n's program knows.
func CheckRules(n *wire.Network, id wire.ChainID, slot wire.Slot) error {
	if rules, knows := n.ChainRulesAt(id, slot), n.Program().Knows; rules > knows {
		return fmt.Errorf("%w: chain %s has switched to version %d of the rules, and this program knows 1 to %d: build it with a newer release",
			ErrVersion, n.Chain(id).Name, rules, knows)
	}
	return nil
}

// Require returns what is in force on a chain in a slot. If the program lacks that version, its App is nil. It
// also needs the versions that the chain has left under version 3 of the rules, whose names stay taken.
func (p Program) Require(n *wire.Network, id wire.ChainID, slot wire.Slot) (resolve.Config, error) {
	chain := n.ChainAt(id, slot)
	rules := versioned.ConfigFor(n, id, slot, p.Find(chain, chain.VersionAt(slot)))
	rules.Versions = p
	if err := CheckRules(n, id, slot); err != nil {
		rules.App = nil
		return rules, err
	} else if rules.App == nil {
		return rules, p.Lacks(chain, chain.VersionAt(slot), fmt.Sprintf("from slot %d", rules.Upgraded))
	}
	for _, u := range chain.UpgradesUpTo(slot) {
		version := chain.VersionAt(u.Slot - 1)
		if !n.RulesAt(u.Slot).Since3() {
			continue
		}
		earlier := p.Find(chain, version)
		if earlier == nil {
			rules.App = nil
			return rules, p.Lacks(chain, version, fmt.Sprintf("until slot %d", u.Slot))
		}
		rules.Earlier = append(rules.Earlier, earlier)
	}
	return rules, nil
}
