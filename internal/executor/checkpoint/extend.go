package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"harborline.example/harborline/internal/wire"
)

// RunBytes ends a run of records.
const RunBytes = 4 << 20

// Run encodes some of the newest records up to a slot, newest first. It is empty if none is kept.
func (a *Series) Run(until wire.Slot) (run []byte, err error) {
	last := sort.Search(len(a.segments), func(i int) bool { return a.segments[i].end.Slot >= until })
	if last == len(a.segments) {
		return nil, nil
	}
	for i := last; i >= 0 && a.segments[i].number >= a.historyFrom; i-- {
		s := &a.segments[i]
		count := sort.Search(int(s.counts[kindRecord]), func(index int) bool {
			r, failed := a.record(s.number, uint32(index))
			err = errors.Join(err, failed)
			return failed != nil || r.Slot > until
		})
		for index := count - 1; index >= 0 && err == nil && len(run) < RunBytes; index-- {
			var data []byte
			data, err = a.get(s.number, kindRecord, uint32(index))
			run = append(run, data...)
		}
		if err != nil || len(run) >= RunBytes {
			break
		}
	}
	return run, err
}

// CheckRun decodes a peer's Run, and refuses it unless it leads up to a mark. It returns the records oldest first.
func CheckRun(run []byte, upTo Mark) (records []*Record, err error) {
	for len(run) > 0 {
		var r *Record
		if r, run, err = decodeRecord(run); err != nil {
			return nil, err
		}
		if r.Root != upTo.Root {
			return nil, fmt.Errorf("the record of slot %d has the root %s, and not %s", r.Slot, r.Root, upTo.Root)
		}
		if err := r.index(); err != nil {
			return nil, err
		}
		records, upTo = append(records, r), r.Before
	}
	slices.Reverse(records)
	return records, nil
}

// Short reports whether history begins later than both genesis and the retention ask for.
func (a *Series) Short(retention time.Duration) bool {
	return a.Since.Time != 0 && a.Since.Time.Add(retention) >= a.End().Time &&
		len(a.segments) > 0 && a.segments[0].number == a.historyFrom
}

// Extend adds records to the start of a Short history. They must be from CheckRun, for a.Since. Like a Save it must
// run alone, and the next Save makes it durable.
func (a *Series) Extend(records []*Record) (*Series, error) {
	next := *a
	w := writer{batch: a.store.NewBatch(), segment: segment{number: a.historyFrom - 1, end: a.Since}}
	next.historyFrom, next.Since = w.number, records[0].Before
	w.history(records)
	w.manifest(&next.manifest, &w.segment)
	next.segments = append([]segment{w.segment}, a.segments...)
	w.manifest(&next.manifest, &next.segments[len(next.segments)-1])
	return &next, w.batch.Commit()
}
