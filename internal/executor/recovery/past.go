package recovery

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	historyName, historyIndexName = "history", "history-index"
	// mergePause lies between the steps of a merge of the index, which may then take about a tenth of a core.
	mergePause = 50 * time.Millisecond
	// With less than historyReserve free on the disk, no gap is filled, so that checkpoints still fit.
	historyReserve = 256 << 20
)

// past looks after the chain's history: its index, its way to the archive, and damage.
type past struct {
	cfg      node.Config
	store    *history.Store
	log      *disklog.Log
	room     *disklog.Room
	recaller history.Recaller
	rebuilds prometheus.Counter
	merging  bool
	spared   bool                  // lost segments were deleted ahead of the records that replace them
	failure  atomic.Pointer[error] // of the log, which then takes nothing more
}

// openPast belongs in a Work. It takes over the records of a series that has any.
func openPast(
	cfg node.Config, owner sig.Hash, saved *checkpoint.Series, loaded history.Mark, kept wire.Slot, rebuilds prometheus.Counter,
) (p *past, err error) {
	p = &past{cfg: cfg, rebuilds: rebuilds}
	index := cfg.FS.PathJoin(cfg.Dir, historyIndexName)
	opts := disklog.Options{NoGuessing: true, KeptErasOnly: true, Renumbering: func() error { return history.DropIndex(cfg.FS, index) }}
	if p.log, err = disklog.OpenArchived(cfg, historyName, opts); err != nil {
		return nil, err
	}
	if p.store, err = history.Open(cfg.FS, index, p.log, owner); p.store == nil {
		return nil, err
	}
	p.note(err)
	if cfg.Observes() { // it is believed alone, and none of its roots will vouch for later records
		kept = min(kept, loaded.Slot)
	}
	if err = p.store.Rewind(kept); err != nil {
		return nil, errors.Join(fmt.Errorf("taking the chain's history back to slot %d: %w", kept, err), p.store.Close())
	}
	// The next checkpoint deletes those records. Damaged ones are a gap, and are filled like any other.
	if err = saved.MoveRecords(p.store); refused(err) || disklog.IsShortage(err) || errors.Is(err, disklog.ErrFailed) {
		return nil, errors.Join(err, p.store.Close())
	}
	p.note(err)
	_, err = p.store.Add(history.Run{After: loaded, Until: loaded})
	p.note(err)
	if len(p.store.Coverage().Gaps) == 0 {
		p.note(cfg.FS.RemoveAll(cfg.FS.PathJoin(cfg.Dir, replayName)))
	}
	return p, nil
}

func (p *past) start() {
	p.room = disklog.WatchRoomEvery(p.cfg, historyReserve, ChoresEvery)
	p.recaller = p.store.NewRecaller(p.cfg)
	disklog.NewArchiver(p.cfg, p.log, p.room, p)
}

// lacksRoom reports whether filling gaps must wait. Records that replace lost segments may borrow half of the reserve,
// since they free as much as they take.
func (p *past) lacksRoom() bool {
	return p.room.Full() && (p.room.Spent() || (!p.spared && !p.store.Reclaimable()))
}

// note takes the error of anything that was done with the store. It is safe in a Work.
func (p *past) note(err error) {
	switch {
	case errors.Is(err, disklog.ErrFailed):
		p.failure.Store(&err)
	case errors.Is(err, history.ErrDamaged):
		p.rebuilds.Inc()
		p.cfg.Log.Warn("part of the chain's history is lost, and is being got again", "error", err)
	case err == nil, errors.Is(err, history.ErrIncomplete), errors.Is(err, disklog.ErrArchived),
		errors.Is(err, disklog.ErrUnreachable): // the archive counts its own failures
	default:
		p.cfg.Log.Warn("the chain's history cannot be read or written", "error", err)
	}
}

// read runs in a Work.
func (p *past) read(unsaved history.Run, source history.Source, use func(*history.View) error) error {
	view := p.store.View(unsaved, source)
	defer view.Close()
	err := use(view)
	p.note(err)
	return err
}

// merge goes on until the index needs neither merging nor archiving, or the disk fails.
func (p *past) merge() {
	step := p.store.Merge
	switch {
	case p.merging:
		return
	case p.store.MergeDue():
	case p.indexCrowdsTheDisk():
		step = p.store.MoveTable
	default:
		return
	}
	p.merging = true
	var err error
	p.cfg.LongWork(func() { err = step() }, func() {
		p.note(err)
		p.cfg.After(mergePause, func() {
			p.merging = false
			if err == nil {
				p.merge()
			}
		})
	})
}

// indexCrowdsTheDisk reports whether room is tight although the archive has taken all but the segments that are on their way.
func (p *past) indexCrowdsTheDisk() bool {
	const fewSegments = 4
	return p.cfg.Archiving.Archive != nil && p.room.Tight() && !p.room.Spent() && len(p.log.Segments()) <= fewSegments &&
		p.store.HasMovableTable()
}

// Movable implements disklog.Owner.
func (p *past) Movable(segment disklog.Segment) bool { return p.store.Movable(segment) }

// Suspect implements disklog.Owner.
func (p *past) Suspect(damage []disklog.Stretch) {
	p.cfg.Work(func() {
		news, err := p.store.Lose(damage...)
		p.note(err)
		if news {
			p.note(history.ErrDamaged)
		}
	}, func() {})
}
