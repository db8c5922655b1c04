package executor

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// maxWaitingSpans bounds each gateway's unanswered questions. One past it, or older than readPatience, is dropped.
const maxWaitingSpans = 64

// spans serve those who watch the chain. They are read from the records, in one Work at a time, so a chain that
// nobody watches pays nothing.
type spans struct {
	waiting []waitingSpan // oldest first
	timer   node.Timer
	working bool
}

type waitingSpan struct {
	wire.AskSpan
	gateway wire.NodeID
	since   time.Time
}

func (e *executor) askSpan(from wire.NodeID, ask wire.AskSpan) {
	count := 0
	for _, w := range e.spans.waiting {
		if w.gateway == from {
			if count++; w.AskSpan == ask {
				return
			}
		}
	}
	if count >= maxWaitingSpans || ask.From > ask.Until {
		e.metrics.lookupsDropped.Inc()
		return
	}
	e.spans.waiting = append(e.spans.waiting, waitingSpan{ask, from, e.Now()})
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
	due := slices.IndexFunc(s.waiting, func(w waitingSpan) bool { return w.Until <= e.sealed() })
	if due >= 0 && !s.working && !e.disk.broken {
		w := s.waiting[due]
		s.waiting = slices.Delete(s.waiting, due, due+1)
		e.answerSpan(w)
	}
	if len(s.waiting) > 0 && s.timer == nil {
		s.timer = e.After(readPatience, func() {
			s.timer = nil
			s.waiting = slices.DeleteFunc(s.waiting, func(w waitingSpan) bool {
				return e.Now().Sub(w.since) >= readPatience
			})
			e.advance()
		})
	}
}

func (e *executor) answerSpan(w waitingSpan) {
	saved, unsaved := e.disk.series, slices.Clip(e.disk.records)
	var answer wire.Message
	var err error
	e.spans.working = true
	e.Work(func() {
		if since := saved.Since; since.Time != 0 && w.From <= since.Slot {
			answer = &wire.SpanForgotten{From: w.From, FromPage: w.FromPage, Oldest: since.Slot + 1}
			return
		}
		share := new(wire.SpanShare)
		if share.Span, share.Data, err = saved.Span(w.AskSpan, unsaved); err == nil {
			share.Span.Chain = e.Self.Chain
			share.Signature, answer = e.Network.Sign(e.Self.Index, e.Key, &share.Span), share
		}
	}, func() {
		if e.spans.working = false; err == nil {
			e.Send(answer, w.gateway)
		}
		e.afterRead(saved, err)
		e.advance()
	})
}
