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

func (w *changing) suspendLate() {
	_, no := w.propose(w.suspension(true), admin)
	require.Nil(w.t, no)
	w.Run(500 * time.Millisecond)
}

func TestAResentTransactionOfASuspendedChainGetsItsEnding(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	paid, unsent := w.sign(10*time.Second, add(late)), w.sign(10*time.Second, add(late))
	w.commits(5*time.Second, w.submit(0, paid))
	w.suspendLate()
	w.commits(time.Second, w.submit(1, paid))
	require.Equal(t, refusal.ChainSuspended, w.await(time.Second, w.submit(1, unsent)).Refusal.Code)

	w.Run(11 * time.Second)
	w.commits(5*time.Second, w.submit(1, paid))
	require.Equal(t, gateway.Expired, w.await(5*time.Second, w.submit(1, unsent)).Stage)
}

func TestAResendIsNotCalledSuspendedWhileItsCopyCannotBeRead(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	paid := w.sign(time.Minute, add(1), add(late))
	w.commits(5*time.Second, w.submit(0, paid))
	w.suspendLate()
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Shards); ok && to.ID.Role == wire.RoleGateway {
			return nil
		}
		return m
	}
	require.Equal(t, refusal.Unavailable, w.await(time.Minute, w.submit(1, paid)).Refusal.Code)
}

func TestATransactionOnItsWayToAChainThatIsSuspendedAborts(t *testing.T) {
	w := newChanging(t)
	w.register(stepping(1))
	w.isolate(w.Network.Storage(), true)
	a := w.send(add(late))
	w.suspendLate()
	w.isolate(w.Network.Storage(), false)
	require.Equal(t, wire.Lagging, w.await(10*time.Second, a).Outcomes[0].Outcome.Reason.Cause)
	w.requireTotal(0, late, 0)
}
