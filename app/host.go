package app

import (
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"strings"

	"harborline.example/harborline/app/internal/appjson"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// Host is the state under a call. Executors and the test kit provide it; an application never sees it.
// Neither side changes a value in place during a run, and nil means none.
type Host interface {
	Get(key string) []byte
	Set(key string, value []byte)
	// Change adds to a counter, or takes from it.
	Change(key string, delta int64) *Error
}

// ChangeCounter is a Host's Change, for a value that nobody else has a claim on. With an error it returns the value as it was.
func ChangeCounter(value []byte, delta int64) ([]byte, *Error) {
	count, ok := DecodeCounter(value)
	switch {
	case !ok:
		return value, ErrWrongType
	case -delta > int64(count):
		return value, ErrInsufficient
	case delta > MaxCounter-int64(count):
		return value, ErrOverflow
	}
	return EncodeCounter(count + uint64(delta)), nil
}

// Halt is the panic with which a Host or the meter unwinds a call. Whoever raises it remembers why, so an
// application gains nothing by recovering it.
type Halt struct{}

// Invocation is the setting in which a host runs a call. A query has no signer or messages.
type Invocation struct {
	Chain     ChainID
	Time      wire.Time
	EVM       EVMSetting
	Signer    Account
	Key       Account   // that acts for the Signer, or zero for its first. The host has judged its authority
	Session   bool      // the Key is a session's, and spends its allowance
	Limited   bool      // that session has payees or a period
	Messages  []Message // all of the header's
	Chains    []ChainID // of a bundle's legs, in order; nil for a transaction
	Decider   ChainID
	Amounts   []OpenAmount // all of the header's
	Values    []uint64     // of the amounts, by position, or nil if the leg cannot know them; its own are ignored
	Earlier   []Machine    // the versions that the chain has run before
	Inherits  bool         // the chain is closed until its owner has sent the keys that its accounts inherit
	Heritage  *Heritage    // for the call that brings such keys
	Straddles bool         // the call was ordered before version 6 of the rules, so its bundle's other legs may have run under earlier ones
	Forfeits  bool         // the chain follows its admitted verdicts, so a leg runs only once its bundle has committed
	Doubted   wire.Time    // for an errand's end: it is in doubt if it was placed by then
	CapsKeys  bool         // a call may use only MaxKeysPerCall keys
	Ration    Ration       // of a GasCall
	Scratch   *Context     // if not nil, it is overwritten and used in place of a new one
}

// Decoded is a call or a query with its arguments decoded. Unless it is Repeatable it may be run once, since it can change them.
type Decoded struct {
	body      body
	err       *Error
	maxResult int
	bytes     int
	gasLimit  uint64
	isCall    bool
	rules     wire.Rules
}

// Result is what a run came to, apart from what it did to its Host.
type Result struct {
	Err        *Error
	Value      []byte // JSON; empty for None
	Events     []Event
	Fuel       int64
	Gas        uint64 // of a GasCall
	SlowGas    uint64 // that CountSlowGas allowed it, as ordinary gas
	SkippedGas uint64 // that CountSlowGas denied it, at its price. With any, the run has no meaning
	Told       []byte // what a GasCall passed to Tell
	Panic      string // the value and stack of a panic. It differs between replicas, so it is only for logs.

	ReadTime bool // the run asked for View.Time

	Values []uint64 // of the open amounts that it set, in the header's order
	// Partial says that the run used an open amount without knowing its value. It has shown that it succeeds with any,
	// and which keys it uses, but it has to run again with the value to have an effect.
	Partial bool
}

// Under returns the application as it runs under a version of the network's rules. New gives the newest. The same
// rules always give the same pointer.
func (a *Application) Under(rules wire.Rules) *Application { return &a.under[rules-1] }

// Rules are those under which it runs.
func (a *Application) Rules() wire.Rules { return a.rules }

// MaxDecodedBytes bounds the memory of a call's or a query's decoded arguments, without their text.
const MaxDecodedBytes = 16 << 20

// DecodeCall does the part of a call that needs no state. If that fails, so does the run.
func (a *Application) DecodeCall(name string, args []byte) *Decoded {
	return a.decodeCall(name, args, math.MaxInt)
}

func (a *Application) decodeCall(name string, args []byte, limit int) *Decoded {
	quirks := quirk.Of(quirk.Under(a.rules))
	switch {
	case name == wire.SeveralCalls:
		return a.decodeSeveral(wire.CallsOf(name, args), limit)
	case lacksBuiltIn(quirks, name), a.rules < wire.NewestRules && a.rules <= a.absent[name]:
		return &Decoded{err: ErrUnknownMethod}
	}
	bind, mode := a.callsInForce()[name], jsonMode(quirks)
	if quirks.UnlimitedSessions && name == SetKeysCall && bind != nil {
		bind = a.setUnlimitedKeys
	} else if bind == nil && strings.HasPrefix(name, scheduledMark) {
		bind, mode = a.scheduled[name[len(scheduledMark):]], scheduledMode(quirks, args)
		if name == ScheduledMethod(errand.Lapse) && !quirks.NoErrands {
			bind = a.lapse
		}
	}
	d := a.decode(bind, mode, args, wire.MaxResultBytes, limit)
	if d != nil {
		d.isCall = true
	}
	return d
}

// DecodeQuery is DecodeCall for a query.
func (a *Application) DecodeQuery(name string, args []byte) *Decoded {
	return a.decode(a.queries[name], jsonMode(quirk.Of(quirk.Under(a.rules))), args, wire.MaxAnswerBytes, math.MaxInt)
}

func (a *Application) decode(bind binder, mode appjson.Mode, args []byte, maxResult, limit int) (d *Decoded) {
	if bind == nil {
		return &Decoded{err: ErrUnknownMethod}
	}
	defer func() {
		if recover() != nil { // in an UnmarshalJSON of the application's
			d = &Decoded{err: ErrPanic}
		}
	}()
	most, quirks := MaxDecodedBytes, quirk.Of(quirk.Under(a.rules))
	if quirks.UnboundedDecoding {
		most = math.MaxInt
	}
	d, size, err := bind(mode, args, min(limit, most))
	switch tooLarge := errors.Is(err, appjson.ErrTooLarge); {
	case tooLarge && limit < most:
		return nil
	case tooLarge:
		return &Decoded{err: ErrTooLarge.Withf("decoded arguments may take %d bytes of memory", most), bytes: most}
	case err != nil:
		return &Decoded{err: refusal(ErrBadArguments.Withf("%v", err)), bytes: size}
	}
	if d.gasLimit > 0 {
		maxResult = wire.MaxLargeResultBytes
	}
	d.maxResult, d.rules, d.bytes = maxResult, a.rules, size
	return d
}

// Bytes is about how much memory decoding has taken, without text. It is the same on every machine.
func (d *Decoded) Bytes() int { return d.bytes }

// GasLimit implements Runnable.
func (d *Decoded) GasLimit() uint64 { return d.gasLimit }

// Run runs the call or query. The host must discard the writes of a query, and those of a call that fails.
func (d *Decoded) Run(host Host, in Invocation) Result { return d.run(newContext(host, in, MaxFuel)) }

// RunGenesis builds a chain's first state.
func (a *Application) RunGenesis(host Host, chain ChainID, data []byte) error {
	build := Decoded{body: &invocation[[]byte, None]{args: data, method: func(ctx *Context, data []byte) (None, error) {
		ctx.genesis = true
		data, err := inheritKeys(ctx, data)
		if err != nil || a.genesis == nil {
			return None{}, err
		}
		return None{}, a.genesis(ctx, data)
	}}, rules: a.rules}
	result := build.run(newContext(host, Invocation{Chain: chain}, math.MaxInt64))
	switch {
	case result.Panic != "":
		return fmt.Errorf("genesis of %s: %w: %s", a.Name(), result.Err, result.Panic)
	case result.Err != nil:
		return fmt.Errorf("genesis of %s: %w", a.Name(), result.Err)
	}
	return nil
}

func newContext(host Host, in Invocation, fuel int64) *Context {
	ctx := in.Scratch
	if ctx == nil {
		ctx = new(Context)
	}
	kept := ctx.memory
	if kept == nil {
		kept = new(memory)
	}
	*ctx = Context{
		View: View{
			host: host, chain: in.Chain, time: in.Time, evm: in.EVM, fuel: fuel, earlier: in.Earlier, memory: kept,
			capsKeys: in.CapsKeys, inherits: in.Inherits, heritage: in.Heritage,
		},
		signer: in.Signer, key: in.Key, session: in.Session, messages: in.Messages, chains: in.Chains, decider: in.Decider, ration: in.Ration,
		straddles: in.Straddles, limited: in.Limited, forfeits: in.Forfeits, doubted: in.Doubted,
	}
	if len(in.Amounts) > 0 {
		ctx.open = newOpenRun(ctx, in.Amounts, in.Values, in.Values != nil)
	}
	return ctx
}

func (d *Decoded) run(ctx *Context) (result Result) {
	if d.err != nil {
		return Result{Err: d.err}
	}
	fuel := ctx.fuel
	ctx.rules, ctx.carrier = d.rules, quirk.Under(d.rules)
	ctx.bounded = ctx.capsKeys && d.isCall && d.gasLimit == 0
	ctx.memory.reach.reset()
	defer func() {
		if cause := recover(); cause != nil {
			result = Result{Err: ErrPanic}
			if _, halted := cause.(Halt); !halted {
				result.Panic = fmt.Sprintf("%v\n%s", cause, debug.Stack())
			} else if ctx.doom != nil {
				result.Err = ctx.haltedBy()
			}
		}
		if result.Err != nil && ctx.begun != nil {
			result.Err = callFailed(result.Err, ctx.begun, len(ctx.begun)-1)
		}
		result.SlowGas, result.SkippedGas = ctx.slowGas, ctx.skipped
		result.Fuel, result.Gas, result.ReadTime, ctx.host = fuel-ctx.fuel, ctx.gas, ctx.readTime, nil
	}()
	value, err := d.body.run(ctx)
	switch {
	case err != nil:
	case ctx.doom != nil:
		err = ctx.doom
	case len(value) > d.maxResult:
		err = ErrTooLarge.Withf("a result may have %d bytes", d.maxResult)
	default:
		err = ctx.checkMessages()
	}
	if err != nil {
		return Result{Err: refusal(err)}
	}
	if result = (Result{Value: value, Events: ctx.events, Told: ctx.told}); ctx.open != nil {
		return ctx.open.finish(result)
	}
	return result
}

// haltedBy is the error of a run that was unwound.
func (c *Context) haltedBy() *Error {
	if quirk.Of(c).UnclippedErrors {
		return c.doom
	}
	return refusal(c.doom)
}
