package gateway

import (
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/wire"
)

// NoteRegistry gives each part its state for the chains and nodes that are new. It follows at once whenever the
// network has learnt something, so no event sees one without it. Check may, and so indexes nothing that grows.
func (g *Gateway) NoteRegistry() {
	a, noted := g.admitter, g.net.Registry().Changes+1
	if g.noted == noted {
		return
	}
	g.noted = noted
	g.view.Chains = append(g.view.Chains, make([]view.Chain, g.net.ChainCount()+1-len(g.view.Chains))...)
	g.batcher.links = append(g.batcher.links, make([]storageLink, g.batcher.storage().Size()-len(g.batcher.links))...)
	for id := wire.ChainID(len(a.chains)); g.net.HasChain(id); id++ {
		a.chains = append(a.chains, chainLoad{Chain: admission.NewChain(g.net.Params)})
		g.metrics.addChain(g.net.Chain(id).Name)
	}
	now := g.net.Clone()
	a.quotas.Amend(a.quoted, now)
	a.quoted = now
}
