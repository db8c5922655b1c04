package ahead

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/kv"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// The file has an entry for each slot that a fork can be ahead: the slot, its block, the digest after it, and a checksum.
const (
	signedName = "signed-ahead"
	entryBytes = 8 + 2*len(sig.Hash{}) + 8
)

// signedBlocks does for outcomes that were signed ahead what run.Witness does for final ones. A client may believe them
// before the replica has run their slot, so a process that ends in between must not be followed by one that gives others.
type signedBlocks struct {
	slate   *kv.Slate
	entries []byte
	earlier map[wire.Slot]signedBlock // those of earlier processes
}

type signedBlock struct {
	block, digest sig.Hash
	final         bool
}

func openSignedBlocks(cfg node.Config) (*signedBlocks, error) {
	slate, entries, err := kv.OpenSlate(cfg.FS, cfg.FS.PathJoin(cfg.Dir, signedName), maxSlots*entryBytes)
	if err != nil {
		return nil, err
	}
	s := &signedBlocks{slate: slate, entries: entries, earlier: map[wire.Slot]signedBlock{}}
	for ; len(entries) > 0; entries = entries[entryBytes:] {
		if e := entries[:entryBytes-8]; xxhash.Sum64(e) == binary.BigEndian.Uint64(entries[len(e):]) {
			s.earlier[wire.Slot(binary.BigEndian.Uint64(e))] = signedBlock{
				block: sig.Hash(e[8:]), digest: sig.Hash(e[8+len(sig.Hash{}):]),
			}
		}
	}
	return s, nil
}

// note comes before a block's outcomes are sent. It reports whether they may be: a slot with an entry of an earlier
// process is left to the replica, which checks that.
func (s *signedBlocks) note(out *resolve.Output, block sig.Hash) (bool, error) {
	if _, unchecked := s.earlier[out.Slot]; unchecked || len(out.Outcomes) == 0 {
		return false, nil
	}
	e := binary.BigEndian.AppendUint64(s.entries[int(out.Slot%maxSlots)*entryBytes:][:0], uint64(out.Slot))
	e = append(append(e, block[:]...), out.Digest[:]...)
	binary.BigEndian.AppendUint64(e, xxhash.Sum64(e))
	return true, s.slate.Write(s.entries)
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
