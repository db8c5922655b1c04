package client

import (
	"encoding/base64"
	"math"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// Pass is a sponsor's leave for one key to write to one chain, as text. It is no secret, since only that key can use it.
type Pass string

const passPrefix = "pass1_"

// PassTerms are what a Pass allows.
type PassTerms struct {
	Chain  string
	Signer PublicKey // the key that signs the legs, whichever account it acts for
	Expiry time.Time
	// The signer may send so many Calls and Bytes in each Period, and also at once. A leg counts as one call, and with the bytes of
	// its submission's header. An abort counts too. Each gateway keeps its own count.
	Calls, Bytes uint64
	Period       time.Duration // in whole seconds
}

// IssuePass signs a pass. It counts if the chain's entry in the registry lists the sponsor.
func IssuePass(n *Network, sponsor *Key, t PassTerms) (Pass, error) {
	return IssuePassWith(n, sponsor.Public(), t, func(digest Hash) (Signature, error) { return sponsor.Sign(digest), nil })
}

// IssuePassWith is IssuePass for a key that is kept in an agent or a device.
func IssuePassWith(n *Network, sponsor PublicKey, t PassTerms, sign func(digest Hash) (Signature, error)) (Pass, error) {
	chain, err := chainNamed(n, t.Chain)
	switch seconds := t.Period / time.Second; {
	case err != nil:
		return "", err
	case t.Signer == PublicKey{} || t.Expiry.Unix() <= 0 || t.Calls == 0 || t.Bytes == 0:
		return "", newError(CodeMalformed, "a pass needs a signer, an expiry, and some calls and bytes")
	case seconds < 1 || seconds > math.MaxUint32 || t.Period%time.Second != 0:
		return "", newError(CodeMalformed, "a pass's period is a whole number of seconds, from 1 to 2^32 - 1")
	}
	issued := wire.IssuedPass{Signer: t.Signer, Chain: chain, Pass: wire.Pass{
		Sponsor: sponsor, Expiry: wire.TimeOf(t.Expiry), Calls: t.Calls, Bytes: t.Bytes, PeriodSeconds: uint32(t.Period / time.Second),
	}}
	if issued.Pass.Signature, err = sign(issued.Pass.Digest(n, chain, t.Signer)); err != nil {
		return "", err
	}
	return Pass(passPrefix + base64.RawURLEncoding.EncodeToString(codec.Encode(&issued))), nil
}

func (p Pass) decode() (issued wire.IssuedPass, _ error) {
	text, marked := strings.CutPrefix(strings.TrimSpace(string(p)), passPrefix)
	data, err := base64.RawURLEncoding.DecodeString(text)
	if !marked || err != nil || codec.Decode(data, &issued) != nil {
		return issued, newError(CodeMalformed, "%.20q is not a whole pass, which is one word that starts with %s", p, passPrefix)
	}
	return issued, nil
}

// Terms returns what the pass allows and who has signed it, if that signature holds on this network.
func (p Pass) Terms(n *Network) (t PassTerms, sponsor PublicKey, _ error) {
	issued, err := p.decode()
	if err != nil {
		return t, sponsor, err
	}
	signed := &issued.Pass
	if !n.HasChain(issued.Chain) || !signed.Sponsor.Verify(signed.Digest(n, issued.Chain, issued.Signer), signed.Signature) {
		return t, sponsor, newError(CodeBadSignature, "the pass has been changed, or is for another network")
	}
	return PassTerms{
		Chain: n.Chain(issued.Chain).Name, Signer: issued.Signer, Expiry: signed.Expiry.Std(),
		Calls: signed.Calls, Bytes: signed.Bytes, Period: time.Duration(signed.PeriodSeconds) * time.Second,
	}, signed.Sponsor, nil
}

// AddPasses gives each leg the last of the passes that is for its chain and signer, in place of any that it has. It ignores the
// others. The id and the signatures stay as they are. It must not be called while the submission is being sent.
func (s *Submission) AddPasses(passes ...Pass) error {
	if err := addPasses(&s.body, passes); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var signed wire.Submission
	if s.signed != nil && codec.Decode(s.signed, &signed) == nil && addPasses(&signed, passes) == nil {
		s.signed = codec.Encode(&signed)
	}
	return s.encode()
}

func addPasses(body *wire.Submission, passes []Pass) error {
	for _, p := range passes {
		issued, err := p.decode()
		if err != nil {
			return err
		}
		if at := body.Header.LegOn(issued.Chain); at >= 0 && body.Legs[at].Signer == issued.Signer {
			body.Legs[at].Pass = &issued.Pass
		}
	}
	return nil
}
