// Package client takes submissions to their final outcomes and reads chains, trusting only the genesis file.
//
// An outcome, an expiry, a final read and fetched data are handed over only once verified. A gateway is believed
// about refusals, saved and provisional news, roots and status. One that is dead, silent, makes
// no progress or fails verification is left, and the same bytes go to another, which is always safe.
//
// Submissions, reads and watches share one stream: to one gateway, or to each while the client is busy. A pending request costs an
// entry in a map and in a heap, and no goroutine or timer. The dispatcher decides where each goes and when, a connection moves one
// gateway's frames, the verifier checks answers, and the caller makes the unary calls.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/harborline/internal/process/api/frame"
)

// Options adjust a Client. The zero value suits most uses.
type Options struct {
	// Gateways lists the gateways to use, by their position in the registry. Empty means all, also those that are
	// added later.
	Gateways []int
	// AllGateways keeps a stream to each of them from the start. Otherwise the client has one stream, until it makes 50 requests
	// in a second. Set it on a server that is to meet its first burst at full speed.
	AllGateways bool
	// Chains limits the client to these. It then learns only an outline of the registry, so its start does not take longer as the
	// network grows old. The client has a Network of its own, with only the names of other chains. Empty means all.
	Chains []string
	// URLs replaces the registry's URLs of some gateways, for instance with those of a proxy.
	URLs map[int]string
	// APIKey goes to every gateway that is used, but only over TLS or loopback. Space around it is dropped.
	APIKey string
	// TLS replaces the system's settings for https URLs, for instance to trust a private authority.
	TLS *tls.Config
	// RetryFor bounds how long retryable refusals are retried. The default is 3 s; negative means never. A
	// submission that may already be ordered is pursued until Timeout.
	RetryFor time.Duration
	// Slack lengthens every wait for a gateway before the client turns to another, for links that pause for a while.
	Slack time.Duration
	// Timeout bounds the wait for a final outcome or any other answer. The default is 90 s.
	Timeout time.Duration
	// MaxPending and MaxPendingBytes bound the unanswered submissions and reads. Past them, new ones are refused
	// with CodeBufferFull. The defaults are 1<<19 and 1 GiB.
	MaxPending, MaxPendingBytes int

	dial   frame.Dialer // replaces TCP, in tests
	clocks func() clocks
}

// Client is safe for concurrent use.
type Client struct {
	network     *Network
	options     Options
	signers     signerLocks
	dispatcher  *dispatcher
	statusReads singleflight.Group
	inquiries   chan struct{} // holds one for each that is being made
	caller      *caller
	registry    *registry
	verifier    *verifier

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup
}

// openPatience is all that Open waits for a gateway.
const openPatience = time.Second

// Open makes a client from a genesis file. It also tries a Refresh, so that the first Build knows the chains and the
// log's time. It does not fail for want of a gateway.
func Open(genesisPath string, options Options) (*Client, error) {
	n, err := LoadNetwork(genesisPath)
	if err != nil {
		return nil, err
	}
	c, err := New(n, options)
	if err != nil {
		return nil, err
	}
	waiting, refreshed := context.WithTimeout(c.ctx, openPatience)
	c.running.Go(func() { // it goes on after that, so that no part of a long registry is fetched twice
		defer refreshed()
		_, _ = c.findHead(c.ctx, c.dispatcher.fleet().home, new(failover))
	})
	<-waiting.Done()
	return c, nil
}

// New makes a client. It connects in the background.
func New(n *Network, options Options) (*Client, error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	for _, index := range options.Gateways {
		if index < 0 || index >= n.Gateways().Size() || n.Gateway(uint8(index)).Vacant() {
			return nil, fmt.Errorf("the network has no gateway %d", index)
		}
	}
	if len(options.Chains) > 0 {
		n = n.LimitedTo(options.Chains)
	}
	c := &Client{network: n, options: options}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.dispatcher = newDispatcher(n, &c.options)
	c.dispatcher.spares.forRead, c.dispatcher.readAhead = c.readAsSpare, c.readAhead
	c.dispatcher.checkClaim = c.checkClaim
	c.dispatcher.inquire, c.inquiries = c.inquire, make(chan struct{}, maxInquiries)
	c.registry = &registry{network: n, allowFor: c.dispatcher.allowFor, learnt: c.followGateways}
	c.caller = &caller{ctx: c.ctx, dispatcher: c.dispatcher, registry: c.registry}
	c.verifier = newVerifier(n, c.caller)
	c.registry.verifier, c.verifier.history = c.verifier, c.History
	c.followGateways()
	dispatchers.Store(c.dispatcher, nil)
	c.running.Go(c.keepTime)
	c.running.Go(c.followLogTime)
	return c, nil
}

// complete fills in the defaults.
func (o *Options) complete() error {
	if o.clocks == nil {
		o.clocks = readClocks
	}
	o.RetryFor = cmp.Or(o.RetryFor, 3*time.Second)
	o.Timeout = cmp.Or(o.Timeout, 90*time.Second)
	o.MaxPending = cmp.Or(o.MaxPending, 1<<19)
	o.MaxPendingBytes = cmp.Or(o.MaxPendingBytes, 1<<30)
	if o.APIKey = strings.TrimSpace(o.APIKey); strings.ContainsFunc(o.APIKey, notInHeader) {
		return errors.New("the API key has a line break, or another character that is not printable ASCII")
	}
	return nil
}

func notInHeader(r rune) bool { return r < ' ' || r > '~' }

// Network returns the network that the client was made for. The client keeps its registry up to date: see Refresh.
func (c *Client) Network() *Network { return c.network }

// Close ends all that is pending with CodeClosed. A callback must not call it.
func (c *Client) Close() error {
	c.dispatcher.close()
	c.stop()
	c.running.Wait()
	for _, l := range c.dispatcher.fleet().links {
		l.closeIdleConnections()
	}
	return nil
}

func errClosed() *Error { return newError(CodeClosed, "the client is closed") }

// keepTime runs the dispatcher's steps. It has no timer while nothing is pending.
func (c *Client) keepTime() {
	timer := time.NewTimer(leastSleep)
	defer timer.Stop()
	for {
		if sleep, busy := c.dispatcher.step(); busy {
			timer.Reset(sleep)
		} else {
			timer.Stop()
		}
		select {
		case <-timer.C:
		case <-c.dispatcher.woken:
		case <-c.ctx.Done():
			return
		}
	}
}

// followGateways connects to the gateways that the registry has gained, and leaves those that it has lost or moved.
func (c *Client) followGateways() {
	c.dispatcher.follow(func(index int, url string) *link {
		l := newLink(c.ctx, index, newEndpoint(url, &c.options))
		l.slack = c.options.Slack
		conn := &connection{link: l, dispatcher: c.dispatcher, registry: c.registry}
		conn.replies = replies{link: l, dispatcher: c.dispatcher, verifier: c.verifier, running: &c.running}
		c.running.Go(conn.run)
		return l
	})
}

func (c *Client) routeTo(chain ChainID) route { return c.dispatcher.fleet().routeFor(chain, 0) }
