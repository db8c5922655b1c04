package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxChanges bounds the callers waiting for a change of the registry.
	maxChanges = 64
	// changePause is how often such a change is looked for in the registry, and sent again.
	changePause = 100 * time.Millisecond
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
		g.reads.addChain(id)
	}
	now := g.net.Clone()
	a.quotas.Amend(a.quoted, now)
	a.quoted = now
	g.probes.watched = slices.DeleteFunc(g.net.Nodes(), func(id wire.NodeID) bool {
		return id.Role == wire.RoleGateway
	})
}

// Newest answers with the newest slot. The gateway's network has learnt the registry of that slot.
func (g *Gateway) Newest(done func(wire.Slot, *refusal.Error)) Cancel {
	if g.follower == nil {
		done(0, errStarting)
	} else {
		done(g.newest.Slot, nil)
	}
	return nothingToCancel
}

// Change takes a change that has passed Verify to the log, and answers with the slot that admitted it. A refusal
// says that no later slot can admit it with these approvals, or else that this call has not sent it on.
func (g *Gateway) Change(c *wire.SignedChange, done func(wire.Slot, *refusal.Error)) Cancel {
	p := &petitioner{Gateway: g, change: c, done: done}
	switch {
	case g.follower == nil:
		done(0, errStarting)
	case len(g.petitioners) == maxChanges:
		done(0, errOverloaded)
	default:
		g.petitioners = append(g.petitioners, p)
		p.try()
	}
	return p.close
}

// petitioner is a call of Change.
type petitioner struct {
	*Gateway
	change *wire.SignedChange
	done   func(wire.Slot, *refusal.Error)
	timer  node.Timer
	muster muster
}

func (p *petitioner) try() {
	if slot := p.net.Admitted(&p.change.Change); slot != 0 {
		p.close()
		p.done(slot, nil)
		return
	}
	ready, err := false, p.net.Allows(p.change, p.newest.Slot+1, p.newest.Time)
	if err == nil {
		ready, err = p.mustered()
	}
	if err != nil {
		p.close()
		p.done(0, refusal.New(refusal.ChangeRefused, "%v", err))
		return
	}
	if ready {
		p.cfg.Send(p.change, p.net.Sequencers().Nodes...)
	}
	p.timer = p.cfg.After(changePause, p.try)
}

func (p *petitioner) close() {
	if p.timer != nil {
		p.timer.Cancel()
	}
	p.petitioners = slices.DeleteFunc(p.petitioners, func(other *petitioner) bool { return other == p })
}
