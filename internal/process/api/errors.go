package api

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/protocol/refusal"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// codeHeader repeats a refusal's code, for callers that do not decode an error's details.
const codeHeader = "Harborline-Code"

func statusOf(r *refusal.Error) connect.Code {
	switch r.Code {
	case refusal.NotFound:
		return connect.CodeNotFound
	case refusal.Unauthorized:
		return connect.CodeUnauthenticated
	case refusal.ChainSuspended, refusal.SlotTooOld, refusal.OutcomeUnknown, refusal.RolledBack, refusal.OtherLog:
		return connect.CodeFailedPrecondition
	case refusal.NoPass:
		return connect.CodePermissionDenied
	case refusal.Unavailable, refusal.SlotNotReached:
		return connect.CodeUnavailable
	default:
		if r.Retryable() {
			return connect.CodeResourceExhausted
		}
		return connect.CodeInvalidArgument
	}
}

func connectError(r *refusal.Error) error { return errorWith(statusOf(r), r) }

func errorWith(status connect.Code, r *refusal.Error) error {
	err := connect.NewError(status, r)
	err.Meta().Set(codeHeader, string(r.Code))
	if r.Retryable() {
		err.Meta().Set("Retry-After", strconv.Itoa(int(math.Ceil(r.RetryAfter.Seconds()))))
	}
	if detail, failure := connect.NewErrorDetail(showRefusal(r)); failure == nil {
		err.AddDetail(detail)
	}
	return err
}

// coding gives a code to the error of a call that its context has ended.
type coding struct{}

func (coding) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		reply, err := next(ctx, req)
		return reply, withCode(ctx, req.Spec(), err)
	}
}

func (coding) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (coding) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return withCode(ctx, conn.Spec(), next(ctx, conn))
	}
}

func withCode(ctx context.Context, spec connect.Spec, err error) error {
	if _, coded := errors.AsType[*refusal.Error](err); coded || err == nil || ctx.Err() == nil {
		return err
	}
	// The caller's own timeout has passed, or it has gone. It keeps the status that its protocol promises for that.
	status := connect.CodeCanceled
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		status = connect.CodeDeadlineExceeded
	}
	no := refusal.New(refusal.Unavailable, "the call ended before its answer came")
	if submits(spec) { // any other code would say that this attempt is never ordered
		no = refusal.New(refusal.OutcomeUnknown, "the call ended before its answer came, and what it sent may still commit")
	}
	return errorWith(status, no.After(100*time.Millisecond))
}

// submits reports whether a method takes submissions.
func submits(spec connect.Spec) bool {
	return spec.Procedure == harborlinev1connect.GatewayServiceSubmitProcedure ||
		spec.Procedure == harborlinev1connect.GatewayServiceFollowProcedure ||
		spec.Procedure == harborlinev1connect.GatewayServiceStreamProcedure
}

func showRefusal(r *refusal.Error) *pb.Refusal {
	shown := &pb.Refusal{
		Code: string(r.Code), Message: text(r.Message), Chain: text(r.Chain),
		RetryAfterMs: uint32(math.Ceil(r.RetryAfter.Seconds() * 1000)),
	}
	if back := r.Rollback; back != nil {
		shown.KeptSlot, shown.Cursor = uint64(back.Kept), back.Cursor
	}
	return shown
}

// text makes any bytes fit for a protobuf string. One that is not UTF-8 would fail its whole message.
func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }
