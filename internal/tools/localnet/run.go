package localnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/layout"
)

const (
	// restartEvery paces the restarts of a node that keeps ending.
	restartEvery = 2 * time.Second
	// For probation after the start, nodes that are not ready yet are looked at every lookEvery.
	probation, lookEvery = 10 * time.Second, 20 * time.Millisecond
	// longStart is more than a restart of a sound network takes.
	longStart = 20 * time.Second
)

// Run starts the nodes, calls ready once they all are, and stops them when ctx ends. A node's end is reported to
// warnings, and the node is started again if that may help. The others run on. The run fails only if no node starts at all.
func (n *Net) Run(ctx context.Context, warnings io.Writer, ready func()) error {
	if len(n.Elsewhere) > 0 {
		fmt.Fprintf(warnings, "Not starting %s, for lack of a folder here.\n", strings.Join(n.Elsewhere, ", "))
	}
	n.shareRegistry(warnings)
	err := n.Start()
	waiting, began, told := slices.Clone(n.Nodes), time.Now(), false
	for revived := began; err == nil && ctx.Err() == nil; {
		pause := restartEvery
		if len(waiting) > 0 && time.Since(began) < probation {
			if pause = lookEvery; !slices.ContainsFunc(n.Nodes, (*Node).mayStart) {
				err = n.firstExit()
				break
			}
		}
		if len(waiting) > 0 && time.Since(began) >= longStart && !told {
			told = true
			fmt.Fprintf(warnings, "Not ready yet: %s. The nodes run on, and \"harborline status\" says what they wait for.\n", waiting[0].Name)
		}
		if time.Since(revived) >= restartEvery {
			revived = time.Now()
			for _, node := range n.Nodes {
				node.revive(warnings)
			}
		}
		for len(waiting) > 0 && (waiting[0].endedForGood() || (waiting[0].Ready(ctx) && !n.awaitsRules(waiting[0]))) {
			if waiting = waiting[1:]; len(waiting) == 0 {
				ready()
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	stopping := n.Stop()
	if len(waiting) > 0 { // nodes that are still starting die of the signal, and saying so would bury the cause
		return err
	}
	return cmp.Or(err, stopping)
}

// shareRegistry gives the network's registry to the folders whose own lacks their node's entry. A new node would
// otherwise have to ask a gateway for its seat, and may be the only gateway.
func (n *Net) shareRegistry(warnings io.Writer) {
	for _, node := range n.Nodes {
		known, err := layout.LoadNetwork(node.Dir)
		if err == nil && known.ID == n.Network.ID && known.Member(node.ID) != n.Network.Member(node.ID) &&
			n.Network.Newer(known) {
			if err := layout.SaveRegistry(node.Dir, n.Network); err != nil {
				fmt.Fprintf(warnings, "Cannot give %s the registry: %v\n", node.Name, err)
			}
		}
	}
}

func (n *Node) endedForGood() bool { return n.ExitStatus() == daemon.ExitForGood }

// mayStart is false for a node that has exited with an error of its own. One that has crashed may start.
func (n *Node) mayStart() bool { return n.ExitStatus() != 1 }

// revive deals with a node that has ended unasked.
func (n *Node) revive(warnings io.Writer) {
	switch failure := n.Failure(); {
	case failure == nil:
	case n.endedForGood():
		n.Forget() // so that it is reported once
		fmt.Fprintln(warnings, failure)
	default:
		if settings, err := layout.ReadSettings(n.Dir); err == nil { // they may have been mended
			n.Settings = settings
		}
		fmt.Fprintf(warnings, "%v\nStarting it again.\n", errors.Join(failure, n.Start()))
	}
}
