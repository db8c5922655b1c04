package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Bytes that cross between zones cost money, and a zone's storage nodes get a batch's shards anyway. So one of them, the feeder,
// gathers those, and pushes the sections to that zone's executors in the gateway's place. Like every push, all of this is only hints.

// Feed is a storage node's part in that, which comes with its Store.
type Feed struct {
	// Feeder is a position in the batch's group. Any other node only passes its shards to that one.
	Feeder uint8
	// Helpers are the positions whose shards the feeder waits for.
	Helpers    []uint8
	Deliveries []Delivery // by section
}

// Delivery says to which executors a section is pushed, by their positions.
type Delivery struct {
	Section uint16 // its index in the header
	Entries uint32
	// Prompt executors are woken, and Lazy ones are not.
	Prompt, Lazy []uint8
	// Provisional is one more than the position of the one among them that is asked for provisional results, or zero.
	Provisional uint8
	// Extra are the shards that the feeder and its helpers lack, without proofs.
	Extra []IndexedShard
}

// PassedShards gives a feeder what a helper's Store has, in the same order and without proofs. A section that came whole is left empty.
type PassedShards struct {
	Root   sig.Hash
	Shards [][]byte
}

// Unfed tells a gateway that an executor had to fetch one of its new sections from storage.
type Unfed struct{}

// codeZone holds a peer's zone to the rule for the setting, since others show it.
func codeZone(c *codec.Coder, zone *string) {
	if c.String(zone, MaxNameBytes); c.Decoding() && *zone != "" && !ValidZone(*zone) {
		c.Fail("%q is not a zone's name", *zone)
	}
}

// Code implements codec.Value.
func (f *Feed) Code(c *codec.Coder) {
	codec.Uint(c, &f.Feeder)
	codec.Uints(c, &f.Helpers, MaxMembers)
	codec.List(c, &f.Deliveries, MaxChains)
}

// Code implements codec.Value.
func (d *Delivery) Code(c *codec.Coder) {
	codec.Uint(c, &d.Section)
	codec.Uint(c, &d.Entries)
	codec.Uints(c, &d.Prompt, MaxMembers)
	codec.Uints(c, &d.Lazy, MaxMembers)
	codec.Uint(c, &d.Provisional)
	codec.List(c, &d.Extra, MaxMembers)
}

// Code implements codec.Value.
func (p *PassedShards) Code(c *codec.Coder) {
	c.Borrow()
	p.Root.Code(c)
	codec.Each(c, &p.Shards, 2*MaxChains, func(c *codec.Coder, shard *[]byte) { c.Bytes(shard, MaxBatchBytes) })
}

// Code implements codec.Value.
func (*Unfed) Code(*codec.Coder) {}
