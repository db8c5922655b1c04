package explorer

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxShownEvents are shown of one outcome.
const maxShownEvents = 8

// history is a page of the outcomes of an account or of a chain, newest first.
type history struct {
	Rows []historyRow `json:"rows"`
	// Older is the bookmark from which the next page goes on, if there may be one.
	Older string `json:"older,omitempty"`
	// Further has the next outcome of each chain that has none in Rows, so that no chain can keep another's out of sight.
	Further []historyRow `json:"further,omitempty"`
	// Chains lists those that have outcomes here, or may have older ones. Each has pages of its own.
	Chains []string `json:"chains,omitempty"`
	// Silent lists the chains that did not answer.
	Silent []string `json:"silent,omitempty"`
	// Late lists the chains with rows that belong on an earlier page, for which they did not answer.
	Late []string `json:"late,omitempty"`
}

type historyRow struct {
	mark       mark
	refused    abortedBundle // zero unless the log may have a better reason than the outcome
	idleLapse  bool
	ID         wire.ID       `json:"id"`
	Chain      string        `json:"chain"`
	Slot       wire.Slot     `json:"slot"`
	Millis     int64         `json:"time_ms,omitzero"` // since 1970
	Signer     sig.PublicKey `json:"signer,omitzero"`
	Method     string        `json:"method"`
	Refusals   []refusal     `json:"refusals,omitempty"` // why it aborted
	Events     []eventRow    `json:"events"`
	MoreEvents int           `json:"more_events,omitzero"`
}

type eventRow struct {
	Name string `json:"name"`
	Data string `json:"data"`
}

func (e *explorer) history(ctx context.Context, account sig.PublicKey, chains []chainVersion, before bookmark, skipped ...string) history {
	if account == (sig.PublicKey{}) { // which would select all outcomes
		return history{}
	}
	return e.outcomes(ctx, account, chains, before, skipped...)
}

// outcomes merges a page of each chain. It ends where the first of those does, so that it leaves nothing out.
// The zero account selects all outcomes. The skipped chains are not asked, and count as silent.
func (e *explorer) outcomes(ctx context.Context, account sig.PublicKey, chains []chainVersion, before bookmark, skipped ...string) history {
	shown := history{Silent: slices.Clone(skipped)}
	var answered []wire.ChainID
	var end mark
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, c := range chains {
		chain, _ := e.network.ChainNamed(c.name)
		asking.Go(func() {
			reply, err := e.source.Listing(ctx, chain,
				wire.Selection{Account: account, Cursor: before.markOf(chain).cursorOn(chain), Limit: accountRows})
			mu.Lock()
			defer mu.Unlock()
			var outcomes []wire.Listed
			if err == nil {
				outcomes, _ = wire.SplitListing(reply.Data) // a quorum signed it
			}
			if err != nil || !inRange(&reply.Listing.Statement, outcomes) {
				shown.Silent = append(shown.Silent, c.name)
				return
			}
			answered = append(answered, chain)
			if l := &reply.Listing.Statement; l.More && (mark{l.Next, chain}).compare(end) > 0 {
				end = mark{l.Next, chain}
			}
			if len(outcomes) > 0 || reply.Listing.Statement.More {
				shown.Chains = append(shown.Chains, c.name)
			}
			for i := range outcomes {
				shown.Rows = append(shown.Rows, e.historyRow(account, chain, &outcomes[i]))
			}
		})
	}
	asking.Wait()
	slices.Sort(shown.Silent)
	slices.Sort(shown.Chains)
	all, seen := shown.Rows, map[string]bool{}
	slices.SortFunc(all, func(a, b historyRow) int { return b.mark.compare(a.mark) })
	nextSlot := end.Slot // in which the next page may begin
	if len(all) > accountRows && all[accountRows].mark.compare(end) >= 0 {
		end, nextSlot = all[accountRows-1].mark, all[accountRows].Slot
	}
	// A bundle's legs share a slot, so a page that would part them leaves all of that slot to the next.
	if nextSlot == end.Slot && slices.ContainsFunc(all, func(r historyRow) bool { return r.Slot == end.Slot && r.mark.chain != end.chain }) &&
		all[0].Slot > end.Slot {
		end = mark{Position: wire.Position{Slot: end.Slot + 1}}
	}
	shown.Rows = nil
	for i, row := range all {
		if i < accountRows && row.mark.compare(end) >= 0 {
			shown.Rows = append(shown.Rows, row)
		} else if !seen[row.Chain] {
			shown.Further = append(shown.Further, row)
		}
		seen[row.Chain] = true
	}
	for _, row := range shown.Rows {
		if before.Slot != 0 && row.mark.compare(before.mark) >= 0 && !slices.Contains(shown.Late, row.Chain) {
			shown.Late = append(shown.Late, row.Chain)
		}
	}
	if end != (mark{}) {
		silent := make([]wire.ChainID, len(shown.Silent))
		for i, name := range shown.Silent {
			silent[i], _ = e.network.ChainNamed(name)
		}
		shown.Older = before.next(end, answered, silent).String()
	}
	shown.Rows, shown.Further = slices.DeleteFunc(shown.Rows, isIdleLapse), slices.DeleteFunc(shown.Further, isIdleLapse)
	e.explainAborts(ctx, shown.Rows)
	return shown
}

// isIdleLapse marks the call that a chain makes at the end of an errand which has committed. It does nothing.
func isIdleLapse(row historyRow) bool { return row.idleLapse }

// inRange reports whether a chain's page lies where it was asked for. One that claims later slots, or ends where it
// began, would keep the pages of all chains from moving on.
func inRange(l *wire.Listing, outcomes []wire.Listed) bool {
	outside := func(p wire.Position) bool {
		return p.Slot > l.Newest || (l.Cursor.Slot != 0 && p.Compare(l.Cursor) >= 0)
	}
	if l.More && outside(l.Next) {
		return false
	}
	return !slices.ContainsFunc(outcomes, func(o wire.Listed) bool { return outside(o.Position) })
}

// concerns reports whether an account has made an event's call, or is named in it. All concern the zero account.
func concerns(account, actor sig.PublicKey, event wire.Event) bool {
	return account == (sig.PublicKey{}) || actor == account || strings.Contains(string(event.Data), account.String())
}

func (e *explorer) historyRow(account sig.PublicKey, chain wire.ChainID, l *wire.Listed) historyRow {
	row := historyRow{
		mark: mark{l.Position, chain}, ID: l.Outcome.ID, Chain: e.chainName(chain), Slot: l.Slot,
		Millis: l.Time.Std().UnixMilli(), Signer: errand.Actor(l.Call, l.Outcome.Events), Method: l.Method,
		idleLapse: l.Method == errand.Lapse && l.Outcome.Place.Batch == wire.ScheduledBatch && len(l.Outcome.Events) == 0,
	}
	if reason := l.Outcome.Reason; reason.Cause != wire.Committed {
		culprit := cmp.Or(l.Outcome.Culprit, chain)
		row.Refusals = []refusal{e.refusalOf(culprit, reason)}
		if reason.Cause == wire.Failed && (culprit != chain || reason.Name == app.ErrMessages.Code) {
			row.refused = abortedBundle{l.Outcome.ID, l.Outcome.Place, l.Slot, chain, culprit}
		}
	}
	for _, event := range l.Outcome.Events {
		switch {
		case !concerns(account, row.Signer, event):
		case len(row.Events) == maxShownEvents:
			row.MoreEvents++
		default:
			row.Events = append(row.Events, eventRow{event.Name, excerpt(event.Data)})
		}
	}
	return row
}
