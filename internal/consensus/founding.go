package consensus

import "harborline.example/harborline/internal/wire"

// founding is the rule for the log's first slot. Sequencers that have all lost their disks, or have been set up again
// from their first folders, look like those of a new network, and would begin a second log with valid proofs. So a node
// that has seen no view end falls back only if some sequencer's disk is not blank, its registry has no hand-over, and a
// quorum of the first storage group knows of no slot. Nothing could be saved without that quorum anyway.
type founding struct {
	none, some wire.MemberSet // the storage nodes that have answered, by whether they know of a slot
	warned     bool
}

// unbegun reports whether the node knows of no decision. Those who finalized a slot keep its notarization, even if a
// power cut takes the finalization from them all.
func (e *Engine) unbegun() bool { return e.view == 1 }

func (e *Engine) blank() bool { return e.unbegun() && !e.join.trusted && !e.join.damaged }

// askHeads asks the storage nodes that have not answered.
func (e *Engine) askHeads() {
	if !e.unbegun() || e.join.signing {
		return
	}
	for _, id := range e.cfg.Network.Group(0).Nodes {
		if !e.founding.none.Has(id.Index) {
			e.cfg.Send(&wire.AskHead{}, id)
		}
	}
}

// HearHead takes a storage node's answer to wire.AskHead.
func (e *Engine) HearHead(from wire.NodeID, m *wire.Head) {
	e.gap.hear(from, m)
	if group, _ := e.cfg.Network.Position(from.Index); from.Role != wire.RoleStorage || group != 0 {
		return
	}
	if m.Slot == 0 {
		e.founding.none.Add(from.Index)
	} else {
		e.founding.some.Add(from.Index)
	}
}

// mayFound is given how many peers are blank.
func (e *Engine) mayFound(blankPeers int) bool {
	if !e.unbegun() {
		return true
	}
	f, storage := &e.founding, e.cfg.Network.Group(0)
	allBlank := e.blank() && blankPeers == e.committee.Size()-1
	refused := allBlank || e.cfg.Network.Epoch() > 0
	if !f.warned && (refused || f.some.Count() > storage.Faults()) {
		f.warned = true
		e.cfg.Log.Warn("no sequencer that answers has the log, and none will begin a second one: give them their disks back, "+
			"or for a network that has never run, the folders that init made",
			"all_disks_empty", allBlank, "storage_nodes_with_slots", f.some.Count())
	}
	return !refused && f.none.Count() >= storage.Quorum
}
