package consensus

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// An engine votes in one era. The era's last kept block is a hand-over like any other, but it is final by the era's record,
// and needs no quorum of the old committee. Until the node has come to that block, it only fetches slots.
//
// A recovery loses nothing if f+1 sequencers with whole disks stop voting, and it keeps the highest block that any of them
// knows to be notarized. A final block has a quorum's votes to finalize, so one of them has cast such a vote, and holds the
// notarization. Every block that was notarized in a later view descends from it. And too few are left to finalize another.

// inEra reports whether the node's log has come to the present era.
func (e *Engine) inEra() bool { return e.Final().Registry().Era() == e.cfg.Network.Era() }

// finality proves the first of a chain of headers, given the decision that finalizes the last. If that has no votes, an era's
// record names its block, and has the proof for the blocks before those that it names.
func (e *Engine) finality(chain []wire.BlockHeader, d *wire.Decision) wire.Finality {
	if len(d.Votes) > 0 {
		return wire.Finality{Descendants: chain[1:], Votes: d.Votes}
	}
	named := e.cfg.Network.EndAt(wire.FinalHeader{Header: chain[len(chain)-1]}).Final
	if chain[0].Slot >= named.Header.Slot {
		return wire.Finality{}
	}
	upToNamed := chain[1 : 1+named.Header.Slot-chain[0].Slot]
	return wire.Finality{Descendants: slices.Concat(upToNamed, named.Finality.Descendants), Votes: named.Finality.Votes}
}

// lostLogIsStale reports whether clients have stopped believing the slots that a recovery has lost. Nodes that were cut off
// may go on showing those, so the log goes on only then.
func (e *Engine) lostLogIsStale(now time.Time) bool {
	lost := e.cfg.Network.LostUntil()
	return lost == 0 || e.pace.clock.time(now) > lost.Add(proof.MaxAge)
}

// FromBackup says that the journal is a backup's, which lacks this key's later votes. The node then signs only once a block
// with its nonce is final. It is called before Start.
func (e *Engine) FromBackup() { e.join.restored = true }

// Renounce ends this engine's voting for good. It calls durable once all that the engine knows is on disk.
func (e *Engine) Renounce(durable func()) {
	e.renounced = true
	e.journalAdopted()
	e.persist(durable)
}

// Pause keeps the engine from voting until a moment.
func (e *Engine) Pause(until time.Time) { e.pausedUntil = latest(e.pausedUntil, until) }

// Halted reports whether the engine is kept from voting. It still takes the blocks and decisions of its peers.
func (e *Engine) Halted() bool {
	return e.renounced || (!e.pausedUntil.IsZero() && e.cfg.Now().Before(e.pausedUntil))
}

// Whole reports whether the node has a vote in the present era, and knows all that its key has cast there.
func (e *Engine) Whole() bool { return e.seated && e.knowsItsVotes() }

// notarizedEnd returns the highest notarized block past the last slot that the node holds with all its ancestors, if any.
func (e *Engine) notarizedEnd() (*candidate, *wire.Decision) {
	for _, view := range slices.Backward(slices.Sorted(maps.Keys(e.rounds))) {
		if d := e.decided(view, wire.Notarize); d != nil {
			if c := e.resolve(d.Ballot.Block); c != nil && c != e.final && c.state.Slot <= e.Final().Slot+wire.MaxTail {
				return c, d
			}
		}
	}
	return nil, nil
}

// Tail returns the blocks of a wire.LogEnd that follow the last slot, their notarization, and the state after them.
func (e *Engine) Tail() (tail []wire.BlockHeader, notarization wire.Finality, after *ledger.State) {
	end, d := e.notarizedEnd()
	if end == nil {
		return nil, notarization, e.Final()
	}
	for c := end; c != e.final; c = e.resolve(c.block.Header.Parent) {
		if c.entry == nil { // a filler
			notarization.Descendants = append(notarization.Descendants, c.block.Header)
		} else {
			tail = append(tail, c.block.Header)
		}
	}
	slices.Reverse(tail)
	slices.Reverse(notarization.Descendants)
	notarization.Votes = d.Votes
	return tail, notarization, end.state
}

// Body returns that of a block which may become final, or nil.
func (e *Engine) Body(block sig.Hash) *wire.Body {
	if c := e.blocks[block]; c != nil {
		return &c.block.Body
	}
	return nil
}

// Supply takes a block that the node has got by other means than its peers. It counts only if a decision names it or a descendant.
func (e *Engine) Supply(block *wire.Block) {
	if block.Header.View > e.Final().View {
		e.hold(block)
	}
}

// Notarized is the highest view past the last slot in which the node knows of a notarized block, or zero.
func (e *Engine) Notarized() (highest wire.View) {
	if e.floor > e.Final().View {
		highest = e.floor
	}
	if d := e.rollCall.proven; d != nil && d.Ballot.View > e.Final().View {
		highest = max(highest, d.Ballot.View)
	}
	for view := range e.rounds {
		if _, notarized := e.notarized(view); notarized && view > e.Final().View {
			highest = max(highest, view)
		}
	}
	return highest
}

// Carryover gathers from the journal of an earlier era what the present one keeps. Votes are not among that.
type Carryover struct {
	disk          joining // only for what it says of the disk
	blocks        map[sig.Hash]*wire.Block
	sound         map[sig.Hash]bool // the block's body was its header's when it came
	finalizations []wire.Decision
}

// Add takes what Engine.Restore does.
func (c *Carryover) Add(r *Record) {
	if c.disk.noteRecord(r); r == nil {
		return
	}
	for i := range r.Blocks {
		c.addBlock(&r.Blocks[i])
	}
	for _, d := range r.Decisions {
		if d.Ballot.Kind == wire.Finalize {
			c.finalizations = append(c.finalizations, d)
		}
	}
}

// AddSlot takes one from the store that may be kept.
func (c *Carryover) AddSlot(f *wire.FinalBlock) {
	c.finalizations = append(c.finalizations, *f.Finality.Decision(&f.Block.Header))
	c.addBlock(&f.Block)
	for _, header := range f.Finality.Descendants {
		if header.Slot == 0 { // a filler, whose body is empty
			c.addBlock(&wire.Block{Header: header})
		}
	}
}

func (c *Carryover) addBlock(block *wire.Block) {
	if c.blocks == nil {
		c.blocks, c.sound = map[sig.Hash]*wire.Block{}, map[sig.Hash]bool{}
	}
	named := new(wire.Finality).Decision(&block.Header) // it holds if an era's record names the block
	// A spoilt copy is carried only for want of a sound one, since it may yet be mended.
	if hash := named.Ballot.Block; !c.sound[hash] {
		c.blocks[hash], c.sound[hash] = block, block.Body.Digest() == block.Header.Body
	}
	c.finalizations = append(c.finalizations, *named)
}

// Check takes the blocks of a Record as they were read back from the new journal. The old one may go only if they are all there, and as
// sound as they came.
func (c *Carryover) Check(written *Record, read []wire.Block) error {
	if len(read) != len(written.Blocks) {
		return fmt.Errorf("it has %d of %d blocks", len(read), len(written.Blocks))
	}
	for i := range read {
		b, hash := &read[i], written.Blocks[i].Header.Hash()
		if b.Header.Hash() != hash || (c.sound[hash] && b.Body.Digest() != b.Header.Body) {
			return fmt.Errorf("the block of slot %d has changed on its way", written.Blocks[i].Header.Slot)
		}
	}
	return nil
}

// Record returns the first of the new journal. It has the blocks past a stored view that n proves to be final.
func (c *Carryover) Record(n *wire.Network, stored wire.View) *Record {
	r := &Record{Trusted: c.disk.trusted, Joined: true}
	carried := map[sig.Hash]bool{}
	for _, d := range c.finalizations {
		if d.Ballot.View <= stored || !c.proves(n, &d) {
			continue
		}
		r.Decisions, r.View = append(r.Decisions, d), max(r.View, d.Ballot.View)
		for hash := d.Ballot.Block; !carried[hash] && c.blocks[hash] != nil && c.blocks[hash].Header.View > stored; {
			carried[hash], r.Blocks = true, append(r.Blocks, *c.blocks[hash])
			hash = c.blocks[hash].Header.Parent
		}
	}
	return r
}

func (c *Carryover) proves(n *wire.Network, d *wire.Decision) bool {
	finality := wire.Finality{Votes: d.Votes}
	block := c.blocks[d.Ballot.Block]
	for ; block != nil && block.Header.Slot == 0; block = c.blocks[block.Header.Parent] { // a filler
		finality.Descendants = slices.Insert(finality.Descendants, 0, block.Header)
	}
	return block != nil && finality.Verify(n, &block.Header) == nil
}
