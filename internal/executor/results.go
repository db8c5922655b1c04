package executor

import (
	"slices"

	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/wire"
)

// maxProvisional is the most provisional results in one message: under 2 MB.
const maxProvisional = 1024

// signedPage is a page of a slot's outcomes, and the gateways that get it.
type signedPage struct {
	wire.Results
	owed wire.MemberSet
}

// signPages signs those of a slot's pages that some gateway is owed. It is safe in a Work.
func (e *executor) signPages(r *ranSlot) {
	for i := range r.record.Pages {
		page, owed := r.record.Page(i), r.watchers
		if r.fresh {
			for _, gateway := range r.out.Gateways[page.First:][:page.Count] {
				owed.Add(gateway)
			}
		}
		if owed != (wire.MemberSet{}) {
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
		for gateway := range r.pages[i].owed.All() {
			to = append(to, e.gateway(gateway))
		}
		e.Send(&r.pages[i].Results, to...)
	}
}

func (e *executor) sendProvisional(r *ranSlot) {
	var gateways wire.MemberSet
	for i := range r.out.Provisional {
		gateways.Add(r.out.Provisional[i].Gateway)
	}
	list := e.sealer.provisional
	defer func() { e.sealer.provisional = list }()
	for gateway := range gateways.All() {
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
