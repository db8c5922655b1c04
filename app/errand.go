package app

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// Limits of an errand. The limit on state bounds how many are open.
const (
	MaxErrandBytes     = errand.MaxBytes // as JSON, with its calls' arguments
	MaxErrandLife      = errand.MaxLife
	MaxErrandDepth     = errand.MaxDepth // of errands that are placed inside each other
	MaxLapsedArgsBytes = 2 << 10
)

// The refusals that concern errands.
var (
	ErrErrandExists = NewError("errand_exists", "an equal errand is open: tell them apart by a memo")
	ErrNoErrand     = NewError("no_errand", "the errand is done, has lapsed, or was never placed")
	ErrErrandShape  = NewError("errand_shape", "the bundle's chains, deciding leg or open amounts are not the errand's")
)

// Errand is a bundle that a program wants to be made in its name. A courier, whom nobody trusts, submits it. It commits once or
// lapses once.
type Errand struct {
	// Party names one of this chain's accounts without a key, in up to 64 bytes of text. Every call's Signer is its PartyAccount.
	Party string
	// Within is how long it may be carried.
	Within time.Duration
	// Legs are on different chains. One without calls is added for this chain, unless it has one.
	Legs []ErrandLeg
	// Decider is the chain whose leg runs last and holds no key, or 0. A contended chain's leg mostly has to.
	Decider ChainID
	Amounts []OpenAmount
	// Memo tells it from an errand that is otherwise equal, and ends at the same time.
	Memo string
	// Lapsed, unless it is zero, is made if the errand has not committed by its end.
	Lapsed LaterCall
}

// ErrandLeg is what a party does on one chain.
type ErrandLeg struct {
	chain ChainID
	calls []LaterCall
}

// LaterCall is a call with its arguments.
type LaterCall struct {
	method string
	args   any
}

// On returns a leg with one call. Its arguments are written as JSON.
func On(chain ChainID, method string, args any) ErrandLeg {
	return ErrandLeg{chain: chain}.Then(method, args)
}

// Then adds a further call to the leg.
func (l ErrandLeg) Then(method string, args any) ErrandLeg {
	l.calls = append(slices.Clip(l.calls), LaterCall{method, args})
	return l
}

// Later names a call that Scheduled has declared, for Errand.Lapsed.
func Later(method string, args any) LaterCall { return LaterCall{method, args} }

// PartyAccount is the account, on every chain, of a party of one chain's program. Anyone can pay it, and only that program's
// errands can act for it.
func PartyAccount(home ChainID, party string) Account { return errand.PartyAccount(home, party) }

// PlaceErrand asks for a bundle. Like a write, that counts only if the running call commits.
//
// The running call is no part of that bundle, and stays committed if the errand lapses. So move value in the errand's own leg on
// this chain, and not here.
//
// An errand spends where no session's limits reach. So if a session has signed, it is refused with ErrNotAuthorized unless it is placed
// inside PayTo, after that has counted what it pays, as by CountSpending.
func (c *Context) PlaceErrand(e Errand) error {
	terms, data, err := c.writeErrand(&e)
	if err != nil {
		return c.fail(refusal(err))
	}
	if c.session && !c.useCount() {
		return c.fail(ErrNotAuthorized.Withf("a session cannot place an errand that its call does not count against the session's limits"))
	}
	return c.place(&terms, data, e.Lapsed)
}

func (c *Context) place(terms *errand.Terms, data []byte, lapsed LaterCall) error {
	end := lapsing{ID: errand.IDOf(data), Party: PartyAccount(c.chain, terms.Party)}
	if c.forfeits || !quirk.Of(c).UndatedErrands {
		end.Placed = c.time
	}
	if lapsed.method != "" {
		args, err := c.scheduledArgs(terms.Until.Std(), lapsed.method, lapsed.args)
		if err != nil {
			return c.fail(err)
		} else if end.Method, end.Args = lapsed.method, args; len(args) > MaxLapsedArgsBytes {
			return c.fail(ErrTooLarge.Withf("the arguments of an errand's Lapsed may have %d bytes", MaxLapsedArgsBytes))
		}
	}
	if c.getOwn(errandKey(end.ID)) != nil {
		return c.fail(ErrErrandExists)
	} else if err := c.countErrand(end.ID, 1); err != nil {
		return c.fail(err)
	}
	for part := range slices.Chunk(data, errand.PartBytes) {
		c.Emit(errand.EventPlaced, errand.Notice{ID: end.ID, Party: end.Party, Board: errand.Board, Part: part})
	}
	args, err := c.encodeJSON(end)
	if err != nil {
		return c.fail(refusal(err))
	}
	c.appointForErrand(end.ID, terms.Until, errand.Lapse, args)
	return nil
}

// writeErrand returns an errand's terms and bytes, which every chain can read again.
func (c *Context) writeErrand(e *Errand) (t errand.Terms, data []byte, err error) {
	switch {
	case quirk.Of(c).NoErrands:
		return t, nil, ErrFailed.Withf("the network's rules have no errands yet")
	case c.genesis:
		return t, nil, ErrFailed.Withf("no courier hears of a genesis or a migration, so only a call can place an errand")
	case e.Within < time.Millisecond || e.Within > MaxErrandLife:
		return t, nil, ErrBadArguments.Withf("an errand lasts from 1 ms to %v", MaxErrandLife)
	}
	t = errand.Terms{Home: c.chain, Party: e.Party, Until: wire.TimeOf(c.Time().Add(e.Within)), Depth: c.depth + 1, Memo: e.Memo, Decider: e.Decider}
	for _, a := range e.Amounts {
		t.Amounts = append(t.Amounts, errand.Amount(a))
	}
	if !slices.ContainsFunc(e.Legs, func(l ErrandLeg) bool { return l.chain == c.chain }) {
		t.Legs = append(t.Legs, errand.Leg{Chain: c.chain})
	}
	for _, l := range e.Legs {
		leg := errand.Leg{Chain: l.chain, Calls: make([]errand.Step, len(l.calls))}
		for i, call := range l.calls {
			if leg.Calls[i].Method = call.method; call.args != nil {
				if leg.Calls[i].Args, err = c.encodeJSON(call.args); err != nil {
					return t, nil, err
				}
			}
		}
		t.Legs = append(t.Legs, leg)
	}
	if err := t.Check(); err != nil {
		return t, nil, ErrBadArguments.Withf("%v", err)
	}
	if data, err = c.encodeJSON(t); err == nil {
		_, err = readErrand(jsonMode(quirk.Of(c)), data)
	}
	return t, data, err
}
