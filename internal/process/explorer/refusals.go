package explorer

import (
	"cmp"
	"context"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// At least the last keptRefusals of aborted bundles need not be looked for in the log again.
const keptRefusals = 4096

// refusal is one chain's reason for an abort.
type refusal struct {
	Chain string `json:"chain"`
	Code  string `json:"code"`
}

// abortedBundle is as one chain's history has it.
type abortedBundle struct {
	id             wire.ID
	place          wire.Place
	slot           wire.Slot
	chain, culprit wire.ChainID
}

func (e *explorer) refusalOf(chain wire.ChainID, reason wire.Reason) refusal {
	return refusal{e.chainName(chain), cmp.Or(reason.Name, reason.Cause.String())}
}

// explainAborts adds the other legs' refusals to rows. An outcome has only the first in the log, and it is chance which that is.
func (e *explorer) explainAborts(ctx context.Context, rows []historyRow) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), extraWait) // a silent chain may have used up the page's time
	defer cancel()
	for i, row := range rows {
		if row.refused == (abortedBundle{}) {
			continue
		}
		others, whole := e.refusals.get(row.refused)
		if !whole && ctx.Err() == nil {
			if others, whole = e.otherRefusals(ctx, row.refused); whole {
				e.refusals.put(row.refused, others, keptRefusals)
			}
		}
		rows[i].Refusals = append(row.Refusals, others...)
	}
}

// otherRefusals reads the log from a bundle's abort on. The result is whole if reading again could add nothing.
func (e *explorer) otherRefusals(ctx context.Context, b abortedBundle) (others []refusal, whole bool) {
	var chains, heard []wire.ChainID
	newest := max(b.slot, e.newestSlot())
	for slot := b.slot; slot <= b.slot+lateSlots && (slot == b.slot || len(heard) < len(chains)); slot++ {
		if slot > newest {
			return others, false
		}
		proven, err := e.source.Slice(ctx, b.chain, slot)
		if err != nil {
			return others, false // the row is true without them
		}
		each := func(visit func(wire.ChainID, *wire.Verdict)) {
			for _, report := range proven.Slice.Reports {
				for _, v := range report.Verdicts {
					if v.ID == b.id && v.Place == b.place && !slices.Contains(heard, report.Chain) {
						visit(report.Chain, &v)
					}
				}
			}
		}
		each(func(chain wire.ChainID, v *wire.Verdict) { // the verdict that ended the bundle names its chains
			if chain == b.culprit {
				chains, heard = v.Chains, append(heard, chain)
			}
		})
		each(func(chain wire.ChainID, v *wire.Verdict) {
			if slices.Equal(v.Chains, chains) && slices.Contains(chains, chain) {
				if heard = append(heard, chain); v.Reason.Cause != wire.Committed {
					others = append(others, e.refusalOf(chain, v.Reason.Valid()))
				}
			}
		})
	}
	return others, true
}
