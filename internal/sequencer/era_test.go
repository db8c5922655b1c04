package sequencer_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

func ask[A wire.Message](c *cluster, n *sim.Node, question wire.Message) A {
	var answer wire.Message
	n.Ask(question, func(m wire.Message) { answer = m })
	c.await(time.Second, "an answer", func() bool { return answer != nil })
	return answer.(A)
}

// plan keeps the highest tip of some sequencers, and has the admin sign. Those in gone get successors.
func (c *cluster) plan(lossless bool, survivors []*sim.Node, gone ...*sim.Node) *wire.Recovery {
	var best *wire.LogState
	for _, n := range survivors {
		if s := ask[*wire.LogState](c, n, new(wire.AskLogState)); s.Tip != nil && (best == nil || s.Tip.View() > best.Tip.View()) {
			best = s
		}
	}
	era := wire.Era{Kept: *best.Tip, Time: wire.TimeOf(c.Now()), Lossless: lossless}
	if era.Unwitnessed = len(survivors) <= c.Network.Sequencers().Absent; !lossless {
		era.LostUntil = era.Time
	}
	for _, n := range gone {
		seat := c.Network.Entry(n.ID)
		seat.Member = wire.Member{Key: heirKey(n).Public(), Address: fmt.Sprint("heir:", 7400+int(n.ID.Index))}
		era.Changes = append(era.Changes, wire.Change{Seat: &seat})
	}
	r, err := survivors[0].Learnt().PlanRecovery(era, best.Amendments)
	require.NoError(c.t, err)
	r.Approve(c.Network, admin)
	return r
}

func heirKey(n *sim.Node) *sig.Key { return sig.NewKey(sig.Seed(n.Key.Public())) }

// renounce asks sequencers to, and returns their refusals.
func (c *cluster) renounce(r *wire.Recovery, nodes ...*sim.Node) (refusals []string) {
	for _, n := range nodes {
		if answer := ask[*wire.Renounced](c, n, &wire.AskRenounce{Recovery: *r}); answer.Refusal != "" {
			refusals = append(refusals, answer.Refusal)
		} else {
			require.NoError(c.t, r.AddRenunciation(c.Network, answer.Endorsement))
		}
	}
	return refusals
}

// begin brings an era to every node that runs and is not isolated. The cluster goes on checking the slots that are kept.
func (c *cluster) begin(r *wire.Recovery) *wire.Network {
	known := c.Network.Clone()
	require.NoError(c.t, known.Learn(r.Registry()))
	maps.DeleteFunc(c.votes, func(v voteKey, _ sig.Hash) bool { return v.view.Epoch() >= known.Epoch() })
	if !r.Era.Lossless {
		maps.DeleteFunc(c.slots, func(slot wire.Slot, _ sig.Hash) bool { return slot > r.Era.Kept.Final.Header.Slot })
	}
	for _, n := range c.Nodes() {
		if !n.Isolated {
			n.Teach(known)
		}
	}
	c.Run(ms)
	return known
}

// seatHeirs starts the successors of sequencers, on new disks.
func (c *cluster) seatHeirs(known *wire.Network, gone ...*sim.Node) {
	for _, old := range slices.Clone(gone) {
		heir := c.Add(old.ID, sequencer.Start)
		heir.Key, heir.Network, c.sequencers[old.ID.Index] = heirKey(old), known, heir
		c.start(heir)
	}
}

// recoverWithout replaces sequencers, loses nothing, and waits for batches to be ordered.
func (c *cluster) recoverWithout(survivors []*sim.Node, gone ...*sim.Node) *wire.Recovery {
	r := c.plan(true, survivors, gone...)
	c.renounce(r, survivors...)
	c.seatHeirs(c.begin(r), gone...)
	c.gateway.sending = true
	c.awaitProgress(5 * time.Second)
	return r
}

func governedSeven(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, 7, governed)
	c.gateway.sending = true
	c.Run(time.Second + c.Upto(time.Second))
	return c
}

func kill(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Kill()
	}
}

func TestAnEraReplacesThreeSequencersOfSevenAndLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := governedSeven(t, seed)
		for range 2 { // so the second heirs fetch slots of two eras
			kill(c.sequencers[4:]...)
			if seed%2 == 1 {
				c.restart(c.sequencers[:4]...)
			}
			c.Run(time.Second)
			c.recoverWithout(c.sequencers[:4], c.sequencers[4:]...)
			c.awaitReady()
			c.Run(c.Upto(time.Second))
		}
		c.restart(c.sequencers...)
		c.awaitProgress(2 * time.Second)
		c.readAll(c.sequencers[6], 1, c.gateway.follower.Head())
	}
}

func TestAnEraLetsWipedSequencersVoteThoughAPeerIsGone(t *testing.T) {
	t.Parallel()
	c := governedSeven(t, 1)
	kill(c.sequencers[6])
	for _, n := range c.sequencers[4:6] {
		n.Wipe()
		c.start(n)
	}
	c.Run(3 * time.Second)
	require.Equal(t, 4, c.signers(c.sequencers[:6]...))
	c.recoverWithout(c.sequencers[:6], c.sequencers[6])
	c.awaitReady()
}

func TestAnEraKeepsASlotWhoseFinalizationDiedWithItsHolders(t *testing.T) {
	t.Parallel()
	c := governedSeven(t, 1)
	survivors, gone := c.sequencers[:4], c.sequencers[4:]
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Proposal:
			return m
		case *wire.Vote:
			if m.Ballot.Kind != wire.Finalize {
				return m
			}
		}
		if slices.Contains(gone, from) && slices.Contains(survivors, to) {
			return nil
		}
		return m
	}
	c.Run(60 * ms)
	final := ask[*wire.LogState](c, gone[0], new(wire.AskLogState)).Tip.Final.Header
	c.checkSlot(&final)
	kill(gone...)
	c.tamper = nil
	c.restart(survivors...)
	c.Run(time.Second)

	require.Equal(t, final.Body, ask[*wire.Body](c, survivors[0], &wire.AskBody{Block: final.Hash()}).Digest())
	kept := c.recoverWithout(survivors, gone...).Era.Kept
	require.Less(t, kept.Final.Header.Slot, final.Slot)
	require.GreaterOrEqual(t, kept.Last().Slot, final.Slot)
	served := ask[*wire.LogState](c, c.sequencers[6], &wire.AskLogState{Slot: kept.Last().Slot})
	require.Equal(t, kept.Last().Hash(), served.Tip.Last().Hash())
}

// The survivor has yet to end its catching up, and so has those slots only in memory.
// leaveOneSurvivorCatchingUp ends all sequencers but the first, just as that has fetched some slots.
func (c *cluster) leaveOneSurvivorCatchingUp() {
	survivors, gone := c.sequencers[:1], c.sequencers[1:]
	kill(survivors...)
	c.Run(150 * ms)
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskViews); ok {
			if ask.Joining = false; to != gone[0] { // so no block has its nonce, and too few answer for it to fall back
				return nil
			}
		}
		return m
	}
	missed := c.metric(gone[0], "slot")
	c.start(survivors...)
	c.await(time.Second, "the missed slots", func() bool { return c.metric(survivors[0], "slot") >= missed })
	kill(gone...)
	c.tamper = nil
	c.Run(time.Second)
}

func TestAnEraKeepsTheSlotsThatItsOnlySurvivorHadJustFetched(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	survivors, gone := c.sequencers[:1], c.sequencers[1:]
	c.leaveOneSurvivorCatchingUp()
	require.Zero(t, c.signers(survivors...))
	r := c.plan(false, survivors, gone...)
	require.Empty(t, c.renounce(r, survivors...))
	c.seatHeirs(c.begin(r), gone...)
	c.Run(3 * time.Second)
	for _, n := range c.sequencers {
		require.EqualValues(t, r.Era.Kept.Last().Slot, c.metric(n, "slot"), n.ID)
	}
}

func TestAnEraKeepsAHandoverThatWasOnlyNotarized(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	proposed := false
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && len(p.Block.Body.Changes) > 0 {
			proposed = true
		} else if v, ok := m.(*wire.Vote); ok && proposed && v.Ballot.Kind == wire.Finalize {
			return nil
		}
		return m
	}
	c.proposeHandover()
	c.Run(200 * ms)
	kill(c.sequencers[2:]...)
	c.Run(time.Second)
	c.tamper = nil

	r := c.recoverWithout(c.sequencers[:2], c.sequencers[2])
	require.NotEmpty(t, r.Era.Kept.Notarization.Descendants, "fillers have followed it")
	require.Equal(t, successorKey.Public(), c.sequencers[2].Learnt().Sequencers().Members[3].Key)
}

func TestSequencersThatWereOnlyCutOffCannotGoOnInTheOldEra(t *testing.T) {
	t.Parallel()
	c := governedSeven(t, 1)
	survivors, cutOff := c.sequencers[:3], c.sequencers[3:]
	for _, n := range cutOff {
		n.Isolated = true
	}
	c.Run(time.Second)
	r := c.plan(true, survivors)
	require.Empty(t, c.renounce(r, survivors...))

	c.restart(survivors...)
	for _, n := range cutOff {
		n.Isolated = false
	}
	c.Run(10 * time.Second)
	for _, n := range c.sequencers {
		require.LessOrEqual(t, wire.Slot(c.metric(n, "slot")), r.Era.Kept.Last().Slot)
	}
	require.Equal(t, r.Era.Name(c.Network), ask[*wire.LogState](c, survivors[0], new(wire.AskLogState)).Renounced.Era.Name(c.Network))
	require.Empty(t, c.renounce(r, survivors...), "an interrupted recovery can be taken up")
	c.begin(r)
	c.gateway.sending = true
	c.awaitProgress(5 * time.Second)
	c.awaitReady()
}

func TestASequencerRenouncesOnlyForASignedPlanThatKeepsItsLog(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	first := c.sequencers[0]
	refuses := func(r *wire.Recovery, reason string) {
		t.Helper()
		require.Contains(t, fmt.Sprint(c.renounce(r, first)), reason)
	}
	for _, lossless := range []bool{true, false} {
		r := c.plan(lossless, c.sequencers)
		c.Run(100 * ms)
		refuses(r, "make a new plan")
	}
	c.awaitProgress(time.Second)

	kill(c.sequencers[2:]...)
	c.Run(time.Second)
	unsigned := c.plan(true, c.sequencers[:2])
	unsigned.Approvals = nil
	unsigned.Approve(c.Network, successorKey)
	refuses(unsigned, "needs 1 of the admins")
	usedBefore := c.plan(false, c.sequencers[:2])
	c.Run(10 * time.Second)
	first.Wipe()
	c.start(first)
	c.Run(time.Second)
	refuses(usedBefore, "from before its start")
	refuses(c.plan(true, c.sequencers[:2]), "cannot confirm that nothing is lost")

	earlier := c.plan(false, c.sequencers[:2])
	c.Run(ms)
	require.Empty(t, c.renounce(c.plan(false, c.sequencers[:2]), first))
	refuses(earlier, "a later era")
}

func TestTheAdminsCanPauseALogThatRunsAndThenRecoverIt(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	pause := func(key *sig.Key, d time.Duration) (refusal string) {
		order := wire.Pause{Until: wire.TimeOf(c.Now().Add(d))}
		order.Approve(c.Network, key)
		for _, n := range c.sequencers {
			refusal = ask[*wire.Paused](c, n, &wire.AskPause{Pause: order}).Refusal
		}
		c.Run(200 * ms)
		return refusal
	}
	require.Contains(t, pause(successorKey, time.Minute), "admins")
	require.Contains(t, pause(admin, 2*wire.MaxPause), "must end within")
	c.awaitProgress(time.Second)
	require.Empty(t, pause(admin, 3*time.Second))
	require.Zero(t, c.slotsIn(2*time.Second))
	c.awaitProgress(3 * time.Second)

	require.Empty(t, pause(admin, time.Minute))
	c.recoverWithout(c.sequencers)
	require.NotEmpty(t, pause(admin, time.Minute), "an order counts only in its era")
}

func TestAnEraReplacesStorageWithoutWhichTheFenceStaysShut(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	storage := c.Node(c.Network.Storage().Nodes[0])
	storage.Kill()
	c.restart(c.sequencers...)
	c.Run(10 * time.Second)
	require.Zero(t, c.signers(c.sequencers...))

	r := c.plan(true, c.sequencers, storage)
	require.Empty(t, c.renounce(r, c.sequencers...))
	storage.Key, storage.Network = heirKey(storage), c.begin(r)
	c.start(storage)
	c.awaitReady()
	require.Positive(t, c.slotsIn(time.Second))
}

func TestAnEraThatNeverBeganIsReplacedWithoutLoss(t *testing.T) {
	t.Parallel()
	c := governedSeven(t, 1)
	survivors, gone := c.sequencers[:4], c.sequencers[4:]
	kill(gone...)
	c.Run(time.Second)
	mistaken := c.plan(true, survivors) // it replaces nobody
	c.renounce(mistaken, survivors...)
	c.begin(mistaken)
	c.Run(3 * time.Second)
	r := c.recoverWithout(survivors, gone...)
	require.True(t, r.Era.Lossless)
	require.Equal(t, []wire.DroppedEra{{Name: mistaken.Era.Name(c.Network), Shared: r.Era.Kept.Last().Slot}}, r.Era.Dropped)
}

// Only the one that crashes has the log, and its last blocks are in its journal alone.
func TestAPowerCutAtAnyStepIntoAnEraLosesNoKeptBlock(t *testing.T) {
	t.Parallel()
	for passing, crashed := 0, true; crashed; passing++ {
		c := governedCluster(t, 1)
		c.Run(time.Second)
		last, gone := c.sequencers[0], c.sequencers[1:]
		kill(gone...)
		c.Run(time.Second)
		r := c.plan(false, c.sequencers[:1], gone...)
		require.Empty(t, c.renounce(r, last))
		last.Kill()
		last.Network = c.begin(r)
		c.crashInStart(last, passing)
		crashed = !last.Up()
		require.True(t, crashed || passing > 3)
		c.start(last)
		c.seatHeirs(last.Network, gone...)
		c.await(5*time.Second, "the kept log", func() bool {
			return wire.Slot(c.metric(c.sequencers[3], "slot")) == r.Era.Kept.Last().Slot
		})
	}
}

// crashInStart starts a node, and cuts its power at a sync once so many have passed, unless the start has ended by then.
func (c *cluster) crashInStart(n *sim.Node, passing int) {
	n.DiskFault = func(errorfs.Op) error {
		n.DiskFault = nil
		n.CrashAtLaterSync(passing)
		return nil
	}
	c.start(n)
	n.CrashAtLaterSync(math.MaxInt - 1)
}

func TestAFolderThatDoesNotRunTellsTheSameTip(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	c.handOver()
	c.Run(time.Second)
	kill(c.sequencers...)
	n := c.sequencers[0]
	read, err := sequencer.ReadLogState(node.Config{
		Self: n.ID, Network: c.Network.Clone(), FS: n.Disk.FS, Dir: sim.Dir, Log: slog.New(slog.DiscardHandler),
	}, c.Now())
	require.NoError(t, err)
	_, err = c.Network.CheckKept(read.Tip, read.Amendments)
	require.NoError(t, err)
	c.start(n)
	require.Equal(t, ask[*wire.LogState](c, n, new(wire.AskLogState)).Tip.Last().Hash(), read.Tip.Last().Hash())
}

// Every sequencer has the kept block only in a page that goes on with lost slots.
func TestAnEraCanEndInTheMiddleOfAStoredPage(t *testing.T) {
	c, _ := archiving(t)
	for _, n := range c.sequencers { // as if the journals had been cut since
		n.Kill()
		require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/journal"))
		require.NoError(t, disklog.WriteFile(n.Disk.FS, sim.Dir+"/"+node.BackupMark, nil))
	}
	c.start(c.sequencers...)
	earlier, now := ask[*wire.LogState](c, c.sequencers[0], &wire.AskLogState{Slot: 100}), wire.TimeOf(c.Now())
	r, err := c.Network.PlanRecovery(wire.Era{Kept: *earlier.Tip, Time: now, LostUntil: now}, earlier.Amendments)
	require.NoError(t, err)
	r.Approve(c.Network, admin)
	require.Empty(t, c.renounce(r, c.sequencers...))
	require.EqualValues(t, 100, c.begin(r).EraBegan())
	c.restart(c.sequencers...)
	c.Run(proof.MaxAge + 20*time.Second)
	c.restart(c.sequencers...)
	c.awaitReady()
	c.requireLogGoesOn()
	require.Positive(t, c.readAll(c.sequencers[0], 1, c.gateway.follower.Head()))
}

func TestAnEraDoesNotTakeTheLogsTimeBack(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	kill(c.sequencers[2:]...)
	c.Run(time.Second)
	r := c.plan(true, c.sequencers[:2])
	require.Empty(t, c.renounce(r, c.sequencers[:2]...))
	known := c.begin(r)
	for _, n := range c.sequencers {
		n.Crash()
		n.Skew, n.Network = -time.Hour, known
	}
	c.start(c.sequencers...)
	c.await(5*time.Second, "a new slot", func() bool { return c.gateway.follower.Head() > known.EraBegan() })
	require.Greater(t, c.gateway.follower.Time(), r.Era.Kept.Last().Time)
}

// Each survivor has seen other blocks and decisions, and they enter the era before they have compared them.
func TestSurvivorsWithDifferentEndsAllServeTheKeptLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c := governedSeven(t, seed)
		survivors, gone := c.sequencers[:4], c.sequencers[4:]
		c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Views, *wire.History:
				return nil
			case *wire.Vote:
				if m.Ballot.Kind == wire.Finalize && (to == survivors[seed%4] || c.Chance(0.3)) {
					return nil
				}
			}
			return m
		}
		c.Run(50*ms + c.Upto(200*ms))
		kill(gone...)
		c.Run(100 * ms)
		r := c.plan(true, survivors, gone...)
		require.Empty(t, c.renounce(r, survivors...))
		known := c.begin(r)
		c.tamper = nil
		c.seatHeirs(known, gone...)
		c.awaitReady()
		c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
			if found, ok := m.(*wire.FoundSlice); ok {
				require.NoError(t, found.Verify(known), "seed %d, slot %d", seed, found.Header.Slot)
			}
			return m
		}
		const lastSlots = 30
		for back := range wire.Slot(lastSlots) {
			c.gateway.cfg.Send(&wire.AskSlice{Slot: known.EraBegan() - back}, known.Sequencers().Nodes...)
		}
		c.Run(time.Second)
		require.GreaterOrEqual(t, len(c.gateway.answers), lastSlots*len(c.sequencers))
	}
}

func TestASurvivorThatRestartsKeepsTheSlotsThatItHadFetched(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	survivor := c.sequencers[0]
	c.leaveOneSurvivorCatchingUp()
	c.Run(time.Second)
	told := ask[*wire.LogState](c, survivor, new(wire.AskLogState))
	survivor.Crash()
	c.start(survivor)
	require.Equal(t, told.Slot, ask[*wire.LogState](c, survivor, new(wire.AskLogState)).Slot)
}
