package consensus

import (
	"slices"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// A block that changes a sequencer's key is the hand-over: the last slot of its epoch. Each epoch is a run of Simplex
// by itself, with its own views and committee, that starts from the slot before it. So no two committees ever vote
// on one view, and the argument for one committee is all that safety needs.
//
// The hand-over may be notarized in a view that is never finalized. Its epoch then goes on with fillers: empty blocks
// that never become slots, and serve only to finalize their ancestors. Every final block of the epoch descends from
// the hand-over or leads to it, so all nodes leave the epoch at the same block, whichever finalization they saw. They
// leave only once they hold one, and write it down before they vote again, since no later committee can replace it.

// epoch is the one in which the next slot is decided.
func (e *Engine) epoch() wire.Epoch { return e.Final().View.Epoch() }

// votesIn reports whether this key has a vote in a view.
func (e *Engine) votesIn(view wire.View) bool { return e.seated && view.Epoch() == e.epoch() }

// handedOver reports whether a state lies past the end of a view's epoch, so that only a filler can follow.
func handedOver(s *ledger.State, view wire.View) bool { return s.View.Epoch() > view.Epoch() }

// filler has slot 0, which no proof of finality holds for.
func filler(parent *candidate, view wire.View) *wire.Block {
	block := &wire.Block{Header: wire.BlockHeader{View: view, Parent: parent.hash}}
	block.Header.Body = block.Body.Digest()
	return block
}

// follow works out the state after a block whose parent has one.
func (e *Engine) follow(c, parent *candidate) (err error) {
	switch view := c.block.Header.View; {
	case !handedOver(parent.state, view):
		c.entry, c.state, err = ledger.Apply(e.cfg.Network, parent.state, c.block)
	case view <= parent.block.Header.View || c.hash != filler(parent, view).Header.Hash():
		err = ledger.ErrHeader
	default:
		c.state = parent.state
	}
	return err
}

// seat takes the committee of the next slot.
func (e *Engine) seat() {
	e.committee = e.Final().Registry().Sequencers()
	e.seated = e.committee.Members[e.cfg.Self.Index].Key == e.cfg.Key.Public() && e.inEra()
}

// lacksHandover reports whether the registry proves a hand-over that the node's log, which has begun, has not come to.
func (e *Engine) lacksHandover() bool { return !e.unbegun() && e.cfg.Network.Epoch() > e.epoch() }

// takeHandover finalizes the epoch's hand-over by the proof in the registry, if the node has learnt that from outside
// consensus. The committee may be unable to finalize it again: a retired key signs no more, and nobody hears it.
//
// The registry outlives a disk, and must not pass for the log: a finalization reaches every journal, and the log would
// wait for its slots for good. So only a node that holds the block takes it. Its voters do, and the others ask them.
func (e *Engine) takeHandover() {
	if !e.lacksHandover() || e.proven > e.epoch() {
		return
	}
	later := e.cfg.Network.Amendments()[e.Final().Registry().Registry().Changes:]
	at := slices.IndexFunc(later, func(a wire.Amendment) bool {
		return a.Handover != nil && e.cfg.Network.After(a.Slot).Epoch() > e.epoch()
	})
	if at < 0 || later[at].Handover.Header.View.Epoch() != e.epoch() || e.blocks[later[at].Handover.Header.Hash()] == nil {
		return
	}
	e.proven = e.epoch() + 1
	proof := later[at].Handover
	for _, header := range proof.Finality.Descendants { // fillers, whose bodies are empty
		e.hold(&wire.Block{Header: header})
	}
	if d := proof.Finality.Decision(&proof.Header); e.isNews(d) {
		e.decide(d)
	}
}

// handOver enters the epoch that follows the last slot.
func (e *Engine) handOver() {
	old, entry := e.committee, e.final.entry
	if entry.Block.Header.View <= e.join.forgot { // a lost disk may have been the only one to hold its finalization, and have voted on
		e.join.forgot = e.Final().View + forgottenPast
	}
	if !slices.Contains(e.adopted, entry) {
		e.adopted = append(e.adopted, entry)
	}
	e.journalAdopted()
	for _, header := range entry.Finality.Descendants {
		e.journal(&wire.Block{Header: header})
	}
	e.seat()
	e.raiseFloor(e.Final().View)
	e.persist(func() {})
	e.replaceCommittee(old)
}

// replaceCommittee forgets what was known of the members of an earlier epoch.
func (e *Engine) replaceCommittee(old *wire.Committee) {
	for i, member := range e.committee.Members {
		if member.Key != old.Members[i].Key {
			e.pace.replaced(i)
			e.nonces[i] = 0
		}
	}
	if !e.join.signing {
		clear(e.join.answers)
		e.rollCall, e.join.forgot = rollCall{}, 0
		e.join.answers[e.cfg.Self.Index], e.nonces[e.cfg.Self.Index] = answeredJoining, e.join.nonce
	}
	e.metrics.epoch.Set(float64(e.epoch()))
}
