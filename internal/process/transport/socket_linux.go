package transport

import (
	"net"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tuneDialler puts off the choice of a local port until the peer is known. Otherwise each link from a bound address
// takes a port for itself, and the search for one gets very slow once a host has used half of them.
func tuneDialler(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		avoidBBR(int(fd))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}

// watchHandshake has TCP end a dialled connection once the peer's machine stops answering, so that the link dials again. A peer
// that is only short of CPU still answers, and has the whole handshakeTimeout.
func watchHandshake(socket net.Conn) {
	if raw, err := socket.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { setPatience(int(fd), time.Second, 2*connectTimeout) })
	}
}

// setPatience says how often a quiet peer is probed, and how long it may leave data or probes unanswered.
func setPatience(fd int, probeEvery, most time.Duration) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(probeEvery.Seconds()))
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, int(probeEvery.Seconds()))
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(most.Milliseconds()))
}

// tune sets a link's options. Only speed depends on them.
func tune(fd int) {
	// A peer that has taken nothing for this long has no use for what waits for it.
	const stalled = 10 * time.Second
	const probeEvery = 15 * time.Second // Go's default
	setPatience(fd, probeEvery, stalled)
}

func inspect(fd int) (state socketState) {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return state
	}
	if info.Min_rtt <= info.Rtt {
		state.roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		state.queueing = time.Duration(info.Rtt-info.Min_rtt) * time.Microsecond
	}
	if info.Notsent_bytes == 0 {
		inFlight := int(info.Unacked) - int(info.Sacked) - int(info.Lost) + int(info.Retrans) // tcp_packets_in_flight
		state.room = (int(info.Snd_cwnd) - inFlight) * int(info.Snd_mss)
		state.window = int(info.Snd_cwnd) * int(info.Snd_mss)
	}
	state.packets, state.resent = info.Data_segs_out, info.Total_retrans
	state.vanished = max(info.Retransmits, info.Probes) >= 2 && info.Last_ack_recv >= 1000
	return state
}

// tuneListener lets the far peers of a listener send at full rate from the start. Left to itself, a connection's window
// begins at 64 KB and takes several round trips to grow. Asking for a low-water mark enlarges the buffer that
// connections inherit without ending its growth, as SO_RCVBUF would. It takes no memory until it is filled.
func tuneListener(listener syscall.RawConn) {
	const windowBytes = 2 << 20
	_ = listener.Control(func(fd uintptr) {
		avoidBBR(int(fd))
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, windowBytes)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

// avoidBBR gives a link another congestion control. Every ten seconds BBR allows only four packets a round trip,
// for 200 ms, which holds up every message behind them for most of a round trip. Any process may choose Reno.
// It must come before the connection: a socket that has once run BBR goes on spreading each burst over a round trip.
func avoidBBR(fd int) {
	name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if strings.HasPrefix(name, "bbr") && unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}
