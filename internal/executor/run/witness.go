package run

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// ErrUnfaithful is why an executor stops when its replay does not come to what it had answered before a restart.
var ErrUnfaithful = errors.New("this program's results differ from those that this executor has given")

// The witness is its version, a slot, the digest after that slot, and from version 2 on the mark of that slot's block or a later one.
// It is written to two places in turn, so that a torn
// write leaves the one before. A file system that copies on write needs room even for that. While it has none, the note goes
// into the file's name, after a dot and in hex, since renaming takes no room for data.
const (
	witnessName    = "answered"
	witnessVersion = 2
	unmarkedBytes  = 1 + 8 + len(sig.Hash{})
	witnessBytes   = unmarkedBytes + 3*8 + len(sig.Hash{})
)

// answered is one note of a witness. Its fields are stored in this order, big-endian.
type answered struct {
	Slot   wire.Slot
	Digest sig.Hash
	Mark   follower.Mark
}

// Witness keeps the digest of the newest slot that has been answered for, through a crash or a power cut.
//
// The log vouches for a chain only up to its last report, and a checkpoint is older still. A program that was changed
// under its version, as it must be to mend a call that loops, could otherwise give the calls since then other outcomes.
type Witness struct {
	notes     *Notes
	next      int // the place to write
	fs        vfs.FS
	dir, name string
	// What an earlier process had come to. Until the replay is there too, no report is sent.
	earlier answered
	newest  follower.Mark // of the last block that was delivered
}

// OpenWitness reads the disk, so it belongs in a Work. It durably forgets what it has of the slots past kept.
func OpenWitness(cfg node.Config, kept wire.Slot) (*Witness, error) {
	w := &Witness{fs: cfg.FS, dir: cfg.Dir, name: witnessName}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if text, ok := strings.CutPrefix(name, witnessName+"."); ok {
			if b, err := hex.DecodeString(text); err == nil && w.recall(b) {
				w.name = name
			}
		}
	}
	if w.notes, err = OpenNotes(cfg.FS, cfg.FS.PathJoin(w.dir, w.name)); err != nil {
		return nil, err
	}
	if err = w.read(); err == nil {
		err = w.settle(kept)
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func (w *Witness) read() error {
	for place := range 2 {
		for _, size := range [...]int{witnessBytes, unmarkedBytes} {
			b, err := w.notes.Read(place*NoteBlock, size)
			if err != nil {
				return err
			}
			if w.recall(b) {
				w.next = 1 - place
			}
		}
	}
	return nil
}

// settle makes what was read durable: the last process may have ended before its sync, and this one tells of that slot with no
// further note. If the note speaks of a slot past kept, both places are written anew without that.
func (w *Witness) settle(kept wire.Slot) error {
	switch {
	case w.earlier.Slot == 0:
		return nil
	case w.earlier.Slot > kept:
		w.earlier = answered{}
	case w.earlier.Mark.Slot > kept:
		w.earlier.Mark = follower.Mark{}
	case kept == AllKept:
		err := w.notes.Sync()
		if disklog.IsFull(err) {
			return w.noteInName(w.earlier.encode())
		}
		return err
	}
	return errors.Join(w.note(w.earlier), w.note(w.earlier), durable.SyncDir(w.fs, w.dir), w.requirePlainName())
}

func (w *Witness) requirePlainName() error {
	if w.name != witnessName {
		return errors.New("the disk has no room to replace the note of what is answered")
	}
	return nil
}

func (a *answered) encode() []byte {
	b := append(make([]byte, 0, witnessBytes+checksumBytes), witnessVersion)
	b = append(binary.BigEndian.AppendUint64(b, uint64(a.Slot)), a.Digest[:]...)
	b = append(binary.BigEndian.AppendUint64(b, uint64(a.Mark.Slot)), a.Mark.Block[:]...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(a.Mark.Time)), uint64(a.Mark.LastSlice))
}

// recall takes a note from the disk, and reports whether it is the newest so far.
func (w *Witness) recall(b []byte) bool {
	if len(b) == unmarkedBytes && b[0] == 1 {
		b = slices.Concat([]byte{witnessVersion}, b[1:], make([]byte, witnessBytes-unmarkedBytes))
	}
	if len(b) != witnessBytes || b[0] != witnessVersion {
		return false
	}
	var a answered
	if _, err := binary.Decode(b[1:], binary.BigEndian, &a); err != nil || a.Slot <= w.earlier.Slot {
		return false
	}
	w.earlier = a
	return true
}

// note must have succeeded before anything of a slot, or of those before it, is told. It belongs in a Work.
func (w *Witness) note(a answered) error {
	b := a.encode()
	err := w.notes.Write(w.next*NoteBlock, b)
	if err == nil {
		err = w.notes.Sync()
	}
	if disklog.IsFull(err) && w.notes.exists() {
		return w.noteInName(b)
	} else if err != nil {
		return err
	}
	w.next = 1 - w.next
	if err := w.rename(witnessName); !disklog.IsFull(err) { // an older note in the name does no harm
		return err
	}
	return nil
}

func (w *Witness) noteInName(note []byte) error {
	if err := w.rename(witnessName + "." + hex.EncodeToString(note)); err != nil {
		return err
	}
	return durable.SyncDir(w.fs, w.dir)
}

func (w *Witness) rename(name string) error {
	if name != w.name {
		if err := w.fs.Rename(w.fs.PathJoin(w.dir, w.name), w.fs.PathJoin(w.dir, name)); err != nil {
			return err
		}
		w.name = name
	}
	return nil
}

func (w *Witness) mismatch() error {
	return fmt.Errorf("%w, up to slot %d; start it with a program that runs those calls as the last one did, "+
		"or, if the chain's other executors are running, with an empty data folder", ErrUnfaithful, w.Slot())
}

// Slot is the newest that an earlier process had answered for.
func (w *Witness) Slot() wire.Slot { return w.earlier.Slot }

// Mark names a block of the log that an earlier process had answered by. It is zero if that is not known.
func (w *Witness) Mark() follower.Mark { return w.earlier.Mark }

// Delivered takes the mark of each block that is to run.
func (w *Witness) Delivered(m follower.Mark) { w.newest = m }

// Close closes the file.
func (w *Witness) Close() error { return w.notes.Close() }
