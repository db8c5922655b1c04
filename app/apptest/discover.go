package apptest

import (
	"errors"
	"reflect"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/dryrun"
	"harborline.example/harborline/internal/protocol/wire"
)

// Prepare completes a bundle as the clients' Prepare does. It finds the messages, and a deciding leg that works if the
// bundle names none. If a leg fails all the same, Run shows why.
func (n *Network) Prepare(b Bundle) Bundle {
	n.t.Helper()
	if b.Decider != nil {
		return n.Discover(b)
	}
	h, attempts := n.header(b, 0), map[app.ChainID]Bundle{}
	best, _ := dryrun.ChooseDecider(&h, n.entry, false, func(decider app.ChainID) (legs []app.Tried, _ error) {
		if h.Decider = decider; decider != 0 {
			b.Decider = n.chains[decider-1]
		}
		attempts[decider], legs = n.discover(b)
		dryrun.DenyHolds(&h, n.entry, legs)
		return legs, nil
	})
	return attempts[best]
}

// entry is what the registry would say of a chain's holds.
func (n *Network) entry(id app.ChainID) *wire.Chain {
	config := n.chains[id-1].config
	return &wire.Chain{Contended: config.Contended, HoldsFor: config.HoldsFor}
}

// Discover returns the bundle with the messages that its legs would send now. Like a client's dry run, it tries each leg
// with what the others have sent and set, until nothing changes. If a leg fails, Run shows why.
func (n *Network) Discover(b Bundle) Bundle {
	n.t.Helper()
	b, _ = n.discover(b)
	return b
}

// discover also returns what each leg did with those messages.
func (n *Network) discover(b Bundle) (_ Bundle, legs []app.Tried) {
	n.t.Helper()
	var known app.Trial
	for range wire.MaxMessages + wire.MaxAmounts + 2 { // each round but the first and the last settles one
		found := app.Trial{}
		for _, a := range b.Amounts {
			found.Amounts = append(found.Amounts, app.TrialAmount{Name: a.Name, Setter: a.Setter, Min: a.Min, Max: a.Max})
		}
		if known.Amounts == nil {
			known.Amounts = slices.Clone(found.Amounts)
		}
		legs = nil
		for _, leg := range b.Legs {
			tried := Query[app.Tried](leg.chain, app.TryQuery, dryrun.TrialOf(&leg.leg, app.Trial{
				Discover: true, Messages: known.Messages, Amounts: known.Amounts, Decides: leg.chain == b.Decider,
			}))
			legs = append(legs, tried)
			found.Messages = append(found.Messages, tried.Sent...)
			for _, set := range tried.Set {
				at := slices.IndexFunc(found.Amounts, func(a app.TrialAmount) bool { return a.Name == set.Name })
				found.Amounts[at].Value = set.Value
			}
		}
		if reflect.DeepEqual(found, known) {
			b.Messages, b.tried = nil, legs
			for _, m := range found.Messages {
				b.Messages = append(b.Messages, app.Message(m))
			}
			return b, legs
		}
		known = found
	}
	n.t.Fatalf("the legs' messages or amounts keep changing one another")
	return b, legs
}

// traceBlame passes an abort on to the leg whose failure left the bundle without a message.
func (b *Bundle) traceBlame(o *Outcome) {
	refusal, aborted := errors.AsType[*app.Error](o.Err)
	if !aborted || len(b.tried) != len(b.Legs) {
		return
	}
	culprit := slices.IndexFunc(b.Legs, func(leg Leg) bool { return leg.chain == o.Culprit })
	if at := dryrun.Starver(b.tried, culprit, refusal.Code); at >= 0 {
		o.Culprit, o.Err = b.Legs[at].chain, &app.Error{Code: b.tried[at].Code, Detail: b.tried[at].Detail}
	}
}
