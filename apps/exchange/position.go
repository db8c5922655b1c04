package exchange

import (
	"encoding/binary"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// position is an account's stake in one market. Cash is its margin, less what it paid for lots, plus what it got for
// them. Keeping no entry price means that nothing is ever divided, so nothing is lost to rounding.
type position struct {
	Size int64 // lots; negative if short
	Cash int64
}

// held has a bit for each market in which the account has a position, so that queries need not try them all.
// As a counter, it does not make an account's trades in different markets conflict.
var held = app.NewCounters[app.Account]("held")

func positionKey(account app.Account, market uint8) string {
	return string(append(append(append(make([]byte, 0, 48), "position/"...), account[:]...), market))
}

// holding is a position as it was loaded. It is stored as its size and cash in 8 bytes each, and its session in 4.
type holding struct {
	position
	owner     app.Account
	key       string
	stored    bool
	legacy    bool // release 0.1.0 stored it, with no session, and counted no stop
	closedOut bool // its session has ended, so its lots have turned into cash
	stop      stop // at which it is counted
}

func (m *market) holding(state *app.View, account app.Account) holding {
	key := positionKey(account, m.ID)
	b := state.Get(key)
	h := holding{owner: account, key: key, stored: b != nil}
	if b == nil {
		return h
	}
	h.position = position{Size: int64(binary.BigEndian.Uint64(b)), Cash: int64(binary.BigEndian.Uint64(b[8:]))}
	number := uint32(0)
	if h.legacy = len(b) == 16; !h.legacy {
		number = binary.BigEndian.Uint32(b[16:])
		h.stop = m.stopOf(h.position, number)
	}
	if number != m.Session {
		price, _ := closing.Get(state, session{m.ID, number})
		h.position, h.closedOut = position{Cash: h.Cash + h.Size*price}, true
	}
	return h
}

func (p position) encode() []byte {
	size := binary.BigEndian.AppendUint64(make([]byte, 0, 20), uint64(p.Size))
	return binary.BigEndian.AppendUint64(size, uint64(p.Cash))
}

func (p position) lots() int64 { return max(p.Size, -p.Size) }

func (p position) plus(q position) position { return position{p.Size + q.Size, p.Cash + q.Cash} }

func (m *market) equity(p position) int64 { return p.Cash + p.Size*m.Mark }

func (m *market) healthy(p position) bool { return m.equity(p) >= p.lots()*m.maintenanceMargin() }

func (m *market) replace(ctx *app.Context, before holding, after position) error {
	key, value := before.key, after.encode()
	if !quirk.Of(ctx).NoStops {
		if err := m.uncountLegacy(ctx, before); err != nil {
			return err
		}
		if err := moveStop(ctx, before.stop, m.stopOf(after, m.Session)); err != nil {
			return err
		}
		value = binary.BigEndian.AppendUint32(value, m.Session)
	}
	if after == (position{}) {
		if !before.stored {
			return nil
		}
		ctx.Delete(key)
		return held.TakeUncapped(ctx, before.owner, 1<<m.ID)
	}
	ctx.Set(key, value)
	if !before.stored {
		return held.Add(ctx, before.owner, 1<<m.ID)
	}
	return nil
}

var errMargin = app.ErrInsufficient.Withf("the signer has too little free margin")

func takeMargin(ctx *app.Context, account app.Account, amount int64) error {
	if bank.Balances.Take(ctx, account, uint64(amount)) != nil {
		return errMargin
	}
	return nil
}

// release frees the equity that a position has beyond its initial margin.
func (m *market) release(ctx *app.Context, account app.Account, p *position) error {
	excess := m.equity(*p) - p.lots()*m.initialMargin()
	if excess <= 0 {
		return nil
	}
	p.Cash -= excess
	return bank.Balances.Add(ctx, account, uint64(excess))
}

// fill trades lots of a resting order and returns their number. If its owner could not carry them, as after the mark
// has moved, it refunds the whole order instead and returns zero.
func (m *market) fill(ctx *app.Context, side Side, o resting, lots int64) (int64, error) {
	before := m.holding(&ctx.View, o.owner)
	after := before.plus(position{Size: side.sign() * lots, Cash: lots * (o.margin - side.sign()*o.price)})
	if after.lots() > MaxSize || !m.healthy(after) || (m.staleQuote(side, o) && !quirk.Of(ctx).NoStops) {
		return 0, m.drop(ctx, side, o)
	}
	// Also if the position grows, so that it comes out the same in whatever order a group's trades commit.
	if err := m.release(ctx, o.owner, &after); err != nil {
		return 0, err
	}
	m.announce(ctx, EventFill, side, o, lots)
	return lots, m.replace(ctx, before, after)
}

// take adds a trade to the signer's position and settles its margin with the signer's balance. A position that
// grows or turns over needs its initial margin, and one that shrinks only its maintenance margin.
func (m *market) take(ctx *app.Context, trade position) error {
	signer := ctx.Signer()
	before := m.holding(&ctx.View, signer)
	after := before.plus(trade)
	if after.lots() > MaxSize {
		return ErrPositionLimit
	}
	margin := m.initialMargin()
	if after.lots()+trade.lots() == before.lots() {
		margin = m.maintenanceMargin()
	}
	lacking := max(after.lots()*margin-m.equity(after), 0)
	if lacking > 0 {
		if err := takeMargin(ctx, signer, lacking); err != nil {
			return err
		}
		after.Cash += lacking
	}
	// A bad price pays the other side out of the position's equity. The part that the balance has covered is counted already.
	ctx.CountSpending(uint64(max(-m.equity(trade)-lacking, 0)))
	if err := m.release(ctx, signer, &after); err != nil {
		return err
	}
	return m.replace(ctx, before, after)
}

// Liquidation is the arguments of CallLiquidate.
type Liquidation struct {
	Market  uint8       `json:"market"`
	Account app.Account `json:"account"`
}

// Liquidated is the result of a liquidation.
type Liquidated struct {
	Size   int64 `json:"size" doc:"the lots taken over, at the mark price; negative if short"`
	Reward int64 `json:"reward" doc:"half of the position's equity"`
}

func liquidate(ctx *app.Context, l Liquidation) (Liquidated, error) {
	m, err := loadMarket(&ctx.View, l.Market)
	if err != nil {
		return Liquidated{}, err
	}
	h := m.holding(&ctx.View, l.Account)
	if h.collectable() { // a close-out came first, so there is nothing to take over
		return Liquidated{}, m.payOut(ctx, h)
	}
	p := h.position
	if m.healthy(p) {
		return Liquidated{}, ErrHealthy
	}
	if err := m.replace(ctx, h, position{}); err != nil {
		return Liquidated{}, err
	}
	returned := max(m.equity(p), 0) / 2
	if err := bank.Balances.Add(ctx, l.Account, uint64(returned)); err != nil {
		return Liquidated{}, err
	}
	p.Cash -= returned
	if err := m.coverDeficit(ctx, &p); err != nil {
		return Liquidated{}, err
	}
	taken := Liquidated{Size: p.Size, Reward: m.equity(p)}
	bank.Announce(ctx, EventLiquidation, TakenOver{l, taken})
	return taken, m.take(ctx, p)
}
