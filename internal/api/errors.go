package api

import (
	"math"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/refusal"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// codeHeader repeats a refusal's code, for callers that do not decode an error's details.
const codeHeader = "Harborline-Code"

func statusOf(r *refusal.Error) connect.Code {
	switch r.Code {
	case refusal.NotFound:
		return connect.CodeNotFound
	case refusal.Unauthorized:
		return connect.CodeUnauthenticated
	case refusal.ChainSuspended, refusal.SlotTooOld, refusal.OutcomeUnknown:
		return connect.CodeFailedPrecondition
	case refusal.Unavailable, refusal.SlotNotReached:
		return connect.CodeUnavailable
	default:
		if r.Retryable() {
			return connect.CodeResourceExhausted
		}
		return connect.CodeInvalidArgument
	}
}

func connectError(r *refusal.Error) error {
	err := connect.NewError(statusOf(r), r)
	err.Meta().Set(codeHeader, string(r.Code))
	if r.Retryable() {
		err.Meta().Set("Retry-After", strconv.Itoa(int(math.Ceil(r.RetryAfter.Seconds()))))
	}
	if detail, failure := connect.NewErrorDetail(showRefusal(r)); failure == nil {
		err.AddDetail(detail)
	}
	return err
}

func showRefusal(r *refusal.Error) *pb.Refusal {
	return &pb.Refusal{
		Code: string(r.Code), Message: text(r.Message), Chain: text(r.Chain),
		RetryAfterMs: uint32(math.Ceil(r.RetryAfter.Seconds() * 1000)),
	}
}

// text makes any bytes fit for a protobuf string. One that is not UTF-8 would fail its whole message.
func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }
