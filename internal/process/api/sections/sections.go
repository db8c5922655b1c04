// Package sections puts submissions together from the sections of a batch. It counts only well-formed entries, as
// executors do, so a garbled copy cannot stand in for the real one.
package sections

import (
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// Sections are those of one batch, by chain.
type Sections map[wire.ChainID][]byte

// Under returns what counts of the sections in a slot with these rules.
func (s Sections) Under(rules wire.Rules) Sections {
	cut := Sections{}
	for chain, data := range s {
		for _, entry := range wire.EntriesUnder(rules, data) {
			cut[chain] = codec.Append(cut[chain], &entry)
		}
	}
	return cut
}

// In returns the entries that can take a place in a block: those that its rules can read, that are valid at its time,
// and whose chains it has. The network must have the block's registry.
func (s Sections) In(n *wire.Network, block *wire.BlockHeader) Sections {
	kept, chains := Sections{}, n.ChainCountAt(block.Slot)
	for chain, data := range s {
		for _, entry := range wire.EntriesUnder(n.SharedRulesAt(block.Slot), data) {
			if entry.Header.Live(block.Time, n.Params) && int(entry.Header.LastChain()) <= chains {
				kept[chain] = codec.Append(kept[chain], &entry)
			}
		}
	}
	return kept
}

// Found is a submission of which at least one leg was found.
type Found struct {
	wire.Submission
	ID      wire.ID
	Missing []wire.ChainID // the chains whose legs were not
}

// Find looks for one id, and returns nil if it has no leg here.
func (s Sections) Find(n *wire.Network, id wire.ID) *Found {
	if found := s.assemble(n, func(other wire.ID) bool { return other == id }); len(found) > 0 {
		return found[0]
	}
	return nil
}

// All returns each id once, in the order of the chains and their entries.
func (s Sections) All(n *wire.Network) []*Found {
	return s.assemble(n, func(wire.ID) bool { return true })
}

type candidate struct {
	wire.Entry
	id    wire.ID
	chain wire.ChainID
}

func (s Sections) assemble(n *wire.Network, wanted func(wire.ID) bool) (all []*Found) {
	var candidates []candidate
	var signatures wire.Signatures
	for _, chain := range slices.Sorted(maps.Keys(s)) {
		for _, entry := range wire.Entries(s[chain]) {
			if id := entry.Header.ID(); wanted(id) && entry.Check(n, chain) == nil {
				candidates = append(candidates, candidate{entry, id, chain})
				signatures.Add(&entry.Header, id, &entry.Leg)
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	byID := map[wire.ID]*Found{}
	for i, valid := range signatures.Verify() {
		c := &candidates[i]
		if !valid {
			continue
		}
		found := byID[c.id]
		if found == nil {
			found = &Found{ID: c.id, Missing: c.Header.Chains()}
			found.Header, found.Legs = c.Header, make([]wire.Leg, len(c.Header.Legs))
			byID[c.id], all = found, append(all, found)
		}
		if at := slices.Index(found.Missing, c.chain); at >= 0 {
			found.Missing, found.Legs[c.Header.LegOn(c.chain)] = slices.Delete(found.Missing, at, at+1), c.Leg
		}
	}
	return all
}
