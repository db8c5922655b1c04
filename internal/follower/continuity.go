package follower

import (
	"errors"
	"fmt"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Sequencers that are restored from a backup finalize a second log, with valid proofs. A node that went on in it would
// join the state of one log to the other. So it stops at any final slot that cannot be of the log that it has read, and
// at nothing else. The second log dates its slots later, which shows it while it is behind the node. Once it has passed
// the node, its next slice names another one before it, but for chance. Against that chance, a follower that comes back
// from a silence asks for the slot at which it was.

// ErrSecondLog stops a node that has the proofs of two logs.
var ErrSecondLog = errors.New("what this node has read is not of the log that the sequencers have")

const (
	// A slot that would prove the log is asked for often while the node waits for it, and seldom once it goes on without.
	askSoon, askLater = 250 * time.Millisecond, 10 * time.Second
	// ProofPatience is how long a node that fits the log waits for that slot, which may be in archives that are down.
	ProofPatience = time.Second
)

// SecondLog returns an ErrSecondLog. The remedy is what the node needs in order to follow a restored log.
func SecondLog(sign, remedy string) error {
	return fmt.Errorf("%w: %s; unless they were restored from a backup on purpose, "+
		"stop them all, and only then start them on their own disks; to give up what came after a backup, %s", ErrSecondLog, sign, remedy)
}

// Mark tells a slot from that of the same number in a second log. The zero value is of no slot, and fits any log.
type Mark struct {
	Slot      wire.Slot
	Time      wire.Time
	LastSlice wire.Slot // the topic's last that is not empty, up to Slot
}

// MarkOf returns the mark of a slice's slot.
func MarkOf(p *wire.ProvenSlice) Mark {
	if p.Slice.Empty() {
		return Mark{p.Header.Slot, p.Header.Time, p.Slice.Prev}
	}
	return Mark{p.Header.Slot, p.Header.Time, p.Header.Slot}
}

// excludes reports whether a slice cannot be of the marked log.
func (m Mark) excludes(p *wire.ProvenSlice) bool {
	h := &p.Header
	return m.Slot != 0 && ((h.Slot <= m.Slot && h.Time > m.Time) || (h.Slot >= m.Slot && h.Time < m.Time) ||
		(h.Slot > m.Slot && p.Slice.Prev <= m.Slot && p.Slice.Prev != m.LastSlice))
}

type continuity struct {
	mark Mark // of the head, or zero

	wanted   Mark // an earlier mark that the log has yet to show, or zero
	doubted  bool
	fitAt    time.Time // when a slot past wanted was delivered, or zero
	shownAt  time.Time // when a sequencer last showed a marked slot
	asked    wire.Slot
	askTimer node.Timer
}

// Mark is that of Head. It is zero until a slot has been proven, unless Options has given one.
func (f *Follower) Mark() Mark { return f.mark }

// Doubted reports whether the log has yet to show that it is the one that was read. Slices are delivered all the same,
// but nothing may be told or stored that joins them to the earlier ones. A doubt ends about ProofPatience after a delivery, if not before.
func (f *Follower) Doubted() bool { return f.doubted }

// Recheck doubts the log, until a sequencer shows the present head or a later slot fits it.
func (f *Follower) Recheck() {
	if f.doubt() {
		f.Wake(f.head + 1)
	}
}

func (f *Follower) doubt() (isNew bool) {
	if f.doubted || f.mark.Slot == 0 {
		return false
	}
	f.endDoubt()
	f.wanted, f.doubted, f.asked = f.mark, true, f.mark.Slot
	f.seekProof()
	return true
}

func (f *Follower) endDoubt() {
	if f.askTimer != nil {
		f.askTimer.Cancel()
	}
	f.wanted, f.doubted, f.fitAt, f.askTimer = Mark{}, false, time.Time{}, nil
}

func (f *Follower) seekProof() {
	pause := askSoon
	if !f.fitAt.IsZero() && (!f.doubted || f.cfg.Now().Sub(f.fitAt).Abs() >= ProofPatience) {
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
	}
	return p.Header.Slot == f.asked
}

// stopsAt stops the node if a slice proves a second log.
func (f *Follower) stopsAt(p *wire.ProvenSlice) bool {
	h, remedy := &p.Header, f.opts.Remedy
	sign := "their slot %d cannot be of one log with its own"
	switch {
	case f.cfg.Network.Excludes(h):
		sign = "their slot %d lacks a change of the registry that it knows"
		remedy = wire.ForgetChanges + ", and " + remedy
	case !f.mark.excludes(p) && !f.wanted.excludes(p) && !f.forks(h):
		return false
	}
	if !f.proven(p) {
		return false
	}
	f.cfg.Stop(SecondLog(fmt.Sprintf(sign, h.Slot), remedy))
	return true
}

// forks reports whether a header is neither the last one delivered nor its child, though it has the slot of one.
func (f *Follower) forks(h *wire.BlockHeader) bool {
	return f.headHash != sig.Hash{} &&
		((h.Slot == f.head && h.Hash() != f.headHash) || (h.Slot == f.head+1 && h.Parent != f.headHash))
}

// link takes a slice that is about to become the head.
func (f *Follower) link(p *wire.ProvenSlice, now time.Time) {
	usual := probeEvery + idlePatience
	if f.opts.Topic != wire.Overview {
		usual = probeChainEvery + idlePatience
	}
	switch isFirst := f.headHash == (sig.Hash{}); {
	case !isFirst && p.Header.Slot == f.head+1:
		if f.wanted == f.mark {
			f.endDoubt()
		}
	case isFirst && f.mark == f.opts.Mark,
		f.probed && p.Header.Time.Std().Sub(f.mark.Time.Std()) > usual && now.Sub(f.shownAt).Abs() > usual:
		f.doubt()
	}
	if f.doubted && f.fitAt.IsZero() {
		f.fitAt = now
	}
	f.mark = MarkOf(p)
	f.cfg.Network.NoteSlot(&p.Header)
}
