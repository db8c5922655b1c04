//go:build unix

package system

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These are the files of the user's terminal.
const (
	TerminalIn  = "/dev/tty"
	TerminalOut = "/dev/tty"
)

// These signals pause a process, and wake it.
const (
	Pause    = syscall.SIGSTOP
	Continue = syscall.SIGCONT
)

// Create opens a new file for writing. Nobody but its owner can get at one whose mode says so.
func Create(path string, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
}

// CheckPrivate refuses a key's file that gives its group or others more than widest does. A file of root's may let its group read,
// since that is how root hands a secret to another user, as in a mounted Secret.
func CheckPrivate(path string, widest fs.FileMode) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	excess := info.Mode().Perm() & 0o077 &^ widest
	if owner, _ := Owner(info); excess != 0 && (owner != 0 || excess != 0o040) {
		return fmt.Errorf("%s is a private key that other users can get at: run chmod %o on it", path, widest)
	}
	return nil
}

// Owner returns the numbers of the user and the group of a file of the real file system.
func Owner(info fs.FileInfo) (uid, gid int) {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

// Allocated is the bytes of disk that such a file takes.
func Allocated(info fs.FileInfo) int64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Blocks * 512
}

// ProcessorTime is that of all the process's threads so far.
func ProcessorTime() time.Duration {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it cannot fail with these arguments
	return time.Duration(own.Utime.Nano() + own.Stime.Nano())
}

// OpenFiles is how many files the process may have open. Go has raised that as far as it can.
func OpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32))
}

// OwnGroup puts a child into a process group of its own.
func OwnGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// OwnSession lets a child outlive the terminal.
func OwnSession() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// ForbidDumps keeps the process's memory out of core files.
func ForbidDumps() error { return syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) }

// Dup copies a descriptor. No child inherits the copy.
func Dup(fd uintptr) (int, error) { return unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }

// Close closes a descriptor.
func Close(fd int) error { return syscall.Close(fd) }

// Truncate sets the length of an open file.
func Truncate(fd uintptr, length int64) error { return syscall.Ftruncate(int(fd), length) }

// Map returns memory whose writes go to the start of a file.
func Map(fd uintptr, size int) ([]byte, error) {
	return syscall.Mmap(int(fd), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

// Unmap undoes Map.
func Unmap(mapped []byte) error { return syscall.Munmap(mapped) }
