package resolve

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// With new results only the verdicts must stay. The chain may have other appointments and other work, so it may ask for the time, or
// owe a heartbeat, in other slots than the log has.

// alignReports takes an admitted report that is not the oldest unconfirmed one. If no verdict differs, it has the others build on it.
//
// A replica without this stops where it applies, so it changes no root of any version.
func (c *Chain) alignReports(admitted *wire.Report) (aligned bool) {
	rest := c.unconfirmed
	for len(rest) > 0 && len(rest[0].Verdicts) == 0 && (rest[0].Slot <= admitted.Slot || len(admitted.Verdicts) > 0) {
		rest = rest[1:]
	}
	if len(admitted.Verdicts) > 0 {
		if len(rest) == 0 || !sameVerdicts(rest[0].Report, admitted) {
			return false
		}
		rest = rest[1:]
	}
	if len(rest) > 0 && rest[0].Slot <= admitted.Slot {
		return false
	}
	if c.unconfirmed = slices.Clone(rest); len(rest) > 0 {
		next := *rest[0].Report
		next.Prev = admitted.Slot
		c.unconfirmed[0] = ownReport{&next, hashReport(&next)}
	}
	return true
}
