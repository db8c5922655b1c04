package traffic

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
)

const (
	saleShare = 0.3            // of cards legs; the others are buy-ins
	overdraft = app.MaxCounter // more than any account has
)

// shapes draws the chains of a bundle.
type shapes struct {
	chains int
	legs   []float64 // the shares of bundles with 2, 3, ... legs
	// If rank 0 is exchange-0, it is placed by hotShare alone, and plain starts at rank 1.
	hotShare float64
	plain    zipf
}

func newShapes(c Config, chains int) shapes {
	s := shapes{chains: chains, plain: newZipf(min(c.Exchange, 1), chains, c.ChainSkew)}
	forced := 0.0 // a bundle on every chain is hot whatever the share, so the others are hot less often
	for i, share := range c.Legs {
		s.legs = append(s.legs, share/sum(c.Legs))
		if 2+i >= chains {
			forced += s.legs[i]
		}
	}
	if c.Exchange > 0 && c.HotShare > forced {
		s.hotShare = (c.HotShare - forced) / (1 - forced)
	}
	return s
}

// draw returns the ranks of distinct chains, in order.
func (s *shapes) draw(r *random) []int {
	count := 2
	for x := r.unit(); count-1 < len(s.legs) && x >= s.legs[count-2]; count++ {
		x -= s.legs[count-2]
	}
	count = min(count, s.chains)
	ranks := make([]int, 0, count)
	if s.plain.first == 1 && (count == s.chains || r.chance(s.hotShare)) {
		ranks = append(ranks, 0)
	}
	for len(ranks) < count {
		ranks = append(ranks, s.drawOther(ranks, r))
	}
	slices.Sort(ranks)
	return ranks
}

// drawOther draws again while it hits a taken chain. Under a skew so steep that it keeps doing so, the busiest free
// chain has nearly all the weight that is left.
func (s *shapes) drawOther(taken []int, r *random) int {
	for range 32 {
		if rank := s.plain.draw(r); !slices.Contains(taken, rank) {
			return rank
		}
	}
	rank := s.plain.first
	for slices.Contains(taken, rank) {
		rank++
	}
	return rank
}

// role is what a leg does, besides sending or receiving value. The earliest role in a bundle pays for the others.
type role int

const (
	rolePayment role = iota
	roleMargin
	roleTrade
	roleBuyIn
	roleSale
)

// part is a leg in the making.
type part struct {
	chain, user int
	role        role
	flow        bank.Flow
	amount      uint64 // what it receives, or if it is the payer what it spends besides
	buyer       int    // of a card that it sells
}

// planBundle has one leg pay each of the others by a message.
func (g *Generator) planBundle(plan *Plan, r *random) {
	parts := g.castParts(plan, r)
	payer := &parts[0]
	for i := range parts {
		if parts[i].role < payer.role {
			payer = &parts[i]
		}
	}
	for i := range parts {
		p := &parts[i]
		if p == payer {
			continue
		}
		from, to, signer := g.chains[payer.chain].ID, g.chains[p.chain].ID, g.keys.public(p.user)
		account := g.recipient(signer, plan.Number, i)
		p.buyer = payer.user
		p.flow.Receive = []bank.Remittance{{Chain: from, Amount: p.amount}}
		if account != signer {
			p.flow.Receive[0].To = account
		}
		sent := bank.Remittance{Chain: to, Amount: p.amount}
		if account != signer || p.user != payer.user {
			sent.To = account
		}
		payer.flow.Send = append(payer.flow.Send, sent)
		plan.Messages = append(plan.Messages, bank.Message(from, to, bank.Payment{To: account, Amount: p.amount}))
	}
	culprit := -1
	if r.chance(g.config.FailingShare) {
		culprit = r.below(len(parts))
	}
	plan.Legs = make([]Leg, len(parts))
	for i, p := range parts {
		method, args, refusal := g.call(p, plan.Number, i == culprit, r)
		plan.Legs[i] = g.leg(p.chain, p.user, method, args)
		if i == culprit {
			plan.Culprit, plan.FailureCode = plan.Legs[i].Chain, refusal.Code
		}
	}
}

// castParts chooses the chains, roles and signers. One user signs every leg on a chain that funds it, but a sale.
func (g *Generator) castParts(plan *Plan, r *random) []part {
	ranks := g.shapes.draw(r)
	plan.Hot = ranks[0] == 0 && g.config.Exchange > 0
	parts := make([]part, len(ranks))
	user, crossTrade := g.users.draw(r), r.chance(g.config.CrossTradeShare)
	for i, chain := range ranks {
		user = g.members[chain].near(user, r)
		p := part{chain: chain, user: user, amount: drawAmount(r), buyer: g.users.draw(r)}
		switch name := g.chains[chain].App; {
		case name == exchange.Name && plan.Decider == 0:
			p.role, plan.Decider = roleTrade, g.chains[chain].ID
		case name == exchange.Name && crossTrade:
			p.role, crossTrade = roleTrade, false
		case name == exchange.Name:
			p.role = roleMargin
		case name == cards.Name && r.chance(saleShare):
			p.role, p.user = roleSale, g.sender(chain, r)
		case name == cards.Name:
			p.role = roleBuyIn
		}
		parts[i] = p
	}
	return parts
}

// call makes a part's call, and returns the refusal that it meets if it is to fail. The header's messages are the
// same either way, so the other legs succeed and have to be rolled back.
func (g *Generator) call(p part, number uint64, fail bool, r *random) (method string, args any, refusal *app.Error) {
	switch p.role {
	case roleTrade:
		order := g.takingOrder(r)
		if fail { // nothing ever rests at so good a price
			order = g.orderAt(-exchange.OperatorSpread, r)
		}
		order.FillOrKill, order.Flow = true, p.flow
		return exchange.CallOrder, order, exchange.ErrNotFilled
	case roleBuyIn:
		if fail {
			p.amount = overdraft
		}
		buyIn := cards.BuyIn{Table: uint32(g.keysOf.draw(r)), Amount: p.amount, Flow: p.flow}
		return cards.CallBuyIn, buyIn, app.ErrInsufficient
	case roleSale:
		card := cards.Card{Edition: g.keys.public(p.user), Number: number}
		if fail {
			card.Edition[0]++
		}
		return cards.CallSell, cards.Sale{Card: card, Buyer: g.keys.public(p.buyer), Flow: p.flow}, cards.ErrNotOwner
	}
	if len(p.flow.Send) > 0 {
		if fail {
			p.flow.Send[0].Amount = overdraft
		}
		return bank.CallSend, p.flow, app.ErrInsufficient
	}
	if fail {
		p.flow.Receive[0].Amount++
	}
	return bank.CallReceive, p.flow, bank.ErrWrongPayment
}
