package crowd

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// choosePortLate lets sockets with different addresses share a port. A bind would otherwise take one, and a crowd would leave the
// nodes none.
func choosePortLate(_, _ string, socket syscall.RawConn) (err error) {
	failure := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	return errors.Join(failure, err)
}
