package gateway

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Checked is a submission that has been through Check.
type Checked struct {
	ID      wire.ID        // zero if the submission did not decode
	Refusal *refusal.Error // nil if it may go to Submit

	flight *flight // built here, to keep that work out of events
}

// Check judges encoded submissions, each by itself, and keeps their bytes. Load is shed here, before signatures are
// paid for. Arrived is when the oldest of them reached the server. It is cheapest with 64 or more at once.
func (g *Gateway) Check(arrived time.Time, raw [][]byte) []Checked {
	results := make([]Checked, len(raw))
	var signatures sig.Batch
	for i := range raw {
		c := &results[i]
		if c.Refusal = g.checkOne(c, arrived, raw[i]); c.Refusal != nil {
			continue
		}
		for _, leg := range c.flight.body.Legs {
			signatures.Add(leg.Signer, c.ID, leg.Signature)
		}
	}
	if signatures.Len() > 0 {
		g.applySignatures(results, signatures.Verify())
	}
	for i := range results {
		if no := results[i].Refusal; no != nil {
			g.metrics.refused(no)
		}
	}
	return results
}

func (g *Gateway) checkOne(c *Checked, arrived time.Time, raw []byte) *refusal.Error {
	if len(raw) > wire.MaxSubmissionBytes {
		return refusal.New(refusal.TooLarge, "the submission has %d bytes, and the limit is %d",
			len(raw), wire.MaxSubmissionBytes)
	}
	s := new(wire.Submission)
	if err := codec.Decode(raw, s); err != nil {
		return malformed(err)
	}
	c.ID = s.Header.ID()
	if err := s.Header.Check(g.net); err != nil {
		return malformed(err)
	}
	if lifetime := g.net.Params.Lifetime(); s.Header.Expiry > wire.TimeOf(arrived).Add(lifetime+clockSlack) {
		return refusal.New(refusal.ExpiryTooFar, "the expiry may be at most %v ahead", lifetime)
	}
	if no := g.gate.shed(c.ID, &s.Header, arrived); no != nil {
		return no
	}
	if err := s.Check(g.net); err != nil {
		return malformed(err)
	}
	f := newFlight(c.ID, s, arrived, g.gate.senders)
	if no := g.gate.enter(f); no != nil {
		return no
	}
	c.flight = f
	return nil
}

// clockSlack is how far a client's clock may be ahead of the gateway's.
const clockSlack = time.Second

func (g *Gateway) applySignatures(results []Checked, valid []bool) {
	for i := range results {
		c := &results[i]
		if c.flight == nil {
			continue
		}
		for n, leg := range c.flight.legs {
			if !valid[n] {
				c.Refusal = refusal.New(refusal.BadSignature, "the signature of leg %d does not hold", n).
					On(g.net.Chain(leg.chain).Name)
				break
			}
		}
		if valid = valid[len(c.flight.legs):]; c.Refusal != nil {
			g.gate.refund(c.flight)
			c.flight = nil
		}
	}
}

func malformed(err error) *refusal.Error {
	code := refusal.Malformed
	switch {
	case errors.Is(err, wire.ErrWrongNetwork):
		code = refusal.WrongNetwork
	case errors.Is(err, wire.ErrUnknownChain):
		code = refusal.UnknownChain
	case errors.Is(err, wire.ErrDuplicateChain):
		code = refusal.DuplicateChain
	}
	return refusal.New(code, "%v", err)
}

// checkChain refuses a chain that the registry does not list.
func (g *Gateway) checkChain(chain wire.ChainID) *refusal.Error {
	if g.net.HasChain(chain) {
		return nil
	}
	return refusal.New(refusal.UnknownChain, "there is no chain %d", chain)
}
