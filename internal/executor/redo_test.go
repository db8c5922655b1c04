package executor_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// act admits a change, and tells chain 1's executors of it as their hosts do.
func (w *world) act(change wire.Change) {
	change.Revision = w.log.registry.Changes + 1
	w.log.amend(change)
	known := w.Network.Clone()
	require.NoError(w.t, w.log.slots[w.log.head()-1][0].Teach(known))
	for index := range uint8(3) {
		n := w.executor(1, index)
		if n.Network = known; n.Up() {
			n.Teach(known)
		}
	}
}

// nominate has an executor of chain 1 put its newest checkpoint, or a file, on its shelf.
func (w *world) nominate(index uint8, path string) *wire.Checkpoint {
	n := w.executor(1, index)
	c, _, err := recovery.Nominate(node.Config{Network: w.Network, Self: n.ID, FS: n.Disk.FS, Dir: sim.Dir}, path, false)
	require.NoError(w.t, err)
	return c
}

// changeProgram stops chain 1's executors. They start again with this program, after a step.
func (w *world) changeProgram(program *app.Application, step func()) {
	for index := range uint8(3) {
		w.executor(1, index).Kill()
		w.apps[w.executor(1, index).ID] = program
	}
	step()
	for index := range uint8(3) {
		require.NoError(w.t, w.executor(1, index).Start())
	}
	w.Run(8 * time.Second)
}

func (w *world) requireWell() {
	w.t.Helper()
	for index := range uint8(3) {
		require.NoError(w.t, w.executor(1, index).Err)
	}
	s := w.sign("pay", payment{1, 2, 1}, 1, 2)
	w.submit(0, s)
	require.Equal(w.t, wire.Committed, w.outcome(0, s).Reason.Cause)
	w.requireSameRoots(1)
}

// newcomerHas reports whether that account can pay an amount on a chain.
func (w *world) newcomerHas(chain wire.ChainID, amount uint64) bool {
	s := w.sign("pay", payment{newcomer, newcomer, amount}, chain)
	w.submit(0, s)
	return w.outcome(0, s).Reason.Cause == wire.Committed
}

const newcomer = 1000 // an account that the genesis does not fund

// withBonusPaid returns a world whose chain 1 has committed a bundle with a result that the mended program does not give.
func withBonusPaid(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 2)
	w.changeProgram(coins(1), func() {})
	s := w.sign("pay", payment{1, newcomer, 5}, 1, 2)
	w.submit(0, s)
	w.outcome(0, s)
	w.Run(20 * time.Second)
	return w
}

func TestAChainGoesOnFromItsOwnersCheckpoint(t *testing.T) {
	for seed := range uint64(20) {
		w := withBonusPaid(t, seed)
		w.changeProgram(coins(0), func() { w.executor(1, 1).Wipe(); w.executor(1, 2).Wipe() })
		require.ErrorIs(t, w.executor(1, 1).Err, resolve.ErrDiverged)

		w.act(wire.Change{Checkpoint: w.nominate(0, "")})
		for index := range uint8(3) { // each loses power at some step of the change
			n := w.executor(1, index)
			n.Kill()
			require.NoError(t, n.Start())
			n.CrashAtLaterSync(int(seed))
			w.Run(2 * time.Second)
			n.Crash()
			require.NoError(t, n.Start())
		}
		w.Run(8 * time.Second)
		w.requireWell()
		require.True(t, w.newcomerHas(1, 6))
		require.Zero(t, w.metric(w.executor(1, 2), "history_missing_slots"))
	}
}

func TestAWrongCheckpointContradictsNothingAndCanBeUndone(t *testing.T) {
	for _, newResults := range []bool{false, true} {
		w, program := withBonusPaid(t, 1), coins(0)
		if newResults {
			program = coinsFrom(0, 0) // which says no to the bundle
		}
		w.changeProgram(program, func() { w.act(wire.Change{Checkpoint: &wire.Checkpoint{Chain: 1, NewResults: newResults}}) })
		for index := range uint8(3) {
			require.ErrorIs(t, w.executor(1, index).Err, resolve.ErrDiverged)
		}
		before := fmt.Sprintf("%s/checkpoints/before-%d", sim.Dir, w.log.amendments[0].Slot)
		w.changeProgram(coins(0), func() { w.act(wire.Change{Checkpoint: w.nominate(1, before)}) })
		w.requireWell()
		require.True(t, w.newcomerHas(1, 6))
	}
}

func TestNewResultsKeepOnlyTheVerdicts(t *testing.T) {
	w := withBonusPaid(t, 1)
	w.changeProgram(coins(0), func() { w.act(wire.Change{Checkpoint: &wire.Checkpoint{Chain: 1, NewResults: true}}) })
	w.requireWell()
	require.True(t, w.newcomerHas(1, 5))
	require.False(t, w.newcomerHas(1, 6))
}

func TestARunningChainTakesACheckpoint(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.load(15*time.Second, 1)
	c := w.nominate(2, "")
	sent := w.load(time.Second, 1)
	w.log.amend(wire.Change{Revision: 1, Checkpoint: c})
	sent = append(sent, w.load(time.Second, 1)...)
	w.Run(8 * time.Second)
	w.requireWell()
	for _, s := range sent {
		one, other := w.outcomes[outcomeKey{0, 1, s.Header.ID()}], w.outcomes[outcomeKey{0, 2, s.Header.ID()}]
		if one != nil && other != nil {
			require.Equal(t, one.Reason.Cause, other.Reason.Cause)
		}
	}
}

// loseBatchOf orders a submission, which only some of chain 1's executors are pushed, and storage loses.
func (w *world) loseBatchOf(s *wire.Submission, pushed ...uint8) (loss *wire.Loss, shards map[wire.SectionName][]wire.Shard) {
	for index := range uint8(3) {
		w.executor(1, index).Isolated = !slices.Contains(pushed, index)
	}
	from := w.log.head() + 1
	w.submit(0, s)
	shards, w.shards = w.shards, map[wire.SectionName][]wire.Shard{}
	w.Run(100 * time.Millisecond)
	for index := range uint8(3) {
		w.executor(1, index).Isolated = false
	}
	loss = &wire.Loss{Spans: []wire.LostSpan{{First: from, Last: w.log.head()}}}
	w.Run(20 * time.Second)
	return loss, shards
}

func TestEveryReplicaTakesAnUnrunBatchAsEmpty(t *testing.T) {
	w := newWorld(t, 1, 2)
	loss, shards := w.loseBatchOf(w.sign("pay", payment{1, newcomer, 5}, 1), 0)
	require.GreaterOrEqual(t, w.roots(w.executor(1, 0)).Head, loss.LastSlot(), "one replica has run it")
	hasRunIt := w.executor(1, 0).Backup()
	loss.Unrun = []wire.Unrun{{Chain: 1, From: loss.Spans[0].First}}
	w.act(wire.Change{Loss: loss})
	w.Run(5 * time.Second)
	w.requireWell()
	require.False(t, w.newcomerHas(1, 1))

	// The batch turns up, and so do two executors that have not heard of the loss.
	maps.Copy(w.shards, shards)
	w.changeProgram(coins(0), func() {
		w.executor(1, 0).Rewind(hasRunIt)
		w.executor(1, 1).Wipe()
		w.executor(1, 0).Network, w.executor(1, 1).Network = w.Network, w.Network
	})
	w.requireWell()
	require.False(t, w.newcomerHas(1, 1))
}

// standApart has one replica run two lost batches, one the first, and one, which stays cut off, neither.
// The chain keeps the first, which a quorum has run.
func (w *world) standApart() *wire.Loss {
	var slots [2]wire.Slot
	for i := range slots {
		w.executor(1, uint8(2-i)).Isolated = true
		slots[i] = w.log.head() + 1
		w.submit(0, w.sign("pay", payment{1, newcomer, 5}, 1))
		clear(w.shards)
		w.Run(100 * time.Millisecond)
	}
	loss := &wire.Loss{Spans: []wire.LostSpan{{First: slots[0], Last: w.log.head()}}, Unrun: []wire.Unrun{{Chain: 1, From: slots[1]}}}
	w.executor(1, 1).Isolated = false
	w.Run(20 * time.Second)
	return loss
}

// The admins have named the last replica as gone. "loss give-up" has the owner name a checkpoint first, unless they overrule that.
func TestAChainGoesOnAfterAGiveUpThoughItsReplicasStoodApart(t *testing.T) {
	for _, ownerFirst := range []bool{true, false} {
		w := newWorld(t, 1, 2)
		loss := w.standApart()
		if ownerFirst {
			w.act(wire.Change{Checkpoint: w.nominate(1, "")})
			w.Run(time.Second)
		}
		w.executor(1, 2).Isolated = false
		w.act(wire.Change{Loss: loss})
		if w.Run(20 * time.Second); !ownerFirst {
			w.act(wire.Change{Checkpoint: w.nominate(1, "")})
			w.Run(20 * time.Second)
		}
		w.requireWell()
		require.True(t, w.newcomerHas(1, 5))
		require.False(t, w.newcomerHas(1, 6))
	}
}

// As above, but the last replica is connected while the admins wait for it, as "loss give-up" does.
func TestAReplicaPassesALostBatchBeforeItIsGivenUp(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		w := newWorld(t, 1, 2)
		loss := w.standApart()
		if restarted { // the first then has the second's root only in its history
			w.changeProgram(coins(0), func() {})
		}
		w.executor(1, 2).Isolated = false
		w.Run(20 * time.Second)
		require.GreaterOrEqual(t, w.roots(w.executor(1, 2)).Head, loss.Spans[0].First)
		w.act(wire.Change{Loss: loss})
		w.Run(15 * time.Second)
		w.requireWell()
		require.True(t, w.newcomerHas(1, 5))
		require.False(t, w.newcomerHas(1, 6))
	}
}

// A give-up restarts all executors at about one time.
func TestASnapshotWhosePeerHasRestartedIsNotWaitedFor(t *testing.T) {
	w := newWorld(t, 1, 2)
	loss, _ := w.loseBatchOf(w.sign("pay", payment{1, newcomer, 5}, 1), 0, 1, 2)
	w.act(wire.Change{Loss: loss})
	var source *sim.Node
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.AskSnapshotPart); ok {
			source = to
			return nil
		}
		return m
	}
	w.executor(1, 0).Wipe()
	require.NoError(t, w.executor(1, 0).Start())
	require.True(t, w.RunUntil(20*time.Second, func() bool { return source != nil }))
	w.Filter = nil
	source.Kill()
	require.NoError(t, source.Start())
	require.True(t, w.RunUntil(10*time.Second, w.executor(1, 0).Core.Ready))
	w.requireWell()
}

func TestAnEmptiedReplicaGetsPastALostBatchThatItsChainHasRun(t *testing.T) {
	w := newWorld(t, 1, 2)
	loss, _ := w.loseBatchOf(w.sign("pay", payment{1, newcomer, 5}, 1), 0, 1, 2)
	w.act(wire.Change{Loss: loss})
	w.executor(1, 0).Wipe()
	require.NoError(t, w.executor(1, 0).Start())
	w.Run(20 * time.Second)
	w.requireWell()

	w.changeProgram(coins(0), func() { // only the shelves are left
		for index := range uint8(3) {
			require.NoError(t, w.executor(1, index).Disk.FS.RemoveAll(sim.Dir+"/chain"))
		}
	})
	w.requireWell()
	require.True(t, w.newcomerHas(1, 5))
}

func TestAChainThatVotedOnALostBatchGoesOnByAForfeit(t *testing.T) {
	w := newWorld(t, 1, 2)
	loss, _ := w.loseBatchOf(w.sign("pay", payment{1, newcomer, 5}, 1, 2), 0, 1, 2)
	needsIt, whole := w.sign("pay", payment{newcomer, newcomer + 1, 5}, 1, 2), w.sign("pay", payment{1, newcomer + 2, 7}, 1, 2)
	for _, s := range []*wire.Submission{needsIt, whole} {
		w.submit(0, s)
		require.Equal(t, wire.Committed, w.outcome(0, s).Reason.Cause)
	}
	w.changeProgram(coins(0), func() {
		for index := range uint8(3) {
			w.executor(1, index).Wipe()
		}
		w.act(wire.Change{Loss: loss})
		w.act(wire.Change{Checkpoint: &wire.Checkpoint{Chain: 1, NewResults: true}})
	})
	require.ErrorIs(t, w.executor(1, 0).Err, resolve.ErrDiverged)

	w.changeProgram(coins(0), func() { w.act(wire.Change{Checkpoint: &wire.Checkpoint{Chain: 1, NewResults: true, Forfeit: true}}) })
	w.requireWell()
	w.changeProgram(coins(0), func() { w.executor(1, 1).Wipe() })
	w.requireWell()
	for account, funded := range map[uint32]bool{newcomer: false, newcomer + 1: false, newcomer + 2: true} {
		s := w.sign("pay", payment{account, account, 5}, 1)
		w.submit(0, s)
		require.Equal(t, funded, w.outcome(0, s).Reason.Cause == wire.Committed, "account %d", account)
	}
}

// The checkpoint has legs in every stage, and further ones arrive as the forfeit ends.
func TestAForfeitThatWasNotNeededKeepsEveryBundleWhole(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed, 2)
		move := func(from, to uint32) {
			s := w.sign("pay", payment{from, to, 1}, 1, 2)
			w.submit(0, s)
			require.Equal(t, wire.Committed, w.outcome(0, s).Reason.Cause)
		}
		move(1, newcomer) // the load may drain the account from which requireWell pays
		sent := w.load(15*time.Second, 1)
		c := w.nominate(2, "")
		c.NewResults, c.Forfeit = true, true
		sent = append(sent, w.load(time.Second, 1)...)
		w.log.amend(wire.Change{Revision: 1, Checkpoint: c})
		sent = append(sent, w.load(5*time.Second, 1)...)
		w.Run(8 * time.Second)
		move(newcomer, 1)
		w.requireWell()
		for _, s := range sent {
			one, other := w.outcomes[outcomeKey{0, 1, s.Header.ID()}], w.outcomes[outcomeKey{0, 2, s.Header.ID()}]
			if one != nil && other != nil {
				require.Equal(t, one.Reason.Cause, other.Reason.Cause)
			}
		}
	}
}

func TestABundleInALostBatchStaysWhole(t *testing.T) {
	for name, pushed := range map[string][]uint8{"only the other chain has run it": nil, "both have": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			w, committed := newWorld(t, 1, 2), pushed != nil
			bundle := w.sign("pay", payment{1, newcomer, 5}, 1, 2)
			loss, _ := w.loseBatchOf(bundle, pushed...)
			if !committed {
				loss.Unrun = []wire.Unrun{{Chain: 1, From: loss.Spans[0].First}}
			}
			w.act(wire.Change{Loss: loss})
			w.Run(5 * time.Second)
			w.submit(0, bundle) // as its client does, while it has no outcome
			w.executor(1, 0).Wipe()
			require.NoError(t, w.executor(1, 0).Start())
			w.Run(20 * time.Second)
			w.requireWell()
			for chain := wire.ChainID(1); chain <= 2; chain++ {
				require.Equal(t, committed, w.newcomerHas(chain, 5), "on chain %d", chain)
				require.False(t, w.newcomerHas(chain, 6), "on chain %d", chain)
			}
		})
	}
}

func TestASavedGenesisIsNoStateToNominate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	n := w.executor(1, 0)
	w.Run(time.Minute)
	n.Deliver(w.executor(1, 1).ID, new(wire.AskSnapshot)) // for which it saves what it has
	w.Run(20 * time.Second)
	_, _, err := recovery.Nominate(node.Config{Network: w.Network, Self: n.ID, FS: n.Disk.FS, Dir: sim.Dir}, "", false)
	require.ErrorIs(t, err, recovery.ErrNoState)
	require.Empty(t, w.shelved(n, "0-"))
}
