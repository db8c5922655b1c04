package cli

import (
	"fmt"
	"time"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/proof"
)

// refresh learns the registry, and returns the newest slot that the gateways prove. It sets in.old if that slot is too
// old to speak for the present.
func (in *Invocation) refresh() (client.Slot, error) {
	slot, at, err := in.client.Newest(in.ctx)
	if in.old = nil; err != nil || time.Since(at) <= proof.MaxAge {
		return slot, err
	}
	newest := "the gateways prove no slot"
	if slot > 0 {
		newest = fmt.Sprintf("the newest slot that the gateways prove is %d, and %v old", slot, time.Since(at).Round(time.Second))
	}
	in.old = &failure{
		Code: string(client.CodeUnavailable), Retryable: true, exit: exitUnavailable,
		Message: newest + ": they are cut off, nothing is being ordered, or this machine's clock is ahead",
	}
	return slot, nil
}

// failIfOld follows output that claims to reach the present. That is printed all the same, since an operator needs it
// most while the log stands.
func (in *Invocation) failIfOld(err error) error {
	if err != nil || in.old == nil {
		return err
	}
	in.note("Error: this may be out of date, since %v", in.old)
	return exitWith(exitUnavailable)
}
