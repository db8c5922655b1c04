package socket

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// WhenReadable calls wake on a goroutine of its own once a socket has something to read, or has broken. No goroutine waits
// meanwhile. Whoever closes the socket calls stop, after which wake may still be called once.
func WhenReadable(raw syscall.RawConn, wake func()) (stop func(), _ error) {
	w, err := waiting()
	if err != nil {
		return nil, err
	}
	id := w.add(wake)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(id), Pad: int32(id >> 32)}
	closed := raw.Control(func(fd uintptr) {
		if err = unix.EpollCtl(w.set, unix.EPOLL_CTL_MOD, int(fd), &event); errors.Is(err, unix.ENOENT) {
			err = unix.EpollCtl(w.set, unix.EPOLL_CTL_ADD, int(fd), &event)
		}
	})
	if err = errors.Join(closed, err); err != nil {
		w.take(id)
		return nil, err
	}
	return func() { w.take(id) }, nil
}

// waiters is an epoll set, which Go's own poller watches.
type waiters struct {
	set int

	mu     sync.Mutex
	byID   map[uint64]func()
	lastID uint64
}

var waiting = sync.OnceValues(func() (*waiters, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = unix.SetNonblock(set, true) // NewFile gives no other descriptor to the poller
	}
	if err != nil {
		return nil, err
	}
	w := &waiters{set: set, byID: map[uint64]func(){}}
	raw, err := os.NewFile(uintptr(set), "idle sockets").SyscallConn()
	if err == nil {
		go func() { _ = raw.Read(w.wakeAll) }() // it lasts as long as the process
	}
	return w, err
})

func (w *waiters) add(wake func()) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastID++
	w.byID[w.lastID] = wake
	return w.lastID
}

func (w *waiters) take(id uint64) func() {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer delete(w.byID, id)
	return w.byID[id]
}

func (w *waiters) wakeAll(uintptr) (done bool) {
	var events [64]unix.EpollEvent
	for {
		n, err := unix.EpollWait(w.set, events[:], 0)
		if n <= 0 && !errors.Is(err, unix.EINTR) {
			return false
		}
		for _, e := range events[:max(n, 0)] {
			if wake := w.take(uint64(uint32(e.Fd)) | uint64(e.Pad)<<32); wake != nil {
				go wake()
			}
		}
	}
}
