package wire

import (
	"cmp"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// The registry has no limit that the admins could reach, so it travels in pages. Each page is a ProvenRegistry of its own,
// and ends at an amendment whose proof was kept.

const (
	// An amendment weighs its change's bytes, and amendmentWeight for the memory that decoding it takes.
	amendmentWeight = 1 << 10
	// A proof is kept for each milestoneWeight of amendments. A page ends at the first proof after pageWeight, and so
	// fits in a message.
	milestoneWeight, pageWeight = 1 << 20, 16 << 20
	// FewAmendments of one era always fit in a page.
	FewAmendments = pageWeight / (MaxLossBytes + 2*amendmentWeight)
)

func (r *roster) milestones() int {
	return (r.bytes + amendmentWeight*len(r.amendments)) / milestoneWeight
}

// pageOf returns as many of some amendments as a page takes.
func pageOf(list []Amendment) []Amendment {
	weight := 0
	for i := range list {
		if weight += amendmentWeight + len(codec.Encode(&list[i])); weight >= pageWeight && list[i].Handover != nil {
			return list[:i+1]
		}
	}
	return list
}

// AmendmentsBetween returns those after so many, up to so many, or none if they are more than a page.
func (n *Network) AmendmentsBetween(known, needed uint32) []Amendment {
	if list := n.Amendments()[known:needed]; len(list) <= FewAmendments || len(pageOf(list)) == len(list) {
		return list
	}
	return nil
}

// ProveTo returns the next page for a learner that has so many amendments of an era, or nil if n has learnt no more. The
// zero hash stands for the first era.
func (n *Network) ProveTo(era sig.Hash, known uint32) *ProvenRegistry {
	if n, era = n.Clone(), cmp.Or(era, n.ID); era != n.Era() {
		known = min(known, n.sharedWith(era))
	}
	p := n.Prove(known)
	if p == nil {
		return nil
	}
	if page := pageOf(p.Amendments); len(page) < len(p.Amendments) {
		proof := page[len(page)-1].Handover
		return &ProvenRegistry{Header: proof.Header, Finality: proof.Finality, Amendments: page}
	}
	return p
}

// sharedWith returns how many amendments a learner in another era need not be sent. That is none if all fit in a page.
func (n *Network) sharedWith(era sig.Hash) uint32 {
	if all := n.Amendments(); len(pageOf(all)) == len(all) {
		return 0
	}
	kept, _ := n.KeptOf(era)
	return n.After(max(kept, 1) - 1).Registry().Changes // the next era is an amendment of the slot kept itself
}

// MayContinue reports whether another page may follow. Any page that is cut short ends with a kept proof.
func (p *ProvenRegistry) MayContinue() bool {
	return len(p.Amendments) > 1 && p.Amendments[len(p.Amendments)-1].Handover != nil
}
