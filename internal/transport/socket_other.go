//go:build !linux

package transport

import (
	"syscall"
	"time"
)

func readNow(fd uintptr, p []byte) (int, error) {
	n, err := syscall.Read(int(fd), p)
	return max(n, 0), err
}

func writeNow(fd uintptr, p []byte) (int, error) {
	n, err := syscall.Write(int(fd), p)
	return max(n, 0), err
}

func limitUnacknowledged(string, string, syscall.RawConn) error { return nil }

func leastRoundTrip(syscall.RawConn) time.Duration { return 0 }

func widenWindow(syscall.RawConn) {}

func avoidBBR(syscall.RawConn) {}
