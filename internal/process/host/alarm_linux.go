package host

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a timerfd. A timer of Go's rings up to a millisecond late in an idle process, and wakes the runtime's
// monitor thread as well, even if it has been stopped.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, _ = a.file.SyscallConn() // it fails only for a nil file
	return a, nil
}

// start calls ring on a goroutine of its own after each expiry, and perhaps at other times.
func (a *alarm) start(ring func()) {
	go func() {
		// Each expiry is an edge for the poller, so nothing has to be read. This returns on close.
		_ = a.raw.Read(func(uintptr) bool {
			ring()
			return false
		})
	}()
}

// set replaces the time of the next expiry. The call is raw for the reason given in package socket.
func (a *alarm) set(d time.Duration) { a.setTime(max(d, 1)) }

func (a *alarm) clear() { a.setTime(0) }

func (a *alarm) setTime(d time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // it fails only after close
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(d.Nanoseconds())}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	})
}

// close waits for a running ring.
func (a *alarm) close() error { return a.file.Close() }
