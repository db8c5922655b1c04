package storage

import (
	"encoding/binary"
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// An index without a pack has the bytes of version 5.
const indexVersion = 6

// The first byte of each key. Lost debts sort before missed ones, and so are repaired first.
const (
	batchKeys     = 'b' // root: location
	checkpointKey = 'c'
	givenUpKey    = 'g' // the lost slots that an earlier release has cut out of the gaps
	packKeys      = 'k' // last slot: wire.CatalogEntry
	lostKeys      = 'l' // slot, root: the header, if it is known
	missedKeys    = 'm' // the same
	pageKeys      = 'p' // last slot: pageRef
	segmentKeys   = 's' // segment: usage
	giveUpsKey    = 'v' // giveUps
	waivedKeys    = 'w' // the key of a debt that is given up: no header
)

// index says where each ordered batch is, or that it is owed. Any Work may call locate. The rest belongs to
// Start, and then to the one Work of settle.
type index struct {
	store      kv.Store
	checkpoint checkpoint
	network    *wire.Network
	noted      *wire.Slot // the newest of the giveUps, or nil until this start has written those
	givenUp    func(debt) bool
	archived   func(disklog.Segment) bool
	dropped    func(disklog.Segment) bool
	lostSlots  spans.Set[wire.Slot]
	// uncertified has the slots whose packs this start has forgotten for a new era. Their shards may rightly have gone.
	uncertified slots
	// undecided has the segments with an unclaimed record that a gap may have ordered, and the slots that can tell.
	undecided  map[disklog.Segment]slots
	hasGapFile *bool // nil until that is known
}

type checkpoint struct {
	Head         wire.Slot        // each batch ordered up to here has a location, a page or a debt, unless it is in a gap
	HeadTime     wire.Time        // zero if it is not known
	HeadBlock    sig.Hash         // the same
	LastSlice    wire.Slot        // up to Head
	From         disklog.Position // each record before this is settled
	End          disklog.Position // each location is before this
	ScrubAt      disklog.Position
	Lost, Missed uint64 // the number of debts

	ScanAt, ScanEnd disklog.Position // the part of the log that a new index has yet to enter
	Unclaimed       wire.Slot        // the last that could order a record which it entered

	Archived disklog.Segment // one of the last to leave for the archive, which the catalog must list
	Passed   wire.Slot       // the latest that was the oldest of such a segment
	marks

	Era   wire.EraRank     // that the slots are of
	EraAt disklog.Position // each record before this is of an earlier era

	Gaps, Paged spans.Set[wire.Slot]       // up to Head, and no slot is in both
	Unscanned   spans.Set[disklog.Segment] // archived, and may have records for the gaps
	AdoptAt     disklog.Position           // each page before this has been adopted, or passed over
	Folded      disklog.Segment            // the last that a page points into

	PackedTo wire.Slot            // the last of the packs that the slots up to Head have ordered
	Packed   spans.Set[wire.Slot] // up to there, and in no gap: those whose shards the node need not have
	Striped  wire.Slot            // the node has held its stripes of the packs up to here
	Added    wire.Slot            // the same, for those from before its seat
}

// marks is what the node has found out about itself, and must still know after a restart.
type marks struct {
	Rebuilding bool // it needs every batch up to the newest slot before it is ready
	Emptied    bool // it has lost batches that it signed for, and some may yet be ordered
	Unswept    bool // a sweep is due
	Doubted    bool // from when a record is not where the index says, until all are swept and rebuilt
}

// location is unclaimed while its slot is zero.
type location struct {
	At disklog.Position
	contents
}

// debt is an ordered batch that the node lacks, or cannot read. It keeps any location that it has until it is paid.
type debt struct {
	slot     wire.Slot
	root     sig.Hash
	lost     bool
	unlisted bool              // it was proposed on a hint, so its slot does not say who signed for it
	header   *wire.BatchHeader // nil if repair has to ask for it
	foreign  bool              // the archive may have a forged record of it, so only one on the disk is claimed
}

// mayBeSigned reports whether a node that holds the batch has to take it that its receipt is in the certificate.
func (d debt) mayBeSigned() bool { return d.lost || d.unlisted }

// usage decides when a segment is compacted, archived and released. A crash can make it count a record twice.
type usage struct {
	Live, Dead uint64
	Damaged    bool
	Oldest     wire.Slot // of its ordered batches; zero if it has none, or an index before version 5 entered them
	Newest     wire.Slot // the same, before version 6
}

func (p *checkpoint) Code(c *codec.Coder) {
	version := uint8(5)
	if p.PackedTo > 0 {
		version = indexVersion
	}
	c.VersionUpTo(&version, indexVersion)
	codec.Uint(c, &p.Head)
	for _, position := range []*disklog.Position{&p.From, &p.End, &p.ScrubAt, &p.ScanAt, &p.ScanEnd} {
		codec.Uint(c, position)
	}
	codec.Uint(c, &p.Unclaimed)
	codec.Uint(c, &p.Lost)
	codec.Uint(c, &p.Missed)
	if version == 1 { // nothing has compared such an index with the files
		p.Unswept = true
		return
	}
	codec.Uint(c, &p.HeadTime)
	codec.Uint(c, &p.LastSlice)
	codec.Uint(c, &p.Archived)
	for _, mark := range []*bool{&p.Rebuilding, &p.Emptied, &p.Unswept, &p.Doubted} {
		c.Bool(mark)
	}
	if version > 2 {
		p.HeadBlock.Code(c)
		p.Era.Code(c)
		codec.Uint(c, &p.EraAt)
	}
	if version > 3 {
		p.Gaps.Code(c)
		p.Paged.Code(c)
		p.Unscanned.Code(c)
		codec.Uint(c, &p.AdoptAt)
		codec.Uint(c, &p.Folded)
	}
	if version > 4 {
		codec.Uint(c, &p.Passed)
	}
	if version > 5 {
		codec.Uint(c, &p.PackedTo)
		p.Packed.Code(c)
		codec.Uint(c, &p.Striped)
		added := p.Added != 0
		if c.Mark('a', &added); added {
			codec.Uint(c, &p.Added)
		}
	}
}

// mark tells the log that the index is of.
func (p *checkpoint) mark() follower.Mark {
	if p.HeadTime == 0 {
		return follower.Mark{}
	}
	return follower.Mark{Slot: p.Head, Time: p.HeadTime, LastSlice: p.LastSlice}
}

func (l *location) Code(c *codec.Coder) {
	codec.Uint(c, &l.At)
	l.contents.Code(c)
}

// Code covers what the key does not.
func (d *debt) Code(c *codec.Coder) { codec.Optional(c, &d.header) }

func (u *usage) Code(c *codec.Coder) {
	codec.Uint(c, &u.Live)
	codec.Uint(c, &u.Dead)
	c.Bool(&u.Damaged)
	known := u.Oldest != 0
	if c.Mark('o', &known); known {
		codec.Uint(c, &u.Oldest)
	}
	known = u.Newest != 0
	if c.Mark('n', &known); known {
		codec.Uint(c, &u.Newest)
	}
}

func batchKey(root sig.Hash) []byte { return append([]byte{batchKeys}, root[:]...) }

func segmentKey(s disklog.Segment) []byte {
	return binary.BigEndian.AppendUint32([]byte{segmentKeys}, uint32(s))
}

func (d *debt) key() []byte {
	key := []byte{missedKeys}
	if d.lost {
		key[0] = lostKeys
	}
	return append(binary.BigEndian.AppendUint64(key, uint64(d.slot)), d.root[:]...)
}

func (d *debt) readKey(key []byte) {
	d.lost, d.slot, d.root = key[0] == lostKeys, wire.Slot(binary.BigEndian.Uint64(key[1:])), sig.Hash(key[9:])
}

func (p *checkpoint) debts(lost bool) *uint64 {
	if lost {
		return &p.Lost
	}
	return &p.Missed
}

func (p *checkpoint) owed() uint64 { return p.Lost + p.Missed }

var errNewerIndex = errors.New("the storage index was written by a newer release; run that one")

// openIndex opens the index. One that turns out to be new gets the checkpoint first.
func openIndex(cfg node.Config, log *disklog.Log, first checkpoint) (*index, error) {
	store, err := cfg.OpenStore(indexName)
	if err != nil {
		return nil, ofIndex(err)
	}
	x := &index{
		store: store, network: cfg.Network, givenUp: givenUpFor(cfg), archived: log.Archived, dropped: log.Dropped, lostSlots: cfg.LostSlots,
		undecided: map[disklog.Segment]slots{},
	}
	switch value, getErr := store.Get([]byte{checkpointKey}); {
	case getErr != nil:
		err = ofIndex(getErr)
	case value == nil:
		x.checkpoint = first
		err = errors.Join(x.begin().commit(), x.flush())
	case len(value) > 0 && value[0] > indexVersion:
		err = errNewerIndex
	default:
		err = ofIndex(codec.Decode(value, &x.checkpoint))
	}
	if err == nil {
		err = x.restoreCutGaps()
	}
	if err != nil {
		_ = store.Close() // the first error is the cause
		return nil, err
	}
	return x, nil
}

func (x *index) flush() error { return ofIndex(x.store.Flush()) }

func (x *index) get(key []byte, v codec.Value) (found bool, err error) {
	value, err := x.store.Get(key)
	if value == nil || err != nil {
		return false, ofIndex(err)
	}
	return true, ofIndex(codec.Decode(value, v))
}

// owes reports whether a batch with a location has a debt too.
func (x *index) owes(root sig.Hash, l location) (owed bool, err error) {
	for _, lost := range []bool{true, false} {
		d := debt{slot: l.Slot, root: root, lost: lost}
		if owed, err = x.get(d.key(), &d); owed || err != nil {
			break
		}
	}
	return owed, err
}

// locate returns a zero location if the batch has none.
func (x *index) locate(root sig.Hash) (l location, err error) {
	_, err = x.get(batchKey(root), &l)
	return l, err
}

// scan decodes the values from low up to the end of the keys that start with last.
func scan[T any, P codec.Pointer[T]](x *index, low []byte, last byte, visit func(key []byte, v T) bool) (err error) {
	scanErr := x.store.Scan(low, []byte{last + 1}, func(key, value []byte) bool {
		var v T
		err = codec.Decode(value, P(&v))
		return err == nil && visit(key, v)
	})
	return ofIndex(errors.Join(scanErr, err))
}

// scanLocated visits the batches that lie in some segments, which are in order, with the segment's place among them. It passes every
// batch of the index, so it decodes only the position of the others.
func (x *index) scanLocated(segments []disklog.Segment, visit func(i int, root sig.Hash, l location)) (err error) {
	var at disklog.Position
	position := codec.Func(func(c *codec.Coder) { codec.Uint(c, &at) })
	scanErr := x.store.Scan([]byte{batchKeys}, []byte{batchKeys + 1}, func(key, value []byte) bool {
		if _, err = codec.DecodePrefix(value, position); err != nil {
			return false
		}
		if i, found := slices.BinarySearch(segments, at.Segment()); found {
			var l location
			if err = codec.Decode(value, &l); err == nil {
				visit(i, sig.Hash(key[1:]), l)
			}
		}
		return err == nil
	})
	return ofIndex(errors.Join(scanErr, err))
}

// scanDebts visits the debts from a key on: the lost by slot, then the missed.
func (x *index) scanDebts(from []byte, visit func(debt) bool) error {
	return scan(x, from, missedKeys, func(key []byte, d debt) bool {
		d.readKey(key)
		return visit(d)
	})
}

func (x *index) scanSegments(visit func(disklog.Segment, usage) bool) error {
	return scan(x, []byte{segmentKeys}, segmentKeys, func(key []byte, u usage) bool {
		return visit(disklog.Segment(binary.BigEndian.Uint32(key[1:])), u)
	})
}

// complete is the slot up to which nothing is owed, or in an open gap.
func (x *index) complete() (slot wire.Slot, err error) {
	slot = x.checkpoint.Head
	if gaps := x.openGaps(); len(gaps) > 0 {
		slot = gaps[0].After
	}
	for _, kind := range []byte{lostKeys, missedKeys} {
		if *x.checkpoint.debts(kind == lostKeys) > 0 {
			err = errors.Join(err, x.scanDebts([]byte{kind}, func(d debt) bool {
				slot = min(slot, d.slot-1)
				return false
			}))
		}
	}
	return slot, err
}
