package sequencer

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

const (
	registryName    = "registry"
	registryVersion = 1
)

// registryFile holds the amendments, which a page's base state only commits to. It is written before any page that
// needs it. Without it those pages count as damaged, so the node goes back to the first amendment and on from there.
type registryFile struct {
	fs    vfs.FS
	path  string
	saved uint32
}

func newRegistryFile(cfg node.Config) *registryFile {
	return &registryFile{fs: cfg.FS, path: cfg.FS.PathJoin(cfg.Dir, registryName)}
}

func storedAmendments(list *[]wire.Amendment) codec.Func {
	return func(c *codec.Coder) {
		c.Version(registryVersion)
		codec.List(c, list, wire.MaxList)
	}
}

// load teaches n the stored amendments.
func (f *registryFile) load(n *wire.Network) error {
	data, err := disklog.ReadFile(f.fs, f.path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disklog.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	var list []wire.Amendment
	if err := codec.Decode(data, storedAmendments(&list)); err != nil {
		return err
	}
	f.saved = uint32(len(list))
	n.Adopt(n.After(0).Amended(list...))
	return nil
}

func (f *registryFile) save(n *wire.Network) error {
	list := n.Amendments()
	if uint32(len(list)) <= f.saved {
		return nil
	}
	f.saved = uint32(len(list)) // a failure stops the node
	return disklog.WriteFile(f.fs, f.path, codec.Encode(storedAmendments(&list)))
}
