// Package refusal is the error that a gateway gives a client. Its codes are part of the public API and never change.
//
// A refused submission was not ordered by that attempt, and never will be. That says nothing of other attempts with
// the same bytes. The exception is OutcomeUnknown.
package refusal

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Code says why a request was refused.
type Code string

// Faults of the request. Sending it again does not help.
const (
	Malformed      Code = "malformed"
	TooLarge       Code = "too_large"
	WrongNetwork   Code = "wrong_network"
	UnknownChain   Code = "unknown_chain"
	DuplicateChain Code = "duplicate_chain"
	BadSignature   Code = "bad_signature"
	ExpiryTooFar   Code = "expiry_too_far"
	Unauthorized   Code = "unauthorized" // the API key is missing or unknown
	NotFound       Code = "not_found"
	SlotTooOld     Code = "slot_too_old"    // the executors no longer keep that slot's state, or the slot is given up
	ChangeRefused  Code = "change_refused"  // the registry does not allow the change
	ChainSuspended Code = "chain_suspended" // by the admins
	NoPass         Code = "no_pass"         // the chain has sponsors, and the leg has no valid pass from one
	RolledBack     Code = "rolled_back"     // the cursor lies past slots that a recovery has lost
	OtherLog       Code = "other_log"       // the cursor is not of this log
	// OutcomeUnknown says that a submission's call ended before its answer came, or that it has expired and executors
	// lack the history that says whether it ran.
	OutcomeUnknown Code = "outcome_unknown"
)

// States of the network. They come with a time after which to try again.
const (
	ChainLagging   Code = "chain_lagging"    // the chain is behind, and some or all of its traffic is shed
	OverQuota      Code = "over_quota"       // the caller's, the chain's or the gateway's quota is used up
	SenderOverload Code = "sender_overload"  // the sender has more than its share of a strained gateway or chain
	PassUsedUp     Code = "pass_used_up"     // the signer has sent all that its pass allows for now
	Overloaded     Code = "overloaded"       // the gateway has all the work that it can finish promptly
	Unavailable    Code = "unavailable"      // too few of the nodes that the request needs are answering
	StorageFull    Code = "storage_full"     // too many storage nodes have no room for a batch
	NotYetValid    Code = "not_yet_valid"    // the submission's start time is still ahead
	SlotNotReached Code = "slot_not_reached" // the slot is not final yet
)

// Error is a refusal. One value may be given to many callers, so nobody changes it.
type Error struct {
	Code       Code
	Message    string
	Chain      string         // the name of the chain that it is about, if any
	RetryAfter time.Duration  // positive if the same request may succeed later; callers add their own jitter
	Rollback   *wire.Rollback // with RolledBack
}

// New returns a refusal that is not worth a retry.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// OfSubmission returns the refusal for an error from decoding or checking a wire.Submission.
func OfSubmission(err error) *Error {
	code := Malformed
	switch {
	case errors.Is(err, wire.ErrWrongNetwork):
		code = WrongNetwork
	case errors.Is(err, wire.ErrUnknownChain):
		code = UnknownChain
	case errors.Is(err, wire.ErrDuplicateChain):
		code = DuplicateChain
	}
	return New(code, "%s", strings.TrimPrefix(err.Error(), wire.ErrShape.Error()+": ")) // which the code says
}

// On returns a copy that names a chain.
func (e Error) On(chain string) *Error {
	e.Chain = chain
	return &e
}

// After returns a copy that asks for a retry after d.
func (e Error) After(d time.Duration) *Error {
	e.RetryAfter = d
	return &e
}

// Retryable reports whether the same request may succeed later.
func (e *Error) Retryable() bool { return e.RetryAfter > 0 }

func (e *Error) Error() string {
	text := string(e.Code)
	if e.Chain != "" {
		text += " (" + e.Chain + ")"
	}
	text += ": " + e.Message
	if e.Retryable() {
		text += fmt.Sprintf("; retry in %v", e.RetryAfter)
	}
	return text
}
