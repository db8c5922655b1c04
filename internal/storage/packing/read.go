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
		c.cfg.Work(func() { found, err = c.shelf.list(wanted) }, func() {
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

// Striped finds the packs of some slots whose stripes the node has, with or without a certificate, unless it knows them to be damaged.
func (c *Core) Striped(slots spans.Set[wire.Slot], done func([]wire.Pack, error)) {
	var found []wire.Pack
	var err error
	c.cfg.Work(func() { found, err = c.shelf.list(slots) }, func() {
		for _, p := range found {
			c.noteLoose(p)
		}
		done(slices.DeleteFunc(found, func(p wire.Pack) bool { return c.held.lost.Has(p.First) }), err)
	})
}

// request completes the answers to one AskShards.
type request struct {
	names   []wire.SectionName
	answers []wire.ShardAnswer
	left    []int // the sections yet to be looked for
	found   map[int]*pack.Section
	bytes   int
}

// Complete fills in this node's shards for the answers that have none, where a pack has the section. It calls done at once if no pack can.
func (c *Core) Complete(from wire.NodeID, names []wire.SectionName, answers []wire.ShardAnswer, done func()) {
	r, q := &c.reads, &request{names: names, answers: answers, found: map[int]*pack.Section{}}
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
		c.section(&packs[0], q.names[i], func(s *pack.Section, read bool) {
			if s != nil && !s.Absent() {
				q.found[i], q.bytes, packs = s, q.bytes+len(s.Data), packs[:1]
			} else if !read {
				q.answers[i].Cause = wire.StorageBusy
			}
			try(packs[1:])
		})
	}
	loose := c.looseOf(q.names[i].Slot)
	if !c.catalog.has(q.names[i].Slot) {
		try(loose)
		return
	}
	c.find(q.names[i].Slot, func(ordered *wire.Pack) {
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
			q.answers[i] = wire.ShardAnswer{Shards: s.Invalid}
		} else if position < s.Coding.Shards {
			stores := dispersal.Seal(&wire.BatchHeader{Coding: s.Coding}, []dispersal.Section{{Chain: q.names[i].Chain, Data: bytes.Clone(s.Data)}})
			shards, _ := dispersal.AppendOwn(nil, &stores[position], 0, position) // which it has just made
			q.answers[i] = wire.ShardAnswer{Shards: shards}
		}
	}
}

// section finds one by the place that the pack's own block gives its batch. So a pack of a lost log gives no other batch's section.
// done gets nil if the pack has none, or could not be read.
func (c *Core) section(p *wire.Pack, name wire.SectionName, done func(_ *pack.Section, read bool)) {
	c.load(p, nil, func(index *part) {
		frame := func(chain wire.ChainID, place wire.Place, use func(*part)) {
			if frames := index.index.From(chain, place); len(frames) == 0 {
				done(nil, true)
			} else {
				c.load(p, &frames[0], func(loaded *part) {
					if loaded == nil {
						done(nil, false)
					} else {
						use(loaded)
					}
				})
			}
		}
		if index == nil {
			done(nil, false)
			return
		}
		frame(pack.Blocks, wire.Place{Slot: name.Slot}, func(blocks *part) {
			if place, ordered := blocks.places[name.Batch]; !ordered || name.Chain == pack.Blocks {
				done(nil, true)
			} else {
				frame(name.Chain, place, func(sections *part) { done(sections.sections[place], true) })
			}
		})
	})
}

// decode belongs in a Work. The frame is nil for the index.
func (t *part) decode(p *wire.Pack, f *pack.Frame, stored []byte) (err error) {
	switch {
	case f == nil:
		t.index, err = pack.DecodeIndex(p, stored)
		t.bytes = 10 * len(stored)
	case f.Chain == pack.Blocks:
		t.places = map[sig.Hash]wire.Place{}
		err = f.Blocks(stored, func(b *wire.FinalBlock) {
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
