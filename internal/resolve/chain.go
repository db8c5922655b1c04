package resolve

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Chain is all of a chain but its final state. It is not safe for concurrent use.
type Chain struct{}

// New returns a chain at slot 0.
func New(Config) *Chain { panic("pending") }

// Genesis builds a chain's first state.
func Genesis(application *app.Application, chain wire.ChainID, data []byte) ([]Write, error) {
	panic("pending")
}

// Step runs one slot on the final state as the last Step left it. It must be called for each slot with a non-empty
// slice and each that NextTimer names, in order. After an error the chain is of no further use.
func (c *Chain) Step(final State, in Input) (*Output, error) { panic("pending") }

// NextTimer is the next slot that must be stepped even if its slice is empty, or 0 if there is none.
func (c *Chain) NextTimer() wire.Slot { panic("pending") }

// Digest is the last Output.Digest, or that of a new or restored chain.
func (c *Chain) Digest() sig.Hash { panic("pending") }

// Time is that of the latest non-empty slice.
func (c *Chain) Time() wire.Time { panic("pending") }

// Open returns the place of an id that has one but no outcome yet.
func (c *Chain) Open(id wire.ID) (wire.Place, bool) { panic("pending") }

// Remembers reports whether an id that has not expired is used up.
func (c *Chain) Remembers(id wire.ID, expiry wire.Time) bool { panic("pending") }

// Unconfirmed lists the chain's reports that the log may still admit, oldest first. They must not be changed.
func (c *Chain) Unconfirmed() []*wire.Report { panic("pending") }

// Stats returns the gauges and counts.
func (c *Chain) Stats() Stats { panic("pending") }

// Provisional is final state as it would be if all that has run were to commit. It is valid until the next Step.
func (c *Chain) Provisional(final State) State { panic("pending") }

// Query answers a question from a final or provisional state, whose chain's time is now. It touches no Chain.
func Query(cfg Config, state State, now wire.Time, q wire.Question) ([]byte, wire.Reason) {
	panic("pending")
}

// Snapshot encodes the chain, but for its remembered ids. Its cost follows the unresolved work.
func (c *Chain) Snapshot() []byte { panic("pending") }

// IDs returns all remembered ids without copying them. Later steps do not change the chunks.
func (c *Chain) IDs() []IDChunk { panic("pending") }

// Restore rebuilds the chain as it was after a slot. Its Digest is computed from the content alone, so a snapshot
// from a peer can be checked against a signed root, and must be before the chain is stepped.
func Restore(cfg Config, slot wire.Slot, snapshot []byte, ids []IDChunk) (*Chain, error) {
	panic("pending")
}
