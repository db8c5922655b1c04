package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// A chain that has lost its state can take the results of some slots back. Executors' signatures do not say whether they were made
// before that or after. A page of history does, since it names its newest slot. So for such slots the client goes by history.

var errTakenBack = errors.New("the chain has taken that outcome back")

// outcomesNow returns what a chain's history has of some slots, by its executors' word from after all that it has taken back.
func (v *verifier) outcomesNow(ctx context.Context, chain ChainID, account PublicKey, from, until Slot) (all []ChainOutcome, _ error) {
	n := v.network
	options := HistoryOptions{Account: account, Cursor: n.CursorAt(from), OldestFirst: true, Limit: wire.MaxListed}
	for {
		page, err := v.history(ctx, n.Chain(chain).Name, options)
		if err != nil {
			return nil, err
		} else if page.Slot < n.Takebacks(chain).Through() {
			return nil, unreachable(errors.New("the gateway has yet to reach the chain's last checkpoint"))
		}
		if end := slices.IndexFunc(page.Outcomes, func(o ChainOutcome) bool { return o.Slot > until }); end >= 0 {
			return append(all, page.Outcomes[:end]...), nil
		}
		all, options.Cursor = append(all, page.Outcomes...), page.Next
		if next, _ := wire.ParseCursor(page.Next); !page.More || next.Slot > until {
			return all, nil
		}
	}
}

// mayBeTakenBack reports whether one of an ending's chains has run one of its slots again.
func (v *verifier) mayBeTakenBack(e *proof.Ending) bool {
	return slices.ContainsFunc(e.Chains(), func(chain ChainID) bool {
		taken := v.network.Takebacks(chain)
		return len(taken) > 0 && slices.ContainsFunc(e.Legs, func(l proof.Leg) bool { return taken.Cover(l.Attestation.Slot) })
	})
}

// checkStands holds each leg that may have been taken back to its chain's history.
func (v *verifier) checkStands(ctx context.Context, outcome *Outcome) error {
	for i := range outcome.Legs {
		leg := &outcome.Legs[i]
		chain, _ := v.network.ChainNamed(leg.Chain)
		if !v.network.Takebacks(chain).Cover(leg.Slot) {
			continue
		}
		listed, err := v.outcomesNow(ctx, chain, PublicKey{}, leg.Slot, leg.Slot)
		if err != nil {
			return err
		}
		for _, o := range listed {
			if leg.FromLog && o.ID == outcome.ID && isForfeit(o.Reason) { // the log has only the chain's old vote
				leg.Reason = o.Reason
			}
		}
		if !slices.ContainsFunc(listed, func(o ChainOutcome) bool { return o.ID == outcome.ID && leg.agreesWith(&o) }) {
			return errTakenBack
		}
	}
	return nil
}

func isForfeit(r Reason) bool { return r.Cause == wire.Failed && r.Name == string(CodeForfeited) }

// unlessForfeited gives an error for a bundle that stands on only some of its chains. Neither a commit nor an abort would be true.
func unlessForfeited(o *Outcome, err error) (*Outcome, error) {
	for i := 0; err == nil && o != nil && i < len(o.Legs); i++ {
		if leg := &o.Legs[i]; leg.FromLog && isForfeit(leg.Reason) {
			e := newError(CodeForfeited, "the bundle committed in slot %d, but this chain has since lost its leg", o.Slot)
			e.Chain = leg.Chain
			return nil, e
		}
	}
	return o, err
}

func (leg *LegOutcome) agreesWith(o *ChainOutcome) bool {
	sameEvent := func(a, b Event) bool { return a.Name == b.Name && bytes.Equal(a.Data, b.Data) }
	return leg.Place == o.Place && leg.Reason == o.Reason &&
		(leg.FromLog || (leg.Index == o.Index && bytes.Equal(leg.Result, o.Result) && slices.EqualFunc(leg.Events, o.Events, sameEvent)))
}

// renewSpan replaces the outcomes of the slots that the chain has run again.
func (f *follower) renewSpan(ctx context.Context, span *Span) error {
	for _, redo := range f.verifier.network.Takebacks(f.chain) {
		from, until := max(span.From, redo.From), min(span.Until, redo.Through)
		if from > until {
			continue
		}
		listed, err := f.verifier.outcomesNow(ctx, f.chain, f.wanted.Account, from, until)
		if err != nil {
			return err
		}
		firstOf := func(slot Slot) int {
			return sort.Search(len(span.Outcomes), func(i int) bool { return span.Outcomes[i].Slot >= slot })
		}
		span.Outcomes = slices.Replace(span.Outcomes, firstOf(from), firstOf(until+1), listed...)
	}
	return nil
}
