package executor

import "errors"

var errUnsaved = errors.New("the disk does not take the chain's newest state, so the next start runs the last slots again")

// cleanStop lets no further slot run, and waits for a checkpoint of those that have. If a call is not deterministic, that
// may be the only state with the results that clients were told.
type cleanStop struct {
	begun   bool
	settled func() // nil once it is called
	reason  error  // if the executor stops by itself
}

// Settle implements node.Settler.
func (r *replicator) Settle(settled func()) {
	if r.stop.begun, r.stop.settled = true, settled; r.running() {
		r.checkpointer.ForgetRefusal()
		r.signer.handOver()
	}
}

// stopIfOutvoted reports whether it has begun a stop. That is a clean one, since the peers may differ from each other too, so
// that all stop. Nobody goes on from an observer's state.
func (r *replicator) stopIfOutvoted() bool {
	err := r.checkpointer.Outvoted()
	if err == nil || r.stop.reason != nil {
		return false
	}
	if r.stop.begun, r.stop.reason = true, err; r.Observes() {
		r.Stop(err)
	}
	return true
}

// settle comes first in each turn.
func (r *replicator) settle() {
	settled := r.stop.settled
	if (settled == nil && r.stop.reason == nil) || r.awaitsSave() {
		return
	}
	if r.stop.reason != nil {
		r.Stop(r.stop.reason)
	}
	if settled != nil {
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
		r.Stop(errors.Join(r.stop.reason, errUnsaved))
		return false
	}
	return !saved
}
