package wire

import "harborline.example/harborline/internal/base/codec"

// SeveralCalls is the method by which a chain's program is given all the calls of a leg at once.
const SeveralCalls = "several calls, under a name that is too long for any call to have it"

// Calls lists all the leg's calls in order.
func (l *Leg) Calls() []LegCall { return append([]LegCall{{l.Method, l.Args}}, l.MoreCalls...) }

// AsOneCall returns the leg's only call, or else SeveralCalls with all of them as its arguments.
func (l *Leg) AsOneCall() (method string, args []byte) {
	if len(l.MoreCalls) == 0 {
		return l.Method, l.Args
	}
	calls := legCalls(l.Calls())
	return SeveralCalls, codec.Encode(&calls)
}

// CallsOf undoes AsOneCall, and points into args. It returns nil for arguments that did not come from there.
func CallsOf(method string, args []byte) []LegCall {
	if method != SeveralCalls {
		return []LegCall{{method, args}}
	}
	var calls legCalls
	if codec.Borrow(args, &calls) != nil {
		return nil
	}
	return calls
}

type legCalls []LegCall

func (calls *legCalls) Code(c *codec.Coder) { codec.List(c, (*[]LegCall)(calls), MaxLegCalls) }
