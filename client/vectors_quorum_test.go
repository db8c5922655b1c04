package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// TestQuorumVectors pins what a client makes of a genesis that states its quorums. The TypeScript tests read the same file.
func TestQuorumVectors(t *testing.T) {
	n := sim.InThreeZones(func(g *wire.Genesis) {
		g.Version = 6 // the first that states quorums, as init writes it
		g.Admins, g.Chains = wire.Admins{Keys: []sig.PublicKey{sim.AdminKey.Public()}, Threshold: 1}, g.Chains[:1]
	})
	final := finalize(n, wire.BlockHeader{Slot: 5, Time: 1})
	require.Len(t, final.Finality.Votes, 6)
	short := final
	short.Finality.Votes = final.Finality.Votes[:5]
	next := sim.Recovered(n, wire.Era{Kept: wire.LogEnd{Final: final}})
	renouncedBy := func(count int) *wire.ProvenRegistry {
		return edited(t, next, func(a *wire.Amendment) { a.Consent.Renunciations = a.Consent.Renunciations[:count] })
	}
	c := &eraCase{t: t, n: n.Clone(), Name: "6 of 9 sequencers finalize, and 4 end an era"}
	c.header(final, true).header(short, false).learns(renouncedBy(3), false).learns(renouncedBy(4), true)
	requirePinned(t, "../clients/quorum-vectors.json", object{"genesis": n.Genesis, "network_id": n.ID, "steps": c.Steps})
}
