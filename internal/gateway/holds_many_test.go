package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sig"
)

// holdFromManyCallers sends a bundle each millisecond for 3 s, from callers in turn, each with its own key.
func (w *world) holdFromManyCallers(callers int, method string, each func(i int)) (attempts []*attempt) {
	for i := range 3000 {
		caller := i % callers
		w.caller, w.sender = fmt.Sprint(caller), sig.NewKey(sig.Seed{3, byte(caller), byte(caller >> 8)})
		attempts = append(attempts, w.holding(method))
		each(i)
		w.Run(time.Millisecond)
	}
	return attempts
}

func TestManyCallersOfAHotKeyAreRefusedAndDoNotAbort(t *testing.T) {
	skipIfShort(t)
	w := newHoldingWorld(t, shippedSlots)
	var neighbours []*attempt
	flood := w.holdFromManyCallers(200, "trade", func(i int) {
		if w.caller, w.sender = "neighbour", sig.NewKey(sig.Seed{2}); i >= 1500 {
			neighbours = append(neighbours, w.holding("add"))
		}
	})
	w.commits(200*time.Millisecond, neighbours...)
	w.Run(2 * time.Second)
	served, refused := split(flood)
	w.commits(0, served...)
	require.Greater(t, len(served), 500)
	require.NotEmpty(t, refused)
}

func TestManyNewCallersOfFreeKeysAreAllServed(t *testing.T) {
	skipIfShort(t)
	w := newHoldingWorld(t, shippedSlots)
	w.commits(200*time.Millisecond, w.holdFromManyCallers(3000, "add", func(int) {})...)
}
