package transport

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

func TestANodesOwnPauseIsNotChargedToAnExecutor(t *testing.T) {
	const pause = 125 * time.Millisecond
	var wait time.Duration
	synctest.Test(t, func(*testing.T) {
		l := &link{transport: new(Transport), account: new(account)}
		l.peer = wire.NodeID{Role: wire.RoleExecutor, Chain: 1}
		l.transport.Self = wire.NodeID{Role: wire.RoleGateway}
		l.share.resume(time.Now())
		l.share.spent()
		time.Sleep(pause) // the thread does not run, in the middle of a message
		l.share.spent()
		l.chargeOverrun()
		wait = l.account.wait(time.Now())
	})
	var broken error
	if wait > 0 {
		broken = fmt.Errorf("after a pause of %v the executor is not read for %v more", pause, wait)
	}
	knownbug.Shows(t, broken)
}
