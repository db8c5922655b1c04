package executor

import (
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// folder is what an executor has in its data folder.
type folder struct {
	opening *recovery.Opening

	checkpointer *recovery.Checkpointer
	loaded       *replica.Replica
	journal      run.Journal
	// missing is a checkpoint that must be fetched before the folder can be opened.
	missing *wire.Checkpoint
	reached wire.Time // by the store, while one is missing
}

// open belongs in a Work. If the folder is of an earlier era, each part first forgets the slots that the present era does not keep.
// The same goes for the slots that the chain has to redo.
// The folder takes the era's name last, so that a crash only makes the next start do this again.
func (f *folder) open(cfg node.Config, origin replica.Origin, program replica.Program, redos wire.Redos, signer signer) error {
	kept, err := recovery.LastKept(cfg)
	if err != nil {
		return err
	}
	redo, err := recovery.PlanRedo(cfg, redos, kept)
	if err != nil {
		return err
	}
	if f.missing, f.reached = redo.Missing, redo.Time(); f.missing != nil {
		return nil
	}
	if err := redo.Begin(); err != nil {
		return err
	}
	if f.checkpointer, f.loaded, err = f.opening.Open(origin, program, redo.Kept); err != nil {
		return err
	}
	if f.journal, err = signer.open(redo.Kept); err != nil {
		return err
	}
	if err := redo.Finish(); err != nil || kept == run.AllKept {
		return err
	}
	cfg.Log.Info("the data folder enters a new era", "last_kept_slot", kept, "going_on_from", f.loaded.Last.Slot)
	return run.EnterEra(cfg)
}
