package ahead

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// The file has an entry for each slot that a fork can be ahead: the slot, its block, and the digest after it. Each lies in
// a block of its own, from firstBlock on. Before that are any entries of the last release, which lay side by side.
const (
	signedName  = "signed-ahead"
	entryBytes  = 8 + 2*len(sig.Hash{})
	packedBytes = entryBytes + 8
	firstBlock  = 2
)

// maxWaitingNotes is about how many slots a block takes to be final. Outcomes that wait longer gain nothing.
const maxWaitingNotes = 8

func placeOf(slot wire.Slot) int { return (firstBlock + int(slot%maxSlots)) * run.NoteBlock }

// signedBlocks does for outcomes that were signed ahead what run.AnswerJournal does for final ones. A client may believe them
// before the replica has run their slot, so a process that ends in between must not be followed by one that gives others.
type signedBlocks struct {
	notes   *run.Notes
	waiting []proposedOutcomes // for their note
	noting  bool
	earlier map[wire.Slot]signedBlock // those of earlier processes
}

type proposedOutcomes struct {
	*resolve.Output
	block sig.Hash
}

type signedBlock struct {
	block, digest sig.Hash
	final         bool
}

func openSignedBlocks(cfg node.Config) (*signedBlocks, error) {
	notes, err := run.OpenNotes(cfg.FS, cfg.FS.PathJoin(cfg.Dir, signedName))
	if err != nil {
		return nil, err
	}
	s := &signedBlocks{notes: notes, earlier: map[wire.Slot]signedBlock{}}
	for i := range maxSlots {
		for _, offset := range [...]int{i * packedBytes, placeOf(wire.Slot(i))} {
			if e, err := notes.Read(offset, entryBytes); err != nil {
				return nil, errors.Join(err, notes.Close())
			} else if e != nil {
				s.earlier[wire.Slot(binary.BigEndian.Uint64(e))] = signedBlock{
					block: sig.Hash(e[8:]), digest: sig.Hash(e[8+len(sig.Hash{}):]),
				}
			}
		}
	}
	maps.DeleteFunc(s.earlier, func(slot wire.Slot, _ signedBlock) bool { return cfg.Network.Redos(cfg.Self.Chain, slot).Voids(slot) })
	return s, nil
}

// sendOutcomes sends a proposed block's outcomes once they are noted. Any that it leaves out come from the replica: those
// of a slot with an entry of an earlier process, which the replica checks, and those that a slow or failing disk keeps back.
//
// Outcomes need no note if the program has had no say since a slot that is held to its digest already, by a report on this
// branch or by the journal. The rules and the block then fix them, so a later process gives the same, or stops before this slot.
func (r *Runner) sendOutcomes(out *resolve.Output, block sig.Hash) {
	s := r.guard.signed
	switch _, unchecked := s.earlier[out.Slot]; {
	case unchecked || len(out.Outcomes) == 0:
	case r.fork.called <= max(r.fork.chain.Confirmed(), min(r.final.Noted(), r.final.Ran())):
		r.results.SendAhead(out, block)
	case len(s.waiting) < maxWaitingNotes:
		s.waiting = append(s.waiting, proposedOutcomes{out, block})
		r.startNotes()
	}
}

func (r *Runner) startNotes() {
	s := r.guard.signed
	if s.noting || len(s.waiting) == 0 {
		return
	}
	group := s.waiting
	s.waiting, s.noting = nil, true
	done := func(err error) {
		for i := 0; i < len(group) && err == nil; i++ {
			r.results.SendAhead(group[i].Output, group[i].block)
		}
		s.noting = false
		r.startNotes()
	}
	if len(group) == 1 {
		s.notes.Commit(r.cfg, placeOf(group[0].Slot), group[0].entry(), func() error { return s.note(group) }, done)
		return
	}
	var err error // the disk is slower than the slots, so they share a sync
	r.cfg.Work(func() { err = s.note(group) }, func() { done(err) })
}

func (p proposedOutcomes) entry() []byte {
	e := binary.BigEndian.AppendUint64(make([]byte, 0, packedBytes), uint64(p.Slot))
	return append(append(e, p.block[:]...), p.Digest[:]...)
}

func (s *signedBlocks) note(group []proposedOutcomes) error {
	for _, p := range group {
		if err := s.notes.Write(placeOf(p.Slot), p.entry()); err != nil {
			return err
		}
	}
	return s.notes.Sync()
}

// delivered marks an entry whose block has become final.
func (s *signedBlocks) delivered(final *wire.BlockHeader) {
	if e, found := s.earlier[final.Slot]; found && e.block == final.Hash() {
		e.final = true
		s.earlier[final.Slot] = e
	}
}

// Confirm takes each final slot that has run, before anything of it is told. It fails if an earlier process has
// signed other outcomes of the same block.
func (r *Runner) Confirm(out *resolve.Output) error {
	e, found := r.guard.signed.earlier[out.Slot]
	if found && e.final && e.digest != out.Digest {
		return fmt.Errorf("%w ahead, in slot %d; start it with a program that runs those calls as the last one did",
			run.ErrUnfaithful, out.Slot)
	}
	return nil
}
