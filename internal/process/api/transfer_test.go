package api

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
)

// line is a listener whose connections are pipes of so many bytes a second, so that it runs on a test's own clock.
type line struct {
	rate     int
	accepted chan net.Conn
	ctx      context.Context
}

func (l line) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (line) Close() error   { return nil }
func (line) Addr() net.Addr { return new(net.TCPAddr) }

func (l line) dial(context.Context, string, string) (net.Conn, error) {
	var ends [2]net.Conn
	var inner [2]net.Conn
	for i := range ends {
		ends[i], inner[i] = net.Pipe()
		context.AfterFunc(l.ctx, func() { inner[i].Close() })
	}
	for i, from := range inner {
		go func() {
			defer inner[0].Close()
			defer inner[1].Close()
			for packet := make([]byte, 1000); ; {
				n, err := from.Read(packet)
				time.Sleep(time.Duration(n) * time.Second / time.Duration(l.rate))
				if err == nil {
					_, err = inner[1-i].Write(packet[:n])
				}
				if err != nil {
					return
				}
			}
		}()
	}
	l.accepted <- ends[1]
	return ends[0], nil
}

func serveOnLine(t *testing.T, rate int, handler http.HandlerFunc) line {
	l := line{rate, make(chan net.Conn), t.Context()}
	server := &http.Server{Handler: limitTransfers(handler)}
	go func() { _ = server.Serve(l) }() // until the test ends
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return l
}

type filler struct{ bytes []byte }

func (f *filler) Code(c *codec.Coder) { c.Bytes(&f.bytes, 1<<20) }

func TestATransferLastsWhileItKeepsUp(t *testing.T) {
	const size = 1 << 20
	data := make([]byte, size)
	post := func(t *testing.T, l line, body []byte) {
		client := &http.Client{Transport: &http.Transport{DialContext: l.dial, DisableKeepAlives: true}}
		if resp, err := client.Post("http://gateway.test/", "", bytes.NewReader(body)); err == nil {
			_, _ = io.Copy(io.Discard, resp.Body) // the server tells how it went
			require.NoError(t, resp.Body.Close())
		}
	}
	for name, transfer := range map[string]func(t *testing.T, rate int, ended chan error){
		"a reply": func(t *testing.T, rate int, ended chan error) {
			post(t, serveOnLine(t, rate, func(w http.ResponseWriter, _ *http.Request) {
				_, err := w.Write(data)
				ended <- err
			}), nil)
		},
		"a request, and a long wait for its answer": func(t *testing.T, rate int, ended chan error) {
			post(t, serveOnLine(t, rate, func(_ http.ResponseWriter, r *http.Request) {
				_, err := io.ReadAll(r.Body)
				if err == nil {
					time.Sleep(2 * frame.MaxStall)
					err = r.Context().Err()
				}
				ended <- err
			}), data)
		},
		"a stream's reply": func(t *testing.T, rate int, ended chan error) {
			socket := dialLine(t, rate, ended, func(s *frame.Socket) error { return s.Send(&filler{data}) })
			_ = socket.Receive(2*size, nil, func([]byte) error { return nil }) // likewise
		},
		"a stream's request": func(t *testing.T, rate int, ended chan error) {
			socket := dialLine(t, rate, ended, func(s *frame.Socket) error {
				return s.Receive(2*size, nil, func([]byte) error { return nil })
			})
			_ = socket.Send(&filler{data}) // likewise
		},
	} {
		for rate, passes := range map[int]bool{4000: true, 500: false} {
			t.Run(name+" at "+strconv.Itoa(rate), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					began, ended := time.Now(), make(chan error, 1)
					transfer(t, rate, ended)
					err := <-ended
					require.Equal(t, passes, err == nil, "%v", err)
					require.True(t, passes || time.Since(began) < frame.MaxStall+transferTimeout, time.Since(began))
				})
			})
		}
	}
}

func dialLine(t *testing.T, rate int, ended chan error, serve func(*frame.Socket) error) *frame.Socket {
	l := serveOnLine(t, rate, func(w http.ResponseWriter, r *http.Request) {
		socket, err := frame.Accept(w, r, transferTimeout)
		if err == nil {
			defer socket.Break()
			err = serve(socket)
		}
		ended <- err
	})
	socket, err := frame.Dial(t.Context(), l.dial, nil, "http://gateway.test", "")
	require.NoError(t, err)
	t.Cleanup(socket.Break)
	return socket
}
