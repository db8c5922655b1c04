package recovery

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/ingest"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// What is here works beside a core, or without one. Of a node.Config it uses only the network, the chain and the folders. It blocks.

// MayHaveState is false if a data folder is known to have no checkpoint.
func MayHaveState(fs vfs.FS, dir string) bool {
	return !checkpoint.Empty(fs, fs.PathJoin(dir, storeName))
}

// LinkStore gives a new folder the newest checkpoint in a data folder, or returns nil if there is none.
func LinkStore(cfg node.Config, to string) (*checkpoint.Series, error) {
	return checkpoint.Link(cfg.FS, cfg.FS.PathJoin(cfg.Dir, storeName), to, OwnerOf(cfg.Network, cfg.Self.Chain))
}

// Rerun runs old slots again, and keeps nothing of them but the replica.
type Rerun struct{ rerun }

// StartRerun goes on from a folder that LinkStore has made. Without one, it starts from the newest checkpoint before a slot that
// the log names, or from the genesis. It writes only to cfg.Dir.
func StartRerun(cfg node.Config, o replica.Origin, versions replica.Program, linked string, before wire.Slot) (_ *Rerun, err error) {
	r, owner := &Rerun{rerun{cfg: cfg, versions: versions}}, OwnerOf(cfg.Network, cfg.Self.Chain)
	if linked == "" {
		base := checkpointBefore(cfg, before)
		r.Replica, _, err = begin(cfg, r.dir(), func(pages *state.Folder) (*replica.Replica, error) {
			return shelfOf(cfg).loadNamed(o, pages, &base)
		})
	} else if _, err = checkpoint.Link(cfg.FS, linked, r.dir(), owner); err == nil {
		if r.Replica, _, err = restore(cfg, o, r.dir(), owner); r.Replica == nil && err == nil {
			err = ErrNoState
		}
	}
	return r, err
}

// Run takes the chain through some slices, whose sections come in one list. A section is nil if it counts as empty.
func (r *Rerun) Run(slices []*wire.ProvenSlice, sections [][]byte) error {
	n, chain := r.cfg.Network, r.cfg.Self.Chain
	slots, checks := make([]oldSlot, len(slices)), make([]func(), len(slices))
	for i, p := range slices {
		s := &slots[i]
		s.Input = ingest.InputOf(p, chain, func(*wire.OrderedBatch, wire.SectionRef) {})
		rules, err := r.versions.Require(n, chain, s.Slot)
		if err != nil {
			return err
		}
		own := sections[:len(s.Batches)]
		sections, checks[i] = sections[len(own):], func() {
			for at, entries := range ingest.Entries(n, chain, s.Slot, rules.App, own) {
				s.Batches[at].Entries = entries
			}
		}
	}
	parallel.Do(checks...)
	for _, s := range slots {
		if err := r.runTimers(s.Slot - 1); err != nil {
			return err
		}
		if len(s.Batches)+len(s.Reports) > 0 || r.Chain.NextStep(n) == s.Slot {
			if err := r.step(s); err != nil {
				return err
			}
		}
		r.unconfirmed.Records = nil
	}
	return nil
}
