package gateway

import (
	"fmt"
	"strings"
	"time"

	"harborline.example/harborline/internal/wire"
)

// fitnessPatience lets a storage node hear of the newest slot, and repair what it has just missed.
const fitnessPatience = 4 * time.Second

// muster holds a change of a seat back until the rest of its committee has shown that it can do without that seat.
// The log's rules cannot know who is up, or who has rebuilt its shards. It guards admins against their mistakes, and
// is no defence against them. Changes of members are numbered, so one muster's answers never serve two.
type muster struct {
	ask   wire.AskFitness
	began time.Time
	fit   wire.Tally
}

// hearFitness needs no check of the sender's key: an answer from before a change is for a revision that has passed.
func (g *Gateway) hearFitness(from wire.NodeID, m *wire.Fitness) {
	for _, p := range g.petitioners {
		if seat := p.change.Change.Seat; seat != nil && seat.Role == from.Role && p.muster.ask.Request == m.Request {
			p.muster.fit.Add(wire.Endorsement{Index: from.Index})
		}
	}
}

// mustered reports whether the change may go to the sequencers, or else why it never will.
func (p *petitioner) mustered() (bool, error) {
	seat, m := p.change.Change.Seat, &p.muster
	if seat == nil {
		return true, nil
	}
	if seat.Role == wire.RoleGateway {
		if own := p.net.Entry(p.cfg.Self); seat.ID() == p.cfg.Self && (seat.Member != own.Member || seat.URL != own.URL) {
			return false, fmt.Errorf("%w: send it through another gateway, which shows that one is left", wire.ErrQuorum)
		}
		return true, nil
	}
	if m.began.IsZero() {
		m.began, m.ask = p.cfg.Now(), wire.AskFitness{Request: p.cfg.Rand().Uint64(), Slot: p.newest.Slot}
	}
	committee := p.net.Sequencers()
	if seat.Role == wire.RoleStorage {
		committee = p.net.Storage()
	}
	others, unfit := 0, []string{}
	for _, id := range committee.Nodes {
		if !m.fit.Has(id.Index) {
			p.cfg.Send(&m.ask, id)
			unfit = append(unfit, p.net.Name(id))
		} else if id != seat.ID() {
			others++
		}
	}
	needed := wire.QuorumOf(max(committee.Size(), int(seat.Index)+1))
	if others >= needed || p.cfg.Now().Sub(m.began) < fitnessPatience {
		return others >= needed, nil
	}
	// Storage that has lost its quorum gets it back by replacing the nodes that are gone.
	gone := seat.Role == wire.RoleStorage && int(seat.Index) < committee.Size() && !m.fit.Has(seat.Index)
	if gone && others >= int(p.net.Coding().Needed) {
		return true, nil
	}
	return false, fmt.Errorf("%w: it takes %d other %s nodes that are up and have caught up, and there are %d (not: %s)",
		wire.ErrQuorum, needed, seat.Role, others, strings.Join(unfit, ", "))
}
