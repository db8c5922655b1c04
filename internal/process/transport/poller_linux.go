//go:build !portable

package transport

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller watches sockets with two epoll sets. Go's own poller watches the prompt set, since a thread that blocked in
// epoll_wait itself would wake the runtime's monitor too. The lazy set is a one-shot member of the prompt set.
type poller struct {
	promptSet, lazySet int
	file               *os.File // of promptSet
	ready              [128]unix.EpollEvent
}

func newPoller() (*poller, error) {
	promptSet, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &poller{promptSet: promptSet}
	p.lazySet, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	// NewFile gives only a non-blocking descriptor to Go's poller.
	err = errors.Join(err, unix.SetNonblock(promptSet, true), p.watchLazySet(unix.EPOLL_CTL_ADD))
	p.file = os.NewFile(uintptr(promptSet), "links")
	if err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

func (p *poller) watchLazySet(op int) error {
	return control(p.promptSet, op, p.lazySet, unix.EPOLLIN|unix.EPOLLONESHOT)
}

// control and wait make raw calls, for the reason given in package socket.
func control(set, op, fd int, events uint32) error {
	e := unix.EpollEvent{Events: events, Fd: int32(fd)}
	_, _, errno := unix.RawSyscall6(
		unix.SYS_EPOLL_CTL, uintptr(set), uintptr(op), uintptr(fd), uintptr(unsafe.Pointer(&e)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

// wait appends a set's events, without waiting for any, and reports whether the lazy set is among them.
func (p *poller) wait(set int, events []event) (_ []event, lazyWoke bool) {
	for {
		n, _, errno := unix.RawSyscall6(
			unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&p.ready)), uintptr(len(p.ready)), 0, 0, 0)
		if errno != 0 {
			return events, lazyWoke // with no timeout, only a closed set fails
		}
		for _, e := range p.ready[:n] {
			if int(e.Fd) == p.lazySet {
				lazyWoke = true
				continue
			}
			ending := e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
			events = append(events, event{int(e.Fd), ending || e.Events&unix.EPOLLIN != 0, ending})
		}
		if int(n) < len(p.ready) {
			return events, lazyWoke
		}
	}
}

// start calls wake, on a goroutine of its own, whenever prompt may have something new.
func (p *poller) start(wake func()) {
	raw, _ := p.file.SyscallConn() // it fails only for a nil file
	go func(raw syscall.RawConn) {
		_ = raw.Read(func(uintptr) bool { // this returns on close
			wake()
			return false
		})
	}(raw)
}

func (p *poller) add(fd int, lazy bool) error {
	set := p.promptSet
	if lazy {
		set = p.lazySet
	}
	return control(set, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
}

// remove comes before closing a socket, which a set would otherwise keep while any process has a copy of it.
func (p *poller) remove(fd int) {
	if control(p.promptSet, unix.EPOLL_CTL_DEL, fd, 0) != nil {
		_ = control(p.lazySet, unix.EPOLL_CTL_DEL, fd, 0)
	}
}

// prompt appends the events of prompt sockets. Once it has said that lazy ones have some, they wake nobody until
// wakeForLazy.
func (p *poller) prompt(events []event) (_ []event, lazyWoke bool) {
	return p.wait(p.promptSet, events)
}

func (p *poller) lazy(events []event) []event {
	events, _ = p.wait(p.lazySet, events)
	return events
}

func (p *poller) wakeForLazy() { _ = p.watchLazySet(unix.EPOLL_CTL_MOD) } // it fails only after close

// close waits for a running wake.
func (p *poller) close() error { return errors.Join(p.file.Close(), unix.Close(p.lazySet)) }
