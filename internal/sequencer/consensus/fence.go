package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// fence keeps sequencers from beginning a second log. If a quorum of them start on old or empty disks, their own records
// look like those after a blackout. But storage nodes follow the log too. So a node falls back to signing only once a quorum
// of each storage group in use knows of no slot that it lacks. One group cannot speak for another: it may have been down while
// the other saved batches.
//
// The first slot needs more, since storage may have been set up again too: some sequencer's disk must not be blank, and
// the registry must have no hand-over.
type fence struct {
	answered wire.MemberSet
	heads    [wire.MaxMembers]wire.Slot // by storage seat
}

// unbegun reports whether the node knows of no decision. Those who finalized a slot keep its notarization, even if a
// power cut takes the finalization from them all.
func (e *Engine) unbegun() bool { return e.view == 1 }

func (e *Engine) blank() bool { return e.unbegun() && !e.join.trusted && !e.join.damaged }

func (e *Engine) askHeads() {
	if !e.join.signing {
		e.cfg.Send(&wire.AskHead{}, e.cfg.Network.Storage().Nodes...)
		e.askFinalizations()
	}
}

// HearHead takes a storage node's answer to wire.AskHead.
func (e *Engine) HearHead(from wire.NodeID, m *wire.Head) {
	e.gap.hear(from, m)
	if f := &e.fence; from.Role == wire.RoleStorage {
		e.pace.clock.hearStorage(from.Index, m.Clock)
		f.answered.Add(from.Index)
		f.heads[from.Index] = max(f.heads[from.Index], m.Slot)
	}
}

// passesFence is given how many peers are blank.
func (e *Engine) passesFence(blankPeers int, now time.Time) bool {
	held := e.Final().Slot
	if end, _ := e.notarizedEnd(); end != nil {
		held = end.state.Slot
	}
	n, agree, contradict := e.cfg.Network, true, false
	for number := range n.GroupCount() {
		group := n.Group(number)
		ahead := countSeats(group, func(seat uint8) bool { return e.fence.heads[seat] > held })
		if slices.Contains(n.GroupsInUse(), number) && countSeats(group, e.fence.answered.Has)-ahead < group.Quorum {
			agree = false
		}
		contradict = contradict || ahead > group.Liars
	}
	allBlank := e.blank() && blankPeers == e.committee.Size()-1
	unfounded := e.unbegun() && (allBlank || n.Epoch() > 0)
	switch {
	case unfounded || (contradict && e.unbegun()):
		e.explainWait(now, "no sequencer that answers has the log, and none will begin a second one: give them their disks back, "+
			"or for a network that has never run, the folders that init made")
	case contradict:
		e.explainWait(now, "storage has read slots that no sequencer that answers has: give them their own disks"+orRecover)
	case agree:
		return true
	default:
		e.explainWait(now, "too few storage nodes answer to confirm that this node has the whole log: start those of every group"+orRecover)
	}
	return false
}

func countSeats(group *wire.Committee, holds func(seat uint8) bool) (count int) {
	for _, id := range group.Nodes {
		if holds(id.Index) {
			count++
		}
	}
	return count
}
