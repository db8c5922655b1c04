package exchange

import (
	"math/bits"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// A market that release 0.1.0 opened is in session 0, and positions that were last written then have no stop. At the
// switch to version 3 of the rules the healthy ones get theirs, and the others are counted. While a market may have a
// position without a stop, its session ends when the mark is further from where 0.1.0 left it than a healthy one can bear.

var (
	legacyMarks     = app.NewTable[uint8, int64]("legacy-mark")
	legacyPositions = app.NewCounters[uint8]("legacy-positions") // by market
	legacyCounted   = app.NewConstants[app.None, bool]("legacy-counted")
)

// newRepair declares the steps that run at that switch.
func newRepair() *app.Application {
	a := app.New(Name, 1)
	app.MigrateCounters(a, held, giveStops)
	app.Migrate(a, func(ctx *app.Context) error {
		legacyCounted.Set(ctx, app.None{}, true)
		return nil
	})
	return a
}

func giveStops(ctx *app.Context, owner app.Account, markets uint64) error {
	for ; markets != 0; markets &= markets - 1 {
		m, err := loadMarket(&ctx.View, uint8(bits.TrailingZeros64(markets)))
		if err != nil {
			return err
		}
		switch h := m.holding(&ctx.View, owner); {
		case !h.legacy || h.closedOut:
		case m.healthy(h.position):
			err = m.replace(ctx, h, h.position)
		default: // its stop could be nearer than others were promised, or already passed
			err = legacyPositions.Add(ctx, m.ID, 1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func legacyIsCounted(state *app.View) bool {
	if quirk.Of(state).Unrepaired {
		return false
	}
	counted, _ := legacyCounted.Get(state, app.None{})
	return counted
}

// uncountLegacy comes before a position is replaced.
func (m *market) uncountLegacy(ctx *app.Context, h holding) error {
	if !h.legacy || h.closedOut || !legacyIsCounted(&ctx.View) {
		return nil
	}
	return legacyPositions.Take(ctx, m.ID, 1)
}

func (m *market) legacyMark(r app.Reader) int64 {
	if mark, ok := legacyMarks.Get(r, m.ID); ok {
		return mark
	}
	return m.Mark
}

func (m *market) noteLegacyMark(ctx *app.Context) {
	if m.Session == 0 {
		legacyMarks.Set(ctx, m.ID, m.legacyMark(ctx))
	}
}

// legacyReach is reach for the positions without a stop.
func (m *market) legacyReach(r *app.View, price int64) int64 {
	if m.Session != 0 || (legacyIsCounted(r) && legacyPositions.Get(r, m.ID) == 0) {
		return price
	}
	left := market{Mark: m.legacyMark(r)}
	return min(max(price, left.Mark-left.maintenanceMargin()), left.Mark+left.maintenanceMargin())
}

// coverDeficit has the operator pay what a position owes, if it can. Only a position that 0.1.0 left unhealthy can
// owe anything. Others may have withdrawn that as profit, and nobody would take it over.
func (m *market) coverDeficit(ctx *app.Context, p *position) error {
	deficit := -m.equity(*p)
	if deficit <= 0 || bank.Balances.Get(ctx, m.Operator) < uint64(deficit) {
		return nil
	}
	p.Cash += deficit
	return takeMargin(ctx, m.Operator, deficit)
}
