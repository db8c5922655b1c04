package client

import (
	"context"
	"slices"
	"sort"

	"harborline.example/harborline/internal/protocol/wire"
)

// A gateway that filters a span cannot prove that it has left nothing out. So a follower of an account goes by that account's signed
// history, and its watch only says when to look. Events have no such index, so a follower of those alone gets the whole chain.

// asked is the part of a filter that the gateway applies.
func (f Filter) asked() wire.Filter {
	if f.Account == (PublicKey{}) && !f.Unproven {
		return wire.Filter{}
	}
	return f.whole()
}

func (f Filter) whole() wire.Filter { return wire.Filter{Account: f.Account, Events: f.Events} }

func (f Filter) keep(outcomes []ChainOutcome) []ChainOutcome {
	whole := f.whole()
	if whole.KeepsAll() {
		return outcomes
	}
	keeps := whole.Matcher()
	return slices.DeleteFunc(outcomes, func(o ChainOutcome) bool {
		return !keeps(&wire.Listed{Call: wire.Call{Signer: o.Signer}, Outcome: wire.Outcome{Events: o.Events}})
	})
}

// readAhead is all of an account's outcomes from a follower's place up to a position. One page serves many spans while it catches up.
type readAhead struct {
	outcomes []ChainOutcome
	next     wire.Cursor
}

func (f *follower) goesByHistory() bool {
	return f.filter.Account != (PublicKey{}) && !f.wanted.Unproven
}

// holdsBack reports whether a span is not worth its proof yet. It then becomes the start of the next.
func (f *follower) holdsBack(span *Span, ahead *readAhead) bool {
	return f.goesByHistory() && len(span.Outcomes)+len(ahead.outcomes) == 0 && ahead.next.Slot <= span.Until && !f.idler.mayProve()
}

// complete gives a span all that the account's history has of its slots.
func (f *follower) complete(ctx context.Context, span *Span, ahead *readAhead) error {
	if !f.goesByHistory() {
		if f.pace.whole {
			span.Outcomes = Filter{Account: f.wanted.Account}.keep(span.Outcomes)
			f.pace.readSpan(len(span.Outcomes))
		}
		return nil
	}
	f.idler.rest()
	if ahead.next.Slot == 0 {
		ahead.next = f.next
		ahead.next.Slot = span.From
	}
	for ahead.next.Slot <= span.Until {
		page, err := f.verifier.history(ctx, span.Chain,
			HistoryOptions{Account: f.wanted.Account, Cursor: ahead.next.String(), OldestFirst: true, Limit: wire.MaxListed})
		if err != nil {
			return err
		}
		ahead.outcomes = append(ahead.outcomes, f.wanted.keep(page.Outcomes)...)
		ahead.next, _ = wire.ParseCursor(page.Next) // the client has made it
		f.pace.readPage(page, ahead.next.Slot)
	}
	end := sort.Search(len(ahead.outcomes), func(i int) bool { return ahead.outcomes[i].Slot > span.Until })
	span.Outcomes, ahead.outcomes = ahead.outcomes[:end:end], ahead.outcomes[end:]
	return nil
}
