package view

import (
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrBehind names no chain, so a client takes it for this gateway's fault and turns to another.
var ErrBehind = refusal.New(refusal.Unavailable, "the gateway has not caught up with the log").After(200 * time.Millisecond)

// ErrTakenBack ends a watch that began before its chain's last takeback.
var ErrTakenBack = refusal.New(refusal.Unavailable, "the chain has taken some results back; watch again from your last cursor").
	After(time.Millisecond)

// Currency says whether the gateway's registry and time are about the log's newest. It is safe for concurrent use.
type Currency struct{ until atomic.Int64 }

// Set has the gateway count as current until a time, or not at all if that is zero.
func (c *Currency) Set(until time.Time) { c.until.Store(until.UnixMicro()) }

// At must be asked before whatever it is to vouch for is looked at.
func (c *Currency) At(now time.Time) Current { return now.UnixMicro() < c.until.Load() }

// Current is a Currency at one moment.
type Current bool

// Vouch returns a refusal unless the gateway is known to be behind. It then cannot know that a chain is missing or
// suspended, or what time it is, and cannot tell a silent chain from its own deafness.
func (c Current) Vouch(no *refusal.Error) *refusal.Error {
	if c || no == nil {
		return no
	}
	if RestsOnTheLog(no) || (no.Chain != "" && (no.Code == refusal.Unavailable || no.Code == refusal.ChainLagging)) {
		return ErrBehind
	}
	return no
}

// RestsOnTheLog reports whether a refusal is final, and yet a slot that the gateway lacks could undo it. A gateway counts
// as current for seconds after it is cut off, so such a refusal needs the proof of a barrier.
func RestsOnTheLog(no *refusal.Error) bool {
	return no != nil && (no.Code == refusal.UnknownChain || no.Code == refusal.ExpiryTooFar || no.Code == refusal.ChainSuspended ||
		no.Code == refusal.OtherLog || no.Code == refusal.NoPass)
}

// SameRegistry returns a test of whether the registry is still as it is now.
func SameRegistry(n *wire.Network) func() bool {
	changes := n.Registry().Changes
	return func() bool { return n.Registry().Changes == changes }
}
