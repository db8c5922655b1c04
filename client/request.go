package client

import (
	"container/heap"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = time.Second
	// maxDoublings bounds how far a request's waits grow.
	maxDoublings = 6
)

// request is a submission or a read, from its start to its last callback. It has at most one attempt at a time.
type request struct {
	submission *Submission // or else read
	watch      Watch
	read       *read
	size       int
	route

	attempt
	rank      int  // of the gateway that it is at, or should try next
	exposed   bool // an earlier attempt may be ordered
	finished  bool
	overdue   int // attempts that were given up as too slow
	forgeries int // answers that failed verification
	refusals  int
	retryEnd  time.Duration // zero before the first refusal
	deadline  time.Duration
	due       time.Duration // when supervise looks at it next
	position  int           // in Client.pending

	// What it ended with.
	outcome  *Outcome
	snapshot *Snapshot
	err      error

	// telling orders the callbacks, since two gateways' answers may be handled at once.
	telling            sync.Mutex
	toldSaved, toldEnd bool
	toldLegs           uint8 // a bit for each leg
}

// attempt is a request's stay at one gateway. It is zero while the request waits to be retried.
type attempt struct {
	link  *link
	tag   uint64
	began time.Duration
	sent  bool // its bytes may have left this process
	saved bool // says the gateway
}

// schedule is a heap of requests by due time.
type schedule []*request

func (s schedule) Len() int           { return len(s) }
func (s schedule) Less(i, j int) bool { return s[i].due < s[j].due }

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].position, s[j].position = i, j
}

func (s *schedule) Push(x any) {
	r := x.(*request)
	r.position, *s = len(*s), append(*s, r)
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	r := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return r
}

// admit starts a request. It never ends one, so that no callback runs on the caller's goroutine.
func (c *Client) admit(r *request) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return errClosed()
	}
	if len(c.pending) >= c.options.MaxPending || c.pendingBytes+r.size > c.options.MaxPendingBytes {
		return refused(CodeBufferFull, "too many submissions and reads are pending").after(firstBackoff)
	}
	now := c.now()
	if r.read != nil && r.read.options.AtLeast == 0 && r.read.options.Exactly == 0 {
		r.read.floor = c.newestSlot
	}
	if len(c.pending) == 0 {
		wake(c.woken)
	}
	r.deadline, r.due = now+c.options.Timeout, now
	if r.link, r.rank = c.choose(r.route, 0, now); r.link != nil {
		r.due = min(c.attach(r, now), r.deadline)
	}
	c.pendingBytes += r.size
	heap.Push(&c.pending, r)
	return nil
}

// The methods below are called with mu held.

func (c *Client) reschedule(r *request, due time.Duration) {
	r.due = min(due, r.deadline)
	heap.Fix(&c.pending, r.position)
}

// attach begins an attempt at r.link, and returns when it will be overdue.
func (c *Client) attach(r *request, now time.Duration) time.Duration {
	c.lastTag++
	r.tag, r.began = c.lastTag, now
	r.link.add(r)
	return now + c.patience(r.link)<<min(r.overdue, maxDoublings)
}

// dispatch begins a new attempt at the best gateway from r.rank on.
func (c *Client) dispatch(r *request, now time.Duration) {
	if r.link, r.rank = c.choose(r.route, r.rank, now); r.link == nil {
		c.retry(r, unreachable(r.home.failure), now)
		return
	}
	c.reschedule(r, c.attach(r, now))
}

// release ends an attempt that its gateway has answered.
func (r *request) release() {
	r.link.remove(r)
	r.attempt = attempt{}
}

// abandon ends an attempt that has no answer, if there is one.
func (r *request) abandon() {
	if r.link == nil {
		return
	}
	if r.sent {
		r.exposed = r.submission != nil
		r.link.cancel(r.tag)
	}
	r.release()
}

// move resends a request through the next gateway.
func (c *Client) move(r *request, now time.Duration) {
	r.abandon()
	r.rank++
	c.dispatch(r, now)
}

// refuse handles a gateway's refusal of r's attempt.
func (c *Client) refuse(r *request, e *Error, now time.Duration) {
	l := r.link
	if r.release(); l.submissions == 0 {
		l.starvedSince = 0
	}
	if r.exposed = r.exposed || e.Code == CodeOutcomeUnknown; e.ofGateway() {
		if r.rank++; r.refusals < len(c.links)-1 {
			r.refusals++
			c.dispatch(r, now)
			return
		}
	}
	c.retry(r, e, now)
}

// retry schedules another attempt after a refusal, or ends the request with it.
func (c *Client) retry(r *request, e *Error, now time.Duration) {
	if r.retryEnd == 0 {
		r.retryEnd = now + c.options.RetryFor
	}
	if !e.Retryable || (!r.exposed && now+e.RetryAfter > r.retryEnd) {
		c.fail(r, e)
		return
	}
	c.reschedule(r, now+backoff(r.refusals, e.RetryAfter))
	r.refusals++
}

// backoff is how long to wait after some refusals: no less than the gateway asked, and spread over half as much again.
func backoff(refusals int, retryAfter time.Duration) time.Duration {
	base := max(retryAfter, min(firstBackoff<<min(refusals, maxDoublings), maxBackoff))
	return base + rand.N(base/2)
}

// fail ends a request with an error, which says whether any of its attempts may be ordered.
func (c *Client) fail(r *request, e *Error) {
	r.abandon()
	e.Refused = r.submission != nil && !r.exposed
	c.finish(r, e)
}

func (c *Client) finish(r *request, err error) {
	r.abandon()
	r.finished, r.err = true, err
	c.pendingBytes -= r.size
	heap.Remove(&c.pending, r.position)
	c.ended = append(c.ended, r)
}

// The methods below are called without mu.

func (r *request) tellSaved(place Place) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.watch.Saved != nil && !r.toldSaved && !r.toldEnd && r.toldLegs == 0 {
		r.toldSaved = true
		r.watch.Saved(place)
	}
}

func (r *request) tellProvisional(leg int, p Provisional) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if r.watch.Provisional != nil && r.toldLegs&(1<<leg) == 0 && !r.toldEnd {
		r.toldLegs |= 1 << leg
		r.watch.Provisional(p)
	}
}

func (r *request) tellEnd() {
	if r.outcome != nil {
		r.tellSaved(r.outcome.Place) // an outcome proves it, even if no gateway said so
	}
	r.telling.Lock()
	defer r.telling.Unlock()
	r.toldEnd = true
	if r.read != nil {
		r.read.done(r.snapshot, r.err)
	} else if r.watch.Final != nil {
		r.watch.Final(r.outcome, r.err)
	}
}
