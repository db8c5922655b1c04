// Package fitness asks a committee whether it can do without one of its seats, and storage groups whether they can take batches. The log's rules cannot know who is up, or
// who has rebuilt its shards.
//
// A gateway asks, so that it can tell the admins why it refuses a change. Sequencers ask again before they order the
// change, since a gateway may lie. Up to f of the answers may be false too, also from a node that has yet to find its damage.
package fitness

import (
	"fmt"
	"strings"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// Patience lets a storage node hear of the newest slot, and repair what it has just missed.
const Patience = 4 * time.Second

// Guard holds a change back until the nodes that it relies on have answered. The log's rules cannot know who is up, or
// who has rebuilt its shards. It guards admins against their mistakes, and is no defence against them. Changes of members
// are numbered, so the answers for one never serve another.
type Guard interface {
	Hear(from wire.NodeID, answer *wire.Fitness)
	// Check asks those that have not answered. It reports whether the change may go ahead, or else why it
	// never will.
	Check() (bool, error)
}

// Need is how many others of a committee must be fit. In a storage group, it takes so many holders to rebuild all that is saved.
type Need func(t wire.Thresholds, holders int) int

// Quorum leaves a committee that works without the seat.
func Quorum(t wire.Thresholds, _ int) int { return min(t.Quorum, t.Quorum+t.Absent-1) }

// Rebuild leaves storage the shards that rebuild a batch, and the stripes that rebuild a pack, if every answer is true.
func Rebuild(_ wire.Thresholds, holders int) int { return holders }

// SureRebuild leaves storage those though every liar's answer is false. Where the liars take all of a pack's margin, it is all the others.
func SureRebuild(t wire.Thresholds, holders int) int {
	return max(holders, min(holders+t.Liars, t.Quorum+t.Absent-1))
}

// SureRebuildOrQuorum is no more than a group works with. Were it more, absent members could never be done without. Packs
// still bear their margin: it takes more faults than that for the liars' answers to hide a loss.
func SureRebuildOrQuorum(t wire.Thresholds, holders int) int {
	return min(SureRebuild(t, holders), t.Quorum)
}

// Replaces reports whether a change takes a sequencer's or a storage node's seat from its key, and so gives up that node's data.
func Replaces(n *wire.Network, seat *wire.SeatChange) bool {
	if seat == nil || seat.Role == wire.RoleGateway {
		return false
	}
	held := n.Entry(seat.ID())
	return !held.Vacant() && held.Key != seat.Key
}

// Poll gathers the answers of the committee of a sequencer's or a storage node's seat.
type Poll struct {
	cfg    node.Config
	seat   wire.NodeID
	ask    wire.AskFitness
	began  time.Time
	fit    wire.MemberSet // by index in the committee
	packed wire.MemberSet // the fit ones that say so
	past   wire.MemberSet // the fit ones that hold all from before the group grew
}

// NewPoll returns a poll that has asked nobody yet.
func NewPoll(cfg node.Config, seat wire.NodeID, ask wire.AskFitness) *Poll {
	return &Poll{cfg: cfg, seat: seat, ask: ask, began: cfg.Now()}
}

// Hear needs no check of the sender's key: an answer from before a change is for a revision that has passed.
func (p *Poll) Hear(from wire.NodeID, answer *wire.Fitness) {
	wanted, _ := p.position(p.seat)
	if group, index := p.position(from); answer.Request == p.ask.Request && answer.Fit && from.Role == p.seat.Role && group == wanted {
		if p.fit.Add(index); answer.Packed {
			p.packed.Add(index)
		}
		if answer.HoldsPast {
			p.past.Add(index)
		}
	}
}

// HolderUnfit reports whether the seat has a node, and the patience has passed without that node being fit.
func (p *Poll) HolderUnfit() bool {
	_, index := p.position(p.seat)
	held := p.cfg.Network.Entry(p.seat)
	return p.late() && !held.Vacant() && !p.fit.Has(index)
}

// Check asks those that are not known to be fit. It reports whether enough are, or once the patience has passed, why not.
func (p *Poll) Check(need Need) (bool, error) {
	_, index := p.position(p.seat)
	return p.check(need, int(index)+1)
}

// check is told the least size of the committee whose batches the seat may keep.
func (p *Poll) check(need Need, leastSize int) (bool, error) {
	n := p.cfg.Network
	group, index := p.position(p.seat)
	committee, firstSize := n.Sequencers(), n.Sequencers().Size()
	if p.seat.Role == wire.RoleStorage {
		if !n.EverUsed(group) {
			return true, nil
		}
		committee, firstSize = n.Group(group), n.FirstSize(group)
	}
	var unfit []string
	for i, id := range committee.Nodes {
		if !p.fit.Has(uint8(i)) {
			p.cfg.Send(&p.ask, id)
			unfit = append(unfit, n.Name(id))
		}
	}
	// A batch lies on the seats that there were at its time, so each earlier size must be able to spare this one too, until enough of the
	// present seats hold the past.
	if p.past.Remove(index); p.past.Count() >= need(committee.Thresholds, pack.Holders(committee.Size(), committee.Thresholds)) && p.past.Count() > 0 {
		firstSize = committee.Size()
	}
	for size := max(firstSize, leastSize); size <= max(committee.Size(), int(index)+1); size++ {
		needed := need(committee.Thresholds, 0)
		if p.seat.Role == wire.RoleStorage {
			needed = need(n.GroupThresholds(size), p.holders(size))
		}
		switch others := p.others(size, index); {
		case others >= needed:
		case p.late():
			return false, fmt.Errorf(
				"%w: %d others of the first %d %s seats must be up and have caught up, and %d are (not: %s)",
				wire.ErrQuorum, needed, size, p.seat.Role, others, strings.Join(unfit, ", "))
		default:
			return false, nil
		}
	}
	return true, nil
}

// CheckReplacement is Check for a storage seat whose node's data is to be given up.
func (p *Poll) CheckReplacement() (bool, error) {
	need := SureRebuild
	if p.HolderUnfit() {
		need = SureRebuildOrQuorum
	}
	if p.cfg.Network.Rules().Since7() { // an added seat may have the last stripes from before its time
		return p.check(need, 1)
	}
	return p.Check(need)
}

// holders is how many of a storage group's first seats rebuild all that was saved while it had that size. If enough are fit for its
// batches, more than may lie have said whether it has packs.
func (p *Poll) holders(size int) int {
	t := p.cfg.Network.GroupThresholds(size)
	if p.packed.Count() > t.Liars {
		return pack.Holders(size, t)
	}
	return t.Shards()
}

func (p *Poll) late() bool { return p.cfg.Now().Sub(p.began) >= Patience }

// others counts the fit among the first seats, but for one.
func (p *Poll) others(size int, but uint8) (count int) {
	for i := range size {
		if i != int(but) && p.fit.Has(uint8(i)) {
			count++
		}
	}
	return count
}

// position returns a node's storage group, if it has one, and its index in its committee.
func (p *Poll) position(id wire.NodeID) (group, index uint8) {
	if id.Role == wire.RoleStorage {
		return p.cfg.Network.Position(id.Index)
	}
	return 0, id.Index
}
