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

	"harborline.example/harborline/internal/daemon"
)

const (
	// restartEvery paces the restarts of a node that keeps ending.
	restartEvery = 2 * time.Second
	// probation is how long after the start a node's end is taken for a wrong setting.
	probation = 10 * time.Second
)

// Run starts the nodes, calls ready once they all are, and stops them when ctx ends. A node that fails at once fails
// the run. Any other end is reported to warnings, and the node is started again if that may help.
func (n *Net) Run(ctx context.Context, warnings io.Writer, ready func()) error {
	if len(n.Elsewhere) > 0 {
		fmt.Fprintf(warnings, "Not starting %s, for lack of a folder here.\n", strings.Join(n.Elsewhere, ", "))
	}
	err := n.Start()
	waiting, pause := slices.Clone(n.Nodes), 20*time.Millisecond
	for began := time.Now(); err == nil && ctx.Err() == nil; {
		starting := len(waiting) > 0 && time.Since(began) < probation
		for _, node := range n.Nodes {
			err = cmp.Or(err, node.revive(warnings, starting))
		}
		for len(waiting) > 0 && (waiting[0].endedForGood() || waiting[0].Ready(ctx)) {
			if waiting = waiting[1:]; len(waiting) == 0 {
				ready()
			}
		}
		if !starting {
			pause = restartEvery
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

func (n *Node) endedForGood() bool { return n.ExitStatus() == daemon.ExitForGood }

// revive deals with a node that has ended unasked. It returns the failure of one that was only starting.
func (n *Node) revive(warnings io.Writer, starting bool) error {
	switch failure := n.Failure(); {
	case failure == nil:
	case n.endedForGood():
		n.latest().asked.Store(true) // so that it is reported once
		fmt.Fprintln(warnings, failure)
	case starting:
		return failure
	default:
		fmt.Fprintf(warnings, "%v\nStarting it again.\n", errors.Join(failure, n.Start()))
	}
	return nil
}
