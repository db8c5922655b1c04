package client

import (
	"math/bits"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
)

// EthereumSigner returns the account of an Ethereum address. Name it as a leg's Signer, give the submission's TypedData to
// the wallet, and pass its answer to AddEthereumSignature.
func EthereumSigner(address [20]byte) PublicKey { return sig.EthereumSigner(address) }

// PasskeySigner returns the account of a passkey, from what a browser's getPublicKey gave when it was made. Name it as a
// leg's Signer, ask for an assertion of the submission's Challenge, and pass that to AddPasskeySignature.
func PasskeySigner(publicKey []byte) (PublicKey, error) {
	key, err := sig.ParsePasskeyKey(publicKey)
	if err != nil {
		return PublicKey{}, newError(CodeMalformed, "%v", err)
	}
	return key.Signer(), nil
}

// TypedData is the JSON that an Ethereum signer's wallet takes for eth_signTypedData_v4. It shows every leg, message and
// open amount, and one signature serves for all that signer's legs. It has a position just when a Challenge would.
func (s *Submission) TypedData(signer PublicKey) ([]byte, error) {
	at := s.unsignedLegOf(signer)
	if at < 0 || sig.KindOf(&signer) != sig.Ethereum {
		return nil, newError(CodeBadSignature, "no leg lacks the signature of this Ethereum signer")
	}
	position, err := s.ask(signer)
	if err != nil {
		return nil, err
	}
	body := wire.Submission{Header: s.body.Header, Legs: slices.Clone(s.body.Legs)}
	body.Legs[at].Lane, body.Legs[at].Number = position.Lane, position.Number
	data, err := body.TypedData(s.network, at)
	if err != nil {
		return nil, badSubmission(err)
	}
	return data, nil
}

// AddEthereumSignature takes the 65 bytes that a wallet has returned for TypedData.
func (s *Submission) AddEthereumSignature(signer PublicKey, signature []byte) error {
	converted, err := sig.EthereumSignature(signature)
	if err != nil {
		return newError(CodeBadSignature, "%v", err)
	}
	return s.addSignature(&wire.Leg{Signer: signer, Signature: converted})
}

// PasskeyAssertion is a browser's AuthenticatorAssertionResponse, with the public key that PasskeySigner takes.
type PasskeyAssertion struct {
	PublicKey, AuthenticatorData, ClientDataJSON, Signature []byte
}

// AddPasskeySignature takes an assertion of the Challenge, for which the user was verified.
func (s *Submission) AddPasskeySignature(a PasskeyAssertion) error {
	if len(a.AuthenticatorData) > sig.MaxAuthenticatorDataBytes || len(a.ClientDataJSON) > sig.MaxClientDataBytes {
		return newError(CodeTooLarge, "an assertion has at most %d bytes of the authenticator's data, and %d of the client's",
			sig.MaxAuthenticatorDataBytes, sig.MaxClientDataBytes)
	}
	key, err := sig.ParsePasskeyKey(a.PublicKey)
	if err != nil {
		return newError(CodeBadSignature, "%v", err)
	}
	signature, err := sig.PasskeySignature(a.Signature)
	if err != nil {
		return newError(CodeBadSignature, "%v", err)
	}
	assertion := &sig.Assertion{Key: key, AuthenticatorData: a.AuthenticatorData, ClientData: a.ClientDataJSON}
	if !assertion.HasVerifiedUser() {
		return newError(CodeBadSignature, `the passkey has not verified its user: set userVerification: "required"`)
	}
	return s.addSignature(&wire.Leg{Signer: key.Signer(), Assertion: assertion, Signature: signature})
}

// AddSignaturesOf takes those that s lacks from another copy of it.
func (s *Submission) AddSignaturesOf(other *Submission) error {
	copied, err := ParseSubmission(other.network, other.Bytes())
	if err != nil {
		return err
	} else if copied.id != s.id {
		return newError(CodeBadSignature, "these are different submissions")
	}
	for i := range copied.body.Legs {
		if leg := &copied.body.Legs[i]; leg.Signature != (Signature{}) && s.unsignedLegOf(leg.Signer) >= 0 {
			if err := s.addSignature(leg); err != nil {
				return err
			}
		}
	}
	return nil
}

// unsignedLegOf returns the position of the first leg of a signer who has yet to sign, or -1.
func (s *Submission) unsignedLegOf(signer PublicKey) int {
	if legs := s.unsignedLegs() & s.legsOf(signer); legs != 0 {
		return bits.TrailingZeros32(legs)
	}
	return -1
}

// addSignature takes one that the program has got from elsewhere.
func (s *Submission) addSignature(from *wire.Leg) error {
	legs, err := s.takeSignature(from)
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.ownLegs() {
		if legs&(1<<i) != 0 {
			s.abroad.Store(true)
			if s.own[i].prompted = true; s.own[i].at != positionOf(&s.body.Legs[i]) { // this process has not chosen it
				s.withdraw(from.Signer, s.own[i].at)
				s.moveTo(1<<i, order.Position{})
			}
		}
	}
	return err
}

// takeSignature takes one that covers the position that the bytes carry for its signer, its own, or none. It returns the legs that it serves.
func (s *Submission) takeSignature(from *wire.Leg) (legSet, error) {
	if at := s.unsignedLegOf(from.Signer); at >= 0 && s.passed.Load()&(1<<at) == 0 {
		leg, legs := *from, s.unsignedLegs()&s.legsOf(from.Signer)&^s.passed.Load()
		for _, position := range slices.Compact([]order.Position{positionOf(&s.body.Legs[at]), positionOf(from), {}}) {
			if leg.Lane, leg.Number = position.Lane, position.Number; s.body.Header.SignedBy(s.id, &leg) {
				return legs, s.setLegs(legs, &leg)
			}
		}
	}
	return 0, newError(CodeBadSignature, "this is not a signature that the submission lacks")
}

// setLegs copies a signature, and all that it takes to check it, to some legs.
func (s *Submission) setLegs(legs legSet, from *wire.Leg) error {
	for i := range s.body.Legs {
		if leg := &s.body.Legs[i]; legs&(1<<i) != 0 {
			leg.Lane, leg.Number, leg.Assertion, leg.Signature = from.Lane, from.Number, from.Assertion, from.Signature
		}
	}
	s.passed.And(^legs)
	s.dropSigned()
	return s.encode()
}
