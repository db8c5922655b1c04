package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// Nobody lies. A burst has more outcomes than a message can hold, and its slots more than a span, within every documented limit.
func TestSafetyEventsGetPastALargeSlot(t *testing.T) {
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
	var burst []*attempt
	for range 5000 {
		burst = append(burst, w.send(add(late)))
	}
	w.commits(10*time.Second, burst...)
	seen, cuts := map[wire.ID]int{}, 0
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
}
