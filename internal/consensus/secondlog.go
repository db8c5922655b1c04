package consensus

import (
	"fmt"

	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/wire"
)

// Sequencers that are restored from a backup make a second log, with the keys and views of the lost one. So the decisions
// of each hold in the other, and one that reached a journal would have that node wait for its slots for good.
//
// In one log, a later time means a later slot and view, and no fewer changes of the registry. A peer whose last slot breaks
// that has another log, and nothing that it tells is taken. The lost log is the one that is dated earlier. A node that has
// it stops, at a proven slot of the other, or on the word of more peers than may lie.
type otherLogs struct {
	later  [wire.MaxMembers]bool // by each peer's last answer
	warned bool
}

// ofAnotherLog reports whether the sender's last slot cannot be of this node's log.
func (e *Engine) ofAnotherLog(from wire.NodeID, m *wire.Views) bool {
	o, last := &e.otherLogs, e.Final()
	other := contradicts(m, last)
	if o.later[from.Index] = other && m.Time > last.Time; !other {
		return false
	}
	witnesses := 0
	for _, later := range o.later {
		if later {
			witnesses++
		}
	}
	if witnesses > e.committee.Faults() {
		e.stopAsLost(fmt.Sprintf("their slot %d cannot be of one log with its own", m.Slot))
	} else if !o.warned {
		o.warned = true
		e.cfg.Log.Warn("ignoring a sequencer that tells of another log, as after a restore that left one of them out",
			"peer", e.cfg.Network.Name(from))
	}
	return true
}

func contradicts(m *wire.Views, last *ledger.State) bool {
	registry := last.Registry().Registry()
	switch {
	case m.Time == 0 || last.Time == 0: // before the first slot
		return false
	case m.Registry.Changes == registry.Changes && m.Registry != registry:
		return true
	case m.Time > last.Time:
		return m.Slot <= last.Slot || m.View <= last.View || m.Registry.Changes < registry.Changes
	case m.Time < last.Time:
		return m.Slot >= last.Slot || m.View >= last.View || m.Registry.Changes > registry.Changes
	}
	return false
}

func (e *Engine) stopAsLost(sign string) {
	e.cfg.Stop(follower.SecondLog(sign, "empty this sequencer's data folder, and remove the file "+wire.RegistryFile+" beside it"))
}
