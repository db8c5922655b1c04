package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
)

var heavySender = sig.NewKey(sig.Seed{1, 1})

func TestOneSendersBurstCommitsInOrderThoughItHangsUp(t *testing.T) {
	w := newWorld(t)
	w.sender = heavySender
	var burst []*attempt
	for range 1000 {
		burst = append(burst, w.send(add(1)))
	}
	w.on(0, func(*gateway.Gateway) { burst[999].cancel() })
	w.commits(time.Second, burst[:999]...)
	require.True(t, slices.IsSortedFunc(burst[:999], func(a, b *attempt) int {
		return int(a.last().Place.Slot) - int(b.last().Place.Slot)
	}))
	w.Run(100 * time.Millisecond)
	w.requireTotal(0, 1, 1000)
}

func TestABurstThatWaitsForADeadChainIsRefused(t *testing.T) {
	w := newWorld(t)
	w.sender = heavySender
	w.isolate(w.Network.Executors(1), true)
	var last *attempt
	for range 300 {
		last = w.send(add(1))
	}
	require.Equal(t, refusal.ChainLagging, w.await(30*time.Second, last).Refusal.Code)
}
