package admin

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// seatFitness holds a change of a seat back until the rest of its committee has shown that it can do without that seat.
type seatFitness struct {
	*Service
	seat  *wire.SeatChange
	poll  *fitness.Poll
	asked wire.Slot // the newest when the poll began

	// These are for the lists of signers that later blocks have.
	read               wire.Slot // the last block
	reading            bool
	someListed, listed bool // a batch of the seat's group since the poll began; one with its receipt
}

func (m *seatFitness) Hear(from wire.NodeID, answer *wire.Fitness) { m.poll.Hear(from, answer) }

func (m *seatFitness) Check() (bool, error) {
	m.readLists()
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
	if m.seat.Role != wire.RoleStorage || !m.poll.HolderUnfit() || m.signed[m.seat.Index] > m.asked || m.listed {
		return false
	}
	group, _ := m.cfg.Network.Position(m.seat.Index)
	return m.hinted[group] <= m.asked || m.someListed // or else any node may have signed
}

// readLists follows the blocks while the seat's group has batches that were proposed on a hint, until one has the seat's receipt.
func (m *seatFitness) readLists() {
	group, position := m.cfg.Network.Position(m.seat.Index)
	if m.seat.Role != wire.RoleStorage || m.hinted[group] <= m.asked || m.listed || m.reading || m.read >= m.view.Header.Slot {
		return
	}
	m.reading = true
	m.log.OwnBlocks(m.read+1, func(found *query.Blocks, no *refusal.Error) {
		if m.reading = false; no != nil {
			return
		}
		m.read = found.Through
		for _, l := range found.Lists {
			if l.Group == group && l.Slot > m.asked {
				m.someListed, m.listed = true, m.listed || slices.Contains(l.Signers, position)
			}
		}
	})
}
