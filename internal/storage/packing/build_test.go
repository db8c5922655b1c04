package packing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAnOfferToCopyDoesNotRestartANodesOwnBuild(t *testing.T) {
	r := newRig(t, 12, func(n *sim.Node) { n.Zone = fmt.Sprint(n.ID.Index % 3) })
	first := r.head/rangeSlots*rangeSlots + rangeSlots + 1
	n := r.nodes[(first/rangeSlots+1)%12] // the second builder of that range, and its zone's copier
	asks, hidden := 0, true
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.AskHistory:
			if from == n && m.From == first {
				asks++
				return nil
			}
		case *wire.PackOffers:
			for i := range m.Offers {
				if to == n && hidden && m.Offers[i].Pack.First >= first {
					m.Offers = m.Offers[:i]
					break
				}
			}
		}
		return m
	}
	r.save(4, 1000)
	r.await("it has begun to build", func() bool { return asks > 0 })
	hidden = false
	r.Run(2 * time.Second)
	require.LessOrEqual(t, asks, 3, "it asks again once a second")
}
