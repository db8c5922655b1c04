package recovery

import (
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrNoState says that an executor has saved no checkpoint.
var ErrNoState = errors.New("this executor has no state of its chain on its disk")

// Nominate puts a checkpoint on an executor's shelf, where its peers can fetch it once the log names it. It takes the
// executor's newest, or else the export at a path. The executor may be running. A state of lost slots has bundles that
// no other chain has, so only a forfeit may name one.
//
// Of cfg it uses only the network, the seat and the folders.
func Nominate(cfg node.Config, path string, forfeit bool) (*wire.Checkpoint, string, error) {
	s := shelfOf(cfg)
	draft := s.path("nominated")
	err := s.put(draft, func(to io.Writer) error {
		if path == "" {
			return exportNewest(cfg, to)
		}
		return s.read(path, func(file vfs.File) error {
			_, err := io.Copy(to, file)
			return err
		})
	})
	if err != nil {
		return nil, "", err
	}
	c, err := s.describe(draft)
	if err == nil && c.Slot == 0 { // the genesis is named without a file
		return nil, "", errors.Join(ErrNoState, s.fs.Remove(draft))
	} else if err == nil && !forfeit {
		err = s.checkEra(draft, cfg.Network.ID)
	}
	if err != nil {
		return nil, "", errors.Join(errors.Unwrap(err), s.fs.Remove(draft))
	}
	c.Chain, path = cfg.Self.Chain, s.named(c.Slot, c.File)
	return &c, path, durable.Rename(s.fs, draft, path)
}

// exportNewest reads the era first. A folder takes an era's name after it has gone back, so no lost state gets that name.
func exportNewest(cfg node.Config, to io.Writer) error {
	era, err := run.FolderEra(cfg)
	if err != nil {
		return err
	}
	saved, err := checkpoint.Peek(cfg.FS, cfg.FS.PathJoin(cfg.Dir, storeName), OwnerOf(cfg.Network, cfg.Self.Chain))
	if err != nil || saved == nil {
		return cmp.Or(err, ErrNoState)
	}
	return saved.Export(to, era)
}
