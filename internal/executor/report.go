package executor

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// A share goes to every sequencer once it has waited twice as long as admission has lately taken, within these
// bounds. The wait then doubles with each resend, up to a quarter of ReportAge at full pace: with more, every report
// could miss the log, and only an admitted one shortens the wait again.
const (
	minResend = 40 * time.Millisecond
	maxResend = 320 * time.Millisecond
	// firstUsual stands in until a report has been admitted, and errs on the long side. In a large network every
	// executor would otherwise send its first reports to all sequencers, just as load begins.
	firstUsual = 64 * time.Millisecond
)

// reporter gets the chain's reports into the log.
type reporter struct {
	pairs    *sig.Pairs
	admitted wire.Slot // of the chain's newest report in a delivered slice, which may not have run yet
	newest   wire.Slot // no report of this replica is later
	sent     []sentShare
	usual    time.Duration // from sending to admission, smoothed; zero before the first
	backoff  time.Duration
	timer    node.Timer
}

type sentShare struct {
	*wire.ReportShare
	at     time.Time
	resent bool
}

// admissible reports whether the log may still take a report, as far as it has been delivered.
func (e *executor) admissible(r *wire.Report) bool {
	return r.Slot > e.reporter.admitted && r.Slot+e.Network.Params.ReportAge > e.follower.Head()
}

// report sends a new report's share. One from a stale slot is left to the resends, by when the log has most likely
// overtaken it; but after an outage a stale slot can be the newest.
func (e *executor) report(r *wire.Report, fresh bool) {
	if e.reporter.newest = r.Slot; fresh && e.admissible(r) {
		if share := e.shareOf(r).ReportShare; e.reporter.usual > e.reportPatience() {
			e.Send(share, e.Network.Sequencers().Nodes...) // its age leaves no time for a relay
		} else {
			e.Send(share, e.follower.Source())
		}
	}
	e.armResend(e.reportPatience())
}

func (e *executor) reportPatience() time.Duration {
	r, p := &e.reporter, &e.Network.Params
	most := min(max(time.Duration(p.ReportAge)*p.SlotInterval(), minResend)/4, maxResend)
	if e.follower == nil {
		return minResend
	}
	// Admission takes two round trips, also before usual has learnt that.
	return min(max(2*cmp.Or(r.usual, firstUsual), 4*e.follower.Reach(), r.backoff, minResend), most)
}

func (e *executor) shareOf(r *wire.Report) *sentShare {
	sent := &e.reporter.sent
	if at := slices.IndexFunc(*sent, func(s sentShare) bool { return s.Report.Slot == r.Slot }); at >= 0 {
		return &(*sent)[at]
	}
	digest := r.Digest(e.Network)
	share := &wire.ReportShare{
		Report: *r, Endorsement: wire.Endorsement{Index: e.Self.Index, Signature: e.Key.Sign(digest)},
		MACs: e.Network.Sequencers().Vouch(e.reporter.pairs, digest),
	}
	*sent = append(*sent, sentShare{ReportShare: share, at: e.Now()})
	return &(*sent)[len(*sent)-1]
}

func (e *executor) noteAdmitted(reports []wire.Report) {
	r := &e.reporter
	for i := range reports {
		if reports[i].Chain == e.Self.Chain {
			r.admitted, r.backoff = reports[i].Slot, 0
		}
	}
	r.sent = slices.DeleteFunc(r.sent, func(s sentShare) bool {
		if s.Report.Slot <= r.admitted {
			took := min(e.Now().Sub(s.at), maxResend)
			r.usual = cmp.Or(r.usual, took)
			r.usual += (took - r.usual) / 8
		}
		return !e.admissible(&s.Report)
	})
	if r.timer != nil && r.newest <= r.admitted { // so that it wakes nobody
		r.timer.Cancel()
		r.timer = nil
	}
}

func (e *executor) armResend(after time.Duration) {
	if e.reporter.timer == nil {
		e.reporter.timer = e.After(after, e.resend)
	}
}

// resend sends all admissible reports once the oldest is overdue, since each needs the one before it.
func (e *executor) resend() {
	r := &e.reporter
	r.timer = nil
	waiting := slices.DeleteFunc(e.chain.Unconfirmed(), func(r *wire.Report) bool { return !e.admissible(r) })
	if len(waiting) == 0 {
		return
	}
	if e.owesWitness() || (len(e.queue) > 0 && e.behind()) {
		e.armResend(e.reportPatience())
		return
	}
	if len(r.sent) > 0 && r.sent[0].Report.Slot == waiting[0].Slot && !r.sent[0].resent {
		if wait := e.reportPatience() - e.Now().Sub(r.sent[0].at); wait > 0 {
			e.armResend(wait)
			return
		}
	}
	for _, report := range waiting {
		share := e.shareOf(report)
		share.resent = true
		e.Send(share.ReportShare, e.Network.Sequencers().Nodes...)
		e.metrics.resends.Inc()
	}
	r.backoff = 2 * e.reportPatience()
	e.armResend(e.reportPatience())
}
