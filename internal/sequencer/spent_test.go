package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func fourInTwoRegions(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.spreadOut()
	return c
}

// A liar's block reaches one member, who spends its votes of the next views on the descendants. The liar casts no
// vote, so that those views lack a quorum whoever leads them.
func TestViewsLostToVotesAheadDoNotStretchTheTimeout(t *testing.T) {
	c := fourInTwoRegions(t)
	holder, dupe := c.sequencers[0], c.sequencers[2]
	c.liars[holder.ID] = true
	var first wire.View
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		p, proposes := m.(*wire.Proposal)
		if proposes && first == 0 && from == holder {
			first = p.Block.Header.View
		}
		if first != 0 && c.liars[from.ID] && (!proposes || to != dupe) {
			return nil
		}
		return m
	}
	c.await(5*time.Second, "the liar's block", func() bool { return first != 0 })
	c.awaitProgress(5 * time.Second)
}

// Two liars give their votes to one member only. It sees each block notarized before the proposal reaches it, and so
// never votes for it, which leaves the other four without a quorum.
func TestANotarizationThatOneMemberSawIsFetchedBeforeTheTimeout(t *testing.T) {
	c := loaded(t)
	favoured := c.sequencers[2]
	c.liars[c.sequencers[0].ID], c.liars[c.sequencers[1].ID] = true, true
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, votes := m.(*wire.Vote); votes && c.liars[from.ID] && !c.liars[to.ID] && to != favoured {
			return nil
		}
		if _, proposes := m.(*wire.Proposal); proposes && to == favoured {
			c.After(10*ms, func() { to.Deliver(from.ID, m) })
			return nil
		}
		return m
	}
	c.Run(time.Second)
	before := c.timeouts()
	slots := c.slotsIn(2 * time.Second)
	require.Equal(t, before, c.timeouts())
	require.Greater(t, slots, 50)
}

// A leader whose blocks reach too few costs a timeout and one more round of votes, however many views were spent.
func TestALeaderThatSpoilsItsViewsLosesTheLead(t *testing.T) {
	c := fourInTwoRegions(t)
	liar, blocks := c.sequencers[0], 0
	c.liars[liar.ID] = true
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, proposes := m.(*wire.Proposal); proposes && from == liar && to.ID.Index > 1 {
			blocks++
			return nil
		}
		return m
	}
	require.Less(t, c.longestPause(2*time.Second), 12*hop)
	require.Positive(t, blocks)
	blocks = 0
	c.Run(10 * time.Second)
	require.Zero(t, blocks)
	for _, n := range c.sequencers {
		require.Zero(t, c.metric(n, "nullify_votes_total", "deposed"), "an honest leader was held to be slow")
	}
}

// Two are dead. The votes for a block are lost, and so is the block that the next leader has built on it. That leader alone abandons the
// views ahead, none of which can be finalized without it.
func TestABareQuorumFollowsTheOneWhoAbandonsViews(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]bool{"at once": false, "after a cut has taken that vote": true} {
		t.Run(name, func(t *testing.T) {
			c := loaded(t)
			kill(c.sequencers[5:]...)
			c.Run(time.Second)
			last := c.gateway.headers[len(c.gateway.headers)-1].View
			failed := last + 14 - last%7 + 1 // the second seat's
			var abandoners wire.MemberSet
			finalizing, heals := map[wire.View]bool{}, time.Duration(0)
			c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
				switch m := m.(type) {
				case *wire.Proposal:
					if m.Block.Header.View > failed && abandoners.Count() == 0 {
						return nil
					}
				case *wire.Vote:
					b := m.Ballot
					if b.Kind == wire.Abandon && abandoners.Add(from.ID.Index) && cut && heals == 0 {
						heals = c.Elapsed() + 300*ms
					} else if b.Kind == wire.Finalize && b.View > failed {
						finalizing[b.View] = true
					}
					if c.Elapsed() < heals || (b.Kind == wire.Notarize && b.View >= failed && abandoners.Count() == 0) {
						return nil
					}
				}
				return m
			}
			c.await(5*time.Second, "a later slot", func() bool { return c.gateway.headers[len(c.gateway.headers)-1].View > failed })
			require.Positive(t, abandoners.Count())
			require.LessOrEqual(t, len(finalizing), 2, "blocks were notarized that could not become final")
		})
	}
}
