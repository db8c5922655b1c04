package server

import (
	"context"
	"sync"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/wire"
)

// failuresPerSecond is a tenth of what a gateway allows the whole server.
const failuresPerSecond = 5

var errFailures = jsonrpc.Errorf(jsonrpc.CodeLimit, "too many of your bundles have failed: wait, and send it again")

// failures limits each caller's failed bundles, so that one caller cannot have the gateways refuse the server's others.
type failures struct {
	mu       sync.Mutex
	byCaller [jsonrpc.Callers]admission.Failures
}

// limit submits a bundle with so much unpaid gas, unless its caller has to wait.
func (f *failures) limit(
	ctx context.Context, caller jsonrpc.Caller, gas uint64, submit func() (*client.Outcome, error),
) (*client.Outcome, error) {
	if f.tooMany(caller) {
		return nil, errFailures
	}
	o, err := submit()
	if err == nil {
		f.note(caller, o.Reason.Cause, gas)
	} else if ctx.Err() != nil { // as for the gateway, to hang up is to fail
		f.note(caller, client.Failed, gas)
	}
	return o, err
}

func unpaidGas(n *client.Network, submission []byte) (gas uint64, _ error) {
	var s wire.Submission
	if err := codec.Decode(submission, &s); err != nil {
		return 0, err
	}
	for i := range s.Legs {
		gas += n.UnpaidGas(s.Header.Legs[i].Chain, &s.Legs[i], len(s.Legs) > 1)
	}
	return gas, nil
}

func (f *failures) note(caller jsonrpc.Caller, cause client.Cause, gas uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.byCaller[caller].Note(cause, gas, failuresPerSecond, time.Now())
}

func (f *failures) tooMany(caller jsonrpc.Caller) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byCaller[caller].TooMany(time.Now())
}
