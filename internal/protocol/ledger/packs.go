package ledger

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrPack is a block's fault.
var ErrPack = errors.New("the slot cannot order the pack")

// Packed is how far a storage group's history is in ordered packs. Both slots are zero before its first.
type Packed struct {
	Through wire.Slot // the last of its newest pack
	At      wire.Slot // that ordered that pack
}

// Packed returns that of a group.
func (s *State) Packed(group uint8) Packed {
	if int(group) >= len(s.packs) {
		return Packed{}
	}
	return s.packs[group]
}

// AddPack orders a group's next pack, at most one in a block. Its receipts must have passed pack.CheckReceipts under the registry
// in force.
func (d *Draft) AddPack(cert *wire.PackCertificate) error {
	s, group := d.next, cert.Pack.Coding.Group
	before := s.Packed(group)
	switch err := pack.CheckPlace(cert, before.Through, s.Slot); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrPack, err)
	case !d.n.Rules().Since6():
		return fmt.Errorf("%w: its rules have none", ErrPack)
	case before.At == s.Slot || len(d.body.Packs) == wire.MaxBlockPacks:
		return ErrFull
	}
	s.packs = slices.Concat(s.packs, make([]Packed, max(int(group)+1-len(s.packs), 0))) // the parent shares the old array
	s.packs[group] = Packed{Through: cert.Pack.Last, At: s.Slot}
	d.body.Packs = append(d.body.Packs, wire.OrderedPack{PackCertificate: *cert, Prev: before.At})
	return nil
}

// checkPacks adds those of a body. A wrong Prev shows in the body's digest.
func (d *Draft) checkPacks(packs []wire.OrderedPack) error {
	for i := range packs {
		cert := &packs[i].PackCertificate
		if err := pack.CheckReceipts(d.n, cert); err != nil {
			return fmt.Errorf("pack %d: %w: %w", i, ErrPack, err)
		} else if err := d.AddPack(cert); err != nil {
			return fmt.Errorf("pack %d: %w", i, err)
		}
	}
	return nil
}

func (s *State) codePacks(c *codec.Coder) {
	codec.Each(c, &s.packs, wire.MaxMembers, func(c *codec.Coder, p *Packed) {
		codec.Uint(c, &p.Through)
		codec.Uint(c, &p.At)
	})
	if len(s.packs) == 0 && s.topics.version() < stateVersion {
		c.Fail("the state has a needless version")
	}
}
