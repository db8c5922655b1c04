package fitness

import (
	"fmt"
	"strings"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// GroupPoll holds a choice of storage groups back until each has a quorum that signs. The gateways that are dealt to
// a group without one could save nothing.
type GroupPoll struct {
	cfg   node.Config
	use   []uint32
	ask   wire.AskFitness
	began time.Time
	// These are by seat. No node of a new group is fit until a quorum of it runs, so a refusal names those that are not up.
	fit, up wire.MemberSet
}

// NewGroupPoll returns a poll that has asked nobody yet.
func NewGroupPoll(cfg node.Config, use []uint32, ask wire.AskFitness) *GroupPoll {
	return &GroupPoll{cfg: cfg, use: use, ask: ask, began: cfg.Now()}
}

// Hear implements Guard.
func (m *GroupPoll) Hear(from wire.NodeID, answer *wire.Fitness) {
	if answer.Request == m.ask.Request && from.Role == wire.RoleStorage && (answer.Fit || answer.Unheard) {
		if m.up.Add(from.Index); answer.Fit {
			m.fit.Add(from.Index)
		}
	}
}

// Check implements Guard.
func (m *GroupPoll) Check() (ready bool, _ error) {
	n, ready := m.cfg.Network, true
	for _, group := range m.use {
		committee := n.Group(uint8(group))
		var unfit, down []string
		for _, id := range committee.Nodes {
			if !m.fit.Has(id.Index) {
				m.cfg.Send(&m.ask, id)
				unfit = append(unfit, n.Name(id))
			}
			if !m.up.Has(id.Index) {
				down = append(down, n.Name(id))
			}
		}
		if len(unfit) <= committee.Absent {
			continue
		}
		if ready = false; m.cfg.Now().Sub(m.began) >= Patience {
			need, lacking := "be up and have caught up", down
			if len(down) <= committee.Absent {
				need, lacking = "be in touch with a quorum of it", unfit
			}
			return false, fmt.Errorf("%w: %d nodes of storage group %d must %s, and %d are (not: %s)",
				wire.ErrQuorum, committee.Quorum, group, need, committee.Size()-len(lacking), strings.Join(lacking, ", "))
		}
	}
	return ready, nil
}
