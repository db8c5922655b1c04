package cli

import (
	"errors"
	"fmt"
	"strings"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/recovery"
)

var errUndecided = errors.New(`every end of the log costs something, so choose one of those under "Before you sign". Nothing has been signed`)

// endView is an end of the log that the admins may choose, with its cost.
type endView struct {
	Slot   wire.Slot `json:"last_kept_slot"`
	Undoes []string  `json:"undoes"`
	Waits  []string  `json:"waits"`
}

// checkEnds lists the ends among the warnings too, since those reach the admins who sign a file.
func (v *surveyView) checkEnds(plan *recovery.Plan) {
	s, last := v.survey, plan.Era.Kept.Last().Slot
	if v.Undecided = plan.Undecided; v.Undecided {
		v.warn("Batches are lost, and every end of the log costs something, so none is suggested. The plan above is that for the last.")
	} else if len(s.Cuts) > 0 {
		v.warn("Batches are lost, so the log can end in more than one slot. The plan above is that for slot %d.", last)
	}
	names := func(chains []wire.ChainID) []string {
		all := []string{}
		for _, chain := range chains {
			all = append(all, s.End.Network.Chain(chain).Name)
		}
		return all
	}
	for _, cut := range s.Cuts {
		end := endView{cut.Last().Slot, names(cut.Undoes), names(cut.Waits)}
		v.Ends = append(v.Ends, end)
		if cut.End == s.End && plan.Era.Lossless {
			v.warn("An end that loses no slot %s.", end.cost())
		} else {
			v.warn("--lose-after %d %s.", end.Slot, end.cost())
		}
		if cut.Reopens && (!s.Runs || cut.End != s.End) {
			v.warnOfReopening(end.Slot)
		}
	}
	if len(s.Cuts) == 0 && !s.Runs && s.Reopens(last) {
		v.warnOfReopening(last)
	}
}

// cost names every chain, since the admins choose by that.
func (v endView) cost() string {
	undoes, waits := "undoes no further work that a chain has run", "leaves no chain waiting"
	if len(v.Undoes) > 0 {
		undoes = "undoes the later work of " + strings.Join(v.Undoes, ", ")
	}
	if len(v.Waits) > 0 {
		waits = fmt.Sprintf("leaves %s waiting for a lost batch", strings.Join(v.Waits, ", "))
	}
	return undoes + ", and " + waits
}

func (v *surveyView) warnOfReopening(end wire.Slot) {
	v.warn("An end at slot %d keeps lost batches, and undoes their give-up. A chain that has run them stops, unless it has a saved "+
		"state from between them and that slot. You must then go back further.", end)
}
