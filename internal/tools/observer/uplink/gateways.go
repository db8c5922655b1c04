// Package uplink is an observer's way to the network. It has gateways answer what an executor would ask of sequencers, storage nodes
// and its peers.
//
// It believes no gateway. Slices, sections, roots and genesis data are proven here, and the core holds snapshots and history to
// signed roots. A gateway that fails, lies or is slow loses its turn to the next.
package uplink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/process/api/amend"
	"harborline.example/harborline/internal/process/api/egress"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/process/api/keyed"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

const (
	// callLife bounds one call, and so the slowest line that an observer can live on.
	callLife = time.Minute
	// A gateway that has failed is asked last for shunFor.
	shunFor = 5 * time.Second
	// raceEvery is how often a kind of call goes to two gateways at once, so that one which is steadily slow loses its place.
	raceEvery = time.Second
	// complainEvery is the time between two lines of log about gateways that all fail.
	complainEvery = 10 * time.Second
)

var (
	// retryPause follows a round in which every gateway has failed.
	retryPause = timing.Backoff{Least: 50 * time.Millisecond, Most: time.Second}
	// sparePause is how long a gateway may take until the next is asked too.
	sparePause = timing.Backoff{Least: 100 * time.Millisecond, Most: 10 * time.Second}
)

// Options say how gateways are called.
type Options struct {
	URLs   []string // in place of the registry's
	APIKey string
	TLS    *tls.Config
	Log    *slog.Logger
	// OnlyLog keeps an observer from taking a state or history on the executors' word.
	OnlyLog bool
}

// Gateways calls a network's gateways. It is safe for concurrent use.
type Gateways struct {
	// Network is as new as the gateways have proven it to be. It may be of a later era than a core's.
	Network *wire.Network

	options Options

	mu         sync.Mutex
	byURL      map[string]*gateway
	complained time.Time
}

type gateway struct {
	url      string
	relay    harborlinev1connect.RelayServiceClient
	registry harborlinev1connect.RegistryServiceClient
	calls    *http.Transport
	failed   time.Time
}

// habit is which gateway gets a kind of call first, and how long such calls take.
type habit struct {
	first *gateway
	took  timing.Estimate
	raced time.Time
	// loyal is for answers that are judged only later, where a quick liar would win every race.
	loyal bool
	// stretches is for a download of unknown length. Each time that it runs out of time after it has begun, it gets twice as much.
	stretches bool
	doublings int
}

// NewGateways makes no call yet.
func NewGateways(n *wire.Network, options Options) *Gateways {
	return &Gateways{Network: n, options: options, byURL: map[string]*gateway{}}
}

func (g *Gateways) newGateway(url string) *gateway {
	transport := &http.Transport{
		DialContext: egress.To(url, g.options.TLS).DialContext, TLSClientConfig: g.options.TLS.Clone(), ForceAttemptHTTP2: true,
		DisableCompression: true, MaxIdleConnsPerHost: 32, IdleConnTimeout: 2 * time.Second,
		HTTP2: &http.HTTP2Config{SendPingTimeout: 5 * time.Second},
	}
	calls, limit := keyed.Client{Transport: transport, Key: g.options.APIKey}, connect.WithReadMaxBytes(frame.MaxReplyBytes)
	return &gateway{
		url: url, calls: transport, relay: harborlinev1connect.NewRelayServiceClient(calls, url, limit),
		registry: harborlinev1connect.NewRegistryServiceClient(calls, url, limit),
	}
}

// Close ends the idle connections.
func (g *Gateways) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, to := range g.byURL {
		to.calls.CloseIdleConnections()
	}
}

// inTurn lists the gateways in a random order, but with a habit's first and with those that have lately failed last.
func (g *Gateways) inTurn(h *habit) (all []*gateway, took timing.Estimate) {
	urls := g.options.URLs
	if n := g.Network.Clone(); len(urls) == 0 {
		for _, id := range n.Gateways().Held() {
			urls = append(urls, n.Gateway(id.Index).URL)
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, i := range rand.Perm(len(urls)) {
		url := urls[i]
		if g.byURL[url] == nil {
			g.byURL[url] = g.newGateway(url)
		}
		all = append(all, g.byURL[url])
	}
	now := time.Now()
	rank := func(to *gateway) int {
		if now.Sub(to.failed) < shunFor {
			return 2
		} else if to != h.first {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(all, func(a, b *gateway) int { return rank(a) - rank(b) })
	return all, h.took
}

func (g *Gateways) shun(to *gateway, why error) {
	g.options.Log.Debug("a gateway has failed", "gateway", to.url, "error", why)
	g.mu.Lock()
	defer g.mu.Unlock()
	to.failed = time.Now()
}

func (g *Gateways) shunned(to *gateway) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(to.failed) < shunFor
}

// races reports whether a habit's first gateway is due to have a rival.
func (g *Gateways) races(h *habit) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(h.raced) < raceEvery {
		return false
	}
	due := !h.raced.IsZero()
	h.raced = time.Now()
	return due
}

// call is a try at one gateway. It fails unless the answer holds.
type call[T any] func(context.Context, *gateway) (T, error)

// once tries each gateway at most once. It goes on to the next when one has failed or is late, and takes the first answer.
func once[T any](ctx context.Context, g *Gateways, h *habit, try call[T]) (none T, failure error) {
	type result struct {
		from  *gateway
		value T
		err   error
		took  time.Duration
	}
	ctx, cancel := context.WithTimeout(ctx, callLife<<h.doublings)
	defer cancel()
	var begun atomic.Bool // some gateway's answer has, so the line is slow and not down
	if h.stretches {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { begun.Store(true) }})
	}
	all, took := g.inTurn(h)
	results := make(chan result, len(all))
	for asked, open := 0, 0; asked < len(all) || open > 0; {
		var late <-chan time.Time
		if asked < len(all) {
			go func(to *gateway, began time.Time) {
				value, err := try(ctx, to)
				results <- result{to, value, err, time.Since(began)}
			}(all[asked], time.Now())
			if late, asked, open = time.After(took.Timeout(sparePause, asked)), asked+1, open+1; asked == 1 && !h.loyal && g.races(h) {
				continue
			}
		}
		select {
		case <-late:
		case r := <-results:
			if open--; r.err == nil {
				g.mu.Lock()
				defer g.mu.Unlock()
				h.first = r.from
				h.took.Observe(r.took)
				return r.value, nil
			} else if errors.Is(ctx.Err(), context.Canceled) {
				return none, ctx.Err()
			}
			if failure = errors.Join(failure, fmt.Errorf("%s: %w", r.from.url, r.err)); !errors.Is(r.err, errBlameless) {
				g.shun(r.from, r.err)
			}
		}
	}
	if begun.Load() && ctx.Err() != nil {
		h.doublings++
	}
	return none, errors.Join(errors.New("no gateway has answered"), failure)
}

// errBlameless marks the failure of a call that may be an executor's fault.
var errBlameless = errors.New("it has no answer from the executor")

// persist is once until it succeeds or ctx ends.
func persist[T any](ctx context.Context, g *Gateways, h *habit, try call[T]) (T, error) {
	for round := 0; ; round++ {
		value, err := once(ctx, g, h, try)
		if err == nil || ctx.Err() != nil || errors.Is(err, wire.ErrNewerRules) {
			return value, err
		}
		g.complain(err)
		sleep(ctx, retryPause.Pause(round))
	}
}

func (g *Gateways) complain(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.complained) >= complainEvery {
		g.complained = time.Now()
		g.options.Log.Warn("waiting for the network", "error", err)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// Learn brings the Network up to the registry of a random gateway.
func (g *Gateways) Learn(ctx context.Context) error {
	_, err := once(ctx, g, new(habit), g.learnFrom)
	return err
}

func (g *Gateways) learnFrom(ctx context.Context, from *gateway) (none struct{}, err error) {
	_, err = amend.AsObserver(ctx, from.registry, g.Network)
	return none, err
}

// Await is Learn until it succeeds.
func (g *Gateways) Await(ctx context.Context) error {
	_, err := persist(ctx, g, new(habit), g.learnFrom)
	return cmp.Or(context.Cause(ctx), err)
}

// FindChain fails if no gateway has a chain of a name.
func (g *Gateways) FindChain(ctx context.Context, name string) (wire.ChainID, error) {
	missing := fmt.Errorf("the network has no chain %q", name)
	chain, err := once(ctx, g, new(habit), func(ctx context.Context, from *gateway) (wire.ChainID, error) {
		if _, ok := g.Network.ChainNamed(name); !ok {
			_, _ = g.learnFrom(ctx, from) // the chain is then missing
		}
		if chain, ok := g.Network.ChainNamed(name); ok {
			return chain, nil
		}
		return 0, missing
	})
	if err != nil {
		return 0, missing
	}
	return chain, nil
}
