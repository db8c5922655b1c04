package simulate

import (
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/sim"
)

// When an era begins, the checks forget what its record gives up, and nothing else. All that clients were told before the first
// lost slot was final stays in the record that is checked at the end.

// enterEra takes the registry of a new era, before any node has it.
func (d *disaster) enterEra(next *wire.Network) {
	era, w := next.Eras()[len(next.Eras())-1], d.witness
	kept, last := w.head, era.Kept.Last()
	if shared, _ := next.KeptOf(d.registry.Era()); shared < kept {
		kept = shared
		d.saw("disaster/slots are lost")
	}
	d.note("an era begins after slot %d; lossless: %t, unwitnessed: %t", last.Slot, era.Lossless, era.Unwitnessed)
	d.holds(eraKeeps, era.Lossless || !d.vouched, "the record admits a loss, though enough honest sequencers have their disks")
	d.holds(eraKeeps, !era.Lossless || last.Slot >= w.head, "a lossless record ends at slot %d, but slot %d is final", last.Slot, w.head)
	if len(era.Kept.Tail) > 0 {
		d.saw("disaster/a notarized block is kept")
	}
	d.packs.endEra()
	d.registry.Adopt(next)
	if era.Unwitnessed {
		d.saw("disaster/clients get the era by hand")
		d.registryFile = next.Saved()
	}
	err := d.client.learn(next)
	d.holds(trueAnswers, err == nil, "a client cannot enter the era: %v", err)

	if kept < w.head {
		d.forgetAnswers(kept, d.log.finalAt[kept])
	}
	w.forgetPast(kept)
	d.log.noteLostPacks(kept)
	d.log.replayUpTo(last)
	w.head = max(w.head, last.Slot)
	d.logReader = newLogReader(d.run)
	if d.swindler != nil {
		d.swindler.terms, d.swindler.ahead = nil, nil
	}
	d.hoarder.showLater(last.Slot)
}

// forgetAnswers opens the calls again that may have been told of a slot past kept. The first of those was final at a moment.
func (r *run) forgetAnswers(kept wire.Slot, moment time.Duration) {
	for _, s := range r.traffic.submissions {
		settled := false
		for _, c := range s.calls {
			if c.Place.Slot > kept {
				c.Saved, c.Provisional, c.Place = record.Never, record.Never, wire.Place{}
			}
			if c.over && c.Ended >= moment && c.Fate != record.Refused {
				r.saw("disaster/an ending is taken back")
				c.over, c.outcomes, c.byLog = false, nil, false
				r.After(0, func() { r.try(s, c) })
			}
			settled = settled || (c.over && c.committed())
		}
		if s.places = slices.DeleteFunc(s.places, func(p wire.Place) bool { return p.Slot > kept }); !settled {
			s.beliefs, s.absent, s.proven = nil, nil, nil
			for _, chain := range s.Header.Chains() {
				delete(r.witness.facts, outcomeFact(chain, s))
			}
		}
	}
	r.reads = slices.DeleteFunc(r.reads, func(one *read) bool {
		return slices.ContainsFunc(one.reply.Readings, func(s wire.SignedReading) bool { return s.Statement.Slot > kept })
	})
}

// forgetPast drops what the witness knows of the slots past kept.
func (w *witness) forgetPast(kept wire.Slot) {
	lost := map[sig.Hash]bool{}
	for slot, header := range w.headers {
		if slot > kept {
			lost[header.Hash()] = true
			delete(w.headers, slot)
		}
	}
	maps.DeleteFunc(w.facts, func(f fact, value sig.Hash) bool { // a report's digest names the era
		return (f.what != outcomeOfSubmission && f.number > uint64(kept)) || strings.HasPrefix(f.what, reportOnBasis) ||
			(strings.HasPrefix(f.what, blockOfBatch) && lost[value])
	})
	w.head, w.lastBatch, w.signed = kept, min(w.lastBatch, kept), nil
	clear(w.admitted)
	clear(w.verdicts)
}

// watchEarlierEra takes a message of a node that has yet to hear of the present era.
func (w *witness) watchEarlierEra(sender *machine, m wire.Message) {
	if p, ok := m.(*wire.ProvenSlice); ok && !w.registry.LostSince(sender.learnt.Era()) {
		kept, _ := w.registry.KeptOf(sender.learnt.Era())
		w.holds(eraKeeps, p.Header.Slot <= kept, "%s has slot %d of an era that has ended without a loss at slot %d", sender, p.Header.Slot, kept)
	}
}

// replayUpTo has new twins run the log that ends with a block.
func (l *finalLog) replayUpTo(last *wire.BlockHeader) {
	old := *l
	*l = *newFinalLog(l.run)
	l.proposed, l.everProposed, l.shards = maps.Clone(old.everProposed), old.everProposed, old.shards
	l.finalize(last.Slot, last.Hash())
	copy(l.finalAt, old.finalAt)
	clear(l.proposed)
}

// hoarder keeps what was signed in one era, and shows it again in the next: to the nodes as a liar's messages, and to clients as
// a gateway would.
type hoarder struct {
	*run
	messages []hoarded
	headers  map[wire.Slot]wire.FinalHeader
	outcomes []*wire.SignedAttestation
}

type hoarded struct {
	from, to wire.NodeID
	message  wire.Message
}

func newHoarder(r *run) *hoarder {
	h := &hoarder{run: r, headers: map[wire.Slot]wire.FinalHeader{}}
	r.weather.add(&link{name: "hoarded message", hits: h.wants, also: func(from, to *sim.Node, m wire.Message) {
		const most = 2000
		h.messages = append(h.messages[max(len(h.messages)-most, 0):], hoarded{from.ID, to.ID, copyOf(m)})
	}})
	return h
}

func (h *hoarder) wants(from, _ *sim.Node, m wire.Message) bool {
	if h.inEarlierEra(h.byNode[from]) {
		return false
	}
	switch m := m.(type) {
	case *wire.ProvenSlice:
		h.headers[m.Header.Slot] = wire.FinalHeader{Header: m.Header, Finality: m.Finality}
		return h.Chance(0.2)
	case *wire.Vote, *wire.Proposal, *wire.Views, *wire.Certificate, *wire.ReportShare, *wire.ReportShares, *wire.Results:
		return true
	}
	return false
}

// showLater follows the beginning of an era after a slot.
func (h *hoarder) showLater(kept wire.Slot) {
	opens := max(h.registry.OrdersFrom().Std().Sub(h.Now()), 0)
	for _, old := range h.messages {
		h.After(pick(h.run, 0, opens)+h.Upto(3*time.Second), func() { h.resend(old) })
	}
	for slot, final := range h.headers {
		h.holds(lostStaysLost, slot <= kept || final.Finality.Verify(h.client.network, &final.Header) != nil, "a client verifies a lost slot")
	}
	outcomes := slices.DeleteFunc(h.outcomes, func(a *wire.SignedAttestation) bool { return a.Statement.Slot <= kept })
	h.After(opens, func() { h.showOutcomes(outcomes) })
	h.messages, h.outcomes = nil, nil
	clear(h.headers)
}

// resend has a liar of the sender's committee send a message again. Any gateway may lie.
func (h *hoarder) resend(old hoarded) {
	senders := h.where(func(m *machine) bool {
		return h.fellows(m.ID, old.from) && (m.liar != nil || (m.ID == old.from && m.ID.Role == wire.RoleGateway))
	})
	for _, to := range h.where(func(m *machine) bool { return m.ID == old.to && m.liar == nil && len(senders) > 0 }) {
		h.saw("lie/a message of an earlier era")
		to.Deliver(pick(h.run, senders...).ID, old.message)
	}
}

// showOutcomes puts lost outcomes beside a header of the new log, once that has come as far as they are.
func (h *hoarder) showOutcomes(lost []*wire.SignedAttestation) {
	h.onGateway(func(m *machine, g *gateway.Gateway) {
		judge, err := newBeliever(h.run).judge(accountOfUpdate(m, g))
		lost = slices.DeleteFunc(lost, func(a *wire.SignedAttestation) bool {
			if err != nil || a.Statement.Slot > judge.Slot {
				return false
			}
			h.saw("lie/a lost outcome")
			h.holds(lostStaysLost, judge.Check(a)[0] != nil, "a client believes the outcomes of the lost slot %d", a.Statement.Slot)
			return true
		})
	})
	if len(lost) > 0 {
		h.After(500*ms, func() { h.showOutcomes(lost) })
	}
}

func (r *run) inEarlierEra(m *machine) bool {
	return m.learnt != nil && m.learnt.Era() != r.registry.Era()
}
