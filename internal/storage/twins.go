package storage

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
)

// twinSearch is the last resort of a repair. A disk that began without its archive has numbered its files from 1 again, and the log
// has only one file of each number. The search goes round the others, and stays with each for as long as it pays debts.
type twinSearch struct {
	files  []disklog.Twin
	next   disklog.Segment // the list after theirs, or zero
	inVain int             // rounds in a row
	after  time.Time       // when the next may begin
}

func (n *Node) searchTwins() {
	t := &n.salvage.twins
	if len(t.files) > 0 {
		n.readTwin(t.files[0])
		return
	} else if t.next == 0 && n.cfg.Now().Before(t.after) {
		return
	}
	n.salvage.busy = true
	var files []disklog.Twin
	at := t.next
	n.cfg.Work(func() { files, at, _ = n.log.Twins(at) }, func() { // the next round makes up for a failure
		if n.salvage.busy, t.files, t.next = false, files, at; at == 0 {
			t.after, t.inVain = n.cfg.Now().Add(searchPause.Pause(t.inVain)), t.inVain+1
		}
	})
}

func (n *Node) readTwin(file disklog.Twin) {
	wanted := map[sig.Hash]debt{}
	for root, job := range n.repairs.byRoot {
		if !n.foreign(job.slot) {
			wanted[root] = job.debt
		}
	}
	n.salvage.busy = true
	var debts []debt
	var records [][]byte
	n.cfg.LongWork(func() {
		budget := maxRepairBytes
		_ = n.log.ReadTwin(file, func(e disklog.Entry) bool { // the next round makes up for a failure
			l, own := ownLabel(e.Data, n.owns)
			if d, owed := wanted[l.Root]; e.Damage == nil && own && owed {
				debts, records, budget = append(debts, d), append(records, slices.Clone(e.Data)), budget-len(e.Data)
			}
			return budget > 0
		})
	}, func() {
		t := &n.salvage.twins
		if n.salvage.busy = false; len(debts) > 0 {
			t.inVain, t.after = 0, time.Time{}
		} else if len(t.files) > 0 { // a new index may have begun the search again
			t.files = t.files[1:]
		}
		n.payWithCopies(debts, records)
		n.salvageStep()
	})
}
