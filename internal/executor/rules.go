package executor

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

// Why the registry makes an executor stop. Starting the same program again does not help.
var (
	ErrVersion  = errors.New("this program lacks a version of the application")
	ErrReplaced = fmt.Errorf("%w: the chain's owner has replaced this executor", wire.ErrRetired)
)

// program is the versions of an application that an executor carries.
type program []*app.Application

// find returns a version of a chain's application, or nil.
func (p program) find(chain *wire.Chain, version uint32) *app.Application {
	for _, a := range p {
		if a.Name() == chain.App && a.Version() == version {
			return a
		}
	}
	return nil
}

func (p program) lacks(chain *wire.Chain, version uint32, when string) error {
	var has []string
	for _, a := range p {
		has = append(has, fmt.Sprintf("%s version %d", a.Name(), a.Version()))
	}
	return fmt.Errorf("%w: chain %s runs %s version %d %s, but this program has %q",
		ErrVersion, chain.Name, chain.App, version, when, has)
}

// rulebook is what the executor makes of the registry.
type rulebook struct {
	program program
	// through is the newest slot whose header has been seen. What is in force in later ones is not known.
	through wire.Slot
	changes uint32 // of the registry when it was last looked at
}

// noteRegistry follows a verified header, whose registry the network has learnt.
func (e *executor) noteRegistry(header *wire.BlockHeader) {
	b := &e.rulebook
	if b.through = max(b.through, header.Slot); header.Registry.Changes <= b.changes {
		return
	}
	b.changes = header.Registry.Changes
	if e.Network.Member(e.Self).Key != e.Key.Public() {
		e.fail(ErrReplaced)
		return
	}
	chain := e.Network.Chain(e.Self.Chain)
	for _, u := range chain.Upgrades {
		if u.Slot > e.slot && b.program.find(chain, u.Version) == nil {
			e.Log.Warn("this program lacks a coming version, and will stop there", "version", u.Version, "slot", u.Slot)
		}
	}
}

// require returns what is in force on a chain in a slot. If the program lacks that version, its App is nil.
func (p program) require(n *wire.Network, id wire.ChainID, slot wire.Slot) (resolve.Config, error) {
	chain := n.ChainAt(id, slot)
	rules := resolve.ConfigFor(n, id, slot, p.find(chain, chain.VersionAt(slot)))
	if rules.Versions = p; rules.App == nil {
		since := chain.UpgradesUpTo(slot) // not empty, since Start found the first version
		last := since[len(since)-1]
		return rules, p.lacks(chain, last.Version, fmt.Sprintf("from slot %d", last.Slot))
	}
	return rules, nil
}

// rulesAt is require for the executor's own chain.
func (e *executor) rulesAt(slot wire.Slot) resolve.Config {
	rules, _ := e.rulebook.program.require(e.Network, e.Self.Chain, slot)
	return rules
}

// enter sets the chain up for a slot, or stops the executor.
func (e *executor) enter(slot wire.Slot) bool {
	rules, err := e.rulebook.program.require(e.Network, e.Self.Chain, slot)
	if err != nil {
		e.fail(err)
		return false
	}
	e.chain.Configure(rules)
	e.inbox.app = rules.App
	return true
}

// entriesAt finishes checking a parcel, with what only its slot tells: which formats and chains exist, and which
// version of the application decodes its calls.
func (p *parcel) entriesAt(n *wire.Network, slot wire.Slot, version *app.Application) []resolve.Entry {
	if n.RulesAt(slot).Legacy() {
		p.entries = p.entries[:p.legacy]
	}
	if p.app != version {
		for i := range p.entries {
			p.entries[i].Call = nil
		}
	}
	last := wire.ChainID(n.ChainCountAt(slot))
	p.entries = slices.DeleteFunc(p.entries, func(entry resolve.Entry) bool { return entry.Header.LastChain() > last })
	return p.entries
}
