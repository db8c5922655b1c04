// Package socket reads and writes non-blocking sockets without telling Go's runtime.
//
// Such calls never block, so it need not know. Telling it wakes its monitor thread, which then polls every 20 µs until
// the process is idle again. That was over half of a gateway's wakeups.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"harborline.example/harborline/internal/base/system"
)

// Quiet returns a connection that uses Read and Write, if conn is a TCP connection on Unix, and otherwise conn itself.
func Quiet(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok || system.IsWindows {
		return conn
	}
	raw, _ := tcp.SyscallConn() // it fails only for a nil connection
	return &quietConn{tcp, tcp, raw}
}

// RawOf returns the socket beneath a connection, or nil. Those that wrap another have the method NetConn, as TLS does.
func RawOf(conn net.Conn) syscall.RawConn {
	switch c := conn.(type) {
	case *quietConn:
		return c.raw
	case syscall.Conn:
		raw, _ := c.SyscallConn() // it fails only for a nil connection
		return raw
	case interface{ NetConn() net.Conn }:
		return RawOf(c.NetConn())
	}
	return nil
}

type quietConn struct {
	net.Conn
	tcp *net.TCPConn
	raw syscall.RawConn
}

func (c *quietConn) Read(p []byte) (n int, err error) {
	if ended := c.raw.Read(func(fd uintptr) bool {
		n, err = Read(int(fd), p)
		return !errors.Is(err, syscall.EAGAIN)
	}); ended != nil {
		return 0, ended
	}
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, c.failure("read", err)
}

func (c *quietConn) Write(p []byte) (written int, err error) {
	if ended := c.raw.Write(func(fd uintptr) bool {
		for err = nil; err == nil && written < len(p); {
			var n int
			n, err = Write(int(fd), p[written:])
			written += n
		}
		return !errors.Is(err, syscall.EAGAIN)
	}); ended != nil {
		return written, ended
	}
	return written, c.failure("write", err)
}

func (c *quietConn) CloseWrite() error { return c.tcp.CloseWrite() }

// failure words an error as package net does.
func (c *quietConn) failure(op string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, err)}
}
