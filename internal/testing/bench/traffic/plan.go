package traffic

import (
	"encoding/json"
	"fmt"

	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Plan is a submission before it is padded and signed, with what must become of it.
type Plan struct {
	Number uint64
	// Lane, unless zero, is that of all its legs, in which they have its Number. Whoever sends it chooses one.
	Lane     uint32
	Legs     []Leg
	Messages []wire.LegMessage
	Decider  wire.ChainID
	Amounts  wire.OpenAmounts
	Values   []uint64 // of the amounts, once it has committed
	Hot      bool     // a bundle with a leg on exchange-0
	// Culprit is the chain whose leg must fail with FailureCode. It is zero if the submission must commit.
	Culprit     wire.ChainID
	FailureCode string
	Tight       bool // it spends from a nearly empty account on the Culprit, so it may also commit
	Resend      bool // to be sent again through another gateway
	Size        int  // of the encoded submission, unless it is larger without any padding

	keyless chainAccount // that it pays
}

// Leg is one call of a plan.
type Leg struct {
	Chain  wire.ChainID
	User   int
	Signer sig.PublicKey
	Method string
	Args   []byte // JSON

	// As in app.Invocation:
	Key     sig.PublicKey
	Session bool
	Time    wire.Time
}

// Bundle reports whether the plan has several legs.
func (p *Plan) Bundle() bool { return len(p.Legs) > 1 }

// Valid reports whether the submission must commit.
func (p *Plan) Valid() bool { return p.Culprit == 0 }

const (
	maxAmount = 100 // of a payment
	maxLots   = 5   // of an order
	// passiveShare of the pairs of exchange transactions are an order that is priced to rest, and its cancel. The
	// others are two orders that are priced to trade. So a book keeps only orders whose cancel is due or was lost.
	passiveShare = 0.8
	// A passive order's price lies from crossTicks past the mark, where it may meet another, to restTicks short of it.
	crossTicks = 2
	restTicks  = 12
)

// lags are how many pairs apart the two submissions of a pair lie: from milliseconds to seconds at usual rates.
var lags = [...]uint64{32, 256, 2048, 8192}

// pairOf matches each even number with one later odd number. Each lag is a multiple of len(lags), so the odd
// number can tell which lag it has.
func pairOf(number uint64) (pair uint64, second bool) {
	pair, second = number/2+lags[len(lags)-1], number%2 == 1
	if second {
		pair -= lags[pair%uint64(len(lags))]
	}
	return pair, second
}

// Plan returns submission number i. It is cheap: it neither pads nor signs.
func (g *Generator) Plan(i uint64) *Plan {
	own := newRandom(g.config.Seed, streamPlan, i)
	plan := &Plan{Number: i, Resend: own.chance(g.config.ResendShare), Size: g.drawSize(&own)}

	// A pair shares its kind and its chain, so that a cancel can find its order without a search.
	pair, second := pairOf(i)
	shared := newRandom(g.config.Seed, streamPair, pair)
	bundle := len(g.chains) > 1 && shared.chance(g.config.BundleShare)
	if tight := newRandom(g.config.Seed, streamTight, pair); tight.chance(g.config.TightShare) {
		g.planTight(plan, bundle, &own)
		return plan
	}
	if bundle {
		g.planBundle(plan, &own)
		return plan
	}
	var leg Leg
	switch chain := g.anyChain.draw(&shared); {
	case g.chains[chain].App == cards.Name:
		user := g.sender(chain, &own)
		leg = g.leg(chain, user, cards.CallMove, g.move(user, &own))
	case g.chains[chain].App != exchange.Name:
		payment := bank.Payment{To: g.recipient(g.payee(chain, &own, &plan.keyless), i, 0), Amount: drawAmount(&own)}
		leg = g.leg(chain, g.sender(chain, &own), bank.CallTransfer, payment)
	case !shared.chance(passiveShare):
		leg = g.leg(chain, g.sender(chain, &own), exchange.CallOrder, g.takingOrder(&own))
	case second:
		leg = g.leg(chain, g.sender(chain, &shared), exchange.CallCancel, g.passiveOrder(pair, &shared).Ticket)
	default:
		leg = g.leg(chain, g.sender(chain, &shared), exchange.CallOrder, g.passiveOrder(pair, &shared))
	}
	plan.Legs = []Leg{leg}
	return plan
}

func (g *Generator) leg(chain, user int, method string, args any) Leg {
	return Leg{Chain: g.chains[chain].ID, User: user, Signer: g.keys.public(user), Method: method, Args: encode(args)}
}

func encode(args any) []byte {
	data, err := json.Marshal(args)
	if err != nil {
		panic(fmt.Sprintf("traffic: %T is not JSON: %v", args, err))
	}
	return data
}

func drawAmount(r *random) uint64 { return uint64(1 + r.below(maxAmount)) }

func (g *Generator) sender(chain int, r *random) int {
	return g.members[chain].near(g.users.draw(r), r)
}

// move takes a turn, and reveals if that fills the round. All players have the same secret, so the sixth move
// opens all six turns, deals and pays, whichever moves came before it.
func (g *Generator) move(user int, r *random) cards.Move {
	secret := cards.Bytes32{1}
	return cards.Move{
		Table: uint32(g.keysOf.draw(r)), BuyIn: cards.TurnCost,
		Commitment: cards.Commit(g.keys.public(user), secret), Reveal: secret,
	}
}

// orderAt draws an order that is priced this many ticks past the mark, towards the other side.
func (g *Generator) orderAt(ticks int64, r *random) exchange.Order {
	market, side := uint8(g.markets.draw(r)), exchange.Buy
	if r.chance(0.5) {
		side, ticks = exchange.Sell, -ticks
	}
	return exchange.Order{
		Ticket: exchange.Ticket{Market: market, Side: side, Price: exchange.FirstMark(market) + ticks},
		Size:   int64(1 + r.below(maxLots)),
	}
}

// takingOrder trades with the best orders there are, and with the operator if those run out.
func (g *Generator) takingOrder(r *random) exchange.Order {
	return g.orderAt(exchange.OperatorSpread, r)
}

func (g *Generator) passiveOrder(id uint64, r *random) exchange.Order {
	order := g.orderAt(int64(crossTicks-r.below(crossTicks+restTicks+1)), r)
	order.ID = id
	return order
}
