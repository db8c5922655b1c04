//go:build !linux

package transport

import "syscall"

func readNow(fd int, p []byte) (int, error) {
	n, err := syscall.Read(fd, p)
	return max(n, 0), err
}

func writeNow(fd int, p []byte) (int, error) {
	n, err := syscall.Write(fd, p)
	return max(n, 0), err
}

func tuneDialler(string, string, syscall.RawConn) error { return nil }

func tune(int) {}

func inspect(int) socketState { return socketState{} }

func tuneListener(syscall.RawConn) {}
