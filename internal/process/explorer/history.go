package explorer

import (
	"cmp"
	"context"
	"strings"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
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
	// Parted says that the page ends inside a slot, so that other legs of its last bundles may be on later pages.
	Parted bool `json:"parted,omitzero"`
	// Errand is set on the first page of an account that is an errand's id.
	Errand *errandState `json:"errand,omitempty"`
}

type historyRow struct {
	mark       mark
	refused    abortedBundle // zero unless the log may have a better reason than the outcome
	idleLapse  bool
	news       []errand.News // of the errand whose id the page's account is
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

// isIdleLapse marks the call that a chain makes at the end of an errand which has committed. It does nothing.
func isIdleLapse(row historyRow) bool { return row.idleLapse }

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
	for _, news := range errand.Read(chain, l.Outcome.Events) {
		if news.ID == sig.Hash(account) {
			row.news = append(row.news, news)
		}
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

// rowOf is the row of an outcome that was looked up. It lacks the signer and the call.
func (e *explorer) rowOf(chain wire.ChainID, o *pb.Outcome) historyRow {
	var proven wire.ProvenOutcome
	_ = codec.Decode(o.GetProvenOutcome(), &proven) // this gateway encoded it
	row := e.historyRow(sig.PublicKey{}, chain, &wire.Listed{Position: wire.Position{Slot: wire.Slot(o.GetSlot())}, Outcome: proven.Outcome})
	row.Millis = o.GetTime().AsTime().UnixMilli()
	return row
}
