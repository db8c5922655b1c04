package storage

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/disklog"
)

// A batch that the other nodes cannot supply may still be in this node's own files: they may have been unreadable only
// for a while, or the index may have no location for it. So such a repair tries its location again and again. While one
// has none, the node searches its whole log for records that the index lacks.

const (
	// A repair that is unserved looks for its own copy after salvageAfter, and then each salvageEvery.
	salvageAfter, salvageEvery = time.Second, 2 * time.Second
	// The search goes on for searchFor after a repair last had no location.
	searchFor = 3 * salvageEvery
)

// searchPause lies between searches, which are repeated only if part of the log could not be read.
var searchPause = timing.Backoff{Least: 10 * time.Second, Most: time.Hour}

type salvage struct {
	busy   bool
	wanted time.Time // when a repair last had no location

	at       disklog.Position
	flawed   bool // this search has passed over something
	searches int
	after    time.Time // when the next may begin
	complete bool      // the index has every record of the log, as long as no further damage is found

	twins twinSearch
}

func (n *Node) salvageStep() {
	s, now := &n.salvage, n.cfg.Now()
	if s.busy || n.books.broken || n.books.checkpoint.reindexing() || !n.roomToCopy() {
		return
	}
	var debts []debt
	for _, job := range n.repairs.active {
		if job.unserved() && now.Sub(job.started) > salvageAfter && now.Sub(job.salvaged).Abs() > salvageEvery {
			job.foreign = n.foreign(job.slot)
			job.salvaged, debts = now, append(debts, job.debt)
		}
	}
	if len(debts) > 0 {
		n.copyOwn(debts)
	} else if !s.complete && now.Sub(s.wanted).Abs() < searchFor && !now.Before(s.after) {
		n.search()
	} else if now.Sub(s.wanted).Abs() < searchFor {
		n.searchTwins()
	}
}

// copyOwn pays the first of some debts whose locations can be read.
func (n *Node) copyOwn(debts []debt) {
	n.salvage.busy = true
	records, unlocated := make([][]byte, len(debts)), false
	n.readIndex(func(x *index) error {
		budget, down := upkeepStepBytes, false
		for i := 0; i < len(debts) && budget > 0; i++ {
			l, err := x.locate(debts[i].root)
			if err != nil {
				return err
			}
			if unlocated = unlocated || l.At == 0; l.At == 0 || (down && n.log.Archived(l.At.Segment())) ||
				(debts[i].foreign && x.unvouched(l)) {
				continue
			}
			record, err := n.log.WithArchive().Read(l.At)
			down = down || errors.Is(err, disklog.ErrUnreachable)
			if label, own := ownLabel(record, n.owns); err == nil && own && label.Root == debts[i].root {
				records[i], budget = record, budget-len(record)
			}
		}
		return nil
	}, func(error) {
		if n.salvage.busy = false; unlocated {
			n.salvage.wanted = n.cfg.Now()
		}
		n.payWithCopies(debts, records)
	})
}

// payWithCopies passes over the debts whose records are nil.
func (n *Node) payWithCopies(debts []debt, records [][]byte) {
	for i, record := range records {
		if record == nil {
			continue
		}
		n.pay(debts[i], func(l *label) []byte {
			old, _ := decodeLabel(record)
			l.Extents = old.Extents
			return relabel(record, l)
		})
		if job := n.repairs.byRoot[debts[i].root]; job != nil && !job.started.IsZero() {
			n.repairs.end(job)
		}
	}
}

func (n *Node) search() {
	s := &n.salvage
	s.busy = true
	step := n.newStep(s.at, n.books.checkpoint.From, upkeepStepBytes)
	var found []located
	n.readIndex(func(x *index) error {
		return step.read(n.log.WithArchive(), func(e disklog.Entry, l label) error {
			held, err := x.locate(l.Root)
			if err == nil && held.At == 0 {
				found = append(found, unclaimed(e.At, l))
			}
			return err
		})
	}, func(err error) {
		n.books.found = append(n.books.found, found...)
		s.busy, s.at, s.flawed = false, step.at, s.flawed || err != nil || len(step.damages) > 0
		if errors.Is(err, disklog.ErrUnreachable) {
			s.at = nextOnDisk(n.log, s.at, step.end)
		}
		if s.at >= step.end {
			s.complete, s.after = !s.flawed, n.cfg.Now().Add(searchPause.Pause(s.searches))
			s.at, s.flawed, s.searches = 0, false, s.searches+1
		}
	})
}

// recover enters a record as unclaimed, unless its batch has a location by now.
func (u *update) recover(f located) {
	if u.location(f.root).At == 0 {
		u.place(f.root, f.location)
		u.checkpoint.End = max(u.checkpoint.End, f.At+1)
	}
}
