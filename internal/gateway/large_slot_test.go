package gateway_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Nobody lies. One slot has more outcomes than a message can hold, within every documented limit. Only bundles can do
// that: they gather on the loud chain while their other chain pauses, and its verdicts come at once.
func TestSafetyEventsGetPastALargeSlot(t *testing.T) {
	w := newLoud(t)
	for _, a := range w.sendMany(600, call{chain: late, method: "unknown"}, add(1)) { // so the gateway lets a burst through
		w.await(time.Second, a)
	}
	w.isolate(w.Network.Executors(1), true)
	burst := w.sendMany(2600, add(late), add(1))
	w.Run(300 * time.Millisecond)
	w.isolate(w.Network.Executors(1), false)
	require.Greater(t, w.followAll(burst), wire.MaxFrameBytes)
}

// Transactions that are too many for a slot wait for the next.
func TestSafetyEventsGetPastALargeBurst(t *testing.T) {
	w := newLoud(t)
	w.followAll(w.sendMany(5000, add(late)))
}

// newLoud registers a chain whose calls emit 16 KB each.
func newLoud(t *testing.T) *changing {
	skipIfShort(t)
	loud := app.New("loud", 1)
	app.Call(loud, "add", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		for range 16 {
			ctx.Emit("e", strings.Repeat("x", 1000))
		}
		return app.None{}, nil
	})
	w := newChanging(t)
	change := registration()
	change.Chain.App = "loud"
	_, no := w.propose(change, owner, admin)
	require.Nil(t, no)
	for i := range 3 {
		w.ready(w.join(i, sim.Key(seat(i)), loud))
	}
	return w
}

func (w *changing) sendMany(count int, calls ...call) (burst []*attempt) {
	for range count {
		burst = append(burst, w.send(calls...))
	}
	return burst
}

// followAll requires that a burst commits, and that spans give each outcome once. It returns the largest slot's bytes of events.
func (w *changing) followAll(burst []*attempt) int {
	t := w.t
	w.commits(10*time.Second, burst...)
	seen, sizes, cuts := map[wire.ID]int{}, map[wire.Slot]int{}, 0
	for from, page, last := wire.Slot(1), uint32(0), w.status().Slot; from <= last; {
		reply, no := ask(w.world, 0, func(g *gateway.Gateway, done func(*gateway.SpanReply, *refusal.Error)) {
			g.Span(gateway.SpanRequest{Chain: late, From: from, Page: page}, done)
		})
		require.Nil(t, no)
		slots, err := wire.SplitSpan(reply.Data)
		require.NoError(t, err)
		for _, slot := range slots {
			for _, outcome := range slot.Outcomes {
				seen[outcome.ID]++
				for _, event := range outcome.Events {
					sizes[slot.Slot] += len(event.Data)
				}
			}
		}
		if from, page = reply.Span.Statement.Until+1, reply.Span.Statement.NextPage; page > 0 {
			cuts++
		}
	}
	require.Positive(t, cuts)
	for _, id := range idsOf(burst) {
		require.Equal(t, 1, seen[id])
	}
	return slices.Max(slices.Collect(maps.Values(sizes)))
}
