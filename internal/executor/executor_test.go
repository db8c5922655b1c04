package executor_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestPushesAreOnlyHints(t *testing.T) {
	t.Parallel()
	for _, push := range []bool{true, false} {
		w := newWorld(t, 1, 2)
		w.push = push
		all := w.load(400*time.Millisecond, 4)
		var large []*wire.Submission // checked in pieces, and ahead of time
		for range 300 {
			large = append(large, w.pay(1))
		}
		w.submit(0, large...)
		for _, s := range append(all, large...) {
			require.Contains(t, []wire.Cause{wire.Committed, wire.Failed}, w.outcome(0, s).Reason.Cause)
		}
		w.requireSameRoots(1)
		n := w.executor(1, 0)
		require.Equal(t, push, w.metric(n, "sections_fetched_total") == 0)
		require.Equal(t, push, w.metric(n, "sections_pushed_total") > 0)
		require.Zero(t, w.metric(n, "hint_bytes"))
		require.Zero(t, w.metric(n, "report_resends_total"))
	}
}

func TestAGatewayGetsOnlyItsOwnOutcomesAndThoseThatItAsksFor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	first, second, other := w.pay(1), w.pay(1), w.pay(1)
	w.submit(0, first, second)
	w.submit(1, other)
	require.Equal(t, w.outcome(0, first).attestation, w.outcome(1, other).attestation)
	w.gateway(1).Send(&wire.AskOutcomes{IDs: []wire.Wanted{{ID: second.Header.ID()}}}, w.Network.Executors(1).Nodes...)
	require.Equal(t, w.outcome(0, second).Outcome, w.outcome(1, second).Outcome)
	require.NotContains(t, w.outcomes, outcomeKey{0, 1, other.Header.ID()})
	require.NotContains(t, w.outcomes, outcomeKey{1, 1, first.Header.ID()})
}

func TestQuestionsThatQueueOpenEachPageOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	var all []*wire.Submission
	for range 50 {
		all = append(all, w.pay(1))
	}
	w.submit(0, all...)
	w.outcome(0, all[0])
	w.heard, w.WorkTime = nil, 100*time.Millisecond
	for _, s := range all {
		w.gateway(1).Send(&wire.AskOutcomes{IDs: []wire.Wanted{{ID: s.Header.ID()}}}, w.Network.Executors(1).Nodes...)
	}
	for _, s := range all {
		w.outcome(1, s)
	}
	require.Less(t, len(w.heard), 15, "a few rounds at each replica")
}

func TestSameSeedSameRunOnLossyLinks(t *testing.T) {
	t.Parallel()
	run := func() uint64 {
		w := newWorld(t, 2, 2)
		healthy := w.Conditions
		w.Conditions = sim.Conditions{
			Delay: time.Millisecond, Jitter: 5 * time.Millisecond, Loss: .1, Duplicate: .1, Reorder: .1,
		}
		w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message { // chance alone does not always lose a report
			if _, isShare := m.(*wire.ReportShare); isShare && w.metric(w.executor(1, 0), "report_resends_total") == 0 {
				return nil
			}
			return m
		}
		all := w.load(time.Second, 4)
		w.Run(time.Second)
		w.Conditions = healthy
		w.requireSameRoots(1)
		w.requireSameRoots(2)
		for _, s := range all {
			for _, chain := range s.Header.Chains() {
				w.gateway(1).Send(&wire.AskOutcomes{IDs: []wire.Wanted{{ID: s.Header.ID()}}},
					w.Network.Executors(chain).Nodes...)
			}
			require.NotEqual(t, wire.TimedOut, w.outcome(1, s).Reason.Cause)
		}
		require.Positive(t, w.metric(w.executor(1, 0), "report_resends_total"))
		return w.Trace()
	}
	require.Equal(t, run(), run())
}

func TestBadEntriesAndPanicsHarmNoOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	good, forged, altered, panics := w.pay(1), w.pay(1), w.pay(1), w.sign("panic", payment{}, 1)
	forged.Legs[0].Signature[3]++
	altered.Legs[0].Memo = []byte("not what was signed")
	w.submit(0, forged, panics, altered, good)
	require.Equal(t, wire.Committed, w.outcome(0, good).Reason.Cause)
	require.Equal(t, "panic", w.outcome(0, panics).Reason.Name)
	require.EqualValues(t, 2, w.outcome(0, good).attestation.Count)
	w.requireSameRoots(1)
	require.EqualValues(t, 2, w.metric(w.executor(1, 0), "malformed_entries_total"))
}

func TestMiscodedSectionIsEmptyEvenIfPushed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	hidden := w.pay(1)
	section := hidden.AppendEntry(nil, 0)
	w.orderMiscoded(section)
	next := w.pay(1)
	w.submit(0, next)
	w.outcome(0, next)
	w.requireSameRoots(1)
	require.Nil(t, w.outcomes[outcomeKey{0, 1, hidden.Header.ID()}])
	require.EqualValues(t, 1, w.metric(w.executor(1, 0), "sections_invalid_total"))
}

func TestMissingSectionIsWaitedFor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == wire.RoleStorage {
			return nil
		}
		return m
	}
	first, second := w.pay(1), w.pay(1)
	w.push = false
	w.submit(0, first)
	w.push = true
	w.Run(50 * time.Millisecond)
	w.submit(0, second)
	w.Run(2 * time.Second)
	require.Empty(t, w.outcomes)
	w.Filter = nil
	require.Less(t, w.outcome(0, first).attestation.Slot, w.outcome(0, second).attestation.Slot)
}

func TestBundleWithDeadChainAbortsOnTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 2)
	for index := range uint8(3) {
		w.executor(2, index).Kill()
	}
	bundle, other := w.sign("pay", payment{0, 1, 5}, 1, 2), w.sign("pay", payment{2, 3, 5}, 1)
	w.submit(0, bundle, other)
	require.Equal(t, wire.Committed, w.outcome(0, other).Reason.Cause)

	standing := ask[*wire.Unresolved](w, w.executor(1, 0),
		&wire.AskOutcomes{IDs: []wire.Wanted{{ID: bundle.Header.ID()}}})
	require.Equal(t, wire.IDOpen, standing.IDs[0].State)
	key, deadline := outcomeKey{1, 1, bundle.Header.ID()}, standing.IDs[0].Place.Slot+w.Network.Params.Deadline
	require.True(t, w.RunUntil(3*time.Second, func() bool { return w.outcomes[key] != nil }), "the asker hears of it")
	require.Equal(t, wire.TimedOut, w.outcomes[key].Reason.Cause)
	require.Equal(t, deadline, w.outcomes[key].attestation.Slot)
	require.LessOrEqual(t, w.log.head(), deadline+1)

	for index := range uint8(3) {
		require.NoError(t, w.executor(2, index).Start())
	}
	require.Equal(t, wire.TimedOut, w.outcome(0, bundle).Reason.Cause)
}

func TestCopyGetsTheFirstOutcome(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 2)
	early, late := w.pay(1, 2), w.pay(1, 2)
	w.submit(0, early, late)
	w.submit(1, early)
	require.Equal(t, w.outcome(0, early).Outcome, w.outcome(1, early).Outcome)
	w.Run(7 * time.Second) // by now only the disk has it
	require.Positive(t, w.metric(w.executor(1, 0), "saved_slot"))
	w.submit(1, late)
	require.Equal(t, w.outcome(0, late).Outcome, w.outcome(1, late).Outcome)
}

func TestReportsSurviveADeadSequencerAndAnOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 2)
	w.Node(w.Network.Sequencers().Nodes[3]).Kill()
	w.Node(w.Network.Sequencers().Nodes[0]).Kill()
	first := w.sign("pay", payment{0, 1, 5}, 1, 2)
	w.submit(0, first)
	require.Equal(t, wire.Committed, w.outcome(0, first).Reason.Cause)

	second, head := w.sign("pay", payment{0, 1, 5}, 1, 2), w.log.head()
	for index := range uint8(3) {
		w.executor(1, index).Crash()
	}
	w.submit(0, second)
	w.RunUntil(time.Second, func() bool { return w.log.head() > head+3 })
	w.log.halted = true
	w.Run(10 * time.Second)
	for index := range uint8(3) {
		require.NoError(t, w.executor(1, index).Start())
	}
	w.Run(5 * time.Second)
	w.log.halted = false
	require.Equal(t, wire.Committed, w.outcome(0, second).Reason.Cause)
	require.Zero(t, w.metric(w.executor(1, 0), "rollbacks_total"))
}

func TestReads(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 2)
	n := w.executor(1, 1)
	read := func(slot wire.Slot, provisional bool) wire.Answer {
		question := wire.Question{Query: "balance", Args: []byte(`{"To":1}`)}
		m := &wire.AskReads{Reads: []wire.Read{{Slot: slot, Provisional: provisional, Question: question}}}
		return ask[*wire.Answers](w, n, m).Answers[0]
	}
	tx := w.sign("pay", payment{0, 1, 5}, 1)
	w.submit(0, tx)
	final := w.outcome(0, tx).attestation
	w.log.censored = 2
	w.submit(0, w.sign("pay", payment{0, 1, 20}, 1, 2))
	w.Run(100 * time.Millisecond)

	require.Equal(t, "1000", string(read(final.Slot-1, false).Reading.Result))
	exact := read(final.Slot, false)
	require.Equal(t, "1005", string(exact.Reading.Result))
	require.Equal(t, final.Root, exact.Reading.Root)
	require.True(t, w.signed(n.ID, &exact.Reading, exact.Signature))
	future := w.log.head() + 5
	require.Equal(t, "1005", string(read(future, false).Reading.Result), "a held write is not final")
	require.GreaterOrEqual(t, w.log.head(), future)
	provisional := read(future, true).Reading
	require.Equal(t, "1025", string(provisional.Result))
	require.True(t, provisional.Provisional)
	require.Equal(t, read(provisional.Slot, false).Reading.Root, provisional.Root)
	var many wire.AskReads // several rounds, in which neighbours differ only in their label
	for i := range uint64(500) {
		question := wire.Question{Query: "balance", Args: []byte(`{"To":1}`)}
		r := wire.Read{Request: i, Slot: provisional.Slot, Provisional: i%2 == 1, Question: question}
		many.Reads = append(many.Reads, r)
	}
	ask[*wire.Answers](w, n, &many)
	w.Run(50 * time.Millisecond)
	answered := map[uint64]bool{}
	for _, h := range w.heard {
		if m, ok := h.m.(*wire.Answers); ok {
			for _, a := range m.Answers {
				require.Equal(t, []string{"1005", "1025"}[a.Request%2], string(a.Reading.Result))
				answered[a.Request] = true
			}
		}
	}
	require.Len(t, answered, len(many.Reads))
	require.Equal(t, wire.ReadBusy, read(future+1e6, false).Status)

	w.Run(20 * time.Second)
	n.Kill()
	require.NoError(t, n.Start())
	w.Run(time.Second)
	require.Equal(t, wire.ReadTooOld, read(final.Slot, false).Status)
}

func TestASlotThatIsBeingReadOutlastsTheRecentRoots(t *testing.T) {
	t.Parallel()
	const roots, rootsPerRead = 8800, 200
	w := newWorld(t, 9, 1)
	n := w.executor(1, 1)
	tx := w.pay(1)
	w.submit(0, tx)
	audited := w.outcome(0, tx).attestation
	read := func(slot wire.Slot) wire.Answer {
		question := wire.Question{Query: "balance", Args: []byte(`{"To":1}`)}
		return ask[*wire.Answers](w, n, &wire.AskReads{Reads: []wire.Read{{Slot: slot, Question: question}}}).Answers[0]
	}
	change := func(times int) {
		for i := range uint32(times) {
			head := w.log.head()
			w.submit(0, w.sign("pay", payment{i % 2, 1 - i%2, 1}, 1))
			require.True(t, w.RunUntil(time.Second, func() bool { return w.log.head() > head }))
		}
	}
	first := read(audited.Slot)
	require.Equal(t, audited.Root, first.Reading.Root)
	for range roots / rootsPerRead {
		change(rootsPerRead)
		require.Equal(t, first.Reading, read(audited.Slot).Reading, "in slot %d", w.log.head())
	}
	require.Equal(t, wire.ReadTooOld, read(audited.Slot+100).Status)
	change(3 * rootsPerRead)
	require.Equal(t, wire.ReadTooOld, read(audited.Slot).Status)
}

func TestOutcomesAndAbsencesAreToldLongAfterTheExpiry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1)
	n := w.executor(1, 0)
	standing := func(s *wire.Submission) wire.Standing {
		wanted := []wire.Wanted{{ID: s.Header.ID(), Expiry: s.Header.Expiry}}
		return ask[*wire.Unresolved](w, n, &wire.AskOutcomes{IDs: wanted}).IDs[0]
	}
	ordered, lost := w.pay(1), w.pay(1)
	w.submit(0, ordered)
	require.Equal(t, wire.IDUnseen, standing(lost).State)
	w.Run(17 * time.Second)
	w.submit(0, lost) // too late to run
	w.Run(time.Second)
	expired, absence := standing(lost), wire.AbsenceOf(w.Network, 1, lost.Header.ID(), lost.Header.Expiry)
	require.Equal(t, wire.IDExpired, expired.State)
	require.True(t, w.signed(n.ID, &absence, expired.Signature))
	for range 17 { // so that the ids are long forgotten
		w.submit(0, w.pay(1))
		w.Run(15 * time.Second)
	}
	for range 2 {
		wanted := []wire.Wanted{{ID: ordered.Header.ID(), Expiry: ordered.Header.Expiry}}
		require.Equal(t, w.outcome(0, ordered).attestation,
			ask[*wire.Results](w, n, &wire.AskOutcomes{IDs: wanted}).Attestation)
		require.Equal(t, wire.IDExpired, standing(lost).State)
		require.Zero(t, w.roots(n).Since)
		n.Crash()
		require.NoError(t, n.Start())
		w.requireSameRoots(1)
	}
}

func TestFloodOfPushesIsBoundedForEachGateway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11, 1)
	n := w.executor(1, 0)
	n.WorkTime = time.Hour // so that none is looked at
	junk := bytes.Repeat([]byte{0xff}, wire.MaxBatchBytes)
	for range 12 {
		w.gateway(1).Send(&wire.Push{Section: junk}, n.ID)
	}
	w.Run(10 * time.Millisecond)
	require.LessOrEqual(t, w.metric(n, "hint_bytes"), float64(32<<20))
	require.Positive(t, w.metric(n, "pushes_dropped_total"))
	n.WorkTime = 0
	s := w.pay(1)
	w.submit(0, s)
	w.Run(100 * time.Millisecond)
	require.True(t, slices.ContainsFunc(w.outcome(0, s).by, func(e wire.Endorsement) bool { return e.Index == 0 }))
	require.Zero(t, w.metric(n, "sections_fetched_total"))
}

func TestSlotWithMoreOutcomesThanAFrame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 1, func(g *wire.Genesis) { g.Version = 2 }) // later rules let only bundles end so much at once
	w.executor(1, 2).Kill()
	var all []*wire.Submission
	for range wire.MaxFrameBytes/(noisyEvents*wire.MaxEventBytes) + 1 {
		all = append(all, w.sign("shout", payment{}, 1))
	}
	w.submit(0, all...)
	for _, s := range all {
		require.Len(t, w.outcome(0, s).Events, noisyEvents)
	}
	last := all[len(all)-1]
	page := w.outcome(0, last).attestation
	require.Equal(t, w.outcome(0, all[0]).attestation.Slot, page.Slot)
	require.Len(t, all, int(page.First+page.Count))
	w.submit(1, last)
	require.Equal(t, page, w.outcome(1, last).attestation)
	require.Nil(t, w.outcomes[outcomeKey{1, 1, all[0].Header.ID()}], "a copy is sent only its own page")
}

func TestLocalClockDoesNotDecideWhoIsBehind(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{6 * time.Second, time.Hour, -time.Hour} {
		w := newWorld(t, 13, 2)
		old := w.load(100*time.Millisecond, 2)[0]
		w.outcome(0, old)
		w.Run(7 * time.Second)
		jumped, restarted := w.executor(1, 0), w.executor(1, 1)
		w.executor(1, 2).Kill()
		restarted.Wipe()
		jumped.Skew, restarted.Skew = max(skew, 0), skew
		require.NoError(t, restarted.Start())
		w.Run(2 * time.Second)
		require.True(t, restarted.Core.Ready())
		w.Run(2 * time.Second) // an idle replica looks at its clock every three
		require.True(t, jumped.Core.Ready() && restarted.Core.Ready())

		fetched := w.metric(restarted, "sections_fetched_total")
		bundle, before := w.sign("pay", payment{0, 1, 5}, 1, 2), w.Now()
		w.submit(0, bundle)
		require.Equal(t, wire.Committed, w.outcome(0, bundle).Reason.Cause)
		require.Less(t, w.Now().Sub(before), 40*time.Millisecond, "by the simulated clock: no resend was needed")
		require.Equal(t, fetched, w.metric(restarted, "sections_fetched_total"), "it used the push")

		w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
			if to == restarted {
				return nil
			}
			return m
		}
		w.Run(7 * time.Second)
		require.False(t, restarted.Core.Ready(), "it has not heard of the log")
	}
}
