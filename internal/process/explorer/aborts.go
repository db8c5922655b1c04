package explorer

import (
	"context"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/sig"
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
	Details *abortDetails `json:"details,omitempty"`
}

type abortDetails struct {
	historyRow
	Legs []abortedLeg `json:"legs"`
}

type abortedLeg struct {
	Chain   string        `json:"chain"`
	Signer  sig.PublicKey `json:"signer"`
	Methods []string      `json:"methods"`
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

	details, outcomes := make([]abortDetails, len(list)), make([]historyRow, len(list))
	for i, row := range list {
		details[i], _ = e.abortDetails.get(row.ID)
		outcomes[i] = details[i].historyRow
	}
	e.explainAborts(ctx, outcomes)
	for i, row := range list {
		if rows = append(rows, abortRow{recentRow: row}); outcomes[i].Refusals != nil {
			rows[i].Details = &abortDetails{outcomes[i], details[i].Legs}
		}
	}
	return rows
}

// describeAbort keeps the row that the history of the first chain to answer has for an abort, and each leg's calls. It keeps none if no chain tells its outcome.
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
	found, err := e.withAllLegs(ctx, abort.ID, asked.progress[first.chain].GetPlace(), first.found)
	if err != nil {
		return // a later refresh tries again
	}
	var legs []abortedLeg
	for i, chain := range found.Header.Chains() {
		if !slices.Contains(found.Missing, chain) {
			leg := abortedLeg{Chain: e.chainName(chain), Signer: found.Legs[i].Signer}
			for _, call := range found.Legs[i].Calls() {
				leg.Methods = append(leg.Methods, call.Method)
			}
			legs = append(legs, leg)
		}
	}
	for _, o := range asked.progress[first.chain].GetOutcomes() {
		e.abortDetails.put(abort.ID, abortDetails{e.rowOf(first.chain, o), legs}, 2*recent.KeptAborts)
	}
}
