package query

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrLater says that the log or storage could not be read now.
var ErrLater = errors.New("too few sequencers or storage nodes answer")

// Case is a proof from the log that is to be tried. proof.Inquest has the rules.
type Case struct {
	Subject proof.Subject
	Proof   wire.LogProof
	// Commit is set if the proof is to show a commit at its copy, and otherwise it is to show that there is none.
	Commit bool
	// Wanted is asked before each step. Once it is false, the trial ends with ErrLater.
	Wanted func() bool
}

// Proven is what the log says in place of a chain.
type Proven struct {
	Proof wire.LogProof // the case's, or a shorter one: of an earlier copy, or of an expiry of long ago
	Slot  wire.Slot     // of a commit
	Word  proof.Word    // otherwise
}

// Prove reads the log to find out whether a proof holds. If it shows no commit, the word is that of the chain's first copy. No
// chain's word shortens the search for that, since clients rely on it where a chain agrees.
//
// A proof whose last slot is not final yet fails with proof.ErrEarly. But all that is there to read for it has then been read and
// kept, so that a second trial at that slot is quick.
func (s *Service) Prove(c Case, done func(Proven, error)) {
	t := &proofRequest{Service: s, Case: c, done: done, early: c.Proof.Until > s.newest()}
	params := s.net.Params
	if c.Proof.Copy.Slot == 0 && s.view.Header.Time > c.Subject.Expiry.Add(2*params.SlotInterval()*time.Duration(params.Deadline)) {
		t.shorten(0, 1<<(bits.Len64(uint64(c.Proof.Until))-1))
	} else {
		t.begin()
	}
}

// proofRequest is a call of Prove.
type proofRequest struct {
	*Service
	Case
	early   bool
	inquest *proof.Inquest
	first   *proof.Batch // of those that the proof passes over, the earliest so far that has a copy or was given up
	done    func(Proven, error)
}

// shorten ends a proof that rests on the expiry about a deadline after it, so that the time since then costs its readers
// nothing. It is a binary search: live is a slot up to the expiry, and live + 2*step is past it. All searches ask for
// the same round numbers, and so share their questions.
func (t *proofRequest) shorten(live, step wire.Slot) {
	deadline := t.net.Params.Deadline
	for step > 1 && live+step >= t.Proof.Until {
		step /= 2
	}
	if 2*step <= max(deadline, 2) {
		t.Proof.Until = min(t.Proof.Until, max(live+2*step+deadline, t.net.Registered(t.Proof.Chain)+1))
		t.begin()
		return
	}
	t.fetches.start(&fetch{place: wire.Place{Slot: live + step}, slotOnly: true, done: func(r *FetchReply, no *refusal.Error) {
		switch {
		case no != nil || !t.Wanted():
			t.done(Proven{}, ErrLater)
		case r.Slice.Header.Time <= t.Subject.Expiry:
			t.shorten(live+step, step/2)
		default:
			t.shorten(live, step/2)
		}
	}})
}

func (t *proofRequest) begin() {
	open := proof.NewInquest
	if t.Commit {
		open = proof.NewCommitInquest
	}
	var err error
	switch t.inquest, err = open(t.net, t.Subject, t.Proof); {
	case err != nil:
		t.done(Proven{}, err)
	case t.early:
		t.seek(t.newest(), nil, Proven{})
	case t.Commit || t.Proof.Copy.Slot == 0:
		t.read(nil)
	default:
		t.sections.get(t.Proof.Chain, t.Proof.Copy, func(found *section) {
			switch {
			case found == nil:
				t.done(Proven{}, ErrLater)
			case !found.ids[t.Subject.ID]:
				t.done(Proven{}, proof.ErrNoCopy)
			default:
				t.read(found.data)
			}
		})
	}
}

// page gets one of the proof's chain, or ends the trial.
func (t *proofRequest) page(slot wire.Slot, use func(*proof.Page)) {
	t.pages.get(t.Proof.Chain, slot, func(page *proof.Page) {
		if page == nil || !t.Wanted() {
			t.done(Proven{}, ErrLater)
		} else {
			use(page)
		}
	})
}

// read gives the inquest its pages, and concludes. data is the section of the proof's copy.
func (t *proofRequest) read(data []byte) {
	if next := t.inquest.Next(); next != 0 {
		t.page(next, func(page *proof.Page) {
			t.inquest.Read(page)
			t.read(data)
		})
		return
	}
	proven := Proven{Proof: t.Proof}
	var err error
	if t.Commit {
		proven.Slot, err = t.inquest.CommitSlot()
		t.done(proven, err)
		return
	}
	if proven.Word, err = t.inquest.Conclude(data); err != nil {
		t.done(proven, err)
		return
	}
	t.seek(cmp.Or(t.Proof.Copy.Slot, t.Proof.Until), nil, proven)
}

// seek looks for the chain's first copy: in some batches, and then in its slices from a slot back. It goes from the
// newest to the oldest, so that it holds only a few pages at a time.
func (t *proofRequest) seek(slot wire.Slot, batches []proof.Batch, proven Proven) {
	switch count := proof.FitAtOnce(batches); {
	case count < len(batches) || (count > 0 && slot == 0):
		t.lookAt(batches[:count], func() { t.seek(slot, slices.Clone(batches[count:]), proven) })
	case slot != 0:
		t.page(slot, func(page *proof.Page) {
			for b := range page.Batches(t.Subject) {
				switch {
				case !t.inquest.PassesOver(b.Place()):
				case b.GivenUp(t.net):
					t.noteFirst(b)
				case t.sections.skims.mayHold(sectionKey{t.Proof.Chain, b.Place()}, t.Subject.ID):
					batches = append(batches, b)
				}
			}
			t.seek(slotBefore(page, t.Subject), batches, proven)
		})
	case t.early: // the copy comes last, so that no other section takes its room
		t.sections.get(t.Proof.Chain, t.Proof.Copy, func(*section) { t.done(Proven{}, proof.ErrEarly) })
	default:
		if t.first != nil {
			if proven.Word = t.inquest.WordAt(*t.first); !proven.Word.Unplaced {
				proven.Proof.Copy = t.first.Place()
				proven.Proof.Until = proven.Proof.Copy.Slot + t.net.Params.Deadline
			}
		}
		t.done(proven, nil)
	}
}

func (t *proofRequest) noteFirst(b proof.Batch) {
	if t.first == nil || proof.ComparePlaces(b.Place(), t.first.Place()) < 0 {
		t.first = &b
	}
}

// lookAt reads some sections at once, and notes the earliest copy in them. It goes on with next, or ends the trial.
func (t *proofRequest) lookAt(batches []proof.Batch, next func()) {
	missing, unread := len(batches), false
	for _, b := range batches {
		t.sections.getListed(b, func(found *section) {
			if found == nil || found == givenUp { // if it was given up meanwhile, the next trial knows
				unread = true
			} else if found.has(t.net, t.Proof.Chain, t.Subject) {
				t.noteFirst(b)
			}
			switch missing--; {
			case missing > 0:
			case unread || !t.Wanted():
				t.done(Proven{}, ErrLater)
			default:
				next()
			}
		})
	}
}
