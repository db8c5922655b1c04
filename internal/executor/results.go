package executor

import (
	"slices"

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/wire"
)

// maxProvisional is the most provisional results in one message: under 2 MB.
const maxProvisional = 1024

// addressed is results for one gateway.
type addressed struct {
	wire.Results
	gateway uint8
}

// cutPages gives each gateway the outcomes that it is owed. It is safe in a Work.
func (e *executor) cutPages(r *ranSlot) {
	if !r.fresh && r.watchers == nil {
		return
	}
	rest := r.out.Outcomes
	for index := range r.record.Pages {
		page := r.record.Page(index, rest)
		rest = rest[page.Count:]
		var owed [wire.MaxMembers][]uint32
		var gateways wire.MemberSet
		for i := range page.Count {
			to := r.watchers[page.First+i]
			if r.fresh {
				to.Add(r.out.Gateways[page.First+i])
			}
			for gateway := range to.All() {
				gateways.Add(gateway)
				owed[gateway] = append(owed[gateway], i)
			}
		}
		results := e.attest(page.Attestation)
		for gateway := range gateways.All() {
			results.Excerpt = page.List.Excerpt(page.Tree, owed[gateway])
			r.results = append(r.results, addressed{results, gateway})
		}
	}
}

// attest signs a page of outcomes. It is safe in a Work.
func (e *executor) attest(page wire.Attestation) wire.Results {
	page.Chain = e.Self.Chain
	return wire.Results{Attestation: page, Signature: e.Network.Sign(e.Self.Index, e.Key, &page)}
}

// excerptOf signs an old page, and picks the outcomes of some ids from it. It is safe in a Work.
func (e *executor) excerptOf(page history.Found, ids map[wire.ID]bool) wire.Results {
	var indexes []uint32
	for i := range page.List {
		if ids[page.List[i].ID] {
			indexes = append(indexes, uint32(i))
		}
	}
	results := e.attest(page.Attestation)
	results.Excerpt = page.List.Excerpt(page.Tree, indexes)
	return results
}

// sendResults sends a slot's provisional results, and then its outcomes.
func (e *executor) sendResults(r *ranSlot) {
	if r.fresh {
		e.sendProvisional(r)
	}
	for i := range r.results {
		e.Send(&r.results[i].Results, e.gateway(r.results[i].gateway))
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
