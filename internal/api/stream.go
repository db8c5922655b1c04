package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// maxOpenTags bounds one stream's unanswered requests: six seconds of 40,000 a second. More are refused.
	maxOpenTags = 1 << 18
	// eventItems is how many of a message's requests enter the core together, in about half a millisecond.
	eventItems = 2048
	// pace is the least time between replies that are not full, so that a busy stream shares each one's cost.
	pace = 2 * time.Millisecond
	// heartbeat is the longest silence on a stream that has open tags, or that was used within lingerBeats of them.
	heartbeat   = 40 * time.Millisecond
	lingerBeats = 25
	// idleCheck is how soon an idle stream is told of a change to the registry. A client must not depend for that on
	// the gateway that it uses, which might hide the change and go on with answers signed by retired keys.
	idleCheck = 500 * time.Millisecond
)

// stream is one Stream call. One goroutine reads requests and hands them to the core, in the order in which they
// came. The handler's own goroutine writes replies.
type stream struct {
	*service
	conn    *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]
	caller  *access.Caller
	memory  *access.Lease
	session gateway.Session
	intake  intake
	outbox  *outbox
	// owed counts the requests that were read and whose last reply is not queued yet, and one for the reader.
	owed atomic.Int64
	// allRead says that the client has closed its side, so that owed counts requests alone.
	allRead atomic.Bool
	told    uint32 // the registry's changes, as of the last reply

	open map[uint64]gateway.Cancel // by tag; touched only in events, and nil once the stream has ended
}

func (s *service) Stream(ctx context.Context, conn *connect.BidiStream[pb.StreamRequest, pb.StreamResponse]) error {
	caller := callerOf(ctx)
	if no := s.openStream(caller); no != nil {
		return connectError(no)
	}
	defer s.closeStream(caller)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	st := &stream{service: s, conn: conn, caller: caller, memory: meterOf(ctx).lease, open: map[uint64]gateway.Cancel{}}
	st.outbox = newOutbox(st.memory, s.metrics.queuedBytes, func() { fail(connectError(s.full("unread replies"))) })
	defer st.outbox.close()
	st.intake.do, st.session = s.do, s.core.Open(caller, st.tell)
	st.owed.Store(1)
	go func() {
		if err := st.receive(ctx); err != nil {
			fail(err)
		}
	}()
	// The writer may be held up by its reader for a while yet, and the core should not work for it meanwhile.
	context.AfterFunc(ctx, func() { st.do(st.cancelAll) })
	return cmp.Or(st.reply(ctx), context.Cause(ctx))
}

func (st *stream) receive(ctx context.Context) error {
	for ctx.Err() == nil {
		req, err := st.conn.Receive()
		if errors.Is(err, io.EOF) {
			st.allRead.Store(true)
			st.owed.Add(-1)
			st.outbox.wake()
			return nil
		} else if err != nil {
			return err
		}
		if req.GetPing() != 0 {
			st.outbox.pong(req.GetPing())
		}
		items := len(req.GetSubmits()) + len(req.GetReads())
		if st.owed.Add(int64(items)); items == 0 && !st.caller.Spend(1, 0) {
			time.Sleep(pace) // pings and cancels cannot be refused, so they are slowed
		}
		arrived := time.Now()
		reads := afford(st, req.GetReads(), func(*pb.StreamRequest_Read) []byte { return nil })
		for reads := range slices.Chunk(reads, eventItems) {
			st.startReads(reads)
		}
		submits := afford(st, req.GetSubmits(), (*pb.StreamRequest_Submit).GetSubmission)
		for submits := range slices.Chunk(submits, eventItems) {
			st.submit(arrived, submits)
		}
		for tags := range slices.Chunk(req.GetCancels(), eventItems) {
			st.intake.enter(len(tags)*itemBytes, func() { st.cancel(tags) })
		}
	}
	return nil
}

func (st *stream) submit(arrived time.Time, submits []*pb.StreamRequest_Submit) {
	list, bytes := make([]gateway.Submission, len(submits)), 0
	for i, one := range submits {
		list[i] = gateway.Submission{Tag: one.GetTag(), Bytes: one.GetSubmission(), Provisional: one.GetProvisional()}
		bytes += itemBytes + len(list[i].Bytes)
	}
	submit, refused := st.session.Check(arrived, list)
	st.tell(refused)
	if submit != nil {
		st.intake.enter(bytes, submit)
	}
}

func (st *stream) tell(updates []gateway.Update) {
	for _, u := range updates {
		st.outbox.put(news{tag: u.Tag, update: u})
		if u.Stage.Last() {
			st.owed.Add(-1)
		}
	}
}

func (st *stream) startReads(reads []*pb.StreamRequest_Read) {
	parsed, refusals := make([]gateway.ReadRequest, len(reads)), make([]*refusal.Error, len(reads))
	bytes := 0
	for i, read := range reads {
		parsed[i], refusals[i] = st.parseRead(read.GetRequest(), st.memory)
		bytes += itemBytes + proto.Size(read)
	}
	st.intake.enter(bytes, func() {
		for i, read := range reads {
			tag := read.GetTag()
			if refusals[i] != nil {
				st.settle(refusedNews(tag, refusals[i]))
				continue
			}
			st.begin(tag, func() gateway.Cancel {
				return st.core.Read(parsed[i], func(reply *gateway.ReadReply, r *refusal.Error) {
					if r != nil {
						st.end(refusedNews(tag, r))
					} else {
						st.end(news{tag: tag, read: reply})
					}
				})
			})
		}
	})
}

// begin opens a tag and starts its request, which may end before start returns.
func (st *stream) begin(tag uint64, start func() gateway.Cancel) {
	if st.open == nil {
		return
	}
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
	st.owed.Add(-int64(st.session.Cancel(tags)))
	for _, tag := range tags {
		if cancel, open := st.open[tag]; open {
			cancel()
			delete(st.open, tag)
			st.metrics.openTags.Dec()
			st.owed.Add(-1)
		}
	}
}

func (st *stream) cancelAll() {
	st.cancel(slices.Collect(maps.Keys(st.open)))
	st.open = nil
	st.session.Close()
}

// reply writes until the stream fails, or the client has closed its side and has had all its answers.
func (st *stream) reply(ctx context.Context) error {
	beat := time.NewTimer(heartbeat)
	defer beat.Stop()
	var batch []news
	for beatsLeft, idle := lingerBeats, false; ; {
		select {
		case <-st.outbox.woken:
			beatsLeft = lingerBeats
		case <-beat.C:
			if idle && st.told == st.network.Registry().Changes {
				beat.Reset(idleCheck)
				continue
			}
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
		batch = st.outbox.sent(batch)
		if idle = beatsLeft <= 0 && owed <= 1 && !st.allRead.Load(); idle {
			beat.Reset(idleCheck)
		} else {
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
		if len(message.Final)+len(message.Expired)+len(message.Answered) > 0 {
			message.FinalHeader = st.core.FinalHeader()
		}
		st.told = st.network.Registry().Changes
		message.Pong, pong, message.RegistryChanges = pong, 0, st.told
		if err := st.conn.Send(message); err != nil || len(batch) == 0 {
			return err
		}
	}
}
