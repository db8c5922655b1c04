package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
)

const (
	// A checkpoint is taken at the next chores once a crash would cost saveEffort, or after saveLatest. Its files and syncs cost the
	// same however little they hold, so while calls keep coming it waits for busyEffort.
	saveEffort, busyEffort = 50_000, 200_000
	saveLatest             = 12 * time.Second
	// saveEarlyBytes in memory start a checkpoint at once, and maxUnsavedBytes stop slots from running until the
	// disk has caught up. A record counts for recordOverhead besides its outcomes.
	saveEarlyBytes  = 48 << 20
	maxUnsavedBytes = 256 << 20
	recordOverhead  = 512
	// Each checkpoint of a walk copies walkBytes of the state, which takes about a millisecond, or half as much as it
	// has changes if that is more. So the changes that a walk leaves behind are at most about twice the state.
	walkBytes = 2 << 20

	retryWriteAfter = time.Second
	// A checkpoint that has taken stuckAfter counts as stuck. One of a whole state can take many seconds on a sound disk.
	stuckAfter = time.Minute
)

// disk is what has yet to be saved, and how.
type disk struct {
	cfg     node.Config
	chain   Chain
	past    *past
	metrics *metrics
	series  *checkpoint.Series
	tail    tail

	// Of final slots:
	block        sig.Hash // as in a checkpoint of the last
	changes      []state.Changes
	changedBytes int
	ids          []resolve.IDChunk
	records      []*history.Record // Works read these, so they are only appended to
	after        history.Mark      // where those begin
	unsavedBytes int
	savedAt      time.Time
	complainedAt time.Time
	refused      bool      // the last write, for a shortage
	writingSince time.Time // zero unless a checkpoint is being written

	reviews  int
	reviewed uint64 // the replica's effort at the last one
	saving   bool
	due      bool // a checkpoint is wanted as soon as none is being saved
	// keepUntil is how long a peer may still read the files of an earlier checkpoint.
	keepUntil time.Time
	walk      *state.Cursor
	// broken says that the series is damaged or does not lead to the replica, until a checkpoint replaces it.
	broken bool
}

// note takes a final slot.
func (d *disk) note(block sig.Hash, changes state.Changes, ids []resolve.IDChunk, record *history.Record) {
	d.block = block
	d.tail.note(changes, ids, record)
	if len(changes) > 0 {
		d.changes = append(d.changes, changes)
	}
	d.ids = append(d.ids, ids...)
	d.changedBytes += len(changes)
	d.unsavedBytes += len(changes)
	if record != nil {
		d.records = append(d.records, record)
		d.unsavedBytes += recordOverhead + record.Bytes()
	}
	d.metrics.unsavedBytes.Set(float64(d.unsavedBytes))
}

// restart drops what is unsaved, since the replica has been replaced.
func (d *disk) restart(after history.Mark) {
	d.changes, d.changedBytes = nil, 0
	d.ids, d.records, d.block = nil, nil, sig.Hash{}
	d.after, d.unsavedBytes = after, 0
	d.broken, d.due = true, true
	d.tail.rest()
}

func (d *disk) full() bool { return d.unsavedBytes > maxUnsavedBytes }

// stuck reports whether the disk hangs or refuses a checkpoint, or holds up the chain.
func (d *disk) stuck() bool {
	return d.full() || (!d.writingSince.IsZero() && d.cfg.Now().Sub(d.writingSince) >= stuckAfter)
}

// savesSoon reports whether a checkpoint will be written even if the log stands. One that waits for its slot to be final will not.
func (d *disk) savesSoon() bool {
	return !d.writingSince.IsZero() || (!d.saving && (d.broken || d.unsavedBytes > 0))
}

// unsaved is the final records that history may lack.
func (d *disk) unsaved() history.Run {
	return history.Run{After: d.after, Records: slices.Clip(d.records)}
}

// afterRead judges the error of a read from a series, which may have been pruned meanwhile.
func (d *disk) afterRead(from *checkpoint.Series, err error) {
	if errors.Is(err, state.ErrPages) { // memory has no copy of those
		d.cfg.Stop(err)
		return
	}
	if err == nil || refused(err) || d.broken || from != d.series || d.saving {
		return
	}
	d.cfg.Log.Warn("the chain's store is damaged, so it is being written anew", "error", err)
	d.metrics.rebuilds.Inc()
	d.broken, d.due = true, true
}

// review asks for a checkpoint if a crash would cost too much.
func (d *disk) review() {
	r := d.chain.Replica()
	late := d.cfg.Now().Sub(d.savedAt) >= saveLatest
	if d.cfg.Commons != nil { // its chains take turns, or a load that begins on them all would have them all save at once
		const turns = int(saveLatest / ChoresEvery)
		d.reviews = cmp.Or(d.reviews, d.cfg.Rand().IntN(turns)) + 1
		late = d.reviews%turns == 0
	}
	worth := uint64(busyEffort)
	if r.Effort == d.reviewed {
		worth = saveEffort
	}
	d.reviewed = r.Effort
	if d.broken || r.State.Outgrown() || (r.Last.Slot > d.series.End().Slot && (r.Effort-d.series.Effort() >= worth || late)) {
		d.due = true
	}
}

// notePeerBehind asks for a checkpoint unless the last is recent. Until that peer has caught up, the chain stands still for as long as a
// restart here takes. What the peer was just offered stays on the disk.
func (d *disk) notePeerBehind() {
	if now := d.cfg.Now(); now.Sub(d.savedAt) > ChoresEvery && d.chain.Ran() > d.series.End().Slot && !d.chain.Behind() {
		d.due, d.keepUntil = true, now.Add(offerLife)
	}
}

// saveIfDue captures the replica now, and saves it once its slot is final.
func (d *disk) saveIfDue(sweepThrough uint64, saved func()) {
	if d.saving || (!d.due && d.unsavedBytes <= saveEarlyBytes && !d.chain.Pressed()) {
		return
	}
	d.saving, d.due = true, false
	d.savedAt = d.cfg.Now()
	c := d.capture()
	c.SweepThrough = sweepThrough
	d.chain.WhenFinal(func() {
		d.complete(c)
		series, records := d.series, d.unsaved()
		inUse, bytes := d.cfg.Now().Before(d.keepUntil), d.unsavedBytes
		caughtUp := !d.chain.Behind()
		var written int
		d.writingSince = d.cfg.Now()
		d.write(func() (next *checkpoint.Series, err error) {
			next, written, err = d.past.save(series, c, records, inUse)
			if err == nil && caughtUp {
				dropAside(d.cfg)
			}
			return next, err
		}, func() {
			d.broken, d.after = d.broken && !c.Replaces, c.End
			d.records = slices.Clone(d.records[len(records.Records):])
			d.unsavedBytes -= bytes
			d.tail.follow(d.series)
			d.writingSince = time.Time{}
			d.metrics.savedBytes.Add(float64(written))
			d.metrics.unsavedBytes.Set(float64(d.unsavedBytes))
			saved()
		})
	})
}

// save writes the records first, since a restart runs no slot again that a checkpoint has. It is safe in a Work.
func (p *past) save(
	saved *checkpoint.Series, c *checkpoint.Checkpoint, records history.Run, inUse bool,
) (next *checkpoint.Series, written int, err error) {
	records.Until = c.End
	added, err := p.store.Add(records)
	if err == nil {
		next, written, err = saved.Save(c, inUse)
	}
	return next, added + written, err
}

// write changes the series in a Work. It waits out a shortage, such as a full disk, and the chain goes on from memory
// meanwhile. Any other failure stops the node.
func (d *disk) write(change func() (*checkpoint.Series, error), done func()) {
	var saved *checkpoint.Series
	var err error
	d.cfg.LongWork(func() { saved, err = change() }, func() {
		if d.refused = err != nil; err == nil {
			d.series, d.saving = saved, false
			d.metrics.savedSlot.Set(float64(saved.End().Slot))
			done()
			return
		}
		if d.metrics.writesFailed.Inc(); !disklog.IsShortage(err) {
			d.cfg.Stop(fmt.Errorf("writing the chain's store: %w", err))
			return
		}
		if d.cfg.Now().Sub(d.complainedAt) >= time.Minute {
			d.complainedAt = d.cfg.Now()
			d.cfg.Log.Error("the chain's store cannot be written, and is tried again; check the disk's room and the limit on open files",
				"error", err)
		}
		if disklog.IsFull(err) { // the checkpoint makes the tail needless
			d.tail.named = false
			d.cfg.Work(func() { _ = dropTail(d.cfg) }, func() {}) // or else the next try does
		}
		if disklog.IsFull(err) && (!d.chain.Behind() || d.full()) { // the chain has come as far as it can without room
			d.cfg.Work(func() { dropAside(d.cfg) }, func() {})
		}
		d.cfg.After(retryWriteAfter, func() { d.write(change, done) })
	})
}

// dropAside belongs in a Work.
func dropAside(cfg node.Config) {
	_ = cfg.FS.RemoveAll(cfg.FS.PathJoin(cfg.Dir, asideName)) // or else the next one does
}

// headOf lacks the link, which is known once the slot is final.
func headOf(r *replica.Replica) checkpoint.Head {
	return checkpoint.Head{Chain: r.Chain.Snapshot(), ForgetIDs: r.ForgetIDs, Effort: r.Effort}
}

// capture copies what a checkpoint needs of the replica, which then moves on.
func (d *disk) capture() *checkpoint.Checkpoint {
	r := d.chain.Replica()
	inMemory := !r.State.OnDisk()
	c := &checkpoint.Checkpoint{Head: headOf(r), Replaces: d.broken}
	c.End.Slot, c.Flush = r.Last.Slot, r.State.Flush()
	if inMemory && r.State.OnDisk() {
		d.cfg.Log.Info("the chain's state has outgrown its memory, and moves to the disk", "keys", r.State.Size().Keys)
	}
	if c.Replaces {
		c.Walk, _ = r.State.Walk(new(state.Cursor), math.MaxInt)
		c.IDs, d.walk = r.Chain.IDs(), nil
		return c
	}
	c.WalkBegins = d.walk == nil && d.series.WalkDue(r.State.WalkSize().Bytes)
	if c.WalkBegins {
		d.walk = new(state.Cursor)
	}
	if d.walk != nil {
		c.Walk, c.WalkEnds = r.State.Walk(d.walk, max(walkBytes, d.changedBytes/2))
	}
	if c.WalkEnds {
		d.walk = nil
	}
	return c
}

// complete gives a checkpoint its changes and its root, just as its slot is final.
func (d *disk) complete(c *checkpoint.Checkpoint) {
	mark, link := d.chain.Newest()
	c.End.Root, c.End.Time = mark.Root, mark.Time
	c.Head.Link, c.Changes, c.Block = link, d.changes, d.block
	if !c.Replaces {
		c.IDs = d.ids
	}
	d.changes, d.changedBytes = nil, 0
	d.ids = nil
	d.tail.rest()
}

// saveAll asks for a checkpoint of all that has run, and reports whether there is one.
func (d *disk) saveAll() bool {
	if d.chain.Busy() || d.saving {
		return false
	}
	d.due = d.chain.Replica().Last.Slot > d.series.End().Slot
	return !d.due
}

// saveLast saves what has run when the executor starts again for a redo, unless that falls into the middle of a stage.
func (d *disk) saveLast() error {
	if d.saving || d.chain.Busy() || !d.chain.Idle() || d.chain.Replica().Last.Slot <= d.series.End().Slot {
		return nil
	}
	c := d.capture()
	d.complete(c)
	_, _, err := d.past.save(d.series, c, d.unsaved(), false)
	return err
}
