package query

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxWaitingSpans bounds each gateway's unanswered questions of each kind, and those that need the archive. One past
	// it is dropped.
	maxWaitingSpans = 64
	// maxRecalling questions hold blocks from the archive at once.
	maxRecalling = 32
	// A span that starts within liveSlots of the newest slot goes ahead of older ones.
	liveSlots = 64
)

// spans serve those who watch or list the chain's outcomes. Both are read from the records, within one allowance.
type spans struct {
	*base
	waiting []*waitingSpan       // oldest first
	workers [recalled + 1]worker // by stage, so that the archive's questions take no time from the others
}

// stage is what a question waits for.
type stage int

const (
	unread   stage = iota // its first try
	recalled              // another try, with blocks from the archive
	lacking               // room to recall them
	busy                  // a Work, or the archive
	ended
)

type waitingSpan struct {
	rangeQuestion
	gateway wire.NodeID
	since   time.Time
	stage   stage

	archived bool // it needs the archive
	holds    bool // blocks, or has asked for them
	blocks   history.Recalled
}

// mayExpire spares a question for which the archive has been asked, since another would take as long.
func (w *waitingSpan) mayExpire() bool { return !w.holds && w.stage != busy }

// rangeQuestion is a question about a range of slots. It is comparable.
type rangeQuestion interface {
	// slots must all be final before it is answered.
	slots() (from, until wire.Slot)
	// read runs in a Work. It returns the answer, with its statement and the place for the signature.
	read(*history.View, wire.ChainID) (wire.Message, wire.Statement, *wire.TreeSignature, error)
	// missing is the answer if history has a gap there.
	missing() wire.Message
}

type askedSpan wire.AskSpan

func (a askedSpan) slots() (from, until wire.Slot) { return a.From, a.Until }

func (a askedSpan) missing() wire.Message {
	return &wire.SpanMissing{From: a.From, FromPage: a.FromPage}
}

func (a askedSpan) read(v *history.View, chain wire.ChainID) (wire.Message, wire.Statement, *wire.TreeSignature, error) {
	span, data, err := v.Span(wire.AskSpan(a))
	span.Chain = chain
	share := &wire.SpanShare{Span: span, Data: data}
	return share, &share.Span, &share.Signature, err
}

type askedListing wire.AskListing

// slots begin at zero, so that a listing waits behind the spans of those who keep up.
func (a askedListing) slots() (from, until wire.Slot) { return 0, a.Newest }

func (a askedListing) missing() wire.Message {
	return &wire.ListingMissing{AskListing: wire.AskListing(a)}
}

func (a askedListing) read(v *history.View, chain wire.ChainID) (wire.Message, wire.Statement, *wire.TreeSignature, error) {
	listing, data, err := v.Listing(wire.AskListing(a))
	listing.Chain = chain
	share := &wire.ListingShare{Listing: listing, Data: data}
	return share, &share.Listing, &share.Signature, err
}

func newSpans(b *base) spans {
	return spans{base: b, workers: [...]worker{unread: {paced: true}, recalled: {paced: true}}}
}

func (s *spans) ask(q rangeQuestion, gateway wire.NodeID) {
	_, isListing := q.(askedListing)
	count := 0
	for _, w := range s.waiting {
		if _, listing := w.rangeQuestion.(askedListing); listing == isListing && w.gateway == gateway {
			if w.rangeQuestion == q {
				return
			}
			if !w.archived {
				count++
			}
		}
	}
	if from, until := q.slots(); count >= maxWaitingSpans || from > until {
		s.dropped.Inc()
		return
	}
	s.waiting = append(s.waiting, &waitingSpan{rangeQuestion: q, gateway: gateway, since: s.Now()})
}

func (s *spans) endTurn(now time.Time) (deadline time.Time) {
	s.waiting = slices.DeleteFunc(s.waiting, func(w *waitingSpan) bool {
		return w.stage == ended || (w.mayExpire() && now.Sub(w.since) >= patience)
	})
	s.recall()
	for stage := range stage(len(s.workers)) {
		if due := s.next(stage); due != nil {
			free, at := s.workers[stage].free(now)
			if deadline = timing.Earliest(deadline, at); free {
				s.read(due)
			}
		}
	}
	if i := slices.IndexFunc(s.waiting, (*waitingSpan).mayExpire); i >= 0 {
		deadline = timing.Earliest(deadline, s.waiting[i].since.Add(patience))
	}
	return deadline
}

// recall asks the archive for the oldest questions that there is room for.
func (s *spans) recall() {
	room := maxRecalling
	for _, w := range s.waiting {
		if w.holds && w.stage != ended {
			room--
		}
	}
	for _, w := range s.waiting {
		if w.stage != lacking || (!w.holds && room == 0) {
			continue
		}
		if !w.holds {
			room--
		}
		w.stage, w.holds = busy, true
		s.replica.Recall(&w.blocks, func(err error) {
			if w.stage = recalled; err != nil {
				w.stage = ended
			}
		})
	}
}

// next returns the question to read at a stage, or nil.
func (s *spans) next(at stage) (oldest *waitingSpan) {
	final := s.replica.Final()
	for _, w := range s.waiting {
		switch from, until := w.slots(); {
		case w.stage != at || until > final:
		case from+liveSlots > final:
			return w
		case oldest == nil:
			oldest = w
		}
	}
	return oldest
}

func (s *spans) read(w *waitingSpan) {
	read, worker := s.replica.History(w.blocks.Source()), &s.workers[w.stage]
	var share wire.Message
	var statement wire.Statement
	var signature *wire.TreeSignature
	var err error
	w.stage = busy
	worker.start(s.base, func() {
		err = read(func(v *history.View) (err error) {
			share, statement, signature, err = w.read(v, s.Self.Chain)
			return err
		})
	}, func() {
		switch w.stage = ended; {
		case err == nil:
			s.outbox.Sign(statement.Digest(s.Network), signature)
			s.outbox.Send(share, w.gateway)
		case errors.Is(err, history.ErrIncomplete):
			s.Send(w.missing(), w.gateway)
		case w.blocks.Wants() && (w.archived || s.archivedFor(w.gateway) < maxWaitingSpans):
			w.stage, w.archived = lacking, true
		case w.blocks.Wants():
			s.dropped.Inc()
		}
	})
}

func (s *spans) archivedFor(gateway wire.NodeID) (count int) {
	for _, w := range s.waiting {
		if w.archived && w.gateway == gateway && w.stage != ended {
			count++
		}
	}
	return count
}
