package checkpoint

import (
	"bytes"
	"sort"

	"harborline.example/harborline/internal/wire"
)

// Span returns the data of the span that answers ask, and its last slot. The series and the unsaved records must
// together cover all the slots asked for.
func (a *Series) Span(ask wire.AskSpan, unsaved []*Record) (data []byte, until wire.Slot, err error) {
	until = ask.Until
	err = a.eachRecord(ask.From, unsaved, func(r *Record) bool {
		if r.Slot > until {
			return false
		}
		for _, page := range r.Pages {
			data = wire.AppendSpanSlot(data, r.Slot, page.Outcomes)
		}
		if len(data) >= wire.SpanBytes {
			until = r.Slot
		}
		return r.Slot < until
	})
	return data, until, err
}

// eachRecord visits the records from a slot on, until visit returns false. Visit must not keep a record's bytes.
func (a *Series) eachRecord(from wire.Slot, unsaved []*Record, visit func(*Record) bool) error {
	more := true
	first := sort.Search(len(a.segments), func(i int) bool {
		return a.segments[i].number >= a.historyFrom && a.segments[i].end.Slot >= from
	})
	for i := first; i < len(a.segments) && more; i++ {
		s, seen := &a.segments[i], uint32(0)
		err := a.store.Scan(key(s.number, kindRecord, 0), key(s.number, kindRecord+1, 0), func(_, value []byte) bool {
			r, _, err := decodeRecord(bytes.TrimPrefix(value, []byte{byte(kindRecord)}))
			if err != nil {
				return false
			}
			seen, more = seen+1, r.Slot < from || visit(r)
			return more
		})
		if err != nil {
			return err
		}
		if more && seen < s.counts[kindRecord] {
			return ErrMissing
		}
	}
	for i := 0; i < len(unsaved) && more; i++ {
		more = unsaved[i].Slot < from || visit(unsaved[i])
	}
	return nil
}
