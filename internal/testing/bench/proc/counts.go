package proc

import (
	"context"
	"errors"
	"os"
	"runtime"
	"time"
)

// Counts are how often a process has done what costs processor time. On a busy machine they are steadier than that time.
type Counts struct {
	Wakeups        int64 // times that one of its threads went to sleep
	Preemptions    int64 // times that one had to give up its core
	ReadCalls      int64 // system calls of the read family, on files and sockets
	WriteCalls     int64
	Allocations    int64
	AllocatedBytes int64
	Messages       int64         // sent on links
	Queued         time.Duration // for which its threads have waited for a processor
	Busy           time.Duration // in the turns of its loop; of several processes, the most
}

// Join takes in another process's counts.
func (c *Counts) Join(other Counts) {
	c.add(other, +1)
	c.Busy = max(c.Busy, other.Busy)
}

// Subtract takes off the same process's earlier counts.
func (c *Counts) Subtract(earlier Counts) {
	c.add(earlier, -1)
	c.Busy -= earlier.Busy
}

func (c *Counts) add(other Counts, times int64) {
	c.Wakeups += times * other.Wakeups
	c.Preemptions += times * other.Preemptions
	c.ReadCalls += times * other.ReadCalls
	c.WriteCalls += times * other.WriteCalls
	c.Allocations += times * other.Allocations
	c.AllocatedBytes += times * other.AllocatedBytes
	c.Messages += times * other.Messages
	c.Queued += time.Duration(times) * other.Queued
}

// NodeCounts asks the kernel and a node's metrics what the node's process has done since it started.
func NodeCounts(ctx context.Context, pid int, admin string) (Counts, error) {
	c, unread := kernelCounts(pid)
	values, err := metrics(ctx, admin, "/metrics",
		"go_memstats_mallocs_total", "go_memstats_alloc_bytes_total", "harborline_link_sent_messages_total",
		"harborline_host_busy_seconds_total")
	if err == nil {
		c.Allocations, c.AllocatedBytes, c.Messages = int64(values[0]), int64(values[1]), int64(values[2])
		c.Busy = time.Duration(values[3] * float64(time.Second))
	}
	return c, errors.Join(unread, err)
}

// OwnCounts is what this process has done since it started.
func OwnCounts() (Counts, error) {
	c, err := kernelCounts(os.Getpid())
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	c.Allocations, c.AllocatedBytes = int64(memory.Mallocs), int64(memory.TotalAlloc)
	return c, err
}
