package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/wire"
)

// passClockSlack is how far behind a submission's start an honest gateway's clock is taken to be at most.
const passClockSlack = time.Minute

// SectionCount is what one chain's section of a batch holds.
type SectionCount struct {
	Chain ChainID
	// Legs counts every entry, also a copy or one that never ran, since each has been stored.
	Legs int
	// Unsponsored counts those that an honest gateway refuses: for want of a valid pass, or for their size.
	Unsponsored int
}

// CountBatch has these chains' sections of a batch in a verified overview rebuilt from storage, and counts their legs.
func (c *Client) CountBatch(ctx context.Context, o *Overview, batch int, chains []ChainID) (counts []SectionCount, _ error) {
	if err := checkWhole(c.network); err != nil {
		return nil, err
	}
	valid, err := c.provenSections(ctx, o, batch, chains)
	header := &o.Slice.Batches[batch].Header
	sealed := header.LastSlot - min(header.LastSlot, c.network.Params.BatchLife)
	for _, id := range slices.Sorted(maps.Keys(valid)) {
		count, signed := SectionCount{Chain: id}, map[wire.SignedDigest]bool{}
		for _, e := range wire.Entries(valid[id]) {
			count.Legs++
			// The gateway may have taken the leg just before a change of the chain's sponsors.
			if !c.sponsored(&e, id, o.Header.Slot, signed) && !c.sponsored(&e, id, sealed, signed) {
				count.Unsponsored++
			}
		}
		counts = append(counts, count)
	}
	return counts, err
}

// sponsored reports whether a chain's options in a slot allow an entry. signed has the passes that have been verified.
func (c *Client) sponsored(e *wire.Entry, id ChainID, slot Slot, signed map[wire.SignedDigest]bool) bool {
	chain, p := c.network.ChainAt(id, slot), e.Leg.Pass
	if pass.Check(chain, &e.Leg, len(codec.Encode(e)), e.Header.ValidFrom(c.network.Params).Add(-passClockSlack)) != nil {
		return false
	} else if !pass.Needed(chain, &e.Leg) {
		return true
	}
	holds := func(network Hash) bool {
		s := wire.SignedDigest{Key: p.Sponsor, Digest: p.DigestFor(network, id, e.Leg.Signer), Signature: p.Signature}
		signed[s] = signed[s] || s.Key.Verify(s.Digest, s.Signature)
		return signed[s]
	}
	// The two ids differ only in a drill, whose log begins with the real one.
	return (e.Header.Network == c.network.ID && holds(c.network.ID)) || holds(c.network.SigningID())
}
