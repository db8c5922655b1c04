package tickets

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestOthersFullQueuesRefuseNoCallersFirstTicket(t *testing.T) {
	o := New(node.Config{Network: sim.NewNetwork(sim.SmallShape)})
	var reserved []*Ticket
	fill := func(from, to admission.Caller) {
		for caller := from; caller < to; caller++ {
			for next := (&Ticket{Chain: 1}); o.Reserve(next, caller) == nil; next = (&Ticket{Chain: 1}) {
				reserved = append(reserved, next)
			}
		}
	}
	fill(0, 20)
	full := len(reserved)
	require.GreaterOrEqual(t, full, wire.MaxOpenTickets)
	fill(20, 21)
	require.Equal(t, full+1, o.waiting)
	fill(21, 3*wire.MaxOpenTickets)
	require.Equal(t, 2*wire.MaxOpenTickets, o.waiting)

	for _, ticket := range reserved {
		o.Unreserve(ticket)
	}
	require.Zero(t, len(o.callers)+o.waiting, "nothing is kept of callers that have gone")
}
