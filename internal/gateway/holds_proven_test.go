package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

func TestCallersThatTurnFromFreeKeysToAHotOneDoNotAbort(t *testing.T) {
	skipIfShort(t)
	w := newHoldingWorld(t, shippedSlots)
	var trades []*attempt
	for i := range 1600 {
		w.caller, w.sender = fmt.Sprint(i%200), sig.NewKey(sig.Seed{3, byte(i % 200)})
		if i < 1200 {
			w.holding("add")
		} else {
			trades = append(trades, w.holding("trade"))
		}
		w.Run(time.Millisecond)
	}
	var broken error
	for _, a := range trades {
		if u := w.await(5*time.Second, a); u.Stage != gateway.Refused && u.Outcomes[0].Outcome.Reason.Cause != wire.Committed {
			broken = errors.New("a valid bundle was saved, and then aborted for lack of room at its key")
		}
	}
	knownbug.Shows(t, broken)
}
