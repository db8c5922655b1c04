package ledger

import "harborline.example/harborline/internal/wire"

// Decisions follows the bundles that lack only one verdict. A deciding chain may owe that without owing a report, so
// LeastGap does not see it. This is no rule of the log: leaders go by it. The zero value knows of no bundle.
type Decisions struct {
	lacking map[wire.ID]int // yeses; negative after a no
	known   []dated         // from their first verdict, oldest first
	awaited []dated         // from when they lacked one
	slot    wire.Slot
}

type dated struct {
	id    wire.ID
	since wire.Slot
}

// Observe takes each final block.
func (d *Decisions) Observe(b *wire.Block, params wire.Params) {
	d.slot = b.Header.Slot
	for i := range b.Body.Reports {
		for j := range b.Body.Reports[i].Verdicts {
			d.count(&b.Body.Reports[i].Verdicts[j])
		}
	}
	for len(d.known) > 0 && d.known[0].since+params.Deadline < d.slot {
		delete(d.lacking, d.known[0].id)
		d.known = d.known[1:]
	}
	for len(d.awaited) > 0 && d.lacking[d.awaited[0].id] != 1 {
		d.awaited = d.awaited[1:]
	}
}

func (d *Decisions) count(v *wire.Verdict) {
	lacking, known := d.lacking[v.ID]
	if !known {
		if d.lacking == nil {
			d.lacking = map[wire.ID]int{}
		}
		lacking, d.known = len(v.Chains), append(d.known, dated{v.ID, d.slot})
	}
	if lacking--; v.Reason.Cause != wire.Committed {
		lacking = -1
	}
	if d.lacking[v.ID] = lacking; lacking == 1 {
		d.awaited = append(d.awaited, dated{v.ID, d.slot})
	}
}

// Late reports whether a bundle has lacked its last verdict for as long as makes a report late.
func (d *Decisions) Late(params wire.Params) bool {
	return len(d.awaited) > 0 && d.awaited[0].since+params.Heartbeat+ReportSlots <= d.slot
}
