package check

import (
	"maps"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// labels checks each read by itself.
func (c *job) labels() {
	for i := range c.Reads {
		read := &c.Reads[i]
		if read.Answers.Count == 0 {
			continue
		}
		slot := c.Answers.At(read.Answers.First).Slot
		labelled, oneSlot := true, true
		for answer := range c.Answers.In(read.Answers) {
			labelled = labelled && answer.Provisional == read.Provisional
			oneSlot = oneSlot && (read.Provisional || answer.Slot == slot)
		}
		switch {
		case c.breaks(ReadLabels, labelled):
			c.fail(ReadLabels, "read %d asked for provisional=%t, but has the other label", read.Number,
				read.Provisional)
		case !oneSlot:
			c.fail(ReadLabels, "read %d asked for its chains at one slot, but got several", read.Number)
		}
	}
}

// freshness has, for each slot, what decides whether final reads were fresh. It is of one generator, since only its own
// times can be compared.
type freshness struct {
	firstTold map[wire.Slot]record.Time // an outcome of the slot
	lastRead  map[wire.Slot]record.Read // of those that were answered at the slot, by when they began
}

func newFreshness() freshness {
	return freshness{map[wire.Slot]record.Time{}, map[wire.Slot]record.Read{}}
}

func (f freshness) add(c *job) {
	for i := range c.Submissions {
		for a := range c.AttemptsOf(&c.Submissions[i]) {
			for o := range c.Outcomes.In(a.Outcomes) {
				if at, ok := f.firstTold[o.Slot]; !ok || a.Ended < at {
					f.firstTold[o.Slot] = a.Ended
				}
			}
		}
	}
	for _, read := range c.Reads {
		if read.Answers.Count == 0 || read.Provisional {
			continue
		}
		c.Checked[FreshReads]++
		slot := c.Answers.At(read.Answers.First).Slot
		if last, ok := f.lastRead[slot]; !ok || read.Sent > last.Sent {
			f.lastRead[slot] = read
		}
	}
}

// judge counts one violation for each slot that had stale reads.
func (f freshness) judge(report *Report) {
	told, laterTold := slices.Sorted(maps.Keys(f.firstTold)), record.Never
	for _, slot := range slices.Backward(slices.Sorted(maps.Keys(f.lastRead))) {
		for ; len(told) > 0 && told[len(told)-1] > slot; told = told[:len(told)-1] {
			laterTold = min(laterTold, f.firstTold[told[len(told)-1]])
		}
		if read := f.lastRead[slot]; laterTold < read.Sent {
			report.fail(FreshReads, "read %d began at %v and is of slot %d, but an outcome of a later slot was told at %v",
				read.Number, read.Sent, slot, laterTold)
		}
	}
}
