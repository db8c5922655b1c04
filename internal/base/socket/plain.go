//go:build unix && (!linux || race)

package socket

import "syscall"

// Other systems have no stable raw calls, and the race detector has to see the order that sockets give to events.

// Read reads what has come. It returns syscall.EAGAIN if that is nothing.
func Read(fd int, p []byte) (int, error) {
	n, err := syscall.Read(fd, p)
	return max(n, 0), err
}

// Write writes what there is room for. It returns syscall.EAGAIN if that is nothing.
func Write(fd int, p []byte) (int, error) {
	n, err := syscall.Write(fd, p)
	return max(n, 0), err
}
