package gateway_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestOneCallersBundlesOnFreeKeysPassItsBundlesOnAHotOne(t *testing.T) {
	w := newHoldingWorld(t)
	var hot, free []*attempt
	for range 600 {
		w.sender = ann
		hot = append(hot, w.holding("trade"))
		w.sender = bob
		free = append(free, w.holding("add"))
		w.Run(2 * time.Millisecond)
	}
	require.Less(t, w.longestWait(free[50:]), 100*time.Millisecond)
	w.Run(2 * time.Second)
	served, refused := split(hot)
	w.commits(0, served...)
	require.NotEmpty(t, refused)
}

func TestAGatewayLeavesAnExecutorThatGivesNoTickets(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		answer func(*wire.Tickets) wire.Message
		lost   int
	}{
		"it is silent":         {func(*wire.Tickets) wire.Message { return nil }, 0},
		"it has them all wait": {func(m *wire.Tickets) wire.Message { return &wire.Tickets{Queued: m.Granted} }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHoldingWorld(t)
			var first, last *sim.Node
			faulty := true
			w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
				if answer, ok := m.(*wire.Tickets); ok {
					if last = from; faulty && (first == nil || from == first) {
						first = from
						return c.answer(answer)
					}
				}
				return m
			}
			send := func(count int) (attempts []*attempt) {
				for range count {
					attempts = append(attempts, w.holding("add"))
					w.Run(100 * time.Millisecond)
				}
				return attempts
			}
			w.commits(time.Second, send(20)[c.lost:]...)
			require.NotEqual(t, first.ID, last.ID)

			faulty = false
			w.commits(time.Second, send(50)...)
			require.Equal(t, first.ID, last.ID, "all gateways must come to ask the same one")
		})
	}
}

func TestTheTicketsOfForgedAndResentBundlesAreGivenBack(t *testing.T) {
	w := newHoldingWorld(t)
	trade := func() *wire.Submission { return w.decidedBy(2, call{chain: 1, method: "trade"}, add(2)) }
	for range 10 {
		s := trade()
		w.commits(300*time.Millisecond, w.submit(0, s))
		w.commits(300*time.Millisecond, w.submit(1, s))
		forged := trade()
		forged.Legs[0].Signature[0]++
		require.Equal(t, refusal.BadSignature, w.await(300*time.Millisecond, w.submit(0, forged)).Refusal.Code)
	}
	w.Run(100 * time.Millisecond)
	for _, id := range w.Network.Executors(1).Nodes {
		require.Zero(t, w.metricOf(id, "executor_granted_tickets")+w.metricOf(id, "executor_waiting_tickets"))
	}
}

// holdingLarge is holding with a leg that is too large for a dry run.
func (w *world) holdingLarge(method string) *attempt { return w.holdingOf(method, wire.MaxQueryBytes) }

func (w *world) holdingOf(method string, padding int) *attempt {
	s := w.decidedBy(2, call{chain: 1, method: method}, add(2))
	s.Legs[0].Args = append(bytes.Repeat([]byte(" "), padding), "{}"...)
	s.Header.Legs[0].Digest = s.Legs[0].Digest()
	for i := range s.Legs {
		s.Legs[i].Signature = w.sender.Sign(s.Header.ID())
	}
	return w.submit(0, s)
}

// floodOfLargeLegs returns those that were admitted.
func floodOfLargeLegs(w *world, callers int) (served []*attempt) {
	var flood []*attempt
	for i := range 200 {
		w.caller, w.sender = fmt.Sprint(i%callers), sig.NewKey(sig.Seed{1, byte(i)})
		flood = append(flood, w.holdingLarge("trade"))
	}
	w.Run(3 * time.Second)
	served, _ = split(flood)
	return served
}

func TestLegsThatAreTooLargeForADryRunDoNotOverfillAHotKey(t *testing.T) {
	t.Parallel()
	for _, callers := range []int{1, 200} {
		t.Run(fmt.Sprint(callers, " callers"), func(t *testing.T) {
			atBothPaces(t, func(t *testing.T, pace func(*wire.Genesis)) {
				w := newHoldingWorld(t, pace)
				served := floodOfLargeLegs(w, callers)
				require.Greater(t, len(served), 20)
				w.commits(0, served...)
			})
		})
	}
}

func TestLegsFarTooLargeForADryRunDoNotOverfillAHotKey(t *testing.T) {
	t.Parallel()
	for _, kilobytes := range []int{64, 200} {
		t.Run(fmt.Sprint(kilobytes, " KiB"), func(t *testing.T) {
			atBothPaces(t, func(t *testing.T, pace func(*wire.Genesis)) {
				w := newHoldingWorld(t, pace)
				var flood []*attempt
				for i := range 100 {
					w.caller, w.sender = fmt.Sprint(i), sig.NewKey(sig.Seed{1, byte(i)})
					flood = append(flood, w.holdingOf("trade", kilobytes<<10))
				}
				w.Run(3 * time.Second)
				served, _ := split(flood)
				require.Greater(t, len(served), 10)
				w.commits(0, served...)
			})
		})
	}
}

// besideLargeLegs returns the longest wait of large legs on counters, beside another caller's flood of large legs on a hot key.
func besideLargeLegs(t *testing.T, signers int, pace func(*wire.Genesis)) time.Duration {
	w := newHoldingWorld(t, shippedSlots, pace)
	for i := range 200 {
		w.sender = sig.NewKey(sig.Seed{1, byte(i % signers)})
		w.holdingLarge("trade")
	}
	w.caller, w.sender = "another", bob
	var others []*attempt
	for range 60 {
		others = append(others, w.holdingLarge("add"))
		w.Run(15 * time.Millisecond)
	}
	return w.longestWait(others)
}

func TestOneSignersLargeLegsDelayNoOtherCallers(t *testing.T) {
	atBothPaces(t, func(t *testing.T, pace func(*wire.Genesis)) {
		require.Less(t, besideLargeLegs(t, 1, pace), 100*time.Millisecond)
	})
}

func TestManySignersLargeLegsDelayNoOtherCallers(t *testing.T) {
	atBothPaces(t, func(t *testing.T, pace func(*wire.Genesis)) {
		require.Less(t, besideLargeLegs(t, 200, pace), 100*time.Millisecond)
	})
}

func TestABundleForAContendedChainThatIsDownIsNotToldOfAHotKey(t *testing.T) {
	w := newHoldingWorld(t)
	w.isolate(w.Network.Executors(1), true)
	require.Equal(t, wire.TimedOut, w.await(10*time.Second, w.holding("trade")).Abort.Reason.Cause)
}

func TestAGatewaysOwnPauseDoesNotCountAsAWaitForATicket(t *testing.T) {
	w := newHoldingWorld(t)
	gate := w.Node(w.Network.Gateways().Nodes[0])
	var trades []*attempt
	for range 20 {
		trades = append(trades, w.holding("trade"))
	}
	w.Run(5 * time.Millisecond)
	gate.Pause()
	w.Run(4 * time.Second)
	gate.Resume()
	w.commitInOrder(2*time.Second, trades...)
}

// The forger has a line of his own bundles, and his forgeries wait behind that for their leg on chain 2.
func TestAForgedLegGetsNoTicket(t *testing.T) {
	w := newHoldingWorld(t)
	asked := map[sig.PublicKey]int{}
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskTickets); ok {
			for _, request := range ask.Wanted {
				asked[request.Signer]++
			}
		}
		return m
	}
	var own, forged []*attempt
	for range 10 {
		own = append(own, w.holding("trade"))
		s := w.trade()
		s.Legs[0].Signer = bob.Public()
		s.Header.Legs[0].Digest = s.Legs[0].Digest()
		s.Legs[1].Signature = w.sender.Sign(s.Header.ID())
		forged = append(forged, w.submit(0, s))
	}
	w.commitInOrder(2*time.Second, own...)
	for _, a := range forged {
		require.Equal(t, refusal.BadSignature, w.await(time.Second, a).Refusal.Code)
	}
	require.Equal(t, map[sig.PublicKey]int{w.sender.Public(): len(own)}, asked)
	require.Zero(t, w.metric("queued"))
}

// Whoever has seen a signer's bundles can send them again, and their signatures hold.
func TestReplayedBundlesTakeNoRoomAtTheirSignersKeys(t *testing.T) {
	w := newHoldingWorld(t)
	var old []*wire.Submission
	for range 40 {
		old = append(old, w.trade())
		w.commits(300*time.Millisecond, w.submit(0, old[len(old)-1]))
	}
	queued := 0
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.Tickets); ok {
			queued += len(answer.Queued)
		}
		return m
	}
	var attempts []*attempt
	for i, s := range old {
		w.caller = fmt.Sprint("stranger ", i)
		attempts = append(attempts, w.submit(1, s))
	}
	w.caller = ""
	w.commits(2*time.Second, append(attempts, w.holding("trade"))...)
	require.Zero(t, queued)
}
