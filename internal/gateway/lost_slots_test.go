package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestASlotIsCalledLostOnAQuorumsWord(t *testing.T) {
	for sayers, want := range map[uint8]refusal.Code{1: refusal.Unavailable, wire.MaxMembers - 1: refusal.SlotTooOld} {
		t.Run(string(want), func(t *testing.T) {
			w := newWorld(t)
			w.Run(time.Second)
			w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
				var slice *wire.ProvenSlice
				switch m := m.(type) {
				case *wire.FoundSlice:
					slice = &m.ProvenSlice
				case *wire.FoundSlices:
					slice = &m.Slices[0]
				}
				if slice == nil || slice.Header.Slot != 2 {
					return m
				} else if from.ID.Index >= sayers {
					return nil
				}
				return &wire.SlotLost{Topic: slice.Topic, Slot: 2}
			}
			_, fetched := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.FetchReply, *refusal.Error)) {
				g.Fetch("", wire.Place{Slot: 2}, nil, done)
			})
			var paged *refusal.Error
			w.on(0, func(g *gateway.Gateway) {
				g.Slices("", 1, 2, func(_ *wire.FoundSlices, no *refusal.Error) { paged = no })
			})
			const pageLife = 15 * time.Second
			require.True(t, w.RunUntil(pageLife+time.Millisecond, func() bool { return paged != nil }))
			require.Equal(t, []refusal.Code{want, want}, []refusal.Code{fetched.Code, paged.Code})
			var relayed *refusal.Error
			w.on(0, func(g *gateway.Gateway) {
				g.Relay().RelayLog("", 1, 1, 2, func(_ *wire.FoundSlices, no *refusal.Error) { relayed = no })
			})
			require.True(t, w.RunUntil(pageLife, func() bool { return relayed != nil }))
			require.Equal(t, want, relayed.Code)
		})
	}
}

func TestAGatewayThatWasCutOffDuringLostSlotsGoesOnByItself(t *testing.T) {
	w := newWorld(t)
	n := w.gatewayNode(0)
	n.Isolated = true
	w.commits(5*time.Second, w.submit(1, w.sign(time.Minute, add(1))))
	require.True(t, w.RunUntil(time.Minute, func() bool { return !n.Core.Ready() }))
	var lost wire.Slot // and all before it
	w.on(1, func(g *gateway.Gateway) {
		g.Respond(&wire.AskLogState{}, func(m wire.Message) { lost = m.(*wire.LogState).Slot })
	})
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		var slot wire.Slot
		switch m := m.(type) {
		case *wire.ProvenSlice:
			slot = m.Header.Slot
		case *wire.FoundSlice:
			slot = m.Header.Slot
		default:
			return m
		}
		if to == n && slot <= lost {
			return &wire.SlotLost{Topic: wire.Overview, Slot: slot}
		}
		return m
	}
	n.Isolated = false

	require.True(t, w.RunUntil(15*time.Second, func() bool { return n.Up() && n.Core.Ready() }))
	w.commits(5*time.Second, w.send(add(1)))
	w.requireTotal(0, 1, 2)
}
