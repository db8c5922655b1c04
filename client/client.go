// Package client takes submissions to their final outcomes and reads chains, trusting only the genesis file.
package client

import (
	"context"
	"errors"
	"time"
)

// Options adjust a Client. The zero value suits most uses.
type Options struct {
	// Gateways lists the gateways to use, by their position in the registry. Empty means all.
	Gateways []int
	// RetryFor bounds how long retryable refusals are retried. The default is 3 s; negative means never.
	RetryFor time.Duration
	// Timeout bounds the wait for a final outcome or a reading. The default is 90 s.
	Timeout time.Duration
	// MaxPending and MaxPendingBytes bound the unanswered submissions and reads. Past them, new ones are refused
	// with CodeBufferFull. The defaults are 1<<19 and 1 GiB.
	MaxPending, MaxPendingBytes int
}

// Client is safe for concurrent use. It keeps one stream to each gateway that it needs.
type Client struct{ network *Network }

var errUnconnected = errors.New("no connection")

// Open makes a client from a genesis file.
func Open(genesisPath string, options Options) (*Client, error) {
	n, err := LoadNetwork(genesisPath)
	if err != nil {
		return nil, err
	}
	return New(n, options)
}

// New makes a client. It connects in the background.
func New(n *Network, _ Options) (*Client, error) { return &Client{network: n}, nil }

// Network returns the network that the client was made for.
func (c *Client) Network() *Network { return c.network }

// Close ends all that is pending with CodeClosed.
func (c *Client) Close() error { return nil }

// Watch receives a submission's progress. Any field may be nil. The callbacks run on the client's goroutines, for
// one submission in order and one at a time. They must not block, but may call Send and StartRead.
type Watch struct {
	// Saved is called at most once.
	Saved func(Place)
	// Provisional is called at most once for each leg.
	Provisional func(Provisional)
	// Final is called exactly once and last, with a verified outcome or an *Error.
	Final func(*Outcome, error)
}

// SendOption adjusts one Send or Submit.
type SendOption struct{ gateway int }

// Via sends through the gateway at this position in the registry, for as long as that gateway works.
func Via(gateway int) SendOption { return SendOption{gateway: gateway} }

// UsualGateway is the gateway that s goes to while all are well.
func (c *Client) UsualGateway(*Submission) int { return 0 }

// Send starts a submission and returns at once. If it returns an error, nothing was sent and w is not called.
// The same submission may be sent several times, even at once.
func (c *Client) Send(*Submission, Watch, ...SendOption) error { return errUnconnected }

// Submit sends a submission and waits for its verified final outcome.
func (c *Client) Submit(context.Context, *Submission, ...SendOption) (*Outcome, error) {
	return nil, errUnconnected
}

// Lookup returns the verified outcome of an id on the chains named, which for a commit must all be the
// submission's. If it has none yet, the error has CodeNotFound.
func (c *Client) Lookup(context.Context, ID, ...string) (*Outcome, error) { return nil, errUnconnected }

// Read asks one or several chains at one slot.
func (c *Client) Read(context.Context, ReadOptions, ...Query) (*Snapshot, error) {
	return nil, errUnconnected
}

// StartRead is Read without waiting. Unless it returns an error, done is called once, like a Watch's callbacks.
func (c *Client) StartRead(_ ReadOptions, _ []Query, _ func(*Snapshot, error)) error {
	return errUnconnected
}

// Fetch rebuilds a saved submission from storage, byte for byte. It needs the place and any one of the
// submission's chains, and verifies that the place's slot is final and that its sections hold the submission.
func (c *Client) Fetch(_ context.Context, _ ID, _ Place, _ string) (*Submission, error) {
	return nil, errUnconnected
}

// Roots asks a chain's executor, by its position, for its progress and for up to limit roots from a slot on.
func (c *Client) Roots(_ context.Context, _ string, _ int, _ Slot, _ int) (*Roots, error) {
	return nil, errUnconnected
}

// Status asks a working gateway, or exactly the one named by Via.
func (c *Client) Status(context.Context, ...SendOption) (*Status, error) { return nil, errUnconnected }
