package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
)

// replies verifies what comes on one link's stream, and passes it on. Signatures are checked, and callbacks made,
// without the dispatcher's mutex.
type replies struct {
	link       *link
	dispatcher *dispatcher
	verifier   *verifier
	running    *sync.WaitGroup // counts the goroutines that read the log

	finalHeader []byte // the stream's last
	to          addressees
	verdicts    []checkedAnswer
}

func (h *replies) handle(reply *frame.Reply) {
	defer h.to.reset()
	if len(reply.FinalHeader) > 0 {
		h.finalHeader = reply.FinalHeader
	}
	if len(reply.Spans) > 0 { // before the refusals that end their watches
		h.dispatcher.queueSpans(h.link, reply.Spans, h.finalHeader)
	}
	h.dispatcher.hear(h.link, reply, &h.to)
	h.tellProgress(reply)
	if len(reply.Endings)+len(reply.Answers) == 0 {
		return
	}
	if judge, err := h.verifier.judgeLate(h.link.ctx, h.link, h.finalHeader, h.to.longestWait()); err == nil {
		h.verifyEndings(judge, reply)
		h.conclude() // outcomes do not wait for the signatures of readings
		h.verifyAnswers(judge, reply.Answers)
	} else {
		for _, r := range append(h.to.endings, h.to.answers...) {
			if r != nil {
				h.verdicts = append(h.verdicts, checkedAnswer{request: r, forgery: err})
			}
		}
	}
	h.conclude()
}

func (h *replies) conclude() {
	if len(h.verdicts) > 0 {
		h.dispatcher.conclude(h.link, h.verdicts)
	}
	clear(h.verdicts)
	h.verdicts = h.verdicts[:0]
}

func (h *replies) tellProgress(reply *frame.Reply) {
	requests := h.to.saved
	for _, saved := range reply.Saved {
		for _, r := range requests[:len(saved.Tags)] {
			if r != nil {
				h.hearSaved(r, saved.Place)
			}
		}
		requests = requests[len(saved.Tags):]
	}
	for i, p := range reply.Provisional {
		r := h.to.provisional[i]
		if r == nil {
			continue
		}
		if leg := r.submission.body.Header.LegOn(p.Chain); leg >= 0 {
			r.tellProvisional(leg, Provisional{Chain: nameOf(h.verifier.network, p.Chain), Reason: p.Reason, Result: p.Result})
		}
	}
}

// verifyEndings checks all the reply's signatures as one batch, and each group's outcomes with one proof.
func (h *replies) verifyEndings(judge *proof.Judge, reply *frame.Reply) {
	if len(reply.Endings) == 0 {
		return
	}
	faults := judge.Groups(reply.Groups)
	legs := make([]proof.Leg, 0, MaxLegs)
	for i, r := range h.to.endings {
		if r == nil {
			continue
		}
		e, s, v := &reply.Endings[i], r.submission, checkedAnswer{request: r}
		legs = legs[:0]
		for _, ref := range e.Outcomes {
			legs = append(legs, reply.Groups[ref.Group].Leg(int(ref.Position)))
			if faults[ref.Group] != nil {
				v.forgery = faults[ref.Group]
			}
		}
		var ending proof.Ending
		if v.forgery == nil {
			header := &s.body.Header
			ending, v.forgery = judge.Weigh(proof.Subject{
				ID: s.id, Chains: r.chains, Decider: header.Decider, From: header.ValidFrom(judge.Network.Params),
				Expiry: header.Expiry, Amounts: header.Amounts,
			}, legs, e.Absences, e.LogProofs)
		}
		timing := Timing(reply.Timings[e.Timing])
		if v.forgery == nil && (ending.NeedsLog() || h.verifier.mayBeTakenBack(&ending)) {
			h.readLog(r, ending, timing)
			legs = nil // which the ending keeps
			continue
		}
		if v.forgery == nil {
			v.outcome, v.forgery = h.verifier.settleSent(h.link.ctx, s, &ending, timing)
		}
		h.verdicts = append(h.verdicts, v)
	}
}

// readLog verifies an ending that rests on the log or on history, away from the stream. The request moves on as usual if that fails,
// or if the log cannot be read.
func (h *replies) readLog(r *request, ending proof.Ending, timing Timing) {
	ctx := h.dispatcher.awaitLog(h.link, r)
	if ctx == nil {
		return
	}
	if ending.Committed && ending.NeedsLog() {
		h.running.Go(func() { h.askLateChains(ctx, r, timing) })
	}
	h.running.Go(func() {
		outcome, err := h.verifier.settleSent(ctx, r.submission, &ending, timing)
		if _, unread := errors.AsType[*Error](err); unread || ctx.Err() != nil {
			h.dispatcher.logUnread(ctx, r)
		} else {
			h.dispatcher.conclude(h.link, []checkedAnswer{{request: r, outcome: outcome, forgery: err}})
		}
	})
}

// askLateChains runs beside a long reading of a commit, which ends ctx. A chain for which the log speaks may only have been late, and its
// own word then comes far sooner.
func (h *replies) askLateChains(ctx context.Context, r *request, timing Timing) {
	for wait := maxPatience; outlasts(ctx, wait); wait *= 2 {
		asking, cancel := context.WithTimeout(ctx, wait)
		outcome, err := h.verifier.lookup(asking, h.link, r.submission.id, r.chains)
		if cancel(); err == nil && outcome.Committed() && len(outcome.Legs) == len(r.chains) {
			outcome.Timing = timing
			for i := range outcome.Legs {
				outcome.Legs[i].nameCall(&r.submission.body.Legs[i])
			}
			h.dispatcher.conclude(h.link, []checkedAnswer{{request: r, outcome: outcome}})
			return
		}
	}
}

func (h *replies) verifyAnswers(judge *proof.Judge, items []frame.Answer) {
	if len(items) == 0 {
		return
	}
	first, answers := len(h.verdicts), make([]proof.Answer, 0, len(items))
	for i, r := range h.to.answers {
		if r != nil {
			h.verdicts = append(h.verdicts, checkedAnswer{request: r})
			answers = append(answers, proof.Answer{Read: &r.read.Read, Encoded: items[i].Readings, Waited: time.Since(r.born)})
		}
	}
	judge.Answers(answers)
	for i, a := range answers {
		v := &h.verdicts[first+i]
		if v.forgery = a.Fault; a.Fault == nil {
			v.snapshot = snapshotOf(judge.Network, a.Readings, a.Read.Provisional)
		}
	}
}
