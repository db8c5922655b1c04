package recovery

import (
	"errors"
	"io/fs"
	"syscall"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// A store that cannot be loaded is set aside, since its fault may pass, or be the program's. Each start tries it again,
// until the chain has been saved while it was caught up, or needs the room.
const storeName, asideName = "chain", "chain-aside"

// OwnerOf marks the files of a chain, so that no other takes them for its own.
func OwnerOf(network *wire.Network, chain wire.ChainID) sig.Hash {
	return sig.Digest("harborline/executor-store/1", &network.ID,
		codec.Func(func(c *codec.Coder) { codec.Uint(c, &chain) }))
}

// refused reports whether the system has refused a call for a reason that says nothing of the file's content, such as
// its permissions or a lack of descriptors.
func refused(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	return system && !disklog.IsDamage(disklog.Explain(err))
}

// openStores reads the disk, in the first Work. The series that it returns ends at the replica, unless that has no checkpoint.
func (o *Opening) openStores(origin replica.Origin, kept wire.Slot) (r *replica.Replica, saved *checkpoint.Series, p *past, err error) {
	cfg := o.cfg
	owner, dir := OwnerOf(cfg.Network, cfg.Self.Chain), cfg.FS.PathJoin(cfg.Dir, storeName)
	if err := takeBack(cfg, origin, dir, cfg.FS.PathJoin(cfg.Dir, asideName), owner); err != nil {
		return nil, nil, nil, err
	}
	var tail *checkpoint.Step
	if saved, err = checkpoint.Open(cfg.FS, dir, owner); saved != nil && err == nil {
		r, tail = restoreWithTail(cfg, origin, saved)
	}
	var end history.Mark
	if tail != nil {
		end = saved.End()
	} else if r, saved, err = load(o, origin); err == nil {
		end = r.Last
	} else {
		return nil, nil, nil, err
	}
	if p, err = openPast(cfg, owner, saved, end, kept, o.metrics.rebuilds); err != nil || tail == nil {
		return r, saved, p, err
	}
	if saved, err = saveTail(p, saved, r, tail); err == nil {
		return r, saved, p, nil
	}
	cfg.Log.Warn("the slots since the last checkpoint cannot be saved, so they are run again", "error", err)
	if r, saved, err = load(o, origin); err != nil {
		err = errors.Join(err, p.store.Close())
	}
	return r, saved, p, err
}

// load returns the state of the store's newest checkpoint, or else the first one.
func load(opening *Opening, o replica.Origin) (*replica.Replica, *checkpoint.Series, error) {
	cfg, m := opening.cfg, opening.metrics
	owner := OwnerOf(cfg.Network, cfg.Self.Chain)
	dir, aside := cfg.FS.PathJoin(cfg.Dir, storeName), cfg.FS.PathJoin(cfg.Dir, asideName)
	r, saved, err := restore(cfg, o, dir, owner)
	if r != nil {
		_ = cfg.FS.RemoveAll(opening.dir()) // left by a crash; or else the next start does
	}
	if r != nil || refused(err) || errors.As(err, new(replica.GenesisError)) || errors.Is(err, checkpoint.ErrForeign) {
		return r, saved, err
	}
	if err != nil {
		cfg.Log.Warn("the chain's store is damaged, so its state is being rebuilt", "error", err)
		m.rebuilds.Inc()
		// One that is aside already has come further.
		if _, err = cfg.FS.Stat(aside); errors.Is(err, fs.ErrNotExist) {
			err = durable.Rename(cfg.FS, dir, aside)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	opening.empty.Store(true)
	o.Superseded, o.Crowded = opening.arrived, opening.coming.Load
	build := func(pages *state.Folder) (*replica.Replica, error) { return firstState(cfg, o, pages) }
	if r, saved, err = begin(cfg, dir, build); disklog.IsFull(err) && opening.makeRoom() {
		r, saved, err = begin(cfg, dir, build)
	}
	if !opening.arrived() {
		return r, saved, err
	}
	if err := opening.adopt(dir); err != nil {
		return nil, nil, err
	}
	return restore(cfg, o, dir, owner)
}

// begin clears a store, and builds the state that it starts from.
func begin(
	cfg node.Config, dir string, build func(pages *state.Folder) (*replica.Replica, error),
) (*replica.Replica, *checkpoint.Series, error) {
	saved, err := checkpoint.New(cfg.FS, dir, OwnerOf(cfg.Network, cfg.Self.Chain), history.Mark{})
	if err != nil {
		return nil, nil, err
	}
	r, err := build(saved.Pages(run.StateMemory(cfg)))
	if err != nil {
		return nil, nil, err
	}
	return r, saved.From(r.Last), nil
}

// takeBack makes the store that is aside the chain's own again, if it can be loaded and is the later one.
func takeBack(cfg node.Config, o replica.Origin, dir, aside string, owner sig.Hash) error {
	files := cfg.FS
	r, _, _ := restore(cfg, o, aside, owner)
	if r == nil {
		return nil
	}
	if own, err := checkpoint.Open(files, dir, owner); err != nil && refused(err) {
		return err
	} else if own != nil && own.End().Slot >= r.Last.Slot {
		return nil
	}
	if err := files.RemoveAll(dir); err != nil {
		return err
	}
	return durable.Rename(files, aside, dir)
}

// restore returns nothing at all if the store is empty.
func restore(cfg node.Config, o replica.Origin, dir string, owner sig.Hash) (*replica.Replica, *checkpoint.Series, error) {
	saved, err := checkpoint.Open(cfg.FS, dir, owner)
	if saved == nil || err != nil {
		return nil, nil, err
	}
	image, err := saved.Load(run.StateMemory(cfg), o.Genesis)
	if err != nil {
		return nil, saved, err
	}
	r, err := o.FromImage(saved.End().SlotRoot, image)
	return r, saved, err
}
