package sequencer_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

// backUp returns what ends all sequencers, starts the present ones on their present disks, but for those that it is given,
// and recovers the network from those. That returns the new era's registry.
func (c *cluster) backUp() (restore func(but ...*sim.Node) *wire.Network) {
	old, backups := slices.Clone(c.sequencers), map[*sim.Node]*sim.Disk{}
	for _, n := range old {
		backups[n] = c.markedBackup(n)
	}
	return func(but ...*sim.Node) *wire.Network {
		kill(c.sequencers...)
		c.sequencers = slices.Clone(old)
		restored := slices.DeleteFunc(slices.Clone(old), func(n *sim.Node) bool { return slices.Contains(but, n) })
		for _, n := range restored {
			n.Rewind(backups[n])
			n.Network = c.Network
		}
		c.Run(time.Second)
		c.start(restored...)
		c.Run(3 * time.Second)
		require.Zero(c.t, c.signers(restored...))
		r := c.plan(false, restored)
		require.Empty(c.t, c.renounce(r, restored...))
		known := c.begin(r)
		c.Run(proof.MaxAge - time.Second)
		require.Zero(c.t, c.signers(restored...), "clients may still believe the lost log")
		c.awaitReady()
		return known
	}
}

func (c *cluster) markedBackup(n *sim.Node) *sim.Disk {
	backup := n.Backup()
	require.NoError(c.t, disklog.WriteFile(backup.FS, sim.Dir+"/"+node.BackupMark, nil))
	return backup
}

func (c *cluster) requireLogGoesOn() {
	c.t.Helper()
	require.Positive(c.t, c.slotsIn(3*time.Second))
	require.Positive(c.t, c.slotsIn(time.Second))
	for _, n := range c.Nodes() {
		require.NoError(c.t, n.Err)
	}
}

// requireRejoins starts a sequencer that has the lost log. It harms nobody, and once it is told of the era it votes in that,
// and serves that log alone.
func (c *cluster) requireRejoins(newer *sim.Node, known *wire.Network) {
	c.liars[newer.ID] = true
	c.start(newer)
	c.requireLogGoesOn()
	newer.Teach(known)
	c.liars[newer.ID] = false
	c.Run(time.Second)
	c.awaitReady()
	other := c.sequencers[(newer.ID.Index+1)%4]
	other.Kill()
	for _, n := range c.sequencers { // nothing of the lost log may be in any journal
		if n != other {
			c.restart(n)
		}
	}
	c.requireLogGoesOn()
	c.readAll(newer, 1, c.gateway.follower.Head())
}

func TestASequencerThatARestoreLeftOutJoinsTheNewEra(t *testing.T) {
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
			known := restore(newer)
			c.Run(stage.since)
			require.Equal(t, stage.since > 10*time.Second, c.metric(c.sequencers[1], "slot") > lost)
			c.requireRejoins(newer, known)
		})
	}
}

func TestASuccessorThatIsSeatedAgainWithItsLostLogJoinsTheNewEra(t *testing.T) {
	t.Parallel()
	for _, lost := range []time.Duration{3 * time.Second, 0} {
		t.Run(lost.String(), func(t *testing.T) {
			t.Parallel()
			c := governedCluster(t, 1)
			restore := c.backUp()
			c.handOver()
			successor := c.sequencers[3]
			c.start(successor)
			c.awaitReady()
			c.Run(lost)
			restore()
			known := c.handOver()
			c.sequencers[3] = successor
			c.requireRejoins(successor, known)
		})
	}
}

// The two eras have the same kept block, committee and views.
func TestABackupThatIsRestoredTwiceGivesTwoEras(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	restore := c.backUp()
	c.Run(time.Second)
	first := restore()
	c.Run(30 * time.Second)
	newer := c.sequencers[0]
	lost := ask[*wire.LogState](c, newer, new(wire.AskLogState)).Tip.Final
	second := restore(newer)
	require.Equal(t, first.Epoch(), second.Epoch())
	require.NoError(t, lost.Finality.Verify(first, &lost.Header))
	require.Error(t, lost.Finality.Verify(second, &lost.Header))
	c.requireRejoins(newer, second)
	newer.Teach(first)
	require.Equal(t, second.Era(), newer.Learnt().Era())
}

// The liar is in the new era, so its messages arrive. The other three are a quorum, and one of them is emptied.
func TestALiarWithTheLostLogsProofsHarmsNobody(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	restore := c.backUp()
	liar, others := c.sequencers[3], c.sequencers[:3]
	var decisions []wire.Decision
	var histories []*wire.History
	var proven []*wire.ProvenSlice
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Views:
			decisions = append(decisions, m.Decisions...)
		case *wire.History:
			histories = append(histories, m)
		case *wire.ProvenSlice:
			proven = append(proven, m)
		}
		return m
	}
	others[0].Kill()
	c.Run(8 * time.Second)
	c.start(others[0]) // it asks, and the liar keeps the answers
	c.awaitReady()
	require.NotEmpty(t, decisions)
	require.NotEmpty(t, histories)
	c.tamper = nil
	restore()

	told := 0
	c.liars[liar.ID] = true
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if views, ok := m.(*wire.Views); ok && from == liar {
			told, views.Decisions = told+1, decisions
			for _, history := range histories {
				liar.Send(history, to.ID)
			}
			for _, p := range proven {
				liar.Send(p, c.gateway.cfg.Self)
			}
		}
		return m
	}
	others[0].Wipe()
	for _, n := range others {
		c.restart(n)
		c.awaitReady()
	}
	require.Positive(t, told)
	liar.Kill()
	c.requireLogGoesOn()
}

func TestASequencerWithoutARestoredSlotDoesNotPassOnTheLostLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7, governed)
	c.Run(time.Second)
	restore := c.backUp()
	c.Run(20 * time.Second)
	newer, emptied := c.sequencers[5], c.sequencers[6]
	known := restore(newer, emptied)
	c.liars[newer.ID], c.liars[emptied.ID] = true, true
	emptied.Wipe()
	c.start(newer, emptied) // the two hear each other first
	c.Run(time.Second)
	require.Greater(t, wire.Slot(c.metric(emptied, "slot")), known.EraBegan())
	newer.Kill()
	emptied.Teach(known)
	c.liars[emptied.ID] = false
	c.Run(time.Second)
	c.awaitReady()
	c.sequencers[0].Kill()
	c.requireLogGoesOn()
}

// The successor, which is not in the backup, introduces itself to every node with the lost hand-over.
func TestALostHandoverStopsNoNode(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	restore := c.backUp()
	lost := c.handOver()
	known := restore()
	c.restart(c.sequencers[0], c.Node(c.Network.Executors(1).Nodes[0])) // which have then read nothing
	for _, n := range c.Nodes() {
		n.Teach(lost)
	}
	c.requireLogGoesOn()
	for _, n := range c.Nodes() {
		require.True(t, !n.Up() || n.Learnt().Registry() == known.Registry(), n.ID)
	}
	require.Equal(t, 4, c.signers(c.sequencers...))
}

func TestARestoredSequencerJoinsALogThatRunsAndIsThenLikeAnyOther(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	n := c.sequencers[0]
	backup := c.markedBackup(n)
	c.Run(time.Second)
	n.Rewind(backup)
	c.start(n)
	c.awaitReady()
	c.Run(100 * ms)
	c.sequencers[3].Kill()
	c.restart(c.sequencers[:3]...)
	c.awaitProgress(3 * time.Second)
}

func TestAnEraThatLosesSlotsOrdersNoBatchForOneLifetime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4, governed, func(g *wire.Genesis) { g.Params.LifetimeSeconds = 80 })
	c.Run(time.Second)
	known := c.backUp()()
	c.gateway.sending = true
	c.await(30*time.Second, "a batch", func() bool { return c.gateway.ordered > 0 })
	require.InDelta(t, 80.5, c.gateway.follower.Time().Std().Sub(known.LostUntil().Std()).Seconds(), 0.5)
}

// The admins sign a recovery that no sequencer need witness. It is not used, and much later somebody shows it to the nodes.
func TestARecoveryThatTheLogHasOverrunTakesNoSlotBack(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	c.Run(time.Second)
	known := c.Network.Clone()
	require.NoError(t, known.Learn(c.plan(false, c.sequencers[:1]).Registry()))
	c.Run(time.Second)
	for _, n := range c.sequencers {
		n.Teach(known)
	}
	c.requireLogGoesOn()
	for _, n := range c.sequencers {
		require.Equal(t, c.Network.ID, n.Learnt().Era())
	}
}

// The era lists the sequencers' own keys, at new addresses.
func TestABackupThatIsRestoredAfterAnEraHasSeatedItsKeySignsNothing(t *testing.T) {
	t.Parallel()
	for _, dated := range []bool{false, true} {
		c := governedCluster(t, 1)
		c.Run(time.Second)
		var backups []*sim.Disk
		for _, n := range c.sequencers {
			backups = append(backups, n.Backup())
			n.Rewind(c.markedBackup(n))
		}
		c.start(c.sequencers...)
		c.Run(time.Second)
		tip, now := ask[*wire.LogState](c, c.sequencers[0], new(wire.AskLogState)), wire.TimeOf(c.Now())
		era := wire.Era{Kept: *tip.Tip, Time: now, LostUntil: now}
		for _, n := range c.sequencers {
			seat := c.Network.Entry(n.ID)
			seat.Address = fmt.Sprint("moved:", 7400+int(n.ID.Index))
			era.Changes = append(era.Changes, wire.Change{Seat: &seat})
		}
		r, err := c.Network.PlanRecovery(era, tip.Amendments)
		require.NoError(t, err)
		r.Approve(c.Network, admin)
		require.Empty(t, c.renounce(r, c.sequencers...))
		known := c.begin(r)
		c.Run(proof.MaxAge)
		c.awaitReady()

		kill(c.sequencers...)
		for i, n := range c.sequencers {
			var mark []byte
			if dated {
				mark = []byte(node.RestoredAt(wire.TimeOf(c.Now())))
			}
			backups[i].WriteFile(sim.Dir+"/"+node.BackupMark, mark)
			n.Rewind(backups[i])
			n.Network = known.Clone()
		}
		c.start(c.sequencers...)
		c.Run(10 * time.Second)
		require.Zero(t, c.signers(c.sequencers...))
	}
}

func TestADrillReplaysTheRealNetworksChangesAndAdmitsItsOwn(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	c.handOver()
	c.start(c.sequencers[3])
	c.awaitReady()
	restore := c.backUp()
	c.Network.Genesis.Drill = true
	known := restore(c.sequencers[3])
	require.Equal(t, successorKey.Public(), known.Member(c.sequencers[3].ID).Key)

	seat := known.Entry(c.sequencers[3].ID)
	seat.Address = "moved:7400"
	change := &wire.SignedChange{Change: wire.Change{
		Revision: known.LineupRevision() + 1, Expiry: wire.TimeOf(c.Now().Add(time.Hour)), Seat: &seat,
	}}
	change.Approve(c.Network, admin)
	c.gateway.cfg.Send(change, c.Network.Sequencers().Nodes...)
	c.await(5*time.Second, "the change", func() bool { return c.sequencers[0].Learnt().Admitted(&change.Change) != 0 })
	c.restart(c.sequencers[:3]...)
	c.requireLogGoesOn()
}

func TestASequencerSetsAsideTheLogThatAnEraTakesFromIt(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	restore := c.backUp()
	c.Run(20 * time.Second)
	newer := c.sequencers[0]
	known := restore(newer)
	newer.Isolated, c.liars[newer.ID] = true, true
	tip := func() sig.Hash {
		cfg := node.Config{Self: newer.ID, Network: c.Network.After(0), FS: newer.Backup().FS, Dir: sim.Dir, Log: slog.New(slog.DiscardHandler)}
		state, err := sequencer.ReadLogState(cfg, c.Now())
		require.NoError(t, err)
		require.Greater(t, state.Slot, known.EraBegan()+64)
		return state.Tip.Last().Hash()
	}
	lost := tip()
	newer.Isolated, newer.Network = false, known
	c.start(newer)
	c.Run(time.Minute)
	newer.Kill()

	// These are the manual's steps.
	fs, aside := newer.Disk.FS, fmt.Sprintf("%s/lost-%.8s", sim.Dir, c.Network.ID.String())
	names, err := fs.List(sim.Dir)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "journal") || slices.Contains([]string{wire.RegistryFile, node.GapFile, node.RenouncedFile}, name) {
			require.NoError(t, fs.RemoveAll(sim.Dir+"/"+name))
		}
	}
	found, err := vfs.Clone(fs, fs, aside, sim.Dir, vfs.CloneSync)
	require.NoError(t, err)
	require.True(t, found, "nothing was set aside")
	require.Equal(t, lost, tip())
}
