package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pipeServer is an HTTP server that is reached through pipes, so that it can run on a test's own clock.
type pipeServer struct {
	url      string
	accepted chan net.Conn
	ctx      context.Context
	kill     func()
	// byteTime, if not zero, is how long each byte takes either way. It is set before a client connects.
	byteTime time.Duration
	// line, if set, carries all that the server sends. It is set before a client connects.
	line *sharedLine
}

// sharedLine carries one packet at a time, of any of its connections.
type sharedLine struct {
	byteTime time.Duration
	mu       sync.Mutex
	freeAt   time.Time
}

func (l *sharedLine) carry(bytes int) {
	l.mu.Lock()
	wait := max(time.Until(l.freeAt), 0) + time.Duration(bytes)*l.byteTime
	l.freeAt = time.Now().Add(wait)
	l.mu.Unlock()
	time.Sleep(wait)
}

var (
	pipeServers sync.Map // by address
	pipeHosts   atomic.Int64
)

func servePipes(t *testing.T, handler http.Handler) *pipeServer {
	address := fmt.Sprintf("gateway-%d.test:80", pipeHosts.Add(1))
	s := &pipeServer{url: "http://" + address, accepted: make(chan net.Conn)}
	s.ctx, s.kill = context.WithCancel(context.Background())
	pipeServers.Store(address, s)
	server := &http.Server{Handler: failingOnPanic(t, handler), BaseContext: func(net.Listener) context.Context { return s.ctx }}
	go func() { _ = server.Serve(s) }() // until it is killed
	t.Cleanup(func() {
		s.kill()
		pipeServers.Delete(address)
		time.Sleep(time.Minute) // for all that sleeps to end
	})
	return s
}

// failingOnPanic keeps a broken fake from passing for a gateway that hangs up.
func failingOnPanic(t *testing.T, handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if cause := recover(); cause != nil {
				t.Errorf("the fake has panicked: %v\n%s", cause, debug.Stack())
			}
		}()
		handler.ServeHTTP(w, r)
	}
}

func dialPipe(_ context.Context, _, address string) (net.Conn, error) {
	found, _ := pipeServers.Load(address)
	s, known := found.(*pipeServer)
	if !known {
		return nil, errors.New("no such host")
	}
	near, far := net.Pipe()
	select {
	case s.accepted <- far:
		context.AfterFunc(s.ctx, func() { far.Close() })
		return slowConn{near, s.byteTime, s.line}, nil
	case <-s.ctx.Done():
		return nil, errors.New("connection refused")
	}
}

func (s *pipeServer) Accept() (net.Conn, error) {
	select {
	case conn := <-s.accepted:
		return conn, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (s *pipeServer) Close() error   { return nil }
func (s *pipeServer) Addr() net.Addr { return new(net.TCPAddr) }

type slowConn struct {
	net.Conn
	byteTime time.Duration
	line     *sharedLine
}

const packetBytes = 1500

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), packetBytes)])
	if time.Sleep(time.Duration(n) * c.byteTime); c.line != nil {
		c.line.carry(n)
	}
	return n, err
}

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * c.byteTime)
	return c.Conn.Write(p)
}

// run is a subtest on its own clock.
func run(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

// settle lets all happen that does not wait for a timeout.
func settle() { time.Sleep(10 * time.Millisecond) }

// dial reaches this server, whatever the address.
func (s *pipeServer) dial(ctx context.Context, network, _ string) (net.Conn, error) {
	return dialPipe(ctx, network, strings.TrimPrefix(s.url, "http://"))
}
