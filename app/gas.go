package app

import (
	"bytes"
	"math"

	"harborline.example/harborline/app/internal/appjson"
	"harborline.example/harborline/internal/protocol/wire"
)

// GasCall is a decoded call of a virtual machine. An ordinary application never needs one.
//
// Gas bounds it in place of fuel, and its result may have 4 MiB. It may run many times, and no run may change it.
type GasCall interface {
	// GasLimit is positive, and no run uses more.
	GasLimit() uint64
	// MayGoUnpaid reports whether it can use its gas and then fail, and so pay nothing.
	MayGoUnpaid() bool
	// Run returns the gas that it used even if it fails.
	Run(GasContext) (result []byte, gas uint64, _ error)
}

// BinaryGasCall declares a GasCall whose arguments are not JSON. decode may keep them.
func BinaryGasCall(a *Application, name, doc string, decode func(args []byte) (GasCall, error)) {
	method := Method{Name: name, Doc: doc, Args: &Schema{}, Result: &Schema{}}
	a.onGas[name] = true
	addMethod(a.calls, &a.description.Calls, method, func(_ appjson.Mode, args []byte, _ int) (*Decoded, int, error) {
		return decodedGasCall(decode(bytes.Clone(args))), 0, nil
	})
}

// JSONGasCall declares a GasCall whose arguments A are read as those of Call are, and whose result is an R in JSON.
func JSONGasCall[R, A any](a *Application, name, doc string, decode func(A) (GasCall, error)) {
	a.onGas[name] = true
	addMethod(a.calls, &a.description.Calls, methodOf[A, R](name, doc),
		func(mode appjson.Mode, data []byte, limit int) (*Decoded, int, error) {
			var args A
			size, err := mode.DecodeWithin(data, &args, limit)
			if err != nil {
				return nil, size, err
			}
			return decodedGasCall(decode(args)), size, nil
		})
}

func decodedGasCall(call GasCall, err error) *Decoded {
	if err != nil {
		return &Decoded{err: refusal(err)}
	}
	return &Decoded{body: gasBody{call}, gasLimit: call.GasLimit()}
}

type gasBody struct{ GasCall }

// MayGoUnpaid is that of a GasCall, and false for any other call.
func MayGoUnpaid(call Runnable) bool {
	d, ok := call.(*Decoded)
	return ok && d.gasLimit > 0 && d.body.(gasBody).MayGoUnpaid()
}

func (b gasBody) run(ctx *Context) (result []byte, err error) {
	fuel := ctx.fuel
	defer func() { ctx.fuel = fuel }()
	ctx.fuel, ctx.gas = math.MaxInt64, b.GasLimit() // which a run that is unwound counts as having used
	result, ctx.gas, err = b.Run(GasContext{ctx})
	return result, err
}

// GasContext is the Context of a GasCall.
type GasContext struct{ *Context }

// EVMSetting is what a run on an EVM chain knows besides the time. It is zero on any other chain.
type EVMSetting struct {
	ChainID uint64 // as in EIP-155
	DrillID uint64 // the id that transactions may have instead in a drill, or zero
	Block   uint64 // the one that the run would be in if it were final at once
}

// EVM returns the run's setting. That counts as reading the time.
func (c GasContext) EVM() EVMSetting {
	c.readTime = true
	return c.evm
}

// Rules are those under which the call runs.
func (c GasContext) Rules() wire.Rules { return c.rules }

// Read is Get without the copy. The bytes must not be changed, and are valid only until the call returns.
func (c GasContext) Read(key string) []byte { return c.get(key) }

// Write is Set without the copy. The bytes must never change afterwards.
func (c GasContext) Write(key string, value []byte) {
	if len(value) == 0 {
		value = nil
	}
	c.set(key, value)
}

// Reserve reports whether a Take of so much from a counter would succeed. If so, it would when the call commits too.
func (c GasContext) Reserve(key string, amount uint64) bool {
	c.accessToWrite(key)
	return amount <= MaxCounter && c.host.Change(key, -int64(amount)) == nil && c.host.Change(key, int64(amount)) == nil
}

// Ration bounds a run's slow gas, if it binds.
type Ration struct {
	Binds   bool
	SlowGas uint64
}

// CountSlowGas comes before work whose gas takes so many times as long as ordinary gas. If it returns false, the work must be
// left out, and the host discards the run.
func (c GasContext) CountSlowGas(gas, slowness uint64) bool {
	if c.ration.Binds && c.slowGas+gas*slowness > c.ration.SlowGas {
		c.skipped += gas
		return false
	}
	c.slowGas += gas * slowness
	return true
}

// Tell states all that the run lets its users see besides the state. Legs of one signer keep their order if that depends on it.
// The bytes must never change afterwards.
func (c GasContext) Tell(all []byte) { c.told = all }

// PeekMessage returns what Receive would, after so many further messages from that chain.
func (c GasContext) PeekMessage(from ChainID, skipped int) ([]byte, bool) {
	defer func(handled uint64) { c.handled = handled }(c.handled)
	for range skipped {
		c.next(from, c.chain)
	}
	return c.next(from, c.chain)
}

// ValueAtCommit returns an amount's value if the run knows it, and otherwise a stand-in. In that case the leg runs once more
// when it commits, and must then succeed with any value, on no keys but those that this run has used in the same way.
func (c GasContext) ValueAtCommit(a Amount) uint64 {
	if a.open == nil {
		return a.fixed
	}
	c.open.used(a.open)
	return a.open.value
}
