package resolve_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
)

// story is a world with the default parameters, in which a report lands in the next slot unless its chain is cut off.
type story struct {
	*world
	t       *testing.T
	cutOff  wire.ChainID
	mail    []wire.Report
	pending []delivery
}

type legs = map[wire.ChainID][]op

func newStory(t *testing.T, edits ...func(*resolve.Config)) *story {
	return &story{t: t, world: newWorld(wire.DefaultParams(), func(c *resolve.Config) {
		for _, edit := range edits {
			edit(c)
		}
	}).endingWith(t)}
}

func limit(l resolve.Limit, value int) func(*resolve.Config) {
	return func(c *resolve.Config) {
		if c.Chain == 1 {
			c.Limits[l] = value
		}
	}
}

// send puts a submission into the next slot.
func (s *story) send(sender byte, decider wire.ChainID, calls legs) *submission {
	header, scripts := wire.Header{Expiry: timeOf(s.slot + 1000), Decider: decider}, map[wire.ChainID]script{}
	for id := wire.ChainID(1); id <= chainCount; id++ {
		if ops, ok := calls[id]; ok {
			header.Legs, scripts[id] = append(header.Legs, wire.LegRef{Chain: id}), script{Ops: ops}
		}
	}
	sub := s.make(header, sender, scripts)
	s.pending = append(s.pending, delivery{submission: sub})
	return sub
}

func (s *story) tx(sender byte, ops ...op) *submission { return s.send(sender, 0, legs{1: ops}) }

// bundle has a leg with ops on chain 1, and one that does nothing on another chain.
func (s *story) bundle(sender byte, other wire.ChainID, ops ...op) *submission {
	return s.send(sender, 0, legs{1: ops, other: nil})
}

func (s *story) run(slots int) {
	for range slots {
		made, err := s.step(s.mail, s.pending)
		require.NoError(s.t, err)
		s.mail, s.pending = slices.DeleteFunc(made, func(r wire.Report) bool { return r.Chain == s.cutOff }), nil
	}
}

// expect checks a submission's outcome on chain 1.
func (s *story) expect(sub *submission, cause wire.Cause, slot wire.Slot) final {
	s.t.Helper()
	history := s.chains[1].history
	at := slices.IndexFunc(history, func(f final) bool { return f.ID == sub.id })
	require.NotEqual(s.t, -1, at, "no outcome")
	require.Equal(s.t, []any{cause.String(), slot}, []any{history[at].Reason.Cause.String(), history[at].slot})
	return history[at]
}

func (s *story) first() replica { return s.chains[1].dense }

func TestLegsShareACounter(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	stuck := s.bundle(1, 2, take(0, 5))
	fits, never, maybe := s.bundle(2, 3, take(0, 3)), s.tx(3, take(0, 10)), s.tx(4, take(0, 4))
	s.run(201)
	s.expect(fits, wire.Committed, 2)
	s.expect(never, wire.Failed, 1)
	require.EqualValues(t, 2, s.expect(stuck, wire.TimedOut, 201).Culprit)
	s.expect(maybe, wire.Committed, 201)
	const rehearsals = 2 // one for each wait
	require.EqualValues(t, 4+2+rehearsals, s.first().Stats().Runs,
		"the waiting call ran again only when a holder resolved")
}

func TestOverflowWaitsForHolders(t *testing.T) {
	s := newStory(t)
	s.send(1, 0, legs{1: {add(0, app.MaxCounter-firstCount)}, 2: {take(0, 100)}})
	maybe, never := s.tx(2, add(0, 1)), s.tx(3, add(0, app.MaxCounter))
	s.run(2)
	s.expect(maybe, wire.Committed, 2)
	require.Equal(t, app.ErrOverflow.Code, s.expect(never, wire.Failed, 1).Reason.Name)
}

func TestACounterChangeWaitsWhileItsFateDependsOnAHolder(t *testing.T) {
	const room = app.MaxCounter - firstCount
	for name, c := range map[string]struct{ holder, waiter []op }{
		"gain": {[]op{add(0, 5)}, []op{take(0, firstCount+5)}},
		"loss": {[]op{take(0, 5)}, []op{add(0, room+5)}},
		"dip":  {[]op{take(0, firstCount), add(0, firstCount)}, []op{take(0, 1)}},
		"peak": {[]op{add(0, room), take(0, room)}, []op{add(0, 1)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.bundle(1, 2, c.holder...)
			waiter := s.tx(2, c.waiter...)
			s.run(2)
			s.expect(waiter, wire.Committed, 2)
		})
	}
}

func TestARecoveredBlockStillEndsTheRun(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.bundle(1, 3, set(0, 1))
	s.bundle(2, 2, set(1, 1))
	careless := s.tx(3)
	careless.scripts[1] = script{Ops: []op{get(0), get(1)}, Careless: true}
	const rehearsals = 2 // one for each wait
	s.run(2)
	require.EqualValues(t, 4+rehearsals, s.first().Stats().Runs, "it waited for the first key, not for the last")
	s.run(199)
	require.JSONEq(t, `"[1 9]"`, string(s.expect(careless, wire.Committed, 201).Result))
}

func TestALegStopsYieldingWhenTheWaiterLeaves(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.bundle(1, 2, add(0, 1))
	waiter := s.send(2, 0, legs{1: {get(0)}, 3: {take(0, 100)}})
	yielder := s.bundle(3, 3, add(0, 1))
	s.run(3)
	s.expect(waiter, wire.Failed, 2)
	s.expect(yielder, wire.Committed, 3)
}

func TestALegStopsYieldingWhenTheWaiterGivesUp(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	waiter := s.send(1, 1, legs{1: {get(0)}, 3: nil})
	s.bundle(2, 2, add(0, 1))
	s.run(2)
	yielder := s.bundle(3, 3, add(0, 1))
	s.run(30)
	s.expect(waiter, wire.Conflict, 2+s.params.Patience+1)
	s.expect(yielder, wire.Committed, 2+s.params.Patience+1)
}

func TestOnlyABlockedCallStallsItsSender(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.bundle(1, 2, set(0, 1))
	s.send(1, 1, legs{1: {set(1, 1)}, 2: nil})
	free, blocked, behind, stranger := s.tx(1, set(3, 2)), s.tx(1, get(0)), s.tx(1, get(2)), s.tx(2, get(2))
	s.run(201)
	s.expect(free, wire.Committed, 1)
	s.expect(stranger, wire.Committed, 1)
	s.expect(blocked, wire.Committed, 201)
	s.expect(behind, wire.Committed, 201)
	const rehearsals, forecasts = 2, 1
	require.EqualValues(t, 6+rehearsals+forecasts, s.first().Stats().Runs)
}

func TestUnderTheFourthRulesOnlyABlockedCallStallsItsSenderOnAContendedChain(t *testing.T) {
	s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = true, []wire.ChainID{2} })
	s.under(fourthRules)
	s.cutOff = 2
	s.bundle(1, 2, set(0, 1))
	s.send(1, 1, legs{1: {set(1, 1)}, 2: nil})
	free, blocked, behind, stranger := s.tx(1, set(1, 2)), s.tx(1, get(0)), s.tx(1, get(2)), s.tx(2, get(2))
	s.run(201)
	s.expect(free, wire.Committed, 1)
	s.expect(stranger, wire.Committed, 1)
	s.expect(blocked, wire.Committed, 201)
	s.expect(behind, wire.Committed, 201)
	const rehearsals = 2
	require.EqualValues(t, 6+rehearsals, s.first().Stats().Runs)
}

func TestOnAContendedChainOnlyABlockedCallStallsItsSender(t *testing.T) {
	s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = true, []wire.ChainID{2} })
	s.cutOff = 2
	s.bundle(1, 2, set(0, 1))
	s.send(1, 1, legs{1: {set(1, 1)}, 2: nil})
	free, blocked, behind, stranger := s.tx(1, set(3, 2)), s.tx(1, get(0)), s.tx(1, get(2)), s.tx(2, get(2))
	s.run(201)
	s.expect(free, wire.Committed, 1)
	s.expect(stranger, wire.Committed, 1)
	s.expect(blocked, wire.Committed, 201)
	s.expect(behind, wire.Committed, 201)
	const rehearsals, forecasts = 2, 1
	require.EqualValues(t, 6+rehearsals+forecasts, s.first().Stats().Runs)
}

func TestNewLegsYieldToAWaitingCall(t *testing.T) {
	s := newStory(t)
	s.bundle(1, 2, add(0, 1))
	reader, later := s.tx(1, set(0, 1)), s.bundle(3, 2, add(0, 1))
	s.run(3)
	s.expect(reader, wire.Committed, 2)
	s.expect(later, wire.Committed, 3)
}

func TestPatienceBreaksADeadlock(t *testing.T) {
	s := newStory(t)
	older := s.send(1, 1, legs{1: {set(0, 1)}, 2: {set(0, 1)}})
	younger := s.send(2, 2, legs{1: {set(0, 2)}, 2: {set(0, 2)}})
	s.run(30)
	s.expect(older, wire.Conflict, 2+s.params.Patience+1)
	s.expect(younger, wire.Committed, 2+s.params.Patience+2)
}

func TestALaggingChainsBundlesAbortInTheirOwnSlot(t *testing.T) {
	s := newStory(t)
	s.cutOff, s.lagFlag = 2, true
	s.bundle(1, 2)
	s.run(81)
	bundle := s.bundle(1, 2, set(0, 1))
	s.run(1)
	require.EqualValues(t, 2, s.expect(bundle, wire.Lagging, 82).Culprit)
	require.Zero(t, s.first().Stats().HeldKeys)
}

func TestAContendedChainGivesNoHostages(t *testing.T) {
	s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = true, []wire.ChainID{2} })
	write, read := s.bundle(1, 3, set(0, 1)), s.bundle(1, 3, get(0))
	mixed := s.send(1, 0, legs{1: {set(0, 1)}, 2: nil, 3: nil})
	counter, trusted := s.bundle(1, 3, take(1, 1)), s.bundle(1, 2, set(2, 1))
	deciding := s.send(1, 1, legs{1: {set(0, 1)}, 3: nil})
	s.run(3)
	for _, refused := range []*submission{write, read, mixed} {
		s.expect(refused, wire.NoHold, 2)
	}
	s.expect(counter, wire.Committed, 2)
	s.expect(trusted, wire.Committed, 2)
	s.expect(deciding, wire.Committed, 3)
}

func TestADeadChainsHoldOnACounterDelaysNobodyForLong(t *testing.T) {
	s := newStory(t, func(c *resolve.Config) { c.Contended = true })
	s.cutOff = 2
	s.bundle(1, 2, take(0, 5), add(0, 20))
	reads, sets := s.tx(2, get(0)), s.tx(3, set(0, 6))
	undercuts, needsGain, behind := s.tx(4, set(0, 4)), s.tx(5, take(0, 10)), s.tx(5, take(0, 1))
	deciding, yields := s.send(6, 1, legs{1: {get(0)}, 3: nil}), s.bundle(7, 3, add(0, 1))
	s.run(50)
	require.JSONEq(t, `"[9]"`, string(s.expect(reads, wire.Committed, 1).Result))
	s.expect(sets, wire.Committed, 1)
	end := 1 + s.params.Patience
	s.expect(undercuts, wire.Conflict, end)
	s.expect(needsGain, wire.Conflict, end)
	s.expect(behind, wire.Committed, end)
	s.expect(deciding, wire.Conflict, end+2)
	s.expect(yields, wire.Committed, end+2)
}

func TestRefusedLegsAreBounded(t *testing.T) {
	s := newStory(t, limit(resolve.OpenLegs, 1), limit(resolve.RefusedLegs, 2))
	var last *submission
	for range 10 {
		last = s.bundle(1, 2)
	}
	s.run(1)
	require.Equal(t, 2, s.first().Stats().RefusedLegs)
	s.expect(last, wire.Busy, 1)
	s.run(1)
	require.Zero(t, s.chains[2].dense.Stats().OpenLegs, "the other chain heard every no")
}

func TestLimitsRefuseWithBusy(t *testing.T) {
	holder := func(s *story) { s.bundle(1, 2, set(0, 1)) }
	reader := func(s *story) *submission { return s.tx(2, get(0)) } //nolint:unparam // used through the table
	decider := func(s *story) {
		s.send(1, 1, legs{1: {set(0, 1)}, 3: nil})
		s.cutOff = 1
		s.run(2)
	}
	leg := func(s *story) *submission { return s.bundle(2, 2) }
	for l, c := range map[resolve.Limit]struct {
		prepare func(*story)
		send    func(*story) *submission
	}{
		resolve.OpenLegs:           {holder, leg},
		resolve.LegsPerCounterpart: {holder, leg},
		resolve.OverdueLegs:        {func(s *story) { holder(s); s.run(40) }, leg},
		resolve.BacklogBytes:       {holder, reader},
		resolve.WaitingCalls:       {func(s *story) { holder(s); reader(s) }, reader},
		resolve.CallsPerSender:     {func(s *story) { holder(s); reader(s) }, reader},
		resolve.CallsPerKey:        {func(s *story) { holder(s); s.tx(3, get(0)) }, reader},
		resolve.ProvisionalCalls:   {decider, reader},
	} {
		t.Run(l.String(), func(t *testing.T) {
			s := newStory(t, limit(l, 1))
			s.cutOff = 2
			c.prepare(s)
			sub := c.send(s)
			slot := s.slot + wire.Slot(len(sub.scripts))
			s.run(2)
			require.Contains(t, s.expect(sub, wire.Busy, slot).Reason.Detail, l.String())
			require.EqualValues(t, 1, s.first().Stats().Refusals[l])
		})
	}
}

func TestVerdictsPastAFullReportGoInTheNext(t *testing.T) {
	s := newStory(t, limit(resolve.VerdictsPerReport, 2))
	bundles := []*submission{s.bundle(1, 2), s.bundle(2, 2), s.bundle(3, 2)}
	s.run(3)
	for i, slot := range []wire.Slot{2, 2, 3} {
		s.expect(bundles[i], wire.Committed, slot)
	}
}

func TestASilentCounterpartPilesNothingUpAndBlamesNoDecider(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	for range 90 {
		for range 10 { // all of this chain's legs, at twice the hot chain's peak rate
			s.send(1, 3, legs{1: {add(0, 1)}, 2: nil, 3: nil})
		}
		s.run(1)
	}
	require.Less(t, s.first().Stats().OpenLegs, 700)
	healthy := s.bundle(1, 3, add(0, 1))
	s.run(2)
	s.expect(healthy, wire.Committed, 92)
}

func TestAnotherChainsWordsBecomeValidText(t *testing.T) {
	s := newStory(t)
	s.cutOff, s.liar = 2, 2
	bundle := s.bundle(1, 2)
	s.run(1)
	s.mail = []wire.Report{{Chain: 2, Slot: 1, Verdicts: []wire.Verdict{{
		ID: bundle.id, Place: wire.Place{Slot: 1}, Chains: []wire.ChainID{1, 2},
		Reason: wire.Reason{Cause: wire.Failed, Name: "n\xffo", Detail: "\xc3"},
	}}}}
	s.run(1)
	require.Equal(t, wire.Reason{Cause: wire.Failed, Name: "no"}, s.expect(bundle, wire.Failed, 2).Reason)
}

func TestStepRefusesWhatCannotBe(t *testing.T) {
	s := newStory(t)
	s.bundle(1, 2)
	s.run(1)
	r := s.first()
	_, err := r.step(resolve.Input{Slot: 1})
	require.ErrorContains(t, err, "cannot step")
	_, err = r.step(resolve.Input{Slot: r.NextTimer() + 1})
	require.ErrorContains(t, err, "cannot step")

	other := *r.Unconfirmed()[0]
	other.Verdicts = nil
	_, err = r.step(resolve.Input{Slot: 2, Reports: []wire.Report{other}})
	require.ErrorIs(t, err, resolve.ErrDiverged)
}

func TestIDsAreRememberedUntilTheyExpire(t *testing.T) {
	s := newStory(t)
	var subs []*submission
	for range 100 {
		subs = append(subs, s.tx(1))
	}
	s.run(1000)
	s.pending = []delivery{{submission: subs[0], gateway: 3}}
	s.run(1)
	require.Empty(t, s.chains[1].copies, "an expired entry is no copy")
	require.True(t, s.first().Remembers(subs[99].id, subs[99].header.Expiry))
	s.run(10)
	s.tx(1)
	s.run(1)
	require.Equal(t, 1, s.first().Stats().IDs)
	require.Len(t, s.chains[1].history, 101)
}

func TestAChangedSnapshotIsRefusedOrHasAnotherDigest(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.bundle(1, 2, set(0, 1), take(1, 2))
	s.send(2, 1, legs{1: {add(2, 1)}, 3: nil})
	s.send(2, 1, legs{1: nil, 2: nil})
	s.run(1)
	s.tx(3, get(0))
	s.tx(3)
	s.tx(4, add(2, 1))
	s.run(1)
	config, snapshot, ids := s.chains[1].config, s.first().Snapshot(), s.first().IDs()
	require.NotContains(t, string(snapshot), "a memo")
	detect := func(snapshot []byte, ids []resolve.IDChunk) {
		if restored, err := versioned.Restore(config, s.slot, snapshot, ids); err == nil {
			require.NotEqual(t, s.first().Digest(), restored.Digest())
		}
	}
	for i := range snapshot {
		for _, flip := range []byte{1, 2, 4, 0x80} {
			changed := bytes.Clone(snapshot)
			changed[i] ^= flip
			detect(changed, ids)
		}
		detect(snapshot[:i], ids)
	}
	detect(snapshot, nil)
	detect(snapshot, slices.Concat(ids, ids))
	for i := range ids[0].Records {
		changed := slices.Clone(ids)
		changed[0].Records = bytes.Clone(changed[0].Records)
		changed[0].Records[i]++
		detect(snapshot, changed)
	}
}
