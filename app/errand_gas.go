package app

import (
	"math"

	"harborline.example/harborline/app/internal/appjson"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// On a chain whose calls run on gas, an errand's leg is a GasCall too, so that the chain's budget bounds it.

var errNoGasCall = ErrBadArguments.Withf("on an EVM chain an errand makes one call, which lists the EVM's calls in its arguments")

// carryingOnGas is decoded before its chain is known. So it has each leg that this program could run, and the largest of their limits.
type carryingOnGas struct {
	*carrying
	calls []*Decoded // by leg; nil for one without calls
	limit uint64
}

func (e *carrying) onGas(mode appjson.Mode) GasCall {
	g := &carryingOnGas{carrying: e, calls: make([]*Decoded, len(e.Legs)), limit: wire.EVMGasPerLeg}
	for i, leg := range e.Legs {
		if len(leg.Calls) == 0 {
			continue
		}
		g.calls[i] = &Decoded{err: errNoGasCall}
		if step := leg.Calls[0]; len(leg.Calls) == 1 && e.program.onGas[step.Method] {
			g.calls[i] = e.program.under[wire.NewestRules-1].decode(e.program.calls[step.Method], mode, step.Args, 0, math.MaxInt)
			g.limit = max(g.limit, g.calls[i].gasLimit)
		}
	}
	return g
}

func (g *carryingOnGas) GasLimit() uint64  { return g.limit }
func (g *carryingOnGas) MayGoUnpaid() bool { return true }

func (g *carryingOnGas) Run(ctx GasContext) ([]byte, uint64, error) {
	own, err := g.begin(ctx.Context)
	switch {
	case err != nil, g.calls[own] == nil:
		return nil, wire.EVMGasPerLeg, err
	case g.calls[own].err != nil:
		return nil, wire.EVMGasPerLeg, g.calls[own].err
	}
	return g.calls[own].body.(gasBody).Run(ctx)
}

// WriteErrand returns the bytes of an errand, for a virtual machine that needs its id before it can place it.
func WriteErrand(t *errand.Terms) ([]byte, error) {
	mode := jsonMode(quirk.Of(quirk.Under(wire.NewestRules)))
	data, err := mode.Append(nil, t, false)
	if err != nil {
		return nil, ErrBadArguments.Withf("a call's arguments are no JSON")
	}
	_, err = readErrand(mode, data)
	return data, err
}

// ErrandDepth is that of the errand whose leg this is, or 0.
func (c GasContext) ErrandDepth() uint8 { return c.depth }

// PlaceWritten is PlaceErrand for the bytes that WriteErrand has returned for the terms.
func (c GasContext) PlaceWritten(t *errand.Terms, data []byte) error {
	return c.place(t, data, LaterCall{})
}
