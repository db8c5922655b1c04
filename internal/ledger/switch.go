package ledger

import (
	"errors"

	"harborline.example/harborline/internal/wire"
)

// A network whose rules are older than its sequencers' program switches to the newest with its next block. That block
// is the last under the old rules, and orders nothing else. So this program orders no work under old rules: Apply
// takes such blocks only because an earlier release may have had them notarized.

// ErrSwitch is a block's fault.
var ErrSwitch = errors.New("the block that switches the rules must order nothing else")

// Outdated reports whether the next slot has older rules than this program's newest. A sequencer proposes no block
// that leads to such a state, and votes to notarize none.
func (s *State) Outdated() bool { return s.registry.Rules() < wire.NewestRules }

// SwitchToNewest makes the block the one that switches the rules.
func (d *Draft) SwitchToNewest() {
	d.amend(&wire.SignedChange{Change: wire.SwitchTo(wire.NewestRules)})
}

// addSwitch takes a change of the rules out of a body.
func (d *Draft) addSwitch(c *wire.SignedChange, body *wire.Body) error {
	if err := d.n.AllowsSwitch(c); err != nil {
		return err
	}
	if len(body.Changes)+len(body.Reports)+len(body.Batches) > 1 {
		return ErrSwitch
	}
	d.amend(c)
	return nil
}
