// Package client takes submissions to their final outcomes and reads chains, trusting only the genesis file.
//
// An outcome, an expiry, a final read and fetched data are handed over only once verified. A gateway is believed
// about refusals, saved and provisional news, roots and status. One that is dead, silent, makes
// no progress or fails verification is left, and the same bytes go to another, which is always safe.
//
// Submissions and reads share one stream to each gateway. A pending one costs an entry in a map and in a list, and
// no goroutine or timer.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/proof"
)

// Options adjust a Client. The zero value suits most uses.
type Options struct {
	// Gateways lists the gateways to use, by their position in the registry. Empty means all, also those that are
	// added later.
	Gateways []int
	// URLs replaces the registry's URLs of some gateways, for instance with those of a proxy.
	URLs map[int]string
	// APIKey goes to every gateway that is used, but only over TLS or loopback.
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
}

// Client is safe for concurrent use.
type Client struct {
	network  *Network
	options  Options
	fleet    atomic.Pointer[fleet]
	verifier *proof.Verifier
	log      logCache
	born     time.Time

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup
	woken   chan struct{} // tells supervise that there is work

	// mu guards what follows, and the changing fields of links and requests. No callback runs under it.
	mu           bargingLock
	pending      schedule
	pendingBytes int
	spells       map[ChainID]*spell
	lastTag      uint64
	ended        []*request    // whose last callback is due when mu is released
	latency      time.Duration // smoothed, from sending an attempt to its commit
	span         time.Duration // the median round trip to the gateways, which stands for that between the nodes
	resends      float64       // the budget for resending what is overdue
}

// Open makes a client from a genesis file.
func Open(genesisPath string, options Options) (*Client, error) {
	n, err := LoadNetwork(genesisPath)
	if err != nil {
		return nil, err
	}
	return New(n, options)
}

// New makes a client. It connects in the background.
func New(n *Network, options Options) (*Client, error) {
	options.RetryFor = cmp.Or(options.RetryFor, 3*time.Second)
	options.Timeout = cmp.Or(options.Timeout, 90*time.Second)
	options.MaxPending = cmp.Or(options.MaxPending, 1<<19)
	options.MaxPendingBytes = cmp.Or(options.MaxPendingBytes, 1<<30)
	c := &Client{network: n, options: options, born: time.Now(), woken: make(chan struct{}, 1), resends: maxResends}
	c.verifier, c.log.turns = proof.NewVerifier(n), make(chan struct{}, logReadsAtOnce)
	c.mu.freed, c.spells = make(chan struct{}, 1), map[ChainID]*spell{}
	for _, index := range options.Gateways {
		if index < 0 || index >= n.Gateways().Size() || n.Gateway(uint8(index)).Vacant() {
			return nil, fmt.Errorf("the network has no gateway %d", index)
		}
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.followGateways()
	c.running.Go(c.supervise)
	return c, nil
}

// Network returns the network that the client was made for. The client keeps its registry up to date: see Refresh.
func (c *Client) Network() *Network { return c.network }

// Close ends all that is pending with CodeClosed. A callback must not call it.
func (c *Client) Close() error {
	c.mu.Lock()
	c.stop()
	for _, r := range c.pending.all() {
		c.fail(r, errClosed())
	}
	c.unlock()
	c.running.Wait()
	for _, l := range c.links() {
		l.transport.CloseIdleConnections()
	}
	return nil
}

func errClosed() *Error { return refused(CodeClosed, "the client is closed") }

// now reads a clock that never steps, and is never zero.
func (c *Client) now() time.Duration { return time.Since(c.born) + 1 }

// unlock releases mu, and makes the last callbacks of the requests that ended under it.
func (c *Client) unlock() {
	ended := c.ended
	c.ended = nil
	c.mu.Unlock()
	for _, r := range ended {
		r.tellEnd()
	}
}

func wake(ch chan<- struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}
