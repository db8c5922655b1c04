package executor

import (
	"slices"
	"sort"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxWaitingReads and readPatience bound the reads that wait for their slot. Past either, a read is ReadBusy.
	maxWaitingReads = 16384
	readPatience    = 2 * time.Second
	// A turn serves at most this many reads, or this many bytes of answers, before slots get to run.
	turnReads       = 128
	turnAnswerBytes = 1 << 20
)

type waitingRead struct {
	wire.Read
	gateway uint8
	since   time.Time
}

type waitingReads struct {
	list  []waitingRead // by ascending slot
	timer node.Timer
}

func (w *waitingReads) after(slot wire.Slot) int {
	return sort.Search(len(w.list), func(i int) bool { return w.list[i].Slot > slot })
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
	sign    bool
}

func (r *waitingRead) refuse(status wire.ReadStatus) reply {
	return reply{Answer: wire.Answer{Request: r.Request, Status: status}, gateway: r.gateway}
}

func (e *executor) askReads(gateway uint8, reads []wire.Read) {
	w, now := &e.reads, e.Now()
	catchingUp := len(e.queue) > 0 && e.behind()
	var refused []reply
	for _, read := range reads {
		r := waitingRead{read, gateway, now}
		if len(w.list) >= maxWaitingReads || (catchingUp && (r.Provisional || r.Slot > e.slot)) {
			refused = append(refused, r.refuse(wire.ReadBusy))
		} else {
			w.list = slices.Insert(w.list, w.after(r.Slot), r)
		}
	}
	e.sendReplies(refused)
}

func (e *executor) expireReads() {
	var refused []reply
	e.reads.timer = nil
	e.reads.list = slices.DeleteFunc(e.reads.list, func(r waitingRead) bool {
		late := e.Now().Sub(r.since) >= readPatience
		if late {
			refused = append(refused, r.refuse(wire.ReadBusy))
		}
		return late
	})
	e.sendReplies(refused)
	e.advance()
}

// serveReads answers the reads whose slots have their roots. A provisional one sees the newest slot that has run,
// so its answer may have to wait for that root too.
func (e *executor) serveReads() {
	w := &e.reads
	var final, provisional []reply
	due, served, bytes := w.after(e.sealed()), 0, 0
	for ; served < min(due, turnReads) && bytes < turnAnswerBytes; served++ {
		answer := e.read(&w.list[served])
		if bytes += len(answer.Reading.Result); w.list[served].Provisional {
			provisional = append(provisional, answer)
		} else {
			final = append(final, answer)
		}
	}
	w.list = slices.Delete(w.list, 0, served)
	if e.sealer.idle() {
		final = append(final, provisional...)
	} else if len(provisional) > 0 {
		e.sealer.whenSealed(func() { e.sendReplies(provisional) })
	}
	if e.sendReplies(final); served < due {
		e.yield()
	}
	if len(w.list) > 0 && w.timer == nil {
		w.timer = e.After(readPatience/2, e.expireReads)
	}
	e.metrics.waitingReads.Set(float64(len(w.list)))
}

// read runs a query. The reading gets its root when it is sent.
func (e *executor) read(r *waitingRead) reply {
	reading := wire.Reading{Chain: e.Self.Chain, Slot: r.Slot, Provisional: r.Provisional, Question: r.Question.Digest()}
	var source resolve.State
	var now wire.Time
	if r.Provisional {
		reading.Slot, source, now = e.slot, e.chain.Provisional(&finalState{source: e.state}), e.chain.Time()
	} else {
		view, kept := e.state.At(uint64(r.Slot))
		mark, known := e.markAt(r.Slot)
		if !kept || !known {
			return r.refuse(wire.ReadTooOld)
		}
		source, now = &finalState{source: view}, mark.Time
	}
	reading.Result, reading.Reason = resolve.Query(e.origin.rules, source, now, r.Question)
	return reply{wire.Answer{Request: r.Request, Reading: reading}, r.gateway, r.Sign}
}

// sendReplies sends one message to each gateway.
func (e *executor) sendReplies(replies []reply) {
	var gateways gatewaySet
	for i := range replies {
		r := &replies[i]
		if gateways.add(r.gateway); r.Status != wire.ReadServed {
			e.metrics.readsRefused.Inc()
			continue
		}
		mark, _ := e.markAt(r.Reading.Slot)
		if r.Reading.Root = mark.Root; r.sign {
			r.Signature = e.Key.Sign(r.Reading.Digest(e.Network))
		}
	}
	for gateway := range gateways.all() {
		var m wire.Answers
		for i := range replies {
			if replies[i].gateway == gateway {
				m.Answers = append(m.Answers, replies[i].Answer)
			}
		}
		e.Send(&m, e.gateway(gateway))
	}
}
