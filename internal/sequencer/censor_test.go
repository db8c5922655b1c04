package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

func carriesBatch(m wire.Message) bool {
	switch m.(type) {
	case *wire.Certificate, *wire.Omitted:
		return true
	}
	return false
}

func carriesReport(m wire.Message) bool {
	switch m.(type) {
	case *wire.ReportShare, *wire.RelayedShares:
		return true
	}
	return false
}

// longestWaits returns the longest times for which the log orders no batch, and no report.
func (c *cluster) longestWaits(d time.Duration) (batch, report time.Duration) {
	var sinceBatch, sinceReport time.Duration
	for range d / (10 * ms) {
		batches, reports := c.gateway.ordered, len(c.gateway.reportAges)
		c.Run(10 * ms)
		if sinceBatch += 10 * ms; c.gateway.ordered > batches {
			sinceBatch = 0
		}
		if sinceReport += 10 * ms; len(c.gateway.reportAges) > reports {
			sinceReport = 0
		}
		batch, report = max(batch, sinceBatch), max(report, sinceReport)
	}
	return batch, report
}

// The two first seats lead well in every other way, and each would keep the lead for good.
func TestLeadersThatLastKeepNothingOutOfTheLog(t *testing.T) {
	t.Parallel()
	for name, ignores := range map[string]func(wire.Message) bool{"batches": carriesBatch, "reports": carriesReport} {
		t.Run(name, func(t *testing.T) {
			c := loaded(t)
			c.spreadOut()
			censors := c.sequencers[:2]
			c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
				if slices.Contains(censors, to) && ignores(m) {
					if from.ID.Role == wire.RoleExecutor { // a real one would send it again, to all
						c.After(hop, func() { c.sequencers[2].Deliver(from.ID, m) })
					}
					return nil
				}
				return m
			}
			batch, report := c.longestWaits(5 * time.Second)
			require.Greater(t, max(batch, report), 400*ms, "the liars did no harm")
			require.Less(t, max(batch, report), 2*time.Second)
			batch, report = c.longestWaits(5 * time.Second)
			require.Less(t, max(batch, report), 100*ms, "an honest member has kept the lead")
		})
	}
}

// Whoever keeps its input from the leader alone could otherwise depose it.
func TestWhatOnlyTheVotersWereSentIsPassedOnToTheLeader(t *testing.T) {
	c := loaded(t)
	c.spreadOut()
	leader := c.sequencers[0]
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if o, ok := m.(*wire.Omitted); ok && from == c.sequencers[1] {
			o.Receipts[0].Signature[0]++
		}
		if _, ok := m.(*wire.Certificate); ok && to == leader {
			return nil
		}
		return m
	}
	batch, _ := c.longestWaits(3 * time.Second)
	require.Less(t, batch, 600*ms)
	for _, n := range c.sequencers {
		require.Zero(t, c.metric(n, "nullify_votes_total", "deposed"))
	}
	require.Zero(t, slices.Max(c.proposers(time.Second)[1:]), "it has kept the lead")
}

func TestInOneDataCentreNoLeaderCanKeepTheLead(t *testing.T) {
	c := loaded(t)
	liar := c.sequencers[0]
	c.liars[liar.ID] = true
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && from == liar {
			p.Block.Body.Next = wire.To(0)
			p.Block.Header.Body = p.Block.Body.Digest()
		}
		return m
	}
	c.awaitProgress(time.Second)
	c.Run(200 * ms)
	require.Positive(t, c.metric(c.sequencers[3], "nullify_votes_total", "deposed"))
}

// Only one voter is shown the proof, which is as if it alone had found the leader slow.
func TestAVoterThatAloneDeposesALeaderGivesIn(t *testing.T) {
	c := loaded(t)
	c.spreadOut()
	lone := c.sequencers[6]
	vote := func(block byte) wire.Vote {
		b := wire.Ballot{Kind: wire.Notarize, View: 5, Block: sig.Hash{block}}
		return wire.Vote{Ballot: b, Endorsement: wire.Endorsement{Signature: sim.Key(c.sequencers[0].ID).Sign(b.Digest(c.Network))}}
	}
	lone.Deliver(c.sequencers[1].ID, &wire.DoubleVote{First: vote(1), Second: vote(2)})
	c.Run(time.Second)
	refusals := c.metric(lone, "nullify_votes_total", "deposed")
	require.Positive(t, refusals)
	c.Run(time.Second)
	require.Equal(t, refusals, c.metric(lone, "nullify_votes_total", "deposed"))
}

// Those that restart forget whom they have deposed, and name it again. It must not hand the lead back each time.
func TestADeposedLeaderThatTheOthersKeepNamingGivesIn(t *testing.T) {
	c := loaded(t)
	c.spreadOut()
	first := c.sequencers[0]
	vote := func(block byte) wire.Vote {
		b := wire.Ballot{Kind: wire.Notarize, View: 5, Block: sig.Hash{block}}
		return wire.Vote{Ballot: b, Endorsement: wire.Endorsement{Signature: sim.Key(first.ID).Sign(b.Digest(c.Network))}}
	}
	first.Deliver(c.sequencers[1].ID, &wire.DoubleVote{First: vote(1), Second: vote(2)})
	for _, n := range c.sequencers[1:] {
		n.Kill()
		c.start(n)
		c.awaitReady()
	}
	c.Run(4 * time.Second)
	led := c.proposers(2 * time.Second)
	require.Len(t, slices.DeleteFunc(slices.Clone(led), func(slots int) bool { return slots == 0 }), 1, "the lead travels: %v", led)
}

// It proposes on time, but hears of a batch only when a voter passes that on as left out.
func TestALeaderThatKeepsThePaceCannotDelayEveryBatch(t *testing.T) {
	c := loaded(t)
	c.spreadOut()
	medianWait := func() time.Duration {
		var waits []time.Duration
		for range 5 {
			goal, began := c.gateway.sent+1, c.Elapsed()
			c.await(5*time.Second, "a batch", func() bool { return c.gateway.ordered >= goal })
			waits = append(waits, c.Elapsed()-began)
		}
		slices.Sort(waits)
		return waits[len(waits)/2]
	}
	usual, liar := medianWait(), c.sequencers[0]
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Certificate); ok && to == liar {
			return nil
		}
		return m
	}
	c.Run(3 * time.Second)
	var broken error
	if wait := medianWait(); wait > usual+4*hop {
		broken = fmt.Errorf("a batch waits %v, where it waited %v", wait, usual)
	}
	knownbug.Shows(t, broken)
}
