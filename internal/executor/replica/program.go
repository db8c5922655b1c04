package replica

import (
	"errors"
	"fmt"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

// ErrVersion is why an executor stops at a slot that needs another program.
var ErrVersion = errors.New("this program lacks a version of the application")

// Program is the versions of an application that an executor carries.
type Program []*app.Application

// Find returns a version of a chain's application, or nil.
func (p Program) Find(chain *wire.Chain, version uint32) *app.Application {
	for _, a := range p {
		if a.Name() == chain.App && a.Version() == version {
			return a
		}
	}
	return nil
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

// Require returns what is in force on a chain in a slot. If the program lacks that version, its App is nil.
func (p Program) Require(n *wire.Network, id wire.ChainID, slot wire.Slot) (resolve.Config, error) {
	chain := n.ChainAt(id, slot)
	rules := resolve.ConfigFor(n, id, slot, p.Find(chain, chain.VersionAt(slot)))
	rules.Versions = p
	if rules.App == nil {
		since := chain.UpgradesUpTo(slot) // not empty, since the executor has started with the first version
		last := since[len(since)-1]
		return rules, p.Lacks(chain, last.Version, fmt.Sprintf("from slot %d", last.Slot))
	}
	return rules, nil
}
