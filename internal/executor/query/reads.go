package query

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// read is a wire.Read that has not been answered.
type read struct {
	wire.Read
	gateway uint8
	since   time.Time
	// rehearsal is set if the read is the dry run for a ticket. That gets the answer.
	rehearsal *rehearsal
}

type readKey struct {
	gateway uint8
	request uint64
}

// caller is one of a gateway's callers. It is forgotten once it has no reads and its whole allowance.
type caller struct {
	allowance
	key     readKey // with Caller in place of the request
	due     []*read // whose slots can be read, oldest first
	running int     // reads in rounds
}

// reads queues each caller's reads, and serves the callers that have used least first.
type reads struct {
	*base
	open       map[readKey]*read
	byGateway  map[uint8]int
	early      []*read // whose slots cannot be read yet, or wait for their time
	dates      dates
	callers    []*caller
	byKey      map[readKey]*caller
	sweep      time.Time // when old reads are next looked for
	rehearsals uint64    // so far

	rounds  [kinds]*round  // or nil
	overdue map[string]int // rounds that were cut off, by the name of their query

	waitingGauge, overdueGauge prometheus.Gauge
	refused                    prometheus.Counter
}

func newReads(b *base, family metric.Family) reads {
	return reads{
		base: b, dates: newDates(b.Config), open: map[readKey]*read{}, byGateway: map[uint8]int{}, byKey: map[readKey]*caller{},
		overdue:      map[string]int{},
		waitingGauge: family.Gauge("waiting_reads", "Reads that wait for their slot or their turn."),
		overdueGauge: family.Gauge("overdue_queries", "Queries that were given up and have not returned. Their names are refused."),
		refused:      family.Counter("reads_refused", "Reads answered as too old or busy."),
	}
}

func (s *reads) ask(gateway uint8, asked []wire.Read) {
	now, catchingUp := s.Now(), s.replica.CatchingUp()
	var refused []answer
	for i := range asked {
		r := &read{Read: asked[i], gateway: gateway, since: now} // by itself, so that one which waits keeps no others
		switch {
		case s.open[readKey{gateway, r.Request}] != nil: // the gateway has asked again
		case s.byGateway[gateway] >= wire.MaxOpenReads || (catchingUp && (r.Provisional || r.Slot > s.replica.Ran())):
			refused = append(refused, r.refusal(wire.ReadBusy))
		default:
			s.add(r)
		}
	}
	s.send(refused)
}

func (s *reads) add(r *read) {
	s.open[readKey{r.gateway, r.Request}] = r
	s.byGateway[r.gateway]++
	s.early = append(s.early, r)
}

func (s *reads) close(r *read) {
	delete(s.open, readKey{r.gateway, r.Request})
	s.byGateway[r.gateway]--
}

func (s *reads) endTurn(now time.Time) (deadline time.Time) {
	for _, r := range s.rounds {
		if r != nil {
			deadline = timing.Earliest(deadline, s.watchRound(r, now))
		}
	}
	if timing.Due(s.sweep, now) {
		s.refuseOld(now)
	}
	if len(s.open) > 0 && s.replica.Readable() && (s.rounds[viewing] == nil || s.mayHold()) {
		again := s.queueDue(now)
		deadline = timing.Earliest(deadline, again, s.startRounds(now))
	}
	if s.waitingGauge.Set(float64(len(s.open))); len(s.open) == 0 {
		s.sweep = time.Time{}
	} else if s.sweep.IsZero() {
		s.sweep = now.Add(patience / 4)
	}
	return timing.Earliest(deadline, s.sweep)
}

// queueDue gives the reads whose slots are final to their callers. One about a slot that the chain has stepped needs only that,
// so its answer shares the signature of the slot's outcomes. It returns when to ask again for a slot's time.
func (s *reads) queueDue(now time.Time) (deadline time.Time) {
	final, ran := s.replica.Final(), s.replica.Ran()
	s.early = slices.DeleteFunc(s.early, func(r *read) bool {
		if r.Slot > ran {
			return false
		}
		if r.Slot > final {
			stepped, known := s.replica.TimeOf(r.Slot)
			if !known {
				return false
			}
			r.Time = stepped
		} else if s.inDoubt(r) {
			time, again := s.dates.of(r, now)
			if !again.IsZero() {
				deadline = timing.Earliest(deadline, again)
				return false
			}
			r.Time = time
		}
		key := readKey{r.gateway, r.Caller}
		c := s.byKey[key]
		if c == nil {
			c = &caller{key: key}
			s.byKey[key], s.callers = c, append(s.callers, c)
		}
		c.due = append(c.due, r)
		return true
	})
	return deadline
}

// inDoubt reports whether the gateway's word for a slot's time cannot be taken. It can if the state held at that time,
// since the reading is then true even if the gateway lies.
func (s *reads) inDoubt(r *read) bool {
	return !r.Provisional && !s.replica.HeldAt(r.Slot, r.Time) && s.replica.Keeps(r.Slot)
}

func (s *reads) refuseOld(now time.Time) {
	var refused []answer
	old := func(r *read) bool {
		if now.Sub(r.since) < patience {
			return false
		}
		s.close(r)
		refused = append(refused, r.refusal(wire.ReadBusy))
		return true
	}
	s.early, s.sweep = slices.DeleteFunc(s.early, old), time.Time{}
	for _, c := range s.callers {
		c.due = slices.DeleteFunc(c.due, old)
	}
	s.send(refused)
}

// mayHold reports whether a holding round could start, and would be of use to a provisional read.
func (s *reads) mayHold() bool {
	return s.rounds[holding] == nil && !s.replica.Busy() && s.replica.Unresolved()
}

// startRounds takes the reads of callers that are not in debt. If there are none, it returns when there will be.
func (s *reads) startRounds(now time.Time) (deadline time.Time) {
	s.callers = slices.DeleteFunc(s.callers, func(c *caller) bool {
		idle := len(c.due)+c.running == 0 && now.Sub(c.until) >= burst
		if idle {
			delete(s.byKey, c.key)
		}
		return idle
	})
	slices.SortStableFunc(s.callers, func(a, b *caller) int { return a.until.Compare(b.until) })
	unresolved := s.replica.Unresolved()
	holds := func(r *read) bool { return r.Provisional && unresolved }
	var last struct { // a long queue has few slots, and is looked through in every turn
		slot       wire.Slot
		known, old bool
	}
	old := func(r *read) bool {
		if r.Provisional {
			return false
		} else if !last.known || r.Slot != last.slot {
			last.slot, last.known, last.old = r.Slot, true, s.age(r) > recentSlots
		}
		return last.old || isProof(r)
	}
	if s.mayHold() && slices.ContainsFunc(s.callers, func(c *caller) bool { return !c.inDebt(now) && slices.ContainsFunc(c.due, holds) }) {
		few := len(s.open) <= briefReads // and not worth a second Work
		deadline = s.startRound(holding, now, func(r *read) bool { return (few && !old(r)) || holds(r) })
	}
	if s.rounds[viewing] == nil {
		deadline = timing.Earliest(deadline, s.startRound(viewing, now, func(r *read) bool { return !holds(r) && !old(r) }))
	}
	if s.rounds[lookingBack] == nil {
		rooted := func(r *read) bool { return !isProof(r) || r.Slot <= s.replica.Final() }
		deadline = timing.Earliest(deadline, s.startRound(lookingBack, now, func(r *read) bool { return old(r) && rooted(r) }))
	}
	return deadline
}

// age is by how many slots a read's view is behind the state.
func (s *reads) age(r *read) wire.Slot {
	if r.Provisional || !s.replica.Keeps(r.Slot) {
		return 0
	}
	return s.replica.Ran() - min(r.Slot, s.replica.Ran())
}

func (s *reads) startRound(k kind, now time.Time, takes func(*read) bool) (deadline time.Time) {
	var queries []query
	light, due := !s.replica.Busy(), 0
	for _, c := range s.callers {
		due += len(c.due)
	}
	for _, c := range s.callers {
		switch {
		case len(queries) == roundReads || len(c.due) == 0:
		case c.inDebt(now): // its queue may be long, and is not looked at in every turn
			deadline = timing.Earliest(deadline, c.until)
		case slices.ContainsFunc(c.due, takes):
			light = light && now.Sub(c.until) >= burst/2
			c.due = slices.DeleteFunc(c.due, func(r *read) bool {
				if len(queries) == roundReads || !takes(r) {
					return false
				}
				if queries == nil {
					queries = make([]query, 0, min(due, roundReads))
				}
				queries = append(queries, s.prepare(c, r))
				c.running++
				return true
			})
		}
	}
	if len(queries) == 0 {
		return deadline
	}
	r := &round{
		kind: k, queries: queries, began: now, checkAt: now.Add(roundTime), stuckAfter: stuckAfter,
		brief: light && len(queries) <= briefReads && k != lookingBack,
	}
	for i := 0; i < len(queries) && k == lookingBack; i++ {
		r.stuckAfter = max(r.stuckAfter, stuckAfter+stuckPerSlot*time.Duration(min(s.age(queries[i].asked), state.ViewSlots)))
	}
	s.rounds[k] = r
	if done := func() { s.endRound(r) }; s.Commons == nil {
		s.Work(r.Run, done)
	} else {
		s.Commons.RunQueries(r, done)
	}
	return r.checkAt
}

func (s *reads) isOverdue(name string) bool {
	return s.overdue[name] > 0 || (s.Commons != nil && s.Commons.Loops(name))
}

func (s *reads) prepare(c *caller, r *read) query {
	q := query{caller: c, asked: r, answer: r.refusal(wire.ReadServed)}
	slot, time := r.Slot, r.Time
	if r.Provisional {
		slot, time, q.state = s.replica.Ran(), s.replica.Time(), s.replica.ProvisionalState()
	} else {
		if q.state = s.replica.FinalState(slot); isProof(r) {
			q.prover = s.replica.ProverAt(slot)
		}
	}
	switch {
	case !s.replica.Keeps(slot):
		q.Status = wire.ReadTooOld
	case q.state.Rules.App == nil || s.isOverdue(r.Question.Query):
		q.Status = wire.ReadBusy
	default:
		q.Reading = wire.Reading{Chain: s.Self.Chain, Slot: slot, Time: time, Provisional: r.Provisional}
	}
	return q
}

// watchRound first tells a round that has had its time to start no more queries. If one query then goes on for
// stuckAfter, it cuts the round off. A round's wait for a processor is not its time, or a full executor would run one query in each.
func (s *reads) watchRound(r *round, now time.Time) (deadline time.Time) {
	if now.Before(r.checkAt) {
		return r.checkAt
	}
	if r.brief = false; r.waits() {
		r.began, r.checkAt = now, now.Add(roundTime)
		return r.checkAt
	}
	if !r.stop() {
		r.checkAt = now.Add(r.stuckAfter)
		return r.checkAt
	}
	name := r.culprit.asked.Question.Query
	s.Log.Warn("a query has not returned, so those of its name are refused until it does", "query", name)
	s.overdue[name]++
	r.culprit.caller.running++ // so that it is still known when it has to pay
	s.overdueGauge.Inc()
	refused := make([]answer, len(r.queries))
	for i := range r.queries {
		s.close(r.queries[i].asked)
		refused[i] = r.queries[i].asked.refusal(wire.ReadBusy)
	}
	s.send(refused)
	s.release(r)
	return now // slots have waited
}

func (s *reads) release(r *round) {
	s.rounds[r.kind] = nil
	for i := range r.queries {
		r.queries[i].caller.running--
	}
}

// endRound charges for the queries that ran, answers them, and puts the others back.
func (s *reads) endRound(r *round) {
	if r.err != nil {
		s.Stop(r.err)
		return
	}
	if r.cutOff.Load() {
		r.culprit.caller.running--
		r.culprit.caller.charge(s.Now(), s.Now().Sub(r.began))
		s.overdue[r.culprit.asked.Question.Query]--
		s.overdueGauge.Dec()
		return
	}
	s.release(r)
	s.charge(r)
	for left := r.queries[r.ran:]; len(left) > 0; {
		c, back := left[0].caller, make([]*read, 0, len(left))
		for ; len(left) > 0 && left[0].caller == c; left = left[1:] {
			back = append(back, left[0].asked)
		}
		c.due = append(back, c.due...)
	}
	var now, later []*query // a reading's slot may not be final yet
	for i := range r.queries[:r.ran] {
		q := &r.queries[i]
		if q.Status == wire.ReadServed && !s.replica.Keeps(q.Reading.Slot) { // slots have run meanwhile
			q.answer = q.asked.refusal(wire.ReadTooOld)
		}
		if q.Reading.Slot <= s.replica.Final() {
			now = append(now, q)
		} else {
			later = append(later, q)
		}
	}
	if s.answer(now); len(later) > 0 {
		s.replica.WhenFinal(func() { s.answer(later) })
	}
}

// answer closes the reads only now, so that their limit also bounds those that wait for a disk.
func (s *reads) answer(queries []*query) {
	answers := make([]answer, len(queries))
	for i, q := range queries {
		s.close(q.asked)
		answers[i] = q.answer
	}
	s.send(answers)
}

// charge divides one allowance among the callers that are using theirs up. A round that had to be stopped is charged
// by the clock, since a query can take long without fuel.
func (s *reads) charge(r *round) {
	now, scale := s.Now(), 1.0
	if r.stopped && r.cost > 0 {
		scale = max(scale, float64(now.Sub(r.began))/float64(r.cost))
	}
	heavy := 0
	for _, c := range s.callers {
		if len(c.due) > 0 && c.inDebt(now) {
			heavy++
		}
	}
	for i := range r.queries[:r.ran] {
		q := &r.queries[i]
		q.caller.charge(now, time.Duration(float64(q.cost)*scale)*time.Duration(heavy+1))
	}
}

// answer is a wire.Answer and the gateway that gets it.
type answer struct {
	wire.Answer
	gateway   uint8
	rehearsal *rehearsal
}

func (r *read) refusal(status wire.ReadStatus) answer {
	return answer{wire.Answer{Request: r.Request, Status: status}, r.gateway, r.rehearsal}
}

// send gives each gateway one message.
func (s *reads) send(answers []answer) {
	for i := range answers {
		if a := &answers[i]; a.rehearsal != nil {
			a.rehearsal.done(a.Status == wire.ReadServed, a.Reading.Reason.Cause != wire.Committed)
		}
	}
	answers = slices.DeleteFunc(answers, func(a answer) bool { return a.rehearsal != nil })
	var gateways wire.MemberSet
	for i := range answers {
		gateways.Add(answers[i].gateway)
	}
	all := make([]wire.Answer, 0, len(answers)) // never grows, since the outbox points into it
	for index := range gateways.All() {
		first := len(all)
		for i := range answers {
			if answers[i].gateway == index {
				all = append(all, answers[i].Answer)
				s.complete(&all[len(all)-1])
			}
		}
		s.outbox.Send(&wire.Answers{Answers: all[first:]}, gateway(index))
	}
}

func (s *reads) complete(a *wire.Answer) {
	if a.Status != wire.ReadServed {
		s.refused.Inc()
		return
	}
	mark, _ := s.replica.MarkAt(a.Reading.Slot)
	if a.Reading.Root = mark.Root; !a.Reading.Provisional {
		s.outbox.Sign(a.Reading.Digest(s.Network), &a.Signature)
	}
}
