package pack

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

var errOtherSections = fmt.Errorf("%w: its sections are not those that its blocks order", ErrUnsound)

// Verifier is what a node runs before it vouches for a pack. Finish passes only if the stripes are a codeword whose body has the log's
// blocks and the group's sections, each once and where the index says, and no other record. Its methods fail with ErrUnsound, and it
// is then of no more use.
//
// It first wants the index and the frames of blocks, and then takes every row once. All must come from chunks that have passed
// CheckChunk. It holds one frame, the index, and two digests for each chain.
type Verifier struct {
	network *wire.Network
	pack    wire.Pack
	copier  *Copier
	index   []byte  // nil until it has come
	blocks  []Frame // that are still wanted
	frames  []Frame // that the rows have yet to give

	stored []byte // of the first of those
	checker

	last           *wire.BlockHeader
	codings        map[wire.Coding]bool // that the blocks name
	givenUp        map[wire.Place]bool
	ordered, found tally  // by the blocks, and by the chains' streams
	room           uint64 // the most that the ordered sections' records can take
	sections       int    // their number
}

// NewVerifier takes the hash that the node's own log has in the pack's last slot, from which every other block and section follows.
// n must have learnt the registry up to there.
func NewVerifier(n *wire.Network, p wire.Pack, lastBlock sig.Hash) (*Verifier, error) {
	if err := p.Check(); err != nil {
		return nil, err
	} else if p.LastBlock != lastBlock {
		return nil, fmt.Errorf("%w: it is of another log", ErrUnsound)
	}
	copier, err := NewCopier(p, func(Address, []byte) error { return nil })
	return &Verifier{
		network: n, pack: p, copier: copier, codings: map[wire.Coding]bool{}, givenUp: map[wire.Place]bool{}, ordered: tally{}, found: tally{},
	}, err
}

// Wanted returns the next part of the body that must come before the rows, if there is one.
func (v *Verifier) Wanted() (_ Extent, wanted bool) {
	if v.index == nil {
		return IndexExtent(&v.pack), true
	} else if len(v.blocks) > 0 {
		return v.blocks[0].Extent(), true
	}
	return Extent{}, false
}

// AddWanted takes its bytes, and may keep them.
func (v *Verifier) AddWanted(stored []byte) (err error) {
	if v.index != nil {
		err, v.blocks = v.checkBlocks(v.blocks[0], stored), v.blocks[1:]
	} else {
		v.index = stored
		v.blocks, err = BlockFrames(&v.pack, stored)
	}
	switch {
	case err != nil || len(v.blocks) > 0:
		return err
	case v.last == nil || v.last.Slot != v.pack.Last || v.last.Hash() != v.pack.LastBlock:
		return fmt.Errorf("%w: its blocks do not end with the log's block of slot %d", ErrUnsound, v.pack.Last)
	}
	return v.takeFrames()
}

// AddRow takes the data chunks of the next row, once nothing is Wanted.
func (v *Verifier) AddRow(data []Checked) error {
	for _, chunk := range data {
		for rest := chunk.Data; len(rest) > 0 && len(v.frames) > 0; {
			f := v.frames[0]
			taken := min(len(rest), int(f.Stored)-len(v.stored))
			if v.stored, rest = append(v.stored, rest[:taken]...), rest[taken:]; len(v.stored) < int(f.Stored) {
				break
			} else if err := v.checkSections(f); err != nil {
				return err
			}
			v.frames, v.stored = v.frames[1:], v.stored[:0]
		}
	}
	return v.copier.AddRow(data)
}

// Finish follows the last row.
func (v *Verifier) Finish() error {
	if _, err := v.copier.Finish(); err != nil {
		return err
	} else if _, wanted := v.Wanted(); wanted || !maps.Equal(v.ordered, v.found) {
		return errOtherSections
	}
	return nil
}

// tally has a running digest of each chain's sections, so that two long lists can be compared without being held.
type tally map[wire.ChainID]sig.Hash

func (t tally) add(chain wire.ChainID, ref Ref) {
	before := t[chain]
	t[chain] = sig.Digest("harborline/pack-tally/1", &before, &ref)
}

func (v *Verifier) checkBlocks(f Frame, stored []byte) error {
	plain, err := v.expandForGood(f, stored)
	if err != nil {
		return err
	}
	var fault error
	err = eachRecord(f, plain, func(b *blockRecord) bool {
		if err := v.checkBlock(&b.FinalBlock); err != nil {
			fault = fmt.Errorf("%w: the block of slot %d: %w", ErrUnsound, b.Block.Header.Slot, err)
		}
		return fault == nil
	})
	return cmp.Or(err, fault)
}

func (v *Verifier) checkBlock(block *wire.FinalBlock) error {
	header := &block.Block.Header
	switch {
	case v.last == nil && header.Slot != v.pack.First:
		return errors.New("the pack does not begin there")
	case v.last != nil && header.Parent != v.last.Hash():
		return errors.New("it does not follow the block before")
	}
	if err := block.Verify(v.network); err != nil {
		return err
	}
	for _, ref := range Refs(&block.Block, v.pack.Coding.Group) {
		v.codings[ref.Coding] = true
		v.ordered.add(ref.Chain, ref)
		v.sections++
		v.room += uint64(ref.Length) + (1+uint64(ref.Coding.Needed))*recordSlack
	}
	for i := range block.Block.Body.Batches {
		if v.network.GivenUp(header.Slot, v.pack.Coding.Group, block.Block.Body.Batches[i].Header.Root()) != 0 {
			v.givenUp[wire.Place{Slot: header.Slot, Batch: uint16(i)}] = true
		}
	}
	v.last = header
	return nil
}

// recordSlack is more than a record adds to a section, and than a shard of an invalid one adds to its share with its proof.
const recordSlack = 320

// takeFrames holds the frames of sections to what the blocks order, in number and in length, before it keeps or decompresses any. A small
// pack could otherwise fill a voucher's memory, or keep it busy for hours.
func (v *Verifier) takeFrames() error {
	return eachFrame(&v.pack, v.index, func(f Frame) error {
		if f.Chain != Blocks {
			if uint64(f.Plain) > v.room {
				return fmt.Errorf("%w: its sections take more bytes than those that its blocks order do at most", ErrUnsound)
			} else if v.sections == 0 {
				return errOtherSections
			}
			v.sections, v.room = v.sections-1, v.room-uint64(f.Plain)
		}
		v.frames = append(v.frames, f)
		return nil
	})
}

// checkSections gets the frames in the body's order, which is also each stream's.
func (v *Verifier) checkSections(f Frame) error {
	if f.Chain == Blocks {
		return nil
	}
	plain, err := v.expandForGood(f, v.stored)
	if err != nil {
		return err
	}
	var fault error
	err = eachRecord(f, plain, func(s *Section) bool {
		if err := v.checkSection(f.Chain, s); err != nil {
			fault = fmt.Errorf("%w: a section of chain %d in slot %d: %w", ErrUnsound, f.Chain, s.Place.Slot, err)
		}
		return fault == nil
	})
	return cmp.Or(err, fault)
}

func (v *Verifier) checkSection(chain wire.ChainID, s *Section) error {
	if !v.codings[s.Coding] {
		return errors.New("no block has its coding")
	} else if s.Absent() && !v.givenUp[s.Place] {
		return errors.New("it is absent, but was not given up")
	}
	ref, err := s.ref(chain)
	if err == nil {
		v.found.add(chain, ref)
	}
	return err
}
