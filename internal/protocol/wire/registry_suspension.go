package wire

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// Suspension is the admins' change that shuts a chain out of the log, or lets it back in. It is not part of the
// chain's entry, so the owner can neither undo it nor outrun it with changes of its own.
type Suspension struct {
	Chain     ChainID `json:"chain"`
	Suspended bool    `json:"suspended"` // false resumes the chain
}

func (s *Suspension) applyTo(suspended []ChainID) []ChainID {
	if s.Suspended {
		return append(slices.Clip(suspended), s.Chain)
	}
	return slices.DeleteFunc(slices.Clone(suspended), func(id ChainID) bool { return id == s.Chain })
}

func (r *roster) checkSuspension(s *Suspension) error {
	if s.Chain < 1 || int(s.Chain) > len(r.chains) {
		return fmt.Errorf("there is no chain %d", s.Chain)
	}
	switch name := r.chains[s.Chain-1].Name; {
	case s.Suspended != slices.Contains(r.lineup.suspended, s.Chain):
		return nil
	case s.Suspended:
		return fmt.Errorf("%s is suspended already", name)
	default:
		return fmt.Errorf("%s is not suspended", name)
	}
}

// Suspended reports whether the admins have suspended a chain.
func (n *Network) Suspended(id ChainID) bool { return slices.Contains(n.lineup().suspended, id) }

// SuspendedChains lists them all. The caller must not change the list.
func (n *Network) SuspendedChains() []ChainID { return n.lineup().suspended }

// AbortsCallsOf reports whether a slot ends every call that it orders for a chain, because that is suspended. Gateways
// refuse such calls, but some may have been on their way. Before version 3 only bundles were aborted.
func (n *Network) AbortsCallsOf(id ChainID, slot Slot) bool {
	l := n.lineup().at(slot)
	return l.rules.Since3() && slices.Contains(l.suspended, id)
}

// Code implements codec.Value.
func (s *Suspension) Code(c *codec.Coder) {
	codec.Uint(c, &s.Chain)
	c.Bool(&s.Suspended)
}
