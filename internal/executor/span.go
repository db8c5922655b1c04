package executor

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// maxWaitingSpans bounds each gateway's unanswered questions. One past it, or older than readPatience, is dropped.
const maxWaitingSpans = 64

// spans serve those who watch the chain. They are read from the records, so a chain that nobody watches pays nothing.
// One Work at a time reads the disk, and another the archive.
type spans struct {
	waiting []waitingSpan // oldest first
	timer   node.Timer
	working [history.Sources]bool
}

type waitingSpan struct {
	wire.AskSpan
	gateway wire.NodeID
	since   time.Time
	source  history.Source
}

func (e *executor) askSpan(from wire.NodeID, ask wire.AskSpan) {
	e.awaitSpan(waitingSpan{ask, from, e.Now(), history.Disk})
}

func (e *executor) awaitSpan(span waitingSpan) {
	count := 0
	for _, w := range e.spans.waiting {
		if w.gateway == span.gateway && w.source == span.source {
			if count++; w.AskSpan == span.AskSpan {
				return
			}
		}
	}
	if count >= maxWaitingSpans || span.From > span.Until {
		e.metrics.lookupsDropped.Inc()
		return
	}
	e.spans.waiting = append(e.spans.waiting, span)
}

// firstAwaited is the first slot past this one that a read or a span waits for, or 0.
func (e *executor) firstAwaited(after wire.Slot) wire.Slot {
	first := e.reads.firstAfter(after)
	for _, w := range e.spans.waiting {
		if w.Until > after && (first == 0 || w.Until < first) {
			first = w.Until
		}
	}
	return first
}

func (e *executor) serveSpans() {
	s := &e.spans
	if len(s.waiting) == 0 {
		return
	}
	for range history.Sources {
		due := slices.IndexFunc(s.waiting, func(w waitingSpan) bool { return w.Until <= e.runner.Final() && !s.working[w.source] })
		if due >= 0 {
			w := s.waiting[due]
			s.waiting = slices.Delete(s.waiting, due, due+1)
			e.answerSpan(w)
		}
	}
	if len(s.waiting) > 0 && s.timer == nil {
		s.timer = e.After(readPatience, func() {
			s.timer = nil
			s.waiting = slices.DeleteFunc(s.waiting, func(w waitingSpan) bool {
				return e.Now().Sub(w.since) >= readPatience
			})
		})
	}
}

func (e *executor) answerSpan(w waitingSpan) {
	s, unsaved, share := &e.spans, e.keeper.Unsaved(), new(wire.SpanShare)
	var err error
	s.working[w.source] = true
	e.Work(func() {
		err = e.keeper.ReadHistory(unsaved, w.source, func(v *history.View) (err error) {
			if share.Span, share.Data, err = v.Span(w.AskSpan); err == nil {
				share.Span.Chain = e.Self.Chain
				share.Signature = e.Network.Sign(e.Self.Index, e.Key, &share.Span)
			}
			return err
		})
	}, func() {
		switch s.working[w.source] = false; {
		case err == nil:
			e.Send(share, w.gateway)
		case errors.Is(err, history.ErrIncomplete):
			e.Send(&wire.SpanMissing{From: w.From, FromPage: w.FromPage}, w.gateway)
		case errors.Is(err, disklog.ErrArchived):
			w.source = history.Archive
			e.awaitSpan(w)
		}
	})
}
