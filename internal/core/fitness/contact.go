package fitness

import (
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// Gateways are asked only after contactDelay, which spares them the changes that pass at once.
	contactDelay = Patience / 4
	// A gateway has no contact with a node once it has tried for contactTrial.
	contactTrial = Patience / 2
)

// ContactPoll asks the gateways whether they hear a storage node. One that none of them hears signs no batch, so it is
// part of no quorum, however fit it looks to a sequencer. All that answer must say so, since only one need be honest. One that
// is silent for as long gets no batch ordered, so it has no quorum to lose.
type ContactPoll struct {
	cfg           node.Config
	ask           wire.AskContact
	began         time.Time
	firstAnswer   map[uint8]time.Time // by gateway
	tried, hearer wire.MemberSet
}

// NewContactPoll returns a poll that has asked nobody yet.
func NewContactPoll(cfg node.Config, ask wire.AskContact) *ContactPoll {
	return &ContactPoll{cfg: cfg, ask: ask, began: cfg.Now(), firstAnswer: map[uint8]time.Time{}}
}

// Hear takes a gateway's answer.
func (p *ContactPoll) Hear(from wire.NodeID, answer *wire.Fitness) {
	switch first, answered := p.firstAnswer[from.Index]; {
	case from.Role != wire.RoleGateway || answer.Request != p.ask.Request:
	case answer.Fit:
		p.hearer.Add(from.Index)
	case !answered:
		p.firstAnswer[from.Index] = p.cfg.Now()
	case p.cfg.Now().Sub(first) >= contactTrial:
		p.tried.Add(from.Index)
	}
}

// CutOff asks the gateways again, and reports whether each that answers has tried in vain.
func (p *ContactPoll) CutOff() bool {
	if p.cfg.Now().Sub(p.began) < contactDelay {
		return false
	}
	some, all := false, true
	for _, id := range p.cfg.Network.Gateways().Nodes {
		if seat := p.cfg.Network.Entry(id); !seat.Vacant() {
			p.cfg.Send(&p.ask, id)
			_, answers := p.firstAnswer[id.Index]
			tried := p.tried.Has(id.Index)
			some, all = some || tried, all && (tried || !answers) && !p.hearer.Has(id.Index)
		}
	}
	return some && all
}
