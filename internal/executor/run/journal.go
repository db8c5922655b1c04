package run

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrUnfaithful is why an executor stops when its replay does not come to what it had answered before a restart.
var ErrUnfaithful = errors.New("this program's results differ from those that this executor has given")

// A note is its version, a slot, the digest after that slot, and from version 2 on the mark of that slot's block or a later one.
// It is written to two places in turn, so that a torn
// write leaves the one before. A file system that copies on write needs room even for that. While it has none, the note goes
// into the file's name, after a dot and in hex, since renaming takes no room for data.
const (
	journalName   = "answered"
	noteVersion   = 2
	unmarkedBytes = 1 + 8 + len(sig.Hash{})
	noteBytes     = unmarkedBytes + 3*8 + len(sig.Hash{})
)

// noteAgainAfter is the pause after a note has found no room.
const noteAgainAfter = time.Second

// answered is one note of the journal. Its fields are stored in this order, big-endian.
type answered struct {
	Slot   wire.Slot
	Digest sig.Hash
	Mark   follower.Mark
}

// AnswerJournal keeps the digest of the newest slot that has been answered for, through a crash or a power cut.
//
// The log vouches for a chain only up to its last report, and a checkpoint is older still. A program that was changed
// under its version, as it must be to mend a call that loops, could otherwise give the calls since then other outcomes.
type AnswerJournal struct {
	cfg   node.Config
	notes *Notes
	next  int // the place to write
	name  string
	// tag starts its notes in the Commons. It is zero if it writes only its own file.
	tag uint64
	// What an earlier process had come to. Until the replay is there too, no report is sent.
	earlier      answered
	newest       follower.Mark  // of the last block that was delivered
	finalization *wire.Decision // likewise

	noted  wire.Slot // by this process
	noting bool
	sealed []byte // the last note, for its memory
	stall  disklog.Stall
}

// OpenAnswerJournal reads the disk, so it belongs in a Work. It durably forgets what it has of the slots past kept.
func OpenAnswerJournal(cfg node.Config, kept wire.Slot) (*AnswerJournal, error) {
	j := &AnswerJournal{cfg: cfg, name: journalName}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if text, ok := strings.CutPrefix(name, journalName+"."); ok {
			if b, err := hex.DecodeString(text); err == nil && j.recall(b) {
				j.name = name
			}
		}
	}
	if j.notes, err = OpenNotes(cfg.FS, cfg.FS.PathJoin(j.cfg.Dir, j.name)); err != nil {
		return nil, err
	}
	if err = j.read(); err == nil && cfg.Commons != nil {
		err = j.recallShared(names)
	}
	if err == nil {
		err = j.settle(kept)
	}
	if err == nil && cfg.Commons != nil {
		err = j.join(kept)
	}
	if err != nil {
		return nil, errors.Join(err, j.Close())
	}
	return j, nil
}

func (j *AnswerJournal) read() error {
	for place := range 2 {
		for _, size := range [...]int{noteBytes, unmarkedBytes} {
			b, err := j.notes.Read(place*NoteBlock, size)
			if err != nil {
				return err
			}
			if j.recall(b) {
				j.next = 1 - place
			}
		}
	}
	return nil
}

// settle makes what was read durable: the last process may have ended before its sync, and this one tells of that slot with no
// further note. If the note speaks of a slot past kept, both places are written anew without that.
func (j *AnswerJournal) settle(kept wire.Slot) error {
	switch {
	case j.earlier.Slot == 0:
		return nil
	case j.earlier.Slot > kept:
		j.earlier = answered{}
	case j.earlier.Mark.Slot > kept:
		j.earlier.Mark = follower.Mark{}
	case kept == AllKept:
		err := j.notes.Sync()
		if disklog.IsFull(err) {
			return j.noteInName(j.earlier.encode())
		}
		return err
	}
	return errors.Join(j.write(j.earlier, nil), j.write(j.earlier, nil), durable.SyncDir(j.cfg.FS, j.cfg.Dir), j.requirePlainName())
}

func (j *AnswerJournal) requirePlainName() error {
	if j.name != journalName {
		return errors.New("the disk has no room to replace the note of what is answered")
	}
	return nil
}

func (a *answered) encode() []byte { return a.appendTo(make([]byte, 0, noteBytes+checksumBytes)) }

func (a *answered) appendTo(b []byte) []byte {
	b = append(b, noteVersion)
	b = append(binary.BigEndian.AppendUint64(b, uint64(a.Slot)), a.Digest[:]...)
	b = append(binary.BigEndian.AppendUint64(b, uint64(a.Mark.Slot)), a.Mark.Block[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(a.Mark.Time)), uint64(a.Mark.LastSlice))
}

// recall takes a note from the disk, and reports whether it is the newest so far.
func (j *AnswerJournal) recall(b []byte) bool {
	if len(b) == unmarkedBytes && b[0] == 1 {
		b = slices.Concat([]byte{noteVersion}, b[1:], make([]byte, noteBytes-unmarkedBytes))
	}
	if len(b) != noteBytes || b[0] != noteVersion {
		return false
	}
	var a answered
	if _, err := binary.Decode(b[1:], binary.BigEndian, &a); err != nil || a.Slot <= j.earlier.Slot {
		return false
	}
	j.earlier = a
	return true
}

// write must have succeeded before anything of a slot, or of those before it, is told. It belongs in a Work.
func (j *AnswerJournal) write(a answered, d *wire.Decision) error {
	b := a.encode()
	err := j.notes.writeSealed(j.next*NoteBlock, seal(b, d))
	if err == nil {
		err = j.notes.Sync()
	}
	if disklog.IsFull(err) && j.notes.exists() {
		return j.noteInName(b)
	} else if err != nil {
		return err
	}
	j.next = 1 - j.next
	if err := j.rename(journalName); !disklog.IsFull(err) { // an older note in the name does no harm
		return err
	}
	return nil
}

func (j *AnswerJournal) noteInName(note []byte) error {
	if err := j.rename(journalName + "." + hex.EncodeToString(note)); err != nil {
		return err
	}
	return durable.SyncDir(j.cfg.FS, j.cfg.Dir)
}

func (j *AnswerJournal) rename(name string) error {
	if name != j.name {
		if err := j.cfg.FS.Rename(j.cfg.FS.PathJoin(j.cfg.Dir, j.name), j.cfg.FS.PathJoin(j.cfg.Dir, name)); err != nil {
			return err
		}
		j.name = name
	}
	return nil
}

// Note implements Journal.
func (j *AnswerJournal) Note(slot wire.Slot, digest sig.Hash, noted func()) {
	if j.noting {
		return
	}
	note, finalization := answered{slot, digest, j.newest}, j.finalization
	j.noting = true
	j.stall.Begin(j.cfg)
	done := func(err error) {
		if disklog.IsShortage(err) {
			j.cfg.Log.Warn("the note of what is answered cannot be written; trying again", "error", err)
			j.cfg.After(noteAgainAfter, func() { j.noting = false })
			return
		} else if err != nil {
			j.cfg.Stop(fmt.Errorf("writing the chain's store: %w", err))
			return
		}
		j.noted, j.noting = slot, false
		j.stall.End()
		noted()
	}
	if j.tag == 0 {
		j.noteAlone(note, finalization, done)
		return
	}
	j.cfg.Commons.Note(append(binary.BigEndian.AppendUint64(nil, j.tag), note.encode()...), finalization, func(err error) {
		if err != nil {
			j.noteAlone(note, finalization, done)
		} else {
			done(nil)
		}
	})
}

// noteAlone writes the journal's own file.
func (j *AnswerJournal) noteAlone(note answered, d *wire.Decision, done func(error)) {
	place := j.next
	written := func(err error) {
		if err == nil && j.name == journalName {
			j.next = 1 - place
		}
		done(err)
	}
	if j.name == journalName {
		j.sealed = seal(note.appendTo(j.sealed[:0]), d)
		j.notes.commitSealed(j.cfg, place*NoteBlock, j.sealed, func() error { return j.write(note, d) }, written)
		return
	}
	var err error // the file has yet to get its plain name back
	j.cfg.Work(func() { err = j.write(note, d) }, func() { written(err) })
}

// Noted implements Journal.
func (j *AnswerJournal) Noted() wire.Slot { return j.noted }

// Stalled reports whether answers have been waiting for the disk for too long.
func (j *AnswerJournal) Stalled() bool { return j.stall.Stalled(j.cfg) }

// Earlier implements Journal.
func (j *AnswerJournal) Earlier() wire.Slot { return j.earlier.Slot }

// Confirm implements Journal.
func (j *AnswerJournal) Confirm(digest sig.Hash) error {
	if digest == j.earlier.Digest {
		return nil
	}
	return fmt.Errorf("%w, up to slot %d; start it with a program that runs those calls as the last one did, "+
		"or, if the chain's other executors are running, with an empty data folder", ErrUnfaithful, j.Earlier())
}

// Mark names a block of the log that an earlier process had answered by. It is zero if that is not known.
func (j *AnswerJournal) Mark() follower.Mark { return j.earlier.Mark }

// Delivered takes the mark and the finalization of each block that is to run.
func (j *AnswerJournal) Delivered(m follower.Mark, d *wire.Decision) { j.newest, j.finalization = m, d }

// Close closes the file.
func (j *AnswerJournal) Close() error { return j.notes.Close() }
