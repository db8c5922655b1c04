package follower

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// A recovery begins a new era, and a follower never leaves its own. Within an era there is a second log only if the
// sequencers and the storage nodes were all started on old disks by mistake. Its proofs are valid, so a follower keeps
// the mark of one block, and stops at any final slot that cannot be of one log with that block.

// ErrSecondLog stops a node that has the proofs of two logs.
var ErrSecondLog = errors.New("what this node has read is not of the log that the sequencers have")

const (
	// A marked block is asked for often while the node waits for it, and seldom once it goes on without.
	askSoon, askLater = 250 * time.Millisecond, 10 * time.Second
	// proofPatience is how long a node that is given slots waits for that block, which may be in archives that are down.
	proofPatience = time.Second
)

// SecondLog returns an ErrSecondLog. The remedy is what the node needs in order to follow the sequencers' log.
func SecondLog(sign, remedy string) error {
	return fmt.Errorf("%w: %s; they have been started on old disks, so stop them all, and start them on their own disks "+
		"or run \"harborline recover\"; to follow their log as it is, %s", ErrSecondLog, sign, remedy)
}

// Mark names a block. The zero value is of none, and fits any log.
type Mark struct {
	Slot  wire.Slot
	Block sig.Hash // zero in a mark that an earlier release has stored
	// These show a second log even while it lacks the block's slot, or cannot read it.
	Time      wire.Time
	LastSlice wire.Slot // the topic's last that is not empty, up to Slot
}

// MarkOf returns the mark of a slice's block.
func MarkOf(p *wire.ProvenSlice) Mark {
	m := Mark{Slot: p.Header.Slot, Block: p.Header.Hash(), Time: p.Header.Time, LastSlice: p.Header.Slot}
	if p.Slice.Empty() {
		m.LastSlice = p.Slice.Prev
	}
	return m
}

// excludes reports whether a slice cannot be of the marked block's log.
func (m *Mark) excludes(p *wire.ProvenSlice) bool {
	h := &p.Header
	if block, named := m.blockIn(h); named {
		return block != m.Block
	}
	return m.Slot != 0 && ((h.Slot <= m.Slot && h.Time > m.Time) || (h.Slot >= m.Slot && h.Time < m.Time) ||
		(h.Slot > m.Slot && p.Slice.Prev <= m.Slot && p.Slice.Prev != m.LastSlice))
}

// blockIn returns the hash that a header gives for the marked slot, if the two can be compared.
func (m *Mark) blockIn(h *wire.BlockHeader) (block sig.Hash, named bool) {
	switch {
	case m.Block == sig.Hash{}:
	case h.Slot == m.Slot:
		return h.Hash(), true
	case h.Slot == m.Slot+1:
		return h.Parent, true
	}
	return block, false
}

type continuity struct {
	mark Mark // of the head, or zero

	wanted   Mark // one that the log has yet to show, or zero
	doubted  bool
	fitAt    time.Time // of the first delivery that wanted did not exclude, or zero
	shownAt  time.Time // when a sequencer last showed a marked block
	asked    wire.Slot
	askTimer node.Timer

	restarted wire.MemberSet // sequencers, since that last made the log doubtful
}

// Mark is that of Head. It is zero until a slot has been proven, unless Options has given one.
func (f *Follower) Mark() Mark { return f.mark }

// Doubted reports whether the log has yet to show that it is the one that was read. Slices are delivered all the same,
// but nothing may be told or stored that joins them to the earlier ones. A doubt ends about a second after a delivery, if not before.
// If the marked slot is lost, there may be nothing to deliver, so any later slot that is found counts as one.
func (f *Follower) Doubted() bool { return f.doubted }

// Require doubts the log until a sequencer shows the marked block, which may lie past Head.
func (f *Follower) Require(m Mark) {
	if f.doubted || m.Slot == 0 {
		return
	}
	f.endDoubt()
	f.wanted, f.doubted, f.asked = m, true, m.Slot
	f.seekProof()
}

func (f *Follower) endDoubt() {
	if f.askTimer != nil {
		f.askTimer.Cancel()
	}
	f.wanted, f.doubted, f.fitAt, f.askTimer = Mark{}, false, time.Time{}, nil
}

func (f *Follower) seekProof() {
	pause := askSoon
	if !f.fitAt.IsZero() && (!f.doubted || f.cfg.Now().Sub(f.fitAt).Abs() >= proofPatience) {
		f.doubted, pause = false, askLater
	}
	f.ask(f.wanted.Slot, f.cfg.Network.Sequencers().Nodes...)
	f.askTimer = f.cfg.After(pause, f.seekProof)
}

func (f *Follower) ask(slot wire.Slot, to ...wire.NodeID) {
	f.cfg.Send(&wire.AskSlice{Topic: f.opts.Topic, Slot: slot, Changes: wire.NoAmendments}, to...)
}

// askNewest follows a probe that had no answer. A log that is behind the head delivers nothing, and shows only in this way.
func (f *Follower) askNewest() {
	if f.mark.Slot != 0 && f.cfg.Now().Sub(f.currency.arrived).Abs() >= idlePatience {
		f.ask(0, f.Source())
	}
}

// Found takes a FoundSlice message from any node. It reports whether the follower has asked for that slot by its
// number, so that it need not be the newest.
func (f *Follower) Found(from wire.NodeID, p *wire.ProvenSlice) (asked bool) {
	if from.Role != wire.RoleSequencer || p.Topic != f.opts.Topic || f.stopsAt(p) {
		return false
	}
	switch slot := p.Header.Slot; {
	case slot == f.wanted.Slot && f.proven(p):
		f.endDoubt()
		f.shownAt = f.cfg.Now()
	case slot == f.head && f.mark.Slot == 0 && f.proven(p):
		f.mark, f.shownAt = MarkOf(p), f.cfg.Now()
	case f.doubted && f.fitAt.IsZero() && slot > f.wanted.Slot && f.cfg.LostSlots.Has(f.wanted.Slot) && f.proven(p):
		f.fitAt = f.cfg.Now()
	}
	f.noteUnsupplied(p)
	return p.Header.Slot == f.asked
}

// stopsAt stops the node if a slice proves a second log.
func (f *Follower) stopsAt(p *wire.ProvenSlice) bool {
	sign, remedy := "their slot %d cannot be of one log with its own", f.opts.Remedy
	if f.cfg.Network.Contradicts(&p.Header) {
		sign = "their slot %d lacks a change of the registry that it knows"
		remedy = "remove its file named " + wire.RegistryFile + ", and " + remedy
	} else if !f.mark.excludes(p) && !f.wanted.excludes(p) {
		return false
	}
	if !f.proven(p) {
		return false
	}
	f.cfg.Stop(SecondLog(fmt.Sprintf(sign, p.Header.Slot), remedy))
	return true
}

// link takes a slice that is about to become the head. If that skips slots after a start or a silence, only the head's own
// block can show that the log is still the same.
func (f *Follower) link(p *wire.ProvenSlice, now time.Time) {
	usual := probeEvery + idlePatience
	if f.opts.Topic != wire.Overview {
		usual = probeChainEvery + idlePatience
	}
	if _, shown := f.wanted.blockIn(&p.Header); shown {
		f.endDoubt()
	}
	_, follows := f.mark.blockIn(&p.Header)
	afterStart := f.time == 0 && f.mark == f.opts.Mark
	afterSilence := f.probed && p.Header.Time.Std().Sub(f.mark.Time.Std()) > usual && now.Sub(f.shownAt).Abs() > usual
	if !follows && (afterStart || afterSilence) {
		f.Require(f.mark)
	}
	if f.doubted && f.fitAt.IsZero() {
		f.fitAt = now
	}
	f.mark = MarkOf(p)
}
