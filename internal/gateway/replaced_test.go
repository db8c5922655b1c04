package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// The gateway has an outcome's signatures before their slot, and learns on its way there that a signer is replaced.
func TestAnOutcomeThatWaitedForItsSlotIsNotToldWithAReplacedKey(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	w.commits(time.Second, w.submit(1, w.sign(time.Minute, add(late))))
	learn, behind, deaf := w.Filter, w.Network.Gateways().Nodes[1], true
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.ProvenSlice, *wire.FoundSlice:
			if deaf && to.ID == behind {
				return nil
			}
		}
		return learn(from, to, m)
	}
	a := w.submit(1, w.sign(time.Minute, add(late)))
	w.Run(50 * time.Millisecond)
	w.revise(func(c *wire.Chain) { c.Executors[0].Key = sig.NewKey(sig.Seed{0, 3}).Public() })
	w.on(1, func(g *gateway.Gateway) {
		known := w.Node(behind).Learnt()
		require.NoError(t, known.Learn(w.Network.Prove(known.Registry().Changes)))
		g.NoteRegistry()
	})
	deaf = false
	w.commits(5*time.Second, a)
}

// A link names the seat that has sent a message, and not the key.
func TestAnOutcomeIsNotToldWithAKeyThatWasReplacedWhileItWasOnItsWay(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	w.commits(time.Second, w.submit(1, w.sign(time.Minute, add(late))))
	learn, second := w.Filter, w.secondGateway()
	var held []func()
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, is := m.(*wire.Results); is && to == second {
			held = append(held, func() { second.Deliver(from.ID, m) })
			return nil
		}
		return learn(from, to, m)
	}
	w.verifies = true
	a := w.submit(1, w.sign(time.Minute, add(late)))
	w.Run(50 * time.Millisecond)
	w.revise(func(c *wire.Chain) { c.Executors[0].Key = sig.NewKey(sig.Seed{0, 3}).Public() })
	require.True(t, w.RunUntil(time.Second, func() bool { return second.Learnt().Registry() == w.Network.Registry() }))
	for _, deliver := range held {
		deliver()
	}
	w.Filter = learn
	w.commits(5*time.Second, a)
}

// The gateway gets the slot that proves an outcome, and learns later in the same turn that a signer is replaced.
func TestAnOutcomeIsNotToldWithAKeyThatWasReplacedInItsTurn(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	w.commits(time.Second, w.submit(1, w.sign(time.Minute, add(late))))
	learn, second, deaf, holding := w.Filter, w.secondGateway(), true, true
	var held []func(*gateway.Gateway)
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.ProvenSlice, *wire.FoundSlice:
			if holding && to == second {
				held = append(held, func(g *gateway.Gateway) { g.Receive(from.ID, m) })
			}
			if deaf && to == second {
				return nil
			}
		}
		return learn(from, to, m)
	}
	a := w.submit(1, w.sign(time.Minute, add(late)))
	w.Run(50 * time.Millisecond)
	holding = false
	w.revise(func(c *wire.Chain) { c.Executors[0].Key = sig.NewKey(sig.Seed{0, 3}).Public() })
	w.on(1, func(g *gateway.Gateway) {
		for _, receive := range held {
			receive(g)
		}
		known := second.Learnt()
		require.NoError(t, known.Learn(w.Network.Prove(known.Registry().Changes)))
		g.NoteRegistry()
	})
	deaf = false
	w.commits(5*time.Second, a)
}
