package gateway

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/harborline/internal/quorum"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// The pause before the executors that were not needed are asked too, and that between repeats.
	leastAskPause, mostAskPause = 15 * time.Millisecond, 400 * time.Millisecond
	// maxAskedReads keeps one AskReads far below wire.MaxFrameBytes.
	maxAskedReads = 1024
)

// inquiry is one question of a read, put to a chain's executors.
type inquiry struct {
	read     *read
	index    int
	request  uint64
	sent     time.Time
	repeated time.Time
	closed   bool
	widened  bool
	overdue  bool

	asked            wire.MemberSet // since it was last repeated
	answered, tooOld wire.MemberSet
	versions         []*version
}

// version is one of the readings that executors gave. Honest ones all give the same.
type version struct {
	reading  *wire.Reading
	from     wire.MemberSet
	petition *quorum.StatementCollector // if the read is final
}

func (q *inquiry) chain() wire.ChainID { return q.read.Questions[q.index].Chain }

// needed is how many executors must agree. Provisional state differs between honest ones, so one speaks for it.
func (s *reads) needed(q *inquiry) int {
	if q.read.Mode == ReadProvisional {
		return 1
	}
	return s.net.Executors(q.chain()).Quorum
}

// openNext puts a read's next question in the outbox.
func (s *reads) openNext(r *read) {
	s.request++
	index := len(r.inquiries)
	r.inquiries = r.inquiries[:index+1]
	q := &r.inquiries[index]
	*q = inquiry{read: r, index: index, request: s.request}
	s.byRequest[q.request], s.fresh = q, append(s.fresh, q)
	s.owed[q.chain()]++
	for _, executor := range s.preferred[q.chain()][:s.needed(q)] {
		s.post(q, executor)
	}
}

func (s *reads) close(q *inquiry) {
	if !q.closed {
		q.closed, q.versions = true, nil
		delete(s.byRequest, q.request)
		if s.owed[q.chain()]--; q.overdue {
			s.overdue[q.chain()]--
		}
	}
}

func (s *reads) post(q *inquiry, executor uint8) {
	q.asked.Add(executor)
	r, to := q.read, s.net.Executors(q.chain()).Nodes[executor]
	box := s.outbox[to]
	if len(box) == 0 {
		s.receivers = append(s.receivers, to)
	}
	s.outbox[to] = append(box, wire.Read{
		Request: q.request, Slot: r.Slot, Time: r.time, Provisional: r.Mode == ReadProvisional,
		Question: r.Questions[q.index].Question,
	})
}

func (s *reads) send() {
	for _, to := range s.receivers {
		box := s.outbox[to]
		for part := range slices.Chunk(box, maxAskedReads) {
			s.cfg.Send(&wire.AskReads{Reads: part}, to)
		}
		clear(box)
		s.outbox[to] = box[:0]
	}
	s.receivers = s.receivers[:0]
	if len(s.fresh) > 0 {
		now := s.cfg.Now()
		for _, q := range s.fresh {
			q.sent, q.repeated = now, now
		}
		s.repeatLater(s.fresh, 0)
		s.fresh = nil
	}
}

// repeatLater widens those of a group that are still open after a pause. The same executor is asked again only
// rarely: it is more likely behind than deaf, and holds each copy until it reaches the slot.
func (s *reads) repeatLater(group []*inquiry, tries int) {
	s.cfg.After(s.toAnswer.patience(tries, leastAskPause, mostAskPause), func() {
		now := s.cfg.Now()
		group = slices.DeleteFunc(group, func(q *inquiry) bool {
			if no := s.stuck(q.read, q.chain()); !q.closed && no != nil {
				s.finish(q.read, no)
			} else if !q.closed && (q.read.done == nil || now.Sub(q.read.began) >= requestLife) {
				s.finish(q.read, errNoExecutors.On(s.net.Chain(q.chain()).Name))
			}
			return q.closed
		})
		if len(group) == 0 {
			return
		}
		for _, q := range group {
			if q.closed { // along with a later question of its read
				continue
			}
			if now.Sub(q.repeated) >= mostAskPause {
				if !q.overdue {
					s.overdue[q.chain()]++
				}
				q.repeated, q.asked, q.overdue = now, q.answered, true
			}
			s.widen(q)
		}
		s.flush.ring()
		s.repeatLater(group, tries+1)
	})
}

// widen asks those of the chain's executors that have not been asked.
func (s *reads) widen(q *inquiry) {
	for _, executor := range s.preferred[q.chain()] {
		if !q.asked.Has(executor) {
			q.widened = true
			s.post(q, executor)
			s.flush.set(gatherFor)
		}
	}
}

func (s *reads) receive(from wire.NodeID, m *wire.Answers) {
	for i := range m.Answers {
		a := &m.Answers[i]
		q := s.byRequest[a.Request]
		if q == nil || q.chain() != from.Chain || q.answered.Has(from.Index) {
			continue
		}
		switch {
		case a.Status == wire.ReadServed && q.fits(&a.Reading):
			q.answered.Add(from.Index)
			s.count(q, from.Index, a)
		case a.Status == wire.ReadTooOld:
			q.answered.Add(from.Index)
			s.tooOld(q, from.Index)
		default:
			s.widen(q)
		}
	}
}

func (q *inquiry) fits(r *wire.Reading) bool {
	provisional := q.read.Mode == ReadProvisional
	return r.Chain == q.chain() && r.Provisional == provisional &&
		(r.Slot == q.read.Slot || (provisional && r.Slot > q.read.Slot))
}

func (s *reads) tooOld(q *inquiry, executor uint8) {
	q.tooOld.Add(executor)
	name := s.net.Chain(q.chain()).Name
	switch {
	case s.net.Executors(q.chain()).Size()-q.tooOld.Count() >= s.needed(q):
		s.widen(q)
	case q.read.Mode == ReadExactly:
		no := refusal.New(refusal.SlotTooOld, "the state of slot %d is no longer kept", q.read.Slot)
		s.finish(q.read, no.On(name))
	default:
		s.finish(q.read, errStarting) // it is our newest slot that is old
	}
}

func (s *reads) count(q *inquiry, executor uint8, a *wire.Answer) {
	at := slices.IndexFunc(q.versions, func(v *version) bool { return sameReading(v.reading, &a.Reading) })
	if at < 0 {
		if a.Reading.Question != q.read.Questions[q.index].Digest() {
			s.widen(q)
			return
		}
		if no := q.read.take(len(a.Reading.Result)); no != nil {
			s.finish(q.read, no)
			return
		}
		reading := a.Reading
		reading.Result = bytes.Clone(reading.Result) // or it would keep its whole message in memory
		at, q.versions = len(q.versions), append(q.versions, &version{reading: &reading})
	}
	v := q.versions[at]
	v.from.Add(executor)
	if q.read.Mode == ReadProvisional {
		s.settle(q, v, nil)
		return
	}
	if v.petition == nil {
		v.petition = s.verifier.CollectStatement(s.net, v.reading, func(quorum []wire.TreeSignature) { s.settle(q, v, quorum) })
	}
	v.petition.Offer(executor, a.Signature)
	if len(q.versions) > 1 {
		s.widen(q)
	}
}

func sameReading(a, b *wire.Reading) bool {
	return a.Slot == b.Slot && a.Time == b.Time && a.Root == b.Root && a.Question == b.Question &&
		a.Reason == b.Reason && bytes.Equal(a.Result, b.Result)
}

func (s *reads) settle(q *inquiry, v *version, signatures []wire.TreeSignature) {
	if q.closed {
		return
	}
	for _, other := range q.versions {
		if other != v {
			q.read.free(len(other.reading.Result))
		}
	}
	s.close(q)
	s.toAnswer.observe(s.cfg.Now().Sub(q.sent))
	if q.widened { // those that were outrun or outvoted go to the back
		order := s.preferred[q.chain()]
		helped := func(executor uint8) int {
			if v.from.Has(executor) {
				return 0
			}
			return 1
		}
		slices.SortStableFunc(order, func(a, b uint8) int { return helped(a) - helped(b) })
	}
	r := q.read
	r.readings[q.index] = wire.SignedReading{Statement: *v.reading, Signatures: signatures}
	r.missing--
	r.answered += len(v.reading.Result)
	switch {
	case r.answered > MaxAnswerBytes:
		s.finish(r, errAnswersTooLarge)
	case r.missing == 0 || r.done == nil:
		s.finish(r, nil)
	case len(r.inquiries) < len(r.Questions):
		s.openNext(r)
		s.flush.set(gatherFor)
	}
}
