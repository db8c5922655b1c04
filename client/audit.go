package client

import (
	"context"
	"errors"

	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// Overview is a slot's header and the batches that it orders, with the proof that it is final.
//
// Its definition:
//
//	type Overview struct {
//		Header   BlockHeader
//		Finality Finality
//		Topic    ChainID
//		Slice    Slice
//		Proof    []Hash
//		// Amendments are the last of those that the header commits to, if the receiver lacks them.
//		Amendments []Amendment
//		// MACs, by ascending sequencer, can stand in for Finality with the one follower that they are meant for.
//		MACs []VoteMAC
//	}
//
//	// InHeader reports whether the header commits to the slice.
//	func (*Overview) InHeader() bool
//
//	// Teach gives n the registry of the slice's header, unless it has that or a newer one. It comes before Verify,
//	// which may need it. It never changes the era.
//	func (*Overview) Teach(n *Network) error
//
//	// Verify checks that the slice is its topic's in a final block.
//	func (*Overview) Verify(n *Network) error
//
//	// BlockHeader heads a block.
//	type BlockHeader struct {
//		Slot    Slot
//		View    View
//		Parent  Hash      // the network's id, in slot 1
//		Time    Time      // never before the parent's
//		Lagging []ChainID // ascending: those with work older than ReportAge that no admitted report covers
//		Topics  uint32    // the leaves under Slices: the overview, each chain, and from version 6 of the rules a brief
//		Slices  Hash      // Merkle root over the slices, by topic
//		Body    Hash
//		// Registry includes this block's own changes, and so is the one in force in the next slot.
//		Registry RegistryRef
//	}
//
//	// Finality proves that a block is final: a quorum voted to finalize it, or the last of these descendants.
//	type Finality struct {
//		Descendants []BlockHeader
//		Votes       []Endorsement
//	}
//
//	// Slice is what one topic is shown of a slot.
//	type Slice struct {
//		Prev    Slot // the last earlier slot in which this topic's slice was not empty, or 0
//		Batches []OrderedBatch
//		Reports []Report // in the block's order
//	}
//
//	// Amendment is a change that the log admitted in a slot.
//	type Amendment struct {
//		Slot   Slot
//		Change Change
//		// Handover proves the slot final, if the change was learnt, and ends an epoch or may end a page. No digest covers it.
//		Handover *FinalHeader
//		// Consent is what admits the change, if it begins an era. Slot is then that of the last kept block.
//		Consent *Consent
//	}
//
//	// VoteMAC is a sequencer's MAC of its ballot to finalize a block.
//	type VoteMAC struct {
//		Index uint8
//		MAC   MAC
//	}
//
//	// View numbers the rounds of consensus from 1.
//	type View uint64
//
//	// Time is microseconds since 1970.
//	type Time uint64
//
//	// RegistryRef commits to a registry: the genesis, and so many amendments.
//	type RegistryRef struct {
//		Changes uint32
//		Digest  Hash // chains the amendments
//		Outline Hash // commits to the registry's outlines; zero if it has none
//	}
//
//	// Endorsement is the signature of a committee's member.
//	type Endorsement struct {
//		Index     uint8
//		Signature Signature
//	}
//
//	// OrderedBatch is a batch in a slice.
//	type OrderedBatch struct {
//		Index  uint16 // its position in the block
//		Root   Hash   // of the whole header
//		Header BatchHeader
//		// Signers are the storage nodes in its certificate, ascending. Only the overview has them, and not for a
//		// batch that was proposed before its certificate.
//		Signers []uint8
//	}
//
//	// Report carries the verdicts that a chain reached in one slot, and covers all its work up to that slot.
//	type Report struct {
//		Chain ChainID
//		Slot  Slot
//		Prev  Slot // of the chain's report that this one builds on, or 0
//		// Fingerprint depends on all that the chain has done so far, so a replay that goes another way cannot make the
//		// report that the log has. It is short because it guards against mistakes; against liars there are roots.
//		Fingerprint [8]byte
//		Verdicts    []Verdict
//		Withdrawals []Withdrawal // from version 6 of the rules on; slices leave them out
//	}
//
//	// FinalHeader is a header with its proof.
//	type FinalHeader struct {
//		Header   BlockHeader
//		Finality Finality
//	}
//
//	// Consent is the signatures that begin an era.
//	type Consent struct {
//		// Approvals are the admins' signatures of the era's name.
//		Approvals []Approval
//		// Renunciations are those of the kept block's sequencers, by ascending index. Each says that its signer holds no later
//		// block, and will never vote in an earlier era again.
//		Renunciations []Endorsement
//	}
//
//	// MAC vouches for a digest to one receiver, as a signature does to all, at a hundredth of the cost.
//	type MAC [macBytes]byte
//
//	// BatchHeader describes a batch.
//	type BatchHeader struct {
//		Lane     Lane
//		Sequence uint64 // from 0 in each lane
//		LastSlot Slot   // no later slot may order it
//		Coding   Coding
//		// StorageEpoch names the storage nodes that sign for it. No slot with other ones may order it.
//		StorageEpoch uint32
//		Sections     []SectionRef // by ascending chain
//	}
//
//	// Verdict is one chain's answer to one bundle.
//	type Verdict struct {
//		ID     ID
//		Place  Place
//		Chains []ChainID // all of the bundle's, in its header's order
//		Reason Reason
//		Values []uint64 // in a yes: of the open amounts that the chain sets, in the header's order
//	}
//
//	// Withdrawal asks the log to end a bundle that keeps other calls waiting on the reporting chain.
//	type Withdrawal struct {
//		Place Place
//		// Header is the bundle's, encoded. Its hash is the id, so no chain can mislead the ledger about which leg decides.
//		Header []byte
//	}
//
//	// Approval is an owner's or an admin's signature of a change.
//	type Approval struct {
//		Key       PublicKey
//		Signature Signature
//	}
//
//	// Lane is a run of consecutively numbered batches from one gateway.
//	type Lane struct {
//		Gateway uint8
//		Nonce   uint64
//	}
//
//	// Coding says that a section has Shards shards, any Needed of which rebuild it, and which storage group holds them.
//	type Coding struct {
//		Needed, Shards, Group uint8
//	}
//
//	// SectionRef commits to one chain's part of a batch.
//	type SectionRef struct {
//		Chain  ChainID
//		Length uint32 // of the section before coding
//		Root   Hash   // over its shards
//	}
type Overview = wire.ProvenSlice

// Overview returns that of a slot, verified. Like ProveBatch it is made in bulk, so it waits for a quota until Timeout.
func (c *Client) Overview(ctx context.Context, slot Slot) (*Overview, error) {
	req := &pb.FetchRequest{Place: &pb.Place{Slot: uint64(slot)}, SlotOnly: true}
	return fetchVerified(ctx, c, req, &failover{patient: true}, func(reply *pb.FetchResponse) (*Overview, error) {
		p := new(Overview)
		if err := wire.DecodeUntrusted(reply.GetProvenSlice(), p); err != nil {
			return nil, err
		}
		if p.Topic != wire.Overview || p.Header.Slot != slot {
			return nil, errors.New("the slice is not the slot's overview")
		}
		return p, p.Verify(c.network)
	})
}

// SignerList names the storage nodes that certified a batch whose own slot does not.
//
// Its definition:
//
//	type SignerList struct {
//		Slot    Slot // of that block
//		Group   uint8
//		Root    Hash
//		Signers []uint8 // ascending
//	}
type SignerList = wire.SignerList

// SignerLists returns those of some blocks from a slot on, verified, and the last slot of those blocks. That is zero if the gateway has not
// reached the first, or the log is not yet on version 7 of the rules.
func (c *Client) SignerLists(ctx context.Context, from Slot) (lists []SignerList, through Slot, err error) {
	req := &pb.FetchRequest{Place: &pb.Place{Slot: uint64(from)}, SlotOnly: true, Blocks: true}
	type page struct {
		lists   []SignerList
		through Slot
	}
	found, err := fetchVerified(ctx, c, req, &failover{patient: true}, func(reply *pb.FetchResponse) (p page, err error) {
		var blocks wire.History
		if len(reply.GetBlocks()) == 0 {
			return p, nil
		} else if err = wire.DecodeUntrusted(reply.GetBlocks(), &blocks); err == nil {
			p.lists, p.through, err = blocks.SignerLists(c.network, from)
		}
		return p, err
	})
	return found.lists, found.through, err
}

// ProveBatch has every section of a batch in a verified overview rebuilt from storage, and codes it again to check
// it. It returns how many are proven to be invalid, which executors take for empty. Every storage node reads its shards, and mends them if need be.
func (c *Client) ProveBatch(ctx context.Context, o *Overview, batch int) (invalid int, _ error) {
	b := &o.Slice.Batches[batch]
	req := c.fetchRequest(Place{Slot: o.Header.Slot, Batch: b.Index}, nil)
	req.EveryShard = true
	valid, err := c.fetchSections(ctx, req, &b.Header, nil)
	if err != nil {
		return 0, err
	}
	return len(b.Header.Sections) - len(valid), nil
}

// provenSections returns the valid sections of these chains, or of all if there are none.
func (c *Client) provenSections(ctx context.Context, o *Overview, batch int, chains []ChainID) (sections.Sections, error) {
	b := &o.Slice.Batches[batch]
	return c.fetchSections(ctx, c.fetchRequest(Place{Slot: o.Header.Slot, Batch: b.Index}, chains), &b.Header, chains)
}

func (c *Client) fetchSections(ctx context.Context, req *pb.FetchRequest, h *wire.BatchHeader, chains []ChainID) (sections.Sections, error) {
	return fetchVerified(ctx, c, req, &failover{patient: true}, func(reply *pb.FetchResponse) (sections.Sections, error) {
		return proveSections(h, chains, reply.GetSections())
	})
}

// LastReport returns the slot up to which a chain had reported its work to the log by a slot, verified. It is 0 if the chain
// had reported nothing.
func (c *Client) LastReport(ctx context.Context, chain string, upTo Slot) (last Slot, _ error) {
	id, err := chainNamed(c.network, chain)
	if err != nil {
		return 0, err
	}
	for last == 0 && upTo > c.network.Registered(id) {
		page, err := patiently(ctx, func() (*proof.Page, error) { return c.verifier.log().page(ctx, id, upTo) })
		if err != nil {
			return 0, err
		}
		for _, p := range page.Found.Slices {
			for _, report := range p.Slice.Reports {
				if report.Chain == id && p.Header.Slot <= upTo {
					last = max(last, report.Slot)
				}
			}
			upTo = min(upTo, p.Slice.Prev)
		}
	}
	return last, nil
}
