package speculate

import (
	"sync"
	"time"
)

// The waits of a slot are short, and keep their processor. A goroutine that gives it up runs again only after about as long as a call takes.

// lockPatience is many times as long as the lock is held, unless its holder has lost its processor.
const lockPatience = 30 * time.Microsecond

// spin waits while a condition holds, up to a time.
func spin(until time.Time, while func() bool) {
	for while() && time.Until(until) > 0 { //nolint:revive // the condition is the work
	}
}

type spinLock struct{ sync.Mutex }

func (l *spinLock) Lock() {
	if l.TryLock() {
		return
	}
	for began := time.Now(); time.Since(began) < lockPatience; {
		if l.TryLock() {
			return
		}
	}
	l.Mutex.Lock()
}
