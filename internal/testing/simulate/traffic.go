package simulate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

// submission is one distinct submission, and all that is known of its fate.
type submission struct {
	*wire.Submission
	id    wire.ID
	plan  *traffic.Plan
	calls []*call // the first, and perhaps a copy
	// caller hands it to gateways.
	caller int

	places  []wire.Place   // at which it was called saved
	beliefs []bool         // for each ending that a client believed, whether it was a commit
	absent  []wire.ChainID // the chains that a client believed never to have given it a place
	proven  *proof.Leg     // the last outcome on an honest chain that a client believed

	// What a lying gateway did with it: ordered a copy, or one in which not all legs were sound and together.
	replayed, mangled bool
	// sound lists the chains for which a lying gateway made a well-formed entry.
	sound []wire.ChainID
}

// source draws a run's traffic, and gives it to the checker again.
type source struct {
	*run
	users       []*sig.Key
	stamped     float64 // the share of calls that read the time in any case
	open        float64 // the share of bundles whose payments are of an open amount
	submissions []*submission
	byID        map[wire.ID]*submission
}

var stateQuestion = wire.Question{Query: queryState}

func newSource(r *run) *source {
	s := &source{run: r, byID: map[wire.ID]*submission{}, stamped: pick(r, 0, 0, 0, 0.7), open: pick(r, 0, 0.2, 0.6)}
	for user := range pick(r, 2, 5, 12) {
		s.users = append(s.users, sig.NewKey(sig.Seed{byte(user)}))
	}
	return s
}

// Plan implements check.Source.
func (s *source) Plan(number uint64) *traffic.Plan { return s.submissions[number].plan }

// Read implements check.Source. Every question is the same.
func (s *source) Read(uint64) traffic.Read {
	return traffic.Read{Questions: slices.Repeat([]traffic.Question{{Question: stateQuestion}}, s.Network.ChainCount())}
}

// NewModel implements check.Source.
func (s *source) NewModel(chain wire.ChainID) (*traffic.Model, error) {
	return traffic.NewModel(tokens, chain, nil)
}

// scheduleTraffic sends bursts throughout the storm, so that calls meet in a slot and behind holds.
func (r *run) scheduleTraffic() {
	bundles, burst := pick(r, 0.3, 0.6, 0.9), pick(r, 1, 4, 10)
	for range 8 + r.Rand.IntN(24) {
		at := 100*ms + r.Upto(r.calmAt-200*ms)
		for range 1 + r.Rand.IntN(burst) {
			r.After(at+r.Upto(30*ms), func() { r.offer(r.traffic.draw(r.Chance(bundles))) })
		}
		if r.traffic.hasKeys() {
			r.After(r.Upto(at), r.traffic.offerKeyChange)
		}
		for range 2 {
			r.After(at+r.Upto(300*ms), r.drawRead)
		}
	}
}

// offer hands a submission to a client, to the lying gateway, or to both.
func (r *run) offer(s *submission) {
	if r.swindler != nil {
		r.swindler.target(s)
	}
	if r.crook != nil && r.Chance(0.3) {
		if r.crook.take(s); r.Chance(0.5) {
			return
		}
	}
	r.call(s)
	if r.Chance(0.2) {
		r.callLater(s, r.Upto(pick(r, 0, 30*ms, 2*time.Second)))
	}
	r.rideFree(s.Header.Legs[0].Chain)
}

// draw makes a submission that conserves the sum of all purses. In a bundle the first leg pays the others.
func (s *source) draw(bundle bool) *submission {
	plan, chains := new(traffic.Plan), []wire.ChainID{pick(s.run, s.honestChains...)}
	if bundle {
		chains = shuffled(s.run, s.chains())[:2+s.Rand.IntN(s.Network.ChainCount()-1)]
		if s.Chance(0.5) {
			plan.Decider = pick(s.run, chains...)
		}
	}
	steps := make([][]step, len(chains))
	open := bundle && !s.drops.uncontended && !s.registry.Rules().Legacy() && s.Chance(s.open)
	if open {
		setter, most := s.Rand.IntN(len(chains)), 2+s.Rand.Uint64N(firstSum/3)
		plan.Amounts = wire.OpenAmounts{{Name: openAmount, Setter: chains[setter], Min: s.Rand.Uint64N(2), Max: most}}
		steps[setter] = []step{{Op: opSet, Key: s.key(purses), Amount: most + 2}}
	}
	for i, chain := range chains {
		amount := 1 + s.Rand.Uint64N(firstSum/2)
		steps[0] = append(steps[0], step{Op: opTake, Key: s.payer(), Amount: amount, Open: open})
		if i > 0 {
			steps[0] = append(steps[0], step{Op: opSend, Chain: chain, Amount: amount})
			steps[i] = append(steps[i], step{Op: opReceive, Chain: chains[0]})
			plan.Messages = append(plan.Messages, wire.LegMessage{From: chains[0], To: chain, Data: remittance(amount)})
		}
		steps[i] = append(steps[i], step{Op: opAdd, Key: s.key(purses), Amount: amount, Open: open})
		for !s.drops.uncontended && s.Chance(0.4) {
			steps[i] = append(steps[i], s.drawStep())
		}
		if !s.drops.uncontended && s.Chance(s.stamped) {
			steps[i] = append(steps[i], step{Op: opStamp})
		}
		steps[i] = s.drawAlarm(steps[i])
	}
	if leg := s.Rand.IntN(len(chains)); s.Chance(0.1) && chains[leg] != s.forged {
		flaw := pick(s.run, flaws...)
		steps[leg], plan.Culprit, plan.FailureCode = append(steps[leg], flaw.step), chains[leg], flaw.err.Code
	}
	return s.sign(plan, chains, steps,
		pick(s.run, 60*ms, time.Second, 4*time.Second, time.Minute, time.Minute, time.Minute), s.vary)
}

// invent makes a transaction that is no part of the traffic, so that not even a lying gateway orders it.
func (s *source) invent(chain wire.ChainID, steps []step) *submission {
	made := s.sign(new(traffic.Plan), []wire.ChainID{chain}, [][]step{steps}, time.Minute)
	s.submissions = s.submissions[:len(s.submissions)-1]
	delete(s.byID, made.id)
	return made
}

// flaws are steps that fail in any state.
var flaws = []struct {
	step step
	err  *app.Error
}{{step{Op: opRefuse}, errRefused}, {step{Op: opPanic}, app.ErrPanic}, {step{Op: opReceive}, app.ErrMessages}}

func (s *source) chains() (all []wire.ChainID) {
	for chain := range s.Network.ChainCount() {
		all = append(all, wire.ChainID(chain+1))
	}
	return all
}

func (s *source) key(count int) uint8 { return uint8(s.Rand.IntN(count)) }

// payer draws the counter that a payment comes from. Calls queue for a purse that has run dry, and brim never does.
func (s *source) payer() uint8 {
	if s.drops.uncontended {
		return brim
	}
	return s.key(purses)
}

func (s *source) drawStep() step {
	amount := 1 + s.Rand.Uint64N(firstSum)
	return pick(s.run,
		step{Op: opStir, Key: s.key(registers), Amount: amount}, step{Op: opStir, Amount: amount},
		step{Op: opPeek, Key: s.key(registers)}, step{Op: opCount, Key: s.key(purses)},
		step{Op: pick(s.run, opAdd, opTake), Key: brim, Amount: amount}, step{Op: opStamp},
		step{Op: opHoard, Key: s.key(registers), Amount: pick(s.run, 0, 10*amount)})
}

func (s *source) sign(plan *traffic.Plan, chains []wire.ChainID, steps [][]step, life time.Duration, edits ...legEdit) *submission {
	plan.Number = uint64(len(s.submissions))
	body := &wire.Submission{Header: wire.Header{
		Network: s.Network.ID, Expiry: wire.TimeOf(s.clientTime().Add(life)), Decider: plan.Decider, Messages: plan.Messages,
		Amounts: plan.Amounts,
	}}
	if s.Chance(0.2) || (!s.registry.Rules().Legacy() && s.Chance(0.7)) { // or else it is valid for the whole lifetime
		body.Header.NotBefore = wire.TimeOf(s.Now().Add(-pick(s.run, 0, 2*time.Second)))
	}
	binary.BigEndian.PutUint64(body.Header.Salt[:], plan.Number)
	var keys []*sig.Key
	for i, chain := range chains {
		user := s.Rand.IntN(len(s.users))
		leg, key := wire.Leg{Method: callDo, Args: asJSON(steps[i])}, s.users[user]
		for _, edit := range edits {
			key = cmp.Or(edit(&leg, steps[i]), key)
		}
		leg.Signer, keys = key.Public(), append(keys, key)
		if s.Chance(0.01) {
			leg.Memo = make([]byte, 40<<10) // enough for a lane of its own
		} else if chain == s.forged {
			leg.Memo = make([]byte, 2<<10) // so that the log takes several verdicts on it
		}
		plan.Legs = append(plan.Legs, planned(chain, user, &leg))
		body.Legs, body.Header.Legs = append(body.Legs, leg),
			append(body.Header.Legs, wire.LegRef{Chain: chain, Digest: leg.Digest()})
	}
	signed := &submission{Submission: body, id: body.Header.ID(), plan: plan}
	for i, key := range keys {
		s.signLeg(&body.Legs[i], key, signed)
		s.givePass(body, i)
	}
	s.submissions, s.byID[signed.id] = append(s.submissions, signed), signed
	return signed
}

// probe sends bundles that touch every honest chain and cannot fail, until one commits.
func (r *run) probe() (lacking func() string) {
	var c *call
	return func() string {
		if c != nil && c.committed() {
			return ""
		}
		if c == nil || c.over {
			c = r.call(r.traffic.sign(new(traffic.Plan), r.honestChains, make([][]step, len(r.honestChains)), patience))
		}
		return "no new bundle commits"
	}
}
