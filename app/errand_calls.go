package app

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"harborline.example/harborline/app/internal/appjson"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// These are the built-in calls that carry an errand and end it.
//
// An open errand has a counter of 1 on its home, which the home's leg takes and so does its lapse. So just one of them happens, once.
// The home's leg sends its word to each other chain, and no call but this one can send or receive that. So a bundle in which any leg
// acts for the party has the home's leg, and that in turn commits only with all the others.

// errStraddles refuses a bundle whose other legs may have run under rules in which any call could send and receive the reserved messages.
var errStraddles = ErrUnknownMethod.Withf("the bundle was ordered before the network's rules had errands and answers")

// errandPrefix makes keys that are too long for an application.
var errandPrefix = strings.Repeat("\x05", MaxKeyBytes)

func errandKey(id sig.Hash) string { return errandPrefix + string(id[:]) }

// countErrand holds only a counter, so a contended chain can be a home without deciding.
func (c *Context) countErrand(id sig.Hash, delta int64) *Error {
	key := errandKey(id)
	c.burn(FuelPerAccess + len(key))
	return c.host.Change(key, delta)
}

// UnnamedAppointmentKey is the AppointmentKey of a name that is the hash of nothing known, so that no application can replace it.
func UnnamedAppointmentKey(id sig.Hash) string {
	for i := range id {
		id[i] = ^id[i]
	}
	return AppointmentKey(id)
}

func (c *Context) appointForErrand(id sig.Hash, at wire.Time, method string, args []byte) {
	c.setAppointment(UnnamedAppointmentKey(id), len(id), codec.Encode(&Appointment{By: SchedulerOf(c.signer), At: at, Method: method, Args: args}))
}

func (p *program) declareErrands() {
	p.calls[errand.Call] = func(mode appjson.Mode, data []byte, _ int) (*Decoded, int, error) {
		terms, err := readErrand(mode, data)
		if err != nil {
			return &Decoded{err: refusal(err)}, 0, nil
		}
		e := &carrying{p, errand.IDOf(data), terms}
		if len(p.onGas) > 0 {
			return decodedGasCall(e.onGas(mode), nil), 0, nil
		}
		return &Decoded{body: e}, 0, nil
	}
	apart := map[string]binder{} // so that no submission makes it, and no application schedules it
	declare(origin{}, apart, new([]Method), errand.Lapse, "Ends an errand.", lapse)
	p.lapse = apart[errand.Lapse]
}

func readErrand(mode appjson.Mode, data []byte) (t errand.Terms, err error) {
	if len(data) > MaxErrandBytes {
		return t, ErrTooLarge.Withf("an errand may have %d bytes", MaxErrandBytes)
	}
	if err = mode.Decode(bytes.Clone(data), &t); err == nil {
		err = t.Check()
	}
	if err != nil {
		return t, ErrBadArguments.Withf("%v", err)
	}
	return t, nil
}

// carrying is the body of a leg of an errand's bundle.
type carrying struct {
	program *program
	id      sig.Hash
	errand.Terms
}

// begin judges the leg, and makes the party its signer. It returns the leg's position.
func (e *carrying) begin(ctx *Context) (own int, _ error) {
	own = slices.IndexFunc(e.Legs, func(leg errand.Leg) bool { return leg.Chain == ctx.chain })
	if ctx.straddles {
		return own, errStraddles
	} else if own < 0 || !e.fits(ctx) {
		return own, ErrErrandShape
	}
	done := errand.Notice{ID: e.id, Party: PartyAccount(e.Home, e.Party)}
	if ctx.chain == e.Home {
		if err := e.vouch(ctx); err != nil {
			return own, err
		}
		done.Board = errand.Board
	} else if word, _ := ctx.next(e.Home, ctx.chain); !bytes.Equal(word, errand.Word(e.id)) {
		return own, ErrMessages.Withf("the errand's home does not vouch for it")
	}
	ctx.Emit(errand.EventDone, done)
	ctx.signer, ctx.key, ctx.session, ctx.limited, ctx.depth = done.Party, Account{}, false, false, e.Depth
	return own, nil
}

func (e *carrying) run(ctx *Context) ([]byte, error) {
	own, err := e.begin(ctx)
	if err != nil {
		return nil, err
	}
	var calls []wire.LegCall
	for _, step := range e.Legs[own].Calls {
		calls = append(calls, wire.LegCall{Method: step.Method, Args: step.Args})
	}
	if len(calls) == 0 {
		return nil, nil
	}
	decoded := e.program.under[ctx.rules-1].decodeSeveral(calls, math.MaxInt)
	if decoded.err != nil {
		return nil, decoded.err
	}
	return decoded.body.run(ctx)
}

// fits keeps a courier from changing the chains, the deciding leg or the bounds. A dry run has no header, and is told only the bounds.
func (e *carrying) fits(ctx *Context) bool {
	var amounts wire.OpenAmounts
	if ctx.open != nil {
		amounts = ctx.open.declared
	}
	chains := ctx.chains
	if chains == nil {
		chains = []ChainID{ctx.chain}
	}
	return slices.Equal(amounts, e.OpenAmounts()) && (ctx.trial || (slices.Equal(chains, e.Chains()) && ctx.decider == e.Decider))
}

// vouch has the home use the errand up, and give its word to the other chains.
func (e *carrying) vouch(ctx *Context) error {
	late := wire.TimeOf(ctx.Time()) >= e.Until
	if ctx.forfeits && ctx.chains != nil { // the log has its yes, so that was in time
		late = false
	}
	if late || ctx.countErrand(e.id, -1) != nil {
		return ErrNoErrand
	}
	word := errand.Word(e.id)
	for _, leg := range e.Legs {
		if leg.Chain != e.Home {
			if err := ctx.send(leg.Chain, word); err != nil {
				return err
			}
		}
	}
	return nil
}

// lapsing is the arguments of errand.Lapse. Method and Args are those of the author's Lapsed.
type lapsing struct {
	ID     sig.Hash  `json:"id"`
	Party  Account   `json:"party"`
	Placed wire.Time `json:"placed,omitempty"`
	Method string    `json:"call,omitempty"`
	Args   []byte    `json:"args,omitempty"`
}

// lapse reads the counter, so it waits for a leg that has said yes. It runs none of the author's code, so it cannot fail.
func lapse(ctx *Context, l lapsing) (None, error) {
	if ctx.getOwn(errandKey(l.ID)) == nil {
		return None{}, nil
	} else if err := ctx.countErrand(l.ID, -1); err != nil {
		return None{}, err
	}
	notice := errand.Notice{ID: l.ID, Party: l.Party, Board: errand.Board}
	if l.inDoubt(ctx.doubted) {
		ctx.Emit(errand.EventForfeited, notice)
		return None{}, nil
	}
	if ctx.Emit(errand.EventLapsed, notice); l.Method != "" {
		ctx.AllowGrowth(2 * MaxLapsedArgsBytes) // its own appointment, which was larger, has just left the state
		ctx.appointForErrand(l.ID, wire.TimeOf(ctx.Time()), l.Method, l.Args)
	}
	return None{}, nil
}
