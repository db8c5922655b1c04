package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"harborline.example/harborline/client"
)

// Exit codes.
const (
	exitFailed      = 1
	exitBadInput    = 2 // nothing was sent
	exitAborted     = 3 // it aborted or would, or a chain refused a query
	exitRefused     = 4 // it was not ordered, and will not be
	exitUnknown     = 5 // it may yet commit
	exitUnavailable = 6
	exitNotFound    = 7
	exitUnverified  = 8
)

// failure is an error with its exit code, as --json shows it.
type failure struct {
	Code      string     `json:"code"`
	Message   string     `json:"message"`
	Chain     string     `json:"chain,omitempty"`
	ID        *client.ID `json:"id,omitempty"`
	Retryable bool       `json:"retryable"`

	exit int
	told bool // the command's own output has said it all
}

func (f *failure) Error() string { return f.Message }

func badInput(format string, args ...any) error {
	return &failure{Code: "bad_input", Message: fmt.Errorf(format, args...).Error(), exit: exitBadInput}
}

// exitWith ends a command that has already printed why.
func exitWith(code int) error { return &failure{exit: code, told: true} }

func failureOf(err error) *failure {
	f := &failure{Code: "failed", exit: exitFailed}
	if own, ok := errors.AsType[*failure](err); ok {
		*f = *own
	} else if e, ok := errors.AsType[*client.Error](err); ok {
		f = &failure{Code: string(e.Code), Chain: e.Chain, Retryable: e.Retryable, exit: exitOf(e.Code)}
	} else if errors.Is(err, context.Canceled) {
		f.Code, err = "interrupted", errors.New("interrupted")
	}
	if f.Message = err.Error(); strings.Contains(f.Message, x509.UnknownAuthorityError{}.Error()) {
		f.Message += "\nTo trust a private authority, name its PEM file in $" + envCA + "."
	} else if f.Code == string(client.CodeUnavailable) && f.Chain == "" {
		f.Message += "\nIs the network running? A local one is started with: harborline up"
	} else if f.Code == string(client.CodeUnverified) {
		f.Message += "\nEither the gateways lie, or the genesis file is not this network's."
	} else if f.Code == string(client.CodeUnauthorized) {
		f.Message += "\nThe key is taken from $" + envAPIKey + "."
	}
	return f
}

func exitOf(code client.Code) int {
	switch code {
	case client.CodeMalformed, client.CodeTooLarge, client.CodeWrongNetwork, client.CodeUnknownChain,
		client.CodeDuplicateChain, client.CodeBadSignature, client.CodeExpiryTooFar, client.CodeUnauthorized:
		return exitBadInput
	case client.CodeNotFound, client.CodeSlotTooOld:
		return exitNotFound
	case client.CodePending, client.CodeOutcomeUnknown:
		return exitUnknown
	case client.CodeChangeRefused, client.CodeChainSuspended:
		return exitRefused
	case client.CodeUnverified:
		return exitUnverified
	case client.CodeUnavailable, client.CodeTimeout, client.CodeSlotNotReached, client.CodeOverloaded,
		client.CodeChainLagging, client.CodeOverQuota, client.CodeSenderOverload:
		return exitUnavailable
	}
	return exitFailed
}

// sendFailure says what an error of Submit means for the submission, which matters more than its cause.
func sendFailure(id client.ID, err error) error {
	f := failureOf(err)
	f.ID = &id
	if client.IsRefused(err) {
		f.exit, f.Message = exitRefused, f.Message+"\nIt was not ordered, and this attempt never will be."
	} else if client.CodeOf(err) == client.CodeAbortInferred {
		f.exit = exitUnknown
		f.Message += "\nThat is the gateway's word. Once a chain is back, get a proof with: harborline lookup " +
			id.String()
	} else {
		f.exit, f.Retryable = exitUnknown, false
		f.Message += "\nIt may still commit, so do not build it again. Find out with: harborline lookup " + id.String()
	}
	return f
}
