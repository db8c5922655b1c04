package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// backUp returns what halts every node, and starts the present sequencers on their present disks, but for those that it is given.
func (c *cluster) backUp() (restore func(but ...*sim.Node)) {
	old := slices.Clone(c.sequencers)
	var backups []*sim.Disk
	for _, n := range old {
		n.Kill()
		backups = append(backups, n.Backup())
	}
	c.start(old...)
	c.awaitReady()
	return func(but ...*sim.Node) {
		for _, n := range c.Nodes() {
			if n.ID.Role == wire.RoleSequencer {
				n.Kill()
			} else {
				n.Pause() // the stand-ins have no disk to restore
			}
		}
		c.Run(time.Second)
		c.sequencers = old
		for i, n := range old {
			if !slices.Contains(but, n) {
				n.Rewind(backups[i])
				c.start(n)
			}
		}
		clear(c.votes)
		clear(c.slots)
		c.awaitReady()
	}
}

// requireStopsAlone starts a sequencer that has the lost log, as often as a supervisor might.
func (c *cluster) requireStopsAlone(newer *sim.Node) {
	c.liars[newer.ID] = true
	others := c.sequencers[:3]
	for range 3 {
		c.start(newer)
		c.Run(time.Second)
		for _, n := range others {
			require.NoError(c.t, n.Err)
		}
		require.ErrorIs(c.t, newer.Err, follower.ErrSecondLog)
		newer.Err = nil
	}
	for _, n := range others { // nothing of it may be in their journals
		n.Kill()
	}
	c.start(others...)
	c.awaitReady()
	slot := c.metric(others[0], "slot")
	c.Run(time.Second)
	require.Greater(c.t, c.metric(others[0], "slot"), slot)
}

func TestASequencerThatARestoreLeftOutStopsAlone(t *testing.T) {
	t.Parallel()
	for name, stage := range map[string]struct {
		lost, since time.Duration
		handover    bool
	}{
		"it is ahead":                       {2 * time.Second, time.Second, false},
		"it has been passed":                {100 * ms, 20 * time.Second, false},
		"it is ahead, with a hand-over":     {2 * time.Second, time.Second, true},
		"it has been passed, with one, too": {100 * ms, 30 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := governedCluster(t, 1)
			restore := c.backUp()
			if stage.handover {
				c.handOver()
			}
			c.Run(stage.lost)
			newer := c.sequencers[0]
			lost := c.metric(newer, "slot")
			restore(newer)
			c.Run(stage.since)
			require.Equal(t, stage.since > 10*time.Second, c.metric(c.sequencers[1], "slot") > lost)
			c.sequencers = append(c.sequencers[1:], newer)
			c.requireStopsAlone(newer)
		})
	}
}

// The hand-over that is made again gives the same committee the same views.
func TestASuccessorThatIsSeatedAgainWithItsLostLogStopsAlone(t *testing.T) {
	t.Parallel()
	for _, lost := range []time.Duration{3 * time.Second, 0} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			c := governedCluster(t, 1)
			restore := c.backUp()
			c.handOver()
			successor := c.sequencers[3]
			c.start(successor)
			c.awaitReady()
			c.Run(lost)
			top := c.metric(successor, "slot")
			restore()
			c.await(5*time.Minute, "the lost log to be passed", func() bool { return c.metric(c.sequencers[0], "slot") > top })
			c.handOver()
			c.Run(2 * time.Second)
			c.requireStopsAlone(successor)
		})
	}
}

// Slots are asked of each peer in turn, whatever it has told.
func TestASlotOfALostLogDoesNotStopARestoredSequencer(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	restore := c.backUp()
	c.Run(2 * time.Second)
	newer, asker := c.sequencers[3], c.sequencers[0]
	restore(newer)
	c.Run(time.Second)
	c.liars[newer.ID] = true
	slots := 0
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if history, ok := m.(*wire.History); ok && from == newer {
			slots += len(history.Slots)
		} else if to == newer && from == asker {
			return &wire.AskHistory{From: wire.Slot(c.metric(asker, "slot"))}
		} else if to == newer {
			return nil
		}
		return m
	}
	c.start(newer)
	c.Run(time.Second)
	require.Positive(t, slots)
	require.NoError(t, asker.Err)
}

func TestOneLiarsWordOfALaterLogStopsNobody(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	lies := 0
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if views, ok := m.(*wire.Views); ok && from == c.sequencers[0] {
			lies++
			return &wire.Views{Nonce: views.Nonce, Slot: 1, Time: wire.TimeOf(c.Now().Add(time.Hour))}
		}
		return m
	}
	c.sequencers[1].Kill()
	c.start(c.sequencers[1])
	c.awaitReady()
	require.Positive(t, lies)
	require.Equal(t, 4, c.signers(c.sequencers...))
}

// One that has no slot of the restored log sees just what it would see if its disk alone were old.
func TestASequencerWithoutARestoredSlotDoesNotPassOnTheLostLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	restore := c.backUp()
	c.Run(20 * time.Second)
	newer, emptied := c.sequencers[5], c.sequencers[6]
	restore(newer, emptied)
	c.Run(time.Second)
	c.liars[newer.ID], c.liars[emptied.ID] = true, true
	emptied.Wipe()
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message { // the two hear each other first
		if (from == emptied || from == newer) != (to == emptied || to == newer) {
			return nil
		}
		if _, slots := m.(*wire.History); slots {
			return nil
		}
		return m
	}
	c.start(newer, emptied)
	c.Run(100 * ms)
	c.tamper = nil
	newer.Kill()
	c.Run(3 * time.Second)
	slot := c.metric(c.sequencers[0], "slot")
	c.Run(3 * time.Second)
	var broken error
	if c.metric(c.sequencers[0], "slot") == slot {
		broken = fmt.Errorf("the restored log stands at slot %v, in view %v", slot, c.metric(c.sequencers[0], "view"))
	}
	knownbug.Shows(t, broken)
}

// There is never more than one liar, so the word of one that was replaced must not add to the next one's.
func TestTwoLiarsInTurnWithWordOfALaterLogStopNobody(t *testing.T) {
	c := governedCluster(t, 1)
	victim, liar, lies := c.sequencers[1], c.sequencers[3], 0
	var nonce uint64
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskViews); ok && from == victim {
			nonce = ask.Nonce
		}
		switch m.(type) {
		case *wire.Vote, *wire.Views:
			if from == liar && to == victim && nonce != 0 {
				lies++
				return &wire.Views{Nonce: nonce, Slot: 1, Time: wire.TimeOf(c.Now().Add(time.Hour))}
			}
		}
		return m
	}
	victim.Kill()
	c.start(victim)
	c.awaitReady()
	c.Run(time.Second)
	require.Positive(t, lies)
	c.handOver()
	require.NotSame(t, liar, c.sequencers[3])
	liar.Kill()
	c.start(c.sequencers[3])
	c.awaitReady()
	c.Run(30 * time.Second)
	require.NoError(t, victim.Err)
	liar = c.sequencers[0]
	c.Run(time.Second)
	require.NoError(t, victim.Err)
}
