package pool

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// The pool keeps the certificate of a batch that was ordered on a hint, until a later block has listed its signers.

// maxUnlisted is some seconds' worth.
const maxUnlisted = wire.MaxBlockBatches

type unlisted struct {
	*pendingBatch // a copy, which takes no room of its gateway's
	slot          wire.Slot
	// offeredIn is the slot of the last proposal that was seen to list it. It is not listed again while that may become final.
	offeredIn wire.Slot
}

// Ordered takes each final block, ahead of Advance.
func (p *Pool) Ordered(block *wire.Block) {
	slot := block.Header.Slot
	p.unlisted = slices.DeleteFunc(p.unlisted, func(u *unlisted) bool {
		return u.dropped || u.slot+p.n.Params.BatchLife <= slot ||
			slices.ContainsFunc(block.Body.SignerLists, func(l wire.SignerList) bool { return l.Root == u.root })
	})
	for i := range block.Body.Batches {
		batch := &block.Body.Batches[i]
		if b := p.batchAt(&batch.Header); len(batch.Signers) == 0 && b != nil && b.certified() && len(p.unlisted) < maxUnlisted &&
			b.root == batch.Header.Root() {
			kept := &pendingBatch{Certificate: b.Certificate, root: b.root, signers: b.signers, valid: b.valid, vouched: b.vouched, deferred: !b.valid}
			p.unlisted = append(p.unlisted, &unlisted{pendingBatch: kept, slot: slot})
		}
	}
}

// queueUnlisted has the signatures checked that a coming block of this node could list. No block waits for that.
func (p *Pool) queueUnlisted() {
	for _, u := range p.unlisted {
		if u.deferred && u.offeredIn <= p.final.Slot && u.Header.StorageEpoch == p.n.StorageEpoch() {
			u.deferred, p.uncheckedBatches = false, append(p.uncheckedBatches, u.pendingBatch)
		}
	}
}

func (p *Pool) addSignerLists(d *ledger.Draft, proposal *wire.Proposal) {
	for _, u := range p.unlisted {
		if u.valid && (u.offeredIn <= p.final.Slot || u.offeredIn >= d.Slot()) &&
			d.AddSignerList(wire.SignerList{Slot: u.slot, Group: u.Header.Coding.Group, Root: u.root, Signers: u.signers}) == nil {
			u.offeredIn, proposal.Receipts = d.Slot(), append(proposal.Receipts, u.Receipts)
		}
	}
}

// queueSignerLists adds to a batch the signatures of a proposal's lists of signers, unless this node has the same certificate.
func (p *Pool) queueSignerLists(batch *sig.Batch, proposal *wire.Proposal, after *ledger.State) error {
	body := &proposal.Block.Body
	for i, l := range body.SignerLists {
		if at := slices.IndexFunc(p.unlisted, func(u *unlisted) bool { return u.root == l.Root }); at >= 0 {
			u := p.unlisted[at]
			if u.offeredIn = after.Slot; (u.valid || u.vouched) && u.slot == l.Slot && u.Header.Coding.Group == l.Group && slices.Equal(u.signers, l.Signers) {
				continue
			}
		}
		receipts := proposal.Receipts[len(body.Batches)+i]
		if !slices.Equal(l.Signers, signersOf(receipts)) {
			return wire.ErrNoQuorum
		}
		if err := after.Registry().GroupAt(l.Group, l.Slot).Queue(batch, wire.ReceiptDigest(p.n, l.Root), receipts); err != nil {
			return err
		}
	}
	return nil
}
