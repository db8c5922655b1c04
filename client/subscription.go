package client

import (
	"bytes"
	"context"
	"errors"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
)

const (
	// watchWindow is the credit of a watch: what may be on its way, or wait for the caller's loop. It allows 20 MB a second over a
	// round trip of 80 ms.
	watchWindow = 2 << 20
	// mostQueuedBytes is more than any gateway sends within that credit.
	mostQueuedBytes = 4*watchWindow + frame.MaxReplyBytes
)

var errNoSpan = errors.New("it gave no span in time")

// subscription is a watch on one gateway's stream. The dispatcher's mutex guards its changing fields.
type subscription struct {
	dispatcher *dispatcher
	link       *link
	tag        uint64
	woken      chan struct{}

	queue       []frame.Span
	queuedBytes int
	finalHeader []byte // that came with the newest span
	taken       int    // weight that has yet to be credited
	err         *Error // follows the queue
}

// subscribe starts a watch. It fails, like any that has begun, in next.
func (d *dispatcher) subscribe(l *link, w frame.Watch) *subscription {
	now := d.lock()
	defer d.unlock()
	s := &subscription{dispatcher: d, link: l, tag: d.newTag(), woken: make(chan struct{}, 1)}
	if !l.connected {
		s.err = new(*l.absence)
		return s
	}
	w.Tag, w.Credit = s.tag, watchWindow
	l.subscriptions[s.tag], l.watches = s, append(l.watches, w)
	l.open()
	d.moveHome(l)
	d.probe(l, now)
	return s
}

// probe has a stream replaced unless its gateway answers a ping.
func (d *dispatcher) probe(l *link, now time.Duration) {
	l.probed, l.nextPing = true, 0
	wake(l.woken)
	d.expectSpeech(now)
}

// queueSpans hands a reply's spans to their followers, which verify them.
func (d *dispatcher) queueSpans(l *link, spans []frame.Span, finalHeader []byte) {
	for i := range spans { // one small span must not hold its whole frame
		spans[i].Signed, spans[i].Data = bytes.Clone(spans[i].Signed), bytes.Clone(spans[i].Data)
	}
	d.lock()
	defer d.unlock()
	for _, span := range spans {
		s := l.subscriptions[span.Tag]
		if s == nil {
			continue
		}
		s.queue, s.finalHeader = append(s.queue, span), finalHeader
		if s.queuedBytes += span.Weight() + len(span.Signed); s.queuedBytes > mostQueuedBytes {
			s.fail(unverified(l, errors.New("it sends more spans than were asked for")))
		}
		wake(s.woken)
	}
}

// fail is called with the dispatcher's mutex held.
func (s *subscription) fail(e *Error) {
	s.err = e
	delete(s.link.subscriptions, s.tag)
	wake(s.woken)
}

func (s *subscription) close() {
	s.dispatcher.lock()
	defer s.dispatcher.unlock()
	if s.link.subscriptions[s.tag] != nil {
		delete(s.link.subscriptions, s.tag)
		s.link.cancel(s.tag)
	}
}

func (s *subscription) hasNext() bool {
	s.dispatcher.lock()
	defer s.dispatcher.unlock()
	return len(s.queue) > 0
}

// take returns the next span if it has come, or else the error if there is one.
func (s *subscription) take() (_ *frame.Span, finalHeader []byte, _ *Error) {
	s.dispatcher.lock()
	defer s.dispatcher.unlock()
	if len(s.queue) == 0 {
		return nil, nil, s.err
	}
	span := s.queue[0]
	s.queue[0], s.queue = frame.Span{}, s.queue[1:]
	s.queuedBytes -= span.Weight() + len(span.Signed)
	if s.taken += span.Weight(); s.taken >= watchWindow/8 && s.err == nil {
		s.link.credits, s.taken = append(s.link.credits, frame.Credit{Tag: s.tag, Bytes: uint32(s.taken)}), 0
		wake(s.link.woken)
	}
	return &span, s.finalHeader, nil
}

// spanWait is how long a follower waits for a span, and what came of it.
type spanWait struct {
	limit, longest time.Duration // the second holds while a reply is arriving
	missed, cut    bool          // there was no span in time; a reply was still arriving
}

// next waits for a span, with the final header by which to judge it.
func (s *subscription) next(ctx context.Context, wait *spanWait) (_ *frame.Span, finalHeader []byte, _ *Error) {
	began, received := time.Now(), s.link.streamed()
	look := time.NewTicker(wait.limit)
	defer look.Stop()
	for {
		if span, finalHeader, e := s.take(); span != nil || e != nil {
			return span, finalHeader, e
		}
		select {
		case <-s.woken:
		case <-ctx.Done():
			return nil, nil, unreachable(ctx.Err())
		case <-look.C:
			before := received
			received = s.link.streamed()
			wait.cut = received != before && received != s.link.whole.Load()
			if wait.missed = !wait.cut || time.Since(began) >= wait.longest; wait.missed {
				s.doubt(wait.cut)
				return nil, nil, unreachable(errNoSpan)
			}
		}
	}
}

// doubt looks into a stream that has brought no span. Only hanging up frees the line of a reply that is still arriving.
func (s *subscription) doubt(arriving bool) {
	now := s.dispatcher.lock()
	defer s.dispatcher.unlock()
	if arriving {
		s.link.hangUp(errNoSpan)
	} else if s.link.connected {
		s.dispatcher.probe(s.link, now)
	}
}
