package client

import (
	"errors"
	"fmt"
	"time"
)

// Code is a stable name for an error.
type Code string

// The codes.
const (
	CodeMalformed    Code = "malformed"
	CodeTooLarge     Code = "too_large"
	CodeUnknownChain Code = "unknown_chain"
	CodeBadSignature Code = "bad_signature"
	CodeExpired      Code = "expired"
	CodeNotFound     Code = "not_found"
	CodeBufferFull   Code = "buffer_full"
	CodeTimeout      Code = "timeout"
	CodeClosed       Code = "closed"
	CodeUnverified   Code = "unverified"
)

// Error is the type of every error that a Client returns, but for those of a context.
type Error struct {
	Code    Code
	Message string
	// Refused says that no attempt to send the submission can be ordered. Otherwise its fate is unknown: send
	// the same bytes again, or look it up. It means nothing for a read.
	Refused bool
	// Retryable says that the same request may succeed later, best after RetryAfter.
	Retryable  bool
	RetryAfter time.Duration
	// Chain is the chain that the error is due to, if any.
	Chain string
}

func (e *Error) Error() string { return fmt.Sprintf("%s: %s", e.Code, e.Message) }

// CodeOf returns an error's code, or "" if it has none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// IsRefused reports whether err says that no attempt to send a submission can be ordered.
func IsRefused(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Refused
}

func refused(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...), Refused: true}
}

func badSubmission(err error) *Error { return refused(CodeMalformed, "%v", err) }
