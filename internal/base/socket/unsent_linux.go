package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsent makes writes to a TCP connection wait while about so many bytes have yet to leave. Only speed may depend
// on it.
func LimitUnsent(conn net.Conn, bytes int) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		raw, _ := tcp.SyscallConn() // it fails only for a nil connection
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
	}
}
