package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestSafetyOutcomesOutliveTheReplacementOfExecutors(t *testing.T) {
	t.Parallel()
	setUp := func(t *testing.T, replace int, crash bool) (*changing, *wire.Submission, wire.Slot) {
		w := newChanging(t)
		executors := w.register(stepping(1))
		s := w.sign(9*time.Minute, add(1), add(late))
		first := w.submit(0, s)
		w.commits(5*time.Second, first)
		var many []*attempt // over wire.SpanBytes of outcomes
		for range 70 {
			for range 100 {
				many = append(many, w.send(add(late)))
			}
			w.Run(50 * time.Millisecond)
		}
		w.commits(10*time.Second, many...)
		for i := range replace {
			key := sig.NewKey(sig.Seed{0, 3, byte(i)})
			w.revise(func(c *wire.Chain) { c.Executors[i].Key = key.Public() })
			w.ready(w.join(i, key, stepping(1)))
			w.Run(3 * time.Second)
		}
		if crash {
			executors[2].Crash()
		}
		w.commits(5*time.Second, w.send(add(1), add(late))) // the chain works
		return w, s, first.last().Place.Slot
	}
	for name, c := range map[string]struct {
		replace int
		crash   bool
	}{"control: one replaced": {1, false}, "two replaced": {2, false}, "one replaced and one down": {1, true}} {
		t.Run(name+"/resend", func(t *testing.T) {
			w, s, _ := setUp(t, c.replace, c.crash)
			again := w.submit(1, s)
			require.True(t, w.RunUntil(2*time.Minute, func() bool { return again.last().Stage.Last() }),
				"the same bytes, sent again, heard only %v in two minutes", again.stages())
			w.commits(0, again)
		})
		t.Run(name+"/events", func(t *testing.T) {
			w, _, from := setUp(t, c.replace, c.crash)
			answered := false
			w.on(1, func(g *gateway.Gateway) {
				g.Span(gateway.SpanRequest{Chain: late, From: from}, func(reply *gateway.SpanReply, no *refusal.Error) {
					answered = no == nil && reply.Span.Verify(w.Network) == nil
				})
			})
			require.True(t, w.RunUntil(time.Minute, func() bool { return answered }),
				"no span from slot %d in a minute", from)
		})
	}
}

func TestSafetyAGatewayRelaysNoOutcomeOfASlotThatDoesNotExist(t *testing.T) {
	w := newBankWorld(t)
	s := w.bundle(userKey(1), 0, nil, bankLeg{thirdID, "add", app.None{}})
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		r, ok := m.(*wire.Results)
		if ok && from.ID.Chain == thirdID {
			r.Attestation.Slot = 1 << 62
			r.Signature = w.Network.Sign(from.ID.Index, from.Key, &r.Attestation)
		}
		return m
	}
	a := w.submit(0, s)
	w.Run(2 * time.Second)
	require.Equal(t, gateway.Saved, a.last().Stage)
}

func TestQueriesOfAQuietChainSeeTheTimeOfTheirSlot(t *testing.T) {
	clock := app.New("clock", 1)
	app.Query(clock, "now", "", func(v *app.View, _ app.None) (int64, error) { return v.Time().UnixMicro(), nil })
	w := newChanging(t)
	change := registration()
	change.Chain.App = "clock"
	_, no := w.propose(change, owner, admin)
	require.Nil(t, no)
	for i := range 3 {
		w.ready(w.join(i, sim.Key(seat(i)), clock))
	}
	read := func(mode gateway.ReadMode, slot wire.Slot) wire.Reading {
		req := gateway.ReadRequest{
			Mode: mode, Slot: slot, Questions: []gateway.Question{{Chain: late, Question: wire.Question{Query: "now"}}},
		}
		reply, no := ask(w.world, 0, func(g *gateway.Gateway, done func(*gateway.ReadReply, *refusal.Error)) {
			g.Read(req, done)
		})
		require.Nil(t, no)
		reading := reply.Readings[0].Statement
		require.Equal(t, fmt.Sprint(reading.Time.Std().UnixMicro()), string(reading.Result))
		return reading
	}
	w.Run(20 * time.Second)
	first := read(gateway.ReadFinal, 0)
	require.WithinDuration(t, w.Now(), first.Time.Std(), time.Second)
	w.Run(20 * time.Second)
	require.WithinDuration(t, w.Now(), read(gateway.ReadProvisional, 0).Time.Std(), time.Second)
	require.Equal(t, first, read(gateway.ReadExactly, first.Slot))
}
