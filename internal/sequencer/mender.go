package sequencer

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
	"harborline.example/harborline/internal/sequencer/mend"
)

// mender gets back the spoilt blocks of a journal that release 0.6.0 wrote (package mend). No peer may have a sound copy. It takes one
// at a time, once the log has come to it, since it needs the slots before.
type mender struct {
	store   *store
	engine  *consensus.Engine
	spoilt  []*wire.Block
	fetcher *retrieval.Fetcher // nil until it is needed
	wants   []*retrieval.Want  // for the block that is being mended
	mending *wire.Block        // or nil
}

// restore stands in for the engine's.
func (m *mender) restore(r *consensus.Record) {
	if m.engine.Restore(r); r == nil {
		return
	}
	for i := range r.Blocks {
		if block := &r.Blocks[i]; len(mend.Sources(block)) > 0 && block.Body.Digest() != block.Header.Body {
			m.spoilt = append(m.spoilt, block)
		}
	}
}

func (m *mender) receive(from wire.NodeID, shards *wire.Shards) {
	if m.fetcher != nil {
		m.fetcher.Receive(from, shards)
	}
}

func (m *mender) tick() {
	final := m.engine.Final()
	if m.mending != nil && m.mending.Header.Slot <= final.Slot { // a peer had it
		for _, want := range m.wants {
			want.Cancel()
		}
		m.mending, m.wants = nil, nil
	}
	m.spoilt = slices.DeleteFunc(m.spoilt, func(b *wire.Block) bool { return b.Header.Slot <= final.Slot })
	at := slices.IndexFunc(m.spoilt, func(b *wire.Block) bool { return b.Header.Slot == final.Slot+1 })
	if at >= 0 && m.mending == nil {
		m.mending = m.spoilt[at]
		first := slices.MinFunc(mend.Sources(m.mending), func(a, b mend.Source) int { return cmp.Compare(a.Slot, b.Slot) })
		m.read(m.mending, max(first.Slot, 1), nil)
	}
}

// read adds to some slots those from one up to the block's parent. If it cannot, the next tick begins again.
func (m *mender) read(block *wire.Block, from wire.Slot, slots []*wire.Block) {
	if from >= block.Header.Slot {
		m.fetch(block, slots)
		return
	}
	m.store.with(m.store.cfg.Self, from, func(p *page) {
		switch {
		case m.mending != block:
		case p == nil:
			m.mending = nil
		default:
			for _, entry := range p.from(from) {
				slots = append(slots, &entry.Block)
			}
			m.read(block, p.state.Slot+1, slots)
		}
	})
}

func (m *mender) fetch(block *wire.Block, slots []*wire.Block) {
	if m.wants = nil; m.fetcher == nil {
		m.fetcher = retrieval.NewFetcher(m.store.cfg)
	}
	sections := map[mend.Source][]byte{}
	for _, source := range mend.Sources(block) {
		if batch, ref, found := sectionAt(slots, source); found {
			m.wants = append(m.wants, m.fetcher.Fetch(batch, ref, func(section []byte) {
				if sections[source] = section; len(sections) == len(m.wants) {
					m.search(block, sections, slots)
				}
			}))
		}
	}
	if len(m.wants) == 0 {
		m.search(block, sections, slots)
	}
}

func sectionAt(slots []*wire.Block, s mend.Source) (_ retrieval.Batch, _ wire.SectionRef, found bool) {
	at := slices.IndexFunc(slots, func(b *wire.Block) bool { return b.Header.Slot == s.Slot })
	if at >= 0 && int(s.Batch) < len(slots[at].Body.Batches) {
		h := &slots[at].Body.Batches[s.Batch].Header
		for _, ref := range h.Sections {
			if ref.Chain == s.Chain {
				return retrieval.Batch{Slot: s.Slot, Root: h.Root(), Coding: h.Coding}, ref, true
			}
		}
	}
	return retrieval.Batch{}, wire.SectionRef{}, false
}

// search is made once for a block, which stays in mending until the log has passed it.
func (m *mender) search(block *wire.Block, sections map[mend.Source][]byte, slots []*wire.Block) {
	cfg := m.store.cfg
	var sound *wire.Block
	cfg.LongWork(func() { sound = mend.Block(block, sections, slots) }, func() {
		if sound == nil {
			cfg.Log.Error("a block that release 0.6.0 spoilt cannot be mended; unless a peer has it, run harborline recover", "slot", block.Header.Slot)
			return
		}
		cfg.Log.Info("mended a block that release 0.6.0 had spoilt", "slot", block.Header.Slot)
		m.engine.Supply(sound)
	})
}
