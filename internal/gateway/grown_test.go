package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

func TestAGrownGroupsOldBatchesBearAsManyLostDisksAsItsNewOnes(t *testing.T) {
	w := newChanging(t)
	old := w.send(add(1))
	w.commits(time.Second, old)
	for index := range uint8(8) {
		w.reseats(seatOf(wire.RoleStorage, 4+index))
	}
	w.Run(time.Minute)
	for index := range uint8(4) { // of the 5 that a group of 12 bears
		w.Node(seatOf(wire.RoleStorage, index)).Kill()
	}
	reply, no := ask(w.world, 1, func(g *gateway.Gateway, done func(*gateway.FetchReply, *refusal.Error)) { // which has not sealed it
		g.Fetch("", old.last().Place, nil, done)
	})
	var broken error
	if no != nil {
		broken = errors.New(no.Message)
	} else {
		require.Len(t, reply.Sections, 1)
	}
	knownbug.Shows(t, broken)
}
