package check

import (
	"cmp"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

func (c *job) savedData(s *record.Submission) {
	if s.Stored != record.NotRead && c.breaks(SavedData, s.Stored == record.Intact) {
		c.blame(SavedData, s, "was saved, but storage returned %s",
			map[record.Stored]string{record.Altered: "other bytes", record.Lost: "nothing"}[s.Stored])
	}
}

// submission makes the checks that need only one submission's own attempts.
func (c *job) submission(s *record.Submission) {
	c.savedData(s)
	resolved := c.Resolved(s)
	for a := range c.AttemptsOf(s) {
		c.stages(s, a, resolved)
		if a.Fate == record.Final {
			c.atomicity(s, a)
			if a != resolved {
				c.sameOutcome(s, resolved, a)
			}
		}
	}
	c.refusal(s, resolved)
	// What is ordered after its expiry is saved, and then skipped.
	switch _, saved := c.SavedAt(s); {
	case resolved != nil:
		c.expected(s, c.Verdict(resolved))
		c.deadline(s, resolved)
	case (saved && !c.ended(s, record.Expired) || c.ended(s, record.Pending)) && c.breaks(NoHang, false):
		c.blame(NoHang, s, "was saved, but has no outcome")
	}
}

// ended reports whether any attempt had this fate.
func (c *job) ended(s *record.Submission, fate record.Fate) bool {
	for a := range c.AttemptsOf(s) {
		if a.Fate == fate {
			return true
		}
	}
	return false
}

func (c *job) stages(s *record.Submission, a, resolved *record.Attempt) {
	if a.Saved == record.Never && a.Provisional == record.Never {
		return
	}
	inTurn := a.Saved <= a.Ended &&
		(a.Provisional == record.Never || a.Saved <= a.Provisional && a.Provisional <= a.Ended)
	switch {
	case c.breaks(StagesInTurn, inTurn):
		c.blame(StagesInTurn, s, "was saved at %v, provisional at %v and over at %v", a.Saved, a.Provisional, a.Ended)
	case a.Fate == record.Refused:
		c.blame(StagesInTurn, s, "was saved, and then refused")
	case resolved != nil:
		// Only the first entry of an id has an outcome, so no copy is saved before that one's place.
		place := c.Verdict(resolved).Place
		if cmp.Or(cmp.Compare(a.Place.Slot, place.Slot), cmp.Compare(a.Place.Batch, place.Batch)) < 0 {
			c.blame(StagesInTurn, s, "was saved at %v, but its outcome names the later place %v", a.Place, place)
		}
	}
}

func (c *job) refusal(s *record.Submission, resolved *record.Attempt) {
	if c.ended(s, record.Expired) && c.breaks(RefusedNoEffect, resolved == nil) {
		c.blame(RefusedNoEffect, s, "was called expired, yet has an outcome")
	}
	if lookup := c.Attempt(s, record.Lookup); lookup != nil && c.AllRefused(s) &&
		c.breaks(RefusedNoEffect, lookup.Fate != record.Final && lookup.Fate != record.Pending) {
		c.blame(RefusedNoEffect, s, "was refused, yet has taken a place")
	}
}

// atomicity checks one attempt's outcomes against each other. Any one chain may report an abort, but a commit
// takes them all.
func (c *job) atomicity(s *record.Submission, a *record.Attempt) {
	first := c.Verdict(a)
	committed := first.Cause == wire.Committed
	var heard record.Chains
	chains, agree, oneSlot := s.Chains.List(), true, true
	for o := range c.Outcomes.In(a.Outcomes) {
		leg := slices.Index(chains, o.Chain)
		if leg < 0 {
			c.blame(AllOrNone, s, "has an outcome from %s, where it has no leg", c.chain(o.Chain))
			return
		}
		heard[leg] = o.Chain
		agree = agree && (o.Cause == wire.Committed) == committed
		oneSlot = oneSlot && o.Slot == first.Slot && o.Place == first.Place
	}
	if !s.Bundle() {
		return
	}
	if c.breaks(AllOrNone, agree && (!committed || heard == s.Chains)) {
		c.blame(AllOrNone, s, "has %d legs, and these outcomes: %s", len(chains), c.describe(a))
	}
	if agree && committed && c.breaks(OneSlot, oneSlot) {
		c.blame(OneSlot, s, "committed at different moments: %s", c.describe(a))
	}
}

func (c *job) sameOutcome(s *record.Submission, first, later *record.Attempt) {
	same := (c.Verdict(first).Cause == wire.Committed) == (c.Verdict(later).Cause == wire.Committed)
	for a := range c.Outcomes.In(first.Outcomes) {
		for b := range c.Outcomes.In(later.Outcomes) {
			same = same && a.Place == b.Place && (a.Chain != b.Chain || *a == *b)
		}
	}
	if c.breaks(AtMostOnce, same) {
		c.blame(AtMostOnce, s, "got %s, but its copy got %s", c.describe(first), c.describe(later))
	}
}

// expected allows any abort that is the network's doing: those count against the figures, and break no promise.
func (c *job) expected(s *record.Submission, o *record.Outcome) {
	wrong := (o.Cause == wire.Committed || o.Cause == wire.Failed) && !s.Expects(o)
	if !c.breaks(ExpectedOutcome, !wrong) {
		return
	}
	want := "is valid"
	if s.Culprit != 0 {
		want = fmt.Sprintf("%s on %s with %s", map[bool]string{false: "must fail", true: "may fail only"}[s.Tight],
			c.chain(s.Culprit), c.Text(s.Failure))
	}
	c.blame(ExpectedOutcome, s, "%s, but got %s", want, c.describe(c.Resolved(s)))
}

func (c *job) deadline(s *record.Submission, a *record.Attempt) {
	limit := c.Network.Params.Deadline
	if !s.Bundle() {
		limit += c.Network.Params.ReportAge
	}
	inTime := true
	for o := range c.Outcomes.In(a.Outcomes) {
		inTime = inTime && o.Place.Slot <= o.Slot && o.Slot <= o.Place.Slot+limit
	}
	if c.breaks(NoHang, inTime) {
		c.blame(NoHang, s, "must resolve within %d slots, but got %s", limit, c.describe(a))
	}
}

func (c *job) describe(a *record.Attempt) string {
	var parts []string
	for o := range c.Outcomes.In(a.Outcomes) {
		cause := o.Cause.String()
		if o.Cause != wire.Committed {
			cause += fmt.Sprintf(" (%s %s)", c.chain(o.Culprit), c.Text(o.Failure))
		}
		parts = append(parts, fmt.Sprintf("%s: %s, ordered at %v, number %d of slot %d",
			c.chain(o.Chain), cause, o.Place, o.Index, o.Slot))
	}
	return fmt.Sprintf("%q", parts)
}
