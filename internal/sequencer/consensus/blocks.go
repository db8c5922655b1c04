package consensus

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxRounds bounds what a node that is far behind keeps of the present. Past it, the views below the floor are
	// dropped, and come back as history.
	maxRounds = 4096
	// maxUnwritten is how many blocks and decisions may wait for a vote to take them to the journal.
	maxUnwritten = 8
)

// candidate is a block that may become final.
type candidate struct {
	block     *wire.Block
	hash      sig.Hash
	seen      time.Time
	entry     *ledger.Entry // with state, set once the block is known to follow from its parent
	state     *ledger.State
	invalid   bool
	journaled bool

	// These are set once this node has proposed the block, or found it fit.
	train wire.Train
	place int            // how many blocks of its train come before it
	ends  []wire.ChainID // the chains of the bundles that it ends
}

// hold keeps a block, unless its body is not its header's.
func (e *Engine) hold(block *wire.Block) *candidate {
	hash := block.Header.Hash()
	if e.blocks[hash] == nil && block.Body.Digest() == block.Header.Body {
		e.blocks[hash] = &candidate{block: block, hash: hash, seen: e.cfg.Now()}
	}
	return e.blocks[hash]
}

// resolve returns a block with its state, or nil if it or an ancestor is missing or invalid. A block goes to the
// journal here, and so ahead of any vote for it or for a child.
func (e *Engine) resolve(hash sig.Hash) *candidate {
	if hash == e.Final().Hash {
		return e.final
	}
	c := e.blocks[hash]
	if c == nil || c.invalid {
		return nil
	}
	if c.state == nil {
		parent := e.resolve(c.block.Header.Parent)
		if parent == nil || c.block.Header.View.Epoch() != e.epoch() {
			return nil
		}
		if err := e.follow(c, parent); err != nil {
			e.cfg.Log.Warn("a leader proposed an invalid block", "view", c.block.Header.View, "error", err)
			c.invalid = true
			return nil
		}
		e.host.Turned()
	}
	if !c.journaled {
		c.journaled = true
		e.journal(c.block)
	}
	return c
}

func (e *Engine) journal(block *wire.Block) {
	if len(e.record.Blocks) >= maxUnwritten {
		e.persist(func() {})
	}
	e.record.Blocks = append(e.record.Blocks, *block)
}

// notarized returns the block that a quorum notarized in a view. A finalization implies that.
func (e *Engine) notarized(view wire.View) (sig.Hash, bool) {
	if view == e.Final().View {
		return e.Final().Hash, true
	}
	for _, kind := range []wire.VoteKind{wire.Notarize, wire.Finalize} {
		if d := e.decided(view, kind); d != nil {
			return d.Ballot.Block, true
		}
	}
	return sig.Hash{}, false
}

// parent returns the newest block that a proposal in this view may build on, or nil if something is missing.
func (e *Engine) parent() *candidate {
	for view := e.view - 1; ; view-- {
		if hash, ok := e.notarized(view); ok {
			if c := e.resolve(hash); c != nil {
				return c
			}
		}
		if e.decided(view, wire.Nullify) == nil {
			return nil
		}
	}
}

// extendsLog reports whether a parent is notarized, and every view since is nullified.
func (e *Engine) extendsLog(parent sig.Hash) bool {
	for view := e.view - 1; ; view-- {
		if hash, ok := e.notarized(view); ok && hash == parent {
			return true
		}
		if e.decided(view, wire.Nullify) == nil {
			return false
		}
	}
}

func (e *Engine) commitFinalized() {
	for len(e.waiting) > 0 && e.resolve(e.waiting[0].Ballot.Block) != nil {
		d := e.waiting[0]
		var chain []*candidate
		var headers []wire.BlockHeader
		for hash := d.Ballot.Block; hash != e.Final().Hash; {
			c := e.blocks[hash]
			if c == nil {
				e.cfg.Stop(fmt.Errorf("view %d finalized a fork: too many sequencers lie", d.Ballot.View))
				return
			}
			chain, headers, hash = append(chain, c), append(headers, c.block.Header), c.block.Header.Parent
		}
		slices.Reverse(chain)
		slices.Reverse(headers)
		for i, c := range chain {
			if c.entry != nil { // not a filler
				c.entry.Finality = e.finality(headers[i:], d)
				e.commit(c, d)
			}
		}
		e.prune(max(d.Ballot.View, e.Final().View))
	}
	if e.floor > e.Final().View {
		e.fetch.lacking = true
		if len(e.rounds) > maxRounds {
			e.prune(e.floor - 1)
		}
	}
	if len(e.record.Decisions) > maxUnwritten {
		e.persist(func() {})
	}
}

func (e *Engine) commit(c *candidate, by *wire.Decision) {
	e.pace.committed(c, e.final)
	e.pace.noteTurn(c, e.final)
	e.final, e.finalized = c, by
	e.raiseFloor(by.Ballot.View)
	e.timeFinal(c)
	e.laggards.committed(by.Ballot.View, e.cfg.Now())
	e.host.Commit(c.entry, c.state)
	if len(c.block.Body.Changes) > 0 { // it may name a slot close ahead, as an upgrade does
		e.Hurry()
	}
	for _, nonce := range c.block.Body.Nonces {
		e.pace.hurriedUntil = max(e.pace.hurriedUntil, c.state.Slot+wire.Slot(e.pace.depth())+1) // past the views in which it abstains
		if e.nonces[nonce.Sequencer] == nonce.Value {
			e.nonces[nonce.Sequencer] = 0
		}
		if !e.join.signing && nonce == (wire.Nonce{Sequencer: e.cfg.Self.Index, Value: e.join.nonce}) {
			e.joinByNonce()
		}
	}
	if handedOver(c.state, c.block.Header.View) {
		e.handOver()
	}
}

// prune forgets the views up to one that is finalized.
func (e *Engine) prune(through wire.View) {
	maps.DeleteFunc(e.rounds, func(view wire.View, _ *round) bool { return view <= through })
	maps.DeleteFunc(e.blocks, func(_ sig.Hash, c *candidate) bool { return c.block.Header.View <= through })
	e.waiting = slices.DeleteFunc(e.waiting, func(d *wire.Decision) bool { return d.Ballot.View <= through })
}

// Adopt takes consecutive slots whose proofs the caller has verified. It passes over those that it has.
func (e *Engine) Adopt(slots []wire.FinalBlock) {
	for i := range slots {
		f := &slots[i]
		if f.Block.Header.Slot != e.Final().Slot+1 {
			continue
		}
		if f.Block.Header.Parent != e.Final().Hash {
			sign := fmt.Sprintf("their slot %d does not follow its own", f.Block.Header.Slot)
			e.cfg.Stop(follower.SecondLog(sign, "empty this sequencer's data folder"))
			return
		}
		entry, state, err := ledger.Apply(e.cfg.Network, e.Final(), &f.Block)
		if err != nil {
			e.cfg.Stop(fmt.Errorf("the final slot %d does not fit this node's log: %w", f.Block.Header.Slot, err))
			return
		}
		entry.Finality, e.adopted, e.fetch.adoptedAt = f.Finality, append(e.adopted, entry), e.cfg.Now()
		d := finalizationOf(entry)
		e.audit(d)
		e.commit(&candidate{block: &entry.Block, hash: state.Hash, seen: e.cfg.Now(), entry: entry, state: state}, d)
	}
	e.prune(e.Final().View)
	// The last proof may reach past the last slot, and is then what makes the blocks in between final.
	if d := e.finalized; d != nil && e.isNews(d) {
		e.decide(d)
	}
}

// Stored says that the slots up to a view are safe outside the journal.
func (e *Engine) Stored(view wire.View) {
	e.adopted = slices.DeleteFunc(e.adopted, func(entry *ledger.Entry) bool { return entry.Block.Header.View <= view })
}

// secure journals the adopted slots that are not stored, once catching up ends. A node that lost its disk may have
// been one of the few that held them, so it is not back until it holds them again.
func (e *Engine) secure() {
	if !e.join.signing || !e.knowsItsVotes() || e.fetch.lacking || (e.join.securing && len(e.adopted) == 0) {
		return
	}
	e.journalAdopted()
	e.join.securing = true
	e.persist(func() { e.join.secured = true })
}

// keepAdopted journals them also if catching up stands still. Their other holders may be gone, and a recovery is then
// planned by what this node tells.
func (e *Engine) keepAdopted(now time.Time) {
	if len(e.adopted) > 0 && e.reached(now, e.fetch.adoptedAt.Add(standstill)) {
		e.journalAdopted()
		e.persist(func() {})
	}
}

func (e *Engine) journalAdopted() {
	for _, entry := range e.adopted {
		e.journal(&entry.Block)
		e.record.Decisions = append(e.record.Decisions, *finalizationOf(entry))
	}
	e.adopted = nil
}

func finalizationOf(entry *ledger.Entry) *wire.Decision {
	return entry.Finality.Decision(&entry.Block.Header)
}
