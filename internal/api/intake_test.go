package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASlowCoreDoesNotHoldTheReaderUpUntilTheIntakeIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait, messages = 10 * pace, 100
		var order []int
		events := 0
		in := intake{do: func(event func()) {
			time.Sleep(wait)
			events++
			event()
		}}
		began := time.Now()
		for i := range messages {
			in.enter(1, func() { order = append(order, i) })
			time.Sleep(pace)
		}
		require.Equal(t, wait+messages*pace, time.Since(began), "only the first is waited for")
		in.enter(maxIntakeBytes, func() { order = append(order, messages) })
		require.Len(t, order, messages+1)
		require.IsIncreasing(t, order)
		require.Less(t, events, messages/5)
	})
}
