package localnet

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// A new network begins under older rules, so that installed clients can read its genesis, and switches once all its nodes answer.
// Where they are all here, it counts as ready only after that, so that no first call meets the older rules' bugs.

func (n *Net) isWholeAndNew() bool {
	if n.Network == nil || n.Network.Registry().Changes > 0 {
		return false
	}
	unused := map[wire.NodeID]bool{}
	for _, node := range n.Nodes {
		_, err := os.Stat(filepath.Join(node.Dir, wire.RegistryFile)) // which a node writes after the log's first block
		unused[node.ID] = errors.Is(err, fs.ErrNotExist)
	}
	return !slices.ContainsFunc(n.Network.Processes(), func(id wire.NodeID) bool { return !unused[id] })
}

// awaitsRules reports whether a new network's gateway has yet to learn that the log and all chains have switched. If a node has
// ended for good, that may take a day, and is not waited for.
func (n *Net) awaitsRules(node *Node) bool {
	if !n.founding || node.ID.Role != wire.RoleGateway || slices.ContainsFunc(n.Nodes, (*Node).endedForGood) {
		return false
	}
	known, err := layout.LoadNetwork(node.Dir)
	return err == nil && known.SharedRulesAt(math.MaxInt64) < wire.NewestRules
}
