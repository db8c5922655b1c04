package admission

import "time"

// Windows count cost: one for each leg, and one more for each costBytes of its entry.
const (
	// costBytes take the network about as much work as the rest of a small submission does.
	costBytes = 2 << 10
	// MaxUnsaved bounds the gateway's window with all that callers get past it: 128 MiB of entries at most.
	MaxUnsaved = 64_000
)

// windowParams is what differs between the gateway's window and a chain's.
type windowParams struct {
	// An open window has room for openWait of its rate, but at least leastOpen, since the rate says nothing of a burst
	// that has just begun. All of leastOpen reaches the chains at once when a flood begins.
	leastOpen, mostOpen int
	// least is the narrowest that it gets.
	least int
	// lateBy is the delay, past the network's own, from which it narrows. A burst that waits less is absorbed.
	lateBy time.Duration
}

var (
	// Much of the network's cost is for each slot, so a narrower window would lose throughput and gain no speed.
	gatewayWindow = windowParams{leastOpen: 24_000, mostOpen: 48_000, least: 2048, lateBy: 600 * time.Millisecond}
	// A chain has to be narrowed before its lag gets it flagged, at 1.3 s with the default parameters.
	chainWindow = windowParams{leastOpen: 12_000, mostOpen: 64_000, least: 8, lateBy: 400 * time.Millisecond}
)

const (
	openWait = time.Second
	// queueTarget is the delay, past the network's own, that a narrowed window lets build up. Less would leave machines
	// idle, or make batches so small that each submission costs more.
	queueTarget = 250 * time.Millisecond
	// A rate is measured over sampleSpan. All work of one such span must be late, so a hiccup narrows nothing.
	sampleSpan = 200 * time.Millisecond
	// leastQueue is the growth of the delay that shows a queue.
	leastQueue = 50 * time.Millisecond
	// calmAfter is how long a narrowed window must refuse nothing before it widens, whatever the delay.
	calmAfter = time.Second
	// doublesIn is how fast a narrowed window widens while it has no queue.
	doublesIn = 500 * time.Millisecond
	// slackRoots, times the root of a narrowed window, is added to it. That has room for random arrivals, and gives a
	// gateway with little of a chain more than its part, so that all gateways drift to equal parts.
	slackRoots = 4
	// memberFactor is how many times its caller's free room one sender or chain may hold. Alone it gets 8/9.
	memberFactor = 8
	// A caller with the gateway's limit divided by gatedDivisor is refused without waiting for a turn.
	gatedDivisor = 32

	// stalledAfter is how long work may wait with nothing being saved before more is pointless.
	stalledAfter = time.Second
	// A chain may stand still for harmlessPause and not be stopped. Its report then takes reportSlots.
	harmlessPause = 200 * time.Millisecond
	reportSlots   = 4
	// retryAfter is the advice in refusals.
	retryAfter = 200 * time.Millisecond
)
