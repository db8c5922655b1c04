package client

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// Code is a stable name for an error.
type Code string

// Faults of the request.
const (
	CodeMalformed      = Code(refusal.Malformed)
	CodeTooLarge       = Code(refusal.TooLarge)
	CodeWrongNetwork   = Code(refusal.WrongNetwork)
	CodeUnknownChain   = Code(refusal.UnknownChain)
	CodeDuplicateChain = Code(refusal.DuplicateChain)
	CodeBadSignature   = Code(refusal.BadSignature)
	CodeExpiryTooFar   = Code(refusal.ExpiryTooFar)
	CodeUnauthorized   = Code(refusal.Unauthorized)
	CodeNotFound       = Code(refusal.NotFound)
	CodeChangeRefused  = Code(refusal.ChangeRefused)
	CodeChainSuspended = Code(refusal.ChainSuspended)
	CodeNoPass         = Code(refusal.NoPass)
	CodeOtherLog       = Code(refusal.OtherLog)
	CodeSlotTooOld     = Code(refusal.SlotTooOld)
)

// States of the network, which outlasted the client's retries.
const (
	CodeOutcomeUnknown = Code(refusal.OutcomeUnknown)
	CodeChainLagging   = Code(refusal.ChainLagging)
	CodeOverQuota      = Code(refusal.OverQuota)
	CodeSenderOverload = Code(refusal.SenderOverload)
	CodePassUsedUp     = Code(refusal.PassUsedUp)
	CodeOverloaded     = Code(refusal.Overloaded)
	CodeUnavailable    = Code(refusal.Unavailable)
	CodeStorageFull    = Code(refusal.StorageFull)
	CodeNotYetValid    = Code(refusal.NotYetValid)
	CodeSlotNotReached = Code(refusal.SlotNotReached)
)

// CodeMigrating is a chain's refusal of a dry run or a query while it migrates its state. That ends by itself.
const CodeMigrating Code = "migrating"

// The client's own findings.
const (
	CodeOutdated   Code = "outdated"     // the network needs a newer format of clients than this library has
	CodeExpired    Code = "expired"      // it is proven that it did not commit, and no longer can
	CodeForfeited  Code = "forfeited"    // the bundle committed, but Error.Chain has since lost its leg
	CodeWouldAbort Code = "would_abort"  // a leg fails in Prepare's dry run
	CodePending    Code = "pending"      // the id has a place, but no outcome yet
	CodeBufferFull Code = "buffer_full"  // too much is pending in this client
	CodeOutOfOrder Code = "out_of_order" // it must follow a call that was given up: send the same Submission again, once its Unsigned have signed
	CodeRolledBack Code = "rolled_back"  // the cursor lies past slots that a recovery has lost: see RollbackOf
	CodeTimeout    Code = "timeout"
	CodeClosed     Code = "closed"
	CodeUnverified Code = "unverified" // every gateway that was asked gave an answer that does not hold
)

// Error is the type of every error that a Client returns, but for those of a context.
type Error struct {
	Code    Code
	Message string
	// Refused says that the submission cannot take effect, so that signing its calls anew is safe: it never left this
	// process, or its expiry is proven. Otherwise send the same bytes again. It means nothing for a read.
	Refused bool
	// Declined says that no gateway took the submission in this call, by their own word. That has no proof: a gateway
	// that lies, or anyone else who has the bytes, can have it ordered until it expires. It is never set with Refused.
	Declined bool
	// Unordered says that the submission can still run after its signer's later ones. See IsUnordered.
	Unordered bool
	// Retryable says that the same request may succeed later, best after RetryAfter.
	Retryable  bool
	RetryAfter time.Duration

	staleFor      time.Duration // how long to ask again, if the answer was only too old
	noUpgrade     bool          // an HTTP server has refused the stream
	needsRegistry bool          // the answer cannot be judged without amendments that are not known
	passed        bool          // the submission was refused, and a later one of its signer has gone ahead
	// Chain is the chain that the error is due to, if any.
	Chain string
	// Rollback is set with CodeRolledBack.
	Rollback *Rollback
}

// Error is one line, so that a gateway's text cannot pass for a line of the program's own.
func (e *Error) Error() string {
	text := fmt.Sprintf("%s: %s", e.Code, e.Message)
	if e.Chain != "" {
		text = fmt.Sprintf("%s (%s): %s", e.Code, e.Chain, e.Message)
	}
	return strings.ReplaceAll(text, "\n", "; ")
}

// CodeOf returns an error's code, or "" if it has none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// IsRefused reports whether err says that a submission cannot take effect, so that signing its calls anew is safe.
func IsRefused(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Refused
}

// IsDeclined reports whether err is only the gateways' word that they did not take a submission.
func IsDeclined(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Declined
}

func newError(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// after marks e as retryable.
func (e *Error) after(d time.Duration) *Error {
	e.Retryable, e.RetryAfter = d > 0, d
	return e
}

// ofGateway reports whether e speaks of one gateway, so that another may well do better.
func (e *Error) ofGateway() bool {
	return (e.Code == CodeUnavailable && e.Chain == "") || e.Code == CodeUnauthorized || e.Code == CodeStorageFull
}

// shed reports whether e says that there is too much load, as against an outage.
func (e *Error) shed() bool {
	return e.Code == CodeOverloaded || e.Code == CodeChainLagging || e.Code == CodeOverQuota || e.ofSender()
}

// ofSender reports whether e sheds the load of one signer alone.
func (e *Error) ofSender() bool { return e.Code == CodeSenderOverload || e.Code == CodePassUsedUp }

// refusedBy converts a chain's refusal of a query.
func refusedBy(chain string, reason wire.Reason) *Error {
	e := &Error{Code: Code(reason.Name), Message: reason.Detail, Chain: chain}
	if e.Code == CodeMigrating {
		return e.after(time.Second)
	}
	return e
}

func badSubmission(err error) *Error {
	no := refusal.OfSubmission(err)
	return newError(Code(no.Code), "%s", no.Message)
}

func unreachable(cause error) *Error {
	if e := refusalIn(cause); e != nil && (e.Code == CodeUnauthorized || e.Code == CodeOutdated) {
		return e
	} else if e != nil && (e.Code == CodeUnverified || e.shed()) { // its registry does not hold, or it has no room
		return e.after(max(e.RetryAfter, firstBackoff))
	}
	e := newError(CodeUnavailable, "no gateway answers: %v", cause).after(firstBackoff)
	e.noUpgrade = errors.Is(cause, frame.ErrNoUpgrade)
	return e
}

func unverified(l *link, cause error) *Error {
	e := newError(CodeUnverified, "the answer of gateway %d does not hold: %v", l.index, cause)
	e.needsRegistry = errors.Is(cause, proof.ErrRegistryBehind) || errors.Is(cause, wire.ErrEpoch)
	if stale, ok := errors.AsType[*proof.StaleError](cause); ok { // all clocks may have been set, and slots follow soon
		e.staleFor = wire.StepDoubt(stale.Age) + maxBackoff
	}
	return e
}

func fromRefusal(r *pb.Refusal) *Error {
	return fromFrame(&frame.Refusal{
		Code: refusal.Code(r.GetCode()), Message: r.GetMessage(), Chain: r.GetChain(),
		RetryAfter: time.Duration(r.GetRetryAfterMs()) * time.Millisecond,
	})
}

// fromFrame converts a gateway's refusal, which cannot have the code of one of the client's own findings.
func fromFrame(r *frame.Refusal) *Error {
	switch Code(r.Code) {
	case CodeExpired, CodeForfeited, CodeOutdated, CodeWouldAbort, CodeBufferFull, CodeTimeout, CodeClosed, CodeRolledBack, CodeOutOfOrder:
		return newError(CodeUnverified, "a gateway says %q, and gives no proof", r.Code)
	default:
		return (&Error{Code: Code(r.Code), Message: r.Message, Chain: r.Chain}).after(r.RetryAfter)
	}
}

// fromCall converts the error of a unary call.
func fromCall(err error) *Error {
	if e := refusalIn(err); e != nil {
		return e
	}
	return unreachable(err)
}

// refusalIn returns the refusal that ended a call, if one did.
func refusalIn(err error) *Error {
	if own, ok := errors.AsType[*Error](err); ok {
		copied := *own
		return &copied
	}
	if r := refusalSent(err); r != nil {
		return fromRefusal(r)
	}
	return nil
}

func refusalSent(err error) *pb.Refusal {
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range failure.Details() {
			value, _ := detail.Value()
			if r, ok := value.(*pb.Refusal); ok {
				return r
			}
		}
	}
	return nil
}
