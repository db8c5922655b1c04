package simulate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/sim"
)

// expected is what a quick sweep must have seen, or else it has proved less than it seems to.
func expected() []string {
	all := []string{"fault/dropped push"}
	add := func(prefix string, names ...string) {
		for _, name := range names {
			all = append(all, prefix+name)
		}
	}
	add("fault/", "loss", "duplication", "reordering", "partition", "delay", "dropped kind", "echo", "pause", "slow",
		"clock", "crash", "ambush", "power cut", "dropped write", "torn write", "wipe", "rewind", "rot", "failed sync",
		"full disk", "registry change", "executor replaced", "sequencer replaced", "sequencer has a new key",
		"storage replaced", "chain suspended", "storage group added", "gateways change storage groups", "clock jump")
	add("lie/", "twins propose two blocks", "censor", "post-dater", "misinformer", "dawdler", "discarder", "garbler",
		"perjurer", "perjurer approves a section", "forger is late", "forger says no", "forger misnames a bundle",
		"forger equivocates", "forger floods", "forger gives false values",
		"crook miscodes", "crook splits", "crook garbles", "crook replays", "crook reorders",
		"crook smuggles", "forger signs an abort", "forger signs an absence", "forger names a future slot", "swindler",
		"swindler signs with retired keys")
	add("outcome/", "committed", "committed by a deciding leg", "committed with an open amount",
		"failed", "timeout", "lagging", "conflict", "no_hold", "overtaken",
		"expired", "state_full", "proven by the log")
	add("path/", "checkpoint", "missed report", "lag flag", "leader skipped", "sequencer caught up",
		"shards repaired", "lane given up", "log ahead of the clocks", "swindler was believed", "migration", "snapshot adopted", "snapshot adopted while running ahead")
	add("", "lie/forger withdraws", "lie/forger hides the deciding leg", "path/a no is cast for an overdue chain")
	add("", "path/right guess", "path/checkpoint with pages", "fault/failing pages", "fault/power cut in pages", "fault/rotten page")
	add("", "path/reports under one signature", "path/slices in one message")
	add("", "path/a shared seat stops alone", "fault/failed shared note", "fault/power cut in a shared note")
	add("drop/", "shown, and its votes are lost", "shown, and its leader withholds it", "shown, and its leader dies",
		"amendment", "upgrade", "report")
	add("path/", "slot run ahead", "report made ahead", "undo", "proposed slot given up", "restart for a stuck call")
	add("", "lie/bluffer", "lie/crook bluffs", "path/batch proposed on a hint", "path/block without votes of its own",
		"path/vote for an earlier block of a train", "path/report proposed on a hint", "path/views abandoned at once",
		"checked/"+votesOnProofs)
	add("lie/", "launderer", "made-up branch", "a true slice after a forged one", "a slice that its header does not have")
	for _, lie := range falsehoods {
		add("lie/", lie.name)
	}
	add("checked/", sameAsTwin, scheduledOnce, sendersOrder, orderOfSending, onlyFinal, dropsAbortNothing, onlyAHint)
	add("checked/", noConflictingVotes, durableBeforeSent, oneLog, logRules, sameWord, savedWhenFinal, trueAnswers,
		malformedSkipped, noNeedlessStop, sameTrace)
	for c := range (check.Report{}).Checked {
		add("checked/", check.Check(c).String())
	}
	return all
}

// TestSweep runs at least 96 seeds, and goes on until the rarest faults, which one seed in 40 has, have happened too.
func TestSweep(t *testing.T) {
	seeds, unseen := uint64(96), expected()
	if testing.Short() {
		seeds, unseen = 4, nil
	}
	for first := uint64(1); first == 1 || (len(unseen) > 0 && first < 5*seeds); first += seeds {
		summary := Sweep(t.Context(), first, seeds, time.Hour, func(r *Result) { t.Error(r) })
		require.EqualValues(t, seeds, summary.Seeds)
		unseen = slices.DeleteFunc(unseen, func(what string) bool { return summary.Seen[what] > 0 })
	}
	require.Empty(t, unseen)
}

// TestIntrigues goes on until each has happened, since any change to a core changes what a seed meets.
func TestIntrigues(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	const seeds = 6
	unseen := []string{"lie/thief", "checked/" + accountReturns, "path/overdue call keeps its turn"}
	for first := uint64(firstIntrigue); len(unseen) > 0 && first < firstIntrigue+12*seeds; first += seeds {
		summary := Sweep(t.Context(), first, seeds, time.Hour, func(r *Result) { t.Error(r) })
		unseen = slices.DeleteFunc(unseen, func(what string) bool { return summary.Seen[what] > 0 })
	}
	require.Empty(t, unseen)
}

func TestASweepReportsASeedThatTakesTooLong(t *testing.T) {
	var report string
	summary := Sweep(t.Context(), 5, 1, 0, func(r *Result) { report = r.String() })
	require.Equal(t, 1, summary.Failed)
	require.Contains(t, report, "seed 5: given up\n  broke run_ends")
}

func TestNoDelayOutlastsTheStorm(t *testing.T) {
	r := newRun(1, nil)
	r.addNodes()
	all := func(_, _ *sim.Node, _ wire.Message) bool { return true }
	end := r.weather.add(&link{name: "delay", hits: all, delay: time.Hour})
	r.Run(r.calmAt - ms)
	require.Zero(t, r.witness.head)
	end()
	require.True(t, r.await(r.unreadyNode), r.result)
}

func TestWorkResumesAfterStorageLackedItsQuorumAndAllRestarted(t *testing.T) {
	r := newRun(1, nil)
	r.calmAt = 2 * time.Duration(r.Network.Params.BatchLife) * wire.IdleInterval // for batches to expire meanwhile
	r.castLiars()
	r.addNodes()
	r.scheduleTraffic()
	r.Run(time.Second)
	for _, m := range r.honest(wire.RoleStorage)[:r.Network.Storage().Absent+1] {
		m.Crash()
	}
	before := r.witness.head
	r.Run(r.calmAt - r.Elapsed())
	require.Greater(t, r.witness.head, before+r.Network.Params.BatchLife)
	for _, m := range r.machines {
		r.reboot(m)
	}
	require.True(t, r.recovers(), r.result)
	r.inspect()
	require.Empty(t, r.result.Violations)
}

func TestLoggingDoesNotChangeARun(t *testing.T) {
	var log strings.Builder
	quiet, logged := Run(1, nil), Run(1, &log)
	require.Equal(t, quiet, logged)
	require.Contains(t, log.String(), "calm")
}

func TestFailureNamesItsReplay(t *testing.T) {
	r := Result{Seed: 7, Violations: []Violation{{oneLog, "two blocks"}}}
	require.Contains(t, r.String(), "broke one_log: two blocks\n  replay: go run ./cmd/harborline-sim run 7\n")
}
