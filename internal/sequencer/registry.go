package sequencer

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/ledger"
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

func storedRegistry(p *wire.ProvenRegistry) codec.Func {
	return func(c *codec.Coder) {
		c.Version(registryVersion)
		p.Code(c)
	}
}

// learn teaches the node's network the registry of a slot, so that it can prove each hand-over. The state is that
// after the slot, or a later one.
func learn(n *wire.Network, entry *ledger.Entry, state *ledger.State) error {
	header := &entry.Block.Header
	if header.Registry.Changes <= n.Registry().Changes {
		return nil
	}
	amendments := state.Registry().Amendments()[:header.Registry.Changes]
	if err := n.Learn(&wire.ProvenRegistry{Header: *header, Finality: entry.Finality, Amendments: amendments}); err != nil {
		return fmt.Errorf("the registry of the final slot %d: %w", header.Slot, err)
	}
	return nil
}

// load teaches n the stored amendments.
func (f *registryFile) load(n *wire.Network) error {
	data, err := disklog.ReadFile(f.fs, f.path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disklog.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	proven := new(wire.ProvenRegistry)
	if err := codec.Decode(data, storedRegistry(proven)); err != nil {
		return err
	}
	f.saved = proven.Header.Registry.Changes
	return n.Learn(proven)
}

func (f *registryFile) save(n *wire.Network) error {
	if n.Registry().Changes <= f.saved {
		return nil
	}
	proven := n.Prove(0)
	err := disklog.WriteFile(f.fs, f.path, codec.Encode(storedRegistry(proven)))
	if err == nil {
		f.saved = proven.Header.Registry.Changes
	}
	return err
}
