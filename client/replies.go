package client

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// handle takes one message of the stream. Signatures are checked, and callbacks made, without mu.
func (l *link) handle(m *pb.StreamResponse) {
	c := l.c
	c.mu.Lock()
	least, trips := l.leastTrip, l.trips
	if l.hear(time.Duration(m.GetPong()), c.now()); l.leastTrip != least || (l.trips != trips && l.trips == farTrips) {
		c.rehome()
	}
	if l.trips != trips && l.trips < farTrips { // so that the first requests need not find out which gateways are far
		l.pinged -= 2 * pingEvery
		wake(l.woken)
	}
	saved, provisional := requestsOf(l, m.GetSaved(), false), requestsOf(l, m.GetProvisional(), false)
	final, expired := requestsOf(l, m.GetFinal(), false), requestsOf(l, m.GetExpired(), false)
	answered := requestsOf(l, m.GetAnswered(), true)
	for _, r := range saved {
		if r != nil {
			r.saved, r.exposed = true, true
		}
	}
	c.mu.Unlock()

	for i, news := range m.GetSaved() {
		if r := saved[i]; r != nil {
			r.tellSaved(Place{Slot: Slot(news.GetSlot()), Batch: uint16(news.GetBatch())})
		}
	}
	for i, news := range m.GetProvisional() {
		if r := provisional[i]; r != nil {
			c.tellProvisional(r, news)
		}
	}
	endings := c.verifyEndings(m, final, expired, answered)

	c.mu.Lock()
	defer c.unlock()
	now := c.now()
	for i := range endings {
		l.conclude(&endings[i], now)
	}
	for _, news := range m.GetRefused() {
		if r := l.attempts[news.GetTag()]; r != nil {
			c.refuse(r, fromRefusal(news.GetRefusal()), now)
		}
	}
}

// requestsOf finds the request of each item, or nil if its attempt has ended or is of the other kind.
func requestsOf[T interface{ GetTag() uint64 }](l *link, items []T, reads bool) []*request {
	requests := make([]*request, len(items))
	for i, item := range items {
		if r := l.attempts[item.GetTag()]; r != nil && (r.read != nil) == reads {
			requests[i] = r
		}
	}
	return requests
}

func (c *Client) tellProvisional(r *request, news *pb.StreamResponse_Provisional) {
	var p wire.Provisional
	chain := ChainID(news.GetChainId())
	if leg := r.submission.body.Header.LegOn(chain); leg >= 0 && codec.Decode(news.GetProvisional(), &p) == nil {
		r.tellProvisional(leg, Provisional{Chain: c.network.Chain(chain).Name, Reason: p.Reason, Result: p.Result})
	}
}

// ending is a gateway's last word on a request, once verified. With no outcome or snapshot, it is an expiry.
type ending struct {
	request  *request
	outcome  *Outcome
	snapshot *Snapshot
	timing   Timing
	forgery  error // why it does not hold
	// unsettled, if not nil, holds only if the log bears it out.
	unsettled *proof.Ending
}

// conclude acts on an ending. One that holds counts even if its request has moved on meanwhile.
func (l *link) conclude(e *ending, now time.Duration) {
	c, r := l.c, e.request
	if e.forgery != nil && r.link == l && r.known != c.network.Registry().Changes {
		r.abandon() // the answer may have been signed just before a key was replaced
		c.dispatch(r, now)
		return
	}
	if e.forgery != nil {
		l.forgedUntil = now + forgeryPenalty
		if r.link != l {
			return
		}
		if r.forgeries++; r.forgeries < len(c.links()) {
			c.move(r, now)
		} else {
			c.fail(r, unverified(l, e.forgery))
		}
		return
	}
	if r.finished {
		return
	}
	if e.unsettled != nil {
		l.readLog(*e, now)
		return
	}
	if r.link == l {
		if e.outcome != nil && e.outcome.Committed() {
			c.latency += (now - r.began - c.latency) / 64
		}
		l.throttles.grant(r, probeShare)
		r.release()
	}
	c.resends = min(c.resends+resendsPerAnswer, maxResends)
	r.outcome, r.snapshot = e.outcome, e.snapshot
	switch {
	case e.snapshot != nil:
		c.finish(r, nil)
	case e.outcome != nil:
		l.progress(now)
		e.outcome.Timing = e.timing
		c.finish(r, nil)
	default:
		l.progress(now)
		c.finish(r, errExpired())
	}
}

// verifyEndings takes the requests of a message's three kinds of ending.
func (c *Client) verifyEndings(m *pb.StreamResponse, final, expired, answered []*request) (endings []ending) {
	if len(final)+len(expired)+len(answered) == 0 {
		return nil
	}
	judge, err := c.judge(m.GetFinalHeader())
	if err == nil {
		endings = append(c.verifyFinals(judge, m, final), c.verifyExpiries(judge, m.GetExpired(), expired)...)
		return append(endings, verifyAnswers(judge, m.GetAnswered(), answered)...)
	}
	for _, r := range slices.Concat(final, expired, answered) {
		if r != nil {
			endings = append(endings, ending{request: r, forgery: err})
		}
	}
	return endings
}

func (c *Client) verifyFinals(judge *proof.Judge, m *pb.StreamResponse, requests []*request) []ending {
	attestations := judge.Attestations(m.GetSignedAttestations())
	endings := make([]ending, 0, len(requests))
	for i, final := range m.GetFinal() {
		if r := requests[i]; r != nil {
			claim := proof.Claim{
				Outcomes: final.GetProvenOutcomes(), Positions: final.GetAttestations(), Attestations: attestations,
			}
			endings = append(endings, c.verifyClaim(judge, r, claimOf(claim, final), timingOf(final.GetTiming())))
		}
	}
	return endings
}

// verifyClaim does all that takes no further call.
func (c *Client) verifyClaim(judge *proof.Judge, r *request, claim proof.Claim, timing Timing) ending {
	s := r.submission
	e := ending{request: r, timing: timing}
	proven, err := judge.Ending(proof.SubjectOf(c.network, s.id, &s.body.Header), claim)
	switch {
	case err != nil:
		e.forgery = err
	case proven.NeedsLog():
		e.unsettled = proven
	default:
		e.outcome, e.forgery = c.settle(c.ctx, s.id, proven)
	}
	return e
}

func timingOf(t *pb.Timing) Timing {
	micros := func(us uint32) time.Duration { return time.Duration(us) * time.Microsecond }
	return Timing{
		Accepted: micros(t.GetAcceptedUs()), Sealed: micros(t.GetSealedUs()), Certified: micros(t.GetCertifiedUs()),
		Saved: micros(t.GetSavedUs()), Provisional: micros(t.GetProvisionalUs()), Final: micros(t.GetFinalUs()),
	}
}

func (c *Client) verifyExpiries(
	judge *proof.Judge, items []*pb.StreamResponse_Expired, requests []*request,
) (endings []ending) {
	for i, r := range requests {
		if r != nil {
			endings = append(endings, c.verifyClaim(judge, r, claimOf(proof.Claim{}, items[i]), Timing{}))
		}
	}
	return endings
}

func verifyAnswers(judge *proof.Judge, items []*pb.StreamResponse_Answered, requests []*request) (endings []ending) {
	var answers []proof.Answer
	for i, r := range requests {
		if r != nil {
			endings = append(endings, ending{request: r})
			answers = append(answers, proof.Answer{Read: &r.read.Read, Encoded: items[i].GetSignedReadings()})
		}
	}
	judge.Answers(answers)
	for i, a := range answers {
		if endings[i].forgery = a.Fault; a.Fault == nil {
			endings[i].snapshot = snapshotOf(judge.Network, a.Readings, a.Read.Provisional)
		}
	}
	return endings
}
