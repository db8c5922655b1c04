package wire

import (
	"cmp"
	"errors"
	"fmt"
)

// Rules numbers the versions of all that decides what a slot may hold and what its calls do. The log says which
// version each slot has, so that old slots replay to the same roots for ever.
type Rules uint8

const (
	// LegacyRules are those of release 0.1.0. They are kept only to replay its slots.
	LegacyRules Rules = 1
	// extensibleRules are the first whose clients go on under later ones, and skip the entries that they cannot read.
	extensibleRules Rules = 4
	// RollingRules are the first that a network leaves without an outage. It enters them at once, with all its chains.
	RollingRules Rules = 6
	// NewestRules are the newest that this program knows. Each release that changes a message or a stored format raises them too.
	NewestRules Rules = 7
)

// LinkVersion is that of the links' greeting and frames. It stays as it is, since releases tell each other their NewestRules
// in the greeting, and extend messages as DecodeNewer allows.
const LinkVersion = 6

// ClientFormat is the version of all that a client signs and verifies. Each switch of the rules names the one that
// clients need from then on. It goes up only if an installed client would otherwise fail, or believe something false.
const ClientFormat = 1

// Legacy reports whether these are the LegacyRules. The zero value is not.
func (r Rules) Legacy() bool { return r == LegacyRules }

// Since3 reports whether these are version 3 or later. Version 2 is that of release 0.2.0, and is kept only to replay
// its slots.
func (r Rules) Since3() bool { return r >= 3 }

// Since4 reports whether these are version 4 or later. Version 3 is that of release 0.3.0, and is kept only to replay
// its slots.
func (r Rules) Since4() bool { return r >= 4 }

// Since5 reports whether these are version 5 or later. Version 4 is that of release 0.4.0.
func (r Rules) Since5() bool { return r >= 5 }

// Since6 reports whether these are version 6 or later. Version 5 is that of release 0.5.0.
func (r Rules) Since6() bool { return r >= 6 }

// Since7 reports whether these are version 7 or later. Version 6 is that of release 0.6.0.
func (r Rules) Since7() bool { return r >= 7 }

// SwitchTo returns the change with which sequencers switch to some rules. Logs keep their switches, so the format that a
// version states must stay when ClientFormat goes up.
func SwitchTo(rules Rules) Change {
	switch {
	case !rules.Since4():
		return Change{Rules: rules}
	case rules <= 7:
		return Change{Rules: rules, ClientFormat: 1}
	}
	return Change{Rules: rules, ClientFormat: ClientFormat}
}

// ErrNewerRules stops a program that is older than its network. Starting it again does not help.
var ErrNewerRules = errors.New("this program is too old for the network: install a newer release")

// Program is what a Network knows of the program that learns it.
type Program struct {
	// Knows are its newest rules. Only a simulation has others than the NewestRules.
	Knows Rules
	// Follows says that it only runs chains, and so can follow a log that is one version ahead of it.
	Follows bool
}

// Program returns the one that RunBy has named. Without that it has the NewestRules, and stops at later ones.
func (n *Network) Program() Program {
	return Program{cmp.Or(n.program.Knows, NewestRules), n.program.Follows}
}

// RunBy returns a Clone for a program. Known says whether that can go on with what has been learnt so far.
func (n *Network) RunBy(p Program) *Network {
	other := n.Clone()
	other.program = p
	return other
}

// Known fails with ErrNewerRules if n's program cannot follow the log.
func (n *Network) Known() error { return n.Program().follows(n.Rules()) }

// ForTool returns a Clone for a program that judges the log or the nodes' data. Unlike a client or a chain's program, that must know all
// of the log's rules. It fails if it does not, and so does learning such rules later.
func (n *Network) ForTool() (*Network, error) {
	n = n.RunBy(Program{Knows: n.program.Knows})
	return n, n.Known()
}

func (p Program) follows(log Rules) error {
	if log > p.Knows && (!p.Follows || log-1 > p.Knows) {
		return fmt.Errorf("%w, which knows version %d of the rules; this one knows 1 to %d", ErrNewerRules, log, p.Knows)
	}
	return nil
}

// RulesAt returns the log's rules in a slot, which say what its block may hold. Those of slot 0 built the chains' first states.
// Like any amendment, a switch is in force from the slot after its own. See also ChainRulesAt and SharedRulesAt.
func (n *Network) RulesAt(slot Slot) Rules { return n.lineup().at(slot).rules }

// Rules returns those of the newest registry known. No later slot has older ones.
func (n *Network) Rules() Rules { return n.lineup().rules }
