// Package view has what all parts of a gateway know of the log and its chains.
package view

import (
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// View is written by the gateway's wiring, before any part hears of a slot. The parts only read it, and all but
// Currency during events.
type View struct {
	// Joined is set once the gateway has found the end of the log. Nothing else means anything before.
	Joined   bool
	Currency Currency
	// Header is that of the newest final slot, and Arrived is when that came.
	Header  wire.BlockHeader
	Arrived time.Time
	// OrdersFrom is the era's time before which the log orders no batch, or zero.
	OrdersFrom wire.Time
	// Final is Header with its proof. What it points to never changes.
	Final *wire.FinalHeader
	// Beat is the time between trains, and Interval is that under load. Crowded machines lengthen both.
	Beat, Interval time.Duration
	// Stretch is by how much trains are further apart than on machines with room, so that what waits for them is late and not lost.
	Stretch time.Duration
	// RoundTrip is the time to the nearest quorum of sequencers and back.
	RoundTrip time.Duration
	// Wide is set if the sequencers are far apart.
	Wide bool
	// BareQuorum is set while so many storage nodes or sequencers are out that each of the others is needed.
	BareQuorum bool
	// LinesFull is set while the lines to far storage nodes lose packets for lack of room.
	LinesFull bool
	// Nearest is the sequencer from which slots come.
	Nearest uint8
	// Overloaded is set while submissions queue in the gateway's window.
	Overloaded bool
	// Chains is indexed by wire.ChainID, and has every chain of the registry.
	Chains []Chain
}

// ReadyWithin is how old the newest slot may be, and a batch without a certificate, for the gateway to count as ready.
const ReadyWithin = 3 * time.Second

// Stale reports whether a slot's time is too far behind a clock.
func Stale(slot wire.Time, clock time.Time) bool { return clock.Sub(slot.Std()) >= ReadyWithin }

// Ready reports whether the gateway has caught up with the log, and that goes on.
func (v *View) Ready(now time.Time) bool {
	return v.Joined && now.Sub(v.Arrived) < ReadyWithin && !Stale(v.Header.Time, now)
}

// Waiting returns the refusal of new submissions before OrdersFrom, and nil from then on.
func (v *View) Waiting() *refusal.Error {
	if v.Header.Time >= v.OrdersFrom {
		return nil
	}
	from := v.OrdersFrom.Std()
	return refusal.New(refusal.Unavailable, "the network was recovered, and takes no new submission before %s, when all that it has lost has expired",
		from.UTC().Format(time.RFC3339)).After(min(from.Sub(v.Header.Time.Std())+time.Millisecond, time.Second))
}

// Chain is how well a chain keeps up.
type Chain struct {
	Lag     wire.Slot // the age of its oldest work that no admitted report covers
	Flagged bool      // by the newest header
	Stuck   bool      // it is flagged or stands still, so it gets nothing new
	Shed    float64   // the fraction of its submissions that is being refused
}
