package executor

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxWaitingReads and readPatience bound the reads that wait for their slot. Past either, a read is ReadBusy.
	maxWaitingReads = 16384
	readPatience    = 2 * time.Second
	// A round of reads takes up to roundWorks Works of workReads each: a millisecond or two, and answers that fit in
	// a frame. Fewer than leastReads are not worth a further Work.
	roundWorks = 6
	workReads  = 24
	leastReads = 4
	// A Work stops once its answers have workAnswerBytes, and its other reads wait for a later round.
	workAnswerBytes = 512 << 10
)

type waitingRead struct {
	wire.Read
	gateway uint8
	since   time.Time
}

type waitingReads struct {
	list  []waitingRead // by ascending slot
	timer node.Timer
	round
}

func (w *waitingReads) after(slot wire.Slot) int {
	return sort.Search(len(w.list), func(i int) bool { return w.list[i].Slot > slot })
}

// add puts each read behind those that wait for its slot. It moves the list once, however many come.
func (w *waitingReads) add(reads []waitingRead) {
	slices.SortStableFunc(reads, func(a, b waitingRead) int { return cmp.Compare(a.Slot, b.Slot) })
	w.list = append(w.list, reads...)
	old := waitingReads{list: w.list[:len(w.list)-len(reads)]}
	for i, r := range slices.Backward(reads) {
		at := old.after(r.Slot)
		copy(w.list[at+i+1:], old.list[at:])
		w.list[at+i], old.list = r, old.list[:at]
	}
}

// firstAfter is the first slot past this one that a read waits for, or 0.
func (w *waitingReads) firstAfter(slot wire.Slot) wire.Slot {
	if at := w.after(slot); at < len(w.list) {
		return w.list[at].Slot
	}
	return 0
}

// reply is an answer and the gateway that gets it.
type reply struct {
	wire.Answer
	gateway uint8
}

func (r *waitingRead) reply(status wire.ReadStatus) reply {
	return reply{Answer: wire.Answer{Request: r.Request, Status: status}, gateway: r.gateway}
}

func (e *executor) askReads(gateway uint8, reads []wire.Read) {
	w, now := &e.reads, e.Now()
	catchingUp := e.inbox.Len() > 0 && e.runner.Behind()
	var refused []reply
	taken := make([]waitingRead, 0, len(reads))
	for _, read := range reads {
		r := waitingRead{read, gateway, now}
		if len(w.list)+len(taken) >= maxWaitingReads || (catchingUp && (r.Provisional || r.Slot > e.runner.Ran())) {
			refused = append(refused, r.reply(wire.ReadBusy))
		} else {
			taken = append(taken, r)
		}
	}
	w.add(taken)
	e.sendReplies(refused)
}

func (e *executor) expireReads() {
	var refused []reply
	e.reads.timer = nil
	e.reads.list = slices.DeleteFunc(e.reads.list, func(r waitingRead) bool {
		late := e.Now().Sub(r.since) >= readPatience
		if late {
			refused = append(refused, r.reply(wire.ReadBusy))
		}
		return late
	})
	e.sendReplies(refused)
}

// serveReads starts a round of the reads whose slots have their roots. The state stands still during a round, which
// lets its queries run in parallel. Rounds are short and slots run between them, so reads cannot starve the chain.
func (e *executor) serveReads() {
	w := &e.reads
	if due := w.after(e.runner.Final()); due > 0 && len(w.running) == 0 && e.runner.Ran() <= e.through {
		round := make([]query, min(due, roundWorks*workReads))
		for i := range round {
			round[i] = e.prepare(&w.list[i])
		}
		clear(w.list[:len(round)])
		w.list = w.list[len(round):]
		e.startRound(round)
	}
	if len(w.list) > 0 && w.timer == nil {
		w.timer = e.After(readPatience/2, e.expireReads)
	}
	e.metrics.waitingReads.Set(float64(len(w.list)))
}

// query is a read with the state that it sees, or with its refusal.
type query struct {
	reply
	asked  waitingRead
	source resolve.State
	rules  resolve.Config
}

func (e *executor) prepare(r *waitingRead) query {
	q := query{reply: r.reply(wire.ReadServed), asked: *r}
	q.Reading = wire.Reading{Chain: e.Self.Chain, Slot: r.Slot, Provisional: r.Provisional}
	if r.Provisional {
		q.Reading.Slot = e.runner.Ran()
	}
	q.rules, _ = e.program.Require(e.Network, e.Self.Chain, q.Reading.Slot)
	if q.rules.App == nil || e.reads.overdue[r.Question.Query] > 0 {
		return query{reply: r.reply(wire.ReadBusy), asked: *r}
	}
	if r.Provisional {
		q.source, q.Reading.Time = e.runner.Replica().Chain.Provisional(replica.Reader(e.runner.Replica().State)), e.runner.Time()
		return q
	}
	view, kept := e.runner.Replica().State.At(uint64(r.Slot))
	from, until, known := e.runner.PeriodOf(r.Slot)
	if !kept || !known {
		return query{reply: r.reply(wire.ReadTooOld), asked: *r}
	}
	// The slot's time is the gateway's word. Within this period any time gives a true reading.
	q.source, q.Reading.Time = replica.Reader(view), min(max(r.Time, from), until)
	return q
}

// finishQueries sends the answers. A provisional one is from the newest slot that has run, whose root may be to come.
func (e *executor) finishQueries(queries []query) {
	var now, later []reply
	for i := range queries {
		if r := queries[i].reply; r.Reading.Slot <= e.runner.Final() {
			now = append(now, r)
		} else {
			later = append(later, r)
		}
	}
	if e.sendReplies(now); len(later) > 0 {
		e.runner.WhenFinal(func() { e.sendReplies(later) })
	}
}

// sendReplies signs the final readings together, and sends one message to each gateway.
func (e *executor) sendReplies(replies []reply) {
	var gateways wire.MemberSet
	var final []*reply
	var digests []sig.Hash
	for i := range replies {
		r := &replies[i]
		if gateways.Add(r.gateway); r.Status != wire.ReadServed {
			e.metrics.readsRefused.Inc()
			continue
		}
		mark, _ := e.runner.MarkAt(r.Reading.Slot)
		if r.Reading.Root = mark.Root; !r.Reading.Provisional {
			final, digests = append(final, r), append(digests, r.Reading.Digest(e.Network))
		}
	}
	if len(final) > 0 {
		for i, signature := range e.Network.SignAll(e.Self.Index, e.Key, digests) {
			final[i].Signature = signature
		}
	}
	for gateway := range gateways.All() {
		var m wire.Answers
		for i := range replies {
			if replies[i].gateway == gateway {
				m.Answers = append(m.Answers, replies[i].Answer)
			}
		}
		e.Send(&m, e.gateway(gateway))
	}
}

type queryMetrics struct {
	waitingReads, overdueQueries prometheus.Gauge
	readsRefused, lookupsDropped prometheus.Counter
}

func newQueryMetrics(registerer prometheus.Registerer) queryMetrics {
	family := metric.Of(registerer, "executor")
	return queryMetrics{
		waitingReads: family.Gauge("waiting_reads", "Reads that wait for their slot."),
		overdueQueries: family.Gauge("overdue_queries",
			"Queries that were given up and have not returned. Their names are refused."),
		readsRefused:   family.Counter("reads_refused", "Reads answered as too old or busy."),
		lookupsDropped: family.Counter("lookups_dropped", "Questions about ids or roots that were over a limit."),
	}
}
