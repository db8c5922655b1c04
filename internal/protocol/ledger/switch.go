package ledger

import (
	"errors"

	"harborline.example/harborline/internal/protocol/wire"
)

// A network whose rules are older than wire.RollingRules switches to those with its next block. That block is the last under
// the old rules, and orders nothing else. So this program orders no work under them: Apply takes such blocks only because
// an earlier release may have had them notarized.
//
// Any later switch is a change among others, which the sequencers make once the nodes are ready for it.

// ErrSwitch is a block's fault.
var ErrSwitch = errors.New("the block that switches from outdated rules must order nothing else")

// Outdated reports whether the next slot has rules that are only replayed. A sequencer proposes no block
// that leads to such a state, and votes to notarize none.
func (s *State) Outdated() bool { return s.registry.Rules() < wire.RollingRules }

// AddSwitch is AddChange for one that IsSwitch.
func (d *Draft) AddSwitch(c *wire.SignedChange) error {
	if !d.hasRoomForChange() {
		return ErrFull
	}
	if err := d.next.registry.AllowsSwitch(c); err != nil {
		return err
	}
	d.amend(c)
	return nil
}

// takeSwitch is AddSwitch for a change of a given body.
func (d *Draft) takeSwitch(c *wire.SignedChange, body *wire.Body) error {
	if d.parent.Outdated() && len(body.Changes)+len(body.Reports)+len(body.Batches) > 1 {
		return ErrSwitch
	}
	return d.AddSwitch(c)
}
