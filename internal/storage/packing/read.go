package packing

import (
	"bytes"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// Past these limits on requests in progress, sections are answered as busy.
	maxRequests, maxRequestsPerSender = 128, 32
	// A request looks for lookupsAtOnce sections, and for no more once it has found requestBytes.
	lookupsAtOnce, requestBytes = 8, 4 << 20
)

type reads struct {
	requests int
	bySender map[wire.NodeID]int
	parts    parts
	// loose are the packs on the shelf that have unpacked slots. listed has the folders that were searched for them, or are being.
	loose     []wire.Pack
	listed    map[string]bool
	listedFor spans.Set[wire.Slot] // the host's unpacked slots at that time
}

func newReads() reads {
	return reads{bySender: map[wire.NodeID]int{}, listed: map[string]bool{}, parts: parts{byKey: map[partKey]*part{}}}
}

// unpacked has the slots for which a pack without a certificate may have more than the catalog's: that leaves out batches that were given up.
func (c *Core) unpacked() spans.Set[wire.Slot] {
	return c.host.Unpacked().With(spans.Of(c.catalog.packed(), math.MaxUint64))
}

func (c *Core) noteLoose(p wire.Pack) {
	if r := &c.reads; c.unpacked().Overlaps(p.Slots()) && p.Coding.Group == c.group && !slices.Contains(r.loose, p) {
		r.loose = append(r.loose, p)
	}
}

func (c *Core) dropLoose() {
	unpacked := c.unpacked()
	c.reads.loose = slices.DeleteFunc(c.reads.loose, func(p wire.Pack) bool { return !unpacked.Overlaps(p.Slots()) })
}

// looseOf returns those that have a slot. The first question about a folder has it searched, and its asker tries again.
func (c *Core) looseOf(slot wire.Slot) []wire.Pack {
	r, folder, unpacked := &c.reads, folderOf(slot), c.unpacked()
	if now := c.host.Unpacked(); !slices.Equal(now, r.listedFor) {
		r.listedFor = now
		clear(r.listed)
	}
	if _, newest := c.host.Slots(); slot != 0 && slot <= newest && unpacked.Has(slot) && !r.listed[folder] && !c.Learning() {
		r.listed[folder] = true
		before := (slot - 1) / folderSlots * folderSlots
		wanted := unpacked.Without(spans.Of(0, before), spans.Of(before+folderSlots, math.MaxUint64))
		var found []wire.Pack
		var err error
		c.cfg.Work(func() { found, _, err = c.shelf.list(wanted) }, func() {
			for _, p := range found {
				c.noteLoose(p)
			}
			if err != nil {
				c.cfg.After(slowChunk, func() { delete(r.listed, folder) })
			}
		})
	}
	return slices.DeleteFunc(slices.Clone(r.loose), func(p wire.Pack) bool { return !p.Slots().Has(slot) })
}

// Striped finds the packs of some slots whose stripes the node has, with or without a certificate. A damaged stripe may still serve most rows.
// all is false if the archive may not be listed.
func (c *Core) Striped(slots spans.Set[wire.Slot], done func(_ []wire.Pack, all bool, _ error)) {
	var found []wire.Pack
	var all bool
	var err error
	c.cfg.Work(func() { found, all, err = c.shelf.list(slots) }, func() {
		for _, p := range found {
			c.noteLoose(p)
		}
		done(found, all, err)
	})
}

// request completes the answers to one AskShards.
type request struct {
	ask     *wire.AskShards
	search  bool
	answers []wire.ShardAnswer
	left    []int // the sections yet to be looked for
	found   map[int]*pack.Section
	failed  failedParts
	bytes   int
}

// Complete fills in this node's shards for the answers that have none, where a pack has the section. It calls done at once if no pack can.
// Only a search for lost batches is told wire.StorageUnreadable. Others hear that the node is busy, and try again.
func (c *Core) Complete(from wire.NodeID, ask *wire.AskShards, search bool, answers []wire.ShardAnswer, done func()) {
	r, names := &c.reads, ask.Sections
	q := &request{ask: ask, search: search, answers: answers, found: map[int]*pack.Section{}, failed: failedParts{}}
	for i := range answers {
		if len(answers[i].Shards) == 0 && (len(c.looseOf(names[i].Slot)) > 0 || c.catalog.has(names[i].Slot)) {
			q.left = append(q.left, i)
		}
	}
	if len(q.left) == 0 || r.requests >= maxRequests || r.bySender[from] >= maxRequestsPerSender {
		q.shed()
		done()
		return
	}
	r.requests++
	r.bySender[from]++
	running := lookupsAtOnce
	for range lookupsAtOnce {
		c.lookUp(q, func() {
			if running--; running > 0 {
				return
			}
			q.shed()
			c.cfg.Work(func() { q.code(c.position) }, func() {
				if r.requests, r.bySender[from] = r.requests-1, r.bySender[from]-1; r.bySender[from] == 0 {
					delete(r.bySender, from)
				}
				c.metrics.sections.Add(float64(len(q.found)))
				done()
			})
		})
	}
}

func (q *request) shed() {
	for _, i := range q.left {
		q.answers[i].Cause = wire.StorageBusy
	}
}

// fail notes that one of a section's packs could not be read. The section stays busy if any other may yet give it.
func (q *request) fail(i int, short *shortfall) {
	a := &q.answers[i]
	if !q.search || short == nil || a.Cause == wire.StorageBusy {
		*a = wire.ShardAnswer{Cause: wire.StorageBusy}
		return
	}
	a.Cause = wire.StorageUnreadable
	for _, stripe := range short.unheard {
		if !slices.ContainsFunc(a.Shards, func(s wire.IndexedShard) bool { return s.Index == stripe }) {
			a.Shards = append(a.Shards, wire.IndexedShard{Index: stripe})
		}
	}
}

// lookUp finds one section of a request after another.
func (c *Core) lookUp(q *request, done func()) {
	if len(q.left) == 0 || q.bytes >= requestBytes {
		done()
		return
	}
	i := q.left[0]
	q.left = q.left[1:]
	var try func(packs []wire.Pack)
	try = func(packs []wire.Pack) {
		if len(packs) == 0 {
			c.lookUp(q, done)
			return
		}
		c.section(&packs[0], q.ask.Sections[i], q.failed, func(s *pack.Section, read bool, short *shortfall) {
			if s != nil && !s.Absent() {
				q.found[i], q.bytes, packs = s, q.bytes+len(s.Data), packs[:1]
			} else if !read {
				q.fail(i, short)
			}
			try(packs[1:])
		})
	}
	loose := c.looseOf(q.ask.Sections[i].Slot)
	if !c.catalog.has(q.ask.Sections[i].Slot) {
		try(loose)
		return
	}
	c.find(q.ask.Sections[i].Slot, func(ordered *wire.Pack) {
		if ordered == nil {
			q.answers[i].Cause = wire.StorageBusy
			try(loose)
		} else {
			try(slices.Insert(slices.DeleteFunc(loose, func(p wire.Pack) bool { return p == *ordered }), 0, *ordered))
		}
	})
}

// code belongs in a Work. The asker checks the shards against the log, like any others.
func (q *request) code(position uint8) {
	for i, s := range q.found {
		if len(s.Data) == 0 {
			q.answers[i] = wire.ShardAnswer{Cause: wire.StoragePacked, Shards: s.Invalid}
		} else {
			section := dispersal.Section{Chain: q.ask.Sections[i].Chain, Data: bytes.Clone(s.Data)}
			stores := dispersal.Seal(&wire.BatchHeader{Coding: s.Coding}, []dispersal.Section{section})
			var shards []wire.IndexedShard
			if q.ask.Enough || position >= s.Coding.Shards { // a seat that was added since has no shard of its own
				for index := range s.Coding.Needed {
					shards = append(shards, wire.IndexedShard{Index: index, Shard: stores[index].Shards[0]})
				}
			} else {
				shards, _ = dispersal.AppendOwn(nil, &stores[position], 0, position) // which it has just made
			}
			q.answers[i] = wire.ShardAnswer{Cause: wire.StoragePacked, Shards: shards}
		}
	}
}

// section finds one by the place that the pack's own block gives its batch. So a pack of a lost log gives no other batch's section.
// done gets nil if the pack has none, or could not be read.
func (c *Core) section(p *wire.Pack, name wire.SectionName, failed failedParts, done func(_ *pack.Section, read bool, _ *shortfall)) {
	c.loadAt(p, pack.Blocks, wire.Place{Slot: name.Slot}, failed, func(blocks *part, short *shortfall) {
		if blocks == nil {
			done(nil, false, short)
		} else if place, ordered := blocks.places[name.Batch]; !ordered || name.Chain == pack.Blocks {
			done(nil, true, nil)
		} else {
			c.loadAt(p, name.Chain, place, failed, func(sections *part, short *shortfall) {
				if sections == nil {
					done(nil, false, short)
				} else {
					done(sections.sections[place], true, nil)
				}
			})
		}
	})
}

// decode belongs in a Work. The frame is nil for the index.
func (t *part) decode(p *wire.Pack, f *pack.Frame, stored []byte) (err error) {
	switch {
	case f == nil:
		t.index, err = pack.DecodeIndex(p, stored)
		t.bytes = 10 * len(stored)
	case f.Chain == pack.Blocks:
		t.places, t.packs = map[sig.Hash]wire.Place{}, map[wire.Slot][]wire.OrderedPack{}
		err = f.Blocks(stored, func(b *wire.FinalBlock) {
			if packs := b.Block.Body.Packs; len(packs) > 0 {
				t.packs[b.Block.Header.Slot] = packs
			}
			for i := range b.Block.Body.Batches {
				t.places[b.Block.Body.Batches[i].Header.Root()] = wire.Place{Slot: b.Block.Header.Slot, Batch: uint16(i)}
			}
		})
		t.bytes = 100 * len(t.places)
	default:
		t.sections = map[wire.Place]*pack.Section{}
		err = f.Sections(stored, func(s *pack.Section) { t.sections[s.Place] = s })
		t.bytes = int(f.Plain) + 200*len(t.sections)
	}
	return err
}
