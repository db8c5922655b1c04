package storage

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// An index of an earlier era may have slots that the present one has given up. The node forgets those at its start, by one
// pass over the index. It reads no shard for that, so it signs again soon however long its history is.

// forgetAtOnce bounds the entries that one update changes.
const forgetAtOnce = 1 << 14

// enterEra can be repeated after a crash, since the checkpoint changes last. It is given the end of the node's log.
func (x *index) enterEra(n *wire.Network, seatAdded wire.Slot, end disklog.Position) error {
	switch x.checkpoint.Era.Compare(n.EraRank()) {
	case 0:
		return nil
	case 1:
		return wire.ErrLaterEra
	}
	kept, _ := n.KeptOf(x.checkpoint.Era.Name)
	if x.checkpoint.Head > kept {
		if err := errors.Join(x.unclaimAfter(kept), x.forgiveAfter(kept)); err != nil {
			return err
		}
	}
	if err := x.reviewWaived(kept); err != nil {
		return err
	}
	u := x.begin()
	p := &u.checkpoint
	if p.Head > kept {
		lost := slots{After: kept, Until: p.Head}
		u.doubtPages(lost)
		u.forgetPacks(seatAdded, kept)
		p.Gaps = p.Gaps.Without(lost)
		p.Head, p.HeadTime, p.HeadBlock, p.LastSlice = kept, 0, sig.Hash{}, 0
		p.Unclaimed = max(p.Unclaimed, n.EraBegan())
	}
	u.doubtGiveUps(seatAdded, kept)
	p.Era, p.EraAt = n.EraRank(), end
	return errors.Join(u.commit(), x.flush())
}

// unclaimAfter makes the batches of later slots count as never ordered.
func (x *index) unclaimAfter(kept wire.Slot) error {
	return changeAll(x, batchKeys, batchKeys, func(u *update, key []byte, l location) bool {
		if l.Slot <= kept {
			return false
		}
		usage, size := u.usage(l.At), uint64(l.bytes())
		usage.Live, usage.Dead = usage.Live-min(usage.Live, size), usage.Dead+size
		if usage.Oldest > kept {
			usage.Oldest = 0
		}
		usage.Newest = min(usage.Newest, kept)
		l.Slot, l.Signed = 0, false
		u.place(sig.Hash(key[1:]), l)
		return true
	})
}

// forgiveAfter drops the debts of later slots.
func (x *index) forgiveAfter(kept wire.Slot) error {
	return changeAll(x, lostKeys, missedKeys, func(u *update, key []byte, d debt) bool {
		if d.readKey(key); d.slot > kept {
			u.pay(d)
		}
		return d.slot > kept
	})
}

// changeAll visits the entries whose keys start with a byte from first to last, in updates of a bounded size.
func changeAll[T any, P codec.Pointer[T]](x *index, first, last byte, visit func(u *update, key []byte, v T) (changed bool)) error {
	for from := []byte{first}; from != nil; {
		u, changes, start := x.begin(), 0, from
		from = nil
		err := scan[T, P](x, start, last, func(key []byte, v T) bool {
			if changes == forgetAtOnce {
				from = slices.Clone(key)
			} else if visit(u, key, v) {
				changes++
			}
			return from == nil
		})
		if err = errors.Join(err, u.commit()); err != nil {
			return err
		}
	}
	return nil
}

// inPresentEra corrects the label of a record that is not settled yet. One of an earlier era may name a slot that was
// given up, and only a kept slot can have ordered its batch. A debt shows that its slot was kept, and nobody would name it again.
func (n *Node) inPresentEra(at disklog.Position, l label) (label, error) {
	if at >= n.index.checkpoint.EraAt {
		return l, nil
	}
	owed, err := n.index.owes(l.Root, location{contents: l.contents})
	if !owed {
		l.Slot, l.Signed, l.LastSlot = 0, false, n.cfg.Network.EraBegan()
	}
	return l, err
}

// Respond implements node.Respondent.
func (n *Node) Respond(question wire.Message, answer func(wire.Message)) {
	if !n.begun() {
		answer(nil)
		return
	}
	if ask, ok := question.(*wire.AskDebts); ok {
		n.listDebts(ask.From, false, answer)
		return
	}
	if ask, ok := question.(*wire.AskLacked); ok {
		n.listDebts(ask.From, true, answer)
		return
	}
	if ask, ok := question.(*wire.AskUnheld); ok {
		n.listUnheld(ask, answer)
		return
	}
	if ask, ok := question.(*wire.AskShards); ok {
		n.listKept(ask, answer)
		return
	}
	if _, ok := question.(*wire.AskLogState); !ok {
		answer(nil)
		return
	}
	state := &wire.LogState{
		Era: n.cfg.Network.Era(), Clock: wire.TimeOf(n.cfg.Now()), Slot: n.reached(), Time: n.follower.Mark().Time,
		Complete: n.books.complete, Owed: n.books.checkpoint.owed(),
		Lacks: n.archiveFault() || n.damaged() || n.doubtsLocations() || n.owesUnread() || n.lacksStripes(),
	}
	if state.Stripes = n.packs.Needed(); state.Stripes > 0 {
		state.Striped = n.packs.HeldThrough()
	}
	answer(state)
}
