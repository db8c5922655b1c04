package admin

import (
	"fmt"
	"strings"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// fitnessPatience lets a storage node hear of the newest slot, and repair what it has just missed.
const fitnessPatience = 4 * time.Second

// seatFitness holds a change of a seat back until the rest of its committee has shown that it can do without that seat.
type seatFitness struct {
	cfg    node.Config
	seat   *wire.SeatChange
	ask    wire.AskFitness
	began  time.Time
	fit    wire.Tally
	signed map[uint8]wire.Slot // as in Service
}

// hear needs no check of the sender's key: an answer from before a change is for a revision that has passed.
func (m *seatFitness) hear(from wire.NodeID, answer *wire.Fitness) {
	wanted, _ := m.position(m.seat.ID())
	if group, index := m.position(from); answer.Fit && from.Role == m.seat.Role && group == wanted {
		m.fit.Add(wire.Endorsement{Index: index})
	}
}

func (m *seatFitness) check() (bool, error) {
	seat, n := m.seat, m.cfg.Network
	if seat.Role == wire.RoleGateway {
		if own := n.Entry(m.cfg.Self); seat.ID() == m.cfg.Self && (seat.Member != own.Member || seat.URL != own.URL) {
			return false, fmt.Errorf("%w: send it through another gateway, which shows that one is left", wire.ErrQuorum)
		}
		return true, nil
	}
	group, index := m.position(seat.ID())
	committee, firstSize := n.Sequencers(), n.Sequencers().Size()
	if seat.Role == wire.RoleStorage {
		if !n.EverUsed(group) {
			return true, nil
		}
		committee, firstSize = n.Group(group), n.FirstSize(group)
	}
	var unfit []string
	for i, id := range committee.Nodes {
		if !m.fit.Has(uint8(i)) {
			m.cfg.Send(&m.ask, id)
			unfit = append(unfit, n.Name(id))
		}
	}
	late := m.cfg.Now().Sub(m.began) >= fitnessPatience
	// Storage that has lost its quorum gets it back by replacing the nodes that are gone. One whose receipts reach the
	// log is not, though this gateway may not hear it.
	gone := late && seat.Role == wire.RoleStorage && int(index) < committee.Size() && !m.fit.Has(index) &&
		m.signed[seat.Index] <= m.ask.Slot
	// A batch lies on the seats that there were at its time, so each earlier size must be able to spare this one too.
	for size := max(firstSize, int(index)+1); size <= max(committee.Size(), int(index)+1); size++ {
		needed := min(wire.QuorumOf(size), size-1)
		if gone {
			needed = size - wire.QuorumOf(size) + 1 // which rebuild a batch
		}
		switch others := m.others(size, index); {
		case others >= needed:
		case late:
			return false, fmt.Errorf(
				"%w: %d others of the first %d %s seats must be up and have caught up, and %d are (not: %s)",
				wire.ErrQuorum, needed, size, seat.Role, others, strings.Join(unfit, ", "))
		default:
			return false, nil
		}
	}
	return true, nil
}

// others counts the fit among the first seats, but for one.
func (m *seatFitness) others(size int, but uint8) (count int) {
	for _, e := range m.fit {
		if int(e.Index) < size && e.Index != but {
			count++
		}
	}
	return count
}

// position returns a node's storage group, if it has one, and its index in its committee.
func (m *seatFitness) position(id wire.NodeID) (group, index uint8) {
	if id.Role == wire.RoleStorage {
		return m.cfg.Network.Position(id.Index)
	}
	return 0, id.Index
}
