package storage

import (
	"errors"
	"fmt"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/node"
)

// The index can be made again from the log and the overview, with no shard fetched. First rounds scan the log, and
// enter each record as unclaimed: it is served, but counts as never ordered. Then the overview is read from its
// start, which claims the records that were ordered and makes debts of what is missing. Both stages are in the
// checkpoint, so they take bounded memory and go on after a crash.

const indexName = "index"

// scanning reports whether part of the log has yet to be entered in a new index.
func (p *checkpoint) scanning() bool { return p.ScanAt < p.ScanEnd }

// reindexing reports whether an unclaimed record may still turn out to be ordered.
func (p *checkpoint) reindexing() bool { return p.scanning() || p.Head < p.Unclaimed }

// newIndex replaces the index, which may be nil, with one that has yet to scan the log up to end.
func newIndex(cfg node.Config, old *index, end disklog.Position) (*index, error) {
	if old != nil {
		_ = old.store.Close() // it is known to be damaged
	}
	if err := cfg.FS.RemoveAll(cfg.FS.PathJoin(cfg.Dir, indexName)); err != nil {
		return nil, err
	}
	return openIndex(cfg, end)
}

// scanLog enters the next stretch of the log, or as much as an archive that is down lets it.
func (u *update) scanLog(log *disklog.Log) (stalled bool, err error) {
	p := &u.checkpoint
	s := &step{at: p.ScanAt, end: p.ScanEnd, budget: upkeepStepBytes}
	err = s.read(log.WithArchive(), func(e disklog.Entry) error {
		l, err := decodeLabel(e.Data)
		if err != nil {
			return err
		}
		u.writes.Set(batchKey(l.Root), codec.Encode(&location{e.At, contents{Extents: l.Extents}}))
		u.usage(e.At).Dead += uint64(l.bytes())
		p.End, p.Unclaimed = max(p.End, e.At+1), max(p.Unclaimed, l.LastSlot, l.Slot)
		return nil
	})
	u.markDamaged(s.damages)
	if p.ScanAt = s.at; errors.Is(err, disklog.ErrUnreachable) {
		return true, nil
	}
	return false, err
}

// claim makes an unclaimed record that of an ordered batch.
func (u *update) claim(d debt, l location) {
	usage := u.usage(l.At)
	usage.Dead -= min(usage.Dead, uint64(l.bytes()))
	l.Slot, l.Signed = d.slot, d.lost
	u.hold(d.root, l)
}

// indexFailed replaces the index. If a new one fails too, the disk is at fault, and the node stops.
func (n *Node) indexFailed(err error) {
	k := &n.books
	switch {
	case k.broken:
	case k.checkpoint.reindexing() && k.replaced:
		n.cfg.Stop(indexError(err))
	default:
		n.warnOfIndex(err)
		k.broken = true
		n.judge()
	}
}

func (n *Node) warnOfIndex(err error) {
	n.cfg.Log.Warn("the index is damaged; making it again from the shards and the log", "error", err)
	n.metrics.reindexes.Inc()
	n.books.replaced = true
}

// replaceIndex waits until no Work uses the broken index. It is a round of its own, so no other starts meanwhile.
func (n *Node) replaceIndex() {
	k := &n.books
	if n.server.reading > 0 || n.upkeep.busy {
		return
	}
	k.running = new(round)
	fresh, end := n.index, k.written
	var err error
	n.cfg.Work(func() { fresh, err = newIndex(n.cfg, fresh, end) }, func() {
		if n.index = fresh; err != nil {
			n.cfg.Stop(indexError(err))
			return
		}
		for len(n.repairs.active) > 0 {
			n.repairs.end(n.repairs.active[0])
		}
		clear(n.repairs.byRoot)
		n.repairs.cursor, n.repairs.queue, n.upkeep = nil, nil, upkeep{}
		n.standing.newest = max(n.standing.newest, n.follower.Head())
		*k = books{written: k.written, checkpoint: fresh.checkpoint, replaced: true}
		n.rereadOverview()
		n.startReads()
	})
}

// rereadOverview starts the overview again for a new index. The follower stays paused while the log is scanned.
func (n *Node) rereadOverview() {
	n.standing.placed, n.standing.answered = false, nil
	n.follower.Skip(n.seatAdded())
	n.pace()
	n.settle()
}

// errIndex marks the errors of upkeep that come from the index.
var errIndex = errors.New("the storage index failed")

func indexError(err error) error {
	return fmt.Errorf("%w, and so did making it again; check the disk: %w", errIndex, err)
}
