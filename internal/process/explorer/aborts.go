package explorer

import (
	"context"
	"sync"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/recent"
	"harborline.example/harborline/internal/protocol/wire"
)

// lastAborts returns those of bundles, and then those of transactions.
func lastAborts(source Source) (list []gateway.Finished) {
	for _, bundles := range []bool{true, false} {
		list = append(list, source.Recent(recent.KeptAborts, func(f *gateway.Finished) bool {
			return f.Cause != wire.Committed && (len(f.Chains()) > 1) == bundles
		})...)
	}
	return list
}

// describedAtOnce bounds the aborts that one refresh looks up. The others get their details from later refreshes.
const describedAtOnce = 20

// abortRow is a recent abort. The gateway remembers little of it, so the details come from a chain and from storage.
type abortRow struct {
	recentRow
	Details *historyRow `json:"details,omitempty"`
}

func (e *explorer) aborts(ctx context.Context) (rows []abortRow) {
	ctx, cancel := context.WithTimeout(ctx, chainWait)
	defer cancel()
	list := e.recentRows(lastAborts(e.source))
	var asking sync.WaitGroup
	asked := 0
	for _, row := range list {
		if _, known := e.abortDetails.get(row.ID); !known && asked < describedAtOnce {
			asked++
			asking.Go(func() { e.describeAbort(ctx, row) })
		}
	}
	asking.Wait()

	details := make([]historyRow, len(list))
	for i, row := range list {
		details[i], _ = e.abortDetails.get(row.ID)
	}
	e.explainAborts(ctx, details)
	for i, row := range list {
		if rows = append(rows, abortRow{recentRow: row}); details[i].Refusals != nil {
			rows[i].Details = &details[i]
		}
	}
	return rows
}

// describeAbort keeps the row that the history of the first chain to answer has for an abort. It keeps none if no chain tells its outcome.
func (e *explorer) describeAbort(ctx context.Context, abort recentRow) {
	chains := make([]wire.ChainID, len(abort.Chains))
	for i, name := range abort.Chains {
		chains[i], _ = e.network.ChainNamed(name)
	}
	asked := e.lookUp(ctx, abort.ID, chains)
	first := e.firstSaved(ctx, abort.ID, asked)
	if first.found == nil {
		return
	}
	leg := &first.found.Legs[first.found.Header.LegOn(first.chain)]
	for _, o := range asked.progress[first.chain].GetOutcomes() {
		var proven wire.ProvenOutcome
		_ = codec.Decode(o.GetProvenOutcome(), &proven) // this gateway encoded it
		listed := wire.Listed{Position: wire.Position{Slot: wire.Slot(o.GetSlot())}, Outcome: proven.Outcome}
		row := e.historyRow(leg.Signer, first.chain, &listed)
		row.Millis, row.Signer, row.Method = o.GetTime().AsTime().UnixMilli(), leg.Signer, leg.Method
		e.abortDetails.put(abort.ID, row, 2*recent.KeptAborts)
	}
}
