package view

import (
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/refusal"
)

// ErrBehind names no chain, so a client takes it for this gateway's fault and turns to another.
var ErrBehind = refusal.New(refusal.Unavailable, "the gateway has not caught up with the log").After(200 * time.Millisecond)

// Currency says whether the gateway's registry and time are about the log's newest. It is safe for concurrent use.
type Currency struct{ until atomic.Int64 }

// Set has the gateway count as current until a time, or not at all if that is zero.
func (c *Currency) Set(until time.Time) { c.until.Store(until.UnixMicro()) }

// At must be asked before whatever it is to vouch for is looked at.
func (c *Currency) At(now time.Time) Current { return now.UnixMicro() < c.until.Load() }

// Current is a Currency at one moment.
type Current bool

// Vouch returns a refusal if the gateway can stand by it. One that is behind cannot know that a chain is missing or
// suspended, or what time it is, and cannot tell a silent chain from its own deafness.
func (c Current) Vouch(no *refusal.Error) *refusal.Error {
	if c || no == nil {
		return no
	}
	switch no.Code {
	case refusal.UnknownChain, refusal.ExpiryTooFar, refusal.ChainSuspended:
		return ErrBehind
	case refusal.Unavailable, refusal.ChainLagging:
		if no.Chain != "" {
			return ErrBehind
		}
	default:
	}
	return no
}
