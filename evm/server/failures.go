package server

import (
	"sync"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/server/jsonrpc"
	"harborline.example/harborline/internal/gateway/admission"
)

// failuresPerSecond is a tenth of what a gateway allows the whole server.
const failuresPerSecond = 5

var errFailures = jsonrpc.Errorf(jsonrpc.CodeLimit, "too many of your bundles have failed: wait, and send it again")

// failures limits each caller's failed bundles, so that one caller cannot have the gateways refuse the server's others.
type failures struct {
	mu       sync.Mutex
	byCaller [jsonrpc.Callers]admission.Failures
}

func (f *failures) note(caller jsonrpc.Caller, cause client.Cause) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.byCaller[caller].Note(cause, failuresPerSecond, time.Now())
}

func (f *failures) tooMany(caller jsonrpc.Caller) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byCaller[caller].TooMany(time.Now())
}
