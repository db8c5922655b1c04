package storage

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
)

// The index can be made again from the log and the overview, with no shard fetched. First rounds scan the segments on the
// disk, and enter each record as unclaimed: it is served, but counts as never ordered. Then the overview is read from its
// start, which claims the records that were ordered and makes debts of what is missing. The archive is left to the backfill.

const indexName = "index"

// scanning reports whether part of the log has yet to be entered in a new index.
func (p *checkpoint) scanning() bool { return p.ScanAt < p.ScanEnd }

// reindexing reports whether an unclaimed record may still turn out to be ordered.
func (p *checkpoint) reindexing() bool { return p.scanning() || p.Head < p.Unclaimed }

// firstCheckpoint is that of a new index.
func (n *Node) firstCheckpoint(m marks) checkpoint {
	end, onDisk := n.books.written, firstOnDisk(n.log)
	p := checkpoint{From: end, ScanEnd: end, marks: m, Era: n.cfg.Network.EraRank()}
	if n.cfg.Archiving.Archive != nil {
		if p.ScanAt = min(onDisk.Start(), end); !n.successor || n.begun() {
			p.Unscanned = p.Unscanned.With(segments{Until: onDisk - 1})
		}
	}
	return p
}

// newIndex replaces the index, which may be nil.
func newIndex(cfg node.Config, log *disklog.Log, old *index, first checkpoint) (*index, error) {
	if old != nil {
		_ = old.store.Close() // it is known to be damaged
	}
	if err := removeIndex(cfg); err != nil {
		return nil, err
	}
	return openIndex(cfg, log, first)
}

func removeIndex(cfg node.Config) error {
	return cmp.Or(cfg.FS.RemoveAll(cfg.FS.PathJoin(cfg.Dir, indexName)), durable.SyncDir(cfg.FS, cfg.Dir))
}

// scanLog enters the next stretch of the log. If that has left the disk meanwhile and cannot be read, it becomes unscanned.
func (n *Node) scanLog(u *update) error {
	p := &u.checkpoint
	s := n.newStep(p.ScanAt, p.ScanEnd, upkeepStepBytes)
	err := s.read(n.log.WithArchive(), func(e disklog.Entry, l label) error {
		u.place(l.Root, unclaimed(e.At, l).location)
		u.usage(e.At).Dead += uint64(l.bytes())
		p.End, p.Unclaimed = max(p.End, e.At+1), max(p.Unclaimed, l.LastSlot, l.Slot)
		return nil
	})
	u.markDamaged(s.damages)
	if p.ScanAt = s.at; errors.Is(err, disklog.ErrUnreachable) {
		p.ScanAt = nextOnDisk(n.log, s.at, s.end)
		p.Unscanned = p.Unscanned.With(segments{After: max(s.at.Segment(), 1) - 1, Until: p.ScanAt.Segment() - 1})
		return nil
	}
	return err
}

func unclaimed(at disklog.Position, l label) located {
	return located{l.Root, location{at, contents{Extents: l.Extents}}}
}

// nextOnDisk is the start of the first segment on the disk past a position, or end if that is sooner.
func nextOnDisk(log *disklog.Log, past, end disklog.Position) disklog.Position {
	for _, segment := range log.Segments() {
		if segment.Start() > past {
			return min(segment.Start(), end)
		}
	}
	return end
}

// claim makes an unclaimed record that of an ordered batch.
func (u *update) claim(d debt, l location) {
	usage := u.usage(l.At)
	usage.Dead -= min(usage.Dead, uint64(l.bytes()))
	l.Slot, l.Signed = d.slot, d.mayBeSigned()
	u.hold(d.root, l)
}

// indexFailed replaces an index that is damaged. If a new one is too, the disk is at fault, and the node stops. After
// any other error the index stays, and the caller's work is tried again.
func (n *Node) indexFailed(err error) {
	k := &n.books
	switch {
	case k.broken:
	case !indexDamaged(err):
		if now := n.cfg.Now(); now.Sub(k.warnedAt).Abs() > time.Minute {
			k.warnedAt = now
			n.cfg.Log.Warn("the index cannot be used for now; trying again", "error", err)
		}
	case k.checkpoint.reindexing() && k.replaced:
		n.cfg.Stop(indexError(err))
	default:
		n.warnOfIndex(err)
		k.broken = true
		n.judge()
	}
}

// readIndex runs a Work that reads the index beside the rounds, and deals with the index's errors. It must not be
// called while the index is broken.
func (n *Node) readIndex(work func(*index) error, done func(error)) {
	n.readIndexBy(n.cfg.Work, work, done)
}

// readIndexBy is readIndex in another kind of Work.
func (n *Node) readIndexBy(run func(work, done func()), work func(*index) error, done func(error)) {
	x := n.index
	n.books.readers++
	var err error
	run(func() { err = work(x) }, func() {
		if n.books.readers--; errors.Is(err, errIndex) {
			n.indexFailed(err)
		}
		done(err)
	})
}

func (n *Node) warnOfIndex(err error) {
	n.cfg.Log.Warn("the index is damaged; making it again from the shards and the log", "error", err)
	n.metrics.reindexes.Inc()
	n.books.replaced = true
}

// replaceIndex waits until no Work uses the broken index. It is a round of its own, so no other starts meanwhile.
func (n *Node) replaceIndex() {
	k := &n.books
	if k.readers > 0 || n.upkeep.busy {
		return
	}
	k.running = new(round)
	fresh, first := n.index, n.firstCheckpoint(marks{Rebuilding: true, Emptied: n.standing.emptied})
	var err error
	n.cfg.Work(func() { fresh, err = newIndex(n.cfg, n.log, fresh, first) }, func() {
		if n.index = fresh; err != nil {
			n.cfg.Stop(indexError(err))
			return
		}
		for len(n.repairs.active) > 0 {
			n.repairs.end(n.repairs.active[0])
		}
		clear(n.repairs.byRoot)
		n.repairs.cursor, n.repairs.queue, n.upkeep = nil, nil, upkeep{settled: n.upkeep.settled}
		if n.backfill.pager != nil {
			n.backfill.pager.Cancel()
		}
		n.tracing, n.sweep, n.salvage, n.backfill = tracing{}, sweep{}, salvage{}, new(backfill)
		n.standing.rebuildTo = max(n.standing.rebuildTo, 1)
		n.standing.newest = max(n.standing.newest, n.follower.Head())
		*k = books{written: k.written, checkpoint: fresh.checkpoint, replaced: true}
		n.packs.Forget()
		n.rereadOverview()
		n.startReads()
	})
}

// rereadOverview starts the overview again for a new index. The follower stays paused while the log is scanned.
func (n *Node) rereadOverview() {
	n.standing.placed, n.standing.answered, n.books.awaitsLeap = false, nil, n.books.checkpoint.newOverArchive()
	n.standing.soughtAt = n.ticks
	n.follower.Skip(n.seatAdded())
	n.pace()
	n.settle()
}

// errIndex marks the errors that come from the index.
var errIndex = errors.New("the storage index failed")

func ofIndex(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errIndex, err)
}

// indexDamaged tells wrong or missing bytes from a refusal by the system, such as too many open files.
func indexDamaged(err error) bool {
	_, refused := errors.AsType[syscall.Errno](err)
	return errors.Is(err, errIndex) && (!refused || disklog.IsDamage(disklog.Explain(err)))
}

func indexError(err error) error {
	return fmt.Errorf("the storage index is damaged, and making it again failed; check the disk: %w", err)
}
