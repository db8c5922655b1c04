package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// maxQuestions bounds the questions of all unfinished reads: a second at 100,000 a second. Their arguments may
// take maxQuestionBytes.
const (
	maxQuestions     = 100_000
	maxQuestionBytes = 64 << 20
	// A chain that owes maxOverdue answers gets no new reads. Otherwise it would be asked everything several times,
	// and stay busy with old questions for long after a flood.
	maxOverdue = 256
	// An overloaded gateway has one question open for every readShare submissions that may be unsaved.
	readShare = 8
	// A chain whose submissions are being shed may owe this many answers, and down to leastOwed as the share let in
	// falls. Reads and their repeats would otherwise take the time in which it could catch up.
	mostOwed, leastOwed = 1024, 8
)

var errUnanswered = refusal.New(refusal.Overloaded, "the chain has all the reads that it can take").After(retrySoon)

// read is a ReadRequest being served.
type read struct {
	ReadRequest
	done      func(*ReadReply, *refusal.Error) // nil once the caller has cancelled
	passed    func()                           // if set, the read has no questions, and only waits for the barrier
	began     time.Time
	time      wire.Time // of Slot, once that is chosen
	bytes     int
	inquiries []inquiry
	readings  []wire.SignedReading
	missing   int
	answered  int // bytes of the readings
	held      int // of Memory
	over      bool
}

// reads picks the slot for each read, and gathers its readings.
type reads struct {
	*Gateway
	questions, bytes int
	early            []*read // for a slot that we have not reached
	expire           alarm

	request   uint64
	byRequest map[uint64]*inquiry
	// preferred lists each chain's executors in the order in which they are asked. Keeping to the same ones spares
	// the others from following every slot.
	preferred [][]uint8
	owed      []int                // open inquiries, by chain
	overdue   map[wire.ChainID]int // those that have been repeated
	outbox    map[wire.NodeID][]wire.Read
	receivers []wire.NodeID // the keys of outbox, in a fixed order
	fresh     []*inquiry    // in the outbox for the first time
	flush     alarm
	toAnswer  delay
}

func newReads(g *Gateway) *reads {
	s := &reads{
		Gateway: g, request: g.cfg.Rand().Uint64() >> 16, byRequest: map[uint64]*inquiry{},
		preferred: make([][]uint8, 1), owed: make([]int, 1), overdue: map[wire.ChainID]int{},
		outbox: map[wire.NodeID][]wire.Read{},
	}
	s.flush, s.expire = alarm{env: g.cfg.Env, event: s.send}, alarm{env: g.cfg.Env, event: s.advance}
	return s
}

func (s *reads) addChain(id wire.ChainID) {
	order := make([]uint8, s.net.Executors(id).Size())
	for i := range order {
		order[i] = uint8((int(id) + i) % len(order))
	}
	s.preferred, s.owed = append(s.preferred, order), append(s.owed, 0)
}

// Read answers questions.
func (g *Gateway) Read(req ReadRequest, done func(*ReadReply, *refusal.Error)) Cancel {
	s, r := g.reads, &read{ReadRequest: req, done: done, began: g.cfg.Now()}
	if no := s.check(r); no != nil {
		g.metrics.refused(no)
		done(nil, no)
		return nothingToCancel
	}
	s.questions, s.bytes = s.questions+len(req.Questions), s.bytes+r.bytes
	if req.Mode == ReadFinal {
		g.barrier.hold(r)
	} else if !s.askIfReached(r) {
		s.early = append(s.early, r)
		s.expire.set(requestLife)
	}
	return func() { r.done = nil }
}

func (s *reads) check(r *read) *refusal.Error {
	if len(r.Questions) == 0 || len(r.Questions) > MaxQuestions || r.Mode > ReadProvisional {
		return refusal.New(refusal.Malformed, "a read needs a known mode and from 1 to %d questions", MaxQuestions)
	}
	for _, q := range r.Questions {
		if no := s.checkChain(q.Chain); no != nil {
			return no
		}
		if no := q.Check(); no != nil {
			return no
		}
		if no := s.stuck(r, q.Chain); no != nil {
			return no
		}
		if r.Mode != ReadExactly && s.owesEnough(q.Chain) {
			return errUnanswered.On(s.net.Chain(q.Chain).Name)
		}
		r.bytes += len(q.Args)
	}
	switch {
	case s.follower == nil:
		return errStarting
	case s.questions+len(r.Questions) > maxQuestions || s.bytes+r.bytes > maxQuestionBytes:
		return errOverloaded
	case s.admitter.window.Congested() && s.questions >= s.admitter.window.Limit()/readShare:
		return errOverloaded
	}
	return r.take(len(r.Questions)*questionBytes + argumentCopies*r.bytes)
}

func (s *reads) owesEnough(chain wire.ChainID) bool {
	open := 1 - s.admitter.chains[chain].Shed()
	return s.overdue[chain] >= maxOverdue || (open < 1 && s.owed[chain] >= leastOwed+int(mostOwed*open*open))
}

// stuck refuses a read of the newest final state of a chain that is far from it. Asking again and again would
// only take time from the chain's catching up. A suspended chain only seems stuck, since its reports are kept out.
func (s *reads) stuck(r *read, chain wire.ChainID) *refusal.Error {
	if r.Mode == ReadExactly || r.Mode == ReadProvisional || !s.admitter.chains[chain].Stuck() || s.net.Suspended(chain) {
		return nil
	}
	return errLagging.After(2 * retrySoon).On(s.net.Chain(chain).Name)
}

func (s *reads) askIfReached(r *read) bool {
	switch {
	case r.Mode != ReadProvisional && r.Slot > s.newest.Slot:
		return false
	case r.Mode == ReadExactly && r.Slot < s.newest.Slot:
		s.askOfPast(r)
	default:
		s.ask(r, &s.newest)
	}
	return true
}

// askOfPast first fetches the header of the read's slot, for its time.
func (s *reads) askOfPast(r *read) {
	if r.Slot == 0 {
		s.ask(r, new(wire.BlockHeader))
		return
	}
	var late node.Timer
	cancel := s.Slice(wire.Overview, r.Slot, func(p *wire.ProvenSlice, _ *refusal.Error) {
		late.Cancel()
		s.ask(r, &p.Header)
	})
	late = s.cfg.After(requestLife, func() {
		cancel()
		s.finish(r, errNoSequencers)
	})
}

func (s *reads) advance() {
	if len(s.early) == 0 {
		return
	}
	now := s.cfg.Now()
	s.early = slices.DeleteFunc(s.early, func(r *read) bool {
		if now.Sub(r.began) >= requestLife {
			s.finish(r, s.notReached(r.Slot))
		}
		return r.over || s.askIfReached(r)
	})
	s.expire.set(requestLife / 8)
}

func (g *Gateway) notReached(slot wire.Slot) *refusal.Error {
	return refusal.New(refusal.SlotNotReached, "slot %d is past the newest, %d", slot, g.newest.Slot).After(retrySoon)
}

// ask puts a read's questions to the executors, for the state after a slot.
func (s *reads) ask(r *read, slot *wire.BlockHeader) {
	if r.done == nil {
		s.finish(r, nil)
		return
	}
	r.Slot, r.time, r.missing = slot.Slot, slot.Time, len(r.Questions)
	r.inquiries, r.readings = make([]inquiry, 0, len(r.Questions)), make([]wire.SignedReading, len(r.Questions))
	for range min(len(r.Questions), askedAtOnce) {
		s.openNext(r)
	}
	s.courier.call()
}

// finish ends a read, with its readings unless there is a refusal.
func (s *reads) finish(r *read, no *refusal.Error) {
	if r.over {
		return
	}
	r.over, s.questions, s.bytes = true, s.questions-len(r.Questions), s.bytes-r.bytes
	for i := range r.inquiries {
		s.close(&r.inquiries[i])
	}
	r.free(r.held)
	switch {
	case r.done == nil:
	case no != nil:
		s.metrics.refused(no)
		r.done(nil, no)
	default:
		reply := &ReadReply{
			Slot: r.readings[0].Statement.Slot, Provisional: r.Mode == ReadProvisional, Readings: r.readings,
		}
		for i := range r.readings {
			reply.Slot = min(reply.Slot, r.readings[i].Statement.Slot)
		}
		s.metrics.reads.Inc()
		r.done(reply, nil)
	}
}
