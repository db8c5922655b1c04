package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// Its life counts slots, and a train has several.
func TestUnderLoadABatchLivesForAsManyIntervalsAsItHasSlots(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Params = wire.DefaultParams() })
	const watched = 500 * time.Millisecond
	params, first := w.Network.Params, w.status().Slot
	attempts := w.stream(watched, 4*time.Millisecond, add(1), add(2))
	slot := watched / time.Duration(w.status().Slot-first)
	w.commits(time.Second, attempts...)
	var broken error
	if slot < params.SlotInterval()*9/10 {
		broken = fmt.Errorf("it expires after %v", slot*time.Duration(params.BatchLife))
	}
	knownbug.Shows(t, broken)
}
