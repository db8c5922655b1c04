package simulate

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// believer judges answers with the code of the real client, and knows only what gateways have proven to it. Whatever
// it believes is held to what the honest chains say.
type believer struct {
	*run
	network  *wire.Network
	verifier *proof.Verifier
	later    time.Duration // than the world's time: when it gets its answers
}

func newBeliever(r *run) *believer {
	n := r.Network.Clone()
	return &believer{run: r, network: n, verifier: proof.NewVerifier(n)}
}

// account is what a gateway says of the log beside an answer.
type account struct {
	registry    *wire.Network // which it proves if asked
	finalHeader []byte
	gathered    *wire.Network // its registry when it took the executors' signatures, at the earliest
	unchecked   bool          // the client has said that it verifies, so the gateway need not
}

// accountOf is called with a question, and its result with each answer.
func accountOf(m *machine, g *gateway.Gateway) func() account {
	asked := m.learnt.Clone()
	return func() account { return account{registry: m.learnt, finalHeader: g.FinalHeader(), gathered: asked} }
}

// accountOfUpdate is called with an update. All its words must hold by what the gateway knows now.
func accountOfUpdate(m *machine, g *gateway.Gateway) account {
	return account{registry: m.learnt, finalHeader: g.FinalHeader(), gathered: m.learnt}
}

// learn takes the file that the operators have handed out, if any, and then what a gateway proves.
func (b *believer) learn(shown *wire.Network) error {
	if b.registryFile != nil && b.network.Era() != b.registry.Era() {
		_ = b.network.RestoreAsClient(b.registryFile) // it may know a later era
	}
	if proven := shown.ProveTo(b.network.Era(), b.network.Registry().Changes); proven != nil {
		return b.network.LearnAsClient(proven)
	}
	return nil
}

func (b *believer) judge(from account) (*proof.Judge, error) {
	if err := b.learn(from.registry); err != nil {
		return nil, err
	}
	return b.verifier.Judge(from.finalHeader, b.Now().Add(b.later))
}

// expects fails the run if an honest gateway's answer did not hold, unless it may just have been too old: the gateway had
// yet to hear of a hand-over or of new executors that the client knows, or its header is stale. Or it has passed on a lying
// executor's signature unchecked, as the client allowed. The client then asks again.
func (b *believer) expects(from account, err error, chains []wire.ChainID, what string) {
	if from.registry.Era() != b.network.Era() {
		b.holds(lostStaysLost, err != nil, "a client believes a gateway of an earlier era about the %s", what)
		return
	}
	handedOver := errors.Is(err, wire.ErrRetiredBlock) && from.registry.Epoch() < b.network.Epoch()
	replaced := errors.Is(err, wire.ErrNoQuorum) && slices.ContainsFunc(chains, func(chain wire.ChainID) bool {
		return !slices.Equal(b.network.Chain(chain).Executors, from.gathered.Chain(chain).Executors)
	})
	_, stale := errors.AsType[*proof.StaleError](err)
	forged := from.unchecked && errors.Is(err, wire.ErrNoQuorum) && slices.ContainsFunc(b.machines, func(m *machine) bool {
		return m.liar != nil && m.ID.Role == wire.RoleExecutor && slices.Contains(chains, m.ID.Chain)
	})
	if replaced || handedOver || forged || (stale && (b.clocksSetBack || (b.Elapsed() > proof.MaxAge && !b.calm()))) {
		b.saw("path/outdated answer")
		return
	}
	b.holds(trueAnswers, err == nil, "a client refuses an honest gateway's %s: %v", what, err)
}

// ending checks the signatures of what an update says of a submission on some of its chains.
func (b *believer) ending(from account, s *submission, chains []wire.ChainID, u *gateway.Update) (*proof.Ending, error) {
	judge, err := b.judge(from)
	if err != nil {
		return nil, err
	}
	claim, attestations := proof.Claim{LogProofs: u.LogProofs}, [][]byte(nil)
	for i := range u.Outcomes {
		claim.Outcomes = append(claim.Outcomes, codec.Encode(&u.Outcomes[i].ProvenOutcome))
		claim.Positions = append(claim.Positions, uint32(i))
		attestations = append(attestations, codec.Encode(u.Outcomes[i].Attestation))
	}
	for _, absence := range u.Absences {
		claim.Absences = append(claim.Absences, codec.Encode(absence))
	}
	claim.Attestations = judge.Attestations(attestations)
	subject := proof.SubjectOf(b.network, s.id, &s.Header)
	subject.Chains = chains
	e, err := judge.Ending(subject, claim)
	if err != nil {
		return nil, err
	}
	for i := range e.Legs {
		if b.hoarder != nil {
			b.hoarder.outcomes = append(b.hoarder.outcomes, u.Outcomes[i].Attestation)
		}
		chain, slot := e.Legs[i].Attestation.Subject()
		b.holds(trueAnswers, slot <= b.witness.head, "a client believes chain %d about slot %d", chain, slot)
		if a := e.Legs[i].Attestation; a.Ahead() {
			final := b.witness.headers[slot]
			b.holds(trueAnswers, a.Block == final.Hash(), "a client believes outcomes of a block that is not slot %d", slot)
			b.saw("outcome/signed ahead")
		}
		if chain != b.forged {
			b.witness.agree(trueAnswers, outcomeFact(chain, s), e.Legs[i].Outcome.Digest())
			s.proven = &e.Legs[i]
		}
	}
	return e, nil
}

// hear judges how a submission is said to have ended. done gets the abort that a client finds, if any. It is not called for
// as long as the log cannot be read.
func (b *believer) hear(from account, s *submission, u *gateway.Update, done func(*proof.Abort, error)) {
	e, err := b.ending(from, s, s.Header.Chains(), u)
	if err != nil {
		done(nil, err)
		return
	}
	var settle func()
	settle = func() {
		if e.Era != b.network.Era() {
			return
		}
		abort, err := e.Settle(b.logReader)
		if errors.Is(err, errNotFetched) {
			b.After(100*ms, settle)
			return
		}
		if err == nil {
			s.beliefs = append(s.beliefs, e.Committed)
			for _, absence := range u.Absences {
				s.absent = append(s.absent, absence.Statement.Chain)
			}
		}
		done(abort, err)
	}
	settle()
}

// hearRead judges the answer to a read.
func (b *believer) hearRead(from account, req gateway.ReadRequest, reply *gateway.ReadReply, sent time.Duration) error {
	asked := &proof.Read{Provisional: req.Mode == gateway.ReadProvisional, Recent: req.Mode == gateway.ReadFinal}
	if asked.AtLeast = req.Slot; req.Mode == gateway.ReadExactly {
		asked.Exactly = req.Slot
	}
	for _, q := range req.Questions {
		asked.Questions = append(asked.Questions, proof.Question{Chain: q.Chain, Digest: q.Digest()})
	}
	answers := []proof.Answer{{Read: asked}}
	for i := range reply.Readings {
		answers[0].Encoded = append(answers[0].Encoded, codec.Encode(&reply.Readings[i]))
	}
	judge, err := b.judge(from)
	if err != nil {
		return err
	}
	if judge.Answers(answers); answers[0].Fault == nil {
		b.reads = append(b.reads, &read{req.Mode, sent, reply})
	}
	return answers[0].Fault
}

var errNotFetched = errors.New("a part of the log has been asked for")

// logReader is the proof.Log of all believers. It asks an honest gateway for what it lacks, and fails meanwhile.
type logReader struct {
	*run
	pages    proof.Pages
	sections map[sectionPlace][]byte
	asked    map[sectionPlace]time.Duration // until when not to ask again; a page has no batch
}

func newLogReader(r *run) *logReader {
	return &logReader{run: r, sections: map[sectionPlace][]byte{}, asked: map[sectionPlace]time.Duration{}}
}

type sectionPlace struct {
	chain wire.ChainID
	place wire.Place
	page  bool
}

func (l *logReader) ask(what sectionPlace, event func(*machine, *gateway.Gateway)) error {
	if l.asked[what] <= l.Elapsed() {
		l.asked[what] = l.Elapsed() + 300*ms
		l.After(0, func() { l.onGateway(event) })
	}
	return errNotFetched
}

// Page implements proof.Log.
func (l *logReader) Page(chain wire.ChainID, slot wire.Slot) (*proof.Page, error) {
	if page := l.pages.Find(chain, slot); page != nil {
		return page, nil
	}
	return nil, l.ask(sectionPlace{chain, wire.Place{Slot: slot}, true}, func(m *machine, g *gateway.Gateway) {
		g.Slices("", chain, slot, func(found *wire.FoundSlices, no *refusal.Error) {
			if no != nil {
				return
			}
			page, err := proof.VerifyPage(m.learnt, chain, slot, found)
			if l.holds(trueAnswers, err == nil, "chain %d's slices around slot %d: %v", chain, slot, err); err == nil {
				l.pages.Add(page)
			}
		})
	})
}

// Section implements proof.Log.
func (l *logReader) Section(chain wire.ChainID, place wire.Place) ([]byte, error) {
	at := sectionPlace{chain: chain, place: place}
	if data, known := l.sections[at]; known {
		return data, nil
	}
	return nil, l.ask(at, func(_ *machine, g *gateway.Gateway) {
		g.Fetch("", place, []wire.ChainID{chain}, func(reply *gateway.FetchReply, no *refusal.Error) {
			if no == nil && len(reply.Sections) > 0 {
				l.sections[at] = reply.Sections[0].Data
			} else if no == nil || !no.Retryable() {
				l.sections[at] = nil
			}
		})
	})
}
