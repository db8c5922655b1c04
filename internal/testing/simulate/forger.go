package simulate

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// forger is a chain whose executors all lie. It runs no call, and signs with all their keys whatever verdicts might
// set the other chains apart, and whatever outcomes might mislead their users.
type forger struct {
	*run
	sections           map[sig.Hash][]byte // pushed, by root
	planned            []plannedVerdict
	withdrawals        []plannedWithdrawal
	admitted, lastWork wire.Slot
	silentUntil        wire.Slot
}

// plannedVerdict goes into the reports of a few slots, since not every report is admitted.
type plannedVerdict struct {
	wire.Verdict
	from wire.Slot
}

const verdictSlots, floodVerdicts = 3, 1000

func (r *run) forger(seat wire.NodeID) {
	f := &forger{run: r, sections: map[sig.Hash][]byte{}}
	r.add(seat, &liar{start: func(cfg node.Config) (node.Core, error) {
		log := follower.New(cfg,
			follower.Options{Topic: seat.Chain, After: f.admitted, EverySlot: true, Deliver: f.deliver})
		return sim.Receiver(func(from wire.NodeID, m wire.Message) {
			switch m := m.(type) {
			case *wire.ProvenSlice:
				log.Receive(from, m)
			case *wire.AskOutcomes:
				f.answer(from, m)
			case *wire.Push:
				gateway, _ := m.Origin(from)
				f.sections[dispersal.SectionRoot(r.registry.CodingFor(gateway), m.Section)] = m.Section
			}
		}), nil
	}})
	for _, other := range r.Network.Executors(seat.Chain).Nodes[1:] {
		r.add(other, &liar{start: func(node.Config) (node.Core, error) {
			return sim.Receiver(func(from wire.NodeID, m wire.Message) {
				if ask, ok := m.(*wire.AskOutcomes); ok {
					f.answer(from, ask)
				}
			}), nil
		}})
	}
}

func (f *forger) deliver(p *wire.ProvenSlice) {
	slot := p.Header.Slot
	for _, report := range p.Slice.Reports {
		if report.MadeBy(f.forged) {
			f.admitted = report.Slot
		}
	}
	for _, batch := range p.Slice.Batches {
		f.lastWork = slot
		for _, e := range wire.Entries(f.sections[batch.Header.Sections[0].Root]) {
			f.tell(wire.NodeID{Role: wire.RoleGateway, Index: batch.Header.Lane.Gateway}, e.Header.ID())
			f.plan(wire.Verdict{
				ID: e.Header.ID(), Place: wire.Place{Slot: slot, Batch: batch.Index}, Chains: e.Header.Chains(),
			}, e.Header.Amounts)
			f.planWithdrawal(e.Header, wire.Place{Slot: slot, Batch: batch.Index})
		}
	}
	if !f.calm() && f.Chance(0.01) {
		f.silentUntil = slot + 2*f.Network.Params.ReportAge
	}
	f.planned = slices.DeleteFunc(f.planned, func(v plannedVerdict) bool { return v.from+verdictSlots <= slot })
	report := wire.Report{Chain: f.forged, Slot: slot, Prev: f.admitted, Withdrawals: f.dueWithdrawals(slot)}
	for _, v := range f.planned {
		if v.from <= slot {
			report.Verdicts = append(report.Verdicts, v.Verdict)
		}
	}
	if !f.calm() && f.lie("forger floods", 0.05) {
		report.Verdicts = slices.Repeat([]wire.Verdict{{Chains: f.traffic.chains(), Reason: falseNo}}, floodVerdicts)
	}
	if slot >= f.silentUntil && (len(report.Verdicts)+len(report.Withdrawals) > 0 || f.lastWork > f.admitted) {
		f.sign(report)
	}
}

// plan takes a true yes, and plans up to three verdicts in its place, each for now or for around the deadline.
func (f *forger) plan(yes wire.Verdict, amounts wire.OpenAmounts) {
	for range pick(f.run, 0, 1, 1, 2, 3) {
		v := plannedVerdict{yes, yes.Place.Slot}
		for _, a := range amounts {
			if a.Setter == f.forged {
				v.Values = []uint64{a.Min + f.Rand.Uint64N(a.Max-a.Min+1)}
			}
			if f.lie("forger gives false values", 0.4) {
				v.Values = pick(f.run, nil, []uint64{a.Max + 1}, []uint64{a.Min - 1}, []uint64{a.Max, a.Max})
			}
		}
		if f.lie("forger is late", 0.3) {
			v.from += f.Network.Params.Deadline - wire.Slot(f.Rand.IntN(5))
		}
		if f.lie("forger says no", 0.3) {
			v.Reason = falseNo
			v.Reason.Cause = pick(f.run, wire.Failed, wire.TimedOut, 200)
		}
		if f.lie("forger misnames a bundle", 0.3) {
			pick(f.run,
				func() { v.Chains = some(f.run, yes.Chains) }, func() { v.Place.Batch++ },
				func() { v.Chains = append(slices.Clone(yes.Chains), pick(f.run, 0, yes.Chains[0], 99)) })()
		}
		f.planned = append(f.planned, v)
	}
}

// sign sends a report to some sequencers, and perhaps its opposite to the others.
func (f *forger) sign(report wire.Report) {
	sequencers := shuffled(f.run, f.Network.Sequencers().Nodes)
	send := func(to []wire.NodeID) {
		digest := report.Digest(f.registry)
		for _, seat := range f.Network.Executors(f.forged).Nodes {
			signature := wire.Endorsement{Index: seat.Index, Signature: sim.Key(seat).Sign(digest)}
			f.Node(seat).Send(&wire.ReportShare{Report: report, Endorsement: signature}, to...)
		}
	}
	send(sequencers[:len(sequencers)/2])
	if len(report.Verdicts) > 0 && f.lie("forger equivocates", 0.2) {
		flip(&report.Verdicts[0].Reason)
	}
	send(sequencers[len(sequencers)/2:])
}

func (f *forger) answer(gateway wire.NodeID, ask *wire.AskOutcomes) {
	for _, wanted := range ask.IDs {
		f.tell(gateway, wanted.ID)
	}
}

// tell gives a gateway any word on a submission, or none.
func (f *forger) tell(gateway wire.NodeID, id wire.ID) {
	s := f.traffic.byID[id]
	if s == nil || f.Chance(0.4) {
		return
	}
	slot := f.witness.head
	outcome := wire.Outcome{ID: id, Place: pick(f.run, append([]wire.Place{{Slot: slot}}, s.places...)...)}
	switch {
	case s.proven != nil && f.Chance(0.3): // it goes along with an honest chain
		outcome, slot = s.proven.Outcome, s.proven.Attestation.Slot
	case f.lie("forger signs an absence", 0.25):
		absence := wire.AbsenceOf(f.Network, f.forged, id, s.Header.Expiry)
		f.signAll(gateway, &absence, func(signature wire.TreeSignature) wire.Message {
			return &wire.Unresolved{Slot: slot, IDs: []wire.Standing{{ID: id, State: wire.IDExpired, Signature: signature}}}
		})
		return
	case f.lie("forger signs an abort", 0.6):
		outcome.Reason, outcome.Culprit = wire.Reason{Cause: wire.Busy}, pick(f.run, s.Header.Chains()...)
	}
	if f.lie("forger names a future slot", 0.2) {
		slot += pick[wire.Slot](f.run, 2, 1<<62)
	}
	list, attestation := wire.Outcomes{outcome}, attestationOf(f.forged, slot, outcome)
	f.signAll(gateway, &attestation, func(signature wire.TreeSignature) wire.Message {
		return &wire.Results{Attestation: attestation, Signature: signature, Excerpt: list.Excerpt(list.Tree(), []uint32{0})}
	})
}

// signAll has each of the chain's executors send its signature of a statement.
func (f *forger) signAll(to wire.NodeID, s wire.Statement, message func(wire.TreeSignature) wire.Message) {
	for _, seat := range f.Network.Executors(f.forged).Nodes {
		f.Node(seat).Send(message(f.registry.Sign(seat.Index, sim.Key(seat), s)), to)
	}
}
