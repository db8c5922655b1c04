package admission

import "time"

// Windows and queues count cost: the weight of a leg's signature, and one more for each costBytes of its entry.
const (
	// costBytes take the network about as much work as the rest of a small submission does.
	costBytes = 2 << 10
	// MaxUnsaved bounds the gateway's window with all that callers get past it: 128 MiB of entries at most.
	MaxUnsaved = 64_000
	// maxQueued bounds all queues together.
	maxQueued = 2 * MaxUnsaved
)

// windowParams is what differs between the gateway's window and a chain's.
type windowParams struct {
	// The limit is at least first until the stage is saturated, and from then on at least least.
	first, least int
	// A delay tells of a queue only if so much was in front of the work.
	telling int
	// lump may be in the window or wait for it while nothing is known of the stage's capacity.
	lump int
	// paced spreads a saturated stage's work evenly over the slots.
	paced bool
}

var (
	// Much of the network's cost is for each slot, so a narrower window would lose throughput and gain no speed.
	gatewayWindow = windowParams{first: 12_000, least: 2560, telling: 1280, lump: 24_000}
	// What is in the log runs in order, in front of all the chain's other callers. So an unknown chain gets little.
	chainWindow = windowParams{first: 256, least: 8, lump: 12_000, paced: true}
)

// Windows.
const (
	mostLimit = 48_000
	// A chain's first limit counts once more for each firstTrip of the network's round trip, since so much more is
	// merely on its way.
	firstTrip = 25 * time.Millisecond
	// A window goes by the last keptSpans of spanLasts in which work has left it. The stage is saturated if all the work of
	// the last one took leastQueue longer than the stage's own delay.
	spanLasts, keptSpans = 100 * time.Millisecond, 4
	leastQueue           = 50 * time.Millisecond
	// mostInStage is the longest queue that a window lets build up in its stage. Any more waits in the gateway.
	mostInStage = 400 * time.Millisecond
	// mostInNetwork is how much of a slow network's delay, beyond the usual and two slots, a chain's window makes up for.
	mostInNetwork = 400 * time.Millisecond
	// slackRoots, times the root of a limit, is added to it. That has room for random arrivals, and gives a gateway with
	// little of a chain more than its part, so that all gateways drift to equal parts.
	slackRoots = 3
)

// Patience is the longest wait, in the gateway and in a saturated stage together, for which work is taken.
const (
	// It starts at firstPatience, and grows by a patienceDivisor'th of the time that passes. So a load of up to one and a
	// half times the capacity is taken for over four seconds, while a flood is refused before anything has waited a second.
	firstPatience, mostPatience, patienceDivisor = 700 * time.Millisecond, 3 * time.Second, 3
	// For calmAfter from a refusal it is leastPatience, of which leastWaiting is spent in the gateway. Less would leave
	// machines idle, or make batches so small that each submission costs more.
	leastPatience, leastWaiting = 300 * time.Millisecond, 60 * time.Millisecond
	calmAfter                   = time.Second
)

const (
	// A sender's turn in a queue lasts for a turnDivisor'th of the chain's limit.
	turnDivisor = 8
	// A sender with a senderDivisor'th of its caller's queue is told that it is the cause of its refusal.
	senderDivisor = 8
	// lateTurn is how long a heavy caller's submission may have waited for the gateway's first look.
	lateTurn = time.Second
	// stalledAfter is how long work may wait with nothing being saved before more is pointless.
	stalledAfter = time.Second
	// A chain may stand still for harmlessPause and not be stopped. Its report then takes reportSlots.
	harmlessPause = 200 * time.Millisecond
	reportSlots   = 4
	// retryAfter is the advice in refusals.
	retryAfter = 200 * time.Millisecond
)
