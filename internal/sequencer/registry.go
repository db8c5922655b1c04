package sequencer

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// registryFile holds the amendments, which a page's base state only commits to. It is written before any page that
// needs it. Without it a start goes back to the last page that it can read, and learns the amendments from there on.
type registryFile struct {
	fs    vfs.FS
	path  string
	saved uint32
}

func newRegistryFile(cfg node.Config) *registryFile {
	return &registryFile{fs: cfg.FS, path: cfg.FS.PathJoin(cfg.Dir, wire.RegistryFile)}
}

// learn teaches the node's network the registry of a slot, so that it can prove each hand-over. The state is that
// after the slot, or a later one. It fails if the network has learnt the registry of another log.
func learn(n *wire.Network, entry *ledger.Entry, state *ledger.State) error {
	header := &entry.Block.Header
	if n.Excludes(header) {
		sign := fmt.Sprintf("their slot %d lacks a change of the registry that it knows", header.Slot)
		return follower.SecondLog(sign, wire.ForgetChanges)
	}
	n.NoteSlot(header)
	if header.Registry.Changes <= n.Registry().Changes {
		return nil
	}
	amendments := state.Registry().Amendments()[:header.Registry.Changes]
	if err := n.Learn(&wire.ProvenRegistry{
		Header: *header, Finality: entry.Finality, Amendments: amendments,
	}); err != nil {
		return fmt.Errorf("the registry of the final slot %d: %w", header.Slot, err)
	}
	return nil
}

// load teaches n the stored amendments.
func (f *registryFile) load(n *wire.Network) error {
	data, err := disklog.ReadFile(f.fs, f.path)
	if disklog.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	stored := n.After(0) // n may know more than the file
	err = stored.Restore(data)
	f.saved = stored.Registry().Changes
	n.Adopt(stored)
	return err
}

func (f *registryFile) save(n *wire.Network) error {
	if n = n.Clone(); n.Registry().Changes <= f.saved {
		return nil
	}
	if err := disklog.WriteFile(f.fs, f.path, n.Saved()); err != nil {
		return err
	}
	f.saved = n.Registry().Changes
	return nil
}
