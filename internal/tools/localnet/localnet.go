// Package localnet runs a network's nodes as child processes of this one. None outlives it, even if it is killed.
//
// A child is the same program, started as "PROGRAM node --supervised FOLDER". See daemon.Command.
package localnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// Net is the nodes of one network that this process looks after.
type Net struct {
	Network *wire.Network
	// GenesisPath is the file from which clients are made.
	GenesisPath string
	Nodes       []*Node
	// Elsewhere names the host's other nodes, whose folders are not in the network's.
	Elsewhere []string

	founding bool // Start has begun a whole new network, which has yet to come to the newest rules
}

// Open prepares the nodes in a network's folder that its topology put on host, or all if host is empty. It starts
// none, and leaves out the chains that were registered later, which have programs of their own.
func Open(dir, host string) (*Net, error) {
	if n, err := open(dir, host, layout.LoadNetwork); err == nil && len(n.Elsewhere) == 0 {
		return n, nil
	}
	return open(dir, host, layout.LoadNewest) // a node may have changed its key
}

func open(dir, host string, load func(dir string) (*wire.Network, error)) (*Net, error) {
	n := &Net{GenesisPath: filepath.Join(dir, layout.GenesisFile)}
	var err error
	if n.Network, err = load(dir); err != nil {
		return nil, err
	}
	for _, id := range n.Network.Processes() {
		if int(id.Chain) > len(n.Network.Genesis.Chains) && !layout.InGenesis(n.Network, n.Network.Member(id).Key) {
			continue
		}
		if own, _, _ := net.SplitHostPort(n.Network.Member(id).Address); host != "" && own != host {
			continue
		}
		if _, found := layout.Find(dir, n.Network, id); !found {
			n.Elsewhere = append(n.Elsewhere, n.Network.Name(id))
			continue
		}
		node, _ := OpenNode(dir, n.Network, id) // the node tells of bad settings itself, and the others run
		n.Nodes = append(n.Nodes, node)
	}
	if len(n.Nodes) == 0 && len(n.Elsewhere) > 0 {
		return nil, fmt.Errorf("%s has no folder of %s: copy it into nodes/", dir, n.Elsewhere[0])
	} else if len(n.Nodes) == 0 {
		return nil, fmt.Errorf("%s puts no node on the host %q: give the name that the topology has",
			n.GenesisPath, host)
	}
	return n, nil
}

// OpenNode prepares the present holder of a seat, whose folder is in a network's.
func OpenNode(dir string, network *wire.Network, id wire.NodeID) (node *Node, err error) {
	node = &Node{ID: id, Name: network.Name(id), Seats: network.Seats(network.Member(id).Key)}
	node.Host, _, _ = net.SplitHostPort(network.Member(id).Address)
	node.Dir, _ = layout.Find(dir, network, id)
	if node.Settings, err = layout.ReadSettings(node.Dir); node.Settings.Shared {
		node.Name = filepath.Base(node.Dir)
	}
	return node, err
}

// Create makes a network's folder and opens it.
func Create(dir string, t *layout.Topology) (*Net, error) {
	if _, err := layout.Create(dir, t); err != nil {
		return nil, err
	}
	return Open(dir, "")
}

// Node finds a node by a name such as "storage:4", or returns nil. A shared executor is also found by each of its seats.
func (n *Net) Node(name string) *Node {
	for _, node := range n.Nodes {
		if node.Name == name || (node.Settings.Shared && slices.ContainsFunc(node.Seats, func(id wire.NodeID) bool { return n.Network.Name(id) == name })) {
			return node
		}
	}
	return nil
}

// Start starts every node. Whatever it returns, call Stop or Kill in the end.
func (n *Net) Start() error {
	n.founding = n.isWholeAndNew()
	return n.each((*Node).Start)
}

// WaitReady waits until every node is ready, and a new network has the newest rules. It fails if a node exits.
func (n *Net) WaitReady(ctx context.Context) error {
	for _, node := range n.Nodes {
		for !node.Ready(ctx) || n.awaitsRules(node) {
			if err := n.firstExit(); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("waiting for %s, whose log is %s: %w", node.Name, node.LogPath(), context.Cause(ctx))
			case <-time.After(20 * time.Millisecond):
			}
		}
	}
	n.founding = false
	return nil
}

func (n *Net) firstExit() error {
	for _, node := range n.Nodes {
		if err := node.Failure(); err != nil {
			return err
		}
	}
	return nil
}

// Stop stops every node cleanly.
func (n *Net) Stop() error { return n.each((*Node).Stop) }

// Kill ends every node at once.
func (n *Net) Kill() {
	_ = n.each(func(node *Node) error {
		node.Kill()
		return nil
	})
}

func (n *Net) each(do func(*Node) error) error {
	var group sync.WaitGroup
	errs := make([]error, len(n.Nodes))
	for i, node := range n.Nodes {
		group.Go(func() { errs[i] = do(node) })
	}
	group.Wait()
	return errors.Join(errs...)
}
