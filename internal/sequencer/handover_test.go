package sequencer_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

var admin, successorKey = sig.NewKey(sig.Seed{0xad}), sig.NewKey(sig.Seed{0x5c})

func governed(g *wire.Genesis) {
	g.Admins = wire.Admins{Keys: []sig.PublicKey{admin.Public()}, Threshold: 1}
}

func governedCluster(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, 4, governed)
	c.gateway.sending = true
	c.Run(300 * ms)
	return c
}

// proposeHandover sends the same change each time, as a gateway does.
func (c *cluster) proposeHandover() {
	seat := c.Network.Entry(c.sequencers[3].ID)
	seat.Member = wire.Member{Key: successorKey.Public(), Address: "successor:7400"}
	change := &wire.SignedChange{Change: wire.Change{
		Revision: c.sequencers[0].Learnt().LineupRevision() + 1, Expiry: wire.TimeOf(c.Now().Truncate(time.Hour).Add(time.Hour)), Seat: &seat,
	}}
	change.Approve(c.Network, admin)
	c.gateway.cfg.Send(change, c.Network.Sequencers().Nodes...)
}

// handOver gives the last seat to successorKey, and returns the registry as soon as the first sequencer has that final.
// The successor takes the old node's place in the cluster, and is not started.
func (c *cluster) handOver() *wire.Network {
	first, last := c.sequencers[0], c.sequencers[3]
	epoch := first.Learnt().Epoch()
	c.proposeHandover()
	c.await(5*time.Second, "the hand-over", func() bool { return first.Learnt().Epoch() > epoch })
	last.Kill()
	c.Node(c.Network.Storage().Nodes[0]).Teach(first.Learnt()) // the stand-in reads no slot, and needs the introduction
	c.sequencers[3] = c.Add(last.ID, sequencer.Start)
	c.sequencers[3].Key, c.sequencers[3].Network = successorKey, first.Learnt().Clone()
	return c.sequencers[3].Network
}

func TestAHandoverThatOneSequencerSawFinalOutlivesIt(t *testing.T) {
	for name, fillers := range map[string]wire.View{"finalized itself": 0, "finalized by a filler": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := governedCluster(t, 1)
			witness := c.sequencers[0]
			var proposed wire.View
			c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
				switch m := m.(type) {
				case *wire.Proposal:
					if proposed == 0 && len(m.Block.Body.Changes) > 0 {
						proposed = m.Block.Header.View
					}
				case *wire.Vote:
					if b := m.Ballot; proposed != 0 && b.Kind == wire.Finalize && b.View >= proposed &&
						(to != witness || b.View < proposed+fillers) {
						return nil
					}
				case *wire.Views, *wire.History:
					if from == witness {
						return nil
					}
				}
				return m
			}
			known := c.handOver()
			require.Len(t, known.Prove(0).Finality.Descendants, int(fillers))
			witness.Kill()
			c.Run(time.Second)
			c.tamper = nil
			for _, n := range c.sequencers[1:3] {
				require.Zero(t, c.metric(n, "epoch"))
				n.Teach(known)
			}
			c.start(c.sequencers[3])
			c.awaitProgress(5 * time.Second)
		})
	}
}

// Two old disks of four are past the bound on faults. But the third sequencer's slots hold their forgotten votes.
func TestDisksFromBeforeAHandoverAreShownToBeOldByTheSlotsThatTheyFetch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := governedCluster(t, seed)
		old, behind := c.sequencers[:2], c.sequencers[2]
		backups := []*sim.Disk{old[0].Backup(), old[1].Backup()}
		c.Run(100 * ms)
		c.handOver()
		c.start(c.sequencers[3])
		c.awaitReady()
		c.Run(300 * ms)
		behind.Kill()
		c.awaitProgress(2 * time.Second)
		c.sequencers[3].Kill()
		// A view that the fourth has not voted to finalize is not final. The others' votes in it may be on no disk that is left.
		maps.DeleteFunc(c.votes, func(key voteKey, _ sig.Hash) bool {
			_, backed := c.votes[voteKey{3, key.view, wire.Finalize}]
			return key.member < 2 && !backed && key.view > c.gateway.headers[len(c.gateway.headers)-1].View
		})
		c.start(behind)
		for i, n := range old {
			n.Rewind(backups[i])
		}
		c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message { // slots overtake the news of their views
			if views, ok := m.(*wire.Views); ok && to != behind && c.metric(to, "slot") < c.metric(behind, "slot") {
				views.Decisions, views.Votes = nil, nil
			}
			if views, ok := m.(*wire.Views); ok { // and the peer holds no vote past its last slot
				views.Votes = nil
			}
			return m
		}
		c.start(old...)
		c.Run(3 * time.Second)
		require.Less(t, c.signers(c.sequencers[:3]...), 3, "seed %d: a quorum signs without the newest slots", seed)
		c.tamper = nil
		c.start(c.sequencers[3])
		c.awaitProgress(5 * time.Second)
	}
}

// The gateways have the proof, while no sequencer's disk has more than its vote.
func TestAHandoverOutlivesAPowerCutAtItsFirstCommit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := governedCluster(t, seed)
		known := c.handOver()
		for _, n := range c.sequencers[:3] {
			n.Crash()
		}
		c.start(c.sequencers[1:]...)
		for _, n := range c.sequencers[1:3] {
			n.Teach(known)
		}
		c.await(5*time.Second, "the three to sign", func() bool { return c.signers(c.sequencers[1:]...) == 3 })
		c.awaitProgress(5 * time.Second)
	}
}

// restoredBeforeAHandover has sequencers whose disks are by mistake from before one, and returns the registry that has it. None runs.
func restoredBeforeAHandover(t *testing.T) (*cluster, *wire.Network) {
	t.Parallel()
	c := governedCluster(t, 1)
	old := slices.Clone(c.sequencers)
	var backups []*sim.Disk
	for _, n := range old {
		n.Kill()
	}
	for _, n := range old {
		backups = append(backups, n.Backup())
	}
	c.start(old...)
	c.awaitReady()
	c.Run(time.Second)
	known := c.handOver()
	for _, n := range c.Nodes() {
		n.Kill()
	}
	for i, n := range old {
		n.Rewind(backups[i])
	}
	c.start(c.Node(c.Network.Storage().Nodes[0])) // which has gone back too
	c.sequencers = old
	clear(c.votes)
	clear(c.slots)
	return c, known
}

// requireLogAfterTheRemedy takes the newer registry from all.
func (c *cluster) requireLogAfterTheRemedy() {
	for _, n := range c.sequencers {
		n.Kill()
		n.Network = c.Network
		require.NoError(c.t, n.Disk.FS.RemoveAll(registryPath))
	}
	c.start(c.sequencers...)
	c.awaitReady()
	slot := c.metric(c.sequencers[0], "slot")
	c.Run(time.Second)
	require.Greater(c.t, c.metric(c.sequencers[0], "slot"), slot)
}

func TestARestoredSequencerThatKnowsOfALostHandoverStopsAlone(t *testing.T) {
	c, known := restoredBeforeAHandover(t)
	c.sequencers[0].Network = known
	c.start(c.sequencers...)
	c.Run(5 * time.Second)
	require.ErrorIs(t, c.sequencers[0].Err, follower.ErrSecondLog)
	require.ErrorContains(t, c.sequencers[0].Err, "files named "+wire.RegistryFile)
	require.Equal(t, 3, c.signers(c.sequencers[1:]...))
	c.requireLogAfterTheRemedy()
}

func TestRestoredSequencersThatAllKnowOfALostHandoverWaitAndSayWhy(t *testing.T) {
	c, known := restoredBeforeAHandover(t)
	for _, n := range c.sequencers[:3] {
		n.Network = known
	}
	var log strings.Builder
	c.Log = &log
	c.start(c.sequencers[:3]...)
	c.Run(6 * time.Second)
	require.Zero(t, c.signers(c.sequencers[:3]...))
	require.Equal(t, 3, strings.Count(log.String(), "start those that have it"))
	c.requireLogAfterTheRemedy()
}
