package bench

import (
	"context"
	"sync"

	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/result"
	"harborline.example/harborline/internal/tools/localnet"
)

// census has the counts of the generator and of each node that answered, by process.
type census map[process]proc.Counts

type process struct {
	role string
	pid  int
}

// takeCensus asks all nodes at once. That takes their time, so it is done only before and after the load.
func takeCensus(nodes []*localnet.Node) census {
	ctx, cancel := context.WithTimeout(context.Background(), metricsPatience)
	defer cancel()
	all := census{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	if counts, err := proc.OwnCounts(); err == nil {
		all[process{role: result.Generator}] = counts
	}
	for _, node := range nodes {
		asking.Go(func() {
			pid := node.PID()
			if counts, err := proc.NodeCounts(ctx, pid, node.AdminURL()); err == nil {
				mu.Lock()
				defer mu.Unlock()
				all[process{record.RoleOf(node.ID), pid}] = counts
			}
		})
	}
	asking.Wait()
	return all
}

// since adds up, by role, what the processes have done since an earlier census. One that it lacks began after it.
func (c census) since(earlier census) map[string]proc.Counts {
	roles := map[string]proc.Counts{}
	for p, counts := range c {
		counts.Subtract(earlier[p])
		counts.Join(roles[p.role])
		roles[p.role] = counts
	}
	return roles
}
