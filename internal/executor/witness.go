package executor

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"harborline.example/harborline/internal/kv"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// ErrUnfaithful is why an executor stops when its replay does not come to what it had answered before a restart.
var ErrUnfaithful = errors.New("this program's results differ from those that this executor has given")

// The witness is its version, a slot, the digest after that slot, and a checksum.
const (
	witnessName    = "answered"
	witnessVersion = 1
	witnessBytes   = 1 + 8 + len(sig.Hash{}) + 8
)

// witness keeps the digest of the newest slot that has been answered for, through a crash of the process.
//
// The log vouches for a chain only up to its last report, and a checkpoint is older still. A program that was changed
// under its version, as it must be to mend a call that loops, could otherwise give the calls since then other outcomes.
type witness struct {
	slate *kv.Slate // written by the sealer's Work
	// What an earlier process had come to. Until the replay is there too, no report is sent.
	slot   wire.Slot
	digest sig.Hash
}

func (w *witness) open(e *executor) error {
	slate, b, err := kv.OpenSlate(e.FS, e.FS.PathJoin(e.Dir, witnessName), witnessBytes)
	if w.slate = slate; err != nil {
		return err
	}
	body, sum := b[:witnessBytes-8], binary.BigEndian.Uint64(b[witnessBytes-8:])
	if body[0] == witnessVersion && sum == xxhash.Sum64(body) {
		w.slot, w.digest = wire.Slot(binary.BigEndian.Uint64(body[1:])), sig.Hash(body[9:])
	}
	return nil
}

// note comes before anything of the slot is told.
func (w *witness) note(slot wire.Slot, digest sig.Hash) error {
	if slot <= w.slot {
		return nil
	}
	b := append(make([]byte, 0, witnessBytes), witnessVersion)
	b = append(binary.BigEndian.AppendUint64(b, uint64(slot)), digest[:]...)
	return w.slate.Write(binary.BigEndian.AppendUint64(b, xxhash.Sum64(b)))
}

// owesWitness reports whether the replay has yet to reach the witness.
func (e *executor) owesWitness() bool { return e.slot < e.witness.slot }

// checkWitness is told that the chain has run every slot through this one, before the executor moves there.
func (e *executor) checkWitness(through wire.Slot) bool {
	if w := &e.witness; e.owesWitness() && through >= w.slot && e.chain.Digest() != w.digest {
		e.fail(fmt.Errorf("%w, up to slot %d; start it with a program that runs those calls as the last one did, "+
			"or, if the chain's other executors are running, with an empty data folder", ErrUnfaithful, w.slot))
	}
	return !e.stopped
}
