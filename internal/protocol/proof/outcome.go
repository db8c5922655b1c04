package proof

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Attestation is a wire.Attestation once it has been checked.
type Attestation struct {
	wire.Attestation
	fault error
}

// Attestations decodes and checks signed attestations. One that does not hold fails the claims that rest on it.
func (j *Judge) Attestations(encoded [][]byte) []Attestation {
	all, signed := make([]Attestation, len(encoded)), make([]Signed, len(encoded))
	for i, data := range encoded {
		s := new(wire.SignedAttestation)
		all[i].fault = codec.Decode(data, s)
		all[i].Attestation, signed[i] = s.Statement, s
	}
	for i, fault := range j.Check(signed...) {
		all[i].fault = errors.Join(all[i].fault, fault)
	}
	return all
}

// Claim is a gateway's account of how a submission ended.
type Claim struct {
	Outcomes     [][]byte // each a wire.ProvenOutcome
	Positions    []uint32 // for each outcome, in Attestations
	Attestations []Attestation
	Absences     [][]byte // each a wire.SignedAbsence
	LogProofs    []wire.LogProof
}

// Leg is one chain's outcome, as its executors have signed it.
type Leg struct {
	wire.ProvenOutcome
	Attestation *wire.Attestation
}

// Ending is a claim whose signatures hold. It proves nothing until Settle has succeeded.
type Ending struct {
	Legs      []Leg // the chains that signed an outcome
	Committed bool
	Era       sig.Hash // of its signatures. The log that settles it must be of the same

	chains   []wire.ChainID
	words    []Word
	inquests []*Inquest
}

// Ending holds a claim to a submission. It needs one word for each chain. For a commit that is an outcome or a proof
// from the log, all of one slot and place, and at least one is an outcome. For anything else it is an abort, an absence
// or a proof from the log.
func (j *Judge) Ending(s Subject, c Claim) (*Ending, error) {
	if len(c.Outcomes) > len(s.Chains) || len(c.Outcomes) != len(c.Positions) {
		return nil, errWords
	}
	legs := make([]Leg, len(c.Outcomes))
	for i := range legs {
		if err := c.open(i, &legs[i]); err != nil {
			return nil, err
		}
	}
	e, err := j.Weigh(s, legs, c.Absences, c.LogProofs)
	if err != nil {
		return nil, err
	}
	return &e, nil
}

var (
	errWords = errors.New("it does not have one word for each chain")
	errApart = errors.New("the chains committed in different slots or places")
)

// Weigh is Ending for outcomes that are proven already. It keeps legs.
func (j *Judge) Weigh(s Subject, legs []Leg, absences [][]byte, proofs []wire.LogProof) (Ending, error) {
	e := Ending{Legs: legs, Era: j.Era, chains: s.Chains}
	if len(legs)+len(absences)+len(proofs) != len(s.Chains) {
		return e, errWords
	}
	err := e.takeLegs(s)
	if err == nil && e.Committed {
		err = j.takeCommit(s, proofs, &e)
	} else if err == nil {
		err = j.otherWords(s, Claim{Absences: absences, LogProofs: proofs}, &e)
	}
	return e, err
}

func (e *Ending) takeLegs(s Subject) error {
	for i := range e.Legs {
		l, first := &e.Legs[i], &e.Legs[0]
		switch e.Committed = first.Outcome.Reason.Cause == wire.Committed; {
		case l.Outcome.ID != s.ID:
			return errors.New("the outcome is of another submission")
		case e.Committed != (l.Outcome.Reason.Cause == wire.Committed):
			return errors.New("it has both a commit and an abort")
		case !e.Committed:
			e.words = append(e.words, WordOf(l.Attestation, &l.Outcome))
		case l.Attestation.Slot != first.Attestation.Slot || l.Outcome.Place != first.Outcome.Place:
			return errApart
		}
	}
	return nil
}

func (j *Judge) otherWords(s Subject, c Claim, e *Ending) error {
	for _, encoded := range c.Absences {
		chain, err := j.absence(s, encoded)
		if err != nil {
			return err
		}
		e.words = append(e.words, Word{Chain: chain})
	}
	for _, p := range c.LogProofs {
		q, err := NewInquest(j.Network, s, p)
		switch {
		case err != nil:
			return err
		case p.Until > j.Slot:
			return ErrNotFinal
		case p.Copy.Slot == 0 && j.Time <= s.Expiry:
			return ErrEarly
		}
		e.words, e.inquests = append(e.words, Word{Chain: p.Chain}), append(e.inquests, q)
	}
	for i, chain := range s.Chains {
		at := slices.IndexFunc(e.words[i:], func(w Word) bool { return w.Chain == chain })
		if at < 0 {
			return errors.New("it lacks the word of one of the chains")
		}
		e.words[i], e.words[i+at] = e.words[i+at], e.words[i]
	}
	return nil
}

// Log gives verified parts of the log.
type Log interface {
	// Page returns one that covers a chain's slot.
	Page(wire.ChainID, wire.Slot) (*Page, error)
	// Sections returns a chain's section of each batch, or nil for one that is invalid.
	Sections(wire.ChainID, []Batch) ([][]byte, error)
}

// Chains returns those of the subject.
func (e *Ending) Chains() []wire.ChainID { return e.chains }

// NeedsLog reports whether Settle will read the log.
func (e *Ending) NeedsLog() bool { return len(e.inquests) > 0 }

// Settle judges the proofs from the log, and sums up an ending that is no commit, as AbortOf does.
func (e *Ending) Settle(log Log) (*Abort, error) {
	if e.Committed {
		return nil, e.settleCommit(log)
	}
	for _, q := range e.inquests {
		word, err := q.run(log)
		if err != nil {
			return nil, err
		}
		e.words[slices.Index(e.chains, word.Chain)] = word
	}
	return AbortOf(e.words), nil
}

func (c Claim) open(i int, into *Leg) error {
	at := c.Positions[i]
	if uint64(at) >= uint64(len(c.Attestations)) {
		return errors.New("an outcome has no attestation")
	}
	a := &c.Attestations[at]
	if err := errors.Join(a.fault, codec.Decode(c.Outcomes[i], &into.ProvenOutcome)); err != nil {
		return err
	}
	into.Attestation = &a.Attestation
	return into.Verify(into.Attestation)
}

// absence returns the chain that says it never saw a submission in all its period of validity.
func (j *Judge) absence(s Subject, encoded []byte) (wire.ChainID, error) {
	var signed wire.SignedAbsence
	if err := codec.Decode(encoded, &signed); err != nil {
		return 0, err
	}
	switch chain := signed.Statement.Chain; {
	case signed.Statement != wire.AbsenceOf(j.Network, chain, s.ID, s.Expiry):
		return 0, errors.New("the absence is of another submission or period")
	case j.Time <= s.Expiry:
		return 0, errors.New("the submission has not expired")
	default:
		return chain, j.Check(&signed)[0]
	}
}
