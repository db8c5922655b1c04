package client

import "errors"

// Only this file sets Error.Refused and Error.Declined. A caller who is told Refused signs the calls anew, so that is
// said only of an id that exists nowhere else, or whose expiry is proven.

// markTurnedAway ends a call none of whose attempts was taken, as far as gateways say, and completes its error.
func (s *Submission) markTurnedAway(e *Error) {
	e.Declined = s.calls.Add(-1) > 0 || s.abroad.Load()
	e.Refused = !e.Declined
}

const mayRunLate = "its signature has no position, so it can still run after its signer's later calls"

// unorderedError wraps a context's error.
type unorderedError struct{ error }

func (e unorderedError) Error() string { return e.error.Error() + "; " + mayRunLate }

func (e unorderedError) Unwrap() error { return e.error }

func markUnordered(err error) error {
	if e, ours := errors.AsType[*Error](err); ours {
		e.Unordered, e.Message = true, e.Message+"; "+mayRunLate
		return e
	}
	return unorderedError{err}
}

// IsUnordered reports whether a call has ended without an outcome, and may still run after some of its signer's later calls. That is so
// only for a signature without a position. To keep the order, send the submission again until it has an outcome.
func IsUnordered(err error) bool {
	e, ours := errors.AsType[*Error](err)
	return (ours && e.Unordered) || errors.As(err, new(unorderedError))
}

// repeatable reports whether the draft fixes its id, which an earlier Build may therefore have given.
func (d *Draft) repeatable() bool { return d.hasSalt() && !d.Expiry.IsZero() }

// unbuilt completes the error of a draft that has not become a submission.
func (d *Draft) unbuilt(err error) error {
	if e, ok := errors.AsType[*Error](err); ok {
		e.Refused = !d.repeatable()
	}
	return err
}

// errExpired is for an expiry that has been verified.
func errExpired() *Error {
	return &Error{Code: CodeExpired, Message: "the submission has expired without taking effect", Refused: true}
}
