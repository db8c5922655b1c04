// Package wiretest makes submissions with every kind of signer and every part of a leg.
package wiretest

import (
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/sig/sigtest"
	"harborline.example/harborline/internal/protocol/wire"
)

// One user of each kind.
var (
	Key     = sig.NewKey(sig.Seed{1})
	Wallet  = sigtest.Wallet{3}
	Passkey = sigtest.Passkey{4}
)

// Kinds lists all kinds of signer.
var Kinds = []sig.Kind{sig.Ed25519, sig.Ethereum, sig.Passkey}

// LongTerms each give a leg one of the terms that only the long form has.
var LongTerms = map[string]func(*wire.Leg){
	"account": func(l *wire.Leg) { l.Account = &sig.PublicKey{7} },
	"calls":   func(l *wire.Leg) { l.MoreCalls = l.Calls() },
}

// Sponsor signs the passes of GivePass.
var Sponsor = sig.NewKey(sig.Seed{0, 0, 1})

// GivePass signs a pass for one of a submission's legs, and puts it there. It returns s.
func GivePass(n *wire.Network, s *wire.Submission, leg int, p wire.Pass) *wire.Submission {
	p.Sponsor = Sponsor.Public()
	p.Signature = Sponsor.Sign(p.Digest(n, s.Header.Legs[leg].Chain, s.Legs[leg].Signer))
	s.Legs[leg].Pass = &p
	return s
}

// Sign gives each leg in turn to the user of a kind, binds the submission, and has them sign it. It returns s.
func Sign(n *wire.Network, s *wire.Submission, kinds ...sig.Kind) *wire.Submission {
	signers := []func() sig.PublicKey{sig.Ed25519: Key.Public, sig.Ethereum: Wallet.Signer, sig.Passkey: Passkey.Signer}
	for i, kind := range kinds {
		s.Legs[i].Signer = signers[kind]()
	}
	id := s.Bind(n)
	for i, kind := range kinds {
		switch leg, digest := &s.Legs[i], s.Header.DigestToSign(id, &s.Legs[i]); kind {
		case sig.Ed25519:
			leg.Signature = Key.Sign(digest)
		case sig.Ethereum:
			leg.Signature = Wallet.Sign(digest)
		case sig.Passkey:
			leg.Assertion = Passkey.Assert(digest)
			leg.Signature = Passkey.Sign(leg.Assertion)
		}
	}
	return s
}

// SignSorted has Passkey sign a transaction through a manager that sorts its client data.
func SignSorted(n *wire.Network, s *wire.Submission) *wire.Submission {
	leg := &Sign(n, s, sig.Passkey).Legs[0]
	leg.Assertion = sigtest.Sorted(leg.Assertion)
	leg.Signature = Passkey.Sign(leg.Assertion)
	return s
}
