package client

import (
	"context"
	"time"

	"harborline.example/harborline/internal/protocol/errand"
)

// ErrandState is what has become of an errand.
type ErrandState string

// An errand is open until it has committed or lapsed.
const (
	ErrandOpen      ErrandState = "open"
	ErrandCommitted ErrandState = "committed"
	ErrandLapsed    ErrandState = "lapsed"
	// ErrandForfeited takes the place of a lapse if the home has lost a bundle that may have carried the errand on its other chains.
	ErrandForfeited ErrandState = "forfeited"
)

var errandStates = map[string]ErrandState{
	errand.EventPlaced: ErrandOpen, errand.EventDone: ErrandCommitted, errand.EventLapsed: ErrandLapsed, errand.EventForfeited: ErrandForfeited,
}

// Errand is the word of an errand's home, verified.
type Errand struct {
	State ErrandState
	// Outcome has placed it, carried it or ended it. Lookup gives the other legs of one that has committed.
	Outcome ChainOutcome
}

// ErrandsIn returns the ids of the errands that a call has placed, from its events on a chain.
func ErrandsIn(home ChainID, events []Event) (ids []Hash) {
	for _, news := range errand.Read(home, events) {
		if news.Placed != nil {
			ids = append(ids, news.ID)
		}
	}
	return ids
}

// Errand finds an errand in its home's history. The error has CodeNotFound if that has placed none with the id.
func (c *Client) Errand(ctx context.Context, home string, id Hash) (*Errand, error) {
	for options := (HistoryOptions{Account: PublicKey(id)}); ; {
		page, err := c.History(ctx, home, options)
		if err != nil {
			return nil, err
		}
		for i := range page.Outcomes {
			if e := c.errandIn(home, id, &page.Outcomes[i]); e != nil {
				return e, nil
			}
		}
		if options.Cursor = page.Next; !page.More {
			return nil, newError(CodeNotFound, "%s has placed no errand %s", home, id)
		}
	}
}

// AwaitErrand is Errand once that is no longer open.
func (c *Client) AwaitErrand(ctx context.Context, home string, id Hash) (*Errand, error) {
	cursor, err := c.CursorSince(ctx, time.Now()) // before the history, so the two overlap
	if err != nil {
		return nil, err
	}
	if e, err := c.Errand(ctx, home, id); err != nil || e.State != ErrandOpen {
		return e, err
	}
	for span, err := range c.FollowMatching(ctx, home, cursor, Filter{Account: PublicKey(id)}) {
		if err != nil {
			return nil, err
		}
		for i := range span.Outcomes {
			if e := c.errandIn(home, id, &span.Outcomes[i]); e != nil && e.State != ErrandOpen {
				return e, nil
			}
		}
	}
	return nil, ctx.Err()
}

// errandIn returns the last that an outcome says of an errand, or nil.
func (c *Client) errandIn(home string, id Hash, o *ChainOutcome) (e *Errand) {
	chain, _ := c.Network().ChainNamed(home)
	for _, news := range errand.Read(chain, o.Events) {
		if news.ID == id {
			e = &Errand{errandStates[news.Event], *o}
		}
	}
	return e
}
