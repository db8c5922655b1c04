package wire

import "harborline.example/harborline/internal/base/codec"

// LogProof says where the log shows how a bundle ended on a chain: that it committed, if it stands beside another
// chain's commit, and otherwise that it did not and no longer can. It stands in for the word of that chain's executors.
// It is only a pointer: whoever gets one reads the slices, and judges them.
type LogProof struct {
	Chain ChainID
	// Copy is a place at which the chain was given the bundle. It is zero if the proof rests on the expiry.
	Copy Place
	// Until is the slot from which to read the chain's slices backwards: the copy's deadline, or one past the expiry.
	Until Slot
}

// Beside its first place, one fetch gives up to so many of a chain's sections, of so many bytes together.
const (
	MaxMoreSections  = 127
	MoreSectionBytes = 64 << 10
)

// A FoundSlices has at most MaxFoundSlices, and takes no further one once it has FoundSlicesBytes.
const (
	MaxFoundSlices   = 64
	FoundSlicesBytes = 1 << 20
)

// AskSlices asks for a topic's slice of a final slot, and for some of the non-empty ones before it. A sequencer that
// lacks the slot stays silent.
type AskSlices struct {
	Topic ChainID
	Slot  Slot
}

// FoundSlices answers AskSlices. Each slice after the first is the one that the last names as Prev.
type FoundSlices struct{ Slices []ProvenSlice }

// Code implements codec.Value.
func (a *AskSlices) Code(c *codec.Coder) {
	codec.Uint(c, &a.Topic)
	codec.Uint(c, &a.Slot)
}

// Code implements codec.Value.
func (f *FoundSlices) Code(c *codec.Coder) { codec.List(c, &f.Slices, MaxFoundSlices) }
