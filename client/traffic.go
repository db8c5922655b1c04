package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file has what the dispatcher gives to connections, and takes from them.

const (
	// frameBytes is the size at which a frame is full, counting itemBytes for each request and question.
	frameBytes = 512 << 10
	itemBytes  = 48
	// frameWatches with the longest filters add less than that again.
	frameWatches = 256
)

// fill moves what waits for a gateway into a frame, whose lists it reuses. It reports whether several requests are
// open, and whether more is waiting. After a jump of the clock, no new submission goes.
func (d *dispatcher) fill(l *link, f *frame.Request, jumped *Error) (busy, more bool) {
	now := d.lock()
	defer d.unlock()
	clear(f.Submits)
	clear(f.Reads)
	*f = frame.Request{Submits: f.Submits[:0], Reads: f.Reads[:0], Verifies: now >= d.waryUntil, InLines: true}
	if now >= l.nextPing {
		f.Ping, l.pinged, l.nextPing = uint64(now), now, now+pingEvery
	}
	taken, full := 0, frameBytes
	if l.far() {
		full = farFrameBytes
	}
	for size := 0; taken < min(len(l.unsent), frame.MaxItems) && size < full; taken++ {
		r := l.attempts[l.unsent[taken]]
		if r == nil {
			continue
		}
		if e := l.pauses.stopping(r, now); e != nil {
			d.refuse(r, e, now)
			continue
		}
		if jumped != nil && r.submission != nil && !r.exposed() {
			r.release()
			d.retry(r, l, jumped, now)
			continue
		}
		if !r.inTurn() {
			d.takeBack(r, now)
			continue
		}
		r.sentAt, r.unchecked, size = now, f.Verifies, size+r.size+itemBytes
		if r.read != nil {
			f.Reads = append(f.Reads, r.read.frame)
			f.Reads[len(f.Reads)-1].Tag = r.tag
			continue
		}
		r.submission.abroad.Store(true)
		r.submission.sent.Store(true)
		r.submission.sentHere.Store(true)
		r.left = true
		d.startTiming(l, r, now)
		ahead := r.tagsAhead()
		r.follows = len(ahead) > 0
		f.Submits = append(f.Submits, frame.Submit{
			Tag: r.tag, Submission: r.signed, Provisional: r.watch.Provisional != nil, Resent: r.exposed(), Follows: ahead,
		})
	}
	l.addProbe(f)
	l.unsent = l.unsent[:copy(l.unsent, l.unsent[taken:])]
	f.Watches, f.Credits = takeUpTo(&l.watches, frameWatches), takeUpTo(&l.credits, frame.MaxItems)
	if len(l.watches) == 0 { // a cancel must not pass its watch
		f.Cancels = takeUpTo(&l.cancels, frame.MaxItems)
	}
	return len(l.attempts) > 1, len(l.unsent)+len(l.cancels)+len(l.watches)+len(l.credits) > 0
}

func takeUpTo[T any](list *[]T, most int) (first []T) {
	count := min(len(*list), most)
	first, *list = (*list)[:count:count], (*list)[count:]
	return first
}

// addressees are the requests that a reply's items speak of, in their order. That of an attempt that has ended is nil.
type addressees struct{ saved, provisional, endings, answers []*request }

// hear notes a reply, and finds its addressees.
func (d *dispatcher) hear(l *link, reply *frame.Reply, to *addressees) {
	now := d.lock()
	defer d.unlock()
	if sent := time.Duration(reply.Pong); sent > 0 && sent <= now {
		least := l.leastTrip
		l.readUpTo = sent
		if l.measure(now - sent); l.leastTrip != least || l.trips == farTrips {
			d.nearest = min(cmp.Or(d.nearest, l.leastTrip), l.leastTrip)
			d.rehome()
		}
		if l.trips == farTrips {
			d.survey(l)
		}
		if l.nextPing == 0 {
			wake(l.woken)
		}
	}
	if socket := l.socket.Load(); socket != nil {
		l.received, l.arrivingSince = socket.Received(), 0
	}
	l.hear()
	if l.probed = false; !l.connected {
		d.noteReturn(l, now)
	}
	l.sendHeld()
	for _, saved := range reply.Saved {
		for _, tag := range saved.Tags {
			l.stopTiming(tag, now)
			r := l.find(tag, false)
			if to.saved = append(to.saved, r); r != nil {
				r.saved, r.taken = true, true
				r.expose()
				d.noteClaim(r, l, saved.Place, now)
			}
		}
	}
	for i := range reply.Provisional {
		to.provisional = append(to.provisional, l.find(reply.Provisional[i].Tag, false))
	}
	for i := range reply.Endings {
		l.stopTiming(reply.Endings[i].Tag, now)
		to.endings = append(to.endings, l.answered(reply.Endings[i].Tag, false))
	}
	for i := range reply.Answers {
		to.answers = append(to.answers, l.answered(reply.Answers[i].Tag, true))
	}
	// The refusals are acted on here, since they need no verifying.
	for _, refused := range reply.Refused {
		e := fromFrame(&refused.Refusal)
		for _, tag := range refused.Tags {
			l.dropTiming(tag)
			if r := l.attempts[tag]; r != nil {
				d.refuse(r, e, now)
			} else if s := l.subscriptions[tag]; s != nil {
				s.fail(new(*e))
			} else {
				l.refuseEarlier(tag, e)
			}
		}
	}
	for _, tag := range reply.Waiting {
		l.dropTiming(tag)
		if r := l.find(tag, false); r != nil {
			r.queued = true
		}
	}
	for _, tag := range reply.OutOfTurn {
		l.dropTiming(tag)
		if r := l.find(tag, false); r != nil && r.follows && !r.saved {
			d.takeBack(r, now)
		} else {
			l.sendBackEarlier(tag)
		}
	}
}

// longestWait is that of the requests which the reply ends.
func (a *addressees) longestWait() (longest time.Duration) {
	now := time.Now()
	for _, list := range [...][]*request{a.endings, a.answers} {
		for _, r := range list {
			if r != nil {
				longest = max(longest, now.Sub(r.born))
			}
		}
	}
	return longest
}

// reset empties the lists, and keeps their memory.
func (a *addressees) reset() {
	for _, list := range [...]*[]*request{&a.saved, &a.provisional, &a.endings, &a.answers} {
		clear(*list)
		*list = (*list)[:0]
	}
}

// checkedAnswer is a gateway's last word on a request, once checked. With no outcome, snapshot or forgery, it is an expiry.
type checkedAnswer struct {
	request  *request
	outcome  *Outcome
	snapshot *Snapshot
	bySpare  bool
	forgery  error // why it does not hold
}

// conclude acts on verdicts. One that holds counts even if its request has moved on meanwhile.
func (d *dispatcher) conclude(l *link, verdicts []checkedAnswer) {
	now := d.lock()
	defer d.unlock()
	d.ended = slices.Grow(d.ended, len(verdicts))
	var commits, waited time.Duration
	for _, v := range verdicts {
		r := v.request
		if v.forgery != nil {
			d.reject(l, r, v.forgery, now)
			continue
		}
		if r.finished {
			continue
		}
		if r.link == l {
			if v.outcome != nil && v.outcome.Committed() {
				commits++
				waited += now - r.began
				d.noteCommit(l, r, now)
			}
			r.endEarlier(r.tag, now)
			r.release()
		} else if v.bySpare && r.link != nil {
			r.stepAside()
			r.endEarlier(d.newTag(), now)
		}
		if d.budget.answers++; r.overdue > 0 {
			d.moveHome(l)
		}
		if r.outcome, r.snapshot = v.outcome, v.snapshot; v.outcome == nil && v.snapshot == nil {
			d.finish(r, errExpired(), now)
		} else {
			d.finish(r, nil, now)
		}
	}
	if commits > 0 {
		d.latency.Observe(waited / commits)
		l.stopwatch.proven.Observe(waited / commits)
		l.stopwatch.provenAt = now
	}
}

func (d *dispatcher) reject(l *link, r *request, forgery error, now time.Duration) {
	if r.link == l && r.known != d.network.Registry().Changes {
		r.abandon() // the answer may have been signed just before a key was replaced
		d.dispatch(r, now)
		return
	}
	if errors.Is(forgery, wire.ErrNoQuorum) && (r.link != l || r.unchecked) { // the liar may be an executor
		if d.waryUntil = now + forgeryPenalty; r.link == l {
			r.abandon()
			d.dispatch(r, now)
		}
		return
	}
	e := unverified(l, forgery)
	if staleFor := e.staleFor; staleFor > 0 && r.read != nil && r.read.Provisional { // it claims no proof
		e = unreachable(forgery)
		e.staleFor = staleFor
	}
	if l.blame(e, now); r.link == l {
		r.abandon()
		d.retry(r, l, e, now)
	}
}

// awaitLog keeps a request at its gateway while the log is read to verify the answer. It returns a context that ends
// with that attempt, or nil if there is nothing to wait for.
func (d *dispatcher) awaitLog(l *link, r *request) context.Context {
	d.lock()
	defer d.unlock()
	if r.link != l || r.stopReading != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.stopReading = cancel
	d.schedule(r, r.deadline)
	return ctx
}

// logUnread moves a request on, unless the attempt with that context has ended.
func (d *dispatcher) logUnread(ctx context.Context, r *request) {
	now := d.lock()
	defer d.unlock()
	if ctx.Err() == nil {
		d.move(r, now)
	}
}

// connecting takes the function that ends a link's new connection.
func (d *dispatcher) connecting(l *link, hangUp context.CancelCauseFunc) (ping uint64) {
	now := d.lock()
	defer d.unlock()
	l.hangUp, l.nextPing = hangUp, now+pingEvery
	return uint64(now)
}

// disconnected moves a gateway's requests on. Its unary calls go too, unless it is only the stream that it refuses.
func (d *dispatcher) disconnected(l *link, why error, answersCalls bool) {
	now := d.lock()
	defer d.unlock()
	if l.connected {
		l.since = now
	}
	l.connected, l.failure, l.absence, l.answersCalls = false, why, unreachable(why), answersCalls
	l.arrivingSince = 0
	for tag := range l.earlier {
		l.takeEarlier(tag)
	}
	clear(l.outrun)
	l.dropTiming(l.stopwatch.tag)
	for _, s := range l.subscriptions {
		s.fail(new(*l.absence))
	}
	l.watches, l.credits = nil, nil
	if next, _ := d.fleet().choose(d.fleet().home, 0, now); next != nil && l == d.fleet().home.home {
		d.moveHome(next)
	}
	d.leave(l, now)
	if l.unsent, l.held, l.cancels = nil, nil, nil; !answersCalls {
		l.cancelCalls()
	}
}
