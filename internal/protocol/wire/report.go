package wire

import (
	"fmt"
	"strings"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Cause says how a submission ended, or why a leg said no.
type Cause uint8

// The causes. All but Committed mean that the submission had no effect on any chain.
const (
	Committed Cause = iota
	Failed          // the application refused a call
	TimedOut        // a verdict was still missing at the deadline, or overdue while other calls waited
	Lagging         // one of its chains was flagged as lagging in the slot that ordered it
	Conflict        // a call waited too long for a held key
	Busy            // a limit on open or waiting work was reached
	NoHold          // the leg needs a hold that its chain does not grant to this bundle's chains
	StateFull       // the call would take the chain's state past its limit
	Overtaken       // a leg that was sent later in the same lane reached the log first
)

// The number of a cause that a later release adds tells installed clients whether it is Retryable.
const firstRetryableCause, lastRetryableCause Cause = 32, 63

// Disputed is never a chain's own cause. It sums up an abort for which the bundle's chains give different reasons.
const Disputed Cause = 255

var causeNames = [...]string{
	"committed", "failed", "timeout", "lagging", "conflict", "busy", "no_hold", "state_full", "overtaken",
}

func (c Cause) String() string {
	if c == Disputed {
		return "disputed"
	}
	if int(c) >= len(causeNames) {
		return fmt.Sprintf("cause_%d", uint8(c))
	}
	return causeNames[c]
}

// Retryable reports whether the same calls may succeed in a new submission, with nothing else changed.
func (c Cause) Retryable() bool {
	return c == TimedOut || c == Lagging || c == Conflict || c == Busy || c == Overtaken ||
		(firstRetryableCause <= c && c <= lastRetryableCause)
}

// Reason explains a no. The zero value is a yes.
type Reason struct {
	Cause  Cause
	Name   string // the application's stable error code, if Cause is Failed
	Detail string // for people
}

// Valid returns the reason without any bytes that are not text, which a lying chain may put in its verdict.
func (r Reason) Valid() Reason {
	return Reason{Cause: r.Cause, Name: strings.ToValidUTF8(r.Name, ""), Detail: strings.ToValidUTF8(r.Detail, "")}
}

// Verdict is one chain's answer to one bundle.
type Verdict struct {
	ID     ID
	Place  Place
	Chains []ChainID // all of the bundle's, in its header's order
	Reason Reason
	Values []uint64 // in a yes: of the open amounts that the chain sets, in the header's order
}

// Report carries the verdicts that a chain reached in one slot, and covers all its work up to that slot.
type Report struct {
	Chain ChainID
	Slot  Slot
	Prev  Slot // of the chain's report that this one builds on, or 0
	// Fingerprint depends on all that the chain has done so far, so a replay that goes another way cannot make the
	// report that the log has. It is short because it guards against mistakes; against liars there are roots.
	Fingerprint [8]byte
	Verdicts    []Verdict
	Withdrawals []Withdrawal // from version 6 of the rules on; slices leave them out
}

// Digest is what the chain's executors sign for a final slot. See also DigestOn.
func (r *Report) Digest(n *Network) sig.Hash { return n.EraDigest("harborline/report/1", r) }

// ReportShare is one executor's signature of a report, on its way to the sequencers.
type ReportShare struct {
	Report      Report
	Basis       Basis
	Endorsement Endorsement
	MACs        sig.MACs // for the sequencers
	NoRelay     bool     // every sequencer is being sent it, and another relays it
	Crowded     bool     // the signer's machine is short of processor time, so a longer beat would relieve it
	Spare       bool     // repeats Slack. Release 0.6.0 set and read it for a third kind of train
	Slack       bool     // the signer can run every proposed block that a bundle waits for
}

// Code implements codec.Value.
func (r *Reason) Code(c *codec.Coder) { r.code(c, MaxDetailBytes) }

func (r *Reason) code(c *codec.Coder, maxDetail int) {
	if codec.Uint(c, &r.Cause); r.Cause != Committed {
		c.String(&r.Name, MaxNameBytes)
		c.String(&r.Detail, maxDetail)
	}
}

// Code implements codec.Value.
func (v *Verdict) Code(c *codec.Coder) { v.code(c, MaxDetailBytes) }

func (v *Verdict) code(c *codec.Coder, maxDetail int) {
	v.ID.Code(c)
	v.Place.Code(c)
	// One number counts both lists, so that a verdict without values has the bytes that it had in release 0.1.0.
	const perValue = 16
	counts := uint8(len(v.Chains) + perValue*len(v.Values))
	if codec.Uint(c, &counts); c.Decoding() {
		if counts%perValue > MaxLegs || counts/perValue > MaxAmounts {
			c.Fail("a verdict has too many chains or values")
			return
		}
		v.Chains, v.Values = nil, nil
	}
	codec.Items(c, &v.Chains, int(counts%perValue), codec.Uint)
	v.Reason.code(c, maxDetail)
	codec.Items(c, &v.Values, int(counts/perValue), codec.Uint)
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) { r.code(c, MaxDetailBytes) }

func (r *Report) code(c *codec.Coder, maxDetail int) {
	r.codeWithdrawals(c)
	codec.Uint(c, &r.Slot)
	codec.Uint(c, &r.Prev)
	c.Fixed(r.Fingerprint[:])
	codec.Each(c, &r.Verdicts, MaxVerdicts, func(c *codec.Coder, v *Verdict) { v.code(c, maxDetail) })
}

// CodeOwnReason codes a reason that a chain has stored for itself. Before version 3 of the rules, its text could be too
// long for any other node.
func CodeOwnReason(c *codec.Coder, r *Reason) { r.code(c, MaxSubmissionBytes) }

// CodeOwnReport is CodeOwnReason for a report.
func CodeOwnReport(c *codec.Coder, r *Report) { r.code(c, MaxSubmissionBytes) }

// Code implements codec.Value.
func (s *ReportShare) Code(c *codec.Coder) {
	s.Report.Code(c)
	s.Basis.Code(c)
	s.Endorsement.Code(c)
	s.MACs.Code(c)
	c.Bool(&s.NoRelay)
	c.Bool(&s.Crowded)
	c.Bool(&s.Spare)
	c.Bool(&s.Slack)
}
