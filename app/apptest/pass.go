package apptest

import (
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/pass"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// The refusals of a gateway, for a chain that is Sponsored. A leg that is larger than its pass allows gives app.ErrTooLarge.
var (
	ErrNoPass     = app.NewError(string(refusal.NoPass), "the leg has no valid pass")
	ErrPassUsedUp = app.NewError(string(refusal.PassUsedUp), "the signer has sent all that its pass allows for now")
)

var sponsor = Account("the sponsor")

// Sponsored has a chain take only the legs of signers who have been given a pass.
func Sponsored() Option { return Option{func(c *Chain) { c.passes = map[app.Account]*wire.Pass{} }} }

// Pass lets a key send so many Calls and Bytes in each Period, and also at once, for as long as it Lasts.
type Pass struct {
	Calls, Bytes  uint64
	Period, Lasts time.Duration
}

// GivePass has a key's later legs on a Sponsored chain carry a pass.
func (c *Chain) GivePass(key app.Account, p Pass) {
	c.net.t.Helper()
	if c.passes == nil {
		c.net.t.Fatalf("%s was added without the option Sponsored", c.Name)
	}
	c.passes[key] = &wire.Pass{
		Sponsor: sponsor, Expiry: c.net.now.Add(p.Lasts), Calls: p.Calls, Bytes: p.Bytes, PeriodSeconds: uint32(p.Period / time.Second),
	}
}

// chargePasses does what a gateway does with a submission, and returns the outcome of one that it refuses, or nil.
func (n *Network) chargePasses(b Bundle, h *wire.Header) *Outcome {
	var charges []pass.Charge
	for i, leg := range b.Legs {
		if leg.chain.passes == nil {
			continue
		}
		e := wire.Entry{Header: *h, Leg: leg.leg}
		e.Leg.Pass = leg.chain.passes[e.Leg.Signer]
		chain := &wire.Chain{Name: leg.chain.Name, Options: wire.ChainOptions{Sponsors: []app.Account{sponsor}}}
		bytes := len(codec.Encode(&e))
		if no := pass.Check(chain, &e.Leg, bytes, n.now); no != nil {
			return n.refused(no)
		}
		charges = append(charges, pass.ChargeOf(new(wire.Network), leg.chain.ID, chain.Name, i, &e.Leg, bytes))
	}
	return n.refused(n.meter.Charge(charges, n.now))
}

func (n *Network) refused(no *refusal.Error) *Outcome {
	for _, c := range n.chains {
		if no != nil && c.Name == no.Chain {
			return &Outcome{Err: &app.Error{Code: string(no.Code), Detail: no.Message}, Culprit: c, t: n.t}
		}
	}
	return nil
}
