package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/api/access"
)

// offered returns what a new HTTP/2 connection may send before anything is read: its window, and a frame.
func offered(t *testing.T, conn net.Conn) (bytes int) {
	const initialWindow, maxFrame = 4, 5
	_, err := io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	require.NoError(t, err)
	head := make([]byte, 9)
	_, err = io.ReadFull(conn, head)
	require.NoError(t, err)
	settings := make([]byte, head[2])
	_, err = io.ReadFull(conn, settings)
	require.NoError(t, err)
	for setting := range slices.Chunk(settings, 6) {
		if setting[1] == initialWindow || setting[1] == maxFrame {
			bytes += int(binary.BigEndian.Uint32(setting[2:]))
		}
	}
	return bytes
}

func TestIdleConnectionsTakeNoWindowFromAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := servePipes(t)
		defer time.Sleep(time.Minute)
		for range 100 {
			conn, _ := p.dial(t.Context(), "", "")
			defer conn.Close()
			require.Greater(t, offered(t, conn), 4<<20)
		}
	})
}

// takenConn counts what the other end of a pipe has read.
type takenConn struct {
	net.Conn
	taken *atomic.Int64
}

func (c takenConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.taken.Add(int64(n))
	return n, err
}

func TestTheWindowsOfAllConnectionsFitInMemory(t *testing.T) {
	const count, size = 50, 512 << 10
	body := make([]byte, size)
	for _, secure := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			settings, trusting, url := access.Settings{}, new(tls.Config), "http://127.0.0.1/"
			if dir := t.TempDir(); secure {
				settings = access.Settings{TLSCertificate: filepath.Join(dir, "api.crt"), TLSKey: filepath.Join(dir, "api.key")}
				trusting, url = certify(t, settings), "https://127.0.0.1/"
			}
			conns, mayRead := make(chan net.Conn), make(chan struct{})
			p := pipes{conns: conns, close: sync.OnceFunc(func() { close(conns) })}
			var taken, read atomic.Int64
			serveOn(t, settings, p).server.plain.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPost {
					<-mayRead
				}
				n, _ := io.Copy(io.Discard, r.Body) // the sum tells
				read.Add(n)
			})
			defer time.Sleep(time.Minute)
			clients := make([]http.Client, 2*count)
			for i := range clients {
				transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: trusting.Clone()}
				transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
					conn, err := p.dial(ctx, "", "")
					return takenConn{conn, &taken}, err
				}
				transport.Protocols.SetHTTP2(secure)
				transport.Protocols.SetUnencryptedHTTP2(!secure)
				clients[i].Transport = transport
				defer transport.CloseIdleConnections()
				// Settings that came during a blocked write would wait for a mutex, which stops a bubble.
				reply, err := clients[i].Get(url)
				require.NoError(t, err)
				require.NoError(t, reply.Body.Close())
			}
			synctest.Wait()
			for some := range slices.Chunk(clients, count) { // the first stay open, and must keep no place
				taken.Store(0)
				read.Store(0)
				var calls sync.WaitGroup
				for _, c := range some {
					calls.Go(func() {
						if reply, err := c.Post(url, "", bytes.NewReader(body)); assert.NoError(t, err) {
							reply.Body.Close()
						}
					})
				}
				synctest.Wait()
				const large = access.MaxBacklogs / 2
				assert.Greater(t, int(taken.Load()), large*size)
				assert.Less(t, int(taken.Load()), large*size+(count-large)*2*clientBytes)
				for range count {
					mayRead <- struct{}{}
				}
				calls.Wait()
				require.EqualValues(t, count*size, read.Load())
			}
		})
	}
}

func TestFramesAreCountedInPiecesOfAnySize(t *testing.T) {
	frameOf := func(kind, stream byte, payload ...byte) []byte {
		return append([]byte{0, byte(len(payload) >> 8), byte(len(payload)), kind, 0, 0, 0, 0, stream}, payload...)
	}
	frames := slices.Concat(frameOf(4, 0), frameOf(dataFrame, 1, make([]byte, 300)...), frameOf(windowUpdateFrame, 0, 0, 0, 1, 2),
		frameOf(dataFrame, 1), frameOf(windowUpdateFrame, 1, 0, 0, 0, 9), frameOf(1, 3, 8, 8), frameOf(dataFrame, 3, 8))
	for size := range frames {
		var s frameScanner
		var sums [2]int
		for piece := range slices.Chunk(frames, size+1) {
			data, granted := s.scan(piece)
			sums[0], sums[1] = sums[0]+data, sums[1]+granted
		}
		require.Equal(t, [2]int{301, 258}, sums, size)
	}
}

func TestARequestMayWaitForTheOthersOfItsConnection(t *testing.T) {
	for rate, passes := range map[int]bool{4000: true, 500: false, 0: false} {
		synctest.Test(t, func(t *testing.T) {
			l := line{1 << 20, make(chan net.Conn), t.Context()}
			protocols := new(http.Protocols)
			protocols.SetUnencryptedHTTP2(true)
			ended := make(chan error, 1)
			server := &http.Server{Protocols: protocols, ConnContext: connContext}
			server.Handler = limitTransfers(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if _, err := io.ReadAll(r.Body); r.URL.Path == "/waits" {
					ended <- err
				}
			}))
			go func() { _ = server.Serve(l) }() // until the test ends
			t.Cleanup(func() { time.Sleep(time.Minute) })
			client := &http.Client{Transport: &http.Transport{Protocols: protocols, DialContext: pipes{conns: l.accepted}.dial}}
			defer client.CloseIdleConnections()
			begin := func(path string) *io.PipeWriter {
				body, w := io.Pipe()
				go func() {
					if reply, err := client.Post("http://gateway"+path, "", body); err == nil {
						reply.Body.Close()
					}
				}()
				time.Sleep(time.Second)
				return w
			}
			sending, waiting := begin("/sends"), begin("/waits")
			for range 30 {
				_, _ = sending.Write(make([]byte, rate)) // it fails once it is too slow
				time.Sleep(time.Second)
			}
			sending.Close()
			waiting.Close()
			require.Equal(t, passes, <-ended == nil, rate)
			time.Sleep(time.Second)
		})
	}
}
