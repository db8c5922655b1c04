package recovery

import (
	"slices"

	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// insurer puts a checkpoint on the shelf after each loss of batches or slots, since a replay of the chain may need those.
type insurer struct {
	disk    *disk
	loss    wire.Slot // the newest that the shelf is known to be past
	working bool
}

func (i *insurer) chores() {
	d := i.disk
	n, saved := d.cfg.Network, d.series
	loss := n.LastLoss()
	for _, lost := range d.cfg.LostSlots {
		loss = max(loss, lost.Until)
	}
	if i.working {
		d.keepUntil = d.cfg.Now().Add(offerLife)
	}
	if i.working || loss == i.loss || d.broken {
		return
	}
	redos := n.Redos(d.cfg.Self.Chain, 0)
	// A quiet chain's checkpoint can be older than the loss, and still have all of the chain's past.
	if end := saved.End().Slot; d.chain.Final() < loss || end < min(loss, d.chain.Replica().Last.Slot) || redos.Voids(end) {
		return
	} else if end == 0 {
		i.loss = loss
		return
	}
	var err error
	i.working, d.keepUntil = true, d.cfg.Now().Add(offerLife)
	d.cfg.Work(func() {
		s := shelfOf(d.cfg)
		insures := func(f ownFile) bool { return f.sound && f.slot >= min(loss, saved.End().Slot) }
		var files []ownFile
		if files, err = s.ownFiles(redos, run.AllKept); err == nil && !slices.ContainsFunc(files, insures) {
			err = s.keepOwn(saved, n.Era())
		}
	}, func() {
		if err == nil {
			i.working, i.loss = false, loss
			return
		}
		d.cfg.Log.Warn("a checkpoint could not be kept for what was given up; trying again", "error", err)
		d.cfg.After(warnEvery, func() { i.working = false })
	})
}
