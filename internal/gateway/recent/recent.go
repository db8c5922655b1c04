// Package recent keeps the last slots and submissions that a gateway saw, for the explorer to show.
package recent

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/protocol/wire"
)

// How much of the recent past a gateway keeps for people to look at. The oldest is overwritten.
const (
	pulseSlots    = 120
	pulseSeconds  = 60
	pulseFinished = 4096
	// KeptAborts of bundles outlast those, and as many of transactions, so that neither kind crowds out the other.
	KeptAborts = 100
)

// Pulse is the recent past as this gateway saw it, oldest first.
type Pulse struct {
	Slots   []SlotPulse
	Seconds []Second // without gaps, up to the present one
}

// SlotPulse sums up a slot.
type SlotPulse struct {
	Slot             wire.Slot
	Time             wire.Time
	Batches, Reports int
	Bytes            uint64
}

// Second sums up one second of the gateway's clock.
type Second struct {
	Unix  int64
	Slots int
	Bytes uint64 // ordered in the whole network
	// Transactions and Bundles are the times to final of this gateway's submissions.
	Transactions, Bundles Latencies
}

// Finished is a submission that this gateway followed to its outcome.
type Finished struct {
	ID     wire.ID
	Slot   wire.Slot
	Cause  wire.Cause
	Timing update.Timing
	Old    bool // it is kept only since it has aborted

	legs   int
	chains [wire.MaxLegs]wire.ChainID
}

// Chains lists the legs' chains.
func (f *Finished) Chains() []wire.ChainID { return f.chains[:f.legs] }

// Latencies is a histogram with eight buckets to each doubling, from 64 µs to two minutes.
type Latencies [152]uint32

const latencyUnit = 64 * time.Microsecond

func (h *Latencies) observe(d time.Duration) {
	units := uint64(max(d/latencyUnit, 0))
	shift := max(bits.Len64(units)-4, 0)
	h[min(8*shift+int(units>>shift), len(h)-1)]++
}

// Add takes in another histogram.
func (h *Latencies) Add(other *Latencies) {
	for i, count := range other {
		h[i] += count
	}
}

// Quantile returns the middle of the bucket below which this share of the samples lies, or zero if there are none.
func (h *Latencies) Quantile(share float64) time.Duration {
	var total, seen float64
	for _, count := range h {
		total += float64(count)
	}
	for i, count := range h {
		if seen += float64(count); count > 0 && seen >= share*total {
			shift := max(i/8-1, 0)
			return time.Duration(2*(i-8*shift)+1) << shift * latencyUnit / 2
		}
	}
	return 0
}

// ring keeps the last so many values.
type ring[T any] struct {
	values []T
	added  int
}

func newRing[T any](size int) ring[T] { return ring[T]{values: make([]T, size)} }

// next returns the place of a new value, which still holds an old one.
func (r *ring[T]) next() *T {
	r.added++
	return &r.values[(r.added-1)%len(r.values)]
}

// backward goes from the newest to the oldest.
func (r *ring[T]) backward() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for i := r.added - 1; i >= max(r.added-len(r.values), 0); i-- {
			if !yield(&r.values[i%len(r.values)]) {
				return
			}
		}
	}
}

// Log costs a few stores for each slot and submission, and holds no pointer for the collector to follow.
type Log struct {
	now      func() time.Time
	slots    ring[SlotPulse]
	finished ring[Finished]
	// These have the aborts that finished has lost.
	oldBundles, oldTransactions ring[Finished]
	seconds                     [pulseSeconds]Second // by Unix, modulo their number
}

// New returns an empty log.
func New(now func() time.Time) *Log {
	return &Log{
		now: now, slots: newRing[SlotPulse](pulseSlots), finished: newRing[Finished](pulseFinished),
		oldBundles: newRing[Finished](KeptAborts), oldTransactions: newRing[Finished](KeptAborts),
	}
}

func (p *Log) second(now time.Time) *Second {
	s := &p.seconds[uint64(now.Unix())%pulseSeconds]
	if s.Unix != now.Unix() {
		*s = Second{Unix: now.Unix()}
	}
	return s
}

// Ordered takes a slot's overview.
func (p *Log) Ordered(overview *wire.ProvenSlice, now time.Time) {
	slice, slot, second := &overview.Slice, p.slots.next(), p.second(now)
	*slot = SlotPulse{
		Slot: overview.Header.Slot, Time: overview.Header.Time, Batches: len(slice.Batches),
		Reports: len(slice.Reports),
	}
	for _, bytes := range wire.TotalsOf(overview).Batches {
		slot.Bytes += bytes
	}
	second.Slots++
	second.Bytes += slot.Bytes
}

// Finished takes a submission that has its outcome.
func (p *Log) Finished(id wire.ID, slot wire.Slot, cause wire.Cause, timing update.Timing, chains []wire.ChainID, now time.Time) {
	done := p.finished.next()
	switch done.Old = true; {
	case done.legs == 0 || done.Cause == wire.Committed:
	case done.legs > 1:
		*p.oldBundles.next() = *done
	default:
		*p.oldTransactions.next() = *done
	}
	*done = Finished{ID: id, Slot: slot, Cause: cause, Timing: timing, legs: len(chains)}
	copy(done.chains[:], chains)
	if second := p.second(now); len(chains) > 1 {
		second.Bundles.observe(timing.Final)
	} else {
		second.Transactions.observe(timing.Final)
	}
}

// Pulse returns a copy of the recent past.
func (p *Log) Pulse() *Pulse {
	pulse := &Pulse{Seconds: make([]Second, pulseSeconds)}
	for slot := range p.slots.backward() {
		pulse.Slots = append(pulse.Slots, *slot)
	}
	slices.Reverse(pulse.Slots)
	for i := range pulse.Seconds {
		pulse.Seconds[i] = *p.second(p.now().Add(time.Duration(i+1-pulseSeconds) * time.Second))
	}
	return pulse
}

// Recent returns up to limit of the last finished submissions that match. Those of each kind come newest first.
func (p *Log) Recent(limit int, matches func(*Finished) bool) (found []Finished) {
	for _, kept := range []*ring[Finished]{&p.finished, &p.oldBundles, &p.oldTransactions} {
		for f := range kept.backward() {
			if len(found) == limit {
				return found
			}
			if matches(f) {
				found = append(found, *f)
			}
		}
	}
	return found
}
