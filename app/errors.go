package app

import (
	"errors"
	"fmt"
	"strings"

	"harborline.example/harborline/internal/protocol/wire"
)

// Error is a refusal with a stable code, which clients can act on. Any other error gets the code of ErrFailed.
// Both code and text become part of the chain's history, so they must be the same on every replica.
type Error struct {
	Code   string
	Detail string // for people
}

// The refusals that every application shares.
var (
	ErrFailed        = NewError("failed", "the call failed")
	ErrUnknownMethod = NewError("unknown_method", "the chain has no such call or query")
	ErrBadArguments  = NewError("bad_arguments", "the arguments do not fit")
	ErrInsufficient  = NewError("insufficient", "the counter holds less than was to be taken")
	ErrOverflow      = NewError("overflow", "the counter would pass its maximum")
	ErrWrongType     = NewError("wrong_type", "the key holds a value of another type")
	// Migrations may write constants too. The text cannot change, since it is in old roots.
	ErrConstant      = NewError("constant", "only genesis may write a constant")
	ErrMessages      = NewError("message_mismatch", "the leg's messages differ from those in the bundle's header")
	ErrAmounts       = NewError("amount_mismatch", "the leg's open amounts differ from those in the bundle's header")
	ErrOutOfBounds   = NewError(wire.OutOfBounds, "an open amount is not within its signed bounds")
	ErrUnknownAmount = NewError("unknown_amount", "the leg needs an open amount's value, so it must be the deciding leg")
	ErrOutOfFuel     = NewError("out_of_fuel", "the call used too much state")
	ErrTooLarge      = NewError("too_large", "a key, value, event or result is over its limit")
	ErrPanic         = NewError("panic", "the application panicked")
)

// NewError declares a refusal.
func NewError(code, detail string) *Error { return &Error{Code: checkName(code), Detail: detail} }

// Withf returns the same refusal with another text.
func (e *Error) Withf(format string, args ...any) *Error {
	return &Error{Code: e.Code, Detail: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Code + ": " + e.Detail }

// Is makes errors with one code match under errors.Is.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// refusal cuts any error down to what an outcome can carry.
func refusal(err error) *Error {
	known, ok := errors.AsType[*Error](err)
	if !ok {
		known = &Error{Code: ErrFailed.Code, Detail: err.Error()}
	}
	return &Error{Code: clip(known.Code, wire.MaxNameBytes), Detail: clip(known.Detail, wire.MaxDetailBytes)}
}

func clip(text string, limit int) string {
	return strings.ToValidUTF8(text[:min(len(text), limit)], "")
}
