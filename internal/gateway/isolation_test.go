package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// longestWait requires that all attempts commit, and returns the longest time from arrival to outcome.
func (w *world) longestWait(attempts []*attempt) (longest time.Duration) {
	w.t.Helper()
	require.NotEmpty(w.t, attempts)
	w.commits(5*time.Second, attempts...)
	for _, a := range attempts {
		require.Positive(w.t, a.last().Timing.Final)
		longest = max(longest, a.last().Timing.Final)
	}
	return longest
}

// requireNoDelay calls trouble in each tick, beside traffic on chain 2. That may wait twice as long as it does alone at
// full pace, since any load ends the haste of an idle log.
func (w *world) requireNoDelay(ticks int, trouble func()) {
	w.t.Helper()
	calm := startWorld(w.t, func(g *wire.Genesis) { g.Params = w.Network.Params }, fullPace)
	alone := calm.longestWait(calm.stream(time.Second, tick, add(2))[20:]) // the first ones wake an idle log
	require.Less(w.t, w.longestWait(w.stream(time.Second, tick, add(2))[20:]), alone)
	require.Less(w.t, alone, 3*w.Network.Params.SlotInterval())
	var bystanders []*attempt
	for range ticks {
		w.sender = nil
		bystanders = append(bystanders, w.send(add(2)))
		trouble()
	}
	require.LessOrEqual(w.t, w.longestWait(bystanders), 2*alone)
}

func shippedSlots(g *wire.Genesis) { g.Params.SlotMicros = wire.DefaultParams().SlotMicros }

// fullPace has slots come as under the load of many chains, which a small world cannot bring.
func fullPace(g *wire.Genesis) { g.Params.SteadySlots = true }

func TestFloodsDelayNoOtherChain(t *testing.T) {
	t.Parallel()
	for name, flood := range map[string]struct {
		each  call
		count int // in a tick
		quota uint64
		code  refusal.Code // that some must get
	}{
		"small":               {add(1), 40, wire.DefaultChainQuota, ""},
		"large":               {call{1, "add", 250_000}, 1, wire.DefaultChainQuota, ""},
		"small, over a quota": {add(1), 40, 100_000, refusal.OverQuota},
		"large, over a quota": {call{1, "add", 200_000}, 1, 100_000, refusal.OverQuota},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, shippedSlots, func(g *wire.Genesis) { g.Chains[0].Quota = flood.quota })
			var sent []*attempt
			w.requireNoDelay(150, func() {
				for range flood.count { // through both gateways, of which neither sees what the other has accepted
					sent = append(sent, w.submit(len(sent)%2, w.sign(time.Minute, flood.each)))
				}
				w.Run(tick)
			})
			accepted, refused := split(sent)
			require.NotEmpty(t, accepted)
			if flood.code != "" {
				require.True(t, slices.ContainsFunc(refused, func(e *refusal.Error) bool { return e.Code == flood.code }))
			}
		})
	}
}

func TestAnOverloadedChainDelaysNoOtherAndServesWhatItAdmitsWithinASecond(t *testing.T) {
	t.Parallel()
	for name, sender := range map[string]*sig.Key{"many senders": nil, "one sender": sig.NewKey(sig.Seed{1, 1})} {
		t.Run(name, func(t *testing.T) {
			c := newSlowChain(t, 1)
			var sent []*attempt
			c.requireNoDelay(1000, func() {
				sent = append(sent, c.offer(2*capacity, sender)...)
				c.runTick()
			})
			served, refused := split(sent[len(sent)/2:]) // once the first backlog has drained
			require.NotEmpty(t, refused)
			require.Less(t, c.longestWait(served), time.Second)
		})
	}
}

// Ann's calls on chain 2 may not pass her bundles, so those must not wait for chain 1.
func TestAChainThatSlowsDownDelaysNoSendersCallsOnAnother(t *testing.T) {
	c := newSlowChain(t, 1)
	for range 60 {
		c.offer(5*capacity, nil)
		c.Run(tick)
	}
	c.unsaved = nil
	var calls []*attempt
	for range 300 {
		c.offer(5*capacity, nil)
		c.offer(1, ann)
		c.send(add(1), add(2))
		calls = append(calls, c.send(call{chain: 2, method: "trade"}))
		c.runTick()
	}
	require.Less(t, c.longestWait(calls), 150*time.Millisecond)
}

// The chain has a quarter more than it can run, so its work waits and is not refused. Ann's calls on chain 2 follow her bundles.
func TestAMildlyOverloadedChainDelaysNoSendersCallsOnAnother(t *testing.T) {
	skipIfShort(t)
	c := newSlowChain(t, 1)
	var calls []*attempt
	for i := range 600 {
		c.offer(capacity+1, nil)
		if c.sender = ann; i%2 == 0 {
			c.unsaved = append(c.unsaved, c.send(add(1), add(2)))
			calls = append(calls, c.send(call{chain: 2, method: "trade"}))
		}
		c.runTick()
	}
	require.Less(t, c.longestWait(calls), 150*time.Millisecond)
}
