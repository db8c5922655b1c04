package api

import (
	"sync"
	"time"
)

// maxIntakeBytes bounds the requests that wait for one event, counting itemBytes for each. Past it, the stream is
// not read.
const maxIntakeBytes = 1 << 20

// intake takes a stream's requests into the core, in order. While the core is quick its caller does so itself. While
// it is slower than messages come, those that come meanwhile share the next event. Otherwise they would queue unread,
// where no window of the gateway sees them.
type intake struct {
	do       func(event func())
	draining sync.WaitGroup

	mu     sync.Mutex
	queue  []func()
	bytes  int
	behind bool // a goroutine is draining the queue
	slow   bool // the last event took longer than the pace
}

// enter is called by one goroutine.
func (in *intake) enter(bytes int, event func()) {
	in.mu.Lock()
	in.queue, in.bytes = append(in.queue, event), in.bytes+bytes
	behind, slow, full := in.behind, in.slow, in.bytes >= maxIntakeBytes
	in.behind = true
	in.mu.Unlock()
	switch {
	case behind:
	case slow:
		in.draining.Go(in.drain)
	default:
		in.drain()
	}
	if full {
		in.draining.Wait()
	}
}

func (in *intake) drain() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for len(in.queue) > 0 {
		events, began := in.queue, time.Now()
		in.queue, in.bytes = nil, 0
		in.mu.Unlock()
		in.do(func() {
			for _, event := range events {
				event()
			}
		})
		in.mu.Lock()
		in.slow = time.Since(began) > pace
	}
	in.behind = false
}
