// Package gateway takes submissions from clients to their outcomes, and serves reads.
//
// Check and Overloaded may be called from any goroutine. Every other method is an event, and answers through a
// callback, which may run before the method returns, must not block, and must not call the gateway.
package gateway

import (
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// Gateway is a node.Core.
type Gateway struct{}

var errStarting = refusal.New(refusal.Unavailable, "the gateway is starting").After(time.Second)

// New starts a gateway.
func New(node.Config) (*Gateway, error) { return &Gateway{}, nil }

// Receive implements node.Core.
func (g *Gateway) Receive(wire.NodeID, wire.Message) {}

// Ready implements node.Core.
func (g *Gateway) Ready() bool { return false }

// Close implements node.Core.
func (g *Gateway) Close() error { return nil }

// Checked is a submission that has been through Check.
type Checked struct {
	ID      wire.ID        // zero if the submission did not decode
	Refusal *refusal.Error // nil if it may go to Submit
}

// Overloaded returns a refusal if Check would now refuse every submission, so that a server need not even queue one.
func (g *Gateway) Overloaded() *refusal.Error { return errStarting }

// Check judges encoded submissions, each by itself, and keeps their bytes. Load is shed here, before signatures are
// paid for. Arrived is when the oldest of them reached the server. It is cheapest with 64 or more at once.
func (g *Gateway) Check(arrived time.Time, raw [][]byte) []Checked { return make([]Checked, len(raw)) }

// Submit sends a checked submission on its way, and tells watch of each stage until the last. One that Check refused
// gets that refusal.
func (g *Gateway) Submit(c *Checked, watch func(Update)) Cancel {
	watch(Update{ID: c.ID, Stage: Refused, Refusal: errStarting})
	return func() {}
}

// Lookup asks a chain about an id. It does not wait for an outcome. An id that the chain has not seen is NotFound.
func (g *Gateway) Lookup(id wire.ID, chain wire.ChainID, done func(*LookupReply, *refusal.Error)) Cancel {
	done(nil, errStarting)
	return func() {}
}

// Read answers questions.
func (g *Gateway) Read(req ReadRequest, done func(*ReadReply, *refusal.Error)) Cancel {
	done(nil, errStarting)
	return func() {}
}

// Fetch rebuilds the batch at a place from storage alone: the sections of these chains, or all if there are none.
func (g *Gateway) Fetch(place wire.Place, chains []wire.ChainID, done func(*FetchReply, *refusal.Error)) Cancel {
	done(nil, errStarting)
	return func() {}
}

// Roots asks each of a chain's executors for up to limit roots from a slot on. A silent one's entry is nil.
func (g *Gateway) Roots(chain wire.ChainID, from wire.Slot, limit uint32, done func([]*wire.Roots, *refusal.Error)) Cancel {
	done(nil, errStarting)
	return func() {}
}

// Status answers at once if every node was heard lately, and otherwise after probing them, within half a second.
func (g *Gateway) Status(done func(*Status)) Cancel {
	done(&Status{})
	return func() {}
}
