package result

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

const (
	// Traffic is served again once a recoveryWindow of it has a p99 under recoveredWait. The moment is not when that
	// window begins, which may be most of a second before any answer, but when its first recoveryStep is answered.
	recoveredWait  = time.Second
	recoveryWindow = time.Second
	recoveryStep   = 50 * time.Millisecond
	// maxGrace is the longest that traffic stays exposed after its fault.
	maxGrace = 10 * time.Second
	// longestRecovery is how long after a blackout a recovery is sure to be found.
	longestRecovery = time.Minute
)

// experience is a submission as its sender saw it. Lookups after the run are no part of that.
type experience struct {
	attempt *record.Attempt // the one that got the outcome, or else the first; nil if none was sent
	outcome *record.Outcome // or nil
	saved   record.Time
	ended   record.Time
	final   record.Time // Never, unless the outcome is the right one
}

func experienceOf(rec *record.Record, s *record.Submission) experience {
	e := experience{attempt: rec.Attempt(s, record.First), saved: record.Never, ended: s.Due, final: record.Never}
	if e.attempt == nil {
		return e
	}
	again := rec.Attempt(s, record.Copy)
	if again != nil && toldBy(rec, again) != nil && toldBy(rec, e.attempt) == nil {
		e.attempt = again
	}
	e.saved, e.ended = e.attempt.Saved, e.attempt.Ended
	if e.outcome = toldBy(rec, e.attempt); e.outcome != nil {
		e.saved = min(e.saved, e.ended)
		if s.Expects(e.outcome) {
			e.final = e.ended
		}
	}
	return e
}

// toldBy returns the outcome that an attempt gave its sender, or nil.
func toldBy(rec *record.Record, a *record.Attempt) *record.Outcome {
	switch {
	case a.Fate == record.Final:
		return rec.Verdict(a)
	case a.ByLog.Count > 0:
		return rec.Outcomes.At(a.ByLog.First)
	}
	return nil
}

// exposure tells which traffic the faults exposed.
type exposure struct {
	blackouts []record.Blackout
	recovery  Millis
	grace     time.Duration
}

func exposureOf(blackouts []record.Blackout, sheets []*record.Record) exposure {
	x := exposure{blackouts: blackouts}
	for _, b := range x.blackouts {
		x.recovery = max(x.recovery, x.recoveryFrom(sheets, b))
	}
	x.grace = time.Duration(float64(min(x.recovery, millis(maxGrace))) * float64(time.Millisecond))
	return x
}

// recoveryFrom leaves out what another blackout exposes while it lasts, which is that one's to answer for.
func (x exposure) recoveryFrom(sheets []*record.Record, b record.Blackout) Millis {
	var after series
	for _, sheet := range sheets {
		for i := range sheet.Submissions {
			s := &sheet.Submissions[i]
			if s.Due < b.Until || s.Culprit != 0 || !b.Covers(&s.Chains) {
				continue
			}
			if e := experienceOf(sheet, s); !x.exposed(&s.Chains, s.Due, min(e.ended, s.Due+recoveredWait)) {
				after = append(after, wait{s.Due, between(s.Due, e.final)})
			}
		}
	}
	if len(after) == 0 {
		return 0
	}
	after.sort()
	for from := b.Until; from <= after[len(after)-1].Due; from += recoveryStep {
		waits, slow, answered := after.window(from, from+recoveryWindow), 0, Millis(0)
		for _, w := range waits {
			if w.Took >= millis(recoveredWait) {
				slow++
			} else if answered == 0 || w.Due < from+recoveryStep {
				answered = max(answered, millis(w.Due-b.Until)+w.Took)
			}
		}
		if len(waits) > 0 && slow <= len(waits)/100 {
			return answered
		}
	}
	return forever
}

// exposed reports whether something on these chains was in flight during a blackout or its grace.
func (x exposure) exposed(chains *record.Chains, due, ended record.Time) bool {
	return slices.ContainsFunc(x.blackouts, func(b record.Blackout) bool {
		return ended >= b.From && due-x.grace < b.Until && b.Covers(chains)
	})
}

// mostOpenLegs trusts a replica's own peak only until its chain's first blackout. From then on it has the samples
// that were taken while the chain was healthy.
func (x exposure) mostOpenLegs(samples []record.OpenLegs) (most uint32) {
	for _, sample := range samples {
		legs := max(sample.Now, sample.Most)
		for _, b := range x.blackouts {
			if b.Chain == sample.Chain && b.From <= sample.At {
				if legs = min(legs, sample.Now); sample.At-x.grace < b.Until {
					legs = 0
				}
			}
		}
		most = max(most, legs)
	}
	return most
}

// outcomeName is the key under which a submission is counted.
func outcomeName(rec *record.Record, s *record.Submission, e experience) string {
	switch {
	case e.attempt == nil:
		return "unsent"
	case e.attempt.Fate == record.Expired:
		return "expired"
	case e.attempt.Fate == record.Refused:
		return "refused:" + rec.Text(e.attempt.Error)
	case e.outcome == nil:
		return "unanswered:" + rec.Text(e.attempt.Error)
	case e.outcome.Cause == wire.Committed:
		return "committed"
	case s.Expects(e.outcome) && s.Tight:
		return "aborted:short_of_funds"
	case s.Expects(e.outcome):
		return "aborted:failed_as_planned"
	default:
		return "aborted:" + e.outcome.Cause.String()
	}
}
