package api

import (
	"slices"
	"sync"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/refusal"
)

const (
	// maxQueuedBytes bounds the replies that wait for one reader: over a second of 40,000 submissions a second.
	// Past it, the stream ends.
	maxQueuedBytes = 64 << 20
	// replyBytes is the size at which a message is full.
	replyBytes = 512 << 10
	// itemBytes is about what a piece of news, an outcome or a reading takes without its results.
	itemBytes = 256
	// leaseStep is the most that an outbox takes beyond its need, so that most news takes nothing.
	leaseStep = 32 << 10
	// maxSpareNews is the longest queue whose memory is kept for the next.
	maxSpareNews = 1 << 16
)

// news is an update, a tag with the answer to its read, or a span.
type news struct {
	gateway.Update
	read    *gateway.ReadReply
	span    *frame.Span
	written chan<- struct{} // is signalled once the span is
	size    int             // about
}

func updateBytes(u *gateway.Update) int {
	size := itemBytes * (1 + len(u.Absences))
	for i := range u.Legs {
		size += len(u.Legs[i].Result)
	}
	for i := range u.Outcomes {
		outcome := &u.Outcomes[i].Outcome
		size += itemBytes + len(outcome.Result)
		for _, event := range outcome.Events {
			size += len(event.Data)
		}
	}
	return size
}

// batch is what the writer takes from an outbox at once.
type batch struct {
	news []news
	pong uint64
	open int  // requests whose last news is still to come
	last bool // nothing follows
}

// outbox passes news from the core's events to a stream's writer, and counts what is still owed.
type outbox struct {
	woken    chan struct{}
	pacer    frame.Pacer
	memory   *access.Lease
	metrics  *metrics
	write    func() // is the writer. It runs until rest allows it to return, or else is not started again
	overflow func()

	mu      sync.Mutex
	queue   []news
	bytes   int
	sending int // bytes that the writer has taken
	leased  int
	ping    uint64
	open    int
	writing bool
	ending  bool
	closed  bool

	counted struct{ bytes, open int } // in the metrics
}

func newOutbox(memory *access.Lease, m *metrics, write, overflow func()) *outbox {
	return &outbox{woken: make(chan struct{}, 1), pacer: frame.NewPacer(), memory: memory, metrics: m, write: write, overflow: overflow}
}

// expect counts requests that were read, or cancelled if negative, and takes a ping if it is not zero.
func (o *outbox) expect(requests int, ping uint64) {
	o.mu.Lock()
	defer o.unlock()
	if ping != 0 {
		o.ping = ping
	}
	// The first request wakes the writer of an idle stream, so that heartbeats begin.
	if ping != 0 || (o.open == 0 && requests > 0) {
		o.wake()
	}
	o.open += requests
}

// endWhenAnswered says that no more requests are taken.
func (o *outbox) endWhenAnswered() {
	o.mu.Lock()
	defer o.unlock()
	o.ending = true
	o.wake()
}

// poke has the writer send a reply, or see that the stream has ended.
func (o *outbox) poke() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.wake()
}

// putSpans and putRefusal are for watches, which do not count as open requests: a client that only watches gets no heartbeats.

func (o *outbox) putSpans(spans []frame.Span, written chan<- struct{}) {
	o.mu.Lock()
	defer o.unlock()
	o.queue = slices.Grow(o.queue, len(spans))
	for i := range spans {
		o.put(news{span: &spans[i], written: written, size: spans[i].Weight()})
	}
	o.wake()
}

func (o *outbox) putRefusal(tag uint64, no *refusal.Error) {
	o.mu.Lock()
	defer o.unlock()
	o.put(news{Update: gateway.Update{Tag: tag, Stage: gateway.Refused, Refusal: no}, size: itemBytes})
	o.wake()
}

func (o *outbox) putUpdates(updates []gateway.Update) {
	if len(updates) == 0 {
		return
	}
	o.mu.Lock()
	defer o.unlock()
	for i := range updates {
		u := &updates[i]
		if o.put(news{Update: *u, size: updateBytes(u)}); u.Stage.Last() {
			o.open--
		}
		if len(u.Outcomes)+len(u.Absences)+len(u.LogProofs) > 1 { // a bundle's ending
			o.pacer.Urge()
		}
	}
	o.wake()
}

// putAnswer ends a tag with a refusal, or else with the answer to its read.
func (o *outbox) putAnswer(tag uint64, read *gateway.ReadReply, no *refusal.Error) {
	n := news{Update: gateway.Update{Tag: tag}, size: itemBytes}
	if no != nil {
		n.Stage, n.Refusal = gateway.Refused, no
	} else {
		n.read = read
		for i := range read.Readings {
			n.size += itemBytes + len(read.Readings[i].Statement.Result)
		}
	}
	o.mu.Lock()
	defer o.unlock()
	o.put(n)
	o.open--
	o.wake()
}

func (o *outbox) put(n news) {
	switch {
	case o.closed:
	case o.bytes+n.size > maxQueuedBytes || !o.lease(n.size):
		o.closed, o.queue = true, nil
		o.overflow()
	default:
		o.queue = append(o.queue, n)
		o.bytes += n.size
	}
}

// lease reports whether the caller has memory for so many more bytes.
func (o *outbox) lease(size int) bool {
	lacking := o.sending + o.bytes + size - o.leased
	if lacking <= 0 {
		return true
	}
	more := lacking + min(o.leased, leaseStep)
	if o.memory.Overdraw(more) != nil {
		return false
	}
	o.leased += more
	return true
}

// take empties the outbox, which goes on with spare's memory.
func (o *outbox) take(spare []news) batch {
	o.mu.Lock()
	defer o.unlock()
	b := batch{news: o.queue, pong: o.ping, open: o.open, last: o.ending && o.open == 0 && !o.closed}
	o.queue, o.ping = spare[:0], 0
	o.sending, o.bytes = o.bytes, 0
	return b
}

// sent gives back the memory of the queue that was taken. While the stream is busy, the queue's room is kept as a
// spare, and stays leased.
func (o *outbox) sent(queue []news, busy bool) (spare []news) {
	for i := range queue {
		if queue[i].span != nil {
			signal(queue[i].written)
		}
	}
	if (len(queue) > 0 || busy) && cap(queue) <= maxSpareNews {
		clear(queue)
		spare = queue
	}
	o.mu.Lock()
	defer o.unlock()
	if kept := o.bytes + (cap(spare)+cap(o.queue))*itemBytes; kept < o.leased {
		o.memory.Free(o.leased - kept)
		o.leased = kept
	}
	o.sending = 0
	return spare
}

// rest reports whether the writer may return, and then gives all memory back.
func (o *outbox) rest() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.woken) > 0 {
		return false
	}
	o.memory.Free(o.leased)
	o.queue, o.leased, o.writing = nil, 0, false
	return true
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.unlock()
	o.closed, o.queue = true, nil
}

// wake is called with mu held.
func (o *outbox) wake() {
	if o.writing {
		signal(o.woken)
	} else {
		o.writing = true
		go o.write()
	}
}

// unlock brings the metrics up to date, and releases mu.
func (o *outbox) unlock() {
	bytes, open := o.bytes, o.open
	if o.closed {
		bytes, open = 0, 0
	}
	o.metrics.queuedBytes.Add(float64(bytes - o.counted.bytes))
	o.metrics.openTags.Add(float64(open - o.counted.open))
	o.counted.bytes, o.counted.open = bytes, open
	o.mu.Unlock()
}
