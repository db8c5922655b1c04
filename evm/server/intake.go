package server

import (
	"context"
	"runtime"
	"sync"
	"time"

	"harborline.example/harborline/evm/server/jsonrpc"
)

// intake checks new transactions on half of the processors, in the order that they came. The other half is left to the follower, without
// which none of them ends.
type intake chan func()

func newIntake() intake { return make(intake, jsonrpc.MaxCalls) }

// run returns once the context has ended, and no check runs.
func (in intake) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range max(runtime.GOMAXPROCS(0)/2, 2) {
		workers.Go(func() {
			for done := ctx.Done(); ; {
				select {
				case check := <-in:
					check()
				case <-done:
					return
				}
			}
		})
	}
	workers.Wait()
}

const (
	// The backlog may have what has run in the last longestWait and one block's time, and at least leastRoom.
	longestWait, leastRoom = 500 * time.Millisecond, 1024
	// A burst may pass that for burstTime, unless the backlog has been refusing within calmTime.
	burstTime, calmTime = 2 * time.Second, 5 * time.Second
	// A caller with less than callersRoom in the backlog is never refused.
	callersRoom = 32
)

// backlog counts the transactions that wait to be checked, or are on their way to the chain. It refuses those that would wait for long,
// before anything is spent on them. Those that wait for an earlier nonce, or that the chain has refused, do not count, since they delay nobody.
type backlog struct {
	window time.Duration

	mu                  sync.Mutex
	total               int
	byCaller            map[jsonrpc.Caller]int
	served              []serving // within the window, oldest first
	servedCount         int
	lastRoomy, lastFull time.Time
}

type serving struct {
	at    time.Time
	count int
}

func newBacklog(blockTime time.Duration) *backlog { return &backlog{window: longestWait + blockTime} }

func (b *backlog) add(caller jsonrpc.Caller, count int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.total, b.byCaller = b.total+count, counted(b.byCaller, caller, count)
}

// serve is told how many of the pool's transactions a slot has.
func (b *backlog) serve(count int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.served, b.servedCount = append(b.served, serving{time.Now(), count}), b.servedCount+count
	b.forget(time.Now())
}

func (b *backlog) forget(now time.Time) {
	for len(b.served) > 0 && now.Sub(b.served[0].at) > b.window {
		b.servedCount, b.served = b.servedCount-b.served[0].count, b.served[1:]
	}
}

func (b *backlog) hasRoomFor(caller jsonrpc.Caller) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	switch b.forget(now); {
	case b.total < max(b.servedCount, leastRoom):
		b.lastRoomy = now
	case now.Sub(b.lastRoomy) > burstTime || now.Sub(b.lastFull) < calmTime:
		b.lastFull = now
		return b.byCaller[caller] < callersRoom
	}
	return true
}
