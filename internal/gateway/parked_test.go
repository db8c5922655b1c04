package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestASubmissionThatIsNotValidYetIsStoredOnce(t *testing.T) {
	w := newWorld(t)
	a := w.submit(0, w.sign(w.Network.Params.Lifetime()+900*time.Millisecond, add(1)))
	w.commits(100*time.Millisecond, w.send(add(2)))
	w.commits(2*time.Second, a)
	require.InDelta(t, 2, w.metric("saved_total"), 0)
}

// The gateway's clock says that the submission is valid, and the log's time is seconds behind that.
func TestASubmissionWaitsForTheLogsTimeAndClosesNoGateway(t *testing.T) {
	w := newWorld(t)
	a, raw := new(attempt), codec.Encode(w.sign(w.Network.Params.Lifetime()+5*time.Second, add(1)))
	w.on(0, func(g *gateway.Gateway) {
		session := g.Open("", func(updates []gateway.Update) { a.updates, a.known = append(a.updates, updates...), w.Network })
		submit, _ := session.Check(w.Now().Add(5*time.Second), []gateway.Submission{{Bytes: raw}})
		submit()
	})
	w.Run(3 * time.Second)
	w.commits(100*time.Millisecond, w.send(add(2)))
	w.commits(3*time.Second, a)
	require.InDelta(t, 2, w.metric("saved_total"), 0)
}

func TestLoweringAQuotaHoldsUpNoOtherChain(t *testing.T) {
	t.Parallel()
	for name, outlasts := range map[string]bool{"with batches on their way": false, "with batches that expire": true} {
		t.Run(name, func(t *testing.T) {
			w := newChanging(t)
			learn, held := w.Filter, true
			w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Store); ok && held && from == w.secondGateway() {
					return nil
				}
				return learn(from, to, m)
			}
			var flood []*attempt
			for range 200 {
				flood = append(flood, w.submit(1, w.sign(9*time.Minute, call{1, "add", 20_000})))
			}
			chain := *w.Network.Chain(1)
			chain.Quota = 20_000
			slot, no := w.propose(wire.Change{Revision: w.Network.Revision(1) + 1, Chain: chain}, admin)
			require.Nil(t, no)
			for outlasts && w.status().Slot <= slot+w.Network.Params.BatchLife {
				w.stream(time.Second, 100*time.Millisecond, add(2))
			}
			held = false
			w.Run(time.Second)
			w.commits(500*time.Millisecond, w.submit(1, w.sign(time.Minute, add(2))))
			if !outlasts {
				w.commits(0, flood...)
			}
			w.commits(5*time.Second, flood[0])
		})
	}
}
