package fault

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// CanIsolate says why this system cannot cut nodes off, if it cannot.
func CanIsolate() error {
	if err := tryFilter(); err != nil {
		return fmt.Errorf("the isolate fault needs pidfd_getfd (Linux 5.6) and SO_ATTACH_FILTER on TCP sockets, "+
			"which this system refuses (%w): some kernels allow such filters only with CAP_NET_ADMIN", err)
	}
	return nil
}

func tryFilter() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	process, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(process)
	return filterSocket(process, socket, rule{everything: true})
}

// filterSockets applies a rule to every TCP socket of this process or of a child.
func filterSockets(pid int, r rule) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return unlessGone(os.NewSyscallError("pidfd_open", err))
	}
	defer unix.Close(process)
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return unlessGone(err)
	}
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		// Closing a copy of any other descriptor could drop this process's locks on its file.
		if file, err := os.Stat(fmt.Sprintf("/proc/%d/fd/%d", pid, fd)); err != nil || file.Mode()&os.ModeSocket == 0 {
			continue
		}
		if err := unlessGone(filterSocket(process, fd, r)); err != nil {
			return err
		}
	}
	return nil
}

// unlessGone drops the errors of a process or descriptor that ended meanwhile.
func unlessGone(err error) error {
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EBADF) || errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

func filterSocket(process, fd int, r rule) error {
	socket, err := unix.PidfdGetfd(process, fd, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	defer unix.Close(socket)
	switch protocol, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol {
	case unix.IPPROTO_TCP:
	case unix.IPPROTO_MPTCP:
		return errors.New("a Multipath TCP socket takes no filter: set GODEBUG=multipathtcp=0")
	default:
		return nil
	}
	program := r.program(socket)
	if program == nil {
		return unlessGone(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}
	return os.NewSyscallError("SO_ATTACH_FILTER",
		unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
}

// program compiles the rule for one socket. It returns nil if the socket needs no filter.
func (r rule) program(socket int) []unix.SockFilter {
	const sourceAddress = 1<<32 - 0x100000 + 12 // SKF_NET_OFF, and the field's offset in the IPv4 header
	drop := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	peer, _ := unix.Getpeername(socket)
	connected, ok := peer.(*unix.SockaddrInet4)
	switch {
	case r.everything, ok && slices.Contains(r.from, netip.AddrFrom4(connected.Addr)):
		return []unix.SockFilter{drop}
	case ok, len(r.from) == 0:
		return nil
	}
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sourceAddress}}
	for _, host := range r.from {
		address := binary.BigEndian.Uint32(host.AsSlice())
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: address, Jf: 1},
			drop)
	}
	return append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32})
}
