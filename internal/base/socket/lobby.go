package socket

import (
	"io"
	"slices"
	"sync"
)

// Lobby bounds the connections that have yet to say who they are, or what they want. It makes room by closing the oldest, so
// silent ones can neither use up the process's files nor keep others out. It is safe for concurrent use.
type Lobby struct {
	mu      sync.Mutex
	waiting []io.Closer // oldest first
}

// Enter adds a connection, and leaves no more than room of them.
func (l *Lobby) Enter(conn io.Closer, room int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.waiting = append(l.waiting, conn); len(l.waiting) > room; {
		l.waiting[0].Close()
		l.waiting[0], l.waiting = nil, l.waiting[1:]
	}
}

// Leave takes a connection out, if it is there.
func (l *Lobby) Leave(conn io.Closer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := slices.Index(l.waiting, conn); at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
	}
}
