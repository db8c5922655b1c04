package proof

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Read is what a client asked, and so what the answer is held to.
type Read struct {
	Questions []Question
	// Provisional readings are one executor's word, and are not signed. The fields below do not apply to them.
	Provisional bool
	// AtLeast and Exactly, if not zero, bound the slot.
	AtLeast, Exactly wire.Slot
	// SeenIn, if not zero, is the era of which AtLeast is a slot. A later era may have lost that slot, and is newer anyway.
	SeenIn sig.Hash
	// Recent refuses state that is older than MaxAge when the read begins.
	Recent bool
}

// Question is a chain with the digest of a wire.Question.
type Question struct {
	Chain  wire.ChainID
	Digest sig.Hash
}

// Answer is a gateway's answer to a read.
type Answer struct {
	Read    *Read
	Encoded [][]byte      // a wire.SignedReading for each question
	Waited  time.Duration // since the read began

	// Judge.Answers sets these. The readings mean nothing if there is a fault.
	Readings []wire.SignedReading
	Fault    error
}

// Answers decodes and checks answers, with all their signatures in one batch.
func (j *Judge) Answers(answers []Answer) {
	var signed []Signed
	var owners []*Answer
	for i := range answers {
		a := &answers[i]
		if a.Fault = j.open(a); a.Fault != nil || a.Read.Provisional {
			continue
		}
		for k := range a.Readings {
			signed, owners = append(signed, &a.Readings[k]), append(owners, a)
		}
	}
	for i, fault := range j.Check(signed...) {
		if fault != nil {
			owners[i].Fault = fault
		}
	}
}

// open holds the readings to what was asked.
func (j *Judge) open(a *Answer) error {
	r := a.Read
	if len(a.Encoded) != len(r.Questions) {
		return errors.New("it has the wrong number of readings")
	}
	least := r.AtLeast
	if r.SeenIn != (sig.Hash{}) && r.SeenIn != j.Era {
		least = 0
	}
	a.Readings = make([]wire.SignedReading, len(a.Encoded))
	for i, data := range a.Encoded {
		if err := codec.Decode(data, &a.Readings[i]); err != nil {
			return err
		}
		switch got := &a.Readings[i].Statement; {
		case r.Questions[i] != Question{got.Chain, got.Question}:
			return errors.New("a reading answers another question")
		case r.Provisional:
		case got.Provisional || got.Slot != a.Readings[0].Statement.Slot:
			return errors.New("the readings are not all final and of one slot")
		case got.Slot < least || (r.Exactly != 0 && got.Slot != r.Exactly):
			return errors.New("the readings are stale, or of another slot than was asked for")
		case r.Recent:
			if err := j.recent(got.Time, a.Waited); err != nil {
				return err
			}
		case j.Network.Takebacks(got.Chain).Cover(got.Slot):
			return errors.New("the readings are of a slot that the chain has run again")
		}
	}
	return nil
}
