package gateway

import (
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

var errOldRules = refusal.New(refusal.Unavailable, "the log has not switched to this release's rules").After(retrySoon)

// Checked is a submission that has been through Check.
type Checked struct {
	ID      wire.ID        // zero if the submission was not decoded
	Refusal *refusal.Error // nil if it may go to Submit

	flight *flight // built here, to keep that work out of events
}

// Check judges all of encoded submissions but their signatures, and keeps their bytes. Load is shed here, before
// signatures are paid for. Arrived is when the oldest of them reached the server.
func (g *Gateway) Check(arrived time.Time, raw [][]byte) []Checked {
	results := make([]Checked, len(raw))
	for i := range raw {
		c := &results[i]
		if c.Refusal = g.checkOne(c, arrived, raw[i]); c.Refusal != nil {
			g.metrics.refused(c.Refusal)
		}
	}
	return results
}

func (g *Gateway) checkOne(c *Checked, arrived time.Time, raw []byte) *refusal.Error {
	if len(raw) > wire.MaxSubmissionBytes {
		return refusal.New(refusal.TooLarge, "the submission has %d bytes, and the limit is %d",
			len(raw), wire.MaxSubmissionBytes)
	}
	if no := g.gate.shut(arrived); no != nil {
		return no
	}
	s := new(wire.Submission)
	if err := codec.Decode(raw, s); err != nil {
		return refusal.OfSubmission(err)
	}
	c.ID = s.Header.ID()
	if err := s.Header.Check(g.net); err != nil {
		return refusal.OfSubmission(err)
	}
	if lifetime := g.net.Params.Lifetime(); s.Header.Expiry > wire.TimeOf(arrived).Add(lifetime+clockSlack) {
		return refusal.New(refusal.ExpiryTooFar, "the expiry may be at most %v ahead", lifetime)
	}
	if s.Header.NotBefore != 0 && g.net.Rules().Legacy() { // under those rules it would end its section
		return errOldRules
	}
	if early := s.Header.NotBefore.Std().Sub(arrived); early > 0 {
		return refusal.New(refusal.NotYetValid, "the submission is valid only in %v", early).After(early)
	}
	if no, mayBeSaved := g.gate.shed(c.ID, &s.Header); mayBeSaved {
		c.flight = newPassiveFlight(g.net, c.ID, &s.Header, arrived)
		c.flight.shed = no
		return nil
	} else if no != nil {
		return no
	}
	if err := s.Check(g.net); err != nil {
		return refusal.OfSubmission(err)
	}
	f := newFlight(g.net, c.ID, s, arrived, g.gate.senders)
	if no := g.gate.enter(f); no != nil {
		return no
	}
	c.flight = f
	return nil
}

// clockSlack is how far a client's clock may be ahead of the gateway's.
const clockSlack = time.Second

// checkChain refuses a chain that the registry does not list.
func (g *Gateway) checkChain(chain wire.ChainID) *refusal.Error {
	if g.net.HasChain(chain) {
		return nil
	}
	return refusal.New(refusal.UnknownChain, "there is no chain %d", chain)
}
