package query

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxWaitingSpans bounds each gateway's unanswered questions of each kind. One past it is dropped.
	maxWaitingSpans = 64
	// A span that starts within liveSlots of the newest slot goes ahead of older ones.
	liveSlots = 64
)

// spans serve those who watch or list the chain's outcomes. Both are read from the records, within one allowance.
type spans struct {
	*base
	waiting []waitingSpan // oldest first
	workers [history.Sources]worker
}

type waitingSpan struct {
	rangeQuestion
	gateway wire.NodeID
	since   time.Time
	source  history.Source
}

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

func (s *spans) ask(span waitingSpan) {
	_, isListing := span.rangeQuestion.(askedListing)
	count := 0
	for _, w := range s.waiting {
		if _, listing := w.rangeQuestion.(askedListing); listing == isListing && w.gateway == span.gateway &&
			w.source == span.source {
			if count++; w.rangeQuestion == span.rangeQuestion {
				return
			}
		}
	}
	if from, until := span.slots(); count >= maxWaitingSpans || from > until {
		s.dropped.Inc()
		return
	}
	s.waiting = append(s.waiting, span)
}

func (s *spans) endTurn(now time.Time) (deadline time.Time) {
	s.waiting = slices.DeleteFunc(s.waiting, func(w waitingSpan) bool { return now.Sub(w.since) >= patience })
	if len(s.waiting) == 0 {
		return time.Time{}
	}
	deadline = s.waiting[0].since.Add(patience)
	for source := range history.Sources {
		due := s.next(source)
		if due < 0 {
			continue
		}
		free, at := s.workers[source].free(now)
		if deadline = timing.Earliest(deadline, at); free {
			s.answer(s.waiting[due])
			s.waiting = slices.Delete(s.waiting, due, due+1)
		}
	}
	return deadline
}

// next returns the index of the span to read from a source, or -1.
func (s *spans) next(source history.Source) int {
	final, oldest := s.replica.Final(), -1
	for i, w := range s.waiting {
		switch from, until := w.slots(); {
		case w.source != source || until > final:
		case from+liveSlots > final:
			return i
		case oldest < 0:
			oldest = i
		}
	}
	return oldest
}

func (s *spans) answer(w waitingSpan) {
	read, worker := s.replica.History(w.source), &s.workers[w.source]
	var share wire.Message
	var statement wire.Statement
	var signature *wire.TreeSignature
	var err error
	worker.paced = w.source == history.Disk // the archive's time is spent waiting
	worker.start(s.base, func() {
		err = read(func(v *history.View) (err error) {
			share, statement, signature, err = w.read(v, s.Self.Chain)
			return err
		})
	}, func() {
		switch {
		case err == nil:
			s.outbox.Sign(statement.Digest(s.Network), signature)
			s.outbox.Send(share, w.gateway)
		case errors.Is(err, history.ErrIncomplete):
			s.Send(w.missing(), w.gateway)
		case errors.Is(err, disklog.ErrArchived):
			w.source = history.Archive
			s.ask(w)
		}
	})
}
