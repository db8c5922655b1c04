package executor

import (
	"iter"
	"math/bits"
	"slices"

	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/wire"
)

// maxProvisional is the most provisional results in one message: under 2 MB.
const maxProvisional = 1024

// memberSet has a bit for each index in a committee.
type memberSet [4]uint64

func (s *memberSet) add(index uint8)      { s[index/64] |= 1 << (index % 64) }
func (s *memberSet) has(index uint8) bool { return s[index/64]&(1<<(index%64)) != 0 }

func (s *memberSet) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s memberSet) all() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint8(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// signedPage is a page of a slot's outcomes, and the gateways that get it.
type signedPage struct {
	wire.Results
	owed memberSet
}

// signPages signs those of a slot's pages that some gateway is owed. It is safe in a Work.
func (e *executor) signPages(r *ranSlot) {
	for i := range r.record.Pages {
		page, owed := r.record.Page(i), r.watchers
		if r.fresh {
			for _, gateway := range r.out.Gateways[page.First:][:page.Count] {
				owed.add(gateway)
			}
		}
		if owed != (memberSet{}) {
			r.pages = append(r.pages, signedPage{e.attest(page), owed})
		}
	}
}

// attest signs a page of outcomes. It is safe in a Work.
func (e *executor) attest(f checkpoint.Found) wire.Results {
	f.Chain = e.Self.Chain
	return wire.Results{Attestation: f.Attestation, Signature: e.Key.Sign(f.Digest(e.Network)), Outcomes: f.Encoded}
}

// sendResults sends a slot's provisional results, which differ for each gateway, and then its pages.
func (e *executor) sendResults(r *ranSlot) {
	if r.fresh {
		e.sendProvisional(r)
	}
	for i := range r.pages {
		var to []wire.NodeID
		for gateway := range r.pages[i].owed.all() {
			to = append(to, e.gateway(gateway))
		}
		e.Send(&r.pages[i].Results, to...)
	}
}

func (e *executor) sendProvisional(r *ranSlot) {
	var gateways memberSet
	for i := range r.out.Provisional {
		gateways.add(r.out.Provisional[i].Gateway)
	}
	list := e.sealer.provisional
	defer func() { e.sealer.provisional = list }()
	for gateway := range gateways.all() {
		list = list[:0]
		for i := range r.out.Provisional {
			if p := &r.out.Provisional[i]; p.Gateway == gateway {
				list = append(list, p.Provisional)
			}
		}
		for part := range slices.Chunk(list, maxProvisional) {
			about := wire.Attestation{Chain: e.Self.Chain, Slot: r.out.Slot}
			e.Send(&wire.Results{Attestation: about, Provisional: part}, e.gateway(gateway))
		}
	}
}
