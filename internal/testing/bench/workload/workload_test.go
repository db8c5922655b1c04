package workload

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const onePhase = "\n[[phase]]\nseconds = 10\nrate = 5\n"

func TestShippedFilesLoadAndDefaultsArePeak(t *testing.T) {
	files, err := filepath.Glob("../../../../workloads/*.toml")
	require.NoError(t, err)
	for _, file := range files {
		w, err := Load(file)
		require.NoError(t, err)
		require.Equal(t, filepath.Base(file), w.Name+".toml")
	}
	peak, err := Load("../../../../workloads/peak.toml")
	require.NoError(t, err)
	peak.Name, peak.Phases = "", nil
	require.Equal(t, Defaults(), peak)
}

func TestErrorsNameFileKeyAndFix(t *testing.T) {
	const named = "name = 'x'\n"
	for text, want := range map[string]string{
		onePhase:                         `w.toml: name is "": give`,
		named:                            "at least one [[phase]]",
		named + "usrs = 3" + onePhase:    `w.toml:2: unknown key "usrs"`,
		named + onePhase + "rte = 1":     `unknown key "phase.rte"`,
		named + "users = 'a'" + onePhase: "w.toml:2:",
		named + "[traffic]\nhot_share = 2" + onePhase:     "w.toml: traffic.hot_share is 2: give",
		named + "[traffic]\nlegs = [0.5, 0.5]" + onePhase: "three shares",
		named + "storage_quorum = 6" + onePhase:           "storage_quorum: a quorum of 12 nodes must be from 7 to 12",

		named + onePhase + "[[fault]]\nat = 1\ndo = 'kill'\nnodes = ['storage:12']": `fault 1: nodes is "storage:12"`,
		named + onePhase + "[[fault]]\nat = 1\ndo = 'burn'\nnodes = ['storage']":    "one of [kill pause",
		named + onePhase + "[[fault]]\nat = 10\ndo = 'kill'\nnodes = ['storage']":   "within the 10 seconds",
	} {
		_, err := Parse("w.toml", []byte(text))
		require.ErrorContains(t, err, want)
	}
}

func TestChainsTakeTurns(t *testing.T) {
	var names []string
	for _, chain := range (Chains{Exchange: 2, Cards: 1, Payments: 2, Points: 1}).Ranked() {
		names = append(names, chain.Name)
	}
	require.Equal(t, []string{"exchange-0", "payments-0", "cards-0", "points-0", "exchange-1", "payments-1"}, names)
	require.Len(t, Defaults().Select("executor:payments-1"), 3, "payments-10 is another group")
	require.Equal(t, []string{"storage:1"}, Defaults().Select("storage:1"))
}

func TestScheduleFollowsRatesAndRamps(t *testing.T) {
	w := Workload{Phases: []Phase{
		{Seconds: 2, Rate: 100, Ramp: true}, {Seconds: 1}, {Seconds: 1, Rate: 50}, {Seconds: 2, Ramp: true},
	}}
	s := w.Schedule()
	require.Equal(t, 200, s.Count())
	for n, want := range map[float64]time.Duration{
		0: 0, 25: time.Second, 100: 3 * time.Second, 125: 3500 * time.Millisecond, 187.5: 5 * time.Second,
	} {
		require.InDelta(t, want, s.Due(n), 1000, n)
	}
}

func TestSkewsMayStandInEitherTable(t *testing.T) {
	w, err := Parse("w.toml", []byte("name = 'x'\nuser_skew = 0\n[traffic]\nkey_skew = 1.4"+onePhase))
	require.NoError(t, err)
	require.Equal(t, []float64{0, 1.4}, []float64{w.UserSkew, w.KeySkew})
}

func TestAZoneHasEveryThirdNodeOfEachRole(t *testing.T) {
	w := Defaults()
	require.Empty(t, w.Select("zone:0"))
	w.Zones, w.Sequencers, w.Chains = 3, 9, Chains{Payments: 1}
	require.Equal(t, []string{
		"sequencer:2", "sequencer:5", "sequencer:8", "storage:2", "storage:5", "storage:8", "storage:11", "gateway:2", "executor:payments-0:2",
	}, w.Select("zone:2"))
	require.Empty(t, w.Select("zone:3"))
}
