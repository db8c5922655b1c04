package transport

import (
	"io"
	"net"
	"syscall"
)

// socketReader reads a TCP connection through readNow.
type socketReader struct {
	raw syscall.RawConn
	try func(fd uintptr) bool // made once, since a closure for each read would be allocated

	into []byte
	n    int
	err  error
}

func newSocketReader(socket net.Conn) *socketReader {
	r := new(socketReader)
	r.raw, _ = socket.(*net.TCPConn).SyscallConn() // it fails only for a nil connection
	r.try = func(fd uintptr) bool {
		r.n, r.err = readNow(fd, r.into)
		return r.err != syscall.EAGAIN //nolint:errorlint // a bare errno
	}
	return r
}

func (r *socketReader) Read(p []byte) (int, error) {
	r.into = p
	if err := r.raw.Read(r.try); err != nil {
		return 0, err
	}
	if r.n == 0 && r.err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return r.n, r.err
}
