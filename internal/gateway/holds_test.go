package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func newHoldingWorld(t *testing.T, edits ...func(*wire.Genesis)) *world {
	contend := func(g *wire.Genesis) { g.Chains[0].Contended, g.Chains[0].HoldsFor = true, []wire.ChainID{2} }
	w := newWorld(t, append(edits, contend)...)
	w.sender = sig.NewKey(sig.Seed{1})
	return w
}

// holding sends a bundle whose leg on the contended chain does not decide.
func (w *world) holding(method string) *attempt {
	return w.submit(0, w.decidedBy(2, call{chain: 1, method: method}, add(2)))
}

func TestBundlesThatOverfillAHotKeyAreRefusedAndDoNotAbort(t *testing.T) {
	skipIfShort(t)
	atBothPaces(t, overfillAHotKey)
}

func overfillAHotKey(t *testing.T, pace func(*wire.Genesis)) {
	w := newHoldingWorld(t, pace)
	var flood []*attempt
	every := w.Network.Params.LeastGap() / 10
	if !w.Network.Params.SteadySlots { // trains free the key so fast that it would not fill
		every /= 4
	}
	for i := range 3000 {
		w.sender = sig.NewKey(sig.Seed{1, byte(i)}) // one signer's legs would form no groups
		flood = append(flood, w.holding("trade"))
		w.Run(every)
	}
	w.caller = "another"
	w.commits(500*time.Millisecond, w.holding("add"))
	committed := 0
	for _, a := range flood {
		if u := w.await(2*time.Second, a); u.Stage == gateway.Refused {
			require.Equal(t, refusal.Overloaded, u.Refusal.Code)
		} else {
			w.commits(0, a)
			committed++
		}
	}
	require.Greater(t, committed, 1000)
	require.Less(t, committed, len(flood))
}

func TestBundlesThatHoldOnlyCountersAreNotPacedForLong(t *testing.T) {
	w := newHoldingWorld(t)
	var attempts []*attempt
	for range 2000 {
		attempts = append(attempts, w.holding("add"))
		w.Run(time.Millisecond)
	}
	w.commits(100*time.Millisecond, attempts...)
}

// The flood is of a key that the neighbour does not use, so nothing but the pace could make that one wait.
func TestCallersThatOverfillAHotKeyDoNotSlowAnothersBundles(t *testing.T) {
	skipIfShort(t)
	w := newHoldingWorld(t)
	flooder, neighbour := w.sender, sig.NewKey(sig.Seed{2})
	var flood, attempts []*attempt
	for i := range 3000 {
		w.caller, w.sender = fmt.Sprint("flooder ", i%8), flooder
		flood = append(flood, w.holding("trade"))
		if i >= 1000 {
			w.caller, w.sender = "neighbour", neighbour
			attempts = append(attempts, w.holding("add"))
		}
		w.Run(time.Millisecond)
	}
	w.commits(100*time.Millisecond, attempts...)
	for _, a := range flood {
		if w.await(2*time.Second, a).Stage != gateway.Refused {
			w.commits(0, a)
		}
	}
}

func TestATransactionDoesNotPassItsSendersBundleForAHotKey(t *testing.T) {
	w := newHoldingWorld(t)
	var sent []*attempt
	for range 3 {
		for range 20 {
			sent = append(sent, w.holding("add"))
		}
		sent = append(sent, w.send(add(2)), w.send(add(1)))
	}
	w.sender = sig.NewKey(sig.Seed{2})
	stranger := w.send(add(2))
	w.commits(5*time.Second, append(sent, stranger)...)
	slotOf := func(a *attempt) wire.Slot { return w.await(0, a).Outcomes[0].Outcome.Place.Slot }
	for i, later := range sent[1:] {
		require.GreaterOrEqual(t, slotOf(later), slotOf(sent[i]), "submission %d", i+1)
	}
	require.Less(t, slotOf(stranger), slotOf(sent[19]), "another sender does not wait")
}

// One signer's legs form no groups, so the key serves one of them in a round.
func TestOneSignersBundlesThatOverfillAHotKeyAreRefusedAndDoNotAbort(t *testing.T) {
	skipIfShort(t)
	w := newHoldingWorld(t)
	var flood []*attempt
	for range 3000 {
		flood = append(flood, w.holding("trade"))
		w.Run(time.Millisecond)
	}
	w.caller = "another"
	w.commits(500*time.Millisecond, w.holding("add"))
	w.Run(2 * time.Second)
	served, refused := split(flood)
	w.commits(0, served...)
	require.Greater(t, len(served), 1000/resolve.DefaultLimits()[resolve.LegsPerGroup])
	require.NotEmpty(t, refused)
	for _, no := range refused {
		require.Equal(t, refusal.Overloaded, no.Code)
	}
}

func TestTheResendOfASavedBundleIsAnsweredThoughItGetsNoTurn(t *testing.T) {
	w := newHoldingWorld(t)
	trade := func() *wire.Submission { return w.decidedBy(2, call{chain: 1, method: "trade"}, add(2)) }
	var saved []*wire.Submission
	for i := range 10 {
		w.sender = sig.NewKey(sig.Seed{2, byte(i)})
		saved = append(saved, trade())
		w.commits(time.Second, w.submit(1, saved[i]))
	}
	w.sender = sig.NewKey(sig.Seed{1})
	var flood, resent []*attempt
	for i := range 1200 {
		flood = append(flood, w.submit(0, trade()))
		if i%10 == 0 && i >= 1100 {
			resent = append(resent, w.submit(0, saved[len(resent)]))
		}
		w.Run(time.Millisecond)
	}
	w.commits(1200*time.Millisecond, resent...)
	w.Run(time.Second)
	_, refused := split(flood[1100:])
	require.Greater(t, len(refused), 50, "what was never saved is refused")
}

// Submit cancels its tag at the stage that its caller waits for.
func TestACallerThatWaitsOnlyForSavedDoesNotOverfillAHotKey(t *testing.T) {
	w := newHoldingWorld(t, shippedSlots)
	var watched, others []*attempt
	left := 0
	for i := range 400 {
		w.caller, w.sender = "flood", ann
		watched = append(watched, w.holding("trade"))
		if i%40 == 39 {
			w.caller, w.sender = "another", bob
			others = append(others, w.holding("trade"))
		}
		w.Run(5 * time.Millisecond)
		watched = slices.DeleteFunc(watched, func(a *attempt) bool {
			if a.last().Stage != gateway.Saved {
				return false
			}
			w.hangUp(a)
			left++
			return true
		})
	}
	w.commits(time.Second, others...)
	w.Run(2 * time.Second)
	require.Greater(t, left, 20)
	w.requireTotal(0, 2, int(w.metric("saved_total")))
	require.Zero(t, w.metric("in_flight"))
}

func TestABundleWhoseCallerLeavesOnceItIsSavedIsNotFollowedForLong(t *testing.T) {
	turn := 3 * wire.DefaultParams().Patience
	for name, watchedFor := range map[string]wire.Slot{"during its turn": 0, "after it": turn} {
		t.Run(name, func(t *testing.T) {
			w := newHoldingWorld(t)
			w.isolate(w.Network.Executors(2), true)
			a := w.holding("trade")
			require.True(t, w.RunUntil(time.Second, func() bool { return a.last().Stage == gateway.Saved }))
			slots := func(n wire.Slot) {
				w.stream(time.Duration(n)*w.Network.Params.SlotInterval(), time.Millisecond, add(1))
			}
			slots(watchedFor)
			w.hangUp(a)
			slots(turn - watchedFor)
			w.Run(100 * time.Millisecond)
			require.Zero(t, w.metric("in_flight"))
			require.False(t, a.last().Stage.Last())
		})
	}
}

// newSlowReportsWorld has reports that take over a third of the patience to reach the log.
func newSlowReportsWorld(t *testing.T) *world {
	w := newHoldingWorld(t, shippedSlots)
	w.Distance = func(from, to *sim.Node) time.Duration {
		if from.ID.Role == wire.RoleExecutor && to.ID.Role == wire.RoleSequencer {
			return 80 * time.Millisecond
		}
		return 0
	}
	return w
}

func TestSlowReportsAreNotTakenForAHotKey(t *testing.T) {
	w := newSlowReportsWorld(t)
	var attempts []*attempt
	for range 200 {
		attempts = append(attempts, w.holding("add"))
		w.Run(10 * time.Millisecond)
	}
	w.Run(2 * time.Second)
	served, refused := split(attempts)
	w.commits(0, served...)
	require.Empty(t, refused)
}

func TestSlowReportsHideNoHotKey(t *testing.T) {
	w := newSlowReportsWorld(t)
	var flood []*attempt
	for range 400 {
		flood = append(flood, w.holding("trade"))
		w.Run(10 * time.Millisecond)
	}
	w.Run(2 * time.Second)
	served, refused := split(flood)
	w.commits(0, served...)
	require.Greater(t, len(served), 20)
	require.NotEmpty(t, refused)
}
