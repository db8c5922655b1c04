package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// A batch that the admins have given up is no debt, nor is one whose header was only in a lost slot. The node
// keeps and serves whatever it has of one.

const (
	// listedDebts of each kind make an answer, with the rest of their last slot.
	listedDebts = 8192
	// reviewedDebts are looked at in one round, after a loss.
	reviewedDebts = 1 << 16
)

// writeOff is a pass over the debts that waives those which were given up, and forgives those which are packed. Each start makes one,
// if the log has a loss or a pack.
type writeOff struct {
	loss   wire.Slot            // the newest when the pass began
	packed spans.Set[wire.Slot] // then
	cursor []byte               // nil once it has ended
}

// givenUpFor returns a test of a node's debts that is safe in a Work.
func givenUpFor(cfg node.Config) func(debt) bool {
	group, _ := cfg.Network.Position(cfg.Self.Index)
	return func(d debt) bool {
		return cfg.Network.GivenUp(d.slot, group, d.root) != 0 || (d.header == nil && cfg.LostSlots.Has(d.slot))
	}
}

// openGaps are those that the node must close. Lost slots stay gaps, since they may turn up again, but nothing waits for them.
func (n *Node) openGaps() spans.Set[wire.Slot] {
	return n.books.checkpoint.Gaps.Without(n.cfg.LostSlots...)
}

// openGaps is Node.openGaps for a round.
func (x *index) openGaps() spans.Set[wire.Slot] { return x.checkpoint.Gaps.Without(x.lostSlots...) }

// restoreCutGaps makes gaps again of the lost slots that an earlier release has passed over.
func (x *index) restoreCutGaps() error {
	var cut spans.Set[wire.Slot]
	if found, err := x.get([]byte{givenUpKey}, &cut); err != nil || !found {
		return err
	}
	u := x.begin()
	for _, lost := range cut {
		u.addGap(spans.Of(lost.After, min(lost.Until, u.checkpoint.Head)))
	}
	u.writes.Delete([]byte{givenUpKey})
	return errors.Join(u.commit(), x.flush())
}

// nextWriteOff returns where a round should go on with the pass, or nil.
func (n *Node) nextWriteOff() []byte {
	loss := n.cfg.Network.LastLoss()
	if len(n.cfg.LostSlots) > 0 && n.standing.placed {
		loss = max(loss, 1)
	}
	if packed := n.books.checkpoint.Packed; loss != n.writeOff.loss || !slices.Equal(packed, n.writeOff.packed) {
		n.writeOff = writeOff{loss: loss, packed: packed, cursor: []byte{lostKeys}}
	}
	return n.writeOff.cursor
}

// writeOff takes a round's step of the pass, and returns where the next begins.
func (u *update) writeOff(from []byte) (next []byte) {
	if from == nil {
		return nil
	}
	var givenUp, packed []debt
	reviewed := 0
	if err := u.scanDebts(from, func(d debt) bool {
		if reviewed++; reviewed > reviewedDebts {
			next = d.key()
		} else if u.checkpoint.Packed.Has(d.slot) {
			packed = append(packed, d)
		} else if u.givenUp(d) {
			givenUp = append(givenUp, d)
		}
		return next == nil
	}); err != nil {
		u.err = cmp.Or(u.err, err)
	}
	for _, d := range givenUp {
		u.waive(d)
	}
	for _, d := range packed {
		u.forgive(d)
	}
	return next
}

// waive sets a given-up debt aside, since a later era may keep its slot and lose the give-up.
func (u *update) waive(d debt) {
	u.pay(d)
	u.writes.Set(append([]byte{waivedKeys}, d.key()...), codec.Encode(new(debt)))
}

// reviewWaived owes again what a new era keeps and has not given up.
func (x *index) reviewWaived(kept wire.Slot) error {
	return changeAll(x, waivedKeys, waivedKeys, func(u *update, key []byte, d debt) bool {
		if d.readKey(key[1:]); d.slot <= kept {
			if u.givenUp(d) {
				return false
			}
			u.owe(d)
		}
		u.writes.Delete(slices.Clone(key))
		return true
	})
}

// dropWrittenOff follows each step of the pass.
func (n *Node) dropWrittenOff() {
	r := &n.repairs
	needless := func(job *repair) bool { return n.index.givenUp(job.debt) || n.books.checkpoint.Packed.Has(job.slot) }
	r.queue = slices.DeleteFunc(r.queue, needless)
	for _, job := range slices.Clone(r.active) {
		if needless(job) {
			r.end(job)
		}
	}
	maps.DeleteFunc(r.byRoot, func(_ sig.Hash, job *repair) bool { return needless(job) })
}

// listDebts reads one list at a time, since anyone may ask.
func (n *Node) listDebts(from wire.Slot, withWaived bool, answer func(wire.Message)) {
	if n.listingDebts || n.damaged() {
		answer(new(wire.Debts))
		return
	}
	n.listingDebts = true
	list := &wire.Debts{Through: n.books.checkpoint.Head, Unstriped: n.packs.Unstriped()}
	if gaps := n.openGaps(); len(gaps) > 0 {
		list.Through = gaps[0].After
	}
	n.readIndex(func(x *index) error {
		var err error
		for _, first := range []debt{{slot: from, lost: true}, {slot: from}} {
			if err = errors.Join(err, addDebts(x.scanDebts, first, list)); withWaived {
				err = errors.Join(err, addDebts(x.scanWaived, first, list))
			}
		}
		return err
	}, func(err error) {
		list.Batches = slices.DeleteFunc(list.Batches, func(b wire.LostBatch) bool { return b.Slot > list.Through })
		owed := slots{After: list.Through}
		for _, b := range list.Batches {
			owed = spans.Of(min(owed.After, b.Slot-1), max(owed.Until, b.Slot))
		}
		n.packs.Striped(spans.Set[wire.Slot]{}.With(owed), func(striped []wire.Pack, all bool, stripesErr error) {
			if n.listingDebts, list.Striped, list.AllStriped = false, striped, all; err != nil || stripesErr != nil {
				list = new(wire.Debts)
			}
			answer(list)
		})
	})
}

// scanWaived is scanDebts for those that were given up.
func (x *index) scanWaived(from []byte, visit func(debt) bool) error {
	return scan(x, append([]byte{waivedKeys}, from...), waivedKeys, func(key []byte, d debt) bool {
		d.readKey(key[1:])
		return visit(d)
	})
}

// addDebts adds those of the same kind as first, and lowers the list's last slot if there are too many.
func addDebts(scanFrom func([]byte, func(debt) bool) error, first debt, list *wire.Debts) error {
	count := 0
	return scanFrom(first.key(), func(d debt) bool {
		if d.lost != first.lost || d.slot > list.Through {
			return false
		}
		list.Batches = append(list.Batches, wire.LostBatch{Slot: d.slot, Root: d.root})
		if count++; count == listedDebts {
			list.Through, list.More = d.slot, true
		}
		return true
	})
}

// listKept tells a search for lost batches which shards the node can read. It too reads one list at a time.
func (n *Node) listKept(ask *wire.AskShards, answer func(wire.Message)) {
	if n.listingDebts {
		answer(new(wire.Shards))
		return
	}
	n.listingDebts = true
	n.serve(&read{from: n.cfg.Self, ask: ask, search: true, respond: func(read *wire.Shards) {
		list := &wire.Shards{Answers: make([]wire.ShardAnswer, len(read.Answers))}
		for i, a := range read.Answers {
			list.Answers[i].Cause = a.Cause
			for _, shard := range a.Shards {
				list.Answers[i].Shards = append(list.Answers[i].Shards, wire.IndexedShard{Index: shard.Index})
			}
		}
		n.listingDebts = false
		answer(list)
	}})
}
