package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// commitAsChainTwoDies has chain 2 say yes and go down, and then chain 1 say yes.
func (w *world) commitAsChainTwoDies() (*wire.Submission, *attempt) {
	w.isolate(w.Network.Executors(1), true)
	s := w.fresh(time.Minute, add(1), add(2))
	a := w.submit(0, s)
	w.Run(200 * time.Millisecond)
	w.isolate(w.Network.Executors(2), true)
	w.isolate(w.Network.Executors(1), false)
	return s, a
}

func defaultParams(g *wire.Genesis) { g.Params = wire.DefaultParams() }

func TestACommitIsToldWhileOneOfItsChainsStaysDown(t *testing.T) {
	w := newWorld(t, defaultParams)
	s, first := w.commitAsChainTwoDies()
	w.commits(7*time.Second, first)
	again := w.submit(1, s)
	w.commits(3*time.Second, again)
	u := first.last()
	require.Equal(t, u.LogProofs, again.last().LogProofs)
	require.Equal(t, []wire.LogProof{{Chain: 2, Copy: u.Place, Until: u.Place.Slot + w.Network.Params.Deadline}}, u.LogProofs)
	ending, err := w.ending(s, u)
	require.NoError(t, err)
	require.True(t, ending.Committed && ending.NeedsLog())
	_, err = ending.Settle(w)
	require.NoError(t, err)

	w.isolateChains(false)
	w.Run(10 * time.Second)
	own := w.await(time.Second, w.submit(1, s))
	require.Len(t, own.Outcomes, 2)
	require.Equal(t, []any{wire.Committed, u.Place, u.Outcomes[0].Attestation.Statement.Slot}, []any{
		own.Outcomes[1].Outcome.Reason.Cause, own.Outcomes[1].Outcome.Place, own.Outcomes[1].Attestation.Statement.Slot,
	}, "the chain bears the log out")
}

func TestTheLogBearsOutNoFalseCommit(t *testing.T) {
	w := newWorld(t, defaultParams)
	s, a := w.commitAsChainTwoDies()
	aborted := w.fresh(time.Minute, add(1), add(2))
	elsewhere := w.savedAt(w.submit(0, aborted))
	u := w.await(7*time.Second, a)
	w.runToSlot(elsewhere.Slot + w.Network.Params.Deadline)
	slot, deadline := u.Outcomes[0].Attestation.Statement.Slot, w.Network.Params.Deadline
	// Chain 1 has signed a commit at a place and in a slot, and the log is to speak for a chain.
	judge := func(s *wire.Submission, place wire.Place, slot wire.Slot, p wire.LogProof) error {
		leg := proof.Leg{Attestation: &wire.Attestation{Chain: 1, Slot: slot}}
		leg.Outcome = wire.Outcome{ID: s.Header.ID(), Place: place}
		subject := proof.SubjectOf(w.Network, s.Header.ID(), &s.Header)
		ending, err := w.judge().Weigh(subject, []proof.Leg{leg}, nil, []wire.LogProof{p})
		if err == nil {
			_, err = ending.Settle(w)
		}
		return err
	}
	at := func(chain wire.ChainID, place wire.Place) wire.LogProof {
		return wire.LogProof{Chain: chain, Copy: place, Until: place.Slot + deadline}
	}
	require.NoError(t, judge(s, u.Place, slot, at(2, u.Place)))
	require.ErrorContains(t, judge(s, u.Place, slot+1, at(2, u.Place)), "different slots")
	require.ErrorContains(t, judge(s, elsewhere, slot, at(2, u.Place)), "different slots or places")
	require.ErrorContains(t, judge(s, u.Place, slot, at(1, u.Place)), "lacks the outcome")
	require.ErrorContains(t, judge(s, wire.Place{}, slot, wire.LogProof{Chain: 2, Until: slot}), "no place")
	require.ErrorIs(t, judge(s, elsewhere, slot, at(2, elsewhere)), proof.ErrNotAllYes)
	require.ErrorIs(t, judge(aborted, elsewhere, slot, at(2, elsewhere)), proof.ErrNotAllYes)
}

func TestTwoCopiesForDeadChainsHaveTheFirstOnesEnding(t *testing.T) {
	w := newWorld(t, defaultParams)
	w.isolateChains(true)
	s := w.fresh(time.Minute, add(1), add(2))
	first := w.submit(0, s)
	place := w.savedAt(first)
	w.Run(100 * time.Millisecond)
	second := w.submit(1, s)
	require.NotEqual(t, place, w.savedAt(second))
	require.Equal(t, w.await(5*time.Second, first).Abort, w.await(time.Second, second).Abort)
	require.Equal(t, place, second.last().Place)
}

func TestAnAbortIsNotCalledExpiredAfterMuchOtherWork(t *testing.T) {
	w := newWorld(t)
	s := w.fresh(7*time.Second, call{chain: 1, method: "fail"}, add(2))
	first := w.await(time.Second, w.submit(0, s))
	w.commits(time.Second, w.stream(7200*time.Millisecond, 20*time.Millisecond, add(1), add(2))...)
	w.isolateChains(true)
	late := w.await(3*time.Second, w.submit(1, s))
	w.requireAbort(s, late, wire.Failed, 1)
	require.Equal(t, first.Abort, late.Abort)
}

func TestTheProofOfAnExpiryEndsSoonAfterItHoweverLateItIsAskedFor(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Params.LifetimeSeconds = 10 })
	w.commits(time.Second, w.submit(0, w.sign(time.Second, add(2))))
	s := w.fresh(time.Second, add(1), add(2))
	w.Run(1500 * time.Millisecond)
	lapsed, params := w.status().Slot, w.Network.Params
	for w.status().Slot < lapsed+4*params.Deadline {
		w.submit(0, w.sign(time.Second, add(2)))
		w.Run(params.SlotInterval())
	}
	w.isolate(w.Network.Executors(2), true)
	u := w.await(2*time.Second, w.submit(0, s))
	require.Equal(t, gateway.Expired, u.Stage)
	require.LessOrEqual(t, u.LogProofs[0].Until, lapsed+2*params.Deadline)
	abort, err := w.settle(s, u)
	require.NoError(t, err)
	require.Nil(t, abort)
}

// Retired keys could pass a dropped block for final, so what was signed ahead counts only until the next hand-over.
func TestOutcomesSignedAheadDoNotOutlastAHandover(t *testing.T) {
	w := &changing{world: newRegions(t, func(g *wire.Genesis) {
		g.Admins = wire.Admins{Keys: []sig.PublicKey{admin.Public()}, Threshold: 1}
	})}
	w.Network = w.Network.Clone()
	mute := false
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && to.ID.Role == wire.RoleGateway {
			_ = p.Teach(w.Network)
		}
		if _, results := m.(*wire.Results); results && mute && from.ID.Chain == 2 {
			return nil
		}
		return m
	}
	before := w.bundles(500*time.Millisecond, 0)
	w.commits(3*time.Second, before...)
	ahead := before[len(before)-1].last().Outcomes[0].Attestation
	require.True(t, ahead.Statement.Ahead())

	mute = true // so the gateway holds the first chain's word across the hand-over
	held := w.bundles(100*time.Millisecond, 0)
	w.Run(500 * time.Millisecond)
	w.reseats(seatOf(wire.RoleSequencer, 6))
	mute = false
	require.ErrorIs(t, ahead.Queue(w.Network, new(sig.Batch)), wire.ErrRetiredBlock)
	w.commits(5*time.Second, held...)
}

func TestAChainCannotPutAnAbortOffBySigningCommits(t *testing.T) {
	w := newWorld(t)
	s := w.fresh(time.Minute, call{chain: 1, method: "fail"}, add(2))
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Results); ok && from.ID.Chain == 2 && r.Attestation.Time != 0 { // its true word
			return nil
		}
		return m
	}
	a := w.submit(0, s)
	for start := w.Elapsed(); w.Elapsed() < start+5*time.Second && !a.last().Stage.Last(); w.Run(20 * time.Millisecond) {
		slot := w.status().Slot
		list := wire.Outcomes{{ID: s.Header.ID(), Place: wire.Place{Slot: slot}}}
		statement := wire.Attestation{Chain: 2, Slot: slot, Outcomes: list.Tree().Root(), Count: 1}
		for _, id := range w.Network.Executors(2).Nodes {
			w.Node(id).Send(&wire.Results{
				Attestation: statement, Signature: w.Network.Sign(id.Index, w.Node(id).Key, &statement),
				Excerpt: list.Excerpt(list.Tree(), []uint32{0}),
			}, w.Network.Gateways().Nodes[0])
		}
	}
	w.requireAbort(s, a.last(), wire.Failed, 1)
}

func TestALyingGatewayCannotShowALaterCopysEndingOrAnExpiry(t *testing.T) {
	w := newWorld(t, defaultParams)
	w.commits(time.Second, w.stream(time.Second, 10*time.Millisecond, add(1), add(2))...) // more than is read at once
	w.isolateChains(true)
	s := w.fresh(time.Second, add(1), add(2))
	honest := w.submit(0, s)
	first := w.savedAt(honest)
	w.Run(100 * time.Millisecond)
	later := w.savedAt(w.submit(1, s))
	until := later.Slot + w.Network.Params.Deadline
	w.runToSlot(until)
	want := w.await(time.Second, honest).Abort
	require.Equal(t, first, want.Place)
	for _, shown := range []wire.Place{later, {}} {
		abort, err := w.settle(s, gateway.Update{LogProofs: []wire.LogProof{
			{Chain: 1, Copy: shown, Until: until}, {Chain: 2, Copy: shown, Until: until},
		}})
		require.NoError(t, err)
		require.Equal(t, want, abort, "shown %v", shown)
	}
}

func TestAChainCannotMoveTheLogsEndingToALaterPlace(t *testing.T) {
	timeout := func(slot wire.Slot) *proof.Abort {
		return &proof.Abort{Place: wire.Place{Slot: slot}, Reason: wire.Reason{Cause: wire.TimedOut}, Culprit: 2}
	}
	words := []proof.Word{{Chain: 1, Abort: timeout(9)}, {Chain: 2, Abort: timeout(5), FromLog: true}}
	require.Equal(t, timeout(5), proof.AbortOf(words))
}
