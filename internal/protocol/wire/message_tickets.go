package wire

import (
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// A ticket is one executor's advice that the keys which a bundle's leg would hold have room for it. No rule depends on one.
const (
	// TicketWait is how long a gateway lets a bundle wait for its ticket.
	TicketWait = time.Second
	// MaxOpenTickets is how many bundles one gateway may have waiting for a ticket. Callers that have none may add as many again.
	MaxOpenTickets = 8192
)

// AskTickets asks an executor for tickets, and gives back those that will not be used, whether or not they were granted.
type AskTickets struct {
	Returned []ID // taken first
	Wanted   []TicketRequest
	// InputBytes is empty, or has for each wanted one the size of its leg's arguments and messages if it has no Trial, and otherwise zero.
	InputBytes []uint32
}

// TicketRequest describes a bundle's leg.
type TicketRequest struct {
	ID     ID
	Expiry Time
	Caller uint64 // the same for all waiting bundles of one of the gateway's callers
	Signer sig.PublicKey
	Trial  []byte // the arguments of the leg's dry run, or empty if it is too large for one
}

// Tickets answers AskTickets, in several parts. An id is first in either list, and then perhaps in Granted.
type Tickets struct{ Granted, Queued []ID }

// Code implements codec.Value.
func (a *AskTickets) Code(c *codec.Coder) {
	codec.List(c, &a.Returned, MaxList)
	codec.List(c, &a.Wanted, MaxOpenTickets)
	sized := len(a.InputBytes) > 0
	if c.Mark('s', &sized); sized {
		if codec.Uints(c, &a.InputBytes, MaxOpenTickets); len(a.InputBytes) == 0 || len(a.InputBytes) != len(a.Wanted) {
			c.Fail("the sizes are not those of the wanted tickets")
		}
	}
}

// Code implements codec.Value.
func (r *TicketRequest) Code(c *codec.Coder) {
	r.ID.Code(c)
	codec.Uint(c, &r.Expiry)
	codec.Uint(c, &r.Caller)
	c.Fixed(r.Signer[:])
	c.Bytes(&r.Trial, MaxQueryBytes)
}

// Code implements codec.Value.
func (t *Tickets) Code(c *codec.Coder) {
	codec.List(c, &t.Granted, MaxList)
	codec.List(c, &t.Queued, MaxList)
}
