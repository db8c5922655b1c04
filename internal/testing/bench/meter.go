package bench

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/proc"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/result"
	"harborline.example/harborline/internal/tools/localnet"
)

const (
	// sampleInterval is also the most of a killed node's CPU time that can go uncounted.
	sampleInterval = 250 * time.Millisecond
	// Asking executors for their metrics takes their time, so keys are counted only if intervals are this long.
	leastKeysInterval = 10 * time.Second
	packsInterval     = 500 * time.Millisecond
	metricsPatience   = 2 * time.Second
	// censusLead is how long before the load the first census begins, so that it is over by then.
	censusLead = 80 * time.Millisecond
)

// meter adds up what the nodes and the generator use. Read its results after stop and wait.
type meter struct {
	all          result.Usage
	roles        map[string]result.Usage
	memory, keys []result.Sample
	packs        []result.PackSample
	err          error

	start    time.Time
	stopping chan struct{}
	running  sync.WaitGroup
}

type metered struct {
	role string
	cpu  proc.CPUMeter
}

func startMeter(nodes []*localnet.Node, start time.Time, interval time.Duration) *meter {
	m := &meter{roles: map[string]result.Usage{}, start: start, stopping: make(chan struct{})}
	processes := []*metered{{role: result.Generator, cpu: proc.CPUMeter{PID: os.Getpid}}}
	for _, node := range nodes {
		processes = append(processes, &metered{role: record.RoleOf(node.ID), cpu: proc.CPUMeter{PID: node.PID}})
	}
	m.running.Go(func() {
		m.sleep(time.Until(start) - censusLead)
		before := takeCensus(nodes)
		m.sleep(time.Until(start))
		for _, p := range processes {
			p.cpu.Lap()
		}
		for more := true; more; m.sample(processes) {
			more = m.sleep(sampleInterval)
		}
		m.addCounts(takeCensus(nodes).since(before))
		m.addPSS(processes)
	})
	m.running.Go(func() {
		for at := interval / 2; interval >= leastKeysInterval && m.sleep(time.Until(start.Add(at))); at += interval {
			m.keys = append(m.keys, result.Sample{At: at, StateKeys: countKeys(nodes)})
		}
	})
	m.running.Go(func() { m.watchPacks(nodes) })
	return m
}

// watchPacks asks the storage nodes in turn, so that none bears the whole cost, and one under a fault loses only its own samples.
func (m *meter) watchPacks(nodes []*localnet.Node) {
	storage := slices.DeleteFunc(slices.Clone(nodes), func(n *localnet.Node) bool { return n.ID.Role != wire.RoleStorage })
	for turn := 0; ; turn++ {
		at := time.Duration(turn+1) * packsInterval
		if !m.sleep(time.Until(m.start.Add(at))) {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), packsInterval)
		packed, err := proc.Gauge(ctx, storage[turn%len(storage)].AdminURL(), "harborline_packs_slot")
		if cancel(); err == nil {
			m.packs = append(m.packs, result.PackSample{At: at, Packed: wire.Slot(packed)})
		}
	}
}

// countKeys adds up the final states of all chains, or returns 0 if a chain's first executor does not answer.
func countKeys(nodes []*localnet.Node) (sum int) {
	for _, node := range nodes {
		if node.ID.Role != wire.RoleExecutor || node.ID.Index > 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), metricsPatience)
		keys, err := proc.Gauge(ctx, node.AdminURL(), "harborline_executor_keys")
		if cancel(); err != nil {
			return 0
		}
		sum += int(keys)
	}
	return sum
}

func (m *meter) sleep(d time.Duration) bool {
	select {
	case <-m.stopping:
		return false
	case <-time.After(d):
		return true
	}
}

func (m *meter) sample(processes []*metered) {
	now := map[string]result.Usage{}
	for _, p := range processes {
		used, _ := p.cpu.Lap()
		rss, err := proc.RSS(p.cpu.PID())
		if errors.Is(err, errors.ErrUnsupported) {
			m.err = err
		}
		now[p.role] = result.Usage{CPU: now[p.role].CPU + used, RSSBytes: now[p.role].RSSBytes + rss}
	}
	var rss int64
	sample := result.Sample{At: time.Since(m.start), RSSBytes: map[string]int64{}}
	for role, usage := range now {
		sample.RSSBytes[role] = usage.RSSBytes
		m.roles[role] = result.Usage{CPU: m.roles[role].CPU + usage.CPU,
			RSSBytes: max(m.roles[role].RSSBytes, usage.RSSBytes)}
		if role != result.Generator {
			m.all.CPU += usage.CPU
			rss += usage.RSSBytes
		}
	}
	m.all.RSSBytes = max(m.all.RSSBytes, rss)
	m.memory = append(m.memory, sample)
}

// addPSS comes after the load, since the kernel walks all of a process's pages for it.
func (m *meter) addPSS(processes []*metered) {
	for _, p := range processes {
		pss, _ := proc.PSS(p.cpu.PID()) // a process that is gone has none
		usage := m.roles[p.role]
		usage.PSSBytes += pss
		if m.roles[p.role] = usage; p.role != result.Generator {
			m.all.PSSBytes += pss
		}
	}
}

func (m *meter) addCounts(roles map[string]proc.Counts) {
	for role, counts := range roles {
		usage := m.roles[role]
		usage.Counts = counts
		if m.roles[role] = usage; role != result.Generator {
			m.all.Join(counts)
		}
	}
}

// stop does not wait for the last census, which a node under a fault holds up.
func (m *meter) stop() { close(m.stopping) }

func (m *meter) wait() { m.running.Wait() }
