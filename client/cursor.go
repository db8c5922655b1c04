package client

import (
	"errors"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// Rollback says that a recovery of the network, or of the chain, may have taken back outcomes that come before a cursor.
type Rollback struct {
	// Kept is the last slot that is as it was. Undo all that came from later slots.
	Kept Slot
	// Cursor is the one from which to go on after that.
	Cursor string
}

// RollbackOf returns the rollback that an error of Follow, Events or History tells of, or nil.
func RollbackOf(err error) *Rollback {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Rollback
	}
	return nil
}

// checkCursor goes by the registry that the network has verified, so no gateway can make a follower undo anything.
func checkCursor(n *Network, chain ChainID, c wire.Cursor) error {
	back := n.RollbackOn(chain, c)
	if back == nil {
		return nil
	}
	return &Error{Code: CodeRolledBack, Message: back.Explain(n, c), Rollback: (*Rollback)(back)}
}

// followsCursor says why an answer that the network has just verified may not follow from a cursor.
func followsCursor(n *Network, chain ChainID, c wire.Cursor) error {
	if _, known := n.EraOf(c); !known || n.RollbackOn(chain, c) != nil {
		return errors.New("it is of another era than the cursor")
	}
	return nil
}

// cursorAt names a position that follows from an answer which a judge has passed.
func cursorAt(judge *proof.Judge, chain ChainID, at wire.Position) (wire.Cursor, error) {
	n := judge.Network.Clone()
	if n.Era() != judge.Era { // the registry may have lost a takeback since
		return wire.Cursor{}, wire.ErrOtherEra
	}
	return n.CursorOn(chain, judge.CursorAt(at)), nil
}
