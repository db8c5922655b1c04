package api

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxOpenReads bounds one stream's unanswered reads. More are refused.
	maxOpenReads = 1 << 18
	// maxPostedBytes bounds the reads and cancels that wait for the core. Past it, reads are refused. The session bounds
	// the submissions.
	maxPostedBytes = 4 << 20
	// heartbeat is the longest silence on a stream that has open tags, or that was used within the last linger.
	heartbeat, linger = 40 * time.Millisecond, time.Second
	// idleCheck is how soon an idle stream is told of a change to the registry. A client must not depend for that on
	// the gateway that it uses, which might hide the change and go on with answers signed by retired keys.
	idleCheck = 500 * time.Millisecond
	// keepAlive is the longest silence on an idle stream. Proxies commonly cut one off after a minute.
	keepAlive = 20 * time.Second
)

// carrier is a protocol that a stream runs over.
type carrier interface {
	// receive returns the next message, or io.EOF if the client has closed its side and waits for its answers.
	receive() (*request, error)
	// receiving reports whether a message is on its way in, as far as is known. Any goroutine may call it.
	receiving() bool
	// send writes one message.
	send(*reply) error
}

// request is one message from a client.
type request struct {
	ping    uint64
	submits []gateway.Submission
	reads   []taggedRead
	cancels []uint64
}

type taggedRead struct {
	tag uint64
	gateway.ReadRequest
	fault *refusal.Error // why it is refused unasked
	same  func() bool    // holds while the registry is the one that fault was judged by
}

// reply is one message to a client.
type reply struct {
	changes     uint32 // of the registry
	pong        uint64
	finalHeader []byte // if any of the news needs it
	news        []news
}

// stream serves many submissions and reads at once. One goroutine hands requests to the core, in the order in which
// they came, and another writes replies.
type stream struct {
	*service
	carrier
	caller  *access.Caller
	session gateway.Session
	outbox  *outbox
	memory  *access.Lease
	posted  atomic.Int64 // bytes

	reads   map[uint64]gateway.Cancel // by tag; touched only in events, and nil once the stream has ended
	greeted bool                      // it has had its first reply; only the sender uses this
}

// serveStream returns nil once the client has closed its side and has had all its answers. If the gateway ends the
// stream, the error is a *refusal.Error. The caller must then make the carrier's receive return.
func (s *service) serveStream(ctx context.Context, c carrier) error {
	ctx, end, no := s.streams.open(ctx, callerOf(ctx))
	if no != nil {
		return no
	}
	defer end(nil)
	st := &stream{service: s, carrier: c, caller: callerOf(ctx), reads: map[uint64]gateway.Cancel{}}
	st.memory = meterOf(ctx).lease
	st.outbox = newOutbox(st.memory, s.metrics, func() { end(s.metrics.full("unread replies")) })
	defer st.outbox.close()
	st.session = s.core.Open(st.caller, st.outbox.putUpdates)
	go func() {
		if err := st.read(ctx); errors.Is(err, io.EOF) {
			st.outbox.expectNoMore()
		} else {
			end(err)
		}
	}()
	// The writer may be held up by its client for a while yet, and the core should not work for it meanwhile.
	context.AfterFunc(ctx, func() { s.post(st.cancelAll) })
	return st.write(ctx)
}

func (st *stream) read(ctx context.Context) error {
	for ctx.Err() == nil {
		req, err := st.receive()
		if err != nil {
			return err
		}
		items := len(req.submits) + len(req.reads)
		st.outbox.expect(items, req.ping)
		if items == 0 && !st.caller.Spend(1, 0) {
			time.Sleep(frame.LeastPace) // pings and cancels cannot be refused, so they are slowed
		}
		st.enter(req)
	}
	return nil
}

// enter hands a message to the core, as one event. It refuses what a slow core has no room for, and does not wait:
// requests would then queue unread, where no window of the gateway sees them.
func (st *stream) enter(req *request) {
	st.afford(req)
	submit, refused := st.session.Check(time.Now(), req.submits)
	st.outbox.putUpdates(refused)
	reads, cancels, post := req.reads, req.cancels, st.post
	bytes := postedBytes(reads, cancels)
	if no := st.hold(bytes); no != nil {
		for i := range reads {
			st.outbox.putAnswer(reads[i].tag, nil, no)
		}
		if reads, bytes = nil, 0; len(cancels) > 0 {
			post = st.do // these cannot be refused
		}
	}
	if submit == nil && len(reads)+len(cancels) == 0 {
		return
	}
	post(func() {
		st.release(bytes)
		for i := range reads {
			st.startRead(&reads[i])
		}
		if submit != nil {
			submit()
		}
		st.cancel(cancels)
	})
}

func postedBytes(reads []taggedRead, cancels []uint64) int {
	bytes := len(reads) * itemBytes
	if len(cancels) > 0 {
		bytes += itemBytes + 8*len(cancels)
	}
	for i := range reads {
		for _, q := range reads[i].Questions {
			bytes += itemBytes/4 + len(q.Query) + len(q.Args)
		}
	}
	return bytes
}

// hold takes room for what waits for the core, until release. The first message always fits the stream's limit.
func (st *stream) hold(bytes int) *refusal.Error {
	if bytes == 0 {
		return nil
	}
	if st.posted.Load() >= maxPostedBytes {
		return st.metrics.full("reads that wait on one stream")
	}
	no := st.memory.Take(bytes)
	if no == nil {
		st.posted.Add(int64(bytes))
	}
	return no
}

func (st *stream) release(bytes int) {
	if bytes > 0 {
		st.posted.Add(-int64(bytes))
		st.memory.Free(bytes)
	}
}

// afford refuses the requests for which the caller has no quota left, and takes them out.
func (st *stream) afford(req *request) {
	bytes := 0
	for _, s := range req.submits {
		bytes += len(s.Bytes)
	}
	if st.caller.Spend(len(req.submits)+len(req.reads), bytes) {
		return
	}
	submits, reads := req.submits[:0], req.reads[:0]
	for _, r := range req.reads {
		if no := spend(st.caller, 1, nil); no != nil {
			st.outbox.putAnswer(r.tag, nil, no)
		} else {
			reads = append(reads, r)
		}
	}
	for _, s := range req.submits {
		if no := spend(st.caller, 1, s.Bytes); no != nil {
			st.outbox.putAnswer(s.Tag, nil, no)
		} else {
			submits = append(submits, s)
		}
	}
	req.submits, req.reads = submits, reads
}

// startRead, cancel and cancelAll run in events.

func (st *stream) startRead(r *taggedRead) {
	tag := r.tag
	switch _, taken := st.reads[tag]; {
	case st.reads == nil:
	case r.fault != nil && !view.RestsOnTheLog(r.fault):
		st.outbox.putAnswer(tag, nil, r.fault)
	case taken:
		st.outbox.putAnswer(tag, nil, refusal.New(refusal.Malformed, "tag %d is in use", tag))
	case len(st.reads) >= maxOpenReads:
		st.outbox.putAnswer(tag, nil, st.metrics.full("requests on one stream"))
	default:
		answered := false
		done := func(reply *gateway.ReadReply, no *refusal.Error) {
			answered = true
			delete(st.reads, tag)
			st.outbox.putAnswer(tag, reply, no)
		}
		var cancel gateway.Cancel
		if r.fault == nil {
			cancel = st.core.Read(r.ReadRequest, done)
		} else {
			cancel = st.core.Confirm(r.fault, r.same, func(no *refusal.Error) { done(nil, no) })
		}
		if !answered {
			st.reads[tag] = cancel
		}
	}
}

func (st *stream) cancel(tags []uint64) {
	if len(tags) == 0 || st.reads == nil {
		return
	}
	cancelled := st.session.Cancel(tags)
	for _, tag := range tags {
		if cancel, open := st.reads[tag]; open {
			cancel()
			delete(st.reads, tag)
			cancelled++
		}
	}
	st.outbox.expect(-cancelled, 0)
}

func (st *stream) cancelAll() {
	for _, cancel := range st.reads {
		cancel()
	}
	st.reads = nil
	st.session.Close()
}

// write sends news as it comes, and heartbeats.
func (st *stream) write(ctx context.Context) error {
	timer := time.NewTimer(heartbeat)
	defer timer.Stop()
	var batch batch
	var told uint32
	var sent time.Time
	for used, idle := time.Now(), false; ; {
		select {
		case <-st.outbox.woken:
			used = time.Now()
		case <-timer.C:
			if st.receiving() {
				used = time.Now() // so that a client on a slow link hears heartbeats
			} else if idle && told == st.network.Registry().Changes && time.Since(sent) < keepAlive {
				timer.Reset(idleCheck)
				continue
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		sent, batch = time.Now(), st.outbox.take(batch.news)
		var err error
		if told, err = st.sendAll(batch); err != nil || batch.last {
			return err
		}
		batch.news = st.outbox.sent(batch.news)
		if idle = batch.open == 0 && sent.Sub(used) > linger; idle {
			timer.Reset(idleCheck)
		} else {
			timer.Reset(heartbeat)
		}
		if batch.open > 1 {
			time.Sleep(frame.Pace(st.network.Gateways().Size()) - time.Since(sent))
		}
	}
}

// sendAll writes at least one message, and returns the registry's changes as the last one gave them.
func (st *stream) sendAll(b batch) (changes uint32, _ error) {
	for r, rest := (reply{pong: b.pong}), b.news; ; r = (reply{}) {
		count, judged := 0, false
		for size := 0; count < len(rest) && size < replyBytes; count++ {
			n := &rest[count]
			size += n.size
			judged = judged || n.read != nil || n.Stage == gateway.Final || n.Stage == gateway.Expired
		}
		if r.news, rest = rest[:count], rest[count:]; judged {
			r.finalHeader = st.core.FinalHeader()
		} else if !st.greeted && isCurrent(st.core.FinalHeader()) {
			r.finalHeader = st.core.FinalHeader() // by which the client checks its clock before it sends anything
		}
		st.greeted = true
		r.changes = st.network.Registry().Changes // after the header, which must not have more
		if err := st.send(&r); err != nil || len(rest) == 0 {
			return r.changes, err
		}
	}
}

// isCurrent reports whether a final header shows the present, and not the start of an outage.
func isCurrent(finalHeader []byte) bool {
	var final wire.FinalHeader
	return codec.Decode(finalHeader, &final) == nil && time.Since(final.Header.Time.Std()) < proof.MaxAge/2
}
