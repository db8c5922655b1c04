package ledger

import (
	"slices"

	"harborline.example/harborline/internal/wire"
)

// maxGatewayChanges bounds one gateway's changes in the pool.
const maxGatewayChanges = 16

// pendingChange has passed Verify.
type pendingChange struct {
	*wire.SignedChange
	from wire.NodeID
}

// addChange judges a change by the registry that those before it in the block have left. The rest of the block goes
// by the parent's. A hand-over is its block's last change, so that its header proves just that registry.
func (d *draft) addChange(c *wire.SignedChange) error {
	s := d.next
	if len(d.body.Changes) == wire.MaxBlockChanges || s.registry.Epoch() != d.n.Epoch() {
		return ErrFull
	}
	if err := s.registry.Allows(c, s.Slot, s.Time); err != nil {
		return err
	}
	d.amend(c)
	return nil
}

func (d *draft) amend(c *wire.SignedChange) {
	s := d.next
	s.registry = s.registry.Amended(wire.Amendment{Slot: s.Slot, Change: c.Change})
	s.ref, d.body.Changes = s.registry.Registry(), append(d.body.Changes, *c)
}

func (p *Pool) allows(c *wire.SignedChange) bool {
	return p.n.Allows(c, p.final.Slot+1, p.final.Time) == nil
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
