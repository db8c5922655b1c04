package host

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/core/node"
)

// From linux/aio_abi.h.
const (
	aioWrite       = 1 // IOCB_CMD_PWRITE
	aioWakeEventFD = 1 // IOCB_FLAG_RESFD
)

// aioRequest is struct iocb, as a little-endian processor has it.
type aioRequest struct {
	id                  uint64
	_, writeFlags       uint32
	opcode, _           uint16
	fd                  uint32
	data, length, start uint64
	_                   uint64
	flags, eventFD      uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	id, _     uint64
	result, _ int64
}

// maxWrites may be on their way at once. Each log has one at a time.
const maxWrites = 4

// aio has the kernel do direct writes while no thread waits for the disk. It uses io_submit, which unlike io_uring is
// allowed in containers. The loop's calls are raw for the reason given in package socket.
type aio struct {
	context   uintptr
	submitter *submitter
	eventFD   uint32
	wakeups   *os.File // of eventFD
	writes    [maxWrites]pendingWrite
	pending   int
	refused   chan uintptr // the addresses of requests that the kernel did not take
}

type pendingWrite struct {
	request aioRequest // on the heap, since a stack may move
	data    []byte
	done    func(error)
}

// newAIO calls wake on a goroutine of its own whenever a write has ended.
func newAIO(wake func()) (*aio, error) {
	if probe := uint16(1); *(*byte)(unsafe.Pointer(&probe)) != 1 {
		return nil, errors.ErrUnsupported
	}
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	a := &aio{eventFD: uint32(fd), wakeups: os.NewFile(uintptr(fd), "aio"), refused: make(chan uintptr, maxWrites)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxWrites, uintptr(unsafe.Pointer(&a.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), a.wakeups.Close())
	}
	a.submitter, err = newSubmitter(a.context, func(request uintptr) {
		a.refused <- request
		go wake()
	})
	if err != nil {
		return nil, errors.Join(err, a.destroy())
	}
	raw, _ := a.wakeups.SyscallConn() // it fails only for a nil file
	go func() {
		// Each event is an edge for the poller, so nothing has to be read. This returns on close.
		_ = raw.Read(func(uintptr) bool {
			wake()
			return false
		})
	}()
	return a, nil
}

// submit reports whether a write is on its way.
func (a *aio) submit(fd uintptr, data []byte, offset int64, done func(error)) bool {
	for id := range a.writes {
		w := &a.writes[id]
		if w.done != nil {
			continue
		}
		w.data = data
		w.request = aioRequest{
			id: uint64(id), opcode: aioWrite, writeFlags: unix.RWF_DSYNC, fd: uint32(fd),
			data: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint64(len(data)), start: uint64(offset),
			flags: aioWakeEventFD, eventFD: a.eventFD,
		}
		if !a.submitter.submit(&w.request) {
			*w = pendingWrite{}
			return false
		}
		w.done = done
		a.pending++
		return true
	}
	return false
}

// reap runs the callbacks of the writes that have ended.
func (a *aio) reap(stopped *bool) {
	if a.pending == 0 {
		return
	}
	for len(a.refused) > 0 {
		first := uintptr(unsafe.Pointer(&a.writes[0].request))
		a.finish(uint64((<-a.refused-first)/unsafe.Sizeof(a.writes[0])), node.ErrWouldBlock, stopped)
	}
	var events [maxWrites]aioEvent
	var noWait unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 0, maxWrites,
		uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno != 0 { // a signal interrupts it only if it has found nothing
		return
	}
	for _, event := range events[:count] {
		a.finish(event.id, event.outcome(len(a.writes[event.id].data)), stopped)
	}
}

func (a *aio) finish(id uint64, err error, stopped *bool) {
	done := a.writes[id].done
	a.writes[id] = pendingWrite{}
	a.pending--
	if !*stopped {
		done(err)
	}
}

// outcome leaves a write that found no room to a Work, which can tell a refused write from a failed sync.
func (e aioEvent) outcome(length int) error {
	switch errno := syscall.Errno(-e.result); {
	case e.result == int64(length):
		return nil
	case e.result >= 0, errno == unix.EAGAIN, errno == unix.EOPNOTSUPP, errno == unix.EINVAL, errno == unix.ENOSPC, errno == unix.EDQUOT:
		return node.ErrWouldBlock
	default:
		return os.NewSyscallError("direct write", errno)
	}
}

// close waits for the writes that are on their way, and for a running wake.
func (a *aio) close() error {
	a.submitter.close()
	return a.destroy()
}

func (a *aio) destroy() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, a.context, 0, 0); errno != 0 {
		return errors.Join(os.NewSyscallError("io_destroy", errno), a.wakeups.Close())
	}
	return a.wakeups.Close()
}
