package resolve

import (
	"errors"
	"fmt"
)

var errGivenUp = errors.New("the slot was given up")

// Fork returns a chain that goes on from where c is, and whose steps change nothing of c. Its cost follows the
// unresolved work and the seconds for which ids are remembered, but neither the state nor the number of those ids.
//
// The fork looks up older ids in c. So it is valid only while every slot that c steps from now on is one that the fork
// has stepped before, with the same input. It has no use for a checkpoint: its IDs and NewIDs lack those of c.
func (c *Chain) Fork() (*Chain, error) {
	fork, err := Restore(c.cfg, c.slot, c.Snapshot(), nil)
	if err != nil {
		return nil, err
	}
	fork.keys.stateBytes = c.keys.stateBytes
	if fork.ids, err = c.ids.Fork(); err != nil {
		return nil, err
	}
	fork.updateDigest()
	return fork, nil
}

// Try is Step for a slice that may be forged, and so break what Step assumes of the log. It fails where Step would
// panic, and also as soon as giveUp, which is asked before each call, says so.
func (c *Chain) Try(final Store, in Input, giveUp func() bool) (_ *Output, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("slot %d: %v", in.Slot, cause)
		}
	}()
	c.giveUp = giveUp
	return c.Step(final, in)
}
