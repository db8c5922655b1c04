package run

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// ErrUnfaithful is why an executor stops when its replay does not come to what it had answered before a restart.
var ErrUnfaithful = errors.New("this program's results differ from those that this executor has given")

// The witness is its version, a slot, and the digest after that slot. It is written to two places in turn, so that a torn
// write leaves the one before. A file system that copies on write needs room even for that. While it has none, the note goes
// into the file's name, after a dot and in hex, since renaming takes no room for data.
const (
	witnessName    = "answered"
	witnessVersion = 1
	witnessBytes   = 1 + 8 + len(sig.Hash{})
)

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
	slot   wire.Slot
	digest sig.Hash
}

// OpenWitness reads the disk, so it belongs in a Work.
func OpenWitness(cfg node.Config) (*Witness, error) {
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
	for place := range 2 {
		b, err := w.notes.Read(place*NoteBlock, witnessBytes)
		if err != nil {
			return nil, errors.Join(err, w.Close())
		}
		if w.recall(b) {
			w.next = 1 - place
		}
	}
	if w.slot != 0 { // the last process may have ended before its sync, and this one tells of that slot with no further note
		if err = w.notes.Sync(); disklog.IsFull(err) {
			err = w.noteInName(noteOf(w.slot, w.digest))
		}
		if err != nil {
			return nil, errors.Join(err, w.Close())
		}
	}
	return w, nil
}

func noteOf(slot wire.Slot, digest sig.Hash) []byte {
	b := append(make([]byte, 0, witnessBytes+checksumBytes), witnessVersion)
	return append(binary.BigEndian.AppendUint64(b, uint64(slot)), digest[:]...)
}

// recall takes a note from the disk, and reports whether it is the newest so far.
func (w *Witness) recall(b []byte) bool {
	if len(b) != witnessBytes || b[0] != witnessVersion || wire.Slot(binary.BigEndian.Uint64(b[1:])) <= w.slot {
		return false
	}
	w.slot, w.digest = wire.Slot(binary.BigEndian.Uint64(b[1:])), sig.Hash(b[9:])
	return true
}

// note must have succeeded before anything of a slot, or of those before it, is told. It belongs in a Work.
func (w *Witness) note(slot wire.Slot, digest sig.Hash) error {
	b := noteOf(slot, digest)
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
		"or, if the chain's other executors are running, with an empty data folder", ErrUnfaithful, w.slot)
}

// Slot is the newest that an earlier process had answered for.
func (w *Witness) Slot() wire.Slot { return w.slot }

// Close closes the file.
func (w *Witness) Close() error { return w.notes.Close() }
