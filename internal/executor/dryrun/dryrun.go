// Package dryrun judges the legs of a dry run, and chooses a bundle's deciding leg by them. The Go client and the test
// kit share it, so that a test runs the bundle that a client would send.
package dryrun

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

// Registry gives a chain's entry.
type Registry func(wire.ChainID) *wire.Chain

// TrialOf returns a trial with the signer, the account and the calls of a leg.
func TrialOf(leg *wire.Leg, t app.Trial) app.Trial {
	t.Signer, t.Call, t.Args = leg.Signer, leg.Method, leg.Args
	if leg.Account != nil {
		t.Account = *leg.Account
	}
	for _, call := range leg.MoreCalls {
		t.Then = append(t.Then, app.TrialCall(call))
	}
	return t
}

// Failure is the position of the leg that would abort the submission, or -1. A leg that only missed a message is
// blamed last, since the leg that should have sent it may have failed first.
func Failure(legs []app.Tried) int {
	own := func(leg app.Tried) bool { return leg.Code != "" && leg.Code != app.ErrMessages.Code }
	if at := slices.IndexFunc(legs, own); at >= 0 {
		return at
	}
	return slices.IndexFunc(legs, func(leg app.Tried) bool { return leg.Code != "" })
}

// Starver returns the position of the leg that is really to blame when the leg at culprit aborts a bundle with this code,
// or -1 if the blame is right. A leg that failed in the dry run gave the bundle none of its messages, so their receiver
// fails too, and may be the first to say so.
func Starver(legs []app.Tried, culprit int, code string) int {
	missed := app.ErrMessages.Code
	if at := Failure(legs); at >= 0 && culprit >= 0 && code == missed && legs[culprit].Code == missed && legs[at].Code != missed {
		return at
	}
	return -1
}

// DenyHolds fails the legs that their chains would refuse a hold.
func DenyHolds(h *wire.Header, entry Registry, legs []app.Tried) {
	for i, ref := range h.Legs {
		if leg := &legs[i]; leg.Code == "" && len(leg.Holds) > 0 && len(h.Legs) > 1 && ref.Chain != h.Decider &&
			!h.MayHold(ref.Chain, entry(ref.Chain)) {
			leg.Code = wire.NoHold.String()
			leg.Detail = "it uses more than counters, which on this contended chain only the deciding leg may"
		}
	}
}

// DefaultDecider is the contended chain that seems to need it most: one that would hold no key for the others, then one
// that sets an amount, and then the first. It is 0 if there is none.
func DefaultDecider(h *wire.Header, entry Registry) (decider wire.ChainID) {
	most := -1
	for _, leg := range h.Legs {
		if len(h.Legs) == 1 || !entry(leg.Chain).Contended {
			continue
		}
		need := 0
		if !h.MayHold(leg.Chain, entry(leg.Chain)) {
			need += 2
		}
		if slices.ContainsFunc(h.Amounts, func(a wire.OpenAmount) bool { return a.Setter == leg.Chain }) {
			need++
		}
		if need > most {
			decider, most = leg.Chain, need
		}
	}
	return decider
}

// ChooseDecider calls try with the default deciding leg, and then with each that might do better. It returns the best.
// If none works, that is the one whose failure says most. With keepID it leaves the default only for a contended chain's sake.
func ChooseDecider(
	h *wire.Header, entry Registry, keepID bool, try func(decider wire.ChainID) ([]app.Tried, error),
) (best wire.ChainID, _ error) {
	runs := map[wire.ChainID][]app.Tried{}
	for decider := DefaultDecider(h, entry); ; {
		legs, err := try(decider)
		if err != nil {
			return 0, err
		}
		if len(runs) == 0 || Failure(legs) < 0 || (lacksTurn(runs[best]) && !lacksTurn(legs)) {
			best = decider
		}
		runs[decider] = legs
		next := betterDecider(h, entry, decider, legs)
		if next < 0 && !keepID {
			next = sharedWriter(h, decider, legs)
		}
		if next < 0 || runs[h.Legs[next].Chain] != nil {
			return best, nil
		}
		decider = h.Legs[next].Chain
	}
}

// lacksTurn reports whether a run failed only because a leg was not the deciding one.
func lacksTurn(legs []app.Tried) bool {
	at := Failure(legs)
	return at >= 0 && (legs[at].Code == wire.NoHold.String() || legs[at].Code == app.ErrUnknownAmount.Code)
}

// sharedWriter returns the position of the first leg that writes a key which other accounts may write too, unless the deciding leg
// has need of its turn, and otherwise -1. Bundles would queue for that key if the leg held it.
func sharedWriter(h *wire.Header, decider wire.ChainID, legs []app.Tried) int {
	if at := h.LegOn(decider); len(legs) == 1 || Failure(legs) >= 0 || (at >= 0 && len(legs[at].Holds) > 0) {
		return -1
	}
	return slices.IndexFunc(legs, func(leg app.Tried) bool { return leg.Shared })
}

// betterDecider returns the position of a leg that might do better as the deciding one, or -1.
func betterDecider(h *wire.Header, entry Registry, decider wire.ChainID, legs []app.Tried) int {
	if at := Failure(legs); at >= 0 {
		if lacksTurn(legs) || len(h.Amounts) > 0 { // a deciding leg needs no room for an amount's worst case
			return at
		}
		return -1
	}
	if at := h.LegOn(decider); at < 0 || len(legs[at].Holds) > 0 {
		return -1
	}
	for i, leg := range legs { // the deciding leg has no hot key, and this one may
		if len(leg.Holds) > 0 && entry(h.Legs[i].Chain).Contended {
			return i
		}
	}
	return -1
}
