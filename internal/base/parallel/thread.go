package parallel

import (
	"runtime"
	"time"
)

// threadLasts is how long a Thread's goroutine waits for more work before it ends.
const threadLasts = time.Second

// Thread runs long pieces of one serial computation on the same thread of the system, which then tends to keep them on one core. Go would give each to any
// thread, whose caches are cold. It is for one goroutine at a time. A nil one runs them in place.
type Thread struct {
	pieces chan func()
	ended  chan struct{}
	gone   chan struct{} // closed once the goroutine has ended
}

// Run returns when the piece has.
func (t *Thread) Run(piece func()) {
	if t == nil {
		piece()
		return
	}
	if t.gone == nil {
		t.start(piece)
	} else {
		select {
		case t.pieces <- piece:
		case <-t.gone:
			t.start(piece)
		}
	}
	<-t.ended
}

func (t *Thread) start(first func()) {
	*t = Thread{make(chan func()), make(chan struct{}, 1), make(chan struct{})}
	go t.serve(first)
}

func (t Thread) serve(piece func()) {
	defer close(t.gone)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for idle := time.NewTimer(threadLasts); ; {
		piece()
		t.ended <- struct{}{}
		idle.Reset(threadLasts)
		select {
		case piece = <-t.pieces:
		case <-idle.C:
			return
		}
	}
}
