package executor_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func newLegacyWorld(t *testing.T, chains int) *world {
	t.Parallel()
	return newWorld(t, 1, chains, func(g *wire.Genesis) { g.Version = uint8(wire.LegacyRules) })
}

// askRules returns a submission whose calls write one key, and answer whether they ran under the legacy rules.
func (w *world) askRules(key uint32, chains ...wire.ChainID) *wire.Submission {
	return w.sign("rules", payment{To: key}, chains...)
}

func (w *world) requireRanLegacy(want string, s *wire.Submission) {
	w.t.Helper()
	outcome := w.outcome(0, s)
	require.Equal(w.t, wire.Reason{}, outcome.Reason)
	require.Equal(w.t, want, string(outcome.Result))
}

// requireReplay has a replica that starts from nothing, and hears of no empty slot, reach the others' roots. Then it
// loses its history, and must get the same from the log.
func (w *world) requireReplay(chain wire.ChainID) {
	w.t.Helper()
	fresh := w.executor(chain, 2)
	fresh.Wipe()
	require.NoError(w.t, fresh.Start())
	w.requireSameRoots(chain)

	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Records); ok {
			return nil
		}
		return m
	}
	w.loseHistory(fresh)
	w.awaitHistory(fresh)
	w.Filter = nil
	w.requireSameRoots(chain)
}

func TestALegThatIsOpenAtTheSwitchKeepsItsRules(t *testing.T) {
	w := newLegacyWorld(t, 2)
	before, open := w.askRules(1, 1), w.askRules(2, 1, 2)
	w.log.censored = 2
	w.submit(0, before, open)
	w.requireRanLegacy("true", before)

	w.log.switchRules(wire.NewestRules)
	w.log.censored = 0
	after := w.askRules(3, 1, 2)
	w.submit(0, after)
	w.requireRanLegacy("true", open)
	w.requireRanLegacy("false", after)
	w.requireReplay(1)
}

func TestLegsStayOpenThroughEveryVersionOfTheRules(t *testing.T) {
	w := newLegacyWorld(t, 2)
	w.log.censored = 2
	var open []*wire.Submission
	for rules := wire.LegacyRules; rules <= wire.NewestRules; rules++ {
		if !rules.Legacy() {
			w.log.switchRules(rules)
		}
		open = append(open, w.askRules(uint32(rules), 1, 2))
		w.submit(0, open[len(open)-1])
		w.Run(50 * time.Millisecond)
	}
	require.Empty(t, w.outcomes)
	w.log.censored = 0
	for i, s := range open {
		w.requireRanLegacy(strconv.FormatBool(i == 0), s)
	}
	w.requireReplay(1)
	w.requireReplay(2)
}

func TestAQuietChainIsRepairedOnceAtTheSwitchToVersion3(t *testing.T) {
	t.Parallel()
	for _, history := range [][]wire.Rules{{1, 2, 3}, {2, 3}, {1, wire.NewestRules}, {1, 3, wire.NewestRules}} {
		want := map[wire.Rules]string{1: "1", 2: "0"}[history[0]]
		w := newWorld(t, 1, 1, func(g *wire.Genesis) { g.Version = uint8(history[0]) })
		repairing, steps := coins(0), app.New("coins", 1)
		app.Migrate(steps, func(ctx *app.Context) error { return ctx.Add("repairs", 1) })
		app.Query(repairing, "repairs", "", func(v *app.View, _ app.None) (uint64, error) { return v.Count("repairs"), nil })
		repairing.RepairWith(steps)
		for _, id := range w.Network.Executors(1).Nodes {
			w.Node(id).Kill()
			w.apps[id] = repairing
			require.NoError(t, w.Node(id).Start())
		}
		for _, rules := range history[1:] {
			w.outcome(0, w.load(20*time.Millisecond, 1)[0])
			w.log.switchRules(rules)
		}
		w.Run(time.Second)
		read := wire.Read{Slot: w.log.head(), Question: wire.Question{Query: "repairs"}}
		answers := ask[*wire.Answers](w, w.executor(1, 0), &wire.AskReads{Reads: []wire.Read{read}})
		require.Equal(t, want, string(answers.Answers[0].Reading.Result))
		w.outcome(0, w.load(20*time.Millisecond, 1)[0])
		w.requireReplay(1)
	}
}

func TestAChainWithoutASliceChangesToTheLiveRulesInTheSameSlotOnEveryReplica(t *testing.T) {
	t.Parallel()
	for first := wire.LegacyRules; first < wire.NewestRules; first++ {
		w := newWorld(t, 1, 2, func(g *wire.Genesis) { g.Version = uint8(first) })
		w.outcome(0, w.load(20*time.Millisecond, 1)[0]) // chain 2 has never run
		late := []*sim.Node{w.executor(1, 1), w.executor(2, 1)}
		for _, n := range late {
			n.Kill()
		}
		w.log.switchRules(wire.NewestRules)
		w.Run(time.Second)
		for i, n := range late {
			chain := wire.ChainID(i + 1)
			require.NoError(t, n.Start())
			w.requireSameRoots(chain)
			after := w.askRules(1, chain)
			w.submit(0, after)
			w.requireRanLegacy("false", after)
			w.requireReplay(chain)
		}
	}
}

func TestATimerBeforeTheSwitchRunsUnderTheOldRulesWhenItIsHeardOfAfter(t *testing.T) {
	w := newLegacyWorld(t, 2)
	deaf := w.executor(1, 2)
	w.log.censored = 2
	holder := w.askRules(1, 1, 2)
	w.submit(0, holder)
	w.Run(time.Duration(w.Network.Params.Deadline-5) * 10 * time.Millisecond)
	deaf.Kill()
	waiter := w.askRules(1, 1)
	w.submit(0, waiter)
	require.Equal(t, wire.TimedOut, w.outcome(0, holder).Reason.Cause)
	w.requireRanLegacy("true", waiter)

	w.log.switchRules(wire.NewestRules)
	require.NoError(t, deaf.Start())
	w.requireSameRoots(1)
	w.requireReplay(1)
}

func TestAHeaderOfVersion2EndsASectionOfALegacySlot(t *testing.T) {
	for _, signed := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			w := newLegacyWorld(t, 1)
			forged, first, dated, last := w.pay(1), w.pay(1), w.pay(1), w.pay(1)
			forged.Legs[0].Signature[0]++
			if dated.Header.NotBefore = 1; signed {
				dated.Legs[0].Signature = user.Sign(dated.Header.ID())
			}
			w.submit(0, forged, first, dated, last)
			w.outcome(0, first)
			w.Run(time.Second)
			require.Len(t, w.outcomes, 1)

			w.log.switchRules(wire.NewestRules)
			w.submit(0, forged, first, dated, last)
			require.Greater(t, w.outcome(0, last).Place.Slot, w.log.amendments[0].Slot)
			require.Equal(t, signed, w.outcomes[outcomeKey{0, 1, dated.Header.ID()}] != nil)
			w.requireReplay(1)
		})
	}
}

func TestAnExecutorStopsAtRulesThatItDoesNotKnow(t *testing.T) {
	const next = wire.NewestRules + 1
	for want, change := range map[error]wire.Change{
		wire.ErrNewerRules:  {Rules: next + 1},
		executor.ErrVersion: {ChainRules: &wire.ChainSwitch{Rules: next, Chains: []wire.ChainID{1}}},
	} {
		w := newWorld(t, 1, 1)
		w.log.switchRules(next)
		late := w.askRules(1, 1)
		w.submit(0, late)
		w.Run(time.Second)
		w.requireRanLegacy("false", late)

		clear(w.outcomes)
		w.log.amend(change)
		w.submit(0, w.pay(1))
		w.Run(time.Second)
		require.ErrorIs(t, w.executor(1, 0).Err, want)
		require.Empty(t, w.outcomes)
	}
}
