package client

import (
	"context"
	"net"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/timing"
)

// greetingPatience bounds a silence before a new stream's first reply. It doubles for a gateway that has missed it.
var greetingPatience = timing.Backoff{Least: reconnectAfter, Most: 16 * time.Second}

// greeting is the wait for that reply. It takes several round trips, so it lasts while anything arrives, up to Timeout.
type greeting struct {
	link     *link
	patience time.Duration
	latest   time.Time
	timer    *time.Timer
	ended    atomic.Bool
}

// firstDialsLast is how long connecting may take while the client has reached no gateway. Nothing shows yet whether they are all
// gone or its own line is slow, and no other gateway would serve a request sooner.
const firstDialsLast = 3 * reconnectAfter

func awaitGreeting(l *link, missed int, reachedAny func() bool, hangUp func()) *greeting {
	g := &greeting{link: l, patience: greetingPatience.Pause(missed) + l.slack}
	if l.route.HasProxy() { // which shows nothing of its own progress, and says so if it fails
		g.patience = greetingPatience.Most + l.slack
	}
	g.latest = time.Now().Add(max(g.patience, l.options.Timeout))
	began := time.Now()
	g.timer = time.AfterFunc(time.Hour, func() {
		if left := min(firstDialsLast-time.Since(began), time.Until(g.latest)); left > 0 && !g.ended.Load() && !reachedAny() {
			g.timer.Reset(min(left, g.patience))
		} else if !g.ended.Load() {
			hangUp()
		}
	})
	g.timer.Reset(g.patience)
	return g
}

// dial makes the stream's connection, whose progress it notes. A slow name server is not a silent gateway, and has limits of its own.
func (g *greeting) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { g.timer.Reset(time.Until(g.latest)) },
		DNSDone:  func(httptrace.DNSDoneInfo) { g.noteProgress() },
	})
	conn, err := g.link.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	g.noteProgress()
	return greetedConn{conn, g}, nil
}

// noteProgress also allows for a lost packet, which TCP first repeats after three round trips.
func (g *greeting) noteProgress() {
	if g.ended.Load() {
		return
	}
	if wait := min(g.patience+g.link.timeToOpen(), time.Until(g.latest)); wait > 0 {
		g.timer.Reset(wait)
	}
}

func (g *greeting) end() {
	if !g.ended.Swap(true) {
		g.timer.Stop()
	}
}

type greetedConn struct {
	net.Conn
	greeting *greeting
}

func (c greetedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.greeting.noteProgress()
	}
	return n, err
}

// reachedAny reports whether the client has ever made a connection to a gateway.
func (d *dispatcher) reachedAny() bool {
	return slices.ContainsFunc(d.fleet().links, func(l *link) bool { return l.dialling.Load() != 0 })
}
