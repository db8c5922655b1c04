package resolve

import (
	"slices"
	"unsafe"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/slab"
	"harborline.example/harborline/internal/protocol/wire"
)

// While a contended chain's reports are late, nearly every call is stacked, and hashing a slot takes a third as long as running it.
// Nothing in the next slot needs those hashes, unless it brings this slot's own report. So the two may go on at once.

// sealer hashes one slot at a time. From takeSlot until endSeal it uses nothing that the chain does, and the chain nothing of it.
type sealer struct {
	summary
	out     *Output // nil if only the digest is wanted
	dirty   []*item
	copies  copies
	settled []settled // for each of dirty
	digest  sig.Hash

	itemHashes merkle.Trie
	hasher     sig.Hasher
	hashes     slab.Of[sig.Hash]
	levels     slab.Of[[]sig.Hash]
}

// settled is what has become of an item that has changed.
type settled struct {
	position uint64
	hash     sig.Hash  // zero if it is done
	copy     *item     // nil if it is hashed in place
	logHash  *sig.Hash // that a copy has come to
	grown    int       // its part of Chain.largeBytes
	spare    bool
}

// Seal completes the output of Run. It does not read final state, so the writes may be applied meanwhile.
func (c *Chain) Seal() {
	c.takeSlot()
	c.sealer.seal()
	c.endSeal()
}

// Offer lets another goroutine run a slot's hashing. Any may call finish, which returns once the hashing has run, and runs it if nobody has.
type Offer func(hashing func()) (finish func())

// SealLater is Seal for a slot that another follows at once. The output is complete once the hashing has run, and the chain after the next
// Seal or AwaitSeal. Until then it may be configured and run, but has no digest, snapshot or unconfirmed reports to give.
func (c *Chain) SealLater(offer Offer) {
	c.takeSlot()
	c.copyDirty()
	c.hashing = offer(c.sealer.seal)
}

// AwaitSeal ends a SealLater, if one has not ended.
func (c *Chain) AwaitSeal() {
	if c.hashing != nil {
		c.hashing()
		c.hashing = nil
		c.endSeal()
	}
}

// updateDigest is for a chain that has changed outside a slot.
func (c *Chain) updateDigest() { c.Seal() }

// takeSlot ends a slot for the chain, and gives the sealer all that the digest covers.
func (c *Chain) takeSlot() {
	c.AwaitSeal()
	s := &c.sealer
	s.summary = summary{
		progress: c.progress, ids: c.ids.Root(), reports: s.reports[:0], growth: c.growth, migration: c.migration,
		closed: append(s.closed[:0], c.closed...), gas: c.gas, alarm: c.alarm,
	}
	s.migration.versions = slices.Clone(c.migration.versions)
	for _, r := range c.unconfirmed {
		s.reports = append(s.reports, r.hash)
	}
	s.out, s.dirty, c.dirty = c.out, c.dirty, s.dirty
	s.settled = slices.Grow(s.settled, len(s.dirty))[:len(s.dirty)]
	if c.out != nil {
		c.out.Report = c.report()
	}
	c.out, c.toldTime, c.asksTime = nil, false, false
	clear(c.trials)
}

// endSeal gives the chain its hashes, and the items that are done.
func (c *Chain) endSeal() {
	s := &c.sealer
	c.outcomes, c.digest = s.outcomes, s.digest
	if last := len(c.unconfirmed) - 1; last >= 0 && s.out != nil && c.unconfirmed[last].Report == s.out.Report { // unless it has been rolled back
		c.unconfirmed[last].hash = s.reports[len(s.reports)-1]
	}
	for i := range s.settled {
		if to := &s.settled[i]; to.spare {
			c.spare.put(s.dirty[i])
		} else if c.largeBytes += to.grown; to.logHash != nil {
			s.dirty[i].logHash = to.logHash
		}
	}
	clear(s.dirty)
	clear(s.settled)
	s.out, s.dirty, s.settled = nil, s.dirty[:0], s.settled[:0]
}

// endSlot follows an item's last change in a slot, and uses nothing else. It returns by how much its part of Chain.largeBytes has grown.
func (it *item) endSlot() (grown int) {
	it.dirty = false
	return it.recountLarge()
}

// copyDirty leaves the chain free to change the items that the sealer has yet to hash.
func (c *Chain) copyDirty() {
	s := &c.sealer
	for i, it := range s.dirty {
		if i%prefetchEntries == 0 {
			prefetchCopied(s.dirty[i:min(i+prefetchEntries, len(s.dirty))])
		}
		if it.stage != done {
			c.largeBytes += it.endSlot()
			s.settled[i].copy = s.copies.of(it)
		}
	}
}

// copies is the memory for one slot's copies of items.
type copies struct {
	items   []item
	touches []touch
	uses    []use
}

// of copies as much of an item as later slots may change in place. Its arguments stay as they are until it is done and has been sealed.
func (c *copies) of(it *item) *item {
	copied := &appendTo(&c.items, unsafe.Slice(it, 1))[0]
	copied.effect.touches, copied.forecast = appendTo(&c.touches, it.effect.touches), appendTo(&c.touches, it.forecast)
	copied.passed = appendTo(&c.uses, it.passed)
	if it.amounts != nil {
		copied.amounts = new(*it.amounts)
	}
	return copied
}

// appendTo returns a copy of a list. If there is no room for that, it starts on more, and leaves the earlier copies where they are.
func appendTo[T any](room *[]T, list []T) []T {
	if len(*room)+len(list) > cap(*room) {
		*room = make([]T, 0, max(min(2*cap(*room), maxSpare), len(list)))
	}
	*room = append(*room, list...)
	return (*room)[len(*room)-len(list):]
}

// forget lets go of all that the copies point at.
func (c *copies) forget() {
	clear(c.items)
	clear(c.touches)
	c.items, c.touches, c.uses = c.items[:0], c.touches[:0], c.uses[:0]
}

// hashPiece is how many items or outcomes take long enough to hash for a thread of their own.
// Where there are items for two such threads, they go in pieces of itemPiece, so that none is waited for long.
const hashPiece, itemPiece = 256, 64

func (s *sealer) seal() {
	switch {
	case s.out == nil:
		s.hashItems()
	case min(len(s.out.Outcomes), len(s.dirty)) < hashPiece:
		s.hashOutcomes()
		s.hashItems()
	default:
		parallel.Do(s.hashOutcomes, s.hashItems)
	}
	s.items = s.itemHashes.Root()
	if s.hashSummary(); s.out == nil {
		return
	}
	if r := s.out.Report; r != nil {
		copy(r.Fingerprint[:], s.digest[:])
		s.reports = append(s.reports, hashReport(r))
		s.hashSummary()
	}
	s.out.Digest = s.digest
}

func (s *sealer) hashSummary() { s.digest = s.hasher.Digest("harborline/resolution/2", &s.summary) }

// hashItems takes in the items that have changed.
func (s *sealer) hashItems() {
	piece := hashPiece
	if len(s.dirty) >= 2*hashPiece {
		piece = itemPiece
	}
	if len(s.dirty) < hashPiece {
		for i := range s.dirty {
			s.settle(i)
		}
	} else {
		parallel.Ranges(len(s.dirty), piece, s.settleRange)
	}
	for i := range s.settled {
		s.itemHashes.Set(s.settled[i].position, s.settled[i].hash)
	}
	s.copies.forget()
}

func (s *sealer) settleRange(from, to int) {
	for ; from < to; from += prefetchEntries {
		var items [prefetchEntries]*item
		count := min(prefetchEntries, to-from)
		for i := range count {
			items[i] = s.source(from + i)
		}
		prefetchContents(items[:count])
		for i := range count {
			s.settle(from + i)
		}
	}
}

// source is an item that has changed, or its copy.
func (s *sealer) source(i int) *item {
	if copied := s.settled[i].copy; copied != nil {
		return copied
	}
	return s.dirty[i]
}

func (s *sealer) settle(i int) {
	it, to := s.source(i), &s.settled[i]
	if to.position = it.position; it.stage == done {
		to.spare = it.empty()
		return
	}
	if to.hash = it.hash(); to.copy == nil {
		to.grown = it.endSlot()
	} else {
		to.logHash = it.logHash
	}
}

// hashOutcomes gives the output its tree, and adds it to the chain of all outcomes.
func (s *sealer) hashOutcomes() {
	out := s.out
	leaves := s.hashes.Make(len(out.Outcomes))
	parallel.Ranges(len(leaves), hashPiece, func(from, to int) {
		for i := from; i < to; i++ {
			leaves[i] = out.Outcomes[i].Digest()
		}
	})
	out.Tree = merkle.NewIn(leaves, &s.levels, &s.hashes)
	if len(out.Outcomes) > 0 || len(out.Writes) > 0 {
		s.outcomes = s.hasher.Digest("harborline/outcomes/1", (*slotOutcomes)(s))
	}
}

// awaitReport comes before an admitted report of the chain's own is compared with those that it has made.
func (c *Chain) awaitReport(admitted *wire.Report) {
	if c.hashing != nil && (admitted.Slot >= c.sealer.out.Slot || c.slot <= c.cfg.ForgivenUntil) {
		c.AwaitSeal()
	}
}
