package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/testing/sim"
)

// Other chains commit on a report, so the log takes either that or the change that empties its slot, and never both.
func TestABatchIsNotBothReportedAndTakenAsEmpty(t *testing.T) {
	admin := sig.NewKey(sig.Seed{7})
	l := pooltest.New(t, func(g *wire.Genesis) { g.Admins = wire.Admins{Keys: []sig.PublicKey{admin.Public()}, Threshold: 1} })
	var lapse wire.Lapse
	giveUpFor := func(chain wire.ChainID) error {
		change := &wire.SignedChange{Change: wire.Change{Revision: 1, Expiry: l.State.Time.Add(time.Hour), Loss: &wire.Loss{
			Spans: []wire.LostSpan{{First: 1, Last: 1}}, Unrun: []wire.Unrun{{Chain: chain, From: 1}},
		}}, Lapse: &lapse}
		change.Approve(l.Network, admin)
		return l.Pool.AddChange(l.Network.Gateways().Nodes[0], change)
	}
	l.Submit(l.Certificate(wire.Lane{}, 0, 1000, 1, 2))
	lapse.Ordered = sim.Final(l.Network, l.Next().Block.Header)
	l.Report(wire.Report{Chain: 1, Slot: 1})
	require.Len(t, l.Next().Block.Body.Reports, 1)
	l.State.Time = l.State.Time.Add(l.Network.Params.Lifetime())
	lapse.Expired = sim.Final(l.Network, l.Next().Block.Header)
	for range l.Network.Params.Deadline {
		require.Error(t, giveUpFor(2), "another copy of a bundle could still commit")
		l.Next()
	}
	require.Error(t, giveUpFor(1))

	l.Report(wire.Report{Chain: 2, Slot: l.State.Slot})
	require.NoError(t, giveUpFor(2))
	body := l.Next().Block.Body
	require.Len(t, body.Changes, 1)
	require.Empty(t, body.Reports)
	l.Report(wire.Report{Chain: 2, Slot: l.State.Slot})
	l.Network = l.State.Registry()
	require.Empty(t, l.Next().Block.Body.Reports)

	l.Report(wire.Report{Chain: 2, Slot: l.State.Slot})
	require.Len(t, l.Next().Block.Body.Reports, 1)
}
