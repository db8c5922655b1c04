package wire

import "time"

// A slot's time never goes back, since proofs of expiry and each submission's single effect rest on it. This file has what
// sequencers, gateways and clients must agree on when clocks do not behave.

// Slewed is how far the log's time advances in d while it is ahead of the sequencers' clocks. So it loses an hour in
// eight, and is never behind them.
func Slewed(d time.Duration) time.Duration { return d - d/8 }

// StepDoubt is how long a step of the sequencers' clocks must last before slots follow it. A larger step is doubted for
// longer, since the log would take longer to lose it again.
func StepDoubt(step time.Duration) time.Duration {
	return min(step.Abs(), max(5*time.Second, step.Abs()/100), time.Minute)
}
