package daemon

import (
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A call that does not return is logged after stuckLooks, and again after every repeatLooks.
	repeatLooks = 60
	// slotFrame is in the stack of each goroutine that is running a chain's slot.
	slotFrame = "harborline/internal/executor/resolve/versioned."
	// maxDumpBytes bounds the stacks of all goroutines together.
	maxDumpBytes = 16 << 20
)

// withLoopWatch lets an executor have its calls watched, until done is closed.
func withLoopWatch(done <-chan struct{}, start node.Start) node.Start {
	return func(cfg node.Config) (node.Core, error) {
		cfg.WatchCalls = (&loopWatch{done: done, log: cfg.Log}).watch
		return start(cfg)
	}
}

// loopWatch logs a call that does not return. The core cannot do so, since that call may hold up all its events.
type loopWatch struct {
	done  <-chan struct{}
	log   *slog.Logger
	chain atomic.Pointer[node.CallRunner]
}

func (w *loopWatch) watch(chain node.CallRunner) {
	if before := w.chain.Swap(&chain); before == nil {
		go w.look()
	}
}

func (w *loopWatch) look() {
	var last wire.ID
	for tick, looks := time.Tick(lookEvery), 0; ; looks++ {
		select {
		case <-w.done:
			return
		case <-tick:
		}
		if id, method, running := (*w.chain.Load()).Running(); !running || id != last {
			last, looks = id, 0
		} else if looks%repeatLooks == stuckLooks {
			w.log.Error("a call has not returned, and holds up its chain; make it return, and run the new program under the same version",
				"id", id, "call", method, "after", time.Duration(looks)*lookEvery, "stack", stacksOfCalls())
		}
	}
}

// stacksOfCalls returns the stacks of the goroutines that are running a slot.
func stacksOfCalls() string {
	dump := make([]byte, maxDumpBytes)
	var found []string
	for stack := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		if strings.Contains(stack, slotFrame) {
			found = append(found, stack)
		}
	}
	return strings.Join(found, "\n\n")
}
