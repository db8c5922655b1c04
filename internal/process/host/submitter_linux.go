package host

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// submitter makes the calls of io_submit on a thread of its own. That call can wait for as long as a file system is frozen, or
// its journal hangs, whatever its flags say. So the loop must not make it.
//
// A goroutine that went back to Go's scheduler between two calls would wake the runtime's monitor for each (see package
// socket). So this one takes its requests from a pipe, and the runtime sees all its work as one system call.
type submitter struct {
	context     uintptr
	read, write int     // the ends of the pipe, which carries the addresses of requests
	request     uintptr // the last one read; it is here since a stack may move
	ended       chan struct{}
}

// The runtime promises to keep these two: go.dev/issue/67401.

//go:linkname enterSystemCall runtime.entersyscallblock
func enterSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// newSubmitter calls refused, on its own thread, with the address of each request that the kernel does not take.
func newSubmitter(context uintptr, refused func(request uintptr)) (*submitter, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	s := &submitter{context: context, read: ends[0], write: ends[1], ended: make(chan struct{})}
	go func() {
		defer close(s.ended)
		for s.serve() {
			refused(s.request)
		}
	}()
	return s, nil
}

// submit never waits, since a pipe holds far more than maxWrites addresses. The request must be on the heap.
func (s *submitter) submit(request *aioRequest) bool {
	_, _, errno := syscall.RawSyscall(unix.SYS_WRITE, uintptr(s.write), uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	return errno == 0
}

// serve returns true when a request is refused, and false when the pipe is closed. Between entering and exiting, it must neither
// grow the stack nor write a pointer.
//
//go:nosplit
//go:norace
func (s *submitter) serve() (refused bool) {
	const size = unsafe.Sizeof(s.request)
	enterSystemCall()
	for !refused {
		n, _, errno := syscall.RawSyscall(unix.SYS_READ, uintptr(s.read), uintptr(unsafe.Pointer(&s.request)), size)
		if errno == unix.EINTR {
			continue
		} else if n != size {
			break
		}
		_, _, errno = syscall.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.request)))
		refused = errno != 0
	}
	exitSystemCall()
	return refused
}

// close waits until the kernel has been given every request.
func (s *submitter) close() {
	_ = syscall.Close(s.write) // a descriptor is gone whatever this returns
	<-s.ended
	_ = syscall.Close(s.read)
}
