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
	// maxWaitingSpans bounds each gateway's unanswered questions. One past it is dropped.
	maxWaitingSpans = 64
	// A span that starts within liveSlots of the newest slot goes ahead of older ones.
	liveSlots = 64
)

// spans serve those who watch the chain. They are read from the records, so a chain that nobody watches pays nothing.
type spans struct {
	*base
	waiting []waitingSpan // oldest first
	workers [history.Sources]worker
}

type waitingSpan struct {
	wire.AskSpan
	gateway wire.NodeID
	since   time.Time
	source  history.Source
}

func (s *spans) ask(span waitingSpan) {
	count := 0
	for _, w := range s.waiting {
		if w.gateway == span.gateway && w.source == span.source {
			if count++; w.AskSpan == span.AskSpan {
				return
			}
		}
	}
	if count >= maxWaitingSpans || span.From > span.Until {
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
	final := s.replica.Final()
	due := func(w waitingSpan) bool { return w.source == source && w.Until <= final }
	if live := slices.IndexFunc(s.waiting, func(w waitingSpan) bool { return due(w) && w.From+liveSlots > final }); live >= 0 {
		return live
	}
	return slices.IndexFunc(s.waiting, due)
}

func (s *spans) answer(w waitingSpan) {
	read, share, worker := s.replica.History(w.source), new(wire.SpanShare), &s.workers[w.source]
	var err error
	worker.paced = w.source == history.Disk // the archive's time is spent waiting
	worker.start(s.base, func() {
		err = read(func(v *history.View) (err error) {
			share.Span, share.Data, err = v.Span(w.AskSpan)
			return err
		})
	}, func() {
		switch {
		case err == nil:
			share.Span.Chain = s.Self.Chain
			s.outbox.Sign(share.Span.Digest(s.Network), &share.Signature)
			s.outbox.Send(share, w.gateway)
		case errors.Is(err, history.ErrIncomplete):
			s.Send(&wire.SpanMissing{From: w.From, FromPage: w.FromPage}, w.gateway)
		case errors.Is(err, disklog.ErrArchived):
			w.source = history.Archive
			s.ask(w)
		}
	})
}
