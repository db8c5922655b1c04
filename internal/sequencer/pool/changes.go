package pool

import (
	"slices"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxGatewayChanges bounds one gateway's changes in the pool.
const maxGatewayChanges = 16

// pendingChange has passed Verify.
type pendingChange struct {
	*wire.SignedChange
	from wire.NodeID
}

func (p *Pool) allows(c *wire.SignedChange) bool {
	return p.final.Allows(p.n, c, p.final.Slot+1) == nil
}

// ProposeOnly keeps each change out of this node's blocks for as long as may refuses it.
func (p *Pool) ProposeOnly(may func(*wire.Change) bool) { p.mayPropose = may }

// ProposeSwitches has each of this node's blocks begin with the switch of the rules that due returns for its registry, if any.
func (p *Pool) ProposeSwitches(due func(*wire.Network) *wire.SignedChange) { p.dueSwitch = due }

func (p *Pool) switchAfter(parent *ledger.State) *wire.SignedChange {
	if parent.Outdated() {
		return &wire.SignedChange{Change: wire.SwitchTo(wire.RollingRules)}
	} else if p.dueSwitch == nil {
		return nil
	}
	return p.dueSwitch(parent.Registry())
}

// AddChange takes a change of the registry from a gateway.
func (p *Pool) AddChange(from wire.NodeID, c *wire.SignedChange) error {
	digest, held := c.Change.Digest(p.n), 0
	for _, other := range p.changes {
		if other.Change.Digest(p.n) == digest {
			return nil
		} else if other.from == from {
			held++
		}
	}
	switch {
	case p.n.Admitted(&c.Change) != 0:
		return nil
	case from.Role != wire.RoleGateway || !p.allows(c):
		return ErrInvalid
	case p.forged[from] > maxForgeries:
		return ErrForger
	case held == maxGatewayChanges:
		return ErrNoRoom
	case c.Verify(p.n) != nil:
		p.forged[from] = min(p.forged[from]+len(c.Approvals), 2*maxForgeries)
		return ErrInvalid
	}
	p.changes = append(p.changes, pendingChange{c, from})
	return nil
}

func (p *Pool) dropChanges() {
	p.changes = slices.DeleteFunc(p.changes, func(c pendingChange) bool { return !p.allows(c.SignedChange) })
}
