package ledger

import (
	"encoding/binary"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Entry is a valid block with what is derived from it. Only Finality is ever set later.
type Entry struct {
	wire.FinalBlock
	hash    sig.Hash
	slicing slicing
}

// Slot is the entry's place in the log.
func (e *Entry) Slot() wire.Slot { return e.Block.Header.Slot }

// Hash names the entry's block.
func (e *Entry) Hash() sig.Hash { return e.hash }

// Bytes bounds the encoded size of the entry's block and proof.
func (e *Entry) Bytes() int {
	const headerBytes, voteBytes, listBytes = 200, 66, 48
	size := headerBytes*(1+len(e.Finality.Descendants)) + voteBytes*len(e.Finality.Votes)
	size += len(e.Block.Body.Changes) * 2 * wire.MaxChangeBytes
	for i := range e.Block.Body.Packs {
		size += headerBytes + (voteBytes+binary.MaxVarintLen64)*len(e.Block.Body.Packs[i].Receipts)
	}
	for i := range e.Block.Body.Batches {
		size += BatchBytes(&e.Block.Body.Batches[i].Header)
	}
	for i := range e.Block.Body.SignerLists {
		size += listBytes + 2*len(e.Block.Body.SignerLists[i].Signers)
	}
	for i := range e.Block.Body.Reports {
		size += ReportBytes(&e.Block.Body.Reports[i])
	}
	return size
}

// HasRoom reports whether the block is under half of each limit on its size.
func (e *Entry) HasRoom() bool {
	body := &e.Block.Body
	return 2*e.Bytes() < maxBatchesBytes && 2*len(body.Batches) < wire.MaxBlockBatches && 2*len(body.Reports) < wire.MaxBlockReports
}

// Touched lists in order the topics whose slices are not empty. The caller must not change the list.
func (e *Entry) Touched() []wire.ChainID { return e.slicing.touched }

// Touches reports whether a topic's slice is not empty.
func (e *Entry) Touches(id wire.ChainID) bool {
	_, found := slices.BinarySearch(e.slicing.touched, id)
	return found
}

// SliceBytes is the length of a topic's encoded slice.
func (e *Entry) SliceBytes(id wire.ChainID) int { return len(e.slicing.tree.At(int(id))) }

// Part returns a topic's slice, with its proof under the header.
func (e *Entry) Part(id wire.ChainID) wire.SlicePart {
	slice, proof := e.slicing.tree.Prove(int(id))
	return wire.SlicePart{Topic: id, Slice: slice, Proof: proof}
}

// Brief returns the overview's brief, with its proof under the header. Slots have none before version 6 of the rules.
func (e *Entry) Brief() (_ wire.EncodedBrief, proof []sig.Hash) {
	if !e.slicing.briefed {
		return nil, nil
	}
	brief, proof := e.slicing.tree.Prove(e.slicing.tree.Len() - 1)
	return wire.EncodedBrief(brief), proof
}

// Prove returns a topic's slice of a final entry.
func (e *Entry) Prove(id wire.ChainID) *wire.ProvenSlice {
	part := e.Part(id)
	p := &wire.ProvenSlice{Header: e.Block.Header, Finality: e.Finality, Topic: id, Proof: part.Proof}
	if err := codec.Decode(part.Slice, &p.Slice); err != nil {
		panic(err) // all its items have been decoded before
	}
	return p
}

// Seal ends the draft, and returns its block and the state after that.
func (d *Draft) Seal(nonces []wire.Nonce, next wire.Succession) (*Entry, *State) {
	d.body.Nonces, d.body.Next, d.body.Base = nonces, next, d.parent.asBase()
	s := d.next
	var body sig.Hash
	if hash := func() { body = d.body.Digest() }; len(d.body.Reports) < manyReports {
		s.slicing = d.slice()
		hash()
	} else {
		parallel.Do(func() { s.slicing = d.slice() }, hash)
	}
	s.owedSince = s.Slot
	for _, t := range s.topics.owing() {
		s.owedSince = min(s.owedSince, t.unreported[0])
	}
	e := &Entry{slicing: s.slicing}
	e.Block = wire.Block{Body: d.body, Header: wire.BlockHeader{
		Slot: s.Slot, View: s.View, Parent: d.parent.Hash, Time: s.Time, Lagging: d.lagging(),
		Topics: uint32(s.slicing.tree.Len()), Slices: s.slicing.tree.Root(), Body: body, Registry: s.ref,
	}}
	s.topics.growTo(s.registry.ChainCount() + 1)
	if s.ref != d.parent.ref {
		s.quotas.Amend(d.n, s.registry)
		s.beginBases(d.n)
	}
	s.Hash, s.View = e.Block.Header.Hash(), max(s.View, s.registry.Epoch().Start())
	e.hash = s.Hash
	d.mark(e)
	return e, s
}

// lagging lists the chains that are suspended, or have owed a report for too long.
func (d *Draft) lagging() []wire.ChainID {
	lagging := append([]wire.ChainID(nil), d.n.SuspendedChains()...)
	for id, t := range d.next.topics.owing() {
		if d.next.Slot-t.unreported[0] > d.n.Params.ReportAge {
			lagging = append(lagging, id)
		}
	}
	slices.Sort(lagging)
	return slices.Compact(lagging)
}
