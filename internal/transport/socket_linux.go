package transport

import (
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go's sockets never block, so the runtime need not be told of calls on them. Telling it wakes its monitor
// thread, which then polls every 20 µs: across many mostly idle nodes that costs more than the calls do.

func readNow(fd uintptr, p []byte) (int, error)  { return transfer(syscall.SYS_READ, fd, p) }
func writeNow(fd uintptr, p []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, p) }

func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// limitUnacknowledged applies ackTimeout. Pings cover a system that refuses it.
func limitUnacknowledged(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(ackTimeout.Milliseconds()))
	})
}

// leastRoundTrip is the least that TCP has seen in the last minutes, or zero if the system does not say.
func leastRoundTrip(socket syscall.RawConn) (least time.Duration) {
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil &&
			info.Min_rtt <= info.Rtt {
			least = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return least
}

// widenWindow lets the far peers of a listener send at full rate from the start. Left to itself, a connection's window
// begins at 64 KB and takes several round trips to grow. Asking for a low-water mark enlarges the buffer that
// connections inherit without ending its growth, as SO_RCVBUF would. It takes no memory until it is filled.
func widenWindow(listener syscall.RawConn) {
	const windowBytes = 2 << 20
	_ = listener.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, windowBytes)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

// avoidBBR gives a link another congestion control. Every ten seconds BBR allows only four packets a round trip,
// for 200 ms, which holds up every message behind them for most of a round trip. Any process may choose Reno.
func avoidBBR(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if strings.HasPrefix(name, "bbr") &&
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}
