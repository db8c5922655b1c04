package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

// The third executor may be a liar, so the chain needs both others, whatever becomes of the upgrade.
func TestAnUpgradeStopsNoExecutorThatHasSaidItLacksTheVersion(t *testing.T) {
	w := newChanging(t)
	executors := w.register(stepping(1), stepping(2))
	executors[1].Kill()
	w.versions[executors[1]] = []app.Machine{stepping(1)}
	w.ready(executors[1])
	chain, slot := *w.Network.Chain(late), w.status().Slot+30
	chain.Upgrades = []wire.Upgrade{{Slot: slot, Version: 2}}
	_, _ = w.propose(wire.Change{Revision: w.Network.Revision(late) + 1, Chain: chain}, owner)
	for w.status().Slot < slot+30 {
		w.Run(time.Second)
	}
	require.NoError(t, executors[1].Err)
}
