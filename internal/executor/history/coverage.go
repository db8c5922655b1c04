package history

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// Gap is the slots past After, up to Until, whose records a store lacks.
type Gap struct {
	After, Until wire.Slot
	Time         wire.Time // none of them that the chain ran is later
}

// Coverage says which records a store has: all up to End, but for the gaps. It never changes in place.
type Coverage struct {
	End  Mark
	Gaps []Gap // oldest first, and apart
}

// NewestGap returns the zero Gap if history is complete.
func (c Coverage) NewestGap() Gap {
	if len(c.Gaps) == 0 {
		return Gap{}
	}
	return c.Gaps[len(c.Gaps)-1]
}

// Has reports whether all slots past one, up to another, are covered.
func (c Coverage) Has(after, until wire.Slot) bool {
	return until <= c.End.Slot &&
		!slices.ContainsFunc(c.Gaps, func(g Gap) bool { return max(g.After, after) < min(g.Until, until) })
}

// with also covers the slots between two marks. Only a chain that has run nothing has no time, so no gap ends there.
func (c Coverage) with(after, until Mark) Coverage {
	if until.Slot > c.End.Slot {
		c = c.without(Gap{c.End.Slot, until.Slot, until.Time})
		c.End = until
	}
	if after.Time == 0 {
		after.Slot = 0
	}
	var gaps []Gap
	for _, g := range c.Gaps {
		if g.Until <= after.Slot || g.After >= until.Slot {
			gaps = append(gaps, g)
			continue
		}
		if g.After < after.Slot {
			gaps = append(gaps, Gap{g.After, after.Slot, after.Time})
		}
		if g.Until > until.Slot {
			gaps = append(gaps, Gap{until.Slot, g.Until, g.Time})
		}
	}
	return Coverage{c.End, gaps}
}

// without has one more gap, joined with those that it touches.
func (c Coverage) without(gap Gap) Coverage {
	if gap.After >= gap.Until {
		return c
	}
	var before, behind []Gap
	for _, g := range c.Gaps {
		switch {
		case g.Until < gap.After:
			before = append(before, g)
		case g.After > gap.Until:
			behind = append(behind, g)
		default:
			gap = Gap{min(g.After, gap.After), max(g.Until, gap.Until), max(g.Time, gap.Time)}
		}
	}
	return Coverage{c.End, slices.Concat(before, []Gap{gap}, behind)}
}

// Code implements codec.Value.
func (c *Coverage) Code(coder *codec.Coder) {
	c.End.Code(coder)
	codec.List(coder, &c.Gaps, wire.MaxList)
}

// Code implements codec.Value.
func (g *Gap) Code(c *codec.Coder) {
	codec.Uint(c, &g.After)
	codec.Uint(c, &g.Until)
	codec.Uint(c, &g.Time)
}
