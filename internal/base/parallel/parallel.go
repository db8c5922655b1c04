// Package parallel spreads one computation over the processors that are free.
//
// A core may use it although it has no goroutines of its own: all pieces have ended when the call returns, so if they
// are independent, nothing but the time tells it from a loop.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// For runs pieces 0 to count-1, and returns when all have ended. The caller takes piece 0, and then each that no other
// goroutine has begun, so it never waits for a processor to become free. Waking another thread costs about 100 µs.
func For(count int, piece func(i int)) {
	if count == 0 {
		return
	}
	var taken atomic.Int64 // the last piece that was
	var unfinished sync.WaitGroup
	unfinished.Add(count - 1)
	takeRest := func() {
		for i := int(taken.Add(1)); i < count; i = int(taken.Add(1)) {
			piece(i)
			unfinished.Done()
		}
	}
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		go takeRest()
	}
	piece(0)
	takeRest()
	unfinished.Wait()
}

// Ranges is For over the indexes 0 to count-1, in pieces of at least so many.
func Ranges(count, least int, piece func(from, to int)) {
	pieces := count / least
	if pieces <= 1 {
		piece(0, count)
		return
	}
	For(pieces, func(i int) { piece(count*i/pieces, count*(i+1)/pieces) })
}

// Do is For with a function for each piece.
func Do(pieces ...func()) { For(len(pieces), func(i int) { pieces[i]() }) }

// Begin runs a piece beside its caller, which must wait for it before it returns to a core.
func Begin(piece func()) (wait func()) {
	var running sync.WaitGroup
	running.Go(piece)
	return running.Wait
}

// Offer is Begin for a caller that would rather run the piece itself than wait for a processor to become free. It must call finish
// before it returns to a core.
func Offer(piece func()) (finish func()) {
	finish = sync.OnceFunc(piece)
	go finish()
	return finish
}

// demandLasts is how long a Demand holds.
const demandLasts = 2 * time.Second

// Use is a kind of work. Those of different kinds go on at once.
type Use int

// The uses.
const (
	Checks Use = iota
	Guesses
	Files
	Trees
	uses
)

var demands struct {
	sync.Mutex
	of [uses]struct {
		procs int
		until time.Time
	}
}

// Demand asks for so many processors, for work that takes only as many as there are. Its use of them cannot show that it needs more.
func Demand(use Use, procs int) {
	demands.Lock()
	defer demands.Unlock()
	if d, now := &demands.of[use], time.Now(); procs >= d.procs || now.After(d.until.Add(-demandLasts/2)) {
		d.procs, d.until = procs, now.Add(demandLasts)
	}
}

// Demanded adds up the largest recent Demand of each use.
func Demanded() (procs int) {
	demands.Lock()
	defer demands.Unlock()
	for _, d := range demands.of {
		if time.Now().Before(d.until) {
			procs += d.procs
		}
	}
	return procs
}
