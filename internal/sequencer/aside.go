package sequencer

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// setAside keeps the files that an arrival replaces, if the era may give up slots that this disk has. The admins may have planned
// it without this node. The pages stay in their segments, so these files are all that it takes to get the earlier log back.
// Links need no room, and no sector that can be read.
func (a *arrival) setAside() error {
	cfg, left := a.cfg, a.earlier[len(a.earlier)-1]
	name := fmt.Sprintf("lost-%.8s", cmp.Or(left.Name, cfg.Network.ID).String())
	if done, err := hasMark(cfg, name); done || err != nil || !cfg.Network.LostSince(left.Name) {
		return err
	}
	draft := cfg.FS.PathJoin(cfg.Dir, name+".next")
	if err := cfg.FS.RemoveAll(draft); err != nil {
		return err
	}
	if err := durable.MkdirAll(cfg.FS, cfg.FS.PathJoin(draft, slotsDir), 0o755); err != nil {
		return err
	}
	for _, path := range []string{journalName(left), wire.RegistryFile, node.GapFile, cfg.FS.PathJoin(slotsDir, indexName)} {
		from, to := cfg.FS.PathJoin(cfg.Dir, path), cfg.FS.PathJoin(draft, path)
		if _, err := vfs.Clone(cfg.FS, cfg.FS, from, to, vfs.CloneSync, vfs.CloneTryLink); err != nil { // it passes over a missing one
			return fmt.Errorf("setting aside the earlier era's log: %w; to do without it, make the empty folder %s",
				err, cfg.FS.PathJoin(cfg.Dir, name))
		}
		if err := durable.SyncDir(cfg.FS, cfg.FS.PathDir(to)); err != nil {
			return err
		}
	}
	return durable.Rename(cfg.FS, draft, cfg.FS.PathJoin(cfg.Dir, name))
}
