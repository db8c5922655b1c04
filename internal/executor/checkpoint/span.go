package checkpoint

import (
	"sort"

	"harborline.example/harborline/internal/wire"
)

// Span returns the span that answers ask, without its chain, and its data. The series and the unsaved records must
// together cover all the slots asked for.
func (a *Series) Span(ask wire.AskSpan, unsaved []*Record) (span wire.Span, data []byte, err error) {
	span = wire.Span{From: ask.From, FromPage: ask.FromPage, Until: ask.Until}
	err = a.eachRecord(ask.From, unsaved, func(r *Record) bool {
		if r.Slot > span.Until {
			return false
		}
		for i, page := range r.Pages {
			if len(data) >= wire.SpanCutBytes {
				span.Until, span.NextPage = r.Slot-1, uint32(i)
				return false
			}
			if r.Slot > ask.From || uint32(i) >= ask.FromPage {
				data = wire.AppendSpanSlot(data, r.Slot, page.Outcomes)
			}
		}
		if len(data) >= wire.SpanBytes {
			span.Until = r.Slot
		}
		return r.Slot < span.Until
	})
	span.Outcomes = wire.SpanDigest(data)
	return span, data, err
}

// eachRecord visits the records from a slot on, until visit returns false.
func (a *Series) eachRecord(from wire.Slot, unsaved []*Record, visit func(*Record) bool) (err error) {
	r := a.reader()
	defer r.close()
	for i, s := range a.segments[a.segmentOf(from):] {
		var index uint32
		if i == 0 && from > 0 {
			if index, err = r.recordsUntil(s, from-1); err != nil {
				return err
			}
		}
		for ; index < s.counts[kindRecord]; index++ {
			if record, err := r.record(s, index); err != nil || !visit(record) {
				return err
			}
		}
	}
	for _, record := range unsaved {
		if record.Slot >= from && !visit(record) {
			break
		}
	}
	return nil
}

// segmentOf counts the segments that end before a slot.
func (a *Series) segmentOf(slot wire.Slot) int {
	return sort.Search(len(a.segments), func(i int) bool { return a.segments[i].end.Slot >= slot })
}
