package api

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// maxOpenTags bounds one stream's unanswered requests: six seconds of 40,000 a second. More are refused.
	maxOpenTags = 1 << 18
	// checkBatch is how many submissions are checked together, and enter the core in one event.
	checkBatch = 128
	// maxSteps bounds one stream's requests on their way to the core. When it is reached the stream is not read.
	maxSteps = 32
	// pace is the least time between replies that are not full, so that a busy stream shares each one's cost.
	pace = time.Millisecond
	// heartbeat is the longest silence on a stream that has open tags, or that was used within lingerBeats of them.
	heartbeat   = 40 * time.Millisecond
	lingerBeats = 25
)

// stream is one Stream call. One goroutine reads requests and starts their checks, which run in parallel. Another
// hands them to the core in the order in which they came. The handler's own goroutine writes replies.
type stream struct {
	*service
	conn   *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]
	outbox *outbox
	steps  chan step
	// owed counts the requests that were read and whose last reply is not queued yet, and one for the reader.
	owed atomic.Int64

	open map[uint64]gateway.Cancel // by tag; touched only in events
}

// step is an event that may run once ready, if there is one, is closed.
type step struct {
	ready chan struct{}
	event func()
}

func (s *service) Stream(ctx context.Context, conn *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]) error {
	if !s.openStream() {
		return connectError(s.full("streams"))
	}
	defer s.closeStream()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	st := &stream{service: s, conn: conn, steps: make(chan step, maxSteps), open: map[uint64]gateway.Cancel{}}
	st.outbox = newOutbox(s.metrics.queuedBytes, func() { fail(connectError(s.full("unread replies"))) })
	defer st.outbox.close()
	st.owed.Store(1)
	go func() {
		if err := st.receive(ctx); err != nil {
			fail(err)
		}
	}()
	go st.runSteps(ctx)
	return st.reply(ctx)
}

func (st *stream) receive(ctx context.Context) error {
	for ctx.Err() == nil {
		req, err := st.conn.Receive()
		if errors.Is(err, io.EOF) {
			st.owed.Add(-1)
			st.outbox.wake()
			return nil
		} else if err != nil {
			return err
		}
		if req.GetPing() != 0 {
			st.outbox.pong(req.GetPing())
		}
		st.owed.Add(int64(len(req.GetSubmits()) + len(req.GetReads())))
		arrived := time.Now()
		for reads := range slices.Chunk(req.GetReads(), checkBatch) {
			st.queue(ctx, st.readStep(reads))
		}
		for submits := range slices.Chunk(req.GetSubmits(), checkBatch) {
			st.queue(ctx, st.submitStep(arrived, submits))
		}
		for tags := range slices.Chunk(req.GetCancels(), checkBatch) {
			st.queue(ctx, step{event: func() { st.cancel(tags) }})
		}
	}
	return nil
}

func (st *stream) queue(ctx context.Context, next step) {
	select {
	case st.steps <- next:
	case <-ctx.Done():
	}
}

func (st *stream) runSteps(ctx context.Context) {
	for {
		select {
		case next := <-st.steps:
			if next.ready != nil {
				<-next.ready
			}
			st.do(next.event)
		case <-ctx.Done():
			st.do(func() {
				for tag := range st.open {
					st.cancel([]uint64{tag})
				}
			})
			return
		}
	}
}

func (st *stream) submitStep(arrived time.Time, submits []*pb.StreamRequest_Submit) step {
	raw := make([][]byte, len(submits))
	for i, submit := range submits {
		raw[i] = submit.GetSubmission()
	}
	var checked []gateway.Checked
	ready := make(chan struct{})
	go func() {
		defer close(ready)
		checked = st.check(arrived, raw)
	}()
	return step{ready: ready, event: func() {
		for i, submit := range submits {
			tag, provisional := submit.GetTag(), submit.GetProvisional()
			st.begin(tag, func() gateway.Cancel {
				return st.core.Submit(&checked[i], func(u gateway.Update) {
					if u.Stage.Last() {
						st.end(news{tag: tag, update: u})
					} else if u.Stage == gateway.Saved || provisional {
						st.outbox.put(news{tag: tag, update: u})
					}
				})
			})
		}
	}}
}

func (st *stream) readStep(reads []*pb.StreamRequest_Read) step {
	parsed, refusals := make([]gateway.ReadRequest, len(reads)), make([]*refusal.Error, len(reads))
	for i, read := range reads {
		parsed[i], refusals[i] = st.parseRead(read.GetRequest())
	}
	return step{event: func() {
		for i, read := range reads {
			tag := read.GetTag()
			if refusals[i] != nil {
				st.settle(refusedNews(tag, refusals[i]))
				continue
			}
			st.begin(tag, func() gateway.Cancel {
				return st.read(parsed[i], func(reply *gateway.ReadReply, r *refusal.Error) {
					if r != nil {
						st.end(refusedNews(tag, r))
					} else {
						st.end(news{tag: tag, read: reply})
					}
				})
			})
		}
	}}
}

// begin opens a tag and starts its request, which may end before start returns.
func (st *stream) begin(tag uint64, start func() gateway.Cancel) {
	if _, taken := st.open[tag]; taken {
		st.settle(refusedNews(tag, refusal.New(refusal.Malformed, "tag %d is in use", tag)))
		return
	}
	if len(st.open) >= maxOpenTags {
		st.settle(refusedNews(tag, st.full("requests on one stream")))
		return
	}
	st.open[tag] = nil
	st.metrics.openTags.Inc()
	cancel := start()
	if _, stillOpen := st.open[tag]; stillOpen {
		st.open[tag] = cancel
	}
}

// end closes an open tag with its last reply.
func (st *stream) end(last news) {
	delete(st.open, last.tag)
	st.metrics.openTags.Dec()
	st.settle(last)
}

func (st *stream) settle(last news) {
	st.outbox.put(last)
	st.owed.Add(-1)
}

func (st *stream) cancel(tags []uint64) {
	for _, tag := range tags {
		if cancel, open := st.open[tag]; open {
			cancel()
			delete(st.open, tag)
			st.metrics.openTags.Dec()
			st.owed.Add(-1)
		}
	}
}

// reply writes until the stream fails, or the client has closed its side and has had all its answers.
func (st *stream) reply(ctx context.Context) error {
	beat := time.NewTimer(heartbeat)
	defer beat.Stop()
	var batch []news
	for beatsLeft := lingerBeats; ; {
		select {
		case <-st.outbox.woken:
			beatsLeft = lingerBeats
		case <-beat.C:
			beatsLeft--
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		began, owed := time.Now(), st.owed.Load()
		var pong uint64
		batch, pong = st.outbox.take(batch)
		if err := st.send(batch, pong); err != nil || owed == 0 {
			return err
		}
		if clear(batch); beatsLeft > 0 || owed > 1 {
			beat.Reset(heartbeat)
		}
		time.Sleep(pace - time.Since(began))
	}
}

// send writes at least one message.
func (st *stream) send(batch []news, pong uint64) error {
	for {
		var message *pb.StreamResponse
		message, batch = pack(batch)
		message.Pong, pong = pong, 0
		if err := st.conn.Send(message); err != nil || len(batch) == 0 {
			return err
		}
	}
}
