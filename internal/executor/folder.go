package executor

import (
	"harborline.example/harborline/internal/executor/ahead"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/node"
)

// folder is what an executor has in its data folder.
type folder struct {
	keeper  *recovery.Keeper
	loaded  *replica.Replica
	witness *run.Witness
	guard   *ahead.Guard
}

// open belongs in a Work. If the folder is of an earlier era, each part first forgets the slots that the present era does not keep.
// The folder takes the era's name last, so that a crash only makes the next start do this again.
func (f *folder) open(cfg node.Config, origin replica.Origin, program replica.Program) error {
	kept, err := run.LastKept(cfg)
	if err != nil {
		return err
	}
	if f.keeper, f.loaded, err = recovery.Open(cfg, origin, program, kept); err != nil {
		return err
	}
	if f.witness, err = run.OpenWitness(cfg, kept); err != nil {
		return err
	}
	if f.guard, err = ahead.OpenGuard(cfg); err != nil || kept == run.AllKept {
		return err
	}
	cfg.Log.Info("the data folder enters a new era", "last_kept_slot", kept, "going_on_from", f.loaded.Last.Slot)
	return run.EnterEra(cfg)
}
