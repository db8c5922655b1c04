package executor_test

import (
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// shownWorld has a halted log, and a primary of chain 1 that runs whatever it is shown.
type shownWorld struct {
	*world
	n      *sim.Node
	shares []*wire.ReportShare // that n has sent on a basis
	stuck  bool                // a step has not returned
	skew   time.Duration       // that calls have added to n's clock
}

// lateEnv is a node whose calls take time.
type lateEnv struct {
	node.Env
	skew *time.Duration
}

func (e lateEnv) Now() time.Time { return e.Env.Now().Add(*e.skew) }

func newShownWorld(t *testing.T, change ...func(*node.Config)) *shownWorld {
	w := &shownWorld{world: newWorld(t, 1, 2)}
	w.n = w.executor(1, 0)
	w.configure = func(cfg *node.Config) {
		cfg.Watchdog = w.watch
		for _, apply := range change {
			apply(cfg)
		}
		cfg.Env = lateEnv{cfg.Env, &w.skew}
	}
	a := coins(0)
	app.Call(a, "loop", "", func(*app.Context, payment) (app.None, error) {
		runtime.Goexit()
		return app.None{}, nil
	})
	app.Call(a, "slow", "", func(*app.Context, payment) (app.None, error) {
		w.skew += 100 * time.Millisecond
		return app.None{}, nil
	})
	w.apps[w.n.ID] = a
	w.Watch = func(from *sim.Node, m wire.Message) {
		if share, ok := m.(*wire.ReportShare); ok && from == w.n && !share.Basis.Final() {
			w.shares = append(w.shares, share)
		}
	}
	w.restart()
	return w
}

// watch stands in for the watchdog, as a call that ends its goroutine does for one that never returns.
func (w *shownWorld) watch(step func()) {
	ended, returned := make(chan struct{}), false
	go func() {
		defer close(ended)
		step()
		returned = true
	}()
	<-ended
	w.stuck = w.stuck || !returned
}

func (w *shownWorld) restart() {
	w.n.Kill()
	require.NoError(w.t, w.n.Start())
	w.Run(10 * time.Millisecond) // it misses any push until it has opened its disk
	w.follow()
}

// follow lets the log run, requires the primary to keep up with its peers, and halts the log on a slice for it.
func (w *shownWorld) follow() {
	w.log.halted = false
	w.outcome(0, w.load(100*time.Millisecond, 3)[0])
	w.requireSameRoots(1)
	require.NoError(w.t, w.n.Err)
	w.log.halted = true
	w.submit(0, w.pay(1))
	w.Run(10 * time.Millisecond)
	w.log.cut()
	w.Run(10 * time.Millisecond)
	w.shares, w.heard = nil, nil
}

// slice pushes a batch, and returns chain 1's slice of a block that has it. The log never orders that batch.
func (w *shownWorld) slice(submissions ...*wire.Submission) wire.Slice {
	w.submit(0, submissions...)
	w.Run(10 * time.Millisecond)
	header := *w.log.batches[0]
	w.log.batches, header.Sections = nil, header.Sections[:1]
	return wire.Slice{Batches: []wire.OrderedBatch{{Root: header.Root(), Header: header}}}
}

func (w *shownWorld) head() *wire.BlockHeader { return &w.log.slots[w.log.head()-1][0].Header }

// forge shows the primary a made-up child of a block.
func (w *shownWorld) forge(parent *wire.BlockHeader, slice wire.Slice, at time.Time) *wire.BlockHeader {
	tree := merkle.New([]sig.Hash{{}, slice.Digest()})
	p := &wire.ProvenSlice{Topic: 1, Slice: slice, Proof: tree.Proof(1), Header: wire.BlockHeader{
		Slot: parent.Slot + 1, Parent: parent.Hash(), Time: wire.TimeOf(at), Topics: 2, Slices: tree.Root(),
	}}
	w.show(p)
	return &p.Header
}

func (w *shownWorld) show(p *wire.ProvenSlice) {
	for _, from := range w.Network.Sequencers().Nodes {
		w.n.Deliver(from, &wire.ProposedSlice{ProvenSlice: *p, Answer: true})
	}
	w.Run(10 * time.Millisecond)
}

func (w *shownWorld) verdicts() (causes []wire.Cause) {
	for _, share := range w.shares {
		for _, v := range share.Report.Verdicts {
			causes = append(causes, v.Reason.Cause)
		}
	}
	w.shares = nil
	return causes
}

func TestAProposedSlotIsReportedAtOnceAndAnsweredOnlyWhenFinal(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	bundle, transaction, follows := w.pay(1, 2), w.pay(1), w.log.follows
	before := w.roots(w.n)
	w.submit(0, bundle, transaction)
	w.Run(10 * time.Millisecond)
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, final := m.(*wire.ProvenSlice); final {
			return nil
		}
		return m
	}
	w.log.cut()
	proposed := w.log.slots[w.log.head()-1][1]
	w.show(proposed)
	require.Len(t, w.shares, 1)
	require.Equal(t, wire.Basis{Block: proposed.Header.Hash()}, w.shares[0].Basis)
	require.Nil(t, w.outcomes[outcomeKey{0, 1, transaction.Header.ID()}])
	require.Equal(t, before, w.roots(w.n))

	w.Filter = nil
	w.n.Deliver(follows[0].sequencer, proposed)
	w.Run(10 * time.Millisecond)
	require.NotNil(t, w.outcomes[outcomeKey{0, 1, transaction.Header.ID()}])
	require.Len(t, w.shares, 1, "the final slot's report is the same, and is not sent again")
	w.follow()
	require.Equal(t, wire.Committed, w.outcome(0, bundle).Reason.Cause)
	require.Zero(t, w.metric(w.n, "sections_fetched_total"))
}

func TestAnExecutorThatFollowsOnlyFinalBlocksRunsNothingAhead(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t, func(cfg *node.Config) { cfg.FinalOnly = true })
	w.forge(w.head(), w.slice(w.pay(1, 2)), w.Now())
	require.Empty(t, w.shares)
}

func TestADroppedBlockLeavesNoWriteAndNoUsedID(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	const account = 5 * accounts
	fund, spend := w.sign("pay", payment{1, account, 7}, 1), w.sign("pay", payment{account, 1, 7}, 1, 2)
	funded := w.forge(w.head(), w.slice(fund), w.Now())
	w.forge(funded, w.slice(spend), w.Now())
	require.Equal(t, []wire.Cause{wire.Committed}, w.verdicts())

	w.forge(w.head(), w.slice(spend), w.Now())
	require.Equal(t, []wire.Cause{wire.Failed}, w.verdicts())
	require.EqualValues(t, 1, w.metric(w.n, "ahead_undos_total"))
	w.follow()
	require.Nil(t, w.outcomes[outcomeKey{0, 1, fund.Header.ID()}])
}

func TestAForkKnowsTheIDsThatAreUsedUp(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	old, fresh := w.pay(1, 2), w.pay(1, 2)
	w.submit(0, old)
	w.follow()
	w.forge(w.head(), w.slice(old, fresh), w.Now())
	require.Len(t, w.verdicts(), 1)
}

func TestNothingInAProposalKeepsAnExecutorFromFinalBlocks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		forge    func(w *shownWorld)
		failures int
	}{
		"a forged report of its own chain": {func(w *shownWorld) {
			w.forge(w.head(), wire.Slice{Reports: []wire.Report{{Chain: 1, Slot: w.log.head()}}}, w.Now())
		}, 1},
		"a time far ahead": {func(w *shownWorld) {
			w.forge(w.head(), w.slice(w.pay(1, 2)), w.Now().Add(24*time.Hour))
		}, 0},
		"data that cannot be had": {func(w *shownWorld) {
			slice := w.slice(w.pay(1, 2))
			slice.Batches[0].Header.Sections[0].Root[0]++
			w.forge(w.forge(w.head(), slice, w.Now()), w.slice(w.pay(1, 2)), w.Now())
		}, 0},
		"calls that take long": {func(w *shownWorld) {
			var slow []*wire.Submission
			for range 100 {
				slow = append(slow, w.sign("slow", payment{}, 1, 2))
			}
			w.forge(w.head(), w.slice(slow...), w.Now())
			require.Equal(w.t, 300*time.Millisecond, w.skew)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newShownWorld(t)
			c.forge(w)
			require.Empty(t, w.verdicts())
			require.EqualValues(t, c.failures, w.metric(w.n, "ahead_failures_total"))
			w.follow()
			require.Zero(t, w.metric(w.n, "sections_fetched_total"))
			w.forge(w.head(), w.slice(w.pay(1, 2)), w.Now())
			require.Len(t, w.verdicts(), 1, "it runs ahead again")
		})
	}
}

func TestAfterAProposedCallThatNeverReturnsOnlyFinalBlocksAreFollowed(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	w.forge(w.head(), w.slice(w.sign("loop", payment{}, 1, 2)), w.Now())
	require.True(t, w.stuck)

	w.stuck = false
	w.restart()
	w.forge(w.head(), w.slice(w.sign("loop", payment{}, 1, 2)), w.Now())
	require.False(t, w.stuck)
	require.Zero(t, w.metric(w.n, "ahead_slots_total"))

	for range 4096 {
		w.log.cut()
	}
	w.follow()
	w.forge(w.head(), w.slice(w.pay(1, 2)), w.Now())
	require.Len(t, w.verdicts(), 1)
}

func TestAProposedSliceThatIsTooLargeIsNotKept(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	slice := w.slice(w.pay(1, 2))
	slice.Reports = []wire.Report{{Chain: 2, Verdicts: make([]wire.Verdict, follower.MaxHintBytes/len(wire.ID{}))}}
	w.forge(w.head(), slice, w.Now())
	require.Zero(t, w.metric(w.n, "ahead_forks_total"))
	slice.Reports = nil
	w.forge(w.head(), slice, w.Now())
	require.Len(t, w.verdicts(), 1)
}

// A power cut can lose files that a full disk then has no room for.
func TestAnExecutorStartsWithoutRoomForItsSmallFiles(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"running-ahead", "signed-ahead", "answered"} {
		for _, refused := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileWriteAt} {
			t.Run(fmt.Sprint(name, refused), func(t *testing.T) {
				t.Parallel()
				w, path := newShownWorld(t), sim.Dir+"/"+name
				w.n.Kill()
				require.NoError(t, w.n.Disk.FS.Remove(path))
				refusedOnce := false
				w.n.DiskFault = func(op errorfs.Op) error {
					if op.Kind == refused && op.Path == path {
						refusedOnce = true
						return syscall.ENOSPC
					}
					return nil
				}
				require.NoError(t, w.n.Start())
				w.log.halted = false
				all := w.load(100*time.Millisecond, 3)
				s := all[slices.IndexFunc(all, func(s *wire.Submission) bool { return s.Header.LegOn(1) >= 0 })]
				w.Run(time.Second)
				require.NoError(t, w.n.Err)
				hasNote := name != "answered" || refused != errorfs.OpOpen
				by := w.outcomes[outcomeKey{0, 1, s.Header.ID()}].by
				require.Equal(t, hasNote, slices.ContainsFunc(by, func(e wire.Endorsement) bool { return e.Index == w.n.ID.Index }))
				require.True(t, refusedOnce || name == "signed-ahead")

				w.n.DiskFault = nil
				w.follow()
				w.forge(w.head(), w.slice(w.pay(1, 2)), w.Now())
				require.Len(t, w.shares, 1, "it runs ahead again")
				require.Contains(t, w.n.Disk.Files(), sim.Dir+"/answered")
			})
		}
	}
}
