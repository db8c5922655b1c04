package simulate

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// swindler is a gateway that lies to clients. It holds the key of every lying executor, and of every executor that has
// been replaced. It makes up answers, of which a client may believe only those that happen to be true.
type swindler struct {
	*run
	terms []term // the last is the present
	ahead map[wire.Attestation]*overheard
}

// term is a registry, and the newest final header that has it.
type term struct {
	registry *wire.Network
	last     wire.FinalHeader
}

// follow takes each new slot.
func (w *swindler) follow(p *wire.ProvenSlice) {
	w.passOffDropped(p)
	if p.Header.Registry != w.registry.Registry() {
		return
	}
	if len(w.terms) == 0 || w.terms[len(w.terms)-1].last.Header.Registry != p.Header.Registry {
		w.terms = append(w.terms, term{registry: w.registry.Clone()})
	}
	if last := &w.terms[len(w.terms)-1].last; p.Header.Slot > last.Header.Slot {
		*last = wire.FinalHeader{Header: p.Header, Finality: p.Finality}
	}
}

// target lies about a submission a few times, from before it has a place until after its deadline.
func (w *swindler) target(s *submission) {
	p := w.Network.Params
	for range 4 {
		w.After(w.Upto(pick(w.run, 100*ms, 3*time.Duration(p.Deadline)*p.SlotInterval(), w.calmAt)), func() {
			if len(w.terms) > 0 {
				pick(w.run, w.falseEnding, w.falseEnding, w.falseEnding, w.falseRead)(s)
			}
		})
	}
}

// scene draws the term whose keys are to sign, a victim, and what that is shown of the log.
func (w *swindler) scene() (keys term, victim *believer, shown account) {
	present := w.terms[len(w.terms)-1]
	keys, victim = pick(w.run, w.terms...), pick(w.run, w.client, newBeliever(w.run))
	shown = account{registry: w.registry, finalHeader: codec.Encode(&present.last)}
	if victim == w.client || keys.registry == present.registry {
		return keys, victim, shown
	}
	// A new client can be kept from learning of a replacement, but only for as long as a header counts as recent.
	if present.last.Header.Registry == w.registry.Registry() && w.Chance(0.5) {
		shown.registry = keys.registry
	} else if w.Chance(0.5) {
		shown = account{registry: keys.registry, finalHeader: codec.Encode(&keys.last)}
		victim.later = keys.last.Header.Time.Std().Sub(w.Now()) + proof.MaxAge + ms
	}
	return keys, victim, shown
}

// sign returns a quorum's signatures, with the keys of a term as far as the swindler has them, and whether it had.
func (w *swindler) sign(keys term, statement wire.Statement) (signatures []wire.TreeSignature, ok bool) {
	chain, _ := statement.Subject()
	committee := keys.registry.Executors(chain)
	for _, seat := range committee.Nodes {
		if key := w.stolen(seat, keys.registry.Member(seat).Key); key != nil && len(signatures) < committee.Quorum {
			signatures = append(signatures, w.registry.Sign(seat.Index, key, statement))
		}
	}
	if ok = len(signatures) == committee.Quorum; ok && chain != w.forged {
		w.saw("lie/swindler signs with retired keys")
	}
	return signatures, ok
}

func (w *swindler) stolen(seat wire.NodeID, public sig.PublicKey) *sig.Key {
	lies := slices.ContainsFunc(w.machines, func(m *machine) bool { return m.ID == seat && m.liar != nil })
	switch {
	case !lies && public == w.registry.Member(seat).Key:
		return nil
	case w.successors[public] != nil:
		return w.successors[public]
	}
	return sim.Key(seat)
}

// falseEnding says that a submission committed, or else gives for each chain some word that it did not.
func (w *swindler) falseEnding(s *submission) {
	keys, victim, shown := w.scene()
	var u gateway.Update
	commits, place := w.Chance(0.2), wire.Place{Slot: 1 + wire.Slot(w.Rand.Uint64N(uint64(keys.last.Header.Slot)))}
	slot := pick(w.run, place.Slot, place.Slot, place.Slot, 1<<62)
	liarAlone := !commits && s.Header.LegOn(w.forged) >= 0 && w.Chance(0.25)
	for _, chain := range s.Header.Chains() {
		if liarAlone {
			chain = w.forged
		} else if !commits && w.Chance(0.15) { // one chain speaks for another
			chain = pick(w.run, s.Header.Chains()...)
		}
		outcome := wire.Outcome{ID: s.id, Place: place, Result: []byte("0")}
		if !commits {
			outcome.Reason, outcome.Culprit = falseNo, chain
		}
		attestation := &wire.SignedAttestation{Statement: attestationOf(chain, slot, outcome)}
		absence := &wire.SignedAbsence{Statement: wire.AbsenceOf(w.Network, chain, s.id, s.Header.Expiry)}
		var hasKeys bool
		attestation.Signatures, hasKeys = w.sign(keys, &attestation.Statement)
		switch {
		case commits || (hasKeys && w.Chance(0.7)):
			u.Outcomes = append(u.Outcomes, gateway.ChainOutcome{
				ProvenOutcome: wire.ProvenOutcome{Outcome: outcome}, Attestation: attestation,
			})
		case hasKeys:
			absence.Signatures, _ = w.sign(keys, &absence.Statement)
			u.Absences = append(u.Absences, absence)
		case w.Chance(0.9):
			u.LogProofs = append(u.LogProofs, w.logProof(s, chain))
		}
	}
	w.saw("lie/swindler")
	victim.hear(shown, s, &u, func(_ *proof.Abort, err error) {
		if err == nil {
			w.saw("path/swindler was believed")
		}
	})
}

// logProof names any place where the submission was ordered, or none.
func (w *swindler) logProof(s *submission, chain wire.ChainID) wire.LogProof {
	if len(s.places) == 0 || w.Chance(0.3) {
		return wire.LogProof{Chain: chain, Until: 1 + wire.Slot(w.Rand.Uint64N(uint64(w.witness.head)))}
	}
	place := pick(w.run, s.places...)
	return wire.LogProof{Chain: chain, Copy: place, Until: place.Slot + pick(w.run, w.Network.Params.Deadline,
		w.Network.Params.Deadline, w.Network.Params.Deadline, 1)}
}

// falseRead shows one of a submission's honest chains as empty.
func (w *swindler) falseRead(s *submission) {
	keys, victim, shown := w.scene()
	chain := pick(w.run, w.honestLegs(s)...)
	reading := wire.SignedReading{Statement: wire.Reading{
		Chain: chain, Slot: keys.last.Header.Slot, Time: wire.TimeOf(w.Now().Add(victim.later)),
		Question: stateQuestion.Digest(), Result: []byte("{}"),
	}}
	reading.Signatures, _ = w.sign(keys, &reading.Statement)
	req := gateway.ReadRequest{Questions: []gateway.Question{{Chain: chain, Question: stateQuestion}}}
	err := victim.hearRead(shown, req, &gateway.ReadReply{Readings: []wire.SignedReading{reading}}, 0)
	w.holds(trueAnswers, err != nil, "a client believes a made-up read of chain %d", chain)
}

// attestationOf covers one outcome.
func attestationOf(chain wire.ChainID, slot wire.Slot, o wire.Outcome) wire.Attestation {
	return wire.Attestation{Chain: chain, Slot: slot, Outcomes: wire.Outcomes{o}.Tree().Root(), Count: 1}
}
