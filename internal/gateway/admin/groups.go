package admin

import (
	"fmt"
	"strings"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// groupFitness holds a choice of storage groups back until each has a quorum that signs. The gateways that are dealt to
// a group without one could save nothing.
type groupFitness struct {
	cfg   node.Config
	use   []uint32
	ask   wire.AskFitness
	began time.Time
	fit   wire.MemberSet // by seat
}

func (m *groupFitness) hear(from wire.NodeID) {
	if from.Role == wire.RoleStorage {
		m.fit.Add(from.Index)
	}
}

func (m *groupFitness) check() (ready bool, _ error) {
	n, ready := m.cfg.Network, true
	for _, group := range m.use {
		committee := n.Group(uint8(group))
		var unfit []string
		for _, id := range committee.Nodes {
			if !m.fit.Has(id.Index) {
				m.cfg.Send(&m.ask, id)
				unfit = append(unfit, n.Name(id))
			}
		}
		if len(unfit) <= committee.Faults() {
			continue
		}
		if ready = false; m.cfg.Now().Sub(m.began) >= fitnessPatience {
			return false, fmt.Errorf("%w: %d nodes of storage group %d must be up and have caught up, and %d are (not: %s)",
				wire.ErrQuorum, committee.Quorum, group, committee.Size()-len(unfit), strings.Join(unfit, ", "))
		}
	}
	return ready, nil
}
