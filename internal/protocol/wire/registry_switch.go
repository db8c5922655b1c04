package wire

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// After the RollingRules, a switch of the log leaves every chain late: its calls go on under the version before, until a
// ChainSwitch names it or the log switches again. A chain that is registered later begins with the log's version.

const changeOfChainRules uint8 = 21

// ChainSwitch brings late chains to the log's rules. Only the sequencers make one.
type ChainSwitch struct {
	Rules  Rules     `json:"rules"`
	Chains []ChainID `json:"chains"` // ascending
}

// Code implements codec.Value.
func (s *ChainSwitch) Code(c *codec.Coder) {
	codec.Uint(c, &s.Rules)
	codec.Uints(c, &s.Chains, MaxChains)
}

// IsSwitch reports whether a change is one of the log's rules or of some chains', which nobody signs.
func (c *Change) IsSwitch() bool { return c.Rules != 0 || c.ChainRules != nil }

// lateness is which chains are one version behind the log: those that were registered up to a slot, and have not switched.
type lateness struct {
	since    Slot      // that switched the log, or zero if no chain can be late
	switched []ChainID // ascending
}

func (l *lineup) switchRules(c *Change, slot Slot) {
	if c.ChainRules != nil {
		l.late.switched = slices.Sorted(slices.Values(slices.Concat(l.late.switched, c.ChainRules.Chains)))
	} else if l.rules = c.Rules; c.Rules > RollingRules {
		l.late = lateness{since: slot}
	}
}

func (n *Network) isLate(l *lineup, id ChainID) bool {
	_, switched := slices.BinarySearch(l.late.switched, id)
	return l.late.since != 0 && !switched && n.Registered(id) <= l.late.since
}

// ChainRulesAt returns the rules of a chain's own calls in a slot: their results, fuel and state. They decide nothing that another
// chain or a client has to work out too.
func (n *Network) ChainRulesAt(id ChainID, slot Slot) Rules {
	l := n.lineup().at(slot)
	if n.isLate(l, id) {
		return l.rules - 1
	}
	return l.rules
}

// SharedRulesAt returns the rules that the chains of a bundle must agree on in a slot: verdicts, deadlines, reserved messages, and
// which entries count. They are the oldest that any chain has.
func (n *Network) SharedRulesAt(slot Slot) Rules {
	l := n.lineup().at(slot)
	if l.late.since != 0 && len(l.late.switched) < n.ChainCountAt(l.late.since+1) {
		return l.rules - 1
	}
	return l.rules
}

// LateChains lists in order those whose rules are older than the log's.
func (n *Network) LateChains() (late []ChainID) {
	n = n.Clone()
	for l, id := n.lineup(), ChainID(1); l.late.since != 0 && n.HasChain(id); id++ {
		if n.isLate(l, id) {
			late = append(late, id)
		}
	}
	return late
}

// AllowsSwitch is Allows for a change that IsSwitch. It needs nobody's approval: a quorum's votes show that the sequencers'
// programs know the new rules, and have found the other nodes ready.
func (n *Network) AllowsSwitch(s *SignedChange) error {
	c, program := &s.Change, Program{Knows: n.Program().Knows}
	switch {
	case c.Revision != 0 || c.Expiry != 0 || len(s.Approvals) > 0:
		return fmt.Errorf("%w: a switch of the rules has no revision, expiry or approval", ErrChange)
	case c.Rules == 0:
		return n.allowsChainSwitch(c.ChainRules)
	case c.Rules <= n.Rules():
		return fmt.Errorf("%w: the rules are at version %d already", ErrChange, n.Rules())
	case c.Rules > program.Knows:
		return program.follows(c.Rules)
	case c.Rules > max(n.Rules()+1, RollingRules):
		return fmt.Errorf("%w: version %d of the rules cannot follow version %d", ErrChange, c.Rules, n.Rules())
	case c.ClientFormat != SwitchTo(c.Rules).ClientFormat:
		return fmt.Errorf("%w: version %d of the rules does not need client format %d", ErrChange, c.Rules, c.ClientFormat)
	}
	return nil
}

func (n *Network) allowsChainSwitch(s *ChainSwitch) error {
	if s.Rules != n.Rules() || len(s.Chains) == 0 {
		return fmt.Errorf("%w: a switch of chains takes some to version %d of the rules", ErrChange, n.Rules())
	}
	for i, id := range s.Chains {
		if !n.HasChain(id) || !n.isLate(n.lineup(), id) || (i > 0 && id <= s.Chains[i-1]) {
			return fmt.Errorf("%w: chain %d is not late, or out of order", ErrChange, id)
		}
	}
	return nil
}

// FirstSlotUnder returns the first slot of a network that has these rules or newer ones by a switch, or 0 if it began with
// them or has not switched yet.
func FirstSlotUnder(n *Network, rules Rules) Slot {
	for l := n.lineup(); l.before != nil && l.rules >= rules; l = l.before {
		if l.before.rules < rules {
			return l.admitted + 1
		}
	}
	return 0
}
