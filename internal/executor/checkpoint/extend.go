package checkpoint

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/durable"
	"harborline.example/harborline/internal/wire"
)

// RunBytes ends a run of records.
const RunBytes = 4 << 20

// Run encodes some of the newest records up to a slot, newest first. It is empty if none is kept.
func (a *Series) Run(until wire.Slot) (run []byte, err error) {
	last := a.segmentOf(until)
	if last == len(a.segments) {
		return nil, nil
	}
	r := a.reader()
	defer r.close()
	for i := last; i >= 0 && err == nil && len(run) < RunBytes; i-- {
		var count uint32
		for count, err = r.recordsUntil(a.segments[i], until); count > 0 && err == nil && len(run) < RunBytes; count-- {
			var data []byte
			data, err = r.get(&a.segments[i].file, kindRecord, count-1)
			run = append(run, data...)
		}
	}
	return run, err
}

// CheckRun decodes a peer's Run, and refuses it unless it leads up to a mark. It returns the records oldest first.
func CheckRun(run []byte, upTo Mark) (records []*Record, err error) {
	for len(run) > 0 && len(records) < MaxRecords {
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
	return a.Since.Time != 0 && a.Since.Time.Add(retention) >= a.End().Time && len(a.segments) > 0
}

// Extend adds records to the start of a Short history. They must be from CheckRun, for a.Since. Like a Save it must
// run alone, and the next Save makes it durable.
func (a *Series) Extend(records []*Record) (*Series, error) {
	next := *a
	next.historyFrom, next.Since = a.historyFrom-1, records[0].Before
	s := newSegment(next.historyFrom, a.Since)
	next.segments = slices.Concat([]*segment{s}, a.segments)
	next.obsolete = slices.DeleteFunc(slices.Clone(a.obsolete), func(n name) bool { return n == s.name })
	_, err := a.write(&s.file, s, func(w *writer) {
		w.records(records)
		s.fences = w.index(prints(nil).with(s.name.number, records))
	})
	return &next, cmp.Or(err, durable.SyncDir(a.fs, a.dir))
}
