package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// namespaceMark is in the environment of a program that RunInNamespace started.
const namespaceMark = "HARBORLINE_BENCH_NAMESPACE"

// RunInNamespace serves a program that is about to isolate nodes, on a kernel that wants CAP_NET_ADMIN for that.
// It runs the program again, as the same user, in a user and network namespace of its own, where it has that
// capability over a private loopback and nothing else. It reports whether it did so; the error is then that of
// the run. If it did not, and there is no error, the caller can isolate nodes itself.
//
// A program that is to delay packets changes routes, so it always gets a namespace.
func RunInNamespace(ctx context.Context, delays bool) (ran bool, err error) {
	if os.Getenv(namespaceMark) != "" {
		return false, errors.Join(raiseLoopback(), CanIsolate())
	}
	refusal := CanIsolate()
	if delays {
		refusal = errors.New("the delay fault would change this system's routes")
	} else if !errors.Is(refusal, unix.EPERM) {
		return false, refusal
	}
	program, err := os.Executable()
	if err != nil {
		return false, err
	}
	same := func(id int) []syscall.SysProcIDMap {
		return []syscall.SysProcIDMap{{ContainerID: id, HostID: id, Size: 1}}
	}
	cmd := exec.CommandContext(ctx, program, os.Args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = os.Stdout, os.Stderr, append(os.Environ(), namespaceMark+"=1")
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it removes its data
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, AmbientCaps: []uintptr{unix.CAP_NET_ADMIN},
		UidMappings: same(os.Geteuid()), GidMappings: same(os.Getegid()), Pdeathsig: syscall.SIGTERM,
	}
	if err := cmd.Start(); err != nil {
		return false, fmt.Errorf("%w; and it refuses a user namespace, which would serve instead (%w)", refusal, err)
	}
	return true, cmd.Wait()
}

// raiseLoopback turns on the one interface of a new network namespace.
func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request); err != nil {
		return fmt.Errorf("turning on loopback in the run's own namespace: %w", err)
	}
	return nil
}
