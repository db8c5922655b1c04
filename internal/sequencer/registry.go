package sequencer

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// registryFile holds the amendments, which a page's base state only commits to. It is written before any page that
// needs it. Without it a start goes back to the last page that it can read, and learns the amendments from there on.
type registryFile struct {
	fs    vfs.FS
	path  string
	saved wire.RegistryRef
}

// learn teaches the node's network the registry of a slot, so that it can prove each hand-over. The state is that
// after the slot, or a later one. It fails if the network has learnt the registry of another log.
func learn(n *wire.Network, entry *ledger.Entry, state *ledger.State) error {
	header := &entry.Block.Header
	if n.Contradicts(header) {
		sign := fmt.Sprintf("their slot %d lacks a change of the registry that it knows", header.Slot)
		return follower.SecondLog(sign, "remove both of its files named "+wire.RegistryFile)
	}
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

// loadRegistry teaches the node's network the stored amendments. If they are of a later era, it returns a *wire.NewEraError.
func loadRegistry(cfg node.Config) (*registryFile, error) {
	n, f := cfg.Network, &registryFile{fs: cfg.FS, path: cfg.FS.PathJoin(cfg.Dir, wire.RegistryFile)}
	data, err := disklog.ReadFile(f.fs, f.path)
	if disklog.IsDamage(err) {
		return f, nil
	} else if err != nil {
		return nil, err
	}
	stored := n.After(0) // n may know more than the file
	if err := stored.Restore(data); err != nil {
		return nil, err
	} else if stored.Newer(n) && stored.Era() != n.Era() {
		return nil, &wire.NewEraError{Network: stored}
	}
	f.saved = stored.Registry()
	n.Adopt(stored)
	return f, nil
}

func (f *registryFile) save(n *wire.Network) error {
	if n = n.Clone(); n.Registry() == f.saved {
		return nil
	}
	if err := disklog.WriteFile(f.fs, f.path, n.Saved()); err != nil {
		return err
	}
	f.saved = n.Registry()
	return nil
}
