package result

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/workload"
	"harborline.example/harborline/internal/testing/sim"
)

const (
	ms      = time.Millisecond
	refused = record.Never
	busy    = 33 * ms // a wait that ends in this abort
)

// play makes 40 seconds of 100 bundles a second. Every other one is on chain 1. They come in sheets of 3 s, which two
// generators share if there is no outage.
func play(outages []record.Outage, wait func(s *record.Submission) time.Duration) *Result {
	w := &workload.Workload{
		Name: "test", Phases: []workload.Phase{{Seconds: 10, Rate: 100}, {Seconds: 30, Rate: 100, P99Under: 500}},
	}
	last := &record.Record{
		Network: sim.NewNetwork(sim.Shape{Sequencers: 7, Storage: 12, Gateways: 1, Chains: 3, Executors: 3}), Outages: outages,
	}
	var sheets []*record.Record
	for rows := range slices.Chunk(make([]record.Submission, 4000), 300) {
		sheets = append(sheets, &record.Record{Network: last.Network, Submissions: rows})
	}
	for i := range 4000 {
		rec := sheets[i/300]
		s := &rec.Submissions[i%300]
		*s = record.Submission{Due: time.Duration(i) * 10 * ms, Size: 1000, Chains: record.Chains{uint16(1 + i%2), 3},
			Hot: i%2 == 0}
		a := rec.Begin(s, record.First, s.Due+ms)
		if took := wait(s); took == refused {
			a.Fate, a.Error, a.Ended = record.Refused, rec.Code("overloaded"), s.Due+2*ms
		} else {
			a.Fate, a.Saved, a.Ended = record.Final, s.Due+10*ms, s.Due+took
			a.Place.Slot = wire.Slot(1 + i/10)
			a.Outcomes = rec.Outcomes.Add(record.Outcome{Slot: a.Place.Slot + 3, Place: a.Place})
			if took == busy {
				rec.Verdict(a).Cause = wire.Busy
			}
			a.Milestones = [6]uint32{1000, 2000, 5000, 8000, 0, 15000}
			last.NewSlots.Add(a.Saved)
		}
	}
	first, second := NewTally(w, last.Network), NewTally(w, last.Network)
	for i, sheet := range sheets {
		if outages == nil && i%2 == 1 {
			second.Add(sheet, nil)
		} else {
			first.Add(sheet, outages)
		}
	}
	first.Merge(second)
	r := first.Summarize(last, nil)
	r.AddChecks(&check.Report{})
	return r
}

func down(role wire.Role, chain wire.ChainID, count uint8, from, until time.Duration) (outages []record.Outage) {
	for i := range count {
		outages = append(outages,
			record.Outage{Node: wire.NodeID{Role: role, Chain: chain, Index: i}, From: from, Until: until})
	}
	return outages
}

func TestAnEvenRun(t *testing.T) {
	r := play(nil, func(*record.Submission) time.Duration { return 20 * ms })
	require.Equal(t, Times{P50: 20, P99: 20, P999: 20, Max: 20, Count: 4000}, r.BundleFinal)
	require.Equal(t, 2000, r.HotBundleFinal.Count)
	require.Equal(t, []float64{100, 100, 0.1, 1},
		[]float64{r.OfferedTPS, r.FinalTPS, r.SavedMBs, r.ValidBundlesCommitted})
	require.Equal(t, []Millis{20, 10, 0}, []Millis{r.WorstWindow, r.LongestSlotGap, r.Recovery})
	require.EqualValues(t, 3, r.MostSlotsToResolve)
	require.Equal(t, []int{1000, 3000}, []int{r.Phases[0].Saved.Count, r.Phases[1].Saved.Count})
	var stages []Millis
	for _, stage := range r.BundleStages {
		stages = append(stages, stage.P50)
	}
	require.Equal(t, []Millis{1, 1, 1, 3, 3, 0, 7, 4}, stages, "they add up to the wait")

	r.AddCost(40*time.Second, Usage{CPU: 80 * time.Second}, map[string]Usage{"storage": {}},
		map[string]int64{"storage": 12e6})
	require.Equal(t, Footprint{CPUCores: 2, CPUMicros: 20_000, StoredBytesPerByte: 3}, r.Footprint)
	var table strings.Builder
	require.NoError(t, r.WriteTable(&table))
	require.Contains(t, table.String(), "PASSED")
}

func TestAPhasesBoundCountsExposedSubmissionsButNoOtherPhase(t *testing.T) {
	slowFor := func(from time.Duration) *Result {
		outage := down(wire.RoleSequencer, 0, 3, from, from+time.Second)
		return play(outage, func(s *record.Submission) time.Duration {
			if s.Due >= from && s.Due < from+time.Second {
				return 600 * ms
			}
			return 20 * ms
		})
	}
	require.Empty(t, slowFor(5*time.Second).Failures)
	r := slowFor(15 * time.Second)
	require.EqualValues(t, 20, r.BundleFinal.P99)
	require.Len(t, r.Failures, 1)
	require.Contains(t, r.Failures[0], "phase 2: the p99 of valid bundles is 600")
}

func TestWhatIsServedAndRefusedIsTimedApart(t *testing.T) {
	r := play(nil, func(s *record.Submission) time.Duration {
		if s.Hot {
			return refused
		}
		return 20 * ms
	})
	require.Equal(t, forever, r.BundleFinal.P99)
	require.Equal(t, Times{P50: 20, P99: 20, P999: 20, Max: 20, Count: 500}, r.Phases[0].Served)
	require.Equal(t, Times{P50: 2, P99: 2, P999: 2, Max: 2, Count: 500}, r.Phases[0].Refused)
}

func TestEachChainAndAbortIsTimedApart(t *testing.T) {
	r := play(nil, func(s *record.Submission) time.Duration {
		if s.Hot {
			s.Chains[1] = 0
			return 70 * ms
		} else if s.Due < 100*ms {
			return busy
		}
		return 20 * ms
	})
	bundles := Times{P50: 20, P99: 20, P999: forever, Max: forever, Count: 2000}
	require.Equal(t, []Chain{{TxFinal: Times{70, 70, 70, 70, 2000}}, {BundleFinal: bundles}, {BundleFinal: bundles}},
		slices.SortedFunc(maps.Values(r.Chains), func(a, b Chain) int { return b.TxFinal.Count - a.TxFinal.Count }))
	require.Equal(t, map[string]Times{"aborted:busy": {33, 33, 33, 33, 5}}, r.Aborted)
}

func TestTheTimelineShowsWhatGrows(t *testing.T) {
	r := play(nil, func(s *record.Submission) time.Duration { return 20*ms + s.Due/(20*time.Second)*980*ms })
	r.AddSamples(40*time.Second, []Sample{
		{At: 0, RSSBytes: map[string]int64{"storage": 2e6}},
		{At: time.Second, RSSBytes: map[string]int64{"storage": 1e6}},
		{At: time.Second, StateKeys: 7}, {At: time.Minute, RSSBytes: map[string]int64{"storage": 5e6}},
	})
	require.Len(t, r.Timeline, 20)
	early, turning, late := r.Timeline[5], r.Timeline[10], r.Timeline[19]
	require.Equal(t, []float64{100, 51, 100}, []float64{early.FinalTPS, turning.FinalTPS, late.FinalTPS})
	require.Equal(t, []float64{2, 100}, []float64{early.Backlog, late.Backlog})
	require.Equal(t, []Millis{20, 1000}, []Millis{early.BundleFinal.P99, late.BundleFinal.P99})
	require.Equal(t, Memory{RSSMB: map[string]float64{"storage": 2}, StateKeys: 7}, r.Timeline[0].Memory)
	require.Equal(t, map[string]float64{"storage": 5}, late.RSSMB)
}

func TestWhatIsRefusedIsInfinitelySlow(t *testing.T) {
	r := play(down(wire.RoleStorage, 0, 3, 0, record.Never), func(s *record.Submission) time.Duration {
		if s.Due >= 20*time.Second && s.Due < 20*time.Second+100*ms {
			return refused
		}
		return 20 * ms
	})
	require.Equal(t, map[string]int{"committed": 3990, "refused:overloaded": 10}, r.Outcomes,
		"9 storage nodes expose nothing")
	require.Equal(t, 0.9975, r.ValidBundlesCommitted)
	data, err := json.Marshal(r)
	require.NoError(t, err)
	require.Contains(t, string(data), `"bundle_final_ms":{"p50":20.00,"p99":20.00,"p999":null,"max":null`)
	require.Contains(t, string(data), `"worst_window_ms":null`)
}

func TestExposureFollowsTheChainAndItsRecovery(t *testing.T) {
	outages := down(wire.RoleExecutor, 1, 2, 10*time.Second, 15*time.Second)
	refuseHotUntil := func(end time.Duration) func(*record.Submission) time.Duration {
		return func(s *record.Submission) time.Duration {
			if s.Hot && s.Due >= 10*time.Second && s.Due < end {
				return refused
			}
			return 15 * ms
		}
	}
	r := play(outages, refuseHotUntil(17*time.Second))
	require.EqualValues(t, 2055, r.Recovery)
	require.Equal(t, map[string]int{
		"committed": 3647, "exposed:committed": 3, "exposed:refused:overloaded": 350,
	}, r.Outcomes)
	require.Equal(t, 1.0, r.ValidBundlesCommitted)
	require.EqualValues(t, 15, r.WorstWindow)

	r = play(outages, refuseHotUntil(27*time.Second))
	require.EqualValues(t, 12055, r.Recovery)
	require.Equal(t, 100, r.Outcomes["refused:overloaded"], "exposure lasts 10 s at most")

	require.Equal(t, forever, play(outages, refuseHotUntil(time.Hour)).Recovery)
}

func TestRecoveryLastsUntilAnswersArrive(t *testing.T) {
	r := play(down(wire.RoleStorage, 0, 4, 10*time.Second, 15*time.Second), func(s *record.Submission) time.Duration {
		if s.Due >= 10*time.Second {
			return max(15800*ms-s.Due, 10*ms)
		}
		return 10 * ms
	})
	require.EqualValues(t, 800, r.Recovery)
}

func TestALayerExposesAllThatIsInFlight(t *testing.T) {
	outages := append(down(wire.RoleSequencer, 0, 2, 5*time.Second, 20*time.Second),
		down(wire.RoleSequencer, 0, 3, 10*time.Second, 11*time.Second)...)
	r := play(outages, func(*record.Submission) time.Duration { return 25 * ms })
	require.Equal(t, 109, r.Outcomes["exposed:committed"])
}

func TestOpenLegsCountOnlyOnHealthyChains(t *testing.T) {
	x := exposure{blackouts: []record.Blackout{{Chain: 1, From: 10, Until: 20}}, grace: 5}
	require.EqualValues(t, 40, x.mostOpenLegs([]record.OpenLegs{
		{At: 5, Chain: 1, Now: 3, Most: 30}, {At: 22, Chain: 1, Now: 900, Most: 900},
		{At: 30, Chain: 1, Now: 4, Most: 900}, {At: 22, Chain: 2, Now: 1, Most: 40},
	}))
}

func TestOnlySheetsNearABlackoutAreHeld(t *testing.T) {
	network := sim.NewNetwork(sim.Shape{Sequencers: 7, Storage: 12, Gateways: 1, Chains: 1, Executors: 3})
	tally := NewTally(&workload.Workload{Phases: []workload.Phase{{Seconds: 600, Rate: 1}}}, network)
	for due := time.Duration(0); due < 10*time.Minute; due += 10 * time.Second {
		tally.Add(&record.Record{Network: network, Submissions: []record.Submission{{Due: due, Chains: record.Chains{1}}}},
			append(down(wire.RoleStorage, 0, 3, 0, record.Never), down(wire.RoleSequencer, 0, 3, 0, 5*time.Second)...))
	}
	require.Len(t, tally.held, 7)
}

func TestAHistogramRoundsUpByLittle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var halves [2]histogram
		var waits []Millis
		for i, wait := range rapid.SliceOfN(rapid.Float32Range(0, 1e5), 1, 300).Draw(t, "waits") {
			halves[i%2].add(Millis(wait))
			waits = append(waits, Millis(wait))
		}
		halves[0].merge(&halves[1])
		got, want := halves[0].times(), summarize(waits)
		require.Equal(t, want.Count, got.Count)
		for _, pair := range [][2]Millis{{got.P50, want.P50}, {got.P99, want.P99}, {got.Max, want.Max}} {
			require.GreaterOrEqual(t, pair[0]+bucketOffset, pair[1]+bucketOffset)
			require.LessOrEqual(t, pair[0]-pair[1], (pair[1]+bucketOffset)/512)
		}
	})
}

func TestEachSecondHasItsTimesAndWhatWasNotServed(t *testing.T) {
	r := play(nil, func(s *record.Submission) time.Duration {
		switch {
		case s.Due >= 2900*ms && s.Due < 3050*ms: // in the sheets of both generators
			return refused
		case s.Due == 3500*ms:
			return busy
		case s.Due >= 39*time.Second:
			return 50 * ms
		}
		return 20 * ms
	})
	require.Len(t, r.Seconds, 40)
	require.Equal(t, Second{BundleFinal: Times{20, 20, 20, 20, 100}}, r.Seconds[1])
	require.Equal(t, map[string]int{"refused:overloaded": 10}, r.Seconds[2].Unserved)
	require.Equal(t, map[string]int{"refused:overloaded": 5, "aborted:busy": 1}, r.Seconds[3].Unserved)
	require.EqualValues(t, 50, r.Seconds[39].BundleFinal.P99)
	var table strings.Builder
	require.NoError(t, r.WriteTable(&table))
	require.Regexp(t, `due in second 3 +aborted:busy 1  refused:overloaded 5`, table.String())
}

func TestPacksLagByTheAgeOfWhatTheyLack(t *testing.T) {
	// There are ten slots a second, each with 10 KB. One generator sends all.
	played := func(samples ...PackSample) *Packs {
		r := play([]record.Outage{}, func(*record.Submission) time.Duration { return 20 * ms })
		r.AddPacks(40*time.Second, samples)
		return r.Packs
	}
	p := played(PackSample{15 * time.Second, 100}, PackSample{16 * time.Second, 0}, PackSample{35 * time.Second, 200},
		PackSample{36 * time.Second, 200}, PackSample{41 * time.Second, 400})
	require.Equal(t, []float64{13.99, 4.99, 5.99, 23.99, 14.99}, []float64{p.Lags[13], p.Lags[14], p.Lags[15], p.Lags[33], p.Lags[34]})
	require.Equal(t, []float64{19.99, 23.99, 0.5, 0.05}, []float64{p.LagAtEnd, p.MostLag, p.Share, p.MBs})

	p = played(PackSample{time.Second, 0})
	require.Equal(t, []float64{39.99, 0, 0}, []float64{p.LagAtEnd, p.Share, p.MBs})
	require.Zero(t, played(PackSample{40 * time.Second, 400}).LagAtEnd)
	require.Nil(t, played(), "no storage node has answered")
}
