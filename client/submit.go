package client

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// Watch receives a submission's progress. Any field may be nil. The callbacks run on the client's goroutines, for
// one submission in order and one at a time. They must not block, but may call Send and StartRead.
type Watch struct {
	// Saved is called at most once, when it is proven that a final slot has the submission. That costs a read of its sections,
	// which the submissions of one batch share.
	Saved func(Place)
	// Unproven has Saved called on one gateway's word, as for measuring a network.
	Unproven bool
	// Provisional is called at most once for each leg.
	Provisional func(Provisional)
	// Final is called exactly once and last, with a verified outcome or an *Error.
	Final func(*Outcome, error)
}

// SendOption adjusts one call.
type SendOption struct{ gateway int }

// Via sends through the gateway at this position in the registry, for as long as that gateway works. Such a submission
// keeps no order with others. But one that a device or a wallet has signed at a position does, so it first goes where its signer's unsaved
// calls are, if there are any.
func Via(gateway int) SendOption { return SendOption{gateway: gateway} }

// UsualGateway is the gateway that s goes to while all are well.
func (c *Client) UsualGateway(s *Submission) int { return c.routeOf(s).home.index }

// routeOf follows a bundle's quietest chain. Its legs on busier chains are the likelier to share the sections that
// they add to that gateway's batch.
func (c *Client) routeOf(s *Submission) route {
	var chain ChainID
	var sender uint16
	for i, leg := range s.body.Header.Legs {
		if leg.Chain > chain {
			chain, sender = leg.Chain, binary.LittleEndian.Uint16(s.body.Legs[i].Signer[:])
		}
	}
	return c.dispatcher.fleet().routeFor(chain, sender)
}

// via returns the link that options name, or nil.
func (c *Client) via(options []SendOption) (*link, error) {
	if len(options) == 0 {
		return nil, nil
	}
	index := options[len(options)-1].gateway
	links := c.dispatcher.fleet().links
	at := slices.IndexFunc(links, func(l *link) bool { return l.index == index })
	if at < 0 {
		return nil, newError(CodeMalformed, "gateway %d is not one of this client's", index)
	}
	return links[at], nil
}

// Send starts a submission and returns at once. If it returns an error, nothing was sent and w is not called.
// The same submission may be sent several times, even at once. Those of one signer on a chain take effect in the order of
// these calls. One that a later one has passed ends with its refusal, or aborts as Overtaken.
func (c *Client) Send(s *Submission, w Watch, options ...SendOption) error {
	_, err := c.send(&request{submission: s, watch: w}, options)
	return err
}

func (c *Client) send(r *request, options []SendOption) (*request, error) {
	s := r.submission
	s.calls.Add(1)
	r, err := c.start(r, options)
	if e, ok := errors.AsType[*Error](err); ok {
		s.markTurnedAway(e)
	}
	return r, err
}

func (c *Client) start(r *request, options []SendOption) (*request, error) {
	s := r.submission
	if s.network.ID != c.network.ID {
		return nil, newError(CodeWrongNetwork, "the submission was built for another network")
	}
	if missing := s.Unsigned(); len(missing) > 0 {
		return nil, newError(CodeBadSignature, "%s has not signed", missing[0])
	}
	r.route, r.wasSent = c.routeOf(s), s.sent.Load()
	chosen, err := c.via(options)
	if err != nil {
		return nil, err
	} else if chosen != nil {
		r.home, r.placed = chosen, true
	}
	r.chains = r.chainRoom[:0]
	for _, leg := range s.body.Header.Legs {
		if r.chains = append(r.chains, leg.Chain); len(c.options.Chains) > 0 {
			if err := checkCovers(c.network, s.network.Chain(leg.Chain).Name); err != nil {
				return nil, err
			}
		}
	}
	if e := c.signAndAdmit(r); e != nil {
		return nil, e
	}
	return r, nil
}

// Submit sends a submission and waits for its verified final outcome. If ctx ends first, its fate is unknown.
func (c *Client) Submit(ctx context.Context, s *Submission, options ...SendOption) (*Outcome, error) {
	var ofSent error // the end of the last try that left this process
	for began := time.Now(); ; {
		r := &request{submission: s, blocks: true}
		outcome, err := wait(ctx, c, func(done func(*Outcome, error)) (*request, error) {
			r.watch.Final = done
			return c.send(r, options)
		})
		// What has passed it was sent during this call, and so has no order with it. It can go again from the end of the line.
		if isPassed(err) && time.Since(began) < c.options.RetryFor {
			if r.left {
				ofSent = err
			}
		} else if ofSent != nil && CodeOf(err) == CodeOutOfOrder { // which would say that it was not sent
			return nil, ofSent
		} else {
			return outcome, err
		}
	}
}

func isPassed(err error) bool {
	e, failed := errors.AsType[*Error](err)
	return failed && e.passed
}

// wait starts a request and blocks until it ends.
func wait[T any](ctx context.Context, c *Client, start func(done func(*T, error)) (*request, error)) (*T, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var value *T
	ended := make(chan error, 1)
	r, err := start(func(v *T, err error) { value = v; ended <- err })
	if err != nil {
		return nil, err
	}
	if deadline, limited := ctx.Deadline(); limited {
		r.wantedBy.Store(int64(deadline.Sub(c.dispatcher.born)))
	}
	select {
	case err = <-ended:
	case <-ctx.Done():
		c.dispatcher.cancel(r, ctx.Err())
		err = <-ended
	}
	return value, err
}
