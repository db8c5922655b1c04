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

func TestAGrownGroupsOldBatchesBearAsManyLostDisksAsItsNewOnes(t *testing.T) {
	w := newChanging(t)
	old := w.send(add(1))
	w.commits(time.Second, old)
	for index := range uint8(8) {
		w.reseats(seatOf(wire.RoleStorage, 4+index))
	}
	w.Run(time.Minute)
	for index := range uint8(5) { // which a group of 12 bears
		w.Node(seatOf(wire.RoleStorage, index)).Kill()
	}
	reply, no := ask(w.world, 1, func(g *gateway.Gateway, done func(*gateway.FetchReply, *refusal.Error)) { // which has not sealed it
		g.Fetch("", old.last().Place, nil, done)
	})
	require.Nil(t, no)
	require.Len(t, reply.Sections, 1)
}

func TestAGrownGroupSparesItsFirstSeatsOnlyOnceTheOthersHoldThePast(t *testing.T) {
	w := newChanging(t)
	w.commits(time.Second, w.send(add(1)))
	for index := range uint8(8) {
		w.reseats(seatOf(wire.RoleStorage, 4+index))
	}
	w.Run(10 * time.Second)
	w.Node(seatOf(wire.RoleStorage, 0)).Kill()
	w.Node(seatOf(wire.RoleStorage, 1)).Kill()
	w.Node(seatOf(wire.RoleStorage, 8)).Kill()
	teach := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if f, is := m.(*wire.Fitness); is && from.ID.Index > 8 {
			behind := *f
			behind.HoldsPast, m = false, &behind
		}
		return teach(from, to, m)
	}
	w.refusesToReseat(seatOf(wire.RoleStorage, 0), "3 others of the first 4")
	w.refusesToReseat(seatOf(wire.RoleStorage, 8), "3 others of the first 4") // which may keep what those have lost
	w.Filter = teach
	w.reseats(seatOf(wire.RoleStorage, 8))
	w.Run(10 * time.Second)
	w.reseats(seatOf(wire.RoleStorage, 0))
}
