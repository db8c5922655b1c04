package query

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// MaxQuestions is the most questions in one read.
	MaxQuestions = 1024
	// MaxAnswerBytes bounds the results of one read.
	MaxAnswerBytes = 16 << 20
	// askedAtOnce is how many of a read's questions executors have at a time. The next is asked when one is answered,
	// so a read that turns out too large, or is cancelled, has made them produce at most MaxAnswerBytes in vain.
	askedAtOnce = MaxAnswerBytes / wire.MaxAnswerBytes
	// overloadedQuestions may be open while submissions queue in the gateway, since reads share its turns with them. A
	// caller may always have one read on each chain.
	overloadedQuestions = 512
	// questionBytes and argumentCopies are what a read takes of its caller's memory, beside its answers.
	questionBytes, argumentCopies = 4 << 10, 4
)

var (
	errAnswersTooLarge = refusal.New(refusal.TooLarge, "the answers exceed %d bytes; ask for fewer", MaxAnswerBytes)
	errTooManyReads    = refusal.New(refusal.Overloaded, "the chain has all the reads that it can take").After(retrySoon)
	errStuck           = refusal.New(refusal.ChainLagging, "the chain is too far behind to be read").After(2 * retrySoon)
)

// ReadMode says which state a read sees.
type ReadMode uint8

// The modes of a read.
const (
	// ReadFinal sees final state no older than any outcome that any client was told before the read began.
	ReadFinal ReadMode = iota
	// ReadAtLeast sees the final state after some slot at or past ReadRequest.Slot.
	ReadAtLeast
	// ReadExactly sees the final state after ReadRequest.Slot.
	ReadExactly
	// ReadProvisional sees one executor's newest state for each question, unresolved bundles included.
	ReadProvisional
)

// Question is a query of a chain.
type Question struct {
	Chain wire.ChainID
	wire.Question
}

// Check refuses a question that is past a limit.
func (q *Question) Check() *refusal.Error {
	switch {
	case len(q.Query) > wire.MaxNameBytes:
		return refusal.New(refusal.Malformed, "a query's name has at most %d bytes", wire.MaxNameBytes)
	case len(q.Args) > wire.MaxQueryBytes:
		return refusal.New(refusal.TooLarge, "a query's arguments have at most %d bytes", wire.MaxQueryBytes)
	}
	return nil
}

// Memory is a caller's share of the gateway's memory. A read takes from it as it grows, and gives all back as it ends.
type Memory interface {
	// Caller says whose it is. Gateways and executors share out what they can do among callers.
	Caller() string
	Take(bytes int) *refusal.Error
	Free(bytes int)
}

// ReadRequest asks questions of one or more chains. Final answers are all for the same slot.
type ReadRequest struct {
	Questions []Question
	Mode      ReadMode
	Slot      wire.Slot
	Memory    Memory // nil if the read is charged to nobody
	// Verifies says that the client checks executors' signatures, and asks again without this if one does not hold.
	Verifies bool
}

// ReadReply has a reading for each question, in order. Only final ones have Signatures.
type ReadReply struct {
	Slot        wire.Slot // for a provisional read, the earliest of the readings' slots
	Provisional bool
	Readings    []wire.SignedReading
}

// read is a ReadRequest being served.
type read struct {
	ReadRequest
	done     func(*ReadReply, *refusal.Error) // nil once it is over
	caller   string
	alias    uint64     // stands for the caller among executors
	admitted int        // questions that have room in the budget
	held     int        // of Memory
	fresh    bool       // it does not wait for the barrier
	unwait   ask.Cancel // stops the wait for a past slot's header
	queued   bool       // for that header, behind its caller's other reads

	attempt
}

// attempt is a read's questions as they are asked about one slot.
type attempt struct {
	slot wire.Slot
	time wire.Time // of the slot
	view wire.View

	inquiries []inquiry // those that have been opened; nil before the first attempt
	readings  []wire.SignedReading
	missing   int
	answered  int // bytes of the readings
}

func (r *read) take(bytes int) *refusal.Error {
	if r.Memory == nil {
		return nil
	}
	no := r.Memory.Take(bytes)
	if no == nil {
		r.held += bytes
	}
	return no
}

func (r *read) free(bytes int) {
	if r.Memory != nil {
		r.Memory.Free(bytes)
		r.held -= bytes
	}
}

// reads admits reads and picks their slots.
//
// A final read's questions leave beside its round of the barrier, and not after it. If the round then shows that
// their slot may have been too old, they are asked again. Where sequencers are far apart that would be the rule, so
// there the round goes first.
type reads struct {
	*base
	barrier  *barrier
	headers  *headers
	readings *readings
	budget   *ask.Budget[string]
	salt     []byte // keeps a caller from choosing a name that executors take for another's
	served   prometheus.Counter

	held    *ask.Table[*read, struct{}] // those that wait for a slot, or for a past slot's header
	early   []*read                     // for a slot that has not come
	waiting []*read                     // for the pace
}

func newReads(b *base, barrier *barrier, past *pastSlices, readings *readings, family metric.Family) *reads {
	s := &reads{
		base: b, barrier: barrier, readings: readings, budget: ask.NewBudget[string](wire.MaxOpenReads),
		salt:   binary.BigEndian.AppendUint64(nil, b.cfg.Rand().Uint64()),
		served: family.Counter("reads", "Reads served."),
	}
	s.held = ask.NewTable(ask.Policy[*read, struct{}]{GiveUp: s.giveUp, Life: questionLife})
	s.headers = &headers{slices: past, fail: s.finish, lines: map[string]*headerLine{}, found: func(r *read, h *wire.BlockHeader) {
		s.held.Close(r)
		s.askAbout(r, h)
	}}
	readings.progress, readings.fail, readings.abandoned = s.advance, s.finish, newAbandoned(s.budget)
	return s
}

// Read answers questions.
func (s *Service) Read(req ReadRequest, done func(*ReadReply, *refusal.Error)) ask.Cancel {
	return s.reads.begin(&read{ReadRequest: req, done: done, fresh: req.Mode != ReadFinal, unwait: ask.NothingToCancel})
}

func (s *reads) begin(r *read) ask.Cancel {
	if r.Memory != nil {
		r.caller = r.Memory.Caller()
	}
	if no := s.admit(r); no != nil {
		done := r.done
		s.close(r)
		return refuse(s.base, done, no)
	}
	name := fnv.New64a()
	name.Write(s.salt)
	name.Write([]byte(r.caller))
	r.alias = name.Sum64()
	switch {
	case r.Mode == ReadFinal:
		s.barrier.hold(func(floor wire.View, ok bool) { s.passed(r, floor, ok) })
		if !s.view.Wide {
			s.waiting = append(s.waiting, r)
		}
	case r.Mode != ReadProvisional && r.Slot > s.newest():
		if len(s.early) > 2*s.held.Len() { // no slot may come to drop those that have ended
			s.early = slices.DeleteFunc(s.early, func(r *read) bool { return r.done == nil })
		}
		s.early = append(s.early, r)
		s.held.Open(r, struct{}{}, s.cfg.Now())
	default:
		s.waiting = append(s.waiting, r)
	}
	return func() { s.close(r) }
}

func (s *reads) admit(r *read) *refusal.Error {
	if s.view.Overloaded && s.budget.Total() >= overloadedQuestions && slices.ContainsFunc(r.Questions, func(q Question) bool {
		return s.budget.Held(q.Chain, r.caller) > 0
	}) {
		return errOverloaded
	}
	if len(r.Questions) == 0 || len(r.Questions) > MaxQuestions || r.Mode > ReadProvisional {
		return refusal.New(refusal.Malformed, "a read needs a known mode and from 1 to %d questions", MaxQuestions)
	}
	bytes := 0
	for i := range r.Questions {
		q := &r.Questions[i]
		if no := cmp.Or(q.Check(), s.check(q.Chain)); no != nil {
			return no
		}
		if first := s.net.Registered(q.Chain); r.Mode == ReadExactly && first != 0 && r.Slot <= first {
			return s.on(q.Chain, refusal.New(refusal.NotFound, "the chain's first slot is %d", first+1))
		}
		if no := s.stuck(r, q.Chain); no != nil {
			return no
		}
		if !s.budget.Take(q.Chain, r.caller) {
			return s.on(q.Chain, errTooManyReads)
		}
		r.admitted++
		bytes += questionBytes + argumentCopies*len(q.Args)
	}
	return r.take(bytes)
}

// stuck refuses a read of the newest final state of a chain that is far from it. A suspended chain only seems stuck,
// since its reports are kept out.
func (b *base) stuck(r *read, chain wire.ChainID) *refusal.Error {
	if r.Mode == ReadExactly || r.Mode == ReadProvisional || !b.view.Chains[chain].Stuck || b.net.Suspended(chain) {
		return nil
	}
	return b.on(chain, errStuck)
}

// start asks the reads that waited for the pace.
func (s *reads) start() {
	for _, r := range s.waiting {
		switch {
		case r.done == nil:
		case r.Mode == ReadExactly:
			s.askExactly(r)
		default:
			s.askAbout(r, &s.view.Header)
		}
	}
	clear(s.waiting)
	s.waiting = s.waiting[:0]
}

// askExactly first fetches the header of a past slot, for its time.
func (s *reads) askExactly(r *read) {
	switch r.Slot {
	case s.newest():
		s.askAbout(r, &s.view.Header)
	case 0:
		s.askAbout(r, new(wire.BlockHeader))
	default:
		s.held.Open(r, struct{}{}, s.cfg.Now())
		s.headers.get(r)
	}
}

func (s *reads) askAbout(r *read, h *wire.BlockHeader) {
	s.ask(r, attempt{slot: h.Slot, time: h.Time, view: h.View})
}

// ask begins an attempt, in place of any earlier one.
func (s *reads) ask(r *read, a attempt) {
	s.readings.closeAll(r)
	r.free(r.answered)
	r.attempt, r.missing = a, len(r.Questions)
	r.inquiries = make([]inquiry, 0, r.missing)
	r.readings = make([]wire.SignedReading, r.missing)
	for range min(r.missing, askedAtOnce) {
		s.readings.openNext(r)
	}
}

// passed is told the result of a final read's round of the barrier.
func (s *reads) passed(r *read, floor wire.View, ok bool) {
	r.fresh = ok
	switch {
	case r.done == nil:
	case !ok:
		s.finish(r, errNoSequencers)
	case r.inquiries == nil, r.view < floor, r.view.Epoch() != s.view.Header.View.Epoch():
		s.askAbout(r, &s.view.Header)
	default:
		s.advance(r)
	}
}

// slot is told that the view has a new slot.
func (s *reads) slot() {
	h := &s.view.Header
	s.early = slices.DeleteFunc(s.early, func(r *read) bool {
		if r.done != nil && r.Slot <= h.Slot {
			s.held.Close(r)
			s.waiting = append(s.waiting, r)
		}
		return r.done == nil || r.Slot <= h.Slot
	})
}

// EndTurn implements part.
func (s *reads) EndTurn(now time.Time) {
	s.held.EndTurn(now)
	s.readings.endTurn(now)
	s.readings.abandoned.EndTurn(now)
}

// Deadline implements part.
func (s *reads) Deadline() time.Time {
	return timing.Earliest(s.held.Deadline(), s.readings.asked.Deadline(), s.readings.abandoned.Deadline())
}

func (s *reads) giveUp(r *read, _ struct{}) {
	switch {
	case r.Slot > s.newest():
		s.finish(r, s.notReached(r.Slot))
	case r.queued:
		s.finish(r, errOverloaded)
	default:
		s.finish(r, errNoSequencers)
	}
}

// advance ends a read that lacks nothing.
func (s *reads) advance(r *read) {
	if r.missing == 0 && r.fresh {
		s.finish(r, nil)
	}
}

// finish ends a read, with its readings unless there is a refusal.
func (s *reads) finish(r *read, no *refusal.Error) {
	done := r.done
	switch s.close(r); {
	case done == nil:
	case no != nil:
		refuse(s.base, done, no)
	default:
		reply := &ReadReply{Slot: r.readings[0].Statement.Slot, Provisional: r.Mode == ReadProvisional, Readings: r.readings}
		for i := range r.readings {
			reply.Slot = min(reply.Slot, r.readings[i].Statement.Slot)
		}
		s.served.Inc()
		done(reply, nil)
	}
}

func (s *reads) close(r *read) {
	if r.done == nil {
		return
	}
	r.done = nil
	r.unwait()
	s.held.Close(r)
	for i := range r.admitted {
		if i >= len(r.inquiries) || !s.readings.abandon(&r.inquiries[i]) {
			s.budget.Free(r.Questions[i].Chain, r.caller)
		}
	}
	s.readings.closeAll(r)
	r.free(r.held)
	r.Questions = nil // lists may keep the read for a while, and its memory is no longer paid for
}
