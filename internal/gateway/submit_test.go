package gateway_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// withoutRunningAhead keeps a bundle open for a while. In one train it would be final as soon as it is saved.
func withoutRunningAhead(_, _ *sim.Node, m wire.Message) wire.Message {
	if _, shown := m.(*wire.ProposedSlice); shown {
		return nil
	}
	return m
}

func TestBundleIsSavedThenProvisionalThenFinal(t *testing.T) {
	w := newWorld(t)
	w.Filter = withoutRunningAhead
	a := w.send(add(2), add(1))
	w.commits(time.Second, a)
	require.Equal(t, []gateway.Stage{gateway.Saved, gateway.Provisional, gateway.Final}, a.stages())
	require.Len(t, a.updates[1].Legs, 2)
	u := a.last()
	require.Equal(t, a.updates[0].Place, u.Place)
	require.Equal(t, wire.ChainID(2), u.Outcomes[0].Attestation.Statement.Chain)
	require.Equal(t, wire.ChainID(1), u.Outcomes[1].Attestation.Statement.Chain)
	require.LessOrEqual(t, u.Timing.Sealed, w.WorkTime, "an idle gateway seals at once")
	require.IsIncreasing(t, []time.Duration{u.Timing.Sealed, u.Timing.Certified, u.Timing.Saved, u.Timing.Final})

	u = w.await(time.Second, w.send(add(1), call{chain: 2, method: "fail"}))
	require.Len(t, u.Outcomes, 2)
	require.Equal(t, wire.Failed, u.Outcomes[0].Outcome.Reason.Cause)
	require.Equal(t, wire.ChainID(2), u.Outcomes[0].Outcome.Culprit)
	w.requireTotal(1, 1, 1)
	w.requireTotal(1, 2, 1)
	require.Zero(t, w.metric("polls_total")+w.metric("resent_stores_total")+w.metric("resent_certificates_total"))
}

func TestBadSubmissionsHarmNoOther(t *testing.T) {
	w := newWorld(t)
	edited := func(edit func(*wire.Submission)) []byte {
		s := w.sign(time.Minute, add(1), add(2))
		edit(s)
		return codec.Encode(s)
	}
	cases := []struct {
		raw  []byte
		want refusal.Code
	}{
		{edited(func(s *wire.Submission) { s.Legs[1].Signature[3]++ }), refusal.BadSignature},
		{edited(func(s *wire.Submission) { s.Legs[0].Method = "fail" }), refusal.Malformed},
		{edited(func(s *wire.Submission) { s.Header.Network[0]++ }), refusal.WrongNetwork},
		{codec.Encode(w.sign(time.Minute, add(3))), refusal.UnknownChain},
		{codec.Encode(w.sign(time.Minute, add(1), add(1))), refusal.DuplicateChain},
		{codec.Encode(w.sign(time.Hour, add(1))), refusal.ExpiryTooFar},
		{codec.Encode(w.sign(time.Minute, call{1, "add", wire.MaxSubmissionBytes})), refusal.TooLarge},
		{[]byte("hello"), refusal.Malformed},
		{nil, refusal.Malformed},
	}
	var attempts []*attempt
	for _, c := range cases {
		attempts = append(attempts, w.submitBytes(0, c.raw), w.send(add(1)))
	}
	for i, c := range cases {
		no := w.await(w.Network.Params.SlotInterval(), attempts[2*i]).Refusal
		require.Equal(t, c.want, no.Code, "case %d", i)
		require.False(t, no.Retryable())
	}
	for i := range cases {
		w.commits(time.Second, attempts[2*i+1])
	}
}

func TestForgedCopyNeitherJoinsNorBlocksTheTrueOne(t *testing.T) {
	w := newWorld(t)
	s := w.sign(time.Minute, add(1))
	forged := codec.Encode(s)
	forged[len(forged)-1] ^= 1
	before, honest, after := w.submitBytes(0, forged), w.submit(0, s), w.submitBytes(0, forged)
	w.commits(time.Second, honest)
	require.Equal(t, refusal.BadSignature, before.last().Refusal.Code)
	require.Equal(t, refusal.BadSignature, after.last().Refusal.Code)
	w.Run(time.Second)
	require.Zero(t, w.metric("watchers")+w.metric("unsaved"))
}

func TestFullDisksGiveAClearRefusal(t *testing.T) {
	w := newWorld(t)
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Receipt); ok && int(from.ID.Index) <= w.Network.Storage().Absent {
			return &wire.StoreRefused{Root: r.Root, Cause: wire.StorageDiskFull}
		}
		return m
	}
	taken := w.send(add(1))
	for _, pause := range []time.Duration{100 * time.Millisecond, 5 * time.Second} {
		w.Run(pause)
		no := w.await(0, w.send(add(1))).Refusal
		require.Equal(t, refusal.StorageFull, no.Code)
		require.True(t, no.Retryable())
	}
	w.Filter = nil
	w.commits(time.Second, taken)
	w.commits(time.Second, w.send(add(1)))
}

func TestLargeSubmissionsHaveTheirOwnLane(t *testing.T) {
	w := newWorld(t)
	lanes := map[bool]wire.Lane{}
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if c, ok := m.(*wire.Certificate); ok {
			lanes[c.Header.Length() > 100_000] = c.Header.Lane
		}
		return m
	}
	var attempts []*attempt
	for range 20 {
		attempts = append(attempts, w.send(call{1, "add", wire.MaxSubmissionBytes - 300}), w.send(add(1)))
	}
	w.commits(time.Second, attempts...)
	require.Len(t, lanes, 2)
	require.NotEqual(t, lanes[true], lanes[false])
}

func TestCopiesGetTheFirstOutcome(t *testing.T) {
	w := newWorld(t)
	s := w.sign(time.Second, add(1), add(2))
	attempts := []*attempt{w.submit(0, s), w.submit(0, s), w.submit(1, s)}
	w.commits(time.Second, attempts...)
	require.Equal(t, 1.0, w.metric("saved_total"), "a resend joins the flight")
	attempts = append(attempts, w.submit(0, s))
	w.commits(100*time.Millisecond, attempts...)

	w.Run(2 * time.Second) // past its expiry
	restarted := w.Node(w.Network.Gateways().Nodes[0])
	restarted.Crash()
	require.NoError(t, restarted.Start())
	w.awaitReady()
	attempts = append(attempts, w.submit(0, s))
	w.commits(time.Second, attempts...)
	for _, a := range attempts {
		require.Equal(t, attempts[0].last().Place, a.last().Place)
	}
	w.requireTotal(0, 1, 1)
}

func TestExpiredComesWithAProofOfAbsence(t *testing.T) {
	w := newWorld(t)
	// The first is late on arrival, and the second by the time that it is ordered.
	for _, life := range []time.Duration{-time.Second, 0} {
		s := w.sign(life, add(1), add(2))
		u := w.await(time.Second, w.submit(0, s))
		require.Equal(t, gateway.Expired, u.Stage)
		require.NoError(t, u.Absences[0].Verify(w.Network))
		absence := u.Absences[0].Statement
		require.Equal(t, wire.AbsenceOf(w.Network, absence.Chain, u.ID, s.Header.Expiry), absence)
	}
}

func TestSenderWhoseClockIsAheadIsServed(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.submit(0, w.sign(w.Network.Params.Lifetime()+200*time.Millisecond, add(1))))
}

func TestCancelledSubmissionGoesOnAndLeavesNothing(t *testing.T) {
	w := newWorld(t)
	a := w.send(add(1))
	w.on(0, func(*gateway.Gateway) { a.cancel(); a.cancel() })
	w.Run(3 * time.Second)
	require.Empty(t, a.updates)
	w.requireTotal(0, 1, 1)
	for _, name := range []string{"in_flight", "watchers", "unsaved", "unsaved_bytes", "attestations"} {
		require.Zero(t, w.metric(name), name)
	}
}

func TestOverloadIsRefusedBeforeSignaturesAreChecked(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Chains[0].Quota = 1 << 30 })
	forged := w.sign(time.Minute, call{1, "add", 250 << 10})
	list := make([]gateway.Submission, 600)
	for i := range list { // equal copies would share one check
		binary.BigEndian.PutUint64(forged.Legs[0].Signature[:], uint64(i))
		list[i] = gateway.Submission{Tag: uint64(i), Bytes: codec.Encode(forged)}
	}
	codes := map[refusal.Code]int{}
	count := func(updates []gateway.Update) {
		for _, u := range updates {
			codes[u.Refusal.Code]++
		}
	}
	w.on(0, func(g *gateway.Gateway) {
		submit, refused := g.Open("flood", count).Check(w.Now(), list)
		require.NotEmpty(t, refused, "what waits for a turn is bounded")
		count(refused)
		submit()
	})
	other := w.send(call{1, "add", 250 << 10})
	w.on(0, func(g *gateway.Gateway) {
		submit, _ := g.Open("late", count).Check(w.Now().Add(-2*time.Second), list[:1])
		submit()
	})
	w.commits(time.Second, other)
	require.Less(t, codes[refusal.BadSignature], 100)
	require.Equal(t, 601, codes[refusal.BadSignature]+codes[refusal.Overloaded]+codes[refusal.SenderOverload])
}

func TestFullSequencersGiveAClearRefusal(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, refusal := m.(*wire.StoreRefused); from.ID.Role == wire.RoleSequencer && !refusal {
			return nil
		}
		return m
	}
	w.Run(50 * time.Millisecond)
	for _, id := range w.Network.Sequencers().Nodes {
		w.Node(id).Send(&wire.StoreRefused{Cause: wire.StorageDiskFull}, w.Network.Gateways().Nodes...)
	}
	w.Run(200 * time.Millisecond)
	require.Equal(t, refusal.StorageFull, w.await(0, w.send(add(1))).Refusal.Code)
	w.Filter = nil
	w.Run(3 * time.Second)
	w.commits(time.Second, w.send(add(1)))
}

func TestProvisionalResultsComeOnlyOnRequestAndFromOneExecutor(t *testing.T) {
	w := newWorld(t)
	senders := map[wire.NodeID]bool{}
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Results); ok && len(r.Provisional) > 0 {
			senders[from.ID] = true
		}
		return m
	}
	w.plain = true
	a := w.send(add(1), add(2))
	w.commits(time.Second, a)
	require.Equal(t, []gateway.Stage{gateway.Saved, gateway.Final}, a.stages())
	require.Empty(t, senders)

	w.plain = false
	w.commits(time.Second, w.send(add(1), add(2)))
	w.Run(20 * time.Millisecond) // outcomes that were signed ahead have overtaken them
	require.Len(t, senders, 2, "one for each chain")
}

// A standby goes to rest without a word, and then sends none.
func TestProvisionalResultsAreAskedOfAPrimaryEvenIfTheStandbyWasQuickest(t *testing.T) {
	w := newWorld(t)
	executors, standbySpoke := w.Network.Executors(1), map[wire.Attestation]time.Duration{}
	var asked []uint8
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Results:
			at, spoke := standbySpoke[m.Attestation]
			if !executors.Standby(from.ID.Index) && (!spoke || w.Elapsed() < at+10*time.Millisecond) {
				return nil // the gateway asks again
			} else if !spoke {
				standbySpoke[m.Attestation] = w.Elapsed()
			}
		case *wire.Push:
			if m.Provisional {
				asked = append(asked, to.ID.Index)
			}
		}
		return m
	}
	for range 2 {
		w.commits(5*time.Second, w.send(add(1)))
	}
	require.Len(t, asked, 2)
	require.False(t, slices.ContainsFunc(asked, executors.Standby))
}

func TestATagInUseIsRefusedAndACancelLeavesTheOtherTagsOfItsID(t *testing.T) {
	w := newWorld(t)
	w.Filter = withoutRunningAhead
	raw, stages := codec.Encode(w.sign(time.Minute, add(1), add(2))), map[uint64][]gateway.Stage{}
	var session gateway.Session
	w.on(0, func(g *gateway.Gateway) {
		session = g.Open(nil, func(updates []gateway.Update) {
			for _, u := range updates {
				stages[u.Tag] = append(stages[u.Tag], u.Stage)
			}
		})
		submit, _ := session.Check(w.Now(), []gateway.Submission{
			{Tag: 1, Bytes: raw}, {Tag: 2, Bytes: raw}, {Tag: 3, Bytes: raw}, {Tag: 2, Bytes: raw},
		})
		submit()
	})
	require.True(t, w.RunUntil(time.Second, func() bool { return len(stages[1]) > 0 }))
	w.on(0, func(*gateway.Gateway) { require.Equal(t, 2, session.Cancel([]uint64{1, 9, 3, 1})) })
	w.Run(time.Second)
	require.Equal(t, map[uint64][]gateway.Stage{
		1: {gateway.Saved}, 2: {gateway.Refused, gateway.Saved, gateway.Final}, 3: {gateway.Saved},
	}, stages)
	require.Zero(t, w.metric("watchers"))
}
