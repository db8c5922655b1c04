package executor

import "errors"

var errUnsaved = errors.New("the disk does not take the chain's newest state, so the next start runs the last slots again")

// cleanStop lets no further slot run, and waits for a checkpoint of those that have. If a call is not deterministic, that
// may be the only state with the results that clients were told.
type cleanStop struct {
	begun   bool
	settled func() // nil once it is called
}

// Settle implements node.Settler.
func (r *replicator) Settle(settled func()) {
	if r.stop = (cleanStop{true, settled}); r.running() {
		r.checkpointer.ForgetRefusal()
	}
}

// settle comes first in each turn.
func (r *replicator) settle() {
	if settled := r.stop.settled; settled != nil && !r.awaitsSave() {
		r.stop.settled = nil
		settled()
	}
}

func (r *replicator) awaitsSave() bool {
	if !r.running() || !r.checked() {
		return false
	}
	// Replayed slots may become final only through later ones, and this process has told nothing of them until then.
	if (r.runner.Replaying() || r.runner.OwesJournal()) && !r.runner.Idle() {
		return false
	}
	saved, refused := r.checkpointer.SaveAll()
	if !saved && refused {
		r.Stop(errUnsaved)
		return false
	}
	return !saved
}
