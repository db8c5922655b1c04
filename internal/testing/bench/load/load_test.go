package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/result"
	"harborline.example/harborline/internal/testing/bench/workload"
	"harborline.example/harborline/internal/testing/sim"
)

func TestPartsCoverEachNumberOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		total, of := rapid.IntRange(0, 50).Draw(t, "total"), rapid.IntRange(1, 9).Draw(t, "parts")
		sent := make([]int, total)
		for index := range of {
			part := Part{Index: index, Of: of}
			for row := range part.rows(total) {
				sent[part.number(row)]++
			}
		}
		for _, times := range sent {
			require.Equal(t, 1, times)
		}
	})
}

func TestRootsFormStretchesWithoutGaps(t *testing.T) {
	at := func(slots ...wire.Slot) (roots []wire.SlotRoot) {
		for _, slot := range slots {
			roots = append(roots, wire.SlotRoot{Slot: slot})
		}
		return roots
	}
	var r replica
	require.False(t, r.add(&client.Roots{Head: 5, Roots: at(2)}))
	require.False(t, r.add(&client.Roots{Head: 9, Roots: at(7)}))
	require.True(t, r.add(&client.Roots{Head: 3}), "a replica that went back is asked from the start")
	require.False(t, r.add(&client.Roots{Head: 3, Roots: at(2)}))
	require.False(t, r.add(&client.Roots{Since: 20, Head: 30, Roots: at(20)}))
	require.Equal(t, []record.Roots{{Head: 9, Roots: at(2, 7)}, {Head: 3, Roots: at(2)}, {Head: 30, Roots: at(20)}},
		r.stretches)
}

func TestAnOutcomeThatTheLogProvesCountsAsAnAnswer(t *testing.T) {
	network := sim.NewNetwork(sim.SmallShape)
	for want, outcome := range map[string]*client.Outcome{
		"committed":       {Legs: []client.LegOutcome{{}, {FromLog: true}}},
		"aborted:timeout": {Reason: client.Reason{Cause: client.TimedOut}},
	} {
		rec := &record.Record{Network: network, Submissions: []record.Submission{{Chains: record.Chains{1, 2}}}}
		s := &rec.Submissions[0]
		conclude(rec, rec.Begin(s, record.First, 0), time.Second, outcome, nil)
		require.Nil(t, rec.Resolved(s), "the chains' own word is still to be asked")

		tally := result.NewTally(&workload.Workload{Phases: []workload.Phase{{Seconds: 2, Rate: 1}}}, network)
		tally.Add(rec, nil)
		require.Equal(t, map[string]int{want: 1}, tally.Outcomes)
	}
}
