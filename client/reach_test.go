package client_test

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
)

// path lies between a client and its one gateway.
type path struct {
	step   time.Duration // that connecting and each write take
	epoch  atomic.Int64  // it drops all that is sent on connections of earlier ones
	thawAt atomic.Pointer[time.Time]
	dials  atomic.Int64
}

type pathConn struct {
	net.Conn
	path  *path
	epoch int64
}

func (p *path) dial(ctx context.Context, network, address string) (net.Conn, error) {
	p.dials.Add(1)
	select {
	case <-time.After(p.step):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	conn, err := dialPipe(ctx, network, address)
	return pathConn{conn, p, p.epoch.Load()}, err
}

func (c pathConn) Write(b []byte) (int, error) {
	if time.Sleep(c.path.step); c.epoch != c.path.epoch.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c pathConn) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		known := c.epoch == c.path.epoch.Load()
		if at := c.path.thawAt.Load(); at != nil && time.Until(*at) > 0 {
			time.Sleep(time.Until(*at))
		}
		if err != nil || known {
			return n, err
		}
	}
}

func (p *path) connect(t *testing.T, g *fakeGateway) *client.Client { return connectBy(t, p.dial, g) }

// connectBy gives the options of the command line.
func connectBy(t *testing.T, dial frame.Dialer, g *fakeGateway) *client.Client {
	g.onlyAnswers, g.unasked = true, make(chan *frame.Reply)
	options := client.Options{Gateways: []int{0}, URLs: map[int]string{0: g.server.url}, RetryFor: time.Second, Timeout: 30 * time.Second}
	c, err := client.New(network, options.Dialling(dial))
	require.NoError(t, err)
	t.Cleanup(client.ForgetOpenCalls)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestAHandshakeThatMakesProgressGoesOn(t *testing.T) {
	run(t, "the first", func(t *testing.T) {
		p := &path{step: 2500 * time.Millisecond}
		mustCommit(t, p.connect(t, newFakes(t, commits)[0]), build(t, "chain-1"))
		require.EqualValues(t, 1, p.dials.Load())
	})
	run(t, "though connecting alone takes longer than a silence may", func(t *testing.T) {
		p := &path{step: 4 * time.Second}
		mustCommit(t, p.connect(t, newFakes(t, commits)[0]), build(t, "chain-1"))
		require.EqualValues(t, 1, p.dials.Load())
	})
	run(t, "but not for ever", func(t *testing.T) {
		p, began := &path{step: time.Hour}, time.Now()
		_, err := p.connect(t, newFakes(t, commits)[0]).Submit(t.Context(), build(t, "chain-1"))
		requireError(t, err, client.CodeUnavailable, true)
		require.Less(t, time.Since(began), 15*time.Second)
	})
	run(t, "after a stream has broken", func(t *testing.T) {
		p := &path{step: 800 * time.Millisecond}
		c := p.connect(t, newFakes(t, commits)[0])
		mustCommit(t, c, build(t, "chain-1"))
		time.Sleep(10 * time.Second)
		p.epoch.Add(1)
		require.NoError(t, readWithin(t, c, 30*time.Second, "balance", 1))
	})
}

// The first of two name servers is down, so each lookup takes 5 s.
func TestASlowLookupOfItsNameIsNotAGatewaysSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			trace := cmp.Or(httptrace.ContextClientTrace(ctx), new(httptrace.ClientTrace))
			if trace.DNSStart != nil {
				trace.DNSStart(httptrace.DNSStartInfo{})
			}
			select {
			case <-time.After(5 * time.Second):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			if trace.DNSDone != nil {
				trace.DNSDone(httptrace.DNSDoneInfo{})
			}
			return dialPipe(ctx, network, address)
		}
		mustCommit(t, connectBy(t, dial, newFakes(t, commits)[0]), build(t, "chain-1"))
	})
}

func TestAStreamThatANATHasForgottenIsSoonReplaced(t *testing.T) {
	run(t, "forgotten", func(t *testing.T) {
		p := &path{step: 10 * time.Millisecond}
		c := p.connect(t, newFakes(t, commits)[0])
		for range 4 {
			began := time.Now()
			mustCommit(t, c, build(t, "chain-1"))
			require.Less(t, time.Since(began), 600*time.Millisecond)
			time.Sleep(5 * time.Second)
			p.epoch.Add(1)
		}
	})
	run(t, "though old bytes are read first", func(t *testing.T) {
		p, g := new(path), newFakes(t, commits)[0]
		c := p.connect(t, g)
		mustCommit(t, c, build(t, "chain-1"))
		time.Sleep(5 * time.Second)
		p.thawAt.Store(new(time.Now().Add(50 * time.Millisecond)))
		g.unasked <- new(frame.Reply)
		synctest.Wait()
		p.epoch.Add(1)
		began := time.Now()
		mustCommit(t, c, build(t, "chain-1"))
		require.Less(t, time.Since(began), 600*time.Millisecond)
	})
	run(t, "one that was only paused keeps its answer", func(t *testing.T) {
		p, g := new(path), newFakes(t, commits)[0]
		c := p.connect(t, g)
		mustCommit(t, c, build(t, "chain-1"))
		time.Sleep(5 * time.Second)
		g.set(refuses(client.CodeChainLagging, 100*time.Millisecond))
		p.thawAt.Store(new(time.Now().Add(time.Second)))
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		requireDeclined(t, err, client.CodeChainLagging)
	})
}

func TestAHandshakeThatTricklesEndsWithTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, g := new(path), newFakes(t, commits)[0]
		g.server = servePipes(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			for _, err := conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\n")); err == nil; _, err = conn.Write([]byte("A: b\r\n")) {
				time.Sleep(time.Second)
			}
		}))
		p.connect(t, g)
		time.Sleep(29 * time.Second)
		require.EqualValues(t, 1, p.dials.Load())
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 2, p.dials.Load())
	})
}
