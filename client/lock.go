package client

import "sync"

// bargingLock is a mutex that goes to whoever is running. A sync.Mutex turns to strict order once a goroutine has
// waited a millisecond, which on a busy machine is for good. A caller then gets one Send for each turn of all the
// others, who each handle a whole message, and its requests wait for seconds. Holds are short, so nobody starves.
type bargingLock struct {
	held  sync.Mutex
	freed chan struct{} // of capacity 1
}

func (l *bargingLock) Lock() {
	for !l.held.TryLock() {
		<-l.freed
	}
}

func (l *bargingLock) Unlock() {
	l.held.Unlock()
	wake(l.freed)
}
