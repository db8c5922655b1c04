// Package mend gives a block back the headers of its withdrawals, which release 0.6.0 could spoil as it wrote a new era's journal.
//
// All else in such a block is sound, and each header is also in storage: in the withdrawing chain's section of the batch that the
// withdrawal names. But that may have several bundles, so the block's digest has to choose among them. Nothing else is trusted.
package mend

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxHashedBytes ends a search after a minute or so.
var maxHashedBytes = 32 << 30

// Source names the section that has a withdrawal's header.
type Source struct {
	wire.Place
	Chain wire.ChainID
}

// Sources lists those of a block, each once.
func Sources(block *wire.Block) (all []Source) {
	for _, r := range block.Body.Reports {
		for _, w := range r.Withdrawals {
			if s := (Source{w.Place, r.Chain}); !slices.Contains(all, s) {
				all = append(all, s)
			}
		}
	}
	return all
}

// gap is a withdrawal, with the headers that it may have had, in their section's order.
type gap struct {
	*wire.Withdrawal
	choices [][]byte
	// follows says that the last gap has the same choices. A chain withdraws in the order of its section.
	follows bool
}

// Block returns the sound form of a block, or nil if it finds none. The slots run from the first that a source names up to the block's
// parent. They only shorten the search.
func Block(spoilt *wire.Block, sections map[Source][]byte, slots []*wire.Block) *wire.Block {
	encoded, block := codec.Encode(spoilt), new(wire.Block)
	if codec.Decode(encoded, block) != nil {
		return nil
	}
	var gaps []gap
	voted := votesIn(slots)
	for _, r := range block.Body.Reports {
		for i := range r.Withdrawals {
			g := gap{Withdrawal: &r.Withdrawals[i], follows: i > 0 && r.Withdrawals[i].Place == r.Withdrawals[i-1].Place}
			if g.follows {
				g.choices = gaps[len(gaps)-1].choices
			} else {
				g.choices = voted.awaited(sections[Source{g.Place, r.Chain}], g.Place, &r)
			}
			gaps = append(gaps, g)
		}
	}
	if s := (search{block, maxHashedBytes / len(encoded)}); !s.fill(gaps, 0) {
		return nil
	}
	return block
}

type vote struct {
	id    wire.ID
	place wire.Place
	chain wire.ChainID
}

// votes has the slot that admitted each.
type votes map[vote]wire.Slot

func votesIn(slots []*wire.Block) votes {
	all := votes{}
	for _, block := range slices.Backward(slots) {
		for _, r := range block.Body.Reports {
			for _, v := range r.Verdicts {
				all[vote{v.ID, v.Place, r.Chain}] = block.Header.Slot
			}
		}
	}
	return all
}

// awaited returns the headers of a section's bundles that lacked a verdict of another leg which does not decide, as a report was made.
func (v votes) awaited(section []byte, place wire.Place, r *wire.Report) (headers [][]byte) {
	for _, entry := range wire.Entries(section) {
		id := entry.Header.ID()
		if slices.ContainsFunc(entry.Header.Chains(), func(chain wire.ChainID) bool {
			admitted, has := v[vote{id, place, chain}]
			return chain != r.Chain && chain != entry.Header.Decider && (!has || admitted > r.Slot)
		}) {
			headers = append(headers, codec.Encode(&entry.Header))
		}
	}
	return headers
}

type search struct {
	block *wire.Block
	tries int // that are left
}

// fill tries all ways to fill some gaps. next is the choice after that of the gap before them.
func (s *search) fill(gaps []gap, next int) bool {
	if len(gaps) == 0 {
		return s.block.Body.Digest() == s.block.Header.Body
	}
	g := gaps[0]
	if !g.follows {
		next = 0
	}
	for end := len(g.choices) - following(gaps[1:]); next < end && s.tries > 0; next++ {
		if len(g.choices[next]) == len(g.Header) {
			if g.Header, s.tries = g.choices[next], s.tries-1; s.fill(gaps[1:], next+1) {
				return true
			}
		}
	}
	return false
}

// following counts the gaps that need later choices of the same list.
func following(gaps []gap) (count int) {
	for count < len(gaps) && gaps[count].follows {
		count++
	}
	return count
}
