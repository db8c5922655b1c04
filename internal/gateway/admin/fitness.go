package admin

import (
	"fmt"

	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// seatFitness holds a change of a seat back until the rest of its committee has shown that it can do without that seat.
type seatFitness struct {
	cfg    node.Config
	seat   *wire.SeatChange
	poll   *fitness.Poll
	asked  wire.Slot           // the newest when the poll began
	signed map[uint8]wire.Slot // as in Service
}

func (m *seatFitness) Hear(from wire.NodeID, answer *wire.Fitness) { m.poll.Hear(from, answer) }

func (m *seatFitness) Check() (bool, error) {
	switch seat, n := m.seat, m.cfg.Network; {
	case seat.Role == wire.RoleGateway:
		if own := n.Entry(m.cfg.Self); seat.ID() == m.cfg.Self && (seat.Member != own.Member || seat.URL != own.URL) {
			return false, fmt.Errorf("%w: send it through another gateway, which shows that one is left", wire.ErrQuorum)
		}
		return true, nil
	case !m.storageNodeGone():
		if passed, err := m.poll.Check(fitness.Quorum); !passed || seat.Role != wire.RoleStorage || !fitness.Replaces(n, seat) {
			return passed, err
		}
	case !fitness.Replaces(n, seat): // the node has only moved, so its shards still count
		return m.poll.Check(fitness.Rebuild)
	}
	passed, err := m.poll.CheckReplacement()
	if err != nil {
		err = fmt.Errorf(`%w. Start them, or if they are gone for good, use "harborline recover"`, err)
	}
	return passed, err
}

// storageNodeGone lets storage that has lost its quorum get it back by replacing the nodes that are gone. One whose receipts
// reach the log is not gone, though this gateway may not hear it.
func (m *seatFitness) storageNodeGone() bool {
	return m.seat.Role == wire.RoleStorage && m.poll.HolderUnfit() && m.signed[m.seat.Index] <= m.asked
}
