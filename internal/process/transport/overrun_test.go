package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// waitAfter is how long a gateway does not read an executor whose message took so long, and so much processor time.
func waitAfter(t *testing.T, took, computed time.Duration) (wait time.Duration) {
	synctest.Test(t, func(*testing.T) {
		cpu := time.Hour
		l := &link{transport: &Transport{cpuTime: func() time.Duration { return cpu }}, account: new(account)}
		l.Pairing = node.PairingOf(wire.NodeID{Role: wire.RoleGateway}, wire.NodeID{Role: wire.RoleExecutor, Chain: 1})
		l.resume(time.Now())
		l.share.spent()
		time.Sleep(took)
		cpu += computed
		l.share.spent()
		l.chargeOverrun()
		wait = l.account.wait(time.Now())
	})
	return wait
}

func TestANodesOwnPauseIsNotChargedToAnExecutor(t *testing.T) {
	require.Zero(t, waitAfter(t, 125*time.Millisecond, time.Millisecond))
}

func TestAnExecutorPaysForAMessageThatIsSlowToHandle(t *testing.T) {
	const took = 125 * time.Millisecond
	want := 8*(took-shareOfTurn) - took - credit
	require.Equal(t, want, waitAfter(t, took, took))
	require.Equal(t, want, waitAfter(t, took, 4*took), "other threads computed meanwhile")
}
