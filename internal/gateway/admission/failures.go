package admission

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// A leg on an EVM chain may use its gas and then fail, and an abort pays nothing. Keys are free, so failures are limited by caller.
const (
	failuresPerSecond = 50
	failureBurst      = 10 * time.Second
	// So many commits, which pay, make up for one failure. A busy caller's usual share of failures therefore never adds up.
	commitsPerFailure = 4
)

// ErrFailures refuses a caller's EVM legs.
var ErrFailures = refusal.New(refusal.OverQuota, "too many of the caller's legs on EVM chains have failed").After(time.Second)

// Failures is one caller's debt of submissions that have failed unpaid.
type Failures struct{ debt ledger.Bucket }

// Note takes a submission's end, for a caller who may have so many failures a second.
func (f *Failures) Note(cause wire.Cause, perSecond uint64, now time.Time) {
	switch cause {
	case wire.Failed:
		f.debt = f.debt.Charge(wire.TimeOf(now), 1, perSecond)
	case wire.Committed:
		f.debt -= min(f.debt, ledger.Bucket(uint64(time.Second)/perSecond/commitsPerFailure))
	}
}

// TooMany reports whether the caller has to wait.
func (f *Failures) TooMany(now time.Time) bool { return f.debt.Debt(wire.TimeOf(now)) > failureBurst }

// Unpaid marks the claim of a leg for which wire.Network.MayGoUnpaid holds.
func (c Claim) Unpaid(unpaid bool) Claim {
	c.unpaid = unpaid
	return c
}

// Ended takes the cause of an ordered submission's outcome. One that its caller has not waited for counts as having failed.
func (c *Control) Ended(claims []Claim, cause wire.Cause, now time.Time) {
	if at := slices.IndexFunc(claims, func(claim Claim) bool { return claim.unpaid }); at >= 0 {
		c.flowOf(claims[at]).account.failures.Note(cause, failuresPerSecond, now)
	}
}
