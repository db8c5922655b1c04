package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

// spoiler returns what becomes of a liar's message to an honest sequencer.
type spoiler func(c *cluster) func(from, to *sim.Node, m wire.Message) wire.Message

// tooFew votes for a block only as often as keeps it the lead, and shows its blocks to half of the others.
func tooFew(*cluster) func(from, to *sim.Node, m wire.Message) wire.Message {
	return func(_, to *sim.Node, m wire.Message) wire.Message {
		_, proposes := m.(*wire.Proposal)
		v, votes := m.(*wire.Vote)
		if (votes && v.Ballot.Kind == wire.Notarize && v.Ballot.View%10 != 5) || (proposes && to.ID.Index%4 > 1) {
			return nil
		}
		return m
	}
}

// twins have one key, and each is heard by half of the others.
func twins(c *cluster) func(from, to *sim.Node, m wire.Message) wire.Message {
	second := map[*sim.Node]bool{}
	for _, n := range c.sequencers {
		if c.liars[n.ID] {
			twin := c.Add(n.ID, sequencer.Start)
			twin.Skew, second[twin] = 5*ms, true
			c.start(twin)
		}
	}
	return func(from, to *sim.Node, m wire.Message) wire.Message {
		if second[from] != (to.ID.Index%2 == 0) {
			return nil
		}
		return m
	}
}

// framer leads well for a while, and then passes the lead to an honest member, whom it shows another block. That one's views then fail.
func framer(c *cluster) func(from, to *sim.Node, m wire.Message) wire.Message {
	return func(_, to *sim.Node, m wire.Message) wire.Message {
		if p, proposes := m.(*wire.Proposal); proposes && p.Block.Header.View%10 == 9 {
			victim := uint8(p.Block.Header.View / 10 % wire.View(len(c.sequencers)))
			p.Block.Body.Next = wire.To(victim)
			if p.Block.Header.Body = p.Block.Body.Digest(); to.ID.Index == victim {
				p.Block.Header.Time++
			}
		}
		return m
	}
}

// dawdler sends a block for each round trip, which is never late enough for a timeout.
func dawdler(c *cluster) func(from, to *sim.Node, m wire.Message) wire.Message {
	last := map[[2]*sim.Node]time.Duration{}
	return func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, proposes := m.(*wire.Proposal); !proposes {
			return m
		}
		link := [2]*sim.Node{from, to}
		last[link] = max(last[link]+2*hop, c.Elapsed()+hop)
		c.After(last[link]-c.Elapsed(), func() { to.Deliver(from.ID, m) })
		return nil
	}
}

func TestLiarsAcrossRegionsSlowTheLogOnlyAtFirst(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("each case runs for thousands of slots")
	}
	for name, liars := range map[string]struct {
		spoil spoiler
		seats []int
	}{
		"neighbours who show too few": {tooFew, []int{0, 1}},
		"twins":                       {twins, []int{0, 3}},
		"framers":                     {framer, []int{0, 1}},
		"framers across":              {framer, []int{0, 6}},
		"dawdlers":                    {dawdler, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := loaded(t)
			c.spreadOut()
			unharmed := c.slotsIn(2 * time.Second)
			for _, seat := range liars.seats {
				c.liars[c.sequencers[seat].ID] = true
			}
			lie := liars.spoil(c)
			c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
				if c.liars[from.ID] && !c.liars[to.ID] && to.ID.Role == wire.RoleSequencer {
					return lie(from, to, m)
				}
				return m
			}
			least := unharmed
			for range 6 {
				least = min(least, c.slotsIn(2*time.Second))
			}
			require.Less(t, least, unharmed*9/10, "the liars did no harm")
			require.Greater(t, c.slotsIn(8*time.Second), 4*unharmed*3/4)
		})
	}
}

// With one member away, each block needs the vote of the one whose clock is slowest.
func TestFastClocksDoNotSlowTheLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.sequencers[0].Isolated = true
	c.sequencers[2].Skew, c.sequencers[3].Skew = 350*ms, 380*ms
	c.Run(2 * time.Second)
	require.Positive(t, c.metric(c.sequencers[2], "early_blocks_total")+c.metric(c.sequencers[3], "early_blocks_total"))
	require.Greater(t, c.slotsIn(2*time.Second), 190)
}

// It waits for its own clock before it votes for its own block, which is no sign that its clock is fast.
func TestASlowClockIsNotTakenForAFastOne(t *testing.T) {
	c := loaded(t)
	slow := c.sequencers[0]
	slow.Skew = -300 * ms
	c.restart(slow)
	c.awaitReady()
	require.Positive(t, c.proposers(time.Second)[0])
	require.Zero(t, c.metric(slow, "early_blocks_total"))
}

func TestFalseComplaintsAboutClocksDoNotAgeSlots(t *testing.T) {
	c := loaded(t)
	liar := c.sequencers[0]
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if p, proposes := m.(*wire.Proposal); proposes && to == liar {
			liar.Send(&wire.HeldBack{View: p.Block.Header.View}, from.ID)
		}
		return m
	}
	c.WorkTime = 3 * ms // for each sync, so that votes take longer than a round trip
	c.Run(5 * time.Second)
	require.Positive(t, c.metric(c.sequencers[1], "early_blocks_total"))
	head := c.gateway.follower.Head()
	c.await(time.Second, "a slot", func() bool { return c.gateway.follower.Head() > head })
	require.Less(t, c.Now().Sub(c.gateway.follower.Time().Std()), 2*c.Network.Params.SlotInterval())
}
