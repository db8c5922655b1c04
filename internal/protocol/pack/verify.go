package pack

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Verify is what a node does before it vouches for a pack. It passes only if the stripes are a codeword whose body has the log's
// blocks and the group's sections, each once and where the index says, and no other record. It fails with ErrUnsound or
// ErrTooFewStripes.
//
// lastBlock is the hash that the node's own log has in the pack's last slot, from which every other block and section follows.
// n must have learnt the registry up to there.
//
// It reads the body twice, so the source should be a local copy. It holds one frame, the index, and two digests for each chain.
func (s *Stripes) Verify(n *wire.Network, lastBlock sig.Hash) error {
	if s.pack.LastBlock != lastBlock {
		return fmt.Errorf("%w: it is of another log", ErrUnsound)
	}
	if _, err := s.Repair(func(Address, []byte) error { return nil }); err != nil {
		return err
	}
	index, err := s.ReadIndex()
	if err != nil {
		return err
	}
	v := verifier{
		network: n, reader: NewReader(s, index), pack: &s.pack,
		codings: map[wire.Coding]bool{}, givenUp: map[wire.Place]bool{}, ordered: tally{}, found: tally{},
	}
	if err := v.checkBlocks(); err != nil {
		return err
	} else if err := v.checkLength(); err != nil {
		return err
	}
	return v.checkSections()
}

// tally has a running digest of each chain's sections, so that two long lists can be compared without being held.
type tally map[wire.ChainID]sig.Hash

func (t tally) add(chain wire.ChainID, ref Ref) {
	before := t[chain]
	t[chain] = sig.Digest("harborline/pack-tally/1", &before, &ref)
}

type verifier struct {
	network        *wire.Network
	reader         *Reader
	pack           *wire.Pack
	last           *wire.BlockHeader
	codings        map[wire.Coding]bool // that the blocks name
	givenUp        map[wire.Place]bool
	ordered, found tally  // by the blocks, and by the chains' streams
	room           uint64 // the most that the ordered sections' records can take
}

func (v *verifier) checkBlocks() error {
	var fault error
	err := v.reader.Blocks(0, func(block *wire.FinalBlock) bool {
		if err := v.checkBlock(block); err != nil {
			fault = fmt.Errorf("%w: the block of slot %d: %w", ErrUnsound, block.Block.Header.Slot, err)
		}
		return fault == nil
	})
	if err := cmp.Or(err, fault); err != nil {
		return err
	}
	if v.last == nil || v.last.Slot != v.pack.Last || v.last.Hash() != v.pack.LastBlock {
		return fmt.Errorf("%w: its blocks do not end with the log's block of slot %d", ErrUnsound, v.pack.Last)
	}
	return nil
}

func (v *verifier) checkBlock(block *wire.FinalBlock) error {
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

// checkLength comes before any section is decompressed, since a small pack could otherwise keep a voucher busy for hours.
func (v *verifier) checkLength() error {
	var plain uint64
	for _, f := range v.reader.index.frames {
		if f.Chain != Blocks {
			plain += uint64(f.Plain)
		}
	}
	if plain > v.room {
		return fmt.Errorf("%w: its sections take %d bytes, and those that its blocks order at most %d", ErrUnsound, plain, v.room)
	}
	return nil
}

// checkSections goes through the frames in the body's order, which is also each stream's.
func (v *verifier) checkSections() error {
	for _, f := range v.reader.index.frames {
		if f.Chain == Blocks {
			continue
		}
		plain, err := v.reader.records(f)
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
		if err := cmp.Or(err, fault); err != nil {
			return err
		}
	}
	if !maps.Equal(v.ordered, v.found) {
		return fmt.Errorf("%w: its sections are not those that its blocks order", ErrUnsound)
	}
	return nil
}

func (v *verifier) checkSection(chain wire.ChainID, s *Section) error {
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
