package run

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/kv"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// ErrUnfaithful is why an executor stops when its replay does not come to what it had answered before a restart.
var ErrUnfaithful = errors.New("this program's results differ from those that this executor has given")

// The witness is its version, a slot, the digest after that slot, and a checksum.
const (
	witnessName = "answered"
	// The file has lapsedName while it is behind what has been answered, since the disk had no room to write it.
	lapsedName     = witnessName + ".lapsed"
	witnessVersion = 1
	witnessBytes   = 1 + 8 + len(sig.Hash{}) + 8
)

// Witness keeps the digest of the newest slot that has been answered for, through a crash of the process.
//
// The log vouches for a chain only up to its last report, and a checkpoint is older still. A program that was changed
// under its version, as it must be to mend a call that loops, could otherwise give the calls since then other outcomes.
type Witness struct {
	slate            *kv.Slate // written along with the roots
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
	var b []byte
	if w.slate, b, err = kv.OpenSlate(cfg.FS, w.pathWhile(w.lapsed), witnessBytes); err != nil {
		return nil, err
	}
	body, sum := b[:witnessBytes-8], binary.BigEndian.Uint64(b[witnessBytes-8:])
	if body[0] == witnessVersion && sum == xxhash.Sum64(body) {
		w.slot, w.digest = wire.Slot(binary.BigEndian.Uint64(body[1:])), sig.Hash(body[9:])
	}
	return w, nil
}

// note comes before anything of the slot is told.
func (w *Witness) note(slot wire.Slot, digest sig.Hash) error {
	if slot <= w.slot {
		return nil
	}
	b := append(make([]byte, 0, witnessBytes), witnessVersion)
	b = append(binary.BigEndian.AppendUint64(b, uint64(slot)), digest[:]...)
	err := w.slate.Write(binary.BigEndian.AppendUint64(b, xxhash.Sum64(b)))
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
func (w *Witness) Close() error { return w.slate.Close() }
