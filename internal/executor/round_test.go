package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAQueryThatDoesNotReturnIsLeftBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	n, spinning := w.executor(1, 0), coins(0)
	read := func(query string) wire.Answer {
		question := wire.Question{Query: query, Args: []byte(`{"To":1}`)}
		return ask[*wire.Answers](w, n,
			&wire.AskReads{Reads: []wire.Read{{Slot: w.log.head(), Question: question}}}).Answers[0]
	}
	// A simulated Work cannot run beside the events, so this one runs them itself for as long as it is stuck.
	var meanwhile func(*app.View)
	app.Query(spinning, "spin", "", func(v *app.View, _ payment) (app.None, error) {
		if run := meanwhile; run != nil {
			meanwhile = nil
			run(v)
		}
		return app.None{}, nil
	})
	n.Kill()
	w.apps[n.ID] = spinning
	require.NoError(t, n.Start())
	w.executor(1, 1).Kill() // so that no outcome comes without n
	w.Run(time.Second)

	var statuses []wire.ReadStatus
	var took time.Duration
	seen := uint64(1)
	meanwhile = func(v *app.View) {
		tx, start := w.sign("pay", payment{0, 1, 5}, 1), w.Now()
		w.submit(0, tx)
		w.outcome(0, tx)
		took = w.Now().Sub(start)
		w.Run(10 * time.Millisecond) // the refusal of the stuck query may be on its way
		statuses = append(statuses, read("spin").Status, read("balance").Status)
		seen = balances.Get(v, 1)
	}
	w.gateway(1).Send(&wire.AskReads{Reads: []wire.Read{{Question: wire.Question{Query: "spin", Args: []byte(`{}`)}}}},
		n.ID)
	w.Run(time.Second)
	require.Equal(t, []wire.ReadStatus{wire.ReadBusy, wire.ReadServed}, statuses)
	require.Less(t, took, 250*time.Millisecond)
	require.Zero(t, seen, "it no longer sees the state, which has moved on")
	require.Equal(t, wire.ReadServed, read("spin").Status, "it has returned")
}

func TestSlotsRunBesideAQueryWhichSeesNoneOfThem(t *testing.T) {
	t.Parallel()
	for _, provisional := range []bool{false, true} {
		w, watching := newWorld(t, 4, 1), coins(0)
		n := w.executor(1, 1)
		// As above, the query runs the events itself.
		app.Query(watching, "watch", "", func(v *app.View, _ app.None) ([2]uint64, error) {
			before, tx := balances.Get(v, 1), w.sign("pay", payment{0, 1, 5}, 1)
			w.submit(0, tx)
			w.outcome(0, tx)
			return [2]uint64{before, balances.Get(v, 1)}, nil
		})
		n.Kill()
		w.apps[n.ID] = watching
		require.NoError(t, n.Start())
		w.executor(1, 0).Kill() // so that no outcome comes without n
		w.Run(time.Second)
		first := w.sign("pay", payment{0, 1, 5}, 1)
		w.submit(0, first)
		slot := w.outcome(0, first).attestation

		answer := ask[*wire.Answers](w, n, &wire.AskReads{Reads: []wire.Read{{
			Slot: slot.Slot, Time: slot.Time, Provisional: provisional, Question: wire.Question{Query: "watch", Args: []byte(`{}`)},
		}}}).Answers[0]
		require.Equal(t, wire.ReadServed, answer.Status)
		require.JSONEq(t, `[1005,1005]`, string(answer.Reading.Result))
		require.Equal(t, slot.Root, answer.Reading.Root)
	}
}

// A view costs a probe for each later slot, so a query of an old one can take a second within its fuel.
func TestASlowQueryOfAnOldSlotIsAnsweredAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	w, slow := newWorld(t, 3, 1), coins(0)
	n := w.executor(1, 0)
	audit := func(slot wire.Slot) wire.Answer {
		read := wire.Read{Request: uint64(slot), Slot: slot, Question: wire.Question{Query: "audit", Args: []byte(`{}`)}}
		return ask[*wire.Answers](w, n, &wire.AskReads{Reads: []wire.Read{read}}).Answers[0]
	}
	var meanwhile func() // as above, the query runs the events itself
	app.Query(slow, "audit", "", func(*app.View, payment) (app.None, error) {
		if run := meanwhile; run != nil {
			meanwhile = nil
			run()
		}
		return app.None{}, nil
	})
	n.Kill()
	w.apps[n.ID] = slow
	require.NoError(t, n.Start())
	w.Run(time.Second)
	old := w.log.head()
	for w.log.head() < old+300 {
		tx := w.sign("pay", payment{0, 1, 1}, 1)
		w.submit(0, tx)
		w.Run(50 * time.Millisecond)
	}

	var fresh wire.Answer
	var took time.Duration
	meanwhile = func() {
		w.Run(500 * time.Millisecond)
		began := w.Now()
		fresh = audit(w.log.head())
		took, w.heard = w.Now().Sub(began), nil
	}
	late := audit(old)
	require.Equal(t, []wire.ReadStatus{wire.ReadServed, wire.ReadServed}, []wire.ReadStatus{late.Status, fresh.Status})
	require.Equal(t, old, late.Reading.Slot)
	require.Greater(t, fresh.Reading.Slot, old)
	require.Less(t, took, 100*time.Millisecond)
}

// On a full executor a round waits for a processor far longer than it runs. That wait is neither its time nor its callers' cost.
func TestReadsKeepUpThoughRoundsWaitForAProcessor(t *testing.T) {
	t.Parallel()
	for _, provisional := range []bool{false, true} {
		w := newWorld(t, 3, 1)
		n := w.executor(1, 0)
		w.Run(time.Second)
		n.WorkTime = 60 * time.Millisecond
		reads := make([]wire.Read, 600)
		for i := range reads {
			question := wire.Question{Query: "balance", Args: []byte(`{"To":1}`)}
			reads[i] = wire.Read{Request: uint64(i), Slot: w.log.head(), Provisional: provisional, Question: question}
		}
		w.heard = nil
		w.gateway(1).Send(&wire.AskReads{Reads: reads}, n.ID)
		w.Run(300 * time.Millisecond)
		served := 0
		for _, h := range w.heard {
			if m, ok := h.m.(*wire.Answers); ok {
				for _, a := range m.Answers {
					require.Equal(t, wire.ReadServed, a.Status)
					served++
				}
			}
		}
		require.Len(t, reads, served)
	}
}

// With a queue, a slot is told of while the next one is running.
func TestACopyAmongQueuedLargeSlotsGetsTheFirstOutcome(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2)
	w.executor(1, 0).Kill() // so that the quorum needs the one whose slots are all large
	w.executor(1, 1).WorkTime = 15 * time.Millisecond
	var all []*wire.Submission
	for i := range 100 {
		all = append(all, w.pay(1))
		if w.submit(0, all[i]); i%10 == 9 {
			w.submit(1, all[i-9])
		}
		w.Run(5 * time.Millisecond)
	}
	for i := 0; i < len(all); i += 10 {
		require.Equal(t, w.outcome(0, all[i]).Outcome, w.outcome(1, all[i]).Outcome)
	}
}

// A round of provisional reads keeps the calls waiting, so a chain that has a queue must not allow one after each slot.
func TestQueuedLargeSlotsFollowOneAnotherAndStarveNoProvisionalRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2)
	n := w.executor(1, 1)
	w.executor(1, 0).Kill() // so that n does not rest
	for i := range uint8(3) {
		w.executor(2, i).Kill()
	}
	w.submit(0, w.pay(1, 2)) // which stays unresolved
	w.Run(500 * time.Millisecond)
	n.WorkTime, w.heard = 30*time.Millisecond, nil
	for i := range 200 {
		w.submit(0, w.sign("pay", payment{2, 3, 1}, 1))
		question := wire.Question{Query: "balance", Args: []byte(`{"To":1}`)}
		w.gateway(1).Send(&wire.AskReads{Reads: []wire.Read{{Request: uint64(i), Provisional: true, Question: question}}}, n.ID)
		w.Run(5 * time.Millisecond)
	}
	served, rounds := 0, map[wire.Slot]bool{}
	for _, h := range w.heard {
		if m, ok := h.m.(*wire.Answers); ok {
			for _, a := range m.Answers {
				require.Equal(t, wire.ReadServed, a.Status)
				served, rounds[a.Reading.Slot] = served+1, true
			}
		}
	}
	require.Greater(t, served, 170)
	require.LessOrEqual(t, len(rounds), 25, "of 33 with a free turn after each slot")
}
