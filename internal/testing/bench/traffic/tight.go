package traffic

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Tight accounts start empty on every chain, and try to spend more than they are paid. So their balances stay near
// zero, where a call must wait for the open legs that take from the same balance. They follow the users in the keyring.
const (
	tightAccounts = 8
	// tightIncome, times the tight share, is the share of the users' payments that go to a tight account.
	tightIncome = 0.25
	// tightCircle is the share of tight accounts' payments that go to a tight account.
	tightCircle = 0.5
)

func (g *Generator) tightAccount(r *random) int { return g.config.Users + r.below(tightAccounts) }

// recipient returns whom a user's payment goes to. It has its own random numbers, so the rest of the submission does
// not depend on the tight share.
func (g *Generator) recipient(usual sig.PublicKey, number uint64, leg int) sig.PublicKey {
	r := newRandom(g.config.Seed, streamTightIncome, number*wire.MaxLegs+uint64(leg))
	if r.chance(g.config.TightShare * tightIncome) {
		return g.keys.public(g.tightAccount(&r))
	}
	return usual
}

// planTight has a tight account pay on one chain, or from one chain to each of some others.
func (g *Generator) planTight(plan *Plan, bundle bool, r *random) {
	user := g.tightAccount(r)
	pay := func(chain int) bank.Payment {
		p := bank.Payment{To: g.payee(chain, r, &plan.keyless), Amount: drawAmount(r)}
		if r.chance(tightCircle) {
			p.To = g.keys.public(g.tightAccount(r))
		}
		return p
	}
	plan.Tight, plan.FailureCode = true, app.ErrInsufficient.Code
	if !bundle {
		chain := g.anyChain.draw(r)
		plan.Legs, plan.Culprit = []Leg{g.leg(chain, user, bank.CallTransfer, pay(chain))}, g.chains[chain].ID
		return
	}
	ranks := g.shapes.draw(r)
	payer := r.below(len(ranks))
	plan.Legs, plan.Culprit = make([]Leg, len(ranks)), g.chains[ranks[payer]].ID
	var paid bank.Flow
	for i, chain := range ranks {
		id := g.chains[chain].ID
		if plan.Decider == 0 && g.chains[chain].App == exchange.Name {
			plan.Decider = id
		}
		if i == payer {
			continue
		}
		p := pay(chain)
		paid.Send = append(paid.Send, bank.Remittance{Chain: id, To: p.To, Amount: p.Amount})
		plan.Messages = append(plan.Messages, bank.Message(plan.Culprit, id, p))
		plan.Legs[i] = g.leg(chain, user, bank.CallReceive,
			bank.Flow{Receive: []bank.Remittance{{Chain: plan.Culprit, To: p.To, Amount: p.Amount}}})
	}
	plan.Legs[payer] = g.leg(ranks[payer], user, bank.CallSend, paid)
}

func (g *Generator) tightAccounts() (list []sig.PublicKey) {
	for user := g.config.Users; g.config.TightShare > 0 && user < g.config.Users+tightAccounts; user++ {
		list = append(list, g.keys.public(user))
	}
	return list
}
