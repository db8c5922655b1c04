package resolve

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// snapshotVersion follows those of package frozen.
const snapshotVersion = 4

type snapshot struct {
	progress
	growth      growth
	migration   migration
	unconfirmed []*wire.Report
	items       []*item // by position
	closed      []cohort
	gas         gasBudget
	alarm       wire.Slot
}

func byPosition(a, b *item) int { return cmp.Compare(a.position, b.position) }

// Snapshot encodes the chain, but for its remembered ids. Its cost follows the unresolved work.
func (c *Chain) Snapshot() []byte {
	const itemBytes = 256 // besides those that the backlog counts
	return codec.Append(make([]byte, 0, c.backlogBytes+itemBytes*c.items.count), &snapshot{
		c.progress, c.growth, c.migration, c.Unconfirmed(), c.itemsInOrder(), c.closed, c.gas, c.alarm,
	})
}

// itemsInOrder sorts by copies of the positions, since thousands of items fit in no cache.
func (c *Chain) itemsInOrder() []*item {
	all := make(line, 0, c.items.count)
	for it := range c.items.all() {
		all = append(all, lineEntry{position: it.position, item: it})
	}
	slices.SortFunc(all, func(a, b lineEntry) int { return cmp.Compare(a.position, b.position) })
	items := make([]*item, len(all))
	for i := range all {
		items[i] = all[i].item
	}
	return items
}

// Restore rebuilds the chain as it was after a slot. Its Digest is computed from the content alone, so a snapshot
// from a peer can be checked against a signed root, and must be before the chain is used.
func Restore(cfg Config, slot wire.Slot, encoded []byte, ids []IDChunk) (*Chain, error) {
	var s snapshot
	remembered, err := idset.Restore(ids)
	if err := errors.Join(codec.Decode(encoded, &s), err); err != nil {
		return nil, fmt.Errorf("snapshot of unresolved work: %w", err)
	}
	return s.restore(cfg, slot, remembered)
}

func (s *snapshot) restore(cfg Config, slot wire.Slot, ids *idset.Set) (*Chain, error) {
	c := New(cfg)
	c.ids, c.lastBatch = ids, s.lastWork
	c.slot, c.progress, c.uncovered = slot, s.progress, true
	c.growth, c.migration, c.closed, c.gas, c.alarm = s.growth, s.migration, s.closed, s.gas, s.alarm
	for _, r := range s.unconfirmed {
		c.unconfirmed = append(c.unconfirmed, ownReport{r, hashReport(r)})
	}
	for i, it := range s.items {
		// The digest would not show an item that shares its position with another, or one that is done.
		if (i > 0 && it.position <= s.items[i-1].position) || it.stage == ready || it.stage >= done ||
			slices.ContainsFunc(it.chains, func(chain wire.ChainID) bool { return chain > wire.MaxChains }) {
			return nil, errors.New(
				"snapshot of unresolved work: an item is out of order, or has no valid stage or chain")
		}
		c.index(it)
	}
	for _, it := range s.items { // once all holders are known
		switch it.stage {
		case blocked, yielding:
			c.joinWaiters(it)
		case behind:
			if at, open := slices.BinarySearchFunc(s.items, &item{position: it.after}, byPosition); open {
				it.leader = s.items[at]
				it.leader.followers.add(it)
			}
		}
	}
	slices.SortFunc(c.stack, func(a, b *item) int { return cmp.Compare(a.stackedAt, b.stackedAt) })
	c.updateDigest()
	return c, nil
}

// index enters a restored item wherever its stage has it, but among a key's waiters and a call's followers.
func (c *Chain) index(it *item) {
	it.sender = c.senders.find(&it.signer)
	c.keep(it, it.stage)
	c.indexRevoked(it, lines[grantee].add)
	for i := range it.effect.touches {
		it.effect.touches[i].cell = c.keys.get(it.effect.touches[i].key)
	}
	if it.isLeg() {
		c.open(it)
		c.noteInTheWay(it)
	}
	c.indexForecast(it)
	c.relist(it)
	if it.inLine {
		c.joinLine(it)
	}
	if it.due != 0 {
		c.setTimer(it, it.due)
	}
	if it.awaitsTime() {
		c.untimed.add(it)
	}
	switch it.stage {
	case voted:
		if c.takeHolds(it); it.key != "" {
			c.noesOnStack.add(it.key, it)
		}
	case stacked:
		c.stack = append(c.stack, it)
	}
}

func (s *snapshot) Code(c *codec.Coder) {
	c.Version(snapshotVersion)
	s.codeInherited(c)
	codec.Uints(c, &s.closed, maxStored)
	s.gas.Code(c)
	codec.Uint(c, &s.alarm)
	s.gas.codeSlow(c)
}

// codeInherited codes the part that an Inheritance has too. Package frozen writes these very bytes, so a field that is added
// here or to an item must be left out when one is read.
func (s *snapshot) codeInherited(c *codec.Coder) {
	s.progress.Code(c)
	s.growth.Code(c)
	s.migration.Code(c)
	codePointers(c, &s.unconfirmed, wire.CodeOwnReport)
	coded := 0
	codePointers(c, &s.items, func(c *codec.Coder, it *item) {
		if !c.Decoding() && coded%prefetchEntries == 0 {
			prefetchContents(s.items[coded:min(coded+prefetchEntries, len(s.items))])
		}
		it.Code(c)
		coded++
	})
}

func codePointers[T any](c *codec.Coder, list *[]*T, code func(*codec.Coder, *T)) {
	codec.Each(c, list, maxStored, func(c *codec.Coder, v **T) {
		if c.Decoding() {
			*v = new(T)
		}
		code(c, *v)
	})
}

func (p *progress) Code(c *codec.Coder) {
	codec.Uint(c, &p.time)
	codec.Uint(c, &p.position)
	codec.Uint(c, &p.pushes)
	codec.Uint(c, &p.confirmed)
	codec.Uint(c, &p.lastWork)
	p.outcomes.Code(c)
}

func (it *item) Code(c *codec.Coder) {
	(*itemEntry)(it).Code(c)
	it.codeProgress(c)
}

// itemEntry is the part of an item that never changes.
type itemEntry item

// These come before the parts that most items lack. No method is so long.
const longItemMark, earliestMark = 127, 126

func (it *itemEntry) Code(c *codec.Coder) {
	codec.Uint(c, &it.position)
	it.id.Code(c)
	it.place.Code(c)
	codec.Uint(c, &it.gateway)
	it.signer.Code(c)
	long := it.agent != nil || it.several
	if c.Mark(longItemMark, &long); long {
		codec.Optional(c, &it.agent)
		c.Bool(&it.several)
		if it.agent == nil && !it.several {
			c.Fail("an item has a needless mark")
		}
	}
	late := it.earliest != 0
	if c.Mark(earliestMark, &late); late {
		if codec.Uint(c, &it.earliest); it.earliest == 0 {
			c.Fail("an item has a needless mark")
		}
	}
	c.String(&it.method, wire.MaxNameBytes)
	c.Bytes(&it.args, wire.MaxSubmissionBytes)
	codec.Uints(c, &it.chains, wire.MaxLegs)
	codec.Uint(c, &it.decider)
	codec.List(c, &it.messages, wire.MaxMessages)
	it.refusal.Code(c)
}

// blockMark comes before the block that an item of an EVM chain ran in. No scope has this value.
const blockMark = 127

func (it *item) codeProgress(c *codec.Coder) {
	it.codeWithdrawal(c)
	codec.Uint(c, &it.stage)
	codec.Uint(c, &it.votes)
	c.Bool(&it.inLine)
	c.String(&it.key, app.MaxStoredKeyBytes)
	c.Bool(&it.rival)
	codec.Uint(c, &it.due)
	codec.Uint(c, &it.waited)
	codec.Uint(c, &it.since)
	codec.Uint(c, &it.stackedAt)
	codec.Uint(c, &it.ran.time)
	codec.Uint(c, &it.ran.version)
	c.Bool(&it.shared)
	wire.CodeOwnReason(c, &it.effect.reason)
	c.Bytes(&it.effect.result, wire.MaxLargeResultBytes)
	codec.List(c, &it.effect.events, wire.MaxEvents)
	codec.List(c, &it.effect.touches, maxStored)
	codec.Uint(c, &it.ran.rules)
	c.Bool(&it.ran.readTime)
	inBlock := it.ran.block != 0
	if c.Mark(blockMark, &inBlock); inBlock {
		codec.Uint(c, &it.ran.block)
	}
	it.standing.Code(c)
	codec.Optional(c, &it.amounts)
	codec.Uint(c, &it.spent)
	codec.Uint(c, &it.output)
	codec.Uint(c, &it.late)
	c.Bool(&it.postponed)
	hasHeir := it.heir != nil
	if c.Mark(heirMark, &hasHeir); hasHeir {
		if codec.Optional(c, &it.heir); it.heir == nil {
			c.Fail("an item has a needless mark")
		}
	}
	it.codeSenderOrder(c)
	if hasHeir || (it.agent != nil && it.changesKeys()) {
		codec.List(c, &it.revoked, authority.MaxKeys)
	}
}

// lentMark comes before the room that an item has lent, and heirMark before its heir. missedMark stands for missedLog. No bool has
// these values.
const lentMark, missedMark, heirMark = 126, 125, 124

func (it *item) codeSenderOrder(c *codec.Coder) {
	hasLent := it.lent != 0
	if c.Mark(lentMark, &hasLent); hasLent {
		if codec.Uint(c, &it.lent); it.lent == 0 {
			c.Fail("an item has a needless mark")
		}
	}
	c.Mark(missedMark, &it.missedLog)
	c.Bool(&it.passedAsHolder)
	c.Bool(&it.passedInLine)
	c.Bool(&it.squeezed)
	codec.Uint(c, &it.claimedIn)
	codec.Uint(c, &it.forecasting)
	if it.forecasting != noForecast {
		codec.List(c, &it.forecast, maxStored)
		codec.Uints(c, &it.passed, maxPassed+1)
	}
	if slices.ContainsFunc(it.forecast, func(t touch) bool { return t.mode < Read || t.mode > Exclusive }) {
		c.Fail("a forecast has an unknown mode")
	}
}

func (t *touch) Code(c *codec.Coder) {
	c.String(&t.key, app.MaxStoredKeyBytes)
	codec.Uint(c, &t.mode)
	c.Bool(&t.written)
	c.Bytes(&t.value, app.MaxValueBytes)
	for _, v := range [...]*int64{&t.delta, &t.dip, &t.peak} {
		bits := uint64(*v)
		codec.Uint(c, &bits)
		if c.Decoding() {
			*v = int64(bits)
		}
	}
}
