package exchange

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// A market that release 0.1.0 opened is in session 0. Positions that were last written then have no stop, and cannot
// be listed. But a healthy one can bear a move of its maintenance margin, so the session ends when the mark moves
// further than that from where 0.1.0 left it.

var legacyMarks = app.NewTable[uint8, int64]("legacy-mark")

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
func (m *market) legacyReach(r app.Reader, price int64) int64 {
	if m.Session != 0 {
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
