package simulate

import (
	"bytes"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/protocol/wire/wiretest"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// One seed in sponsorsEvery has a sponsor on each chain, if its rules allow that. Its users have passes, and a free rider has none
// that holds.
const sponsorsEvery = 13

var freeRide = []byte("free ride")

func (r *run) drawSponsors(g *wire.Genesis) {
	for i := 0; i < len(g.Chains) && r.result.Seed%sponsorsEvery == 1 && wire.Rules(g.Version).Since4(); i++ {
		g.Chains[i].Options.Sponsors = []sig.PublicKey{wiretest.Sponsor.Public()}
	}
}

func (r *run) sponsored(chain wire.ChainID) bool {
	return len(r.Network.Chain(chain).Options.Sponsors) > 0
}

// givePass allows a rate that a burst of one user's calls can pass.
func (r *run) givePass(s *wire.Submission, leg int) {
	if r.sponsored(s.Header.Legs[leg].Chain) {
		expiry := wire.TimeOf(r.Now().AddDate(100, 0, 0)) // past any jump of a clock
		wiretest.GivePass(r.Network, s, leg, wire.Pass{Expiry: expiry, Calls: 6, Bytes: 1 << 20, PeriodSeconds: 1})
	}
}

// rideFree sends an honest gateway a call whose pass is missing, forged or expired.
func (r *run) rideFree(chain wire.ChainID) {
	if !r.sponsored(chain) || !r.Chance(0.3) {
		return
	}
	s := wiretest.Sign(r.Network, &wire.Submission{
		Header: wire.Header{Network: r.Network.ID, Expiry: wire.TimeOf(r.Now().Add(time.Minute)), Legs: []wire.LegRef{{Chain: chain}}},
		Legs:   []wire.Leg{{Method: callDo, Memo: freeRide}},
	}, sig.Ed25519)
	switch r.Rand.IntN(3) {
	case 0:
		r.givePass(s, 0)
		s.Legs[0].Pass.Calls++
	case 1:
		wiretest.GivePass(r.Network, s, 0, wire.Pass{Expiry: 1, Calls: 1, Bytes: 1 << 20, PeriodSeconds: 1})
	}
	r.traffic.byID[s.Header.ID()] = &submission{Submission: s, id: s.Header.ID(), plan: new(traffic.Plan)} // liars are asked about it
	r.saw("path/free rider")
	r.onGateway(func(m *machine, g *gateway.Gateway) {
		session := g.Open("free rider", func([]gateway.Update) {})
		if submit, _ := session.Check(r.Now().Add(m.Skew), []gateway.Submission{{Bytes: codec.Encode(s)}}); submit != nil {
			submit()
		}
		r.After(time.Second, func() {
			if m.Core == g {
				m.Do(session.Close)
			}
		})
	})
}

func (t *twin) checkSponsored(leg *wire.Leg) {
	t.holds(logRules, !bytes.Equal(leg.Memo, freeRide), "an honest gateway has stored a leg without a valid pass for chain %d", t.chain)
}
