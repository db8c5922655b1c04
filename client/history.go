package client

import (
	"cmp"
	"context"
	"time"

	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// HistoryOptions choose a page of a chain's outcomes. The zero value is the newest 20.
type HistoryOptions struct {
	// Account, unless it is zero, keeps the outcomes that it signed, or that have an event which names it.
	Account PublicKey
	// Cursor is the last page's Next, or the number of a slot. A page begins just before that slot, or with OldestFirst at it.
	Cursor      string
	OldestFirst bool
	Limit       int // at most 100
}

// Page is every outcome that was asked for, from a cursor to Next.
type Page struct {
	Outcomes []ChainOutcome
	// Next is the cursor from which to go on. With OldestFirst it also finds what comes after the last page.
	Next string
	// More says that the page stops short of the end of history. It may then be short, or even empty.
	More bool
	Slot Slot // the newest that counts
}

// History returns a page of a chain's final outcomes. It is verified, also that none is left out, and is as fresh as a
// default Read. If a recovery has lost slots before the cursor, it fails with CodeRolledBack.
func (c *Client) History(ctx context.Context, chain string, options HistoryOptions) (*Page, error) {
	id, err := chainNamed(c.network, chain)
	if err != nil {
		return nil, err
	}
	cursor, err := wire.ParseCursor(options.Cursor)
	if err != nil {
		return nil, newError(CodeMalformed, "%v", err)
	}
	req, err := options.request(chain)
	if err != nil {
		return nil, err
	}
	req.Cursor = options.Cursor
	want := proof.WantedListing{Chain: id, AtLeast: c.verifier.Newest(), Selection: wire.Selection{
		Account: options.Account, OldestFirst: options.OldestFirst, Cursor: cursor.Position,
		Limit: req.GetLimit(),
	}}
	if cursor.Bare() && !want.OldestFirst { // going backwards from a slot skips nothing
		cursor = wire.Cursor{}
	}
	page, err := call(ctx, c.caller, c.routeTo(id), func(ctx context.Context, l *link) (*Page, error) {
		if checkCursor(c.network, id, cursor) != nil {
			return nil, nil //nolint:nilnil,nilerr // no other gateway is to be asked
		}
		want := want
		want.AtLeast = min(want.AtLeast, c.verifier.Newest()) // which falls in a new era
		began := time.Now()
		reply, err := l.unary.History(ctx, req)
		if err != nil {
			return nil, err
		}
		want.Waited = time.Since(began)
		page, err := c.verifier.verifyPage(ctx, l, want, reply)
		if err = cmp.Or(err, followsCursor(c.network, id, cursor)); err != nil {
			return nil, unverified(l, err)
		}
		return page, nil
	})
	if page == nil {
		err = cmp.Or(checkCursor(c.network, id, cursor), err)
	}
	return page, err
}

func (o HistoryOptions) request(chain string) (*pb.HistoryRequest, error) {
	if o.Limit < 0 || o.Limit > wire.MaxListed {
		return nil, newError(CodeTooLarge, "a page has 1 to %d outcomes, not %d", wire.MaxListed, o.Limit)
	}
	req := &pb.HistoryRequest{
		Chain: chain, Cursor: o.Cursor, Limit: uint32(cmp.Or(o.Limit, wire.DefaultListed)), OldestFirst: o.OldestFirst, CanonicalOnly: true,
	}
	if o.Account != (PublicKey{}) {
		req.Account = o.Account.String()
	}
	return req, nil
}

func (v *verifier) verifyPage(ctx context.Context, l *link, want proof.WantedListing, reply *pb.HistoryResponse) (*Page, error) {
	judge, err := v.judgeLate(ctx, l, reply.GetFinalHeader(), want.Waited)
	if err != nil {
		return nil, err
	}
	listing, outcomes, err := judge.Listing(want, reply.GetSignedListing(), reply.GetData(), reply.GetFinalHeader())
	if err != nil {
		return nil, err
	}
	next, err := cursorAt(judge, want.Chain, listing.Next)
	if err != nil {
		return nil, err
	}
	page := &Page{Next: next.String(), More: listing.More, Slot: listing.Newest}
	for i := range outcomes {
		page.Outcomes = append(page.Outcomes, chainOutcomeOf(v.network, &outcomes[i]))
	}
	return page, nil
}

func chainOutcomeOf(n *Network, l *wire.Listed) ChainOutcome {
	return listedOutcome(l, nameOf(n, l.Outcome.Culprit))
}

func listedOutcome(l *wire.Listed, culprit string) ChainOutcome {
	o := &l.Outcome
	return ChainOutcome{
		ID: o.ID, Place: o.Place, Slot: l.Slot, Index: l.Index, Time: timeOf(l.Time), Signer: errand.Actor(l.Call, o.Events),
		Method: l.Method, Reason: o.Reason, Culprit: culprit, Result: o.Result, Events: o.Events,
	}
}

// timeOf keeps zero as zero.
func timeOf(t wire.Time) time.Time {
	if t == 0 {
		return time.Time{}
	}
	return t.Std()
}
