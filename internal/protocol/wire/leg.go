package wire

import (
	"fmt"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// MaxLegCalls is the most calls of one leg.
const MaxLegCalls = 64

// longLegMark follows the signer of a leg in the long form, which version 4 of the rules added. A short leg has the
// length of its method there, which is at most MaxNameBytes.
const longLegMark = 127

// Leg is what one signer asks of one chain.
type Leg struct {
	Signer sig.PublicKey // of any sig.Kind
	Method string
	Args   []byte // JSON
	Memo   []byte // signed and stored, but not shown to the application
	// Account is the one for which the signer claims to act, or nil for the signer's own.
	Account *sig.PublicKey
	// MoreCalls follow that of Method and Args.
	MoreCalls []LegCall

	// The fields above are the leg's terms, which the id covers. It covers none of those below, so a submission keeps
	// its id when it is numbered, signed again or given a new pass.

	// Lane and Number state the order in which a signer's legs on a chain were sent. Lane 0 states none, and has no
	// Number. The signature covers both.
	Lane      uint64
	Number    uint32
	Pass      *Pass
	Assertion *sig.Assertion // of a passkey that has signed
	Signature sig.Signature  // of Header.DigestToSign
}

// LegCall is one of a leg's calls.
type LegCall struct {
	Method string
	Args   []byte
}

// ActsFor is the account that the leg names, or else its signer's own.
func (l *Leg) ActsFor() sig.PublicKey {
	if l.Account == nil {
		return l.Signer
	}
	return *l.Account
}

// Digest commits to the leg's terms, in a submission that no Ethereum wallet signs. Submission.Bind serves for any.
func (l *Leg) Digest() sig.Hash {
	if l.hasLongTerms() {
		return sig.Digest("harborline/leg/2", (*longTerms)(l))
	}
	return sig.Digest("harborline/leg/1", (*shortTerms)(l))
}

func (l *Leg) hasLongTerms() bool { return l.Account != nil || len(l.MoreCalls) > 0 }

func (l *Leg) isLong() bool {
	return l.Lane != 0 || l.Number != 0 || l.Pass != nil || l.Assertion != nil || l.hasLongTerms()
}

// check holds a leg to the rules that need no header.
func (l *Leg) check() error {
	switch {
	// The key of zeros has small order, so under ZIP-215 anyone can sign for it, and it is what an application finds in
	// an account that was never set.
	case l.Signer == sig.PublicKey{}:
		return fmt.Errorf("%w: a leg's signer is all zeros", ErrShape)
	case l.Lane == 0 && l.Number != 0:
		return fmt.Errorf("%w: a leg with a number needs a lane", ErrShape)
	case l.Assertion != nil && sig.KindOf(&l.Signer) != sig.Passkey:
		return fmt.Errorf("%w: only a passkey's leg has an assertion", ErrShape)
	case l.Account != nil && (*l.Account == l.Signer || *l.Account == sig.PublicKey{}): // so that a draft has one id
		return fmt.Errorf("%w: a leg names an account only if that is neither its signer nor all zeros", ErrShape)
	}
	return nil
}

type shortTerms Leg

func (l *shortTerms) Code(c *codec.Coder) {
	l.Signer.Code(c)
	(*Leg)(l).codeCalls(c, false)
}

type longTerms Leg

func (l *longTerms) Code(c *codec.Coder) {
	l.Signer.Code(c)
	(*Leg)(l).codeCalls(c, true)
}

// codeCalls codes the terms that follow the signer.
func (l *Leg) codeCalls(c *codec.Coder, long bool) {
	c.String(&l.Method, MaxNameBytes)
	c.Bytes(&l.Args, MaxSubmissionBytes)
	c.Bytes(&l.Memo, MaxSubmissionBytes)
	if long {
		codec.Optional(c, &l.Account)
		codec.List(c, &l.MoreCalls, MaxLegCalls-1)
	}
}

// Code implements codec.Value.
func (l *Leg) Code(c *codec.Coder) {
	l.Signer.Code(c)
	long := l.isLong()
	c.Mark(longLegMark, &long)
	l.codeCalls(c, long)
	if long {
		codec.Uint(c, &l.Lane)
		codec.Uint(c, &l.Number)
		codec.Optional(c, &l.Pass)
		codec.Optional(c, &l.Assertion)
		if !l.isLong() {
			c.Fail("a leg in the long form has nothing that the short form lacks")
		}
	}
	l.Signature.Code(c)
}

// Code implements codec.Value.
func (call *LegCall) Code(c *codec.Coder) {
	c.String(&call.Method, MaxNameBytes)
	c.Bytes(&call.Args, MaxSubmissionBytes)
}
