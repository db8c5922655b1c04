package history

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// ExportBytes ends an export.
	ExportBytes = 4 << 20
	// ExportRecords are in one that ends sooner, as a quiet chain's does, unless the store has no more.
	ExportRecords = 4096
	// stepBlocks are read forwards at a time, by an export on its way back.
	stepBlocks = 32
)

// Export encodes some of the newest records up to a slot for a peer, newest first. It is empty if that slot is in a
// gap.
func (v *View) Export(until wire.Slot) (data []byte, err error) {
	floor := wire.Slot(0)
	for _, g := range v.Gaps {
		if g.After < until {
			floor = g.Until
		}
	}
	for steps, count := 0, 0; until > floor && len(data) < ExportBytes && min(steps*stepBlocks, count) < ExportRecords; {
		after, blocks := floor, 0
		for e := range v.index.blocksBefore(keyOfPage(until, 0)) {
			if blocks++; blocks == stepBlocks {
				after = max(after, e.key.slot())
				break
			}
		}
		var records []*Record
		if err := errors.Join(v.indexError(), v.scan(keyOfPage(after+1, 0), until, func(p *piece) bool {
			records = appendPiece(records, p)
			return true
		})); err != nil {
			return nil, err
		}
		for i := len(records) - 1; i >= 0 && len(data) < ExportBytes; i-- {
			data = codec.Append(data, records[i])
		}
		until, steps, count = after, steps+1, count+len(records)
	}
	return data, nil
}

// appendPiece joins pieces to records again. The first must begin one.
func appendPiece(records []*Record, p *piece) []*Record {
	if p.index == 0 {
		records = append(records, &Record{SlotRoot: p.SlotRoot, Content: p.content, Before: p.before, Time: p.time})
	}
	if r := records[len(records)-1]; p.pages > 0 {
		r.Pages = append(r.Pages, p.page)
	}
	return records
}

// CheckExport decodes a peer's Export, and refuses it unless it leads up to a mark. It reads no more than an honest
// peer sends.
func CheckExport(data []byte, upTo Mark) (run Run, err error) {
	run = Run{After: upTo, Until: upTo}
	for size := len(data); len(data) > 0 && size-len(data) < ExportBytes; {
		var r *Record
		if r, data, err = DecodeRecord(data); err != nil {
			return Run{}, err
		}
		if r.Root != run.After.Root {
			return Run{}, fmt.Errorf("the record of slot %d has the root %s, and not %s", r.Slot, r.Root, run.After.Root)
		}
		run.After, run.Records = r.Before, append(run.Records, r)
	}
	slices.Reverse(run.Records)
	return run, nil
}
