package run

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// ErrUnfaithful is why an executor stops when its replay does not come to what it had answered before a restart.
var ErrUnfaithful = errors.New("this program's results differ from those that this executor has given")

// The witness is its version, a slot, and the digest after that slot. It is written to two places in turn, so that a torn
// write leaves the one before.
const (
	witnessName = "answered"
	// The file has lapsedName while it is behind what has been answered, since the disk had no room to write it.
	lapsedName     = witnessName + ".lapsed"
	witnessVersion = 1
	witnessBytes   = 1 + 8 + len(sig.Hash{})
)

// Witness keeps the digest of the newest slot that has been answered for, through a crash or a power cut.
//
// The log vouches for a chain only up to its last report, and a checkpoint is older still. A program that was changed
// under its version, as it must be to mend a call that loops, could otherwise give the calls since then other outcomes.
type Witness struct {
	notes            *Notes
	next             int // the place to write
	fs               vfs.FS
	path, lapsedPath string
	lapsed           bool
	// What an earlier process had come to. Until the replay is there too, no report is sent.
	slot   wire.Slot
	digest sig.Hash
}

// OpenWitness reads the disk, so it belongs in a Work.
func OpenWitness(cfg node.Config) (*Witness, error) {
	w := &Witness{fs: cfg.FS, path: cfg.FS.PathJoin(cfg.Dir, witnessName), lapsedPath: cfg.FS.PathJoin(cfg.Dir, lapsedName)}
	_, err := cfg.FS.Stat(w.lapsedPath)
	if w.lapsed = err == nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if w.notes, err = OpenNotes(cfg.FS, w.pathWhile(w.lapsed)); err != nil {
		return nil, err
	}
	for place := range 2 {
		b, err := w.notes.Read(place*NoteBlock, witnessBytes)
		if err != nil {
			return nil, errors.Join(err, w.Close())
		}
		if b != nil && b[0] == witnessVersion && wire.Slot(binary.BigEndian.Uint64(b[1:])) > w.slot {
			w.slot, w.digest, w.next = wire.Slot(binary.BigEndian.Uint64(b[1:])), sig.Hash(b[9:]), 1-place
		}
	}
	if w.slot != 0 { // the last process may have ended before its sync, and this one tells of that slot with no further note
		if err := w.notes.Sync(); err != nil && !disklog.IsFull(err) {
			return nil, errors.Join(err, w.Close())
		}
	}
	return w, nil
}

// note must have returned before anything of a slot, or of those before it, is told. It belongs in a Work.
func (w *Witness) note(slot wire.Slot, digest sig.Hash) error {
	b := append(make([]byte, 0, witnessBytes+checksumBytes), witnessVersion)
	err := w.notes.Write(w.next*NoteBlock, append(binary.BigEndian.AppendUint64(b, uint64(slot)), digest[:]...))
	if err == nil {
		err = w.notes.Sync()
	}
	if err == nil {
		w.next = 1 - w.next
	}
	full := disklog.IsFull(err)
	if err != nil && !full {
		return err
	}
	if full != w.lapsed { // renaming takes no room for data
		if err := w.fs.Rename(w.pathWhile(w.lapsed), w.pathWhile(full)); err != nil {
			return err
		}
		w.lapsed = full
	}
	return nil
}

func (w *Witness) pathWhile(lapsed bool) string {
	if lapsed {
		return w.lapsedPath
	}
	return w.path
}

func (w *Witness) mismatch() error {
	return fmt.Errorf("%w, up to slot %d; start it with a program that runs those calls as the last one did, "+
		"or, if the chain's other executors are running, with an empty data folder", ErrUnfaithful, w.slot)
}

// Slot is the newest that an earlier process had answered for.
func (w *Witness) Slot() wire.Slot { return w.slot }

// Close closes the file.
func (w *Witness) Close() error { return w.notes.Close() }
