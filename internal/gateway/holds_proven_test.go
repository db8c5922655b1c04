package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// turnToAHotKey has 200 callers prove themselves on free keys and then trade, while a busy neighbour stays with free keys.
// It returns how many trades were saved, and then aborted.
func turnToAHotKey(t *testing.T, every time.Duration, edits ...func(*wire.Genesis)) (aborted int) {
	skipIfShort(t)
	w := newHoldingWorld(t, append(edits, shippedSlots)...)
	var trades, neighbours []*attempt
	for i := range 1600 {
		w.caller, w.sender = fmt.Sprint(i%200), sig.NewKey(sig.Seed{3, byte(i % 200)})
		if i < 1200 {
			w.holding("add")
		} else {
			trades = append(trades, w.holding("trade"))
		}
		if w.caller, w.sender = "neighbour", bob; i%10 == 0 {
			neighbours = append(neighbours, w.holding("add"))
		}
		w.Run(every)
	}
	require.Less(t, w.longestWait(neighbours[len(neighbours)/2:]), 100*time.Millisecond)
	w.Run(3 * time.Second)
	saved, _ := split(trades)
	require.Greater(t, len(saved), len(trades)/3)
	for _, a := range saved {
		if w.await(0, a).Outcomes[0].Outcome.Reason.Cause != wire.Committed {
			aborted++
		}
	}
	return aborted
}

func TestCallersThatTurnFromFreeKeysToAHotOneDoNotAbort(t *testing.T) {
	t.Parallel()
	t.Run("light load", func(t *testing.T) { require.Zero(t, turnToAHotKey(t, time.Millisecond)) })
	t.Run("full pace", func(t *testing.T) { require.Zero(t, turnToAHotKey(t, time.Millisecond, fullPace)) })
}

// More are sent than the key has places for, before the first could be late.
func TestCallersThatTurnToAHotKeyAllAtOnceDoNotAbort(t *testing.T) {
	t.Parallel()
	t.Run("light load", func(t *testing.T) { require.Zero(t, turnToAHotKey(t, time.Millisecond/2)) })
	t.Run("full pace", func(t *testing.T) { require.Zero(t, turnToAHotKey(t, time.Millisecond/2, fullPace)) })
}
