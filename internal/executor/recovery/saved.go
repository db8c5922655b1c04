package recovery

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/protocol/wire"
)

// TellSaved answers whoever plans a recovery. It reads the disk for one question at a time.
func (c *Checkpointer) TellSaved(ask *wire.AskSavedState, answer func(wire.Message)) {
	if c.telling || c.disk.savesSoon() {
		answer(&wire.SavedState{Later: true})
		return
	}
	c.telling = true
	var slot wire.Slot
	var err error
	c.cfg.Work(func() { slot, err = savedFor(c.cfg, ask) }, func() {
		if c.telling = false; err != nil {
			answer(nil)
		} else {
			answer(&wire.SavedState{Slot: slot})
		}
	})
}

// savedFor looks where a start does: in the store, and else for the firstState. It belongs in a Work.
func savedFor(cfg node.Config, ask *wire.AskSavedState) (slot wire.Slot, _ error) {
	kept, err := lastShared(cfg, ask.Final, func(block sig.Hash) bool { return slices.Contains(ask.Tail, block) })
	if err != nil {
		return 0, err
	}
	var redos wire.Redos
	for _, redo := range cfg.Network.Redos(cfg.Self.Chain, 0) {
		if redo.Through <= ask.Final+wire.Slot(len(ask.Tail)) {
			redos = append(redos, redo)
		} else { // the era would lose that change
			kept = min(kept, redo.From-1)
		}
	}
	s := shelfOf(cfg)
	if slot, err = checkpoint.Rewound(cfg.FS, cfg.FS.PathJoin(cfg.Dir, storeName), s.owner, kept); slot == 0 && err == nil {
		var files []ownFile
		files, err = s.ownFiles(redos, ask.Final)
		if at := slices.IndexFunc(files, func(f ownFile) bool { return f.sound || f.refusal != nil }); at >= 0 {
			slot, err = files[at].slot, files[at].refusal
		}
	}
	if named := redos.Checkpoint(); slot == 0 && named != nil {
		slot = named.Slot
	}
	return slot, err
}
