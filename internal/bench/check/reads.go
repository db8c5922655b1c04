package check

import (
	"maps"
	"slices"

	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/wire"
)

// reads checks labels and freshness for one generator, since only its own times can be compared.
func (c *checker) reads(part int) {
	slots, toldAt := c.told(part)
	for i := range c.Reads {
		read := &c.Reads[i]
		if read.Answers.Count == 0 || c.PartOf(read.Number) != part {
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
		if read.Provisional {
			continue
		}
		newer, _ := slices.BinarySearch(slots, slot+1)
		if c.breaks(FreshReads, toldAt[newer] >= read.Sent) {
			c.fail(FreshReads, "read %d began at %v and is of slot %d, but an outcome of a later slot was told at %v",
				read.Number, read.Sent, slot, toldAt[newer])
		}
	}
}

// told lists the slots that had outcomes, and for each the first time that a client was told an outcome of that
// slot or a later one. The times end with an extra Never.
func (c *checker) told(part int) ([]wire.Slot, []record.Time) {
	first := map[wire.Slot]record.Time{}
	for i := part; i < len(c.Submissions); i += max(c.Parts, 1) {
		for a := range c.AttemptsOf(&c.Submissions[i]) {
			for o := range c.Outcomes.In(a.Outcomes) {
				if at, ok := first[o.Slot]; !ok || a.Ended < at {
					first[o.Slot] = a.Ended
				}
			}
		}
	}
	slots := slices.Sorted(maps.Keys(first))
	times := make([]record.Time, len(slots)+1)
	times[len(slots)] = record.Never
	for i, slot := range slices.Backward(slots) {
		times[i] = min(first[slot], times[i+1])
	}
	return slots, times
}
