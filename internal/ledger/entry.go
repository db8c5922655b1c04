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
	hash   sig.Hash
	slices []wire.Slice
	tree   merkle.Tree
}

// Slot is the entry's place in the log.
func (e *Entry) Slot() wire.Slot { return e.Block.Header.Slot }

// Hash names the entry's block.
func (e *Entry) Hash() sig.Hash { return e.hash }

// Bytes bounds the encoded size of the entry's block and proof.
func (e *Entry) Bytes() int {
	const headerBytes, voteBytes = 200, 66
	size := headerBytes*(1+len(e.Finality.Descendants)) + voteBytes*len(e.Finality.Votes)
	size += len(e.Block.Body.Changes) * 2 * wire.MaxChangeBytes
	for i := range e.Block.Body.Batches {
		size += BatchBytes(&e.Block.Body.Batches[i].Header)
	}
	for i := range e.Block.Body.Reports {
		size += ReportBytes(&e.Block.Body.Reports[i])
	}
	return size
}

// Touches reports whether a topic's slice is not empty.
func (e *Entry) Touches(id wire.ChainID) bool { return !e.slices[id].Empty() }

// Batches are those of the overview.
func (e *Entry) Batches() []wire.OrderedBatch { return e.slices[wire.Overview].Batches }

// Prove returns a topic's slice of a final entry.
func (e *Entry) Prove(id wire.ChainID) *wire.ProvenSlice {
	return &wire.ProvenSlice{
		Header: e.Block.Header, Finality: e.Finality, Topic: id, Slice: e.slices[id], Proof: e.tree.Proof(int(id)),
	}
}

// Seal ends the draft, and returns its block and the state after that.
func (d *Draft) Seal(nonces []wire.Nonce, next wire.Succession) (*Entry, *State) {
	d.body.Nonces, d.body.Next = nonces, next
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
	e.hash = s.Hash
	d.mark(e)
	return e, s
}

// cut divides the body among the topics.
func (d *Draft) cut() []wire.Slice {
	all, verdicts := d.roomForSlices()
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
				if d.shows(verdict.Chains, j) {
					verdicts[id] = append(verdicts[id], verdict)
					show(&all[id], bare, verdicts[id])
				}
			}
		}
	}
	return all
}

// shows reports whether a verdict goes to the chain at a place in its list. A bundle's header may name any number, so
// an honest report may too.
func (d *Draft) shows(chains []wire.ChainID, at int) bool {
	return d.n.HasChain(chains[at]) && !slices.Contains(chains[:at], chains[at])
}

// show adds the last of a chain's verdicts to its slice, whose reports share the memory of that list.
func show(slice *wire.Slice, bare wire.Report, verdicts []wire.Verdict) {
	last := len(slice.Reports) - 1
	if last < 0 || slice.Reports[last].Chain != bare.Chain || slice.Reports[last].Slot != bare.Slot {
		slice.Reports, last = append(slice.Reports, bare), last+1
	}
	first := len(verdicts) - 1 - len(slice.Reports[last].Verdicts)
	slice.Reports[last].Verdicts = slices.Clip(verdicts[first:])
}

// roomForSlices returns an empty slice and an empty list of verdicts for each topic, with room for all that cut adds.
func (d *Draft) roomForSlices() ([]wire.Slice, [][]wire.Verdict) {
	topics := len(d.next.topics)
	batches, reports, verdicts := make([]int, topics), make([]int, topics), make([]int, topics)
	batches[wire.Overview], reports[wire.Overview] = len(d.body.Batches), len(d.body.Reports)
	for i := range d.body.Batches {
		for _, section := range d.body.Batches[i].Header.Sections {
			batches[section.Chain]++
		}
	}
	counted := make([]int, topics) // the last report, from 1, that counts for each
	for i, r := range d.body.Reports {
		reports[r.Chain]++
		counted[r.Chain] = i + 1
		for k := range r.Verdicts {
			for j, id := range r.Verdicts[k].Chains {
				if !d.shows(r.Verdicts[k].Chains, j) {
					continue
				}
				verdicts[id]++
				if counted[id] != i+1 {
					reports[id]++
					counted[id] = i + 1
				}
			}
		}
	}
	all := make([]wire.Slice, topics)
	batchLists, reportLists := carve[wire.OrderedBatch](batches), carve[wire.Report](reports)
	for id := range all {
		all[id].Batches, all[id].Reports = batchLists[id], reportLists[id]
	}
	return all, carve[wire.Verdict](verdicts)
}

// carve makes empty lists of these capacities out of one array.
func carve[T any](capacities []int) [][]T {
	total := 0
	for _, capacity := range capacities {
		total += capacity
	}
	array, lists := make([]T, total), make([][]T, len(capacities))
	for i, capacity := range capacities {
		if capacity > 0 {
			lists[i], array = array[:0:capacity], array[capacity:]
		}
	}
	return lists
}
