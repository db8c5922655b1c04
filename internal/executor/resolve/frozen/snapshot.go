package frozen

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

// snapshotVersion 2 adds to version 1 the bounds on growth, a migration's progress,
// the rules under which each item ran, whether it read the time, its standing, and its open amounts.
// Version 3 adds each item's marks and forecast.
const snapshotVersion = 3

type snapshot struct {
	progress
	growth      growth
	migration   migration
	unconfirmed []*wire.Report
	items       []*item // by position
}

func byPosition(a, b *item) int { return cmp.Compare(a.position, b.position) }

// Snapshot encodes the chain, but for its remembered ids. Its cost follows the unresolved work.
func (c *Chain) Snapshot() []byte {
	return codec.Encode(&snapshot{
		c.progress, c.growth, c.migration, c.Unconfirmed(), slices.SortedFunc(maps.Values(c.items), byPosition),
	})
}

// Restore rebuilds the chain as it was after a slot. Its Digest is computed from the content alone, so a snapshot
// from a peer can be checked against a signed root, and must be before the chain is used.
func Restore(cfg resolve.Config, slot wire.Slot, encoded []byte, ids []resolve.IDChunk) (*Chain, error) {
	var s snapshot
	remembered, err := idset.Restore(ids)
	if err := errors.Join(codec.Decode(encoded, &s), err); err != nil {
		return nil, fmt.Errorf("snapshot of unresolved work: %w", err)
	}
	c := New(cfg)
	c.ids = remembered
	c.slot, c.progress, c.uncovered = slot, s.progress, true
	c.growth, c.migration = s.growth, s.migration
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
		if it.stage == blocked || it.stage == yielding {
			c.joinWaiters(it)
		}
	}
	slices.SortFunc(c.stack, func(a, b *item) int { return cmp.Compare(a.stackedAt, b.stackedAt) })
	c.updateDigest()
	return c, nil
}

// index enters a restored item wherever its stage has it, but among a key's waiters.
func (c *Chain) index(it *item) {
	c.keep(it, it.stage)
	for i := range it.effect.touches {
		it.effect.touches[i].cell = c.keys.get(it.effect.touches[i].key)
	}
	if it.isLeg() {
		c.open(it)
	}
	c.indexForecast(it)
	c.relist(it)
	if it.inLine {
		c.joinLine(it)
	}
	if it.due != 0 {
		c.setTimer(it, it.due)
	}
	switch it.stage {
	case behind:
		if it.after != 0 {
			c.followers.add(it.after, it)
		}
	case voted:
		c.takeHolds(it)
	case stacked:
		c.stack = append(c.stack, it)
	}
}

func (s *snapshot) Code(c *codec.Coder) {
	version := uint8(snapshotVersion)
	c.VersionUpTo(&version, snapshotVersion)
	s.progress.Code(c)
	if version > 1 {
		s.growth.Code(c)
		s.migration.Code(c)
	}
	codePointers(c, &s.unconfirmed, wire.CodeOwnReport)
	codePointers(c, &s.items, func(c *codec.Coder, it *item) { it.Code(c) })
	for _, it := range s.items {
		switch {
		case c.Failed():
			return
		case version == 1:
			it.ran.rules = wire.LegacyRules
		default:
			it.ran.codeRules(c)
			it.standing.Code(c)
			codec.Optional(c, &it.amounts)
		}
		if version > 2 {
			(*itemMarks)(it).Code(c)
		}
	}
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

// Code leaves out what later versions add.
func (it *item) Code(c *codec.Coder) {
	(*itemEntry)(it).Code(c)
	it.codeProgress(c)
}

// itemEntry is the part of an item that never changes.
type itemEntry item

func (it *itemEntry) Code(c *codec.Coder) {
	codec.Uint(c, &it.position)
	it.id.Code(c)
	it.place.Code(c)
	codec.Uint(c, &it.gateway)
	it.signer.Code(c)
	c.String(&it.method, wire.MaxNameBytes)
	c.Bytes(&it.args, wire.MaxSubmissionBytes)
	codec.Uints(c, &it.chains, wire.MaxLegs)
	codec.Uint(c, &it.decider)
	codec.List(c, &it.messages, wire.MaxMessages)
	it.refusal.Code(c)
}

func (it *item) codeProgress(c *codec.Coder) {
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
	c.Bytes(&it.effect.result, wire.MaxResultBytes)
	codec.List(c, &it.effect.events, wire.MaxEvents)
	codec.List(c, &it.effect.touches, maxStored)
}

type itemMarks item

func (m *itemMarks) Code(c *codec.Coder) {
	codec.Uint(c, &m.spent)
	codec.Uint(c, &m.output)
	codec.Uint(c, &m.late)
	c.Bool(&m.postponed)
	c.Bool(&m.overtaken)
	c.Bool(&m.passedInLine)
	c.Bool(&m.squeezed)
	codec.Uint(c, &m.claimedIn)
	if codec.Uint(c, &m.forecasting); m.forecasting != noForecast {
		codec.List(c, &m.forecast, maxStored)
		codec.Uints(c, &m.passed, maxPassed+1)
	}
	if slices.ContainsFunc(m.forecast, func(t touch) bool { return t.mode < Read || t.mode > Exclusive }) {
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
		if codec.Uint(c, &bits); c.Decoding() {
			*v = int64(bits)
		}
	}
}
