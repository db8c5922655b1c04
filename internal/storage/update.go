package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// headedSections bounds the sections in the headers that debts keep. A header is ten times a location, so those of a
// long history would not fit on a disk that is planned for its index.
const headedSections = 8192

// update is one atomic change of the index, which stays as it was unless commit succeeds. It keeps its first error.
// The store does not show its writes, so it keeps beside them all that it may read again.
type update struct {
	*index
	checkpoint checkpoint
	writes     kv.Batch
	usages     map[disklog.Segment]*usage
	owed       map[string]bool       // by key: the debts that this update has made or paid
	placed     map[sig.Hash]location // by root: the locations that it has set, or removed if zero
	err        error
}

// damage is a stretch of the log that cannot be read.
type damage struct {
	from, to disklog.Position
	root     *sig.Hash // the one batch there, if that is known
}

func (d damage) covers(at disklog.Position) bool { return d.from <= at && at < d.to }

func (x *index) begin() *update {
	return &update{
		index: x, checkpoint: x.checkpoint, writes: x.store.NewBatch(), usages: map[disklog.Segment]*usage{},
		owed: map[string]bool{}, placed: map[sig.Hash]location{},
	}
}

func (u *update) read(key []byte, v codec.Value) bool {
	found, err := u.get(key, v)
	u.err = cmp.Or(u.err, err)
	return found
}

// location returns a zero one if the batch has none.
func (u *update) location(root sig.Hash) location {
	l, changed := u.placed[root]
	if !changed {
		u.read(batchKey(root), &l)
	}
	return l
}

func (u *update) place(root sig.Hash, l location) {
	u.placed[root] = l
	u.writes.Set(batchKey(root), codec.Encode(&l))
}

func (u *update) unplace(root sig.Hash) {
	u.placed[root] = location{}
	u.writes.Delete(batchKey(root))
}

func (u *update) usage(at disklog.Position) *usage {
	segment := at.Segment()
	if u.usages[segment] == nil {
		u.usages[segment] = new(usage)
		u.read(segmentKey(segment), u.usages[segment])
	}
	return u.usages[segment]
}

func (u *update) has(d debt) bool {
	if owed, changed := u.owed[string(d.key())]; changed {
		return owed
	}
	return *u.checkpoint.debts(d.lost) > 0 && u.read(d.key(), new(debt))
}

// owe reports whether the debt is new. A lost debt takes the place of a missed one.
func (u *update) owe(d debt) bool {
	lost, missed := debt{slot: d.slot, root: d.root, lost: true}, debt{slot: d.slot, root: d.root}
	if u.checkpoint.Packed.Has(d.slot) {
		u.forgive(d)
		return false
	} else if u.has(lost) || u.has(d) {
		return false
	} else if u.givenUp(d) {
		u.waive(d)
		return false
	}
	u.pay(missed)
	if d.header != nil && u.checkpoint.owed()*uint64(len(d.header.Sections)) > headedSections {
		d.header = nil
	}
	u.owed[string(d.key())] = true
	*u.checkpoint.debts(d.lost)++
	u.writes.Set(d.key(), codec.Encode(&d))
	return true
}

func (u *update) pay(d debt) {
	if u.has(d) {
		u.owed[string(d.key())] = false
		*u.checkpoint.debts(d.lost)--
		u.writes.Delete(d.key())
	}
}

// hold enters an ordered batch, which pays its debt if it has one.
func (u *update) hold(root sig.Hash, l location) {
	u.place(root, l)
	usage := u.usage(l.At)
	usage.Live, usage.Oldest = usage.Live+uint64(l.bytes()), min(cmp.Or(usage.Oldest, l.Slot), l.Slot)
	usage.Newest, u.checkpoint.End = max(usage.Newest, l.Slot), max(u.checkpoint.End, l.At+1)
	u.payAny(l.Slot, root)
}

func (u *update) payAny(slot wire.Slot, root sig.Hash) {
	u.pay(debt{slot: slot, root: root, lost: true})
	u.pay(debt{slot: slot, root: root})
}

// order claims the record of an ordered batch, or else owes the batch and returns true.
func (u *update) order(d debt) (owed bool) {
	l := u.location(d.root)
	if l.At != 0 && l.Slot == 0 && u.dropped(l.At.Segment()) { // the entry has outlived its record
		u.unplace(d.root)
		l = location{}
	}
	if owed = l.At == 0 || (d.foreign && u.unvouched(l)); owed {
		u.owe(d)
	} else if l.Slot == 0 {
		u.claim(d, l)
	}
	return owed
}

// holdOwed enters those of some expired records that are debts, and returns the rest. Such a record came after its slot was read, and a
// start made the node forget that slot.
func (u *update) holdOwed(expired []batch, life wire.Slot) []batch {
	if len(expired) == 0 || u.checkpoint.owed() == 0 {
		return expired
	}
	byLastSlot := func(a, b batch) int { return cmp.Compare(a.LastSlot, b.LastSlot) }
	first, last, owed := slices.MinFunc(expired, byLastSlot).LastSlot, slices.MaxFunc(expired, byLastSlot).LastSlot, map[sig.Hash]debt{}
	for _, lost := range []bool{true, false} {
		from := debt{slot: first - min(first, life), lost: lost}
		u.err = cmp.Or(u.err, u.scanDebts(from.key(), func(d debt) bool {
			if d.lost != lost || d.slot > last {
				return false
			}
			owed[d.root] = d
			return true
		}))
	}
	return slices.DeleteFunc(slices.Clone(expired), func(b batch) bool {
		d, found := owed[b.Root]
		if found = found && u.has(d); found {
			b.Slot, b.Signed = d.slot, d.mayBeSigned()
			u.hold(b.Root, b.location())
		}
		return found
	})
}

// unvouched reports whether a record was only found in the archive.
func (x *index) unvouched(l location) bool { return l.Slot == 0 && x.archived(l.At.Segment()) }

// lose turns the batches in damaged stretches into debts, and returns the number of new ones. They keep their
// locations, since the bytes may be readable later, unless those are past the log's end, where other records will go.
//
// Damage of unknown content costs a pass over the whole index, which spares every batch a second entry by position. That
// sees only the store, so this must be an update's first change.
func (u *update) lose(damages []damage, end disklog.Position) (count int) {
	check := func(root sig.Hash, l location) {
		if !slices.ContainsFunc(damages, func(d damage) bool { return d.covers(l.At) }) {
			return
		}
		if l.At >= end || l.Slot == 0 { // an unclaimed record must not pay for what the overview will tell of
			u.unplace(root)
		}
		u.usage(l.At).Damaged = true
		if l.Slot != 0 && u.owe(debt{slot: l.Slot, root: root, lost: l.Signed}) {
			count++
		}
	}
	if slices.ContainsFunc(damages, func(d damage) bool { return d.root == nil }) {
		err := scan(u.index, []byte{batchKeys}, batchKeys, func(key []byte, l location) bool {
			check(sig.Hash(key[1:]), l)
			return true
		})
		u.err = cmp.Or(u.err, err)
		return count
	}
	for _, d := range damages {
		if l := u.location(*d.root); l.At != 0 {
			check(*d.root, l)
		}
	}
	return count
}

// markDamaged has compaction remove the damaged stretches, even if nothing held was hit.
func (u *update) markDamaged(damages []damage) {
	for _, d := range damages {
		if d.root == nil && d.from != 0 {
			u.usage(d.from).Damaged = true
		}
	}
}

// forget removes the entry of a segment in which nothing is held any more.
func (u *update) forget(segment disklog.Segment) {
	delete(u.usages, segment)
	u.writes.Delete(segmentKey(segment))
}

func (u *update) commit() error {
	if u.err != nil {
		return u.err
	}
	for _, segment := range slices.Sorted(maps.Keys(u.usages)) {
		u.writes.Set(segmentKey(segment), codec.Encode(u.usages[segment]))
	}
	u.writes.Set([]byte{checkpointKey}, codec.Encode(&u.checkpoint))
	noted := u.noteGiveUps()
	if err := u.writes.Commit(); err != nil {
		return ofIndex(err)
	}
	u.index.checkpoint, u.noted = u.checkpoint, noted
	return nil
}

// reconcile turns what the index places in missing parts of the log into debts. It must be durable before the
// log grows, since new records could take those positions.
func (x *index) reconcile(log *disklog.Log) (lost int, err error) {
	var missing []damage
	var gone []disklog.Segment
	if end := log.End(); end < x.checkpoint.End {
		missing = append(missing, damage{from: end, to: x.checkpoint.End})
	}
	present := log.Segments()
	err = x.scanSegments(func(segment disklog.Segment, _ usage) bool {
		if _, found := slices.BinarySearch(present, segment); !found && !log.Archived(segment) {
			gone = append(gone, segment)
			missing = append(missing, damage{from: segment.Start(), to: (segment + 1).Start()})
		}
		return true
	})
	if err != nil || (len(missing) == 0 && max(x.checkpoint.From, x.checkpoint.EraAt) <= log.End()) {
		return 0, err
	}
	u := x.begin()
	lost = u.lose(missing, log.End())
	u.err = cmp.Or(u.err, x.scanPages(0, func(r pageRef) bool {
		if slices.ContainsFunc(missing, func(d damage) bool { return r.Segments.Overlaps(segmentsOf(disklog.Stretch{From: d.from, To: d.to})) }) {
			u.doubtPages(r.Slots)
		}
		return true
	}))
	for _, segment := range gone {
		u.forget(segment)
	}
	p := &u.checkpoint
	p.From, p.End, p.ScrubAt = min(p.From, log.End()), min(p.End, log.End()), 0
	p.ScanEnd, p.EraAt = min(p.ScanEnd, log.End()), min(p.EraAt, log.End())
	return lost, errors.Join(u.commit(), x.flush())
}
