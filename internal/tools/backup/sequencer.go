package backup

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/kv/pebblekv"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/tools/recovery"
)

// ReadSequencer says how far the log goes in a folder that cannot run, since its key has no seat yet. It teaches n the
// folder's registry.
func ReadSequencer(ctx context.Context, dir string, n *wire.Network, log *slog.Logger) (v recovery.Survivor, _ error) {
	seat, err := layout.DataSeat(dir)
	if err != nil {
		return v, err
	}
	f, err := layout.ReadAs(dir, seat)
	if err != nil {
		return v, err
	} else if f.Network.ID != n.ID || f.Self.Role != wire.RoleSequencer {
		return v, errors.New("its data is not that of one of this network's sequencers")
	}
	lock, err := layout.Lock(dir)
	if err != nil {
		return v, err
	}
	defer lock.Close()
	if f.Network.Era() != n.Era() {
		f.Network.Adopt(n)
	}
	cfg, err := configOf(ctx, f)
	if err != nil {
		return v, err
	}
	cfg.Log = log
	v = recovery.Survivor{Node: recovery.Node{ID: f.Self, Member: wire.Member{Key: f.Key.Public()}}, Folder: dir}
	v.LogState, err = sequencer.ReadLogState(cfg, time.Now())
	n.Adopt(f.Network)
	return v, err
}

// configOf has what a role needs to work on its data while it does not run.
func configOf(ctx context.Context, f *layout.Folder) (cfg node.Config, err error) {
	cfg = node.Config{Self: f.Self, Network: f.Network, FS: durable.OS, Dir: layout.DataDir(f.Dir), Log: slog.New(slog.DiscardHandler)}
	cfg.OpenStore = func(name string) (kv.Store, error) {
		return pebblekv.Open(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name), cfg.Log)
	}
	cfg.Archiving, err = f.Archiving(ctx)
	return cfg, err
}
