package client

import (
	"context"
	"math/rand/v2"
	"slices"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// One read's queries have at most maxReadBytes and maxQueries, so that they fit a frame that is nearly full.
const maxReadBytes, maxQueries = 1 << 20, 1024

// read is what a request for a Snapshot asks, and what the answer is held to.
type read struct {
	proof.Read
	frame frame.Read // but for its tag
	done  func(*Snapshot, error)

	// The dispatcher's mutex guards these.
	sparing
	endSpares []context.CancelFunc
}

// Read asks one or several chains at one slot.
func (c *Client) Read(ctx context.Context, options ReadOptions, queries ...Query) (*Snapshot, error) {
	return wait(ctx, c, func(done func(*Snapshot, error)) (*request, error) {
		return c.startRead(options, queries, done)
	})
}

// StartRead is Read without waiting. Unless it returns an error, done is called once, like a Watch's callbacks.
func (c *Client) StartRead(options ReadOptions, queries []Query, done func(*Snapshot, error)) error {
	_, err := c.startRead(options, queries, done)
	return err
}

func (c *Client) startRead(options ReadOptions, queries []Query, done func(*Snapshot, error)) (*request, error) {
	mode, slot, err := options.mode()
	if err != nil {
		return nil, err
	}
	if len(queries) == 0 || len(queries) > maxQueries {
		return nil, newError(CodeMalformed, "a read has 1 to %d queries, not %d", maxQueries, len(queries))
	}
	r := &request{read: &read{frame: frame.Read{Mode: mode, Slot: slot}, done: done}}
	r.chains = r.chainRoom[:0]
	r.read.Read = proof.Read{Provisional: options.Provisional, AtLeast: options.AtLeast, Exactly: options.Exactly}
	if mode == frame.Final {
		r.read.SeenIn = c.network.Era()
		r.read.AtLeast, r.read.Recent = c.verifier.Newest(), true
	}
	for _, query := range queries {
		chain, err := chainNamed(c.network, query.Chain)
		if err != nil {
			return nil, err
		}
		if taken := c.network.Takebacks(chain); mode == frame.Exactly && taken.Cover(slot) {
			return nil, newError(CodeSlotTooOld, "%s has run slot %d again, so no state of it can be verified", query.Chain, slot)
		} else if mode == frame.AtLeast && r.read.AtLeast <= taken.Through() {
			r.read.AtLeast, r.read.frame.Slot = taken.Through()+1, taken.Through()+1
		}
		asked, err := query.question()
		if err != nil {
			return nil, err
		}
		r.read.Questions = append(r.read.Questions, proof.Question{Chain: chain, Digest: asked.Digest()})
		r.read.frame.Questions = append(r.read.frame.Questions, frame.Question{Chain: chain, Question: asked})
		r.size += len(query.Name) + len(asked.Args) + itemBytes
		if !slices.Contains(r.chains, chain) {
			r.chains = append(r.chains, chain)
		}
	}
	if r.size > maxReadBytes {
		return nil, newError(CodeTooLarge, "a read's queries have at most %d bytes in all", maxReadBytes)
	}
	r.route = c.dispatcher.fleet().routeFor(r.chains[0], uint16(rand.Uint32()))
	if _, e := c.dispatcher.admit(r); e != nil {
		return nil, e
	}
	return r, nil
}

func (q Query) question() (wire.Question, error) {
	args, err := marshalArgs(q.Args)
	if err == nil && !validName(q.Name) {
		err = newError(CodeMalformed, "a query's name is text of at most %d bytes", wire.MaxNameBytes)
	}
	return wire.Question{Query: q.Name, Args: slices.Clone(args)}, err
}

func (o ReadOptions) mode() (frame.Mode, Slot, error) {
	switch {
	case o.Provisional && o != ReadOptions{Provisional: true}:
		return 0, 0, newError(CodeMalformed, "a provisional read has no chosen slot, and cannot be verified")
	case o.AtLeast != 0 && o.Exactly != 0:
		return 0, 0, newError(CodeMalformed, "a read is of at least a slot or of exactly one, not both")
	case o.Provisional:
		return frame.Newest, 0, nil
	case o.AtLeast != 0:
		return frame.AtLeast, o.AtLeast, nil
	case o.Exactly != 0:
		return frame.Exactly, o.Exactly, nil
	}
	return frame.Final, 0, nil
}
