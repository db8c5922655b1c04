package storage

import (
	"cmp"
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
)

// A fold only writes pages. They take the place of their batches in the index when they are adopted, as those of an earlier disk are.

const (
	// A fold is due whenever foldSegments more have left the disk. Its pages make one file.
	foldSegments = 16
	// It takes the oldest foldBatches at most, which bounds its memory to some 50 MB.
	foldBatches = 1 << 19
	// A page ends with the slot in which it comes to pageBytes.
	pageBytes = 256 << 10
)

// fold is one pass over the index, and the pages that come of it.
type fold struct {
	checkpoint checkpoint
	onDisk     disklog.Segment // no earlier one is
	until      wire.Slot       // the last slot to fold
	open       disklog.Segment // the first with a batch of a later slot
	batches    []folded
	// unordered has archived records that no slot has claimed, if none ever can.
	unordered []archived
	settled   bool
	cut       bool // it has left batches for the next
}

type folded struct {
	slot    wire.Slot
	segment disklog.Segment
	root    sig.Hash
}

func (n *Node) foldIfDue() {
	b, k, onDisk := n.backfill, &n.books, firstOnDisk(n.log)
	if n.pages.log == nil || onDisk <= max(b.foldAt, foldSegments) || n.awaitsPacks() || k.checkpoint.HeadTime == 0 || n.damaged() ||
		n.doubtsLocations() || n.diskFull() {
		return
	}
	if k.checkpoint.Head < n.cfg.Network.LastLoss() { // a page that leaves a batch out must be lost with the give-up
		return
	}
	f := &fold{checkpoint: k.checkpoint, onDisk: onDisk, open: onDisk, until: k.complete}
	f.checkpoint.Paged = f.checkpoint.Paged.With(slots{Until: k.checkpoint.PackedTo})
	for _, lost := range n.cfg.LostSlots { // a page would claim to list all their batches
		f.checkpoint.Paged = f.checkpoint.Paged.With(lost)
	}
	f.settled = k.complete == k.checkpoint.Head && len(k.checkpoint.Gaps) == 0 && !k.checkpoint.reindexing() && n.oldReceiptsExpired()
	b.busy = true
	n.readIndex(func(x *index) error {
		if err := f.collect(x); err != nil {
			return err
		}
		if err := f.leaveOutPacked(x); err != nil {
			return err
		}
		return f.write(x, n.pages.log, n.cfg.Key)
	}, func(err error) {
		if b.folded = f.mark(); err != nil || !f.cut {
			b.foldAt = onDisk + foldSegments - 1
		}
		if err != nil {
			n.cfg.Log.Warn("moving old entries of the index to the archive failed; trying again later", "error", err)
		}
		n.endStep(b, change{apply: func(u *update) {
			for _, a := range f.unordered {
				if l := u.location(a.root); l.At == a.at && l.Slot == 0 {
					u.unplace(a.root)
				}
			}
		}})
	})
}

// firstOnDisk returns the segment past the log's end if none is on the disk.
func firstOnDisk(log *disklog.Log) disklog.Segment {
	return slices.Min(append(log.Segments(), log.End().Segment()+1))
}

func (f *fold) mark() follower.Mark {
	return follower.Mark{Slot: f.checkpoint.Head, Time: f.checkpoint.HeadTime}
}

// collect finds the oldest batches, up to the first slot that has one on the disk.
func (f *fold) collect(x *index) error {
	defer f.trim()
	return scan(x, []byte{batchKeys}, batchKeys, func(key []byte, l location) bool {
		switch segment, root := l.At.Segment(), sig.Hash(key[1:]); {
		case l.Slot == 0:
			if f.settled && segment < f.onDisk && len(f.unordered) < forgetAtOnce {
				f.unordered = append(f.unordered, archived{root: root, at: l.At})
			}
		case f.checkpoint.Paged.Has(l.Slot):
		case segment >= f.onDisk:
			f.until = min(f.until, l.Slot-1)
		case l.Slot > f.until:
			f.open = min(f.open, segment)
		default:
			if f.batches = append(f.batches, folded{l.Slot, segment, root}); len(f.batches) == 2*foldBatches {
				f.trim()
			}
		}
		return true
	})
}

// leaveOutPacked follows collect, during which a pack may have let shards go. A page would claim to list them.
func (f *fold) leaveOutPacked(x *index) error {
	var now checkpoint
	if _, err := x.get([]byte{checkpointKey}, &now); err != nil {
		return err
	}
	f.checkpoint.Paged = f.checkpoint.Paged.With(slots{Until: now.PackedTo})
	f.batches = slices.DeleteFunc(f.batches, func(b folded) bool { return b.slot <= now.PackedTo })
	return nil
}

func (f *fold) trim() {
	slices.SortFunc(f.batches, func(a, b folded) int { return cmp.Compare(a.slot, b.slot) })
	if len(f.batches) > foldBatches && f.batches[foldBatches].slot <= f.until {
		f.until, f.cut = f.batches[foldBatches].slot-1, true
	}
	for last := len(f.batches) - 1; last >= 0 && f.batches[last].slot > f.until; last-- {
		f.open, f.batches = min(f.open, f.batches[last].segment), f.batches[:last]
	}
}

// write makes pages of the slots that have none, and seals their file.
func (f *fold) write(x *index, log *disklog.Log, key *sig.Key) error {
	if len(f.batches) == 0 {
		return nil
	}
	// Each batch now names the first segment that it or a later one needs, and a last entry stands for the rest.
	left := append(f.batches, folded{slot: f.until + 1, segment: f.open})
	for i := len(left) - 2; i >= 0; i-- {
		left[i].segment = min(left[i].segment, left[i+1].segment)
	}
	for _, due := range (spans.Set[wire.Slot]{{Until: f.until}}).Without(f.checkpoint.Paged...) {
		for !due.Empty() {
			p := page{Slots: due, Mark: f.mark(), Closed: segments{After: left[0].segment - 1}}
			if due.After == 0 { // no page needs an earlier segment
				p.Closed.After = 0
			}
			for size := 0; p.Slots.Has(left[0].slot); left = left[1:] {
				l, err := x.locate(left[0].root)
				if err != nil || l.Slot != left[0].slot {
					return cmp.Or(err, errors.New("the index has changed meanwhile"))
				}
				p.Batches = append(p.Batches, located{left[0].root, l})
				if size += len(sig.Hash{}) + len(codec.Encode(&l)); size >= pageBytes {
					p.Slots.Until = l.Slot
				}
			}
			p.Closed.Until, due.After = left[0].segment-1, p.Slots.Until
			p.Signature = key.Sign(p.digest())
			if _, err := log.Append(codec.Encode(&p)); err != nil {
				return err
			}
		}
	}
	return log.Roll()
}
