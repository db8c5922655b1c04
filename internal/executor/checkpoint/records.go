package checkpoint

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/protocol/wire"
)

// Release 0.1.0 kept the records of the last minutes in the segments, which are only read now.

// MoveRecords adds those records to a store. It must come before a Save, which may delete them.
func (a *Series) MoveRecords(to *history.Store) error {
	r := a.reader()
	defer r.close()
	before := a.since
	for _, s := range a.segments {
		run := history.Run{After: before, Until: s.end}
		if s.end.Slot <= before.Slot {
			continue
		}
		if before = s.end; to.Coverage().Has(run.After.Slot, run.Until.Slot) {
			continue
		}
		var err error
		if run.Records, err = r.records(s); err == nil {
			_, err = to.Add(run)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) records(s *segment) (list []*history.Record, err error) {
	for index := range s.counts[kindRecord] {
		data, err := r.get(&s.file, kindRecord, index)
		if err != nil {
			return nil, err
		}
		record, _, err := history.DecodeRecord(data)
		if err != nil {
			return nil, err
		}
		list = append(list, record)
	}
	return list, nil
}

// namedIDs lists the ids of a segment's outcomes.
func (r *reader) namedIDs(s *segment) (ids []shortID, err error) {
	records, err := r.records(s)
	for _, record := range records {
		for _, page := range record.Pages {
			var outcomes wire.Outcomes
			if err := codec.Borrow(page.Outcomes, &outcomes); err != nil {
				return nil, err
			}
			for i := range outcomes {
				ids = append(ids, shortID(outcomes[i].ID[:]))
			}
		}
	}
	return ids, err
}
