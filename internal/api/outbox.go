package api

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// maxQueuedBytes bounds the replies that wait for one reader: over a second of 40,000 submissions a second.
	// Past it, the stream ends.
	maxQueuedBytes = 64 << 20
	// replyBytes is the size at which a message is full.
	replyBytes = 512 << 10
	// itemBytes is about what a piece of news, an outcome or a reading takes without its results.
	itemBytes = 256
	// leaseStep is how much an outbox takes beyond its need, so that most news takes nothing.
	leaseStep = 32 << 10
	// maxSpareNews is the longest queue whose memory is kept for the next.
	maxSpareNews = 1 << 16
)

// news is an answer to a read, or else an update.
type news struct {
	tag    uint64
	update gateway.Update
	read   *gateway.ReadReply
}

func refusedNews(tag uint64, r *refusal.Error) news {
	return news{tag: tag, update: gateway.Update{Stage: gateway.Refused, Refusal: r}}
}

func (n *news) bytes() int {
	if n.read != nil {
		return answerBytes(n.read)
	}
	size := itemBytes * (1 + len(n.update.Absences))
	for i := range n.update.Legs {
		size += len(n.update.Legs[i].Result)
	}
	for i := range n.update.Outcomes {
		outcome := &n.update.Outcomes[i].Outcome
		size += itemBytes + len(outcome.Result)
		for _, event := range outcome.Events {
			size += len(event.Data)
		}
	}
	return size
}

func answerBytes(reply *gateway.ReadReply) (size int) {
	for i := range reply.Readings {
		size += itemBytes + len(reply.Readings[i].Statement.Result)
	}
	return size
}

// outbox passes news from the core's events to a stream's writer.
type outbox struct {
	woken    chan struct{}
	memory   *access.Lease
	gauge    prometheus.Gauge
	overflow func()

	mu      sync.Mutex
	queue   []news
	bytes   int
	sending int // bytes that the writer has taken
	leased  int
	ping    uint64
	closed  bool
}

func newOutbox(memory *access.Lease, gauge prometheus.Gauge, overflow func()) *outbox {
	return &outbox{woken: make(chan struct{}, 1), memory: memory, gauge: gauge, overflow: overflow}
}

func (o *outbox) wake() {
	select {
	case o.woken <- struct{}{}:
	default:
	}
}

func (o *outbox) put(n news) {
	size := n.bytes()
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
	case o.bytes+size > maxQueuedBytes || !o.lease(size):
		o.closed = true
		o.drain(nil)
		o.overflow()
	default:
		o.queue, o.bytes = append(o.queue, n), o.bytes+size
		o.gauge.Add(float64(size))
		o.wake()
	}
}

// lease reports whether the caller has memory for so many more bytes.
func (o *outbox) lease(size int) bool {
	lacking := o.sending + o.bytes + size - o.leased
	if lacking <= 0 {
		return true
	}
	if o.memory.Overdraw(lacking+leaseStep) != nil {
		return false
	}
	o.leased += lacking + leaseStep
	return true
}

// sent gives back the memory of the queue that was taken. While the stream is busy, the queue's room is kept as a
// spare, and stays leased.
func (o *outbox) sent(queue []news) (spare []news) {
	if len(queue) > 0 && cap(queue) <= maxSpareNews {
		clear(queue)
		spare = queue
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	kept := min(o.leased, o.bytes+(cap(spare)+cap(o.queue))*itemBytes)
	o.memory.Free(o.leased - kept)
	o.sending, o.leased = 0, kept
	return spare
}

func (o *outbox) pong(ping uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ping = ping
	o.wake()
}

// take returns the queue and the ping to answer, and goes on with spare's memory.
func (o *outbox) take(spare []news) (queue []news, pong uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	pong, o.ping = o.ping, 0
	o.sending = o.bytes
	return o.drain(spare), pong
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	o.drain(nil)
}

func (o *outbox) drain(spare []news) (queue []news) {
	o.gauge.Sub(float64(o.bytes))
	queue, o.queue, o.bytes = o.queue, spare[:0], 0
	return queue
}

// packer builds one message.
type packer struct {
	message      *pb.StreamResponse
	attestations map[*wire.SignedAttestation]uint32
	encoded      []byte // backs all of the message's canonical bytes
}

// pack makes a message of the start of batch, and returns the rest.
func pack(batch []news) (*pb.StreamResponse, []news) {
	count, size := 0, 0
	for ; count < len(batch) && size < replyBytes; count++ {
		size += batch[count].bytes()
	}
	p := packer{new(pb.StreamResponse), map[*wire.SignedAttestation]uint32{}, make([]byte, 0, size/2)}
	for i := range count {
		p.add(&batch[i])
	}
	return p.message, batch[count:]
}

func (p *packer) encode(v codec.Value) []byte {
	start := len(p.encoded)
	p.encoded = codec.Append(p.encoded, v)
	return p.encoded[start:]
}

func (p *packer) add(n *news) {
	m, u := p.message, &n.update
	if n.read != nil {
		answered := &pb.StreamResponse_Answered{Tag: n.tag}
		for i := range n.read.Readings {
			answered.SignedReadings = append(answered.SignedReadings, p.encode(&n.read.Readings[i]))
		}
		m.Answered = append(m.Answered, answered)
		return
	}
	switch u.Stage {
	case gateway.Saved:
		m.Saved = append(m.Saved,
			&pb.StreamResponse_Saved{Tag: n.tag, Slot: uint64(u.Place.Slot), Batch: uint32(u.Place.Batch)})
	case gateway.Provisional:
		for _, leg := range u.Legs {
			m.Provisional = append(m.Provisional, &pb.StreamResponse_Provisional{
				Tag: n.tag, ChainId: uint32(leg.Chain),
				Provisional: p.encode(&wire.Provisional{ID: u.ID, Reason: leg.Reason, Result: leg.Result}),
			})
		}
	case gateway.Final:
		m.Final = append(m.Final, p.final(n.tag, u))
	case gateway.Expired:
		expired := &pb.StreamResponse_Expired{Tag: n.tag}
		expired.SignedAbsences, expired.LogProofs = showOtherWords(u)
		m.Expired = append(m.Expired, expired)
	case gateway.Refused:
		m.Refused = append(m.Refused, &pb.StreamResponse_Refused{Tag: n.tag, Refusal: showRefusal(u.Refusal)})
	}
}

func (p *packer) final(tag uint64, u *gateway.Update) *pb.StreamResponse_Final {
	final := &pb.StreamResponse_Final{Tag: tag, Timing: showTiming(u.Timing)}
	final.SignedAbsences, final.LogProofs = showOtherWords(u)
	for i := range u.Outcomes {
		outcome := &u.Outcomes[i]
		at, packed := p.attestations[outcome.Attestation]
		if !packed {
			at = uint32(len(p.message.SignedAttestations))
			p.attestations[outcome.Attestation] = at
			p.message.SignedAttestations = append(p.message.SignedAttestations, p.encode(outcome.Attestation))
		}
		final.ProvenOutcomes = append(final.ProvenOutcomes, p.encode(&outcome.ProvenOutcome))
		final.Attestations = append(final.Attestations, at)
	}
	return final
}
