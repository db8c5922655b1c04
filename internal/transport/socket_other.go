//go:build !linux

package transport

import (
	"syscall"
	"time"
)

func readNow(fd int, p []byte) (int, error) {
	n, err := syscall.Read(fd, p)
	return max(n, 0), err
}

func writeNow(fd int, p []byte) (int, error) {
	n, err := syscall.Write(fd, p)
	return max(n, 0), err
}

func sharePorts(string, string, syscall.RawConn) error { return nil }

func tune(int) {}

func inspect(int) (roundTrip time.Duration, vanished bool) { return 0, false }

func widenWindow(syscall.RawConn) {}
