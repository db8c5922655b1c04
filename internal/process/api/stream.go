package api

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxOpenReads bounds one stream's unanswered reads. More are refused.
	maxOpenReads = 1 << 18
	// maxPostedBytes bounds the reads and cancels that wait for the core. Past it, reads are refused. The session bounds
	// the submissions.
	maxPostedBytes = 4 << 20
	// greetAfter is how long the first reply waits for a ping to answer.
	greetAfter = 5 * time.Millisecond
	// keepAlive is the longest silence on an idle stream. Proxies commonly cut one off after a minute.
	keepAlive = 20 * time.Second
	// Streams' pulses fall on multiples of pulseStep, so that many share a wakeup.
	pulseStep = 4 * time.Millisecond
	// mostToldChanges is how many amendments a reply carries. A client asks for more than that.
	mostToldChanges = 16
	// To refuse itemsPerCall requests of a message, or bytesPerCall of them, costs about as much as to refuse a call.
	itemsPerCall, bytesPerCall = 64, 32 << 10
	// A flood's next message waits floodPause for each of those, and mostFloodPause in all.
	floodPause, mostFloodPause = time.Millisecond, 100 * time.Millisecond
)

// carrier is a protocol that a stream runs over.
type carrier interface {
	// receive returns the next message, or io.EOF if the client has closed its side and waits for its answers. It is nil
	// if only the protocol itself has spoken. It calls begun if a message takes a while to come.
	receive(begun func()) (*request, error)
	// park waits for the next message to begin. If that takes long it may report true, and then calls resume once it has.
	park(resume func()) bool
	// receiving reports whether a message is on its way in, as far as is known. Any goroutine may call it.
	receiving() bool
	// send writes one message.
	send(*reply) error
}

// request is one message from a client.
type request struct {
	ping          uint64
	submits       []gateway.Submission
	reads         []taggedRead
	cancels       []uint64
	watches       []frame.Watch
	credits       []frame.Credit
	wantsRegistry bool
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
	registry    []byte // the proof of those since the last reply, if it is wanted
	pong        uint64
	finalHeader []byte // if any of the news needs it
	news        []news
}

// stream serves many submissions, reads and watches at once. One goroutine hands requests to the core, in the order in which
// they came. Another writes replies. Both exist only while the stream is in use.
type stream struct {
	*service
	carrier
	ctx           context.Context
	end           context.CancelCauseFunc
	ended         func(error)
	caller        *access.Caller
	session       gateway.Session
	outbox        *outbox
	memory        *access.Lease
	posted        atomic.Int64 // bytes
	watches       streamWatches
	wantsRegistry atomic.Bool
	pulses        *time.Timer
	phase         time.Duration // of those

	reads map[uint64]gateway.Cancel // by tag; touched only in events, and nil once the stream has ended

	// Only the writer sets these.
	greeted  atomic.Bool // it has had its first reply
	timeless atomic.Bool // that had no final header
	told     uint32      // the registry's changes, as the last reply gave them
}

// startStream calls ended once it has written its last reply. The error is nil if the client has closed its side and has had all
// its answers. If the gateway ends the stream, it is a *refusal.Error. Ended must make the carrier's receive return.
func (s *service) startStream(ctx context.Context, c carrier, ended func(error)) {
	st := &stream{service: s, carrier: c, ended: ended, caller: callerOf(ctx), memory: meterOf(ctx).lease}
	st.ctx, st.end = context.WithCancelCause(ctx)
	st.reads, st.watches.open = map[uint64]gateway.Cancel{}, map[uint64]*streamWatcher{}
	st.phase = rand.N(keepAlive).Truncate(pulseStep)
	st.outbox = newOutbox(st.memory, s.metrics, st.write, func() { st.end(s.metrics.full("unread replies")) })
	st.session = s.core.Open(st.caller, st.outbox.putUpdates)
	st.pulses = time.AfterFunc(math.MaxInt64, st.pulse)
	st.armPulse()
	time.AfterFunc(greetAfter, func() {
		if !st.greeted.Load() {
			st.outbox.poke()
		}
	})
	if s.streams.add(st); s.draining.Err() != nil {
		st.outbox.endWhenAnswered()
	}
	// The writer may be held up by its client for a while yet, and the core should not work for it meanwhile.
	context.AfterFunc(st.ctx, func() {
		s.streams.forget(st)
		st.endWatches()
		st.outbox.poke()
		s.post(st.cancelAll)
	})
	go st.read()
}

func (st *stream) read() {
	for resume := st.read; st.ctx.Err() == nil && !st.park(resume); {
		req, err := st.receive(st.outbox.poke)
		if errors.Is(err, io.EOF) {
			st.outbox.endWhenAnswered()
			return
		} else if err != nil {
			st.end(err)
			return
		} else if req == nil {
			continue
		}
		if len(req.submits) > 0 && st.timeless.Load() && isCurrent(st.core.FinalHeader()) {
			st.end(errGreetAgain)
			return
		}
		if req.wantsRegistry {
			st.wantsRegistry.Store(true)
		}
		items := len(req.submits) + len(req.reads)
		st.outbox.expect(items, req.ping)
		if items+len(req.watches) == 0 {
			spendOrWait(st.caller)
		}
		st.handleWatches(req)
		pause := st.afford(req)
		st.enter(req)
		time.Sleep(pause)
	}
}

// spendOrWait charges for what cannot be refused, such as a ping, a credit or a cancel.
func spendOrWait(caller *access.Caller) {
	if !caller.Spend(1, 0) {
		time.Sleep(frame.LeastPace)
	}
}

// enter hands a message to the core, as one event. It refuses what a slow core has no room for, and does not wait:
// requests would then queue unread, where no window of the gateway sees them.
func (st *stream) enter(req *request) {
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

// afford refuses the requests for which the caller has no quota left, or all if the gateway is stopping. It returns how long a
// flood's next message must wait.
func (st *stream) afford(req *request) time.Duration {
	items, bytes := len(req.submits)+len(req.reads), 0
	for _, s := range req.submits {
		bytes += len(s.Bytes)
	}
	var refused, refusedBytes int
	charge := func(submission []byte) *refusal.Error {
		no := spend(st.caller, 1, submission)
		if no != nil {
			refused, refusedBytes = refused+1, refusedBytes+len(submission)
		}
		return no
	}
	if st.draining.Err() != nil {
		charge = func([]byte) *refusal.Error { return errStopping }
	} else if st.caller.Spend(items, bytes) {
		return 0
	}
	reads := req.reads[:0]
	for _, r := range req.reads {
		if no := charge(nil); no != nil {
			st.outbox.putAnswer(r.tag, nil, no)
		} else {
			reads = append(reads, r)
		}
	}
	for i := range req.submits {
		req.submits[i].Refusal = charge(req.submits[i].Bytes)
	}
	req.reads = reads
	calls := (refused+itemsPerCall-1)/itemsPerCall + refusedBytes/bytesPerCall
	return min(time.Duration(st.caller.Excess(items-refused, calls))*floodPause, mostFloodPause)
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

// write runs until the stream is idle, or has ended. The outbox starts it.
func (st *stream) write() {
	if resting, err := st.writeWhileUsed(); !resting {
		st.end(err)
		st.outbox.close()
		st.ended(err)
	}
}

// writeWhileUsed sends news as it comes, and heartbeats while a request is open.
func (st *stream) writeWhileUsed() (resting bool, _ error) {
	var batch batch
	for st.ctx.Err() == nil {
		sent := st.outbox.pacer.Begin()
		batch = st.outbox.take(batch.news)
		if err := st.sendAll(batch); err != nil {
			return false, err
		} else if batch.last && st.draining.Err() != nil {
			return false, errStopping
		} else if batch.last {
			return false, nil
		}
		batch.news = st.outbox.sent(batch.news, batch.open > 1)
		if batch.open == 0 && !st.receiving() { // a client on a slow link is to hear heartbeats
			if st.outbox.rest() {
				return true, nil
			}
		} else if batch.open > 1 {
			st.outbox.pacer.Pause(st.network.Gateways().Size())
		}
		select {
		case <-st.outbox.woken:
		case <-time.After(frame.Heartbeat(batch.open) - time.Since(sent)):
		}
	}
	return false, context.Cause(st.ctx)
}

// sendAll writes at least one message.
func (st *stream) sendAll(b batch) error {
	for r, rest := (reply{pong: b.pong}), b.news; ; r = (reply{}) {
		count, judged := 0, false
		for size := 0; count < len(rest) && size < replyBytes; count++ {
			n := &rest[count]
			size += n.size
			judged = judged || n.read != nil || n.span != nil || n.Stage == gateway.Final || n.Stage == gateway.Expired
		}
		if r.news, rest = rest[:count], rest[count:]; judged {
			r.finalHeader = st.core.FinalHeader()
		} else if !st.greeted.Load() && isCurrent(st.core.FinalHeader()) {
			r.finalHeader = st.core.FinalHeader() // by which the client checks its clock before it sends anything
		}
		if !st.greeted.Load() {
			st.timeless.Store(r.finalHeader == nil)
		}
		r.changes = st.network.Registry().Changes // after the header, which must not have more
		if st.greeted.Load() && r.changes > st.told && r.changes-st.told <= mostToldChanges && st.wantsRegistry.Load() {
			if proven := st.network.Prove(st.told); proven != nil {
				r.registry = codec.Encode(proven)
			}
		}
		st.greeted.Store(true)
		st.told = r.changes
		if err := st.send(&r); err != nil || len(rest) == 0 {
			return err
		}
	}
}

// errGreetAgain ends a stream whose client has had no chance to check its clock. It could otherwise pay, and not believe the outcome.
var errGreetAgain = refusal.New(refusal.Unavailable, "the stream began while the log stood still: open a new one").After(time.Millisecond)

// isCurrent reports whether a final header shows the present, and not the start of an outage.
func isCurrent(finalHeader []byte) bool {
	var final wire.FinalHeader
	return codec.Decode(finalHeader, &final) == nil && time.Since(final.Header.Time.Std()) < proof.MaxAge/2
}
