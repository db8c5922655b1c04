package localnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"harborline.example/harborline/internal/daemon"
)

// restartEvery paces the restarts of a node that keeps ending.
const restartEvery = 2 * time.Second

// Run starts the nodes, calls ready once they all are, and stops them when ctx ends. A node that ends before
// then fails the run. One that ends later is reported to warnings, and started again if that may help.
func (n *Net) Run(ctx context.Context, warnings io.Writer, ready func()) error {
	err := n.Start()
	if err == nil {
		err = n.WaitReady(ctx)
	}
	if err != nil {
		_ = n.Stop() // nodes that are still starting die of the signal, and saying so would bury the cause
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	ready()
	for tick := time.Tick(restartEvery); ; {
		select {
		case <-ctx.Done():
			return n.Stop()
		case <-tick:
		}
		for _, node := range n.Nodes {
			if failure := node.Failure(); failure != nil && node.ExitStatus() == daemon.ExitForGood {
				node.latest().asked.Store(true) // so that it is reported once
				fmt.Fprintln(warnings, failure)
			} else if failure != nil {
				fmt.Fprintf(warnings, "%v\nStarting it again.\n", errors.Join(failure, node.Start()))
			}
		}
	}
}
