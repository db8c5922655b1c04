package archive

import (
	"bytes"
	"encoding/binary"
	"sort"

	"harborline.example/harborline/internal/wire"
)

// Span returns the data of the span that answers ask, and its last slot. The archive and the unsaved records must
// together cover all the slots asked for.
func (a *Archive) Span(ask wire.AskSpan, unsaved []*Record) (data []byte, until wire.Slot, err error) {
	until = ask.Until
	err = a.eachRecord(ask.From, unsaved, func(r *Record) bool {
		if r.Slot <= until && len(r.Pages) > 0 {
			if data = wire.AppendSpanSlot(data, r.Slot, r.joined()); len(data) >= wire.SpanBytes {
				until = r.Slot
			}
		}
		return r.Slot < until
	})
	return data, until, err
}

// joined encodes a record's outcomes as one list.
func (r *Record) joined() []byte {
	last := r.Page(len(r.Pages) - 1)
	data := binary.AppendUvarint(make([]byte, 0, r.Bytes()), uint64(last.First+last.Count))
	for _, page := range r.Pages {
		_, countBytes := binary.Uvarint(page.Outcomes)
		data = append(data, page.Outcomes[max(countBytes, 0):]...)
	}
	return data
}

// eachRecord visits the records from a slot on, until visit returns false. Visit must not keep a record's bytes.
func (a *Archive) eachRecord(from wire.Slot, unsaved []*Record, visit func(*Record) bool) error {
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
