package bench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/testing/bench/phases"
	"harborline.example/harborline/internal/testing/bench/proc"
)

// stepsProfile names, among the profiles, the steps of all nodes.
const stepsProfile = "steps"

// profileSteps records the last seconds of the load, so that fetching the records disturbs none of it.
func (l *localRun) profileSteps(ctx context.Context, start time.Time) ([]phases.Node, error) {
	length := min(l.workload.Duration()/2, longestPerf)
	select {
	case <-ctx.Done():
		return nil, nil
	case <-time.After(time.Until(start) + l.workload.Duration() - length):
	}
	ctx, cancel := context.WithTimeout(ctx, length+drainPatience)
	defer cancel()
	nodes := make([]phases.Node, len(l.net.Nodes))
	var asking errgroup.Group
	for i, node := range l.net.Nodes {
		asking.Go(func() error {
			nodes[i].Name = node.Name
			data, err := proc.Get(ctx, node.AdminURL(), fmt.Sprint("/debug/steps?for=", length))
			if err != nil {
				return fmt.Errorf("no steps of %s: %w", node.Name, err)
			}
			return gob.NewDecoder(bytes.NewReader(data)).Decode(&nodes[i].Marks)
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return nodes, l.saveSteps(nodes)
}

func (l *localRun) saveSteps(nodes []phases.Node) error {
	file, err := l.createOutput(stepsProfile, ".csv")
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	fmt.Fprintln(w, "node,step,key,nanoseconds")
	for _, node := range nodes {
		for _, m := range node.Marks {
			fmt.Fprintf(w, "%s,%d,%d,%d\n", node.Name, m.Step, m.Key, m.At)
		}
	}
	return errors.Join(w.Flush(), file.Close())
}
