package api

import (
	"context"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

var (
	errUnknownEra = refusal.New(refusal.OtherLog,
		"the cursor is of another network, or of an era that this one has no record of; follow the chain again from slot 1")
	errOtherBlock = refusal.New(refusal.OtherLog,
		"the log has another block than the one that the cursor names, so the network has been started on old disks; tell its operators")
)

// checkCursor refuses one from which a follower would skip outcomes, or keep some that the log has lost.
func (s *service) checkCursor(ctx context.Context, chain wire.ChainID, c wire.Cursor) error {
	if back := s.network.RollbackOn(chain, c); back != nil {
		return connectError(&refusal.Error{Code: refusal.RolledBack, Message: back.Explain(s.network, c), Rollback: back})
	}
	era, known := s.network.EraOf(c)
	if kept, _ := s.network.KeptOf(era); known && (c.Seen == 0 || c.Seen > kept) {
		return nil
	}
	_, err := await(ctx, s, func(done func(struct{}, *refusal.Error)) gateway.Cancel {
		refuse := func(no *refusal.Error) { done(struct{}{}, no) }
		if !known { // it may be this gateway that has missed an era
			return s.core.Confirm(errUnknownEra, func() bool { return true }, refuse)
		}
		return s.core.FetchSlot(nameOf(ctx), c.Seen, func(reply *gateway.FetchReply, no *refusal.Error) {
			if no == nil && wire.Shorten(reply.Slice.Header.Hash()) != c.Block {
				no = errOtherBlock
			} else if no != nil && no.Code == refusal.SlotTooOld { // the block is given up, but executors still have the outcomes
				no = nil
			}
			refuse(no)
		})
	})
	return err
}

// makesOwnCursors reports whether a caller takes no rollback on a gateway's word. A client of release 0.5.0 sends its cursor without
// the takebacks, so that it looks like an old one. A rollback for that would stop the client, which cannot derive it.
func (s *service) makesOwnCursors(canonicalOnly bool) bool { return canonicalOnly && !s.observes() }

// takebacks is what a chain had taken back before a watch's cursor was checked.
type takebacks struct {
	chain   wire.ChainID
	through wire.Slot
}

func takebacksIn(n *wire.Network, chain wire.ChainID) takebacks {
	return takebacks{chain, n.Takebacks(chain).Through()}
}

// check ends the watch once there is more. Its next span would give a cursor from after the change, which is never rolled back.
func (t takebacks) check(n *wire.Network) error {
	if takebacksIn(n, t.chain) != t {
		return connectError(view.ErrTakenBack)
	}
	return nil
}

// cursorAt names a position that follows from a final header.
func (s *service) cursorAt(chain wire.ChainID, at wire.Position, final *wire.BlockHeader) string {
	return s.network.CursorOn(chain, proof.TipOf(s.network, final).CursorAt(at)).String()
}
