package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (w *world) isolateChains(isolated bool) {
	w.isolate(w.Network.Executors(1), isolated)
	w.isolate(w.Network.Executors(2), isolated)
}

// fresh signs a bundle with the start time that clients give it.
func (w *world) fresh(life time.Duration, calls ...call) *wire.Submission {
	w.sender = userKey(int(w.salt))
	s := w.sign(life, calls...)
	s.Header.NotBefore = wire.TimeOf(w.Now().Add(-2 * time.Second))
	for i := range s.Legs {
		s.Legs[i].Signature = w.sender.Sign(s.Header.ID())
	}
	w.sender = nil
	return s
}

// Page implements proof.Log, through the second gateway.
func (w *world) Page(chain wire.ChainID, slot wire.Slot) (*proof.Page, error) {
	found, no := ask(w, 1, func(g *gateway.Gateway, done func(*wire.FoundSlices, *refusal.Error)) {
		g.Slices("", chain, slot, done)
	})
	if no != nil {
		return nil, no
	}
	return proof.VerifyPage(w.Network, chain, slot, found)
}

// Sections implements proof.Log.
func (w *world) Sections(chain wire.ChainID, batches []proof.Batch) (sections [][]byte, _ error) {
	for _, b := range batches {
		reply, no := ask(w, 1, func(g *gateway.Gateway, done func(*gateway.FetchReply, *refusal.Error)) {
			g.Fetch("", b.Place(), []wire.ChainID{chain}, done)
		})
		if no != nil {
			return nil, no
		}
		sections = append(sections, reply.Sections[0].Data)
	}
	return sections, nil
}

func (w *world) judge() *proof.Judge {
	w.t.Helper()
	w.Run(wire.IdleInterval)
	var header []byte
	w.on(1, func(g *gateway.Gateway) { header = g.FinalHeader() })
	judge, err := proof.NewVerifier(w.Network).Judge(header, w.Now())
	require.NoError(w.t, err)
	return judge
}

// ending checks the signatures of a last update, as a client does.
func (w *world) ending(s *wire.Submission, u gateway.Update) (*proof.Ending, error) {
	w.t.Helper()
	judge, claim := w.judge(), proof.Claim{LogProofs: u.LogProofs}
	for i, o := range u.Outcomes {
		claim.Outcomes, claim.Positions = append(claim.Outcomes, codec.Encode(&o.ProvenOutcome)),
			append(claim.Positions, uint32(i))
		claim.Attestations = append(claim.Attestations, judge.Attestations([][]byte{codec.Encode(o.Attestation)})...)
	}
	for _, a := range u.Absences {
		claim.Absences = append(claim.Absences, codec.Encode(a))
	}
	return judge.Ending(proof.SubjectOf(w.Network, s.Header.ID(), &s.Header), claim)
}

// settle verifies that a submission did not commit, as a client does.
func (w *world) settle(s *wire.Submission, u gateway.Update) (*proof.Abort, error) {
	w.t.Helper()
	ending, err := w.ending(s, u)
	if err != nil {
		return nil, err
	}
	require.False(w.t, ending.Committed)
	return ending.Settle(w)
}

func (w *world) requireAbort(s *wire.Submission, u gateway.Update, cause wire.Cause, culprit wire.ChainID) {
	w.t.Helper()
	require.Equal(w.t, gateway.Final, u.Stage, "%v", u.Refusal)
	abort, err := w.settle(s, u)
	require.NoError(w.t, err)
	require.Equal(w.t, u.Abort, abort)
	require.Equal(w.t, []any{cause, culprit}, []any{abort.Reason.Cause, abort.Culprit})
}

func (w *world) runToSlot(slot wire.Slot) {
	w.t.Helper()
	require.True(w.t, w.RunUntil(time.Minute, func() bool {
		var final wire.FinalHeader
		w.on(1, func(g *gateway.Gateway) { require.NoError(w.t, codec.Decode(g.FinalHeader(), &final)) })
		return final.Header.Slot >= slot
	}))
}

func (w *world) savedAt(a *attempt) wire.Place {
	w.t.Helper()
	require.True(w.t, w.RunUntil(time.Second, func() bool { return len(a.updates) > 0 }))
	require.Equal(w.t, gateway.Saved, a.updates[0].Stage, "%v", a.updates[0].Refusal)
	return a.updates[0].Place
}

func TestAnyGatewayProvesAnAbortWithinASecondOfTheDeadline(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		dead   []wire.ChainID
		resend wire.Slot // so many slots after it was saved
	}{
		"before the chain is shed": {[]wire.ChainID{2}, 1},
		"while it is shed":         {[]wire.ChainID{2}, 120},
		"after the deadline":       {[]wire.ChainID{2}, 220},
		"with all chains dead":     {[]wire.ChainID{1, 2}, 120},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, func(g *wire.Genesis) { g.Params = wire.DefaultParams() })
			w.commits(time.Second, w.stream(5*time.Second, 20*time.Millisecond, add(1), add(2))...)
			for _, chain := range c.dead {
				w.isolate(w.Network.Executors(chain), true)
			}
			s := w.fresh(time.Minute, add(1), add(2))
			place := w.savedAt(w.submit(0, s))
			w.Node(w.Network.Gateways().Nodes[0]).Crash()
			w.runToSlot(place.Slot + c.resend)
			again := w.submit(1, s)
			w.runToSlot(place.Slot + w.Network.Params.Deadline)
			u := w.await(500*time.Millisecond, again)
			require.Len(t, u.LogProofs, len(c.dead))
			w.requireAbort(s, u, wire.TimedOut, c.dead[0])
			require.Equal(t, place, u.Place)

			unsaved := w.await(200*time.Millisecond, w.submit(1, w.fresh(time.Minute, add(1), add(2))))
			require.Equal(t, refusal.ChainLagging, unsaved.Refusal.Code)

			w.isolateChains(false)
			w.Run(10 * time.Second)
			own := w.await(time.Second, w.submit(1, s))
			require.Len(t, own.Outcomes, 2)
			require.Equal(t, u.Abort, own.Abort, "the chains bear the log out")
			w.requireTotal(1, 2, 250)
		})
	}
}

func TestAnAbortHasTheWordOfALiveChainThatIsAMomentLate(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(2), true)
	s := w.fresh(time.Minute, add(1), add(2))
	a := w.submit(0, s)
	place := w.savedAt(a)
	w.Distance = func(from, to *sim.Node) time.Duration {
		if from.ID.Role == wire.RoleExecutor && to.ID.Role == wire.RoleGateway {
			return 250 * time.Millisecond
		}
		return 0
	}
	w.runToSlot(place.Slot + w.Network.Params.Deadline)
	u := w.await(time.Second, a)
	w.Distance = nil
	require.Len(t, u.Outcomes, 1)
	w.requireAbort(s, u, wire.TimedOut, 2)
}

func TestAnEarlyNoIsProvenAtTheUsualPaceOfSlots(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(2), true)
	s, p := w.fresh(time.Minute, call{chain: 1, method: "fail"}, add(2)), w.Network.Params
	w.requireAbort(s, w.await(time.Duration(p.Deadline)*p.SlotInterval()+time.Second, w.submit(0, s)), wire.Failed, 1)
}

func TestTheLogProvesTheExpiryOfWhatADeadChainNeverGot(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(2), true)
	s, transaction := w.fresh(time.Second, add(1), add(2)), w.sign(time.Second, add(2))
	w.Run(1500 * time.Millisecond)
	u := w.await(time.Second, w.submit(0, s))
	require.Equal(t, []int{int(gateway.Expired), 1, 1}, []int{int(u.Stage), len(u.Absences), len(u.LogProofs)})
	abort, err := w.settle(s, u)
	require.NoError(t, err)
	require.Nil(t, abort)

	_, err = w.settle(transaction, gateway.Update{LogProofs: u.LogProofs})
	require.Error(t, err, "a transaction commits without a verdict")
}

func TestTheLogProvesNoAbortOfACopyOfWhatCommittedLongBefore(t *testing.T) {
	w := newWorld(t)
	s := w.sign(5*time.Minute, add(1), add(2))
	w.commits(time.Second, w.submit(1, s))
	w.commits(time.Second, w.stream(8*time.Second, 100*time.Millisecond, add(1), add(2))...)
	w.isolateChains(true)
	other := w.sign(time.Minute, add(1), add(2))
	w.send(add(1)) // an idle lane seals at once, and the next two then share a batch
	again, aborted := w.submit(0, s), w.submit(0, other)
	u := w.await(6*time.Second, aborted)
	w.requireAbort(other, u, wire.TimedOut, 1)
	w.Run(2 * time.Second)
	require.Equal(t, gateway.Saved, again.last().Stage)
	require.Equal(t, again.last().Place, u.Place)
	_, err := w.settle(s, u)
	require.ErrorIs(t, err, proof.ErrAllYes)
	w.isolateChains(false)
	w.commits(10*time.Second, again)
}

func TestALogProofMustCoverEveryPlaceThatTheChainCanGive(t *testing.T) {
	w := newWorld(t)
	w.isolateChains(true)
	s, unsent := w.fresh(time.Second, add(1), add(2)), w.fresh(time.Minute, add(1), add(2))
	place, deadline := w.savedAt(w.submit(0, s)), w.Network.Params.Deadline
	judge := func(s *wire.Submission, at wire.Place, until wire.Slot) error {
		_, err := w.settle(s, gateway.Update{LogProofs: []wire.LogProof{
			{Chain: 1, Copy: at, Until: until}, {Chain: 2, Copy: at, Until: until},
		}})
		return err
	}
	require.ErrorIs(t, judge(s, place, place.Slot+deadline), proof.ErrNotFinal)
	require.ErrorIs(t, judge(s, wire.Place{}, place.Slot), proof.ErrEarly, "it has not expired")
	w.runToSlot(place.Slot + deadline)
	require.Error(t, judge(s, place, place.Slot+deadline-1))
	require.ErrorIs(t, judge(unsent, place, place.Slot+deadline), proof.ErrNoCopy)
	require.ErrorIs(t, judge(unsent, wire.Place{}, place.Slot+deadline), proof.ErrEarly)
	require.ErrorIs(t, judge(s, wire.Place{}, place.Slot+1), proof.ErrEarly, "an entry may still be open")
	require.NoError(t, judge(s, wire.Place{}, place.Slot+deadline))
	require.NoError(t, judge(s, place, place.Slot+deadline))
}

func TestAPageWithAGapOrAChangeIsRefused(t *testing.T) {
	w := newWorld(t)
	attempts := w.stream(500*time.Millisecond, 5*time.Millisecond, add(1), add(2))
	w.commits(time.Second, attempts...)
	// The sequencers' pages have 64 slots, and an answer goes back to the start of one.
	slot := attempts[slices.IndexFunc(attempts, func(a *attempt) bool { return a.last().Place.Slot%64 > 40 })].last().Place.Slot
	page, err := w.Page(1, slot)
	require.NoError(t, err)
	require.Greater(t, len(page.Found.Slices), 4)
	reported := slices.IndexFunc(page.Found.Slices, func(s wire.ProvenSlice) bool { return len(s.Slice.Reports) > 0 })
	for name, spoil := range map[string]func(s []wire.ProvenSlice) []wire.ProvenSlice{
		"empty":         func([]wire.ProvenSlice) []wire.ProvenSlice { return nil },
		"too early":     func(s []wire.ProvenSlice) []wire.ProvenSlice { return s[1:] },
		"a gap":         func(s []wire.ProvenSlice) []wire.ProvenSlice { return append(s[:1], s[2:]...) },
		"no verdicts":   func(s []wire.ProvenSlice) []wire.ProvenSlice { s[reported].Slice.Reports = nil; return s },
		"another time":  func(s []wire.ProvenSlice) []wire.ProvenSlice { s[1].Header.Time--; return s },
		"not final":     func(s []wire.ProvenSlice) []wire.ProvenSlice { s[0].Finality.Votes = nil; return s },
		"another chain": func(s []wire.ProvenSlice) []wire.ProvenSlice { s[1].Topic = 2; return s },
	} {
		var found wire.FoundSlices
		require.NoError(t, codec.Decode(codec.Encode(page.Found), &found))
		found.Slices = spoil(found.Slices)
		_, err := proof.VerifyPage(w.Network, 1, slot, &found)
		require.Error(t, err, name)
	}
}

func TestAnInquestReadsNoFurtherBackThanThePeriodOfValidity(t *testing.T) {
	skipIfShort(t)
	w := newWorld(t)
	w.commits(time.Second, w.stream(20*time.Second, 20*time.Millisecond, add(1), add(2))...)
	w.isolate(w.Network.Executors(2), true)
	var attempts []*attempt
	for range 20 {
		attempts = append(attempts, w.submit(0, w.fresh(time.Minute, add(1), add(2))))
	}
	for _, a := range attempts {
		require.Len(t, w.await(6*time.Second, a).LogProofs, 1)
	}
	perSecond := float64(time.Second / w.Network.Params.SlotInterval())
	require.LessOrEqual(t, w.metric("inquest_slices_total"), 2*perSecond+2*wire.MaxFoundSlices, "once for them all")
}

func TestAnEndingIsGivenWithoutSendingAndDoesNotHoldUpTheSubmission(t *testing.T) {
	w := newWorld(t)
	s := w.fresh(time.Minute, add(1), add(2))
	ending := func(g *gateway.Gateway, done func(*gateway.Update, *refusal.Error)) { g.Ending("", &s.Header, done) }
	_, no := ask(w, 0, ending)
	require.Equal(t, refusal.NotFound, no.Code)
	w.requireTotal(0, 1, 0)

	var early *gateway.Update
	w.on(0, func(g *gateway.Gateway) { ending(g, func(u *gateway.Update, _ *refusal.Error) { early = u }) })
	w.commits(time.Second, w.submit(0, s))
	require.Len(t, early.Outcomes, 2)
	later, no := ask(w, 1, ending)
	require.Nil(t, no)
	require.Len(t, later.Outcomes, 2)
	require.Zero(t, w.status().InFlight)
}

func TestWhatAbortedIsNotCalledExpiredWhileAllItsChainsAreDead(t *testing.T) {
	w := newWorld(t)
	w.isolateChains(true)
	s := w.fresh(time.Second, add(1), add(2))
	first := w.await(6*time.Second, w.submit(0, s))
	w.Run(2 * time.Second)
	late := w.await(time.Second, w.submit(1, s))
	w.requireAbort(s, late, wire.TimedOut, 1)
	require.Equal(t, first.Abort, late.Abort)
}

func TestAResendWhileAllChainsAreDeadHearsTheFirstCopysReason(t *testing.T) {
	w := newWorld(t)
	s := w.fresh(time.Minute, call{chain: 1, method: "fail"}, add(2))
	first := w.await(time.Second, w.submit(0, s))
	w.isolateChains(true)
	again := w.await(6*time.Second, w.submit(1, s))
	w.requireAbort(s, again, wire.Failed, 1)
	require.Equal(t, first.Place, again.Place)
}

// The log's time may also leap over a whole lifetime, when it follows the sequencers' clocks.
func TestTheLogProvesAnExpiryThatIsLongAgoButFewSlicesBack(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Params.LifetimeSeconds = 10 })
	w.isolate(w.Network.Executors(2), true)
	s := w.fresh(time.Second, add(1), add(2))
	w.Run(12 * time.Second)
	u := w.await(2*time.Second, w.submit(0, s))
	require.Equal(t, gateway.Expired, u.Stage)
	abort, err := w.settle(s, u)
	require.NoError(t, err)
	require.Nil(t, abort)
}

// On saturated cores each message waits for its receiver's turn, and a proof takes many in a row.
func TestAnAbortIsProvenWithinASecondOfTheDeadlineThoughAnswersAreSlow(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Params = wire.DefaultParams() })
	w.commits(time.Second, w.stream(3*time.Second, 16*time.Millisecond, add(1), add(2))...)
	w.isolate(w.Network.Executors(2), true)
	s := w.fresh(time.Minute, add(1), add(2))
	a := w.submit(1, s)
	place := w.savedAt(a)
	w.Distance = func(from, _ *sim.Node) time.Duration {
		if from == w.secondGateway() {
			return 250 * time.Millisecond
		}
		return 0
	}
	w.runToSlot(place.Slot + w.Network.Params.Deadline)
	u := w.await(time.Second, a)
	w.Distance = nil
	w.requireAbort(s, u, wire.TimedOut, 2)
}
