package gateway_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// trainLog notes the blocks and the votes to notarize that honest sequencers send.
type trainLog struct {
	blocks    map[wire.View]*wire.Proposal
	voted     map[wire.View]time.Duration // when the first vote left
	nullified map[wire.View]bool
	relayed   []wire.Report
}

func (w *world) logTrains() *trainLog {
	l := &trainLog{blocks: map[wire.View]*wire.Proposal{}, voted: map[wire.View]time.Duration{}, nullified: map[wire.View]bool{}}
	w.Watch = func(_ *sim.Node, m wire.Message) {
		switch m := m.(type) {
		case *wire.Proposal:
			l.blocks[m.Block.Header.View] = m
		case *wire.RelayedShares:
			l.relayed = append(l.relayed, m.Reports...)
		case *wire.Vote:
			if view := m.Ballot.View; m.Ballot.Kind == wire.Nullify {
				l.nullified[view] = true
			} else if m.Ballot.Kind == wire.Notarize && l.voted[view] == 0 {
				l.voted[view] = w.Elapsed()
			}
		}
	}
	return l
}

func (w *world) sendDecided() *attempt {
	w.sender = sig.NewKey(sig.Seed{1, byte(w.salt)})
	defer func() { w.sender = nil }()
	return w.submit(0, w.decidedBy(2, add(1), add(2)))
}

func TestABundleWithADecidingLegTakesOneVote(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.commits(time.Second, w.sendDecided())
	w.Run(time.Second)
	l := w.logTrains()
	a := w.sendDecided()
	w.commits(time.Second, a)
	require.Len(t, l.blocks, 3)
	require.Len(t, l.voted, 1)
	heartbeats := map[wire.ChainID]wire.Slot{}
	for _, r := range l.relayed {
		require.Empty(t, r.Verdicts, "each report goes straight to the leader that waits for it")
		heartbeats[r.Chain] = cmp.Or(heartbeats[r.Chain], r.Slot)
		require.Equal(t, heartbeats[r.Chain], r.Slot, "only a chain's heartbeat for the earlier bundle may miss its leader")
	}
	first := slices.Min(slices.Collect(maps.Keys(l.blocks)))
	require.Empty(t, l.blocks[first].Block.Body.Batches[0].Signers, "it was proposed on a hint")
	require.NotZero(t, l.voted[first+2])
}

func TestNoVoteLeavesBeforeTheCertificate(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.Run(time.Second)
	l, until := w.logTrains(), w.Elapsed()+15*time.Millisecond
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Certificate); ok && w.Elapsed() < until {
			w.After(until-w.Elapsed(), func() { from.Send(m, to.ID) })
			return nil
		}
		return m
	}
	a := w.sendDecided()
	w.Run(14 * time.Millisecond)
	require.Len(t, l.blocks, 3, "the whole train has run")
	require.Empty(t, l.voted)
	w.commits(10*time.Millisecond, a)
}

func TestAThriftyTrainTakesNoHintsAndRunsNothingTwice(t *testing.T) {
	w := newWorld(t, shippedSlots)
	for _, n := range w.Nodes() {
		n.Busy = true
	}
	w.loadFully()
	var attempts []*attempt
	send := func(count int) {
		for attempts = nil; len(attempts) < count; w.Run(7 * time.Millisecond) {
			attempts = append(attempts, w.sendDecided())
		}
		w.commits(time.Second, attempts...)
	}
	send(100)
	l, began := w.logTrains(), w.Elapsed()
	send(200)
	interval := w.Network.Params.SlotInterval()
	require.InDelta(t, int((w.Elapsed()-began)/interval), len(l.voted), 3, "one vote in each beat")
	for _, p := range l.blocks {
		for _, batch := range p.Block.Body.Batches {
			require.NotEmpty(t, batch.Signers)
		}
		require.Empty(t, p.Train.Ahead)
	}
}

// underLoad sends bundles with a deciding leg until the trains have settled, and returns the blocks and votes of further ones.
func (w *world) underLoad() (l *trainLog, beats int) {
	w.loadFully()
	var began time.Duration
	for _, count := range []int{150, 200} {
		l, began = w.logTrains(), w.Elapsed()
		var attempts []*attempt
		for ; len(attempts) < count; w.Run(7 * time.Millisecond) {
			attempts = append(attempts, w.sendDecided())
		}
		w.commits(time.Second, attempts...)
	}
	return l, int((w.Elapsed() - began) / w.Network.Params.SlotInterval())
}

func TestAQuickTrainUnderLoadTakesOneVote(t *testing.T) {
	w := newWorld(t, shippedSlots)
	l, beats := w.underLoad()
	require.Greater(t, len(l.blocks), 5*beats/2, "its verdicts and decisions have blocks of their own")
	require.InDelta(t, beats, len(l.voted), float64(beats)/10)
}

func TestATrainThatOutlastsItsBeatHoldsUpNoTransaction(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.Conditions.Delay, w.WorkTime = 2*time.Millisecond, time.Millisecond
	l, beats := w.underLoad()
	opening := 0
	for view, p := range l.blocks {
		if len(p.Block.Body.Batches) > 0 && l.blocks[view+maxTrain] != nil {
			opening++
			require.NotZero(t, l.voted[view], "a block with batches has its own vote")
		}
	}
	require.Greater(t, opening, beats*3/4, "nearly every beat's batches have their own block")
}

const maxTrain = 4

// The second gateway's announcements are false: it never stores their batches.
func TestFalseHintsCostAShareOfTimeThatShrinks(t *testing.T) {
	w := newWorld(t, shippedSlots)
	liar, n := w.Node(w.Network.Gateways().Nodes[1]), w.Network
	l := w.logTrains()
	failedViews := func(d time.Duration) int {
		clear(l.nullified)
		var attempts []*attempt
		for ; d > 0; d -= 50 * time.Millisecond {
			head := w.send(add(1))
			w.commits(time.Second, head)
			liar.Send(&wire.Announcement{BatchHeader: wire.BatchHeader{
				Lane: wire.Lane{Gateway: 1, Nonce: w.Rand.Uint64()}, LastSlot: head.last().Place.Slot + 50, Coding: n.CodingFor(1),
				Sections: []wire.SectionRef{{Chain: 2, Length: 100}},
			}}, n.Sequencers().Nodes...)
			attempts = append(attempts, w.stream(50*time.Millisecond, 25*time.Millisecond, add(1), add(2))...)
		}
		w.commits(time.Second, attempts...)
		return len(l.nullified)
	}
	first := failedViews(4 * time.Second)
	require.Positive(t, first)
	require.LessOrEqual(t, 2*failedViews(8*time.Second), first, "twice the time has half the failures")
}

func TestATrainWhoseLastBlockReachesFewKeepsTheOthers(t *testing.T) {
	w := newWorld(t, shippedSlots)
	w.commits(time.Second, w.sendDecided())
	w.Run(time.Second)
	l := w.logTrains()
	var last wire.View
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && len(l.blocks) == 3 {
			last = p.Block.Header.View
		} else if v, ok := m.(*wire.Vote); ok && v.Ballot.View == last && v.Ballot.Kind == wire.Notarize {
			return nil
		}
		return m
	}
	w.commits(2*time.Second, w.sendDecided())
	require.True(t, l.nullified[last])
	require.False(t, l.nullified[last-1] || l.nullified[last-2])
}

// A train has three slots, and patience and deadlines count slots.
func TestAnOpenBundleGetsAWholeIntervalForEachSlot(t *testing.T) {
	w := newWorld(t, shippedSlots)
	params := w.Network.Params
	l := w.logTrains()
	w.stream(200*time.Millisecond, 2*time.Millisecond, add(1), add(2))
	w.isolate(w.Network.Executors(2), true)
	stuck := w.send(add(1), add(2))
	w.stream(time.Second, 2*time.Millisecond, add(1))
	times := map[wire.Slot]time.Time{}
	for _, p := range l.blocks {
		times[p.Block.Header.Slot] = p.Block.Header.Time.Std()
	}
	opened := stuck.last().Place.Slot
	for _, slots := range []wire.Slot{params.Patience, 2 * params.Patience} {
		require.GreaterOrEqual(t, times[opened+slots].Sub(times[opened]), time.Duration(slots)*params.SlotInterval(), "%d slots", slots)
	}
}

func TestEachHintedBatchHasItsSignersListedOnce(t *testing.T) {
	w := newWorld(t, shippedSlots)
	l := w.logTrains()
	w.commits(time.Second, w.stream(500*time.Millisecond, 2*time.Millisecond, add(1), add(2))...)
	w.Run(time.Second)
	unlisted, hinted := map[sig.Hash]wire.Slot{}, 0
	for _, view := range slices.Sorted(maps.Keys(l.blocks)) {
		block := &l.blocks[view].Block
		for _, listing := range block.Body.SignerLists {
			require.Equal(t, unlisted[listing.Root], listing.Slot)
			require.Len(t, listing.Signers, w.Network.Group(0).Quorum)
			delete(unlisted, listing.Root)
		}
		for _, batch := range block.Body.Batches {
			if len(batch.Signers) == 0 {
				unlisted[batch.Header.Root()], hinted = block.Header.Slot, hinted+1
			}
		}
	}
	require.Greater(t, hinted, 20)
	require.Empty(t, unlisted)
}

func TestNoVoteIsCastForAFalseListOfSigners(t *testing.T) {
	w := newWorld(t, shippedSlots)
	forged := map[sig.Hash]bool{}
	var liar *sim.Node // the first to propose a list, since with trains of two blocks only every other leader does
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Proposal:
			if body := &m.Block.Body; (liar == nil || from == liar) && len(body.SignerLists) > 0 {
				liar = from
				body.SignerLists[0].Root[0]++
				m.Block.Header.Body = body.Digest()
				forged[m.Block.Header.Hash()] = true
			}
		case *wire.Vote:
			require.False(t, forged[m.Ballot.Block])
		case *wire.ProposedSlice:
			require.False(t, forged[m.Header.Hash()])
		}
		return m
	}
	w.commits(2*time.Second, w.stream(500*time.Millisecond, 2*time.Millisecond, add(1), add(2))...)
	require.NotEmpty(t, forged)
}

// It has signed for hinted batches since its backup, which only the later lists can tell it.
func TestTheListsOfSignersShowAStorageNodeThatItsDiskIsOld(t *testing.T) {
	t.Parallel()
	for name, old := range map[string]bool{"old": true, "only down": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, shippedSlots)
			n := w.Node(w.Network.Storage().Nodes[0])
			w.commits(time.Second, w.stream(100*time.Millisecond, 2*time.Millisecond, add(1))...)
			backup := n.Backup()
			if !old {
				n.Kill()
			}
			w.commits(time.Second, w.stream(300*time.Millisecond, 2*time.Millisecond, add(1))...)
			w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
				if _, repairs := m.(*wire.Shards); repairs {
					return nil
				}
				return m
			}
			n.Rewind(backup)
			require.NoError(t, n.Start())
			w.Run(3 * time.Second)
			require.Equal(t, old, w.metricOf(n.ID, "storage_lost_batches") > 0)
		})
	}
}
