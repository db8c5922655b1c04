package api

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/api/access"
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

func TestTheWindowsOfAllConnectionsFitInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 200
		p := servePipes(t)
		var conns []net.Conn
		dial := func() net.Conn {
			conn, _ := p.dial(t.Context(), "", "")
			conns = append(conns, conn)
			return conn
		}
		closeAll := func() {
			for _, conn := range conns {
				conn.Close()
			}
			time.Sleep(time.Minute)
		}
		defer closeAll()
		total := 0
		for range count {
			total += offered(t, dial())
		}
		require.LessOrEqual(t, total, count*2*clientBytes+access.MaxWide/2*(wideWindow+wideFrame))

		closeAll()
		for range count {
			conn := dial()
			_, err := io.WriteString(conn, "GET /nothing HTTP/1.1\r\nHost: gateway\r\n\r\n")
			require.NoError(t, err)
			reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
			require.NoError(t, err)
			require.NoError(t, reply.Body.Close())
		}
		require.Equal(t, wideWindow+wideFrame, offered(t, dial()), "neither closed connections nor those of HTTP/1 keep one")
	})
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
