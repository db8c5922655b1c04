package admission

import (
	"math"
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// A leg on an EVM chain may use its gas and then fail, and an abort pays nothing. Keys are free, so failures are limited by caller.
const (
	failuresPerSecond = 50
	// FailureBurst is the debt past which a caller has to wait.
	FailureBurst = 10 * time.Second
	// A submission counts as a failure for each gasPerFailure that its legs may use, and as one at least.
	gasPerFailure = 500_000
	// So many commits, which pay, make up for one failure. A busy caller's usual share of failures therefore never adds up.
	commitsPerFailure = 4
)

// ErrFailures refuses a caller's EVM legs.
var ErrFailures = refusal.New(refusal.OverQuota, "too many of the caller's legs on EVM chains have failed").After(time.Second)

// Failures is one caller's debt of submissions that have failed unpaid.
type Failures struct{ debt ledger.Bucket }

// Note takes a submission's end and its unpaid gas, for a caller who may have so many failures a second.
func (f *Failures) Note(cause wire.Cause, gas, perSecond uint64, now time.Time) {
	switch cause {
	case wire.Failed:
		f.debt = f.debt.Charge(wire.TimeOf(now), max(gas, gasPerFailure), perSecond*gasPerFailure)
	case wire.Committed:
		f.debt -= min(f.debt, ledger.Bucket(uint64(time.Second)/perSecond/commitsPerFailure))
	}
}

// TooMany reports whether the caller has to wait.
func (f *Failures) TooMany(now time.Time) bool { return f.Debt(now) > FailureBurst }

// Debt is how long the caller's failures take to be forgotten.
func (f *Failures) Debt(now time.Time) time.Duration { return f.debt.Debt(wire.TimeOf(now)) }

// DebtOf is what one failure would add.
func DebtOf(gas, perSecond uint64) time.Duration {
	return ledger.Bucket(0).Charge(0, max(gas, gasPerFailure), perSecond*gasPerFailure).Debt(0)
}

// Unpaid gives the claim its leg's wire.Network.UnpaidGas.
func (c Claim) Unpaid(gas uint64) Claim {
	c.unpaid = uint32(min(gas, math.MaxUint32))
	return c
}

// Ended takes the cause of an ordered submission's outcome. One that its caller has not waited for counts as having failed.
func (c *Control) Ended(claims []Claim, cause wire.Cause, now time.Time) {
	var gas uint64
	var last Claim
	for _, claim := range claims {
		if claim.unpaid > 0 {
			gas, last = gas+uint64(claim.unpaid), claim
		}
	}
	if gas > 0 {
		c.flowOf(last).account.failures.Note(cause, gas, failuresPerSecond, now)
	}
}
