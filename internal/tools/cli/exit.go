package cli

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/protocol/wire"
)

// Exit codes.
const (
	exitFailed      = 1
	exitBadInput    = 2 // nothing was sent
	exitAborted     = 3 // it aborted or would, or a chain refused a query
	exitRefused     = 4 // it has had no effect, and cannot have any
	exitUnknown     = 5 // it may yet commit
	exitUnavailable = 6
	exitNotFound    = 7
	exitUnverified  = 8
	exitDeclined    = 9  // the gateways say that they did not take it, which has no proof
	exitRolledBack  = 10 // the cursor is not of the log as it is now
)

// Guesses at a cause, for when nothing better is known.
const (
	hintNotRunning   = "\nIs the network running? A local one is started with: harborline up"
	hintWrongGenesis = "\nEither the gateways lie, or the genesis file is not this network's."
)

// failure is an error with its exit code, as --json shows it.
type failure struct {
	Code      string          `json:"code"`
	Message   string          `json:"message"`
	Chain     string          `json:"chain,omitempty"`
	ID        *client.ID      `json:"id,omitempty"`
	File      string          `json:"file,omitempty"`   // has the signed submission, to send again
	Signed    json.RawMessage `json:"signed,omitempty"` // that file's content, if it could not be written
	Retryable bool            `json:"retryable"`
	KeptSlot  *client.Slot    `json:"kept_slot,omitempty"` // as in client.Rollback
	Cursor    string          `json:"cursor,omitempty"`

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
		f.Message = err.Error()
		return f // which has its hint already
	} else if e, ok := errors.AsType[*client.Error](err); ok {
		f = &failure{Code: string(e.Code), Chain: e.Chain, Retryable: e.Retryable, exit: exitOf(e.Code)}
		if e.Rollback != nil {
			f.KeptSlot, f.Cursor = &e.Rollback.Kept, e.Rollback.Cursor
		}
	} else if errors.Is(err, wire.ErrNewerRules) {
		f.Code, f.exit = string(client.CodeOutdated), exitOf(client.CodeOutdated)
	} else if errors.Is(err, context.Canceled) {
		f.Code, err = "interrupted", errors.New("interrupted")
	}
	if f.Message = err.Error(); strings.Contains(f.Message, x509.UnknownAuthorityError{}.Error()) {
		f.Message += "\nTo trust a private authority, name its PEM file in $" + envCA + "."
	} else if f.Code == string(client.CodeUnavailable) && f.Chain == "" && f.Retryable {
		f.Message += hintNotRunning
	} else if f.Code == string(client.CodeUnverified) && !strings.Contains(f.Message, wire.ErrUnwitnessed.Error()) {
		f.Message += hintWrongGenesis
	} else if f.Code == string(client.CodeUnauthorized) {
		f.Message += "\nThe key is taken from $" + envAPIKey + "."
	} else if f.Code == string(client.CodeNoPass) {
		f.Message += "\nAsk the chain's sponsor for a pass, and give it with --pass or in $" + envPasses + "."
	} else if e, ok := errors.AsType[*client.Error](err); ok && e.Code == client.CodePassUsedUp {
		f.Message += fmt.Sprintf("\nWait %v before you send it again.", e.RetryAfter.Truncate(time.Second)+time.Second)
	}
	return f
}

// exitOf goes by a gateway's word, so it never gives exitRefused.
func exitOf(code client.Code) int {
	switch code {
	case client.CodeMalformed, client.CodeTooLarge, client.CodeWrongNetwork, client.CodeUnknownChain,
		client.CodeDuplicateChain, client.CodeBadSignature, client.CodeExpiryTooFar, client.CodeUnauthorized:
		return exitBadInput
	case client.CodeNotFound, client.CodeSlotTooOld:
		return exitNotFound
	case client.CodePending, client.CodeOutcomeUnknown:
		return exitUnknown
	case client.CodeRolledBack, client.CodeOtherLog:
		return exitRolledBack
	case client.CodeUnverified:
		return exitUnverified
	case client.CodeUnavailable, client.CodeTimeout, client.CodeSlotNotReached, client.CodeOverloaded,
		client.CodeChainLagging, client.CodeOverQuota, client.CodeSenderOverload, client.CodeChainSuspended, client.CodePassUsedUp,
		client.CodeMigrating:
		return exitUnavailable
	}
	return exitFailed
}

// sendFailure says what an error of Submit means for the submission, which matters more than its cause.
func sendFailure(s *client.Submission, err error) error {
	f := failureOf(err)
	f.ID = new(s.ID())
	switch {
	case client.IsRefused(err):
		f.exit, f.Message = exitRefused, f.Message+"\nIt has had no effect and cannot have any, so building it again is safe."
		return f
	case client.CodeOf(err) == client.CodeForfeited:
		f.Message += "\nDo not build it again: its other legs may stand."
		return f
	case client.IsDeclined(err):
		f.exit = exitDeclined
		f.Message += "\nNo gateway says that it took it, but that has no proof: it can be ordered until " +
			s.Draft().Expiry.UTC().Format(time.RFC3339) + ".\nBuilding it again could make it take effect twice."
	default:
		f.exit, f.Retryable = exitUnknown, false
		f.Message += "\nIt may still commit, so do not build it again."
	}
	f.Message += "\nSending the same bytes is safe, and gives a proven answer: "
	if f.File, err = keepSigned(s); err == nil {
		f.Message += "harborline send " + f.File
	} else {
		f.Signed = bytes.TrimSpace(signedText(s))
		f.Message += fmt.Sprintf("echo '%s' | harborline send -\nNo file holds them: %v", f.Signed, err)
	}
	f.Message += "\nTo only ask what became of it: harborline lookup " + f.ID.String()
	return f
}

// keepSigned writes a submission to a temporary file, and returns its name.
func keepSigned(s *client.Submission) (string, error) {
	path := filepath.Join(os.TempDir(), "harborline-"+rand.Text()+".json")
	if err := durable.CreateFile(path, signedText(s), 0o600); err != nil {
		return "", err
	}
	return path, nil
}

// outlastHangUp comes before something is sent. From then on the command must live to tell what became of it, so a
// terminal that hangs up only interrupts the wait, and an output whose reader has gone only fails. It returns
// what ends that.
func (in *Invocation) outlastHangUp() func() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) { // as under nohup
		return func() {}
	}
	before := in.ctx
	ctx, stop := signal.NotifyContext(before, syscall.SIGHUP)
	in.ctx = ctx
	return func() {
		stop()
		in.ctx = before
	}
}
