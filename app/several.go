package app

import (
	"math"

	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// The calls of one leg run in turn on one Context. So they share its fuel, its messages and its limits, and fail together.

// several is the body of such a leg. Its result lists those of its calls.
type several struct {
	calls  []wire.LegCall
	bodies []body
}

// callFailed names the call that an error is of.
func callFailed(err *Error, calls []wire.LegCall, index int) *Error {
	return refusal(err.Withf("call %d, %s: %s", index+1, calls[index].Method, err.Detail))
}

func (a *Application) decodeSeveral(calls []wire.LegCall, limit int) *Decoded {
	if len(calls) == 0 {
		return &Decoded{err: ErrUnknownMethod}
	}
	s := &several{calls: calls}
	all := &Decoded{body: s, maxResult: wire.MaxResultBytes, rules: a.rules, isCall: true}
	for i, call := range calls {
		d := a.decodeCall(call.Method, call.Args, limit-all.bytes)
		if d == nil {
			return nil
		}
		all.bytes += d.bytes
		err := d.err
		if standsAlone(quirk.Of(quirk.Under(a.rules)), call.Method) || d.gasLimit > 0 {
			err = ErrBadArguments.Withf("it must be its leg's only call")
		} else if all.bytes > MaxDecodedBytes {
			err = ErrTooLarge.Withf("a leg's decoded arguments may take %d bytes of memory", MaxDecodedBytes)
		}
		if err != nil {
			return &Decoded{err: callFailed(err, calls, i), bytes: all.bytes}
		}
		s.bodies = append(s.bodies, d.body)
	}
	return all
}

func (s *several) run(ctx *Context) ([]byte, error) {
	if ctx.evm.ChainID != 0 {
		return nil, ErrBadArguments.Withf("a leg on an EVM chain lists its calls in its arguments")
	}
	results := []byte{'['}
	for i, call := range s.bodies {
		ctx.begun, ctx.claimedEarlier = s.calls[:i+1], ctx.claimed
		result, err := call.run(ctx)
		if err != nil || ctx.doom != nil {
			return nil, err
		}
		if len(result) == 0 {
			result = []byte("null")
		}
		results = append(append(results, result...), ',')
	}
	ctx.begun, results[len(results)-1] = nil, ']'
	return results, nil
}

// Claim notes value that the call takes on another chain's word, and returns how much the leg's earlier calls have taken. Package
// bank bounds that for the leg as a whole.
func (c *Context) Claim(amount uint64) (earlier uint64) {
	c.claimed += min(amount, math.MaxUint64-c.claimed)
	return c.claimedEarlier
}
