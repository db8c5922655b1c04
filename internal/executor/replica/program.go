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

// Versions lists those of a chain's application, as far as a message can.
func (p Program) Versions(chain *wire.Chain) (versions []uint32) {
	for _, a := range p {
		if a.Name() == chain.App {
			versions = append(versions, a.Version())
		}
	}
	return versions[max(len(versions)-wire.MaxVersions, 0):]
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
		return rules, p.Lacks(chain, chain.VersionAt(slot), fmt.Sprintf("from slot %d", rules.Upgraded))
	}
	return rules, nil
}
