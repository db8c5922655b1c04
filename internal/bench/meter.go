package bench

import (
	"errors"
	"os"
	"time"

	"harborline.example/harborline/internal/bench/proc"
	"harborline.example/harborline/internal/bench/result"
	"harborline.example/harborline/internal/localnet"
)

// sampleInterval is also the most of a killed node's CPU time that can go uncounted.
const sampleInterval = 250 * time.Millisecond

// meter adds up the CPU time and memory of the nodes and the generator. Read its results after stop.
type meter struct {
	all   result.Usage
	roles map[string]result.Usage
	err   error

	stopping, stopped chan struct{}
}

type metered struct {
	role string
	cpu  proc.CPUMeter
}

func startMeter(nodes []*localnet.Node, start time.Time) *meter {
	m := &meter{roles: map[string]result.Usage{}, stopping: make(chan struct{}), stopped: make(chan struct{})}
	processes := []*metered{{role: result.Generator, cpu: proc.CPUMeter{PID: os.Getpid}}}
	for _, node := range nodes {
		processes = append(processes, &metered{role: node.ID.Role.String(), cpu: proc.CPUMeter{PID: node.PID}})
	}
	go func() {
		defer close(m.stopped)
		m.wait(time.Until(start))
		for _, p := range processes {
			p.cpu.Lap()
		}
		for more := true; more; m.sample(processes) {
			more = m.wait(sampleInterval)
		}
	}()
	return m
}

func (m *meter) wait(d time.Duration) bool {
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
	for role, usage := range now {
		m.roles[role] = result.Usage{CPU: m.roles[role].CPU + usage.CPU,
			RSSBytes: max(m.roles[role].RSSBytes, usage.RSSBytes)}
		if role != result.Generator {
			m.all.CPU += usage.CPU
			rss += usage.RSSBytes
		}
	}
	m.all.RSSBytes = max(m.all.RSSBytes, rss)
}

func (m *meter) stop() {
	close(m.stopping)
	<-m.stopped
}
