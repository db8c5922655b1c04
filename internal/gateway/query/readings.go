package query

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/quorum"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxAskedReads keeps one AskReads far below wire.MaxFrameBytes.
	maxAskedReads = 1024
)

var errOutrun = refusal.New(refusal.Unavailable,
	"the read's slot is no longer kept: the gateway is behind, or the queries take too long").After(retrySoon)

// inquiry is one question of a read, put to a chain's executors.
type inquiry struct {
	read    *read
	index   int
	chain   wire.ChainID
	request uint64
	opened  time.Time
	settled time.Time
	closed  bool
	widened bool

	prompted         time.Time      // when asked was last cleared
	asked            wire.MemberSet // promptly
	answered, tooOld wire.MemberSet
	owing            wire.MemberSet // were sent it after their last answer of any kind
	versions         []*version
}

// version is one of the readings that executors gave. Honest ones all give the same.
type version struct {
	reading    wire.Reading
	from       wire.MemberSet
	signatures *quorum.StatementCollector // if the read is final, and its client does not verify
	unchecked  quorum.Unchecked           // if it does
}

// readings gets the answer to each question from a quorum of its chain's executors.
type readings struct {
	*base
	verifier  *quorum.Verifier
	executors *preference
	progress  func(*read) // is told of each reading
	fail      func(*read, *refusal.Error)
	abandoned *abandoned

	request  uint64
	asked    *ask.Table[uint64, *inquiry]
	toAnswer timing.Estimate
	heard    map[wire.NodeID]time.Time // when each executor last served a read

	boxes  map[wire.NodeID]*wire.AskReads
	filled []wire.NodeID // in a fixed order
}

func newReadings(b *base, verifier *quorum.Verifier, executors *preference) *readings {
	s := &readings{
		base: b, verifier: verifier, executors: executors, request: b.cfg.Rand().Uint64() >> 16,
		heard: map[wire.NodeID]time.Time{}, boxes: map[wire.NodeID]*wire.AskReads{},
	}
	s.asked = ask.NewTable(ask.Policy[uint64, *inquiry]{
		Send: s.send, Life: questionLife,
		Pause:  func(try int) time.Duration { return s.toAnswer.Timeout(readPause.Above(2*b.view.RoundTrip), try) },
		GiveUp: s.giveUp,
	})
	return s
}

// giveUp spares a read that still gets answers from the chain, since its caller's allowance may be what holds it up.
func (s *readings) giveUp(request uint64, q *inquiry) {
	now := s.cfg.Now()
	if slices.ContainsFunc(q.read.inquiries, func(other inquiry) bool {
		return other.chain == q.chain && now.Sub(other.settled) < questionLife
	}) {
		s.asked.Open(request, q, now)
	} else {
		s.fail(q.read, s.on(q.chain, errNoExecutors))
	}
}

// needed is how many executors must agree. Provisional state differs between honest ones, so one speaks for it.
func (s *readings) needed(q *inquiry) int {
	if q.read.Mode == ReadProvisional {
		return 1
	}
	return s.net.Executors(q.chain).Quorum
}

// openNext asks the next question of a read.
func (s *readings) openNext(r *read) {
	s.request++
	index := len(r.inquiries)
	r.inquiries = r.inquiries[:index+1]
	q := &r.inquiries[index]
	*q = inquiry{read: r, index: index, chain: r.Questions[index].Chain, request: s.request, opened: s.cfg.Now()}
	s.asked.Open(q.request, q, q.opened)
}

func (s *readings) closeAll(r *read) {
	for i := range r.inquiries {
		s.close(&r.inquiries[i], nil)
	}
}

// abandon reports whether an inquiry keeps its place after its read has ended. One that has had all its time keeps none.
func (s *readings) abandon(q *inquiry) bool {
	now := s.cfg.Now()
	if q.closed || q.owing.Count() == 0 || now.Sub(q.opened) >= questionLife {
		return false
	}
	s.abandoned.Open(q.request, &leftover{q.chain, q.read.caller, q.owing}, now)
	return true
}

// close frees all of an inquiry's versions but the one to keep.
func (s *readings) close(q *inquiry, keep *version) {
	for _, v := range q.versions {
		if v != keep {
			q.read.free(len(v.reading.Result))
		}
	}
	q.closed, q.versions = true, nil
	s.asked.Close(q.request)
}

func (s *readings) send(_ uint64, q *inquiry, _ int) {
	first, now := s.executors.of(q.chain)[:s.needed(q)], s.cfg.Now()
	switch no := s.stuck(q.read, q.chain); {
	case no != nil:
		s.fail(q.read, no)
	case q.asked.Count() == 0:
		q.prompted = now
		s.prompt(q, first)
	default:
		// An executor that has been asked is more likely behind than deaf, so it is seldom asked again.
		if now.Sub(q.prompted) >= readPause.Most {
			q.prompted, q.asked = now, wire.MemberSet{}
		}
		s.widen(q)
	}
}

// widen asks all of the chain's executors that have not been asked.
func (s *readings) widen(q *inquiry) {
	q.widened = true
	s.prompt(q, s.executors.of(q.chain))
}

func (s *readings) prompt(q *inquiry, executors []uint8) {
	for _, executor := range executors {
		if q.asked.Add(executor) && !q.answered.Has(executor) {
			s.post(q, executor)
		}
	}
}

func (s *readings) post(q *inquiry, executor uint8) {
	r, at := q.read, s.net.Executors(q.chain).Nodes[executor]
	q.owing.Add(executor)
	box := s.boxes[at]
	if box == nil {
		box = new(wire.AskReads)
		s.boxes[at] = box
	}
	if len(box.Reads) == 0 {
		s.filled = append(s.filled, at)
	}
	box.Reads = append(box.Reads, wire.Read{
		Request: q.request, Caller: r.alias, Slot: r.slot, Time: r.time,
		Provisional: r.Mode == ReadProvisional, Question: r.Questions[q.index].Question,
	})
}

func (s *readings) endTurn(now time.Time) {
	s.asked.EndTurn(now)
	for _, at := range s.filled {
		box := s.boxes[at]
		all := box.Reads
		for box.Reads = range slices.Chunk(all, maxAskedReads) {
			s.cfg.Send(box, at)
		}
		clear(all)
		box.Reads = all[:0]
	}
	s.filled = s.filled[:0]
}

func (s *readings) receive(from wire.NodeID, m *wire.Answers) {
	for i := range m.Answers {
		a := &m.Answers[i]
		q := s.asked.Get(a.Request)
		if q == nil || q.chain != from.Chain {
			s.abandoned.answered(a.Request, from)
			continue
		}
		switch q.owing.Remove(from.Index); {
		case q.answered.Has(from.Index):
		case a.Status == wire.ReadServed && q.fits(&a.Reading):
			s.heard[from] = s.cfg.Now()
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
	return r.Chain == q.chain && r.Provisional == provisional &&
		(r.Slot == q.read.slot || (provisional && r.Slot > q.read.slot))
}

func (s *readings) tooOld(q *inquiry, executor uint8) {
	q.tooOld.Add(executor)
	switch {
	case s.net.Executors(q.chain).Size()-q.tooOld.Count() >= s.needed(q):
		s.widen(q)
	case q.read.Mode == ReadExactly:
		s.fail(q.read, s.on(q.chain, refusal.New(refusal.SlotTooOld, "the state of slot %d is no longer kept", q.read.slot)))
	default:
		s.fail(q.read, s.on(q.chain, errOutrun))
	}
}

func (s *readings) count(q *inquiry, executor uint8, a *wire.Answer) {
	at := slices.IndexFunc(q.versions, func(v *version) bool { return sameReading(&v.reading, &a.Reading) })
	if at < 0 {
		if a.Reading.Question != q.read.Questions[q.index].Digest() {
			s.widen(q)
			return
		}
		if no := q.read.take(len(a.Reading.Result)); no != nil {
			s.fail(q.read, no)
			return
		}
		at, q.versions = len(q.versions), append(q.versions, &version{reading: a.Reading})
		q.versions[at].reading.Result = bytes.Clone(a.Reading.Result) // or it would keep its whole message in memory
	}
	v := q.versions[at]
	if v.from.Add(executor); q.read.Mode == ReadProvisional {
		s.settle(q, v, nil)
		return
	}
	if !q.read.Verifies {
		if v.signatures == nil {
			v.signatures = s.verifier.CollectStatement(s.net, &v.reading, func(all []wire.TreeSignature) { s.settle(q, v, all) })
		}
		v.signatures.Offer(executor, a.Signature)
	} else if all := v.unchecked.Add(s.net.Executors(q.chain), executor, a.Signature); all != nil {
		s.settle(q, v, all)
	}
	if len(q.versions) > 1 {
		s.widen(q)
	}
}

func sameReading(a, b *wire.Reading) bool {
	return a.Slot == b.Slot && a.Time == b.Time && a.Root == b.Root && a.Question == b.Question &&
		a.Reason == b.Reason && bytes.Equal(a.Result, b.Result)
}

// blame has those asked last that were outvoted, or have served nothing meanwhile. One that is only slow with this
// question may be making its caller wait for its allowance, which must not change whom other callers' reads go to.
func (s *readings) blame(q *inquiry, v *version) {
	helpers := v.from
	for i, id := range s.net.Executors(q.chain).Nodes {
		if !q.answered.Has(uint8(i)) && s.heard[id].After(q.opened) {
			helpers.Add(uint8(i))
		}
	}
	s.executors.helped(q.chain, helpers)
}

func (s *readings) settle(q *inquiry, v *version, signatures []wire.TreeSignature) {
	if q.closed {
		return
	}
	if q.widened {
		s.blame(q, v)
	} else { // an answer that needed no second try cannot teach a long wait
		s.toAnswer.Observe(min(s.cfg.Now().Sub(q.opened), longestSample))
	}
	s.close(q, v)
	q.settled = s.cfg.Now()
	r := q.read
	r.readings[q.index] = wire.SignedReading{Statement: v.reading, Signatures: signatures}
	r.missing--
	switch r.answered += len(v.reading.Result); {
	case r.answered > MaxAnswerBytes:
		s.fail(r, errAnswersTooLarge)
	case len(r.inquiries) < len(r.Questions):
		s.openNext(r)
	default:
		s.progress(r)
	}
}
