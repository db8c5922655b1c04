package wire

import (
	"math"

	"harborline.example/harborline/internal/base/codec"
)

// FollowWindow is how many slices past Follow.After a sequencer sends before it waits for the next Follow.
const FollowWindow = 256

// Follow starts or renews the sender's one subscription. The sequencer sends, in order, a ProvenSlice for each
// slot in which the topic's slice is not empty. A subscription may lapse after five seconds without a Follow.
type Follow struct {
	Topic ChainID
	After Slot // the sender has everything up to this slot
	// Restart says that what was sent past After has been lost.
	Restart bool
	// Wake, if past After, asks to hear of some slot at or past it even if the slice is empty: the newest one,
	// as soon as there is one.
	Wake Slot
	// EverySlot asks to hear of each new slot, as if Wake were always the next.
	EverySlot bool
	// Lazy asks for slices that do not wake the sender.
	Lazy bool
	// Ahead asks also for a ProposedSlice of each block in which a bundle waits for the chain.
	Ahead bool
	// Changes is how many amendments of the registry the sender has. Further ones come with the first slice that
	// needs them, which is sent even if it is empty.
	Changes uint32
}

// ProposedSlice is the slice of a block that may yet be dropped. It has no Finality.
type ProposedSlice struct {
	ProvenSlice
	Next    uint8 // the sequencer that leads after the block
	Awaited bool  // that leader waits for the chain's report, or for a Ran
	Answer  bool  // there is time to spare for signing the outcomes ahead
}

// Unfollow ends the sender's subscription. A sequencer sends it when it starts, to end any from before.
type Unfollow struct{}

// Hurry says that the sender waits for a slot by its number, as for a deadline, and that slots come at the idle pace.
// From a sequencer to an executor, it says that the log waits for the chain's report.
type Hurry struct{}

// Clock is what a leader's clock reads as it proposes. Gateways seal together by the leaders' clocks, whatever their own say.
type Clock struct{ Time Time }

// AskSlice asks for one slice of a final slot, or of the newest if Slot is zero. A sequencer that lacks the slot
// stays silent, but see SlotLost.
type AskSlice struct {
	Topic ChainID
	Slot  Slot
	// Changes is as in Follow. Only the newest slot comes with amendments.
	Changes uint32
}

// NoAmendments in place of a number of changes asks for none.
const NoAmendments = math.MaxUint32

// FoundSlice answers AskSlice.
type FoundSlice struct{ ProvenSlice }

// SlotLost answers a gateway's AskSlice or AskSlices for a slot that the sequencer's operator has given up.
type SlotLost struct {
	Topic ChainID
	Slot  Slot
}

// Code implements codec.Value.
func (l *SlotLost) Code(c *codec.Coder) {
	codec.Uint(c, &l.Topic)
	codec.Uint(c, &l.Slot)
}

// AskTip asks how far finality may have come. A sequencer that is not yet voting stays silent.
type AskTip struct{ Request uint64 }

// Tip answers AskTip with the highest view that the sequencer voted to finalize or knows to be final.
type Tip struct {
	Request uint64
	View    View
}

// Code implements codec.Value.
func (f *Follow) Code(c *codec.Coder) {
	codec.Uint(c, &f.Topic)
	codec.Uint(c, &f.After)
	c.Bool(&f.Restart)
	codec.Uint(c, &f.Wake)
	c.Bool(&f.EverySlot)
	c.Bool(&f.Lazy)
	c.Bool(&f.Ahead)
	codec.Uint(c, &f.Changes)
}

// Code implements codec.Value.
func (*Unfollow) Code(*codec.Coder) {}

// Code implements codec.Value.
func (*Hurry) Code(*codec.Coder) {}

// Code implements codec.Value.
func (k *Clock) Code(c *codec.Coder) { codec.Uint(c, &k.Time) }

// Code implements codec.Value.
func (a *AskSlice) Code(c *codec.Coder) {
	codec.Uint(c, &a.Topic)
	codec.Uint(c, &a.Slot)
	codec.Uint(c, &a.Changes)
}

// Code implements codec.Value.
func (a *AskTip) Code(c *codec.Coder) { codec.Uint(c, &a.Request) }

// Code implements codec.Value.
func (t *Tip) Code(c *codec.Coder) {
	codec.Uint(c, &t.Request)
	codec.Uint(c, &t.View)
}

// Code implements codec.Value.
func (p *ProposedSlice) Code(c *codec.Coder) {
	p.ProvenSlice.Code(c)
	codec.Uint(c, &p.Next)
	c.Bool(&p.Awaited)
	c.Bool(&p.Answer)
}
