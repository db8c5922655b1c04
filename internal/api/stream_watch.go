package api

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/api/watch"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// A stream's first freeWatches count as part of it. Each further one takes watchBytes of its caller's memory.
const freeWatches, watchBytes = 4, 8 << 10

// streamWatches are a stream's open watches, by tag.
type streamWatches struct {
	mu    sync.Mutex
	open  map[uint64]*streamWatcher
	phase time.Duration // of them all, so that their news of progress shares a reply
}

// streamWatcher puts a watch's pieces into its stream's outbox, as far as the client has given credit.
type streamWatcher struct {
	payer
	stream *stream
	tag    uint64
	stop   context.CancelFunc
	leased int

	credit            atomic.Int64
	credited, written chan struct{}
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
			w.credit.Add(int64(credit.Bytes))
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
	if st.watches.open[asked.Tag] != nil {
		return refusal.New(refusal.Malformed, "tag %d is in use", asked.Tag)
	}
	w := &streamWatcher{
		payer: payer{service: st.service, caller: st.caller}, stream: st, tag: asked.Tag,
		credited: make(chan struct{}, 1), written: make(chan struct{}, 1),
	}
	if len(st.watches.open) >= freeWatches {
		if no := st.memory.Take(watchBytes); no != nil {
			return no
		}
		w.leased = watchBytes
	}
	ctx, stop := context.WithCancel(st.ctx)
	w.stop, st.watches.open[w.tag] = stop, w
	w.credit.Store(int64(asked.Credit))
	go w.start(ctx, asked)
	return nil
}

// start may wait for the sequencers, to be sure of a refusal.
func (w *streamWatcher) start(ctx context.Context, asked frame.Watch) {
	s, wanted := w.service, watch.Request{Chain: asked.Chain, Page: asked.Page, Filter: asked.Filter, Phase: w.stream.watches.phase}
	if same := view.SameRegistry(s.network); !s.network.HasChain(asked.Chain) {
		w.Fail(s.confirm(ctx, refusal.New(refusal.UnknownChain, "there is no chain %d", asked.Chain), same))
	} else if err := s.resume(ctx, &wanted, asked.Cursor, 0); err != nil {
		w.Fail(err)
	} else {
		s.startWatch(ctx, wanted, w)
	}
}

// close is called with the mutex of the stream's watches held.
func (w *streamWatcher) close() {
	w.stop()
	w.stream.memory.Free(w.leased)
	delete(w.stream.watches.open, w.tag)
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
	return w.credit.Load() < wire.SpanBytes, done, err
}

// Deliver leaves one span at a time in the outbox, so that the stream's other replies wait behind no more.
func (w *streamWatcher) Deliver(ctx context.Context, p *watch.Piece) error {
	span := &frame.Span{Tag: w.tag, Piece: p.Piece}
	w.credit.Add(-int64(span.Weight()))
	w.whileOpen(func() { w.stream.outbox.putSpan(span, w.written) })
	err := awaitSignal(ctx, w.written)
	for err == nil && w.credit.Load() <= 0 {
		err = awaitSignal(ctx, w.credited)
	}
	return err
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
