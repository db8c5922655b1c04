package executor

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

const (
	storeName = "chain"
	// A checkpoint is taken at the next chores once a crash would cost saveEffort, or after saveLatest.
	saveEffort = 50_000
	saveLatest = 12 * time.Second
	// saveEarlyBytes in memory start a checkpoint at once, and maxUnsavedBytes stop slots from running until the
	// disk has caught up. A record counts for recordOverhead besides its outcomes.
	saveEarlyBytes  = 48 << 20
	maxUnsavedBytes = 256 << 20
	recordOverhead  = 512
	// walkBytes of the state are copied into each checkpoint of a walk, which takes about a millisecond.
	walkBytes = 2 << 20

	retryWriteAfter = time.Second
)

// disk is what has yet to be saved, and how.
type disk struct {
	series *checkpoint.Series

	changes      []state.Changes
	ids          []resolve.IDChunk
	records      []*history.Record // sealed and not saved; Works read them, so they are only appended to
	after        history.Mark      // where those begin
	unsavedBytes int
	savedAt      time.Time
	complainedAt time.Time

	saving bool
	due    bool // a checkpoint was wanted meanwhile
	walk   *state.Cursor
	// broken says that the series is damaged or does not lead to the replica, until a checkpoint replaces it.
	broken bool
}

func (d *disk) note(changes state.Changes, ids []resolve.IDChunk) {
	if len(changes) > 0 {
		d.changes = append(d.changes, changes)
	}
	d.ids, d.unsavedBytes = append(d.ids, ids...), d.unsavedBytes+len(changes)
}

func (d *disk) full() bool { return d.unsavedBytes > maxUnsavedBytes }

// unsaved is the sealed records that history may lack.
func (d *disk) unsaved() history.Run {
	return history.Run{After: d.after, Records: slices.Clip(d.records)}
}

func ownerOf(network *wire.Network, chain wire.ChainID) sig.Hash {
	return sig.Digest("harborline/executor-store/1", &network.ID,
		codec.Func(func(c *codec.Coder) { codec.Uint(c, &chain) }))
}

// load reads the disk, in the first Work. A store that does not give its own root is thrown away.
func (e *executor) load() (*replica, *checkpoint.Series, error) {
	owner := ownerOf(e.Network, e.Self.Chain)
	r, saved, err := e.origin.restore(e.FS, e.FS.PathJoin(e.Dir, storeName), owner)
	if r != nil || errors.As(err, new(genesisError)) || errors.Is(err, checkpoint.ErrForeign) {
		return r, saved, err
	}
	if err != nil {
		e.Log.Warn("the chain's store is damaged, so its state is being rebuilt", "error", err)
		e.metrics.rebuilds.Inc()
	}
	if r, err = e.origin.fromGenesis(); err != nil {
		return nil, nil, err
	}
	saved, err = checkpoint.New(e.FS, e.FS.PathJoin(e.Dir, storeName), owner, r.last)
	return r, saved, err
}

// restore returns nothing at all if the store is empty.
func (o origin) restore(fs vfs.FS, dir string, owner sig.Hash) (r *replica, saved *checkpoint.Series, err error) {
	if saved, err = checkpoint.Open(fs, dir, owner); saved == nil {
		return nil, nil, err
	}
	parts, _ := saved.Parts()
	read := func(i int) ([]byte, error) { return saved.Read(parts[i]) }
	r, err = o.fromParts(saved.End().SlotRoot, len(parts), read)
	return r, saved, err
}

// afterRead judges the error of a read from a series, which may have been pruned meanwhile.
func (e *executor) afterRead(from *checkpoint.Series, err error) {
	d := &e.disk
	if err == nil || d.broken || from != d.series || d.saving {
		return
	}
	e.Log.Warn("the chain's store is damaged, so it is being written anew", "error", err)
	e.metrics.rebuilds.Inc()
	d.broken = true
	e.checkpoint()
}

func (e *executor) checkpointIfDue() {
	d := &e.disk
	if d.broken || (e.last.Slot > d.series.End().Slot &&
		(e.effort-d.series.Effort() >= saveEffort || e.Now().Sub(d.savedAt) >= saveLatest)) {
		e.checkpoint()
	}
}

// checkpoint captures the replica now, and saves it once its root is known.
func (e *executor) checkpoint() {
	d := &e.disk
	if d.due = d.saving; d.saving || e.stopped || e.transfer.loaded != nil {
		return
	}
	d.saving, d.savedAt = true, e.Now()
	c := e.capture()
	e.sealer.whenSealed(func() {
		saved, inUse, count, bytes := d.series, e.snapshotInUse(), len(d.records), e.complete(c)
		run := d.unsaved()
		var written int
		e.write(func() (next *checkpoint.Series, err error) {
			next, written, err = e.save(saved, c, run, inUse)
			return next, err
		}, func() {
			d.broken = d.broken && !c.Replaces
			d.after = c.End
			d.records, d.unsavedBytes = slices.Clone(d.records[count:]), d.unsavedBytes-bytes
			e.metrics.savedBytes.Add(float64(written))
		})
	})
}

// save writes the records first, since a restart runs no slot again that a checkpoint has. It is safe in a Work.
func (e *executor) save(
	saved *checkpoint.Series, c *checkpoint.Checkpoint, records history.Run, inUse bool,
) (next *checkpoint.Series, written int, err error) {
	records.Until = c.End
	added, err := e.past.store.Add(records)
	if err == nil {
		next, written, err = saved.Save(c, inUse)
	}
	return next, added + written, err
}

// write changes the series in a Work. It tries until the disk takes it, and the chain goes on from memory meanwhile.
func (e *executor) write(change func() (*checkpoint.Series, error), done func()) {
	var saved *checkpoint.Series
	var err error
	e.Work(func() { saved, err = change() }, func() {
		if err == nil {
			done()
			e.afterWrite(saved)
			return
		}
		if e.metrics.writesFailed.Inc(); e.Now().Sub(e.disk.complainedAt) >= time.Minute {
			e.disk.complainedAt = e.Now()
			e.Log.Error("the chain's store cannot be written, and is tried again; check the disk's room", "error", err)
		}
		e.After(retryWriteAfter, func() { e.write(change, done) })
	})
}

// afterWrite goes on with whatever waited for the disk.
func (e *executor) afterWrite(saved *checkpoint.Series) {
	d := &e.disk
	d.series, d.saving = saved, false
	e.metrics.savedSlot.Set(float64(saved.End().Slot))
	if d.unsavedBytes > saveEarlyBytes || d.due {
		e.checkpoint()
	}
	e.past.merge()
	e.fillHistory()
	e.advance()
}

func (e *executor) capture() *checkpoint.Checkpoint {
	d, table := &e.disk, e.state.Table()
	c := &checkpoint.Checkpoint{
		Head:    checkpoint.Head{Chain: e.chain.Snapshot(), ForgetIDs: e.forgetIDs, Effort: e.effort},
		Changes: d.changes, IDs: d.ids, Replaces: d.broken,
	}
	c.End.Slot, d.changes, d.ids = e.last.Slot, nil, nil
	if c.Replaces {
		c.Walk, _ = table.Walk(new(state.Cursor), math.MaxInt)
		c.IDs, d.walk = e.chain.IDs(), nil
		return c
	}
	if c.WalkBegins = d.walk == nil && d.series.WalkDue(table.Bytes()); c.WalkBegins {
		d.walk = new(state.Cursor)
	}
	if d.walk != nil {
		if c.Walk, c.WalkEnds = table.Walk(d.walk, walkBytes); c.WalkEnds {
			d.walk = nil
		}
	}
	return c
}

// complete gives a checkpoint its root, just as its slot is sealed. It returns its share of unsavedBytes.
func (e *executor) complete(c *checkpoint.Checkpoint) (bytes int) {
	mark := e.sealer.marks[len(e.sealer.marks)-1].Mark
	c.End.Root, c.End.Time, c.Head.Link = mark.Root, mark.Time, e.sealer.link
	for _, r := range e.disk.records {
		bytes += recordOverhead + r.Bytes()
	}
	for _, changes := range c.Changes {
		bytes += len(changes)
	}
	return bytes
}

// Close implements node.Core. It saves what has run, unless the stop fell into the middle of a stage.
func (e *executor) Close() (err error) {
	d := &e.disk
	if e.replica != nil && !e.stopped && !d.saving && e.sealer.idle() && e.last.Slot > d.series.End().Slot {
		c := e.capture()
		e.complete(c)
		_, _, err = e.save(d.series, c, d.unsaved(), false)
	}
	if e.past != nil {
		err = errors.Join(err, e.past.store.Close())
	}
	if e.witness.slate != nil {
		err = errors.Join(err, e.witness.slate.Close())
	}
	return err
}
