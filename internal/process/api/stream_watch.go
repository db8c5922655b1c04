package api

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/process/api/watch"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// A stream's first freeWatches count as part of it. Each further one takes watchBytes of its caller's memory.
const freeWatches, watchBytes = 4, 8 << 10

// started is what the streams' pulses count from.
var started = time.Now()

// streamWatches are a stream's open watches, by tag.
type streamWatches struct {
	mu   sync.Mutex
	open map[uint64]*streamWatcher // nil once the stream has ended
}

// streamWatcher puts a watch's pieces into its stream's outbox, as far as the client has given credit.
type streamWatcher struct {
	payer
	stream *stream
	tag    uint64
	taken  takebacks

	// The mutex of the stream's watches guards these.
	giveUp   context.CancelFunc // until the watch has started
	watch    *watch.Watch       // from then on
	leased   int
	credit   int
	credited chan struct{} // is set while Deliver waits for credit
}

// handleWatches takes the part of a message that is about watches.
func (st *stream) handleWatches(req *request) {
	for i := range req.watches {
		if no := st.openWatch(req.watches[i]); no != nil {
			st.outbox.putRefusal(req.watches[i].Tag, no)
		}
	}
	if len(req.credits)+len(req.cancels) == 0 {
		return
	}
	st.watches.mu.Lock()
	defer st.watches.mu.Unlock()
	for _, credit := range req.credits {
		if w := st.watches.open[credit.Tag]; w != nil {
			w.credit += int(credit.Bytes)
			signal(w.credited)
		}
	}
	for _, tag := range req.cancels {
		if w := st.watches.open[tag]; w != nil {
			w.close()
		}
	}
}

func (st *stream) openWatch(asked frame.Watch) *refusal.Error {
	if no := spend(st.caller, 1, nil); no != nil {
		return no
	}
	st.watches.mu.Lock()
	defer st.watches.mu.Unlock()
	if st.watches.open == nil {
		return errCallEnded
	} else if st.watches.open[asked.Tag] != nil {
		return refusal.New(refusal.Malformed, "tag %d is in use", asked.Tag)
	}
	w := &streamWatcher{payer: payer{service: st.service, caller: st.caller}, stream: st, tag: asked.Tag, credit: int(asked.Credit)}
	if len(st.watches.open) >= freeWatches {
		if no := st.memory.Take(watchBytes); no != nil {
			return no
		}
		w.leased = watchBytes
	}
	ctx, giveUp := context.WithCancel(st.ctx)
	if w.giveUp, st.watches.open[w.tag] = giveUp, w; len(st.watches.open) == 1 {
		st.armPulse()
	}
	go func() {
		defer giveUp()
		if err := w.start(ctx, asked); err != nil {
			w.Fail(err)
		}
	}()
	return nil
}

// start may wait for the sequencers, to be sure of a refusal.
func (w *streamWatcher) start(ctx context.Context, asked frame.Watch) error {
	s, wanted := w.service, watch.Request{Chain: asked.Chain, Page: asked.Page, Filter: asked.Filter}
	if same := view.SameRegistry(s.network); !s.network.HasChain(asked.Chain) {
		return s.confirm(ctx, refusal.New(refusal.UnknownChain, "there is no chain %d", asked.Chain), same)
	}
	w.taken = takebacksIn(s.network, asked.Chain)
	err := s.resume(ctx, &wanted, asked.Cursor, 0, true)
	if err == nil {
		w.whileOpen(func() {
			w.giveUp = nil
			w.watch, err = s.startWatch(wanted, w)
		})
	}
	return err
}

// pulse has a reply sent, with the progress of all the stream's watches.
func (st *stream) pulse() {
	st.watches.mu.Lock()
	defer st.watches.mu.Unlock()
	if st.watches.open == nil {
		return
	}
	spans := make([]frame.Span, 0, len(st.watches.open))
	for _, w := range st.watches.open {
		if w.watch == nil || w.credit <= 0 {
			continue
		}
		if err := w.taken.check(w.service.network); err != nil {
			go w.Fail(err) // which takes the mutex
		} else if piece, ok := w.watch.Progress(); ok {
			spans = append(spans, w.spend(&piece))
		}
	}
	st.outbox.putSpans(spans, nil)
	st.armPulse()
}

// armPulse is called with the mutex of the stream's watches held.
func (st *stream) armPulse() {
	every := keepAlive
	if len(st.watches.open) > 0 {
		every = frame.ProgressEvery
	}
	st.pulses.Reset(every - (time.Since(started)+st.phase)%every)
}

// endWatches also ends the pulse.
func (st *stream) endWatches() {
	st.watches.mu.Lock()
	defer st.watches.mu.Unlock()
	for _, w := range st.watches.open {
		w.close()
	}
	st.watches.open = nil
	st.pulses.Stop()
}

// close is called with the mutex of the stream's watches held, like spend.
func (w *streamWatcher) close() {
	if w.giveUp != nil {
		w.giveUp()
	} else if w.watch != nil {
		w.service.stopWatch(w.watch)
	}
	w.stream.memory.Free(w.leased)
	delete(w.stream.watches.open, w.tag)
}

func (w *streamWatcher) spend(p *watch.Piece) frame.Span {
	span := frame.Span{Tag: w.tag, Piece: p.Piece}
	w.credit -= span.Weight()
	return span
}

// whileOpen keeps all news of a watch before that of the next with its tag.
func (w *streamWatcher) whileOpen(tell func()) {
	w.stream.watches.mu.Lock()
	defer w.stream.watches.mu.Unlock()
	if w.stream.watches.open[w.tag] == w {
		tell()
	}
}

// Turn asks for short spans if the client has little room, as on a slow line.
func (w *streamWatcher) Turn(ctx context.Context, chain wire.ChainID) (short bool, done func(), err error) {
	_, done, err = w.payer.Turn(ctx, chain)
	w.whileOpen(func() { short = w.credit < wire.SpanBytes })
	return short, done, err
}

// Deliver leaves one span at a time in the outbox, so that the stream's other replies wait behind no more.
func (w *streamWatcher) Deliver(ctx context.Context, p *watch.Piece) error {
	if err := w.awaitCredit(ctx); err != nil {
		return err
	}
	if err := w.taken.check(w.service.network); err != nil {
		w.Fail(err)
		return err
	}
	written := make(chan struct{}, 1)
	w.whileOpen(func() { w.stream.outbox.putSpans([]frame.Span{w.spend(p)}, written) })
	return cmp.Or(awaitSignal(ctx, written), w.awaitCredit(ctx))
}

func (w *streamWatcher) awaitCredit(ctx context.Context) error {
	for {
		var credited chan struct{}
		w.whileOpen(func() {
			if w.credit <= 0 {
				credited = make(chan struct{}, 1)
			}
			w.credited = credited
		})
		if credited == nil {
			return nil
		} else if err := awaitSignal(ctx, credited); err != nil {
			return err
		}
	}
}

func (w *streamWatcher) Fail(err error) {
	no, refused := errors.AsType[*refusal.Error](err)
	if !refused {
		no = errCallEnded
	}
	w.whileOpen(func() {
		w.close()
		w.stream.outbox.putRefusal(w.tag, no)
	})
}
