package recovery

import (
	"errors"
	"fmt"
	"io/fs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// LastKept returns the last of the data folder's slots that the present era has. An era's record cannot tell whether the lost log went
// on to finalize the notarized blocks that it keeps, but a checkpoint that names one of them can. It belongs in a Work.
func LastKept(cfg node.Config) (wire.Slot, error) {
	kept, err := run.LastKept(cfg)
	if err != nil || kept == run.AllKept {
		return kept, err
	}
	return lastShared(cfg, kept, cfg.Network.EraKeeps)
}

// lastShared is checkpoint.LastShared for the chain's stores. A damaged one shows nothing, and is left to retire.
func lastShared(cfg node.Config, shared wire.Slot, has func(block sig.Hash) bool) (_ wire.Slot, err error) {
	for _, name := range []string{asideName, storeName} {
		if shared, err = checkpoint.LastShared(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name), shared, has); refused(err) {
			return 0, err
		}
	}
	return shared, nil
}

// retire comes before a recovery or a change of the registry does away with the chain's state. Either may be a mistake, and no
// replay may give that state again. So it goes on the shelf if it is void, and a store that cannot be read is moved out of the way.
func retire(cfg node.Config, void func(wire.Slot) bool, path func(era sig.Hash) string) error {
	era, err := run.FolderEra(cfg)
	if err != nil {
		return err
	}
	s := shelfOf(cfg)
	for _, name := range []string{asideName, storeName} { // one that is aside has come further
		dir := cfg.FS.PathJoin(cfg.Dir, name)
		saved, err := checkpoint.Peek(cfg.FS, dir, s.owner)
		if saved != nil && void(saved.End().Slot) {
			err = s.keep(path(era), saved, era)
		}
		if err := moveIfUnread(cfg, dir, err); err != nil {
			return err
		}
	}
	return nil
}

// moveIfUnread takes the error of reading a store. If that may be damage, the store gets a name that no start looks at.
func moveIfUnread(cfg node.Config, dir string, cause error) error {
	if cause == nil || refused(cause) || disklog.IsShortage(cause) || errors.Is(cause, checkpoint.ErrForeign) {
		return cause
	}
	for number := 1; ; number++ {
		to := cfg.FS.PathJoin(cfg.Dir, fmt.Sprint("chain-unread-", number))
		if _, err := cfg.FS.Stat(to); errors.Is(err, fs.ErrNotExist) {
			cfg.Log.Warn("a store that has to go back cannot be read, and is kept; delete it once the chain is well", "folder", to, "error", cause)
			return durable.Rename(cfg.FS, dir, to)
		} else if err != nil {
			return err
		}
	}
}

// rewindStores leaves no checkpoint of a slot past kept, and no tail, which might follow the one that is left.
func rewindStores(cfg node.Config, kept wire.Slot) error {
	if kept == run.AllKept {
		return nil
	}
	if err := dropTail(cfg); err != nil {
		return err
	}
	for _, name := range []string{storeName, asideName, replayName} {
		dir := cfg.FS.PathJoin(cfg.Dir, name)
		if err := moveIfUnread(cfg, dir, checkpoint.Rewind(cfg.FS, dir, OwnerOf(cfg.Network, cfg.Self.Chain), kept)); err != nil {
			return err
		}
	}
	return nil
}
