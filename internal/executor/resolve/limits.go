package resolve

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

// Limit names one bound on unresolved work.
type Limit uint8

// The limits. Reaching one refuses the call with wire.Busy, except where it says otherwise.
const (
	OpenLegs           Limit = iota // on the chain
	LegsPerCounterpart              // open legs that wait for one other chain's verdict
	OverdueLegs                     // those among them that have waited for half of ReportAge
	RefusedLegs                     // waiting for their no to reach the log; further ones abort here at once
	WaitingCalls                    // on the chain
	CallsPerSender                  // waiting
	CallsPerKey                     // waiting
	LegsPerKey                      // waiting to hold one key; see queueFactor
	LegsPerGroup                    // that hold a key together though they conflict; further ones wait
	TrialFuel                       // that all trials of groups burn in one slot; further legs wait
	ProvisionalCalls                // deciding legs not yet confirmed, and the transactions that depend on them
	BacklogBytes                    // arguments and effects of all unresolved work
	VerdictsPerReport               // further legs run in the next slot
	HeavyCalls                      // the fuel of all of a call's runs, past which it is refused while heavy calls are ahead of their pace
	OutcomeBytes                    // the output of large transactions that are final at once in a slot; further ones run in the next
	LargeCallBytes                  // the arguments and output of large calls that are unresolved
	IDBytes                         // of remembered ids and marks, besides half the limit on state; further entries are skipped (ids.go)
	LimitCount
)

var limitNames = [LimitCount]string{
	"open_legs", "legs_per_counterpart", "overdue_legs", "refused_legs", "waiting_calls", "calls_per_sender",
	"calls_per_key", "legs_per_key", "legs_per_group", "trial_fuel", "provisional_calls", "backlog_bytes",
	"verdicts_per_report", "heavy_calls", "outcome_bytes", "large_call_bytes", "id_bytes",
}

func (l Limit) String() string { return limitNames[l] }

// Limits gives each Limit a positive value. They change outcomes, so all replicas of a chain must have the same.
type Limits [LimitCount]int

// DefaultLimits are sized for a chain with 100,000 calls and 16,000 legs a second, resolved within 250 ms.
func DefaultLimits() Limits {
	return Limits{
		OpenLegs:           16384, // four times the 4,000 of that load
		LegsPerCounterpart: 8192,
		OverdueLegs:        256, // a healthy counterpart has none, so a silent one is noticed at any load
		RefusedLegs:        16384,
		WaitingCalls:       32768,
		CallsPerSender:     2048, // a sender with 5,000 calls a second can wait 400 ms
		CallsPerKey:        8192,
		LegsPerKey:         24,              // two groups, so a leg that waits is served within three rounds
		LegsPerGroup:       12,              // a trial of n legs takes n * 2^(n-1) steps: 24,576
		TrialFuel:          4 * app.MaxFuel, // some 2,000 runs of a trade, in about 10 ms
		ProvisionalCalls:   65536,           // 650 ms without a report
		BacklogBytes:       256 << 20,
		VerdictsPerReport:  wire.MaxVerdicts,
		HeavyCalls:         app.MaxFuel / 16, // some 1,000 small accesses, or 40 tries of a transfer
		// An executor holds a slot's outcomes and writes about seven times over, and has 1 GiB beside its state.
		OutcomeBytes:   16 << 20,
		LargeCallBytes: 48 << 20,
		IDBytes:        256 << 20,
	}
}

func (c *Chain) reached(limit Limit, used int) bool { return used >= c.cfg.Limits[limit] }

// busy counts a refusal, and words it.
func (c *Chain) busy(limit Limit) wire.Reason {
	c.counts.Refusals[limit]++
	return wire.Reason{Cause: wire.Busy, Detail: "the chain is at its limit of " + limit.String()}
}

// admissionRefusal says why a new leg may not stay, or is zero.
func (c *Chain) admissionRefusal(it *item) wire.Reason {
	switch {
	case c.reached(OpenLegs, c.legs.count-c.refusedLegs):
		return c.busy(OpenLegs)
	case c.reached(BacklogBytes, c.backlogBytes):
		return c.busy(BacklogBytes)
	case c.tooLarge(it, 0):
		return c.busy(LargeCallBytes)
	}
	grace := c.cfg.Params.ReportAge / 2
	for _, chain := range it.chains {
		switch legs := c.counterpart(chain); {
		case c.reached(LegsPerCounterpart, legs.count):
			return c.busy(LegsPerCounterpart)
		case c.slot >= grace && c.reached(OverdueLegs, legs.countUpTo(c.slot-grace)):
			return c.busy(OverdueLegs)
		}
	}
	return wire.Reason{}
}
