package wire

import (
	"harborline.example/harborline/internal/base/codec"
)

// Only speed depends on the messages and fields in this file. None is signed, and any may be false.

// Announcement says that a gateway is storing a batch. A leader may propose the batch on that hint.
type Announcement struct {
	BatchHeader
	Legs Legs
}

// Train is what a leader expects to follow its block.
type Train struct {
	// Legs has the verdicts that the next block waits for.
	Legs
	// Ahead lists in order the chains that are asked to run the block at once. The others report when it is final.
	Ahead []ChainID
	// More says that the next block follows at once, so that one vote can stand for both.
	More bool
}

// Ran answers a slot that has given no report, though it was Awaited as a ProposedSlice, or is final and has a bundle's leg.
type Ran struct {
	Slot     Slot
	Reported Slot // of the sender's newest report
}

// Unproven tells the other sequencers that a vote has had to wait too long for the proof of a hint.
type Unproven struct{ Hinter }

// Hinter is the chain whose report was proposed on its first signature, or else the gateway whose batch was proposed before its certificate.
type Hinter struct {
	Chain   ChainID
	Gateway uint8
}

// Omitted passes on to a leader the certificate of a batch that has waited long. Its signatures show that it is true.
type Omitted struct{ Certificate }

// Leaving tells the other sequencers that the sender is about to stop, so that no block gives it the lead.
type Leaving struct{}

// Code implements codec.Value.
func (*Leaving) Code(*codec.Coder) {}

// Pace tells a follower of a change in how trains run. Until it comes, the zero value holds.
type Pace struct {
	BeatMicros uint32    // the time between trains, or zero for the SlotInterval
	LagMicros  uint32    // by how much trains under load have lately been further apart than that
	Thrifty    bool      // leaders take no batch on a hint
	Skipped    MemberSet // the sequencers whose turns to lead are passed over
}

// Code implements codec.Value.
func (a *Announcement) Code(c *codec.Coder) {
	a.BatchHeader.Code(c)
	a.Legs.Code(c)
}

// Code implements codec.Value.
func (t *Train) Code(c *codec.Coder) {
	t.Legs.Code(c)
	codec.Uints(c, &t.Ahead, MaxChains)
	c.Bool(&t.More)
}

// Code implements codec.Value.
func (r *Ran) Code(c *codec.Coder) {
	codec.Uint(c, &r.Slot)
	codec.Uint(c, &r.Reported)
}

// Code implements codec.Value.
func (h *Hinter) Code(c *codec.Coder) {
	codec.Uint(c, &h.Chain)
	if codec.Uint(c, &h.Gateway); h.Chain != 0 && h.Gateway != 0 {
		c.Fail("a hint is of a chain or of a gateway")
	}
}

// Code implements codec.Value.
func (p *Pace) Code(c *codec.Coder) {
	codec.Uint(c, &p.BeatMicros)
	codec.Uint(c, &p.LagMicros)
	c.Bool(&p.Thrifty)
	p.Skipped.Code(c)
}
