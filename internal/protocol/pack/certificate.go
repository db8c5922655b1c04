package pack

import (
	"errors"
	"fmt"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
)

// Margin is how many of a pack's signers may lie or lose their stripes. It is what a batch of the group bears when it is saved,
// and never less than under the usual quorums: 5 in a group of 12, 3 in one of 6 or 7, and 2 in one of 4 or 5.
func Margin(group *wire.Committee) int { return MarginAt(group.Size(), group.Thresholds) }

// MarginAt is the Margin of a group while it has some size. It is that of any smaller group too, since a pack may have batches from
// before the group grew: 13 nodes bear 5, though their new batches bear only 4.
func MarginAt(size int, t wire.Thresholds) int {
	margin := batchMargin(size, t)
	for smaller := 1; smaller <= size; smaller++ {
		margin = max(margin, batchMargin(smaller, wire.Bounds{}.At(smaller)))
	}
	return margin
}

func batchMargin(size int, t wire.Thresholds) int {
	holders := t.Shards()
	if dispersal.Kept(wire.Coding{Shards: uint8(size)}) > 1 {
		holders = max(holders-1, 1) // Nodes that keep a second shard have at least one more than their number.
	}
	return t.Quorum - holders
}

// Holders is how many of a group's first seats rebuild all that was saved while it had that size, packed or not.
func Holders(size int, t wire.Thresholds) int { return max(t.Shards(), size-MarginAt(size, t)) }

// Signers is how many receipts certify a pack of a group that needs so many stripes. Being a quorum, they include an honest node.
func Signers(group *wire.Committee, needed uint8) int {
	return max(int(needed)+Margin(group), group.Quorum)
}

// CodingFor returns the highest rate that so many signers can certify: 7 of 12 if all sign, and 6 of 12 if 11 do.
func CodingFor(n *wire.Network, group uint8, signers int) (wire.Coding, error) {
	members, err := groupOf(n, group)
	if err != nil {
		return wire.Coding{}, err
	}
	if least := Signers(members, 1); signers < least || signers > members.Size() {
		return wire.Coding{}, fmt.Errorf("a pack of storage group %d takes %d to %d signers, not %d", group, least, members.Size(), signers)
	}
	return wire.Coding{Needed: uint8(signers - Margin(members)), Shards: uint8(members.Size()), Group: group}, nil
}

// CheckVouchers is what a node asks before it gives a receipt: that more members than may lie have verified the pack.
func CheckVouchers(n *wire.Network, p *wire.Pack, turn uint32, vouchers []wire.Endorsement) error {
	group, err := keepersOf(n, p)
	if err != nil {
		return err
	}
	digest := p.VoucherDigest(n, turn)
	return checkSigned(group, len(vouchers), group.Liars+1, func(i int) (wire.Endorsement, sig.Hash) { return vouchers[i], digest })
}

// CheckPlace is the log's rule for where a certificate may lie. packed is the last slot of the group's ordered packs, or zero. Packs
// thus adjoin from slot 1 on.
func CheckPlace(cert *wire.PackCertificate, packed, slot wire.Slot) error {
	switch p := &cert.Pack; {
	case p.First != packed+1:
		return fmt.Errorf("the pack begins with slot %d, but the last one ended with slot %d", p.First, packed)
	case p.Last >= slot:
		return fmt.Errorf("slot %d cannot order a pack that ends with slot %d", slot, p.Last)
	case cert.Until() < slot:
		return fmt.Errorf("a receipt of the pack has expired before slot %d", slot)
	}
	return nil
}

// CheckReceipts is the log's rule for who must have signed, given the registry in force. Each pack thus bears the Margin when it
// is ordered.
func CheckReceipts(n *wire.Network, cert *wire.PackCertificate) error {
	p := &cert.Pack
	group, err := keepersOf(n, p)
	if err != nil {
		return err
	}
	return checkSigned(group, len(cert.Receipts), Signers(group, p.Coding.Needed), func(i int) (wire.Endorsement, sig.Hash) {
		return cert.Receipts[i].Endorsement, p.ReceiptDigest(n, cert.Receipts[i].Until)
	})
}

func groupOf(n *wire.Network, group uint8) (*wire.Committee, error) {
	if group >= n.GroupCount() {
		return nil, fmt.Errorf("there is no storage group %d", group)
	}
	return n.Group(group), nil
}

func keepersOf(n *wire.Network, p *wire.Pack) (*wire.Committee, error) {
	if err := p.Check(); err != nil {
		return nil, err
	}
	group, err := groupOf(n, p.Coding.Group)
	if err == nil && group.Size() != int(p.Coding.Shards) {
		return nil, fmt.Errorf("the pack has %d stripes for %d storage nodes", p.Coding.Shards, group.Size())
	}
	return group, err
}

func checkSigned(group *wire.Committee, count, least int, signed func(i int) (wire.Endorsement, sig.Hash)) error {
	if count < least {
		return fmt.Errorf("the pack has %d signatures, and needs %d", count, least)
	}
	var batch sig.Batch
	for i, last := 0, -1; i < count; i++ {
		e, digest := signed(i)
		// Anyone can sign for the key of a vacant seat.
		if int(e.Index) >= group.Size() || group.Members[e.Index].Vacant() || int(e.Index) <= last {
			return errors.New("a pack's signers must be members of its group, in ascending order")
		}
		last = int(e.Index)
		batch.AddKnown(group.Key(e.Index), digest, e.Signature)
	}
	if !batch.AllValid() {
		return errors.New("a signature of the pack is false")
	}
	return nil
}
