package ledger

import (
	"slices"

	"harborline.example/harborline/internal/merkle"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Entry is a valid block with what is derived from it. Only Finality is ever set later.
type Entry struct {
	wire.FinalBlock
	slices []wire.Slice
	tree   merkle.Tree
}

// Slot is the entry's place in the log.
func (e *Entry) Slot() wire.Slot { return e.Block.Header.Slot }

// Bytes bounds the encoded size of the entry's block and proof.
func (e *Entry) Bytes() int {
	const headerBytes, voteBytes = 200, 66
	size := headerBytes*(1+len(e.Finality.Descendants)) + voteBytes*len(e.Finality.Votes)
	size += len(e.Block.Body.Changes) * 2 * wire.MaxChangeBytes
	for i := range e.Block.Body.Batches {
		size += batchBytes(&e.Block.Body.Batches[i].Header)
	}
	for i := range e.Block.Body.Reports {
		size += reportBytes(&e.Block.Body.Reports[i])
	}
	return size
}

// Touches reports whether a topic's slice is not empty.
func (e *Entry) Touches(id wire.ChainID) bool { return !e.slices[id].Empty() }

// Prove returns a topic's slice of a final entry.
func (e *Entry) Prove(id wire.ChainID) *wire.ProvenSlice {
	return &wire.ProvenSlice{
		Header: e.Block.Header, Finality: e.Finality, Topic: id, Slice: e.slices[id], Proof: e.tree.Proof(int(id)),
	}
}

// seal ends the draft, and completes d.next.
func (d *draft) seal() *Entry {
	s := d.next
	e := &Entry{slices: d.cut()}
	leaves := make([]sig.Hash, len(e.slices))
	var lagging []wire.ChainID
	for id := range e.slices {
		t, slice := &s.topics[id], &e.slices[id]
		if slice.Prev = t.lastSlice; !slice.Empty() {
			t.lastSlice = s.Slot
		}
		leaves[id] = slice.Digest()
		late := len(t.unreported) > 0 && s.Slot-t.unreported[0] > d.n.Params.ReportAge
		if late || d.n.Suspended(wire.ChainID(id)) {
			lagging = append(lagging, wire.ChainID(id))
		}
	}
	e.tree = merkle.New(leaves)
	e.Block = wire.Block{Body: d.body, Header: wire.BlockHeader{
		Slot: s.Slot, View: s.View, Parent: d.parent.Hash, Time: s.Time, Lagging: lagging,
		Topics: uint32(len(leaves)), Slices: e.tree.Root(), Body: d.body.Digest(), Registry: s.ref,
	}}
	s.topics = append(s.topics, make([]topic, s.registry.ChainCount()+1-len(s.topics))...)
	if s.ref != d.parent.ref {
		s.quotas.Amend(d.n, s.registry)
	}
	s.Hash, s.View = e.Block.Header.Hash(), max(s.View, s.registry.Epoch().Start())
	return e
}

// cut divides the body among the topics.
func (d *draft) cut() []wire.Slice {
	all := make([]wire.Slice, len(d.next.topics))
	overview := &all[wire.Overview]
	for i := range d.body.Batches {
		h := &d.body.Batches[i].Header
		batch := wire.OrderedBatch{Index: uint16(i), Root: h.Root(), Header: *h}
		overview.Batches = append(overview.Batches, batch)
		overview.Batches[i].Signers = d.body.Batches[i].Signers
		for j, section := range h.Sections {
			batch.Header.Sections = h.Sections[j : j+1 : j+1]
			all[section.Chain].Batches = append(all[section.Chain].Batches, batch)
		}
	}
	for i := range d.body.Reports {
		r := &d.body.Reports[i]
		bare := wire.Report{Chain: r.Chain, Slot: r.Slot, Prev: r.Prev, Fingerprint: r.Fingerprint}
		overview.Reports = append(overview.Reports, bare)
		all[r.Chain].Reports = append(all[r.Chain].Reports, bare)
		for _, verdict := range r.Verdicts {
			for j, id := range verdict.Chains {
				// A bundle's header may name any number, so an honest report may too.
				if d.n.HasChain(id) && !slices.Contains(verdict.Chains[:j], id) {
					show(&all[id], bare, verdict)
				}
			}
		}
	}
	return all
}

func show(slice *wire.Slice, bare wire.Report, verdict wire.Verdict) {
	last := len(slice.Reports) - 1
	if last < 0 || slice.Reports[last].Chain != bare.Chain || slice.Reports[last].Slot != bare.Slot {
		slice.Reports, last = append(slice.Reports, bare), last+1
	}
	slice.Reports[last].Verdicts = append(slice.Reports[last].Verdicts, verdict)
}
