package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// fence keeps sequencers from beginning a second log. If a quorum of them start on old or empty disks, their own records
// look like those after a blackout. But storage nodes follow the log too. So a node falls back to signing only once a quorum
// of a storage group knows of no slot that it lacks. Nothing could be saved without such a quorum anyway.
//
// The first slot needs more, since storage may have been set up again too: some sequencer's disk must not be blank, and
// the registry must have no hand-over.
type fence struct {
	answered wire.MemberSet
	heads    [wire.MaxMembers]wire.Slot // by storage seat
	warned   bool
}

// unbegun reports whether the node knows of no decision. Those who finalized a slot keep its notarization, even if a
// power cut takes the finalization from them all.
func (e *Engine) unbegun() bool { return e.view == 1 }

func (e *Engine) blank() bool { return e.unbegun() && !e.join.trusted && !e.join.damaged }

func (e *Engine) askHeads() {
	if !e.join.signing {
		e.cfg.Send(&wire.AskHead{}, e.cfg.Network.Storage().Nodes...)
	}
}

// HearHead takes a storage node's answer to wire.AskHead.
func (e *Engine) HearHead(from wire.NodeID, m *wire.Head) {
	e.gap.hear(from, m)
	if f := &e.fence; from.Role == wire.RoleStorage {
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
	agree, contradict := e.storageOn(held)
	allBlank := e.blank() && blankPeers == e.committee.Size()-1
	unfounded := e.unbegun() && (allBlank || e.cfg.Network.Epoch() > 0)
	if agree && !unfounded {
		return true
	}
	if f := &e.fence; !f.warned && e.reached(now, e.join.progressed.Add(maxTimeout)) {
		switch f.warned = unfounded || contradict; {
		case f.warned && e.unbegun():
			e.cfg.Log.Warn("no sequencer that answers has the log, and none will begin a second one: give them their disks back, "+
				"or for a network that has never run, the folders that init made", "all_disks_empty", allBlank)
		case f.warned:
			e.cfg.Log.Warn("storage has read slots that no sequencer that answers has: give them their own disks, "+
				"or if those are lost, run \"harborline recover\"", "slot", held)
		}
	}
	return false
}

// storageOn reports whether a quorum of some group in use knows of no slot past this one, and whether more of one group
// than may lie know of such a slot.
func (e *Engine) storageOn(slot wire.Slot) (agree, contradict bool) {
	agree = slices.ContainsFunc(e.cfg.Network.GroupsInUse(), func(number uint8) bool {
		group, within, past := e.cfg.Network.Group(number), 0, 0
		for _, id := range group.Nodes {
			if e.fence.heads[id.Index] > slot {
				past++
			} else if e.fence.answered.Has(id.Index) {
				within++
			}
		}
		contradict = contradict || past > group.Faults()
		return within >= group.Quorum
	})
	return agree, contradict
}
