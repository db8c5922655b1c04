package client_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestALoneRequestNeverWaitsAndAnIdleClientHasNoTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := dial(t, newFakes(t, commits), client.Options{}), time.Now()
		for range 10 {
			mustCommit(t, c, build(t, "chain-1"))
		}
		require.Zero(t, time.Since(began))
		time.Sleep(100 * time.Millisecond)
		require.False(t, c.HasTimer())
	})
}

func TestABusyStreamSharesItsFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, swallows)
		c, s := dial(t, gateways, client.Options{}), build(t, "chain-1")
		for range 1000 {
			require.NoError(t, c.Send(s, client.Watch{}))
			time.Sleep(100 * time.Microsecond)
		}
		settle()
		require.EqualValues(t, 1000, gateways[0].received.Load())
		require.Less(t, gateways[0].frames.Load(), int64(60))
	})
}

func TestASlowLinkIsNotTakenForADeadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits)
		gateways[0].server.byteTime = 20 * time.Microsecond // an answer takes 5 s
		gateways[0].editReading = func(_ int, r *wire.SignedReading) {
			r.Statement.Result = make([]byte, wire.MaxAnswerBytes)
			*r = *signReading(r.Statement)
		}
		c, began := dial(t, gateways, client.Options{}), time.Now()
		_, err := c.Read(t.Context(), client.ReadOptions{}, client.Query{Chain: "chain-1", Name: "all"})
		require.NoError(t, err)
		require.Less(t, time.Since(began), 6*time.Second, "it is sent once")
	})
}

func TestAnAnswerThatArrivesForLongIsNotLost(t *testing.T) {
	for name, behaviours := range map[string][]behaviour{"one gateway": {commits}, "two": {commits, commits}} {
		// The second has gaps between its packets that count as silence.
		for _, byteTime := range []time.Duration{60 * time.Microsecond, 150 * time.Microsecond} {
			run(t, name+", "+byteTime.String(), func(t *testing.T) {
				gateways := newFakes(t, behaviours...)
				var asked atomic.Int64
				for _, g := range gateways {
					g.server.byteTime = byteTime
					g.editReading = func(_ int, r *wire.SignedReading) {
						asked.Add(1)
						r.Statement.Result = make([]byte, wire.MaxAnswerBytes)
						*r = *signReading(r.Statement)
					}
				}
				c, began := dial(t, gateways, client.Options{}), time.Now()
				_, err := c.Read(t.Context(), client.ReadOptions{}, client.Query{Chain: "chain-1", Name: "all"})
				require.NoError(t, err)
				require.Less(t, time.Since(began), wire.MaxAnswerBytes*byteTime+2*time.Second)
				require.LessOrEqual(t, int(asked.Load()), len(gateways), "answers may share a line")
			})
		}
	}
}

func TestThroughAProxy(t *testing.T) {
	proxied := func(t *testing.T, rewrite func(*httputil.ProxyRequest), connection ...string) *client.Client {
		gateways := newFakes(t, commits)
		target, err := url.Parse(gateways[0].server.url)
		require.NoError(t, err)
		gateways[0].server = servePipes(t, &httputil.ReverseProxy{
			Transport: &http.Transport{DialContext: dialPipe},
			Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(target); rewrite(r) },
			ModifyResponse: func(r *http.Response) error {
				if connection != nil && r.StatusCode == http.StatusSwitchingProtocols {
					r.Header["Connection"] = connection
				}
				return nil
			},
		})
		return dial(t, gateways, client.Options{})
	}
	run(t, "that passes upgrades", func(t *testing.T) {
		c := proxied(t, func(*httputil.ProxyRequest) {})
		mustCommit(t, c, build(t, "chain-1"))
		_, err := c.Status(t.Context())
		require.NoError(t, err)
	})
	run(t, "that lists more than the upgrade", func(t *testing.T) {
		mustCommit(t, proxied(t, func(*httputil.ProxyRequest) {}, "keep-alive, Upgrade"), build(t, "chain-1"))
	})
	run(t, "that does not", func(t *testing.T) {
		c := proxied(t, func(r *httputil.ProxyRequest) { r.Out.Header.Del("Upgrade") })
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		requireError(t, err, client.CodeUnavailable, true)
		require.ErrorContains(t, err, frame.ErrNoUpgrade.Error())
		for _, via := range [][]client.SendOption{nil, {client.Via(0)}} {
			_, err = c.Status(t.Context(), via...)
			require.ErrorContains(t, err, frame.ErrNoUpgrade.Error())
		}
	})
}

// A gateway that is back from an outage ends the streams that began before it had a slot.
func TestTheFailedDialsOfAnOutageDelayNoStreamAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commits)
		g := gateways[0]
		g.unasked = make(chan *frame.Reply, 1)
		g.down.Store(true)
		c := dial(t, gateways, client.Options{})
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		requireError(t, err, client.CodeUnavailable, true)
		g.down.Store(false)
		mustCommit(t, c, build(t, "chain-1"))

		g.unasked <- &frame.Reply{End: &frame.Refusal{Code: "unavailable", RetryAfter: time.Millisecond}}
		time.Sleep(50 * time.Millisecond)
		began := time.Now()
		mustCommit(t, c, build(t, "chain-1"))
		require.Less(t, time.Since(began), 50*time.Millisecond)
	})
}
