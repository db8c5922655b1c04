package recovery

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/node"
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
	// Each checkpoint of a walk copies walkBytes of the state, which takes about a millisecond, or half as much as it
	// has changes if that is more. So the changes that a walk leaves behind are at most about twice the state.
	walkBytes = 2 << 20

	retryWriteAfter = time.Second
)

// disk is what has yet to be saved, and how.
type disk struct {
	cfg     node.Config
	chain   Chain
	past    *past
	metrics *metrics
	series  *checkpoint.Series

	// Of final slots:
	changes      []state.Changes
	changedBytes int
	ids          []resolve.IDChunk
	records      []*history.Record // Works read these, so they are only appended to
	after        history.Mark      // where those begin
	unsavedBytes int
	savedAt      time.Time
	complainedAt time.Time

	saving bool
	due    bool // a checkpoint is wanted as soon as none is being saved
	// keepUntil is how long a peer may still read the files of an earlier checkpoint.
	keepUntil time.Time
	walk      *state.Cursor
	// broken says that the series is damaged or does not lead to the replica, until a checkpoint replaces it.
	broken bool
}

// note takes a final slot.
func (d *disk) note(changes state.Changes, ids []resolve.IDChunk, record *history.Record) {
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
	d.ids, d.records = nil, nil
	d.after, d.unsavedBytes = after, 0
	d.broken, d.due = true, true
}

func (d *disk) full() bool { return d.unsavedBytes > maxUnsavedBytes }

// unsaved is the final records that history may lack.
func (d *disk) unsaved() history.Run {
	return history.Run{After: d.after, Records: slices.Clip(d.records)}
}

// OwnerOf marks the files of a chain, so that no other takes them for its own.
func OwnerOf(network *wire.Network, chain wire.ChainID) sig.Hash {
	return sig.Digest("harborline/executor-store/1", &network.ID,
		codec.Func(func(c *codec.Coder) { codec.Uint(c, &chain) }))
}

// load reads the disk, in the first Work. A store that does not give its own root is thrown away.
func load(cfg node.Config, o replica.Origin, m *metrics) (*replica.Replica, *checkpoint.Series, error) {
	owner, dir := OwnerOf(cfg.Network, cfg.Self.Chain), cfg.FS.PathJoin(cfg.Dir, storeName)
	r, saved, err := restore(o, cfg.FS, dir, owner)
	if r != nil || errors.As(err, new(replica.GenesisError)) || errors.Is(err, checkpoint.ErrForeign) {
		return r, saved, err
	}
	if err != nil {
		cfg.Log.Warn("the chain's store is damaged, so its state is being rebuilt", "error", err)
		m.rebuilds.Inc()
	}
	if r, err = o.FromGenesis(); err != nil {
		return nil, nil, err
	}
	saved, err = checkpoint.New(cfg.FS, dir, owner, r.Last)
	return r, saved, err
}

// restore returns nothing at all if the store is empty.
func restore(o replica.Origin, fs vfs.FS, dir string, owner sig.Hash) (*replica.Replica, *checkpoint.Series, error) {
	saved, err := checkpoint.Open(fs, dir, owner)
	if saved == nil {
		return nil, nil, err
	}
	parts, _ := saved.Parts()
	read := func(i int) ([]byte, error) { return saved.Read(parts[i]) }
	r, err := o.FromParts(saved.End().SlotRoot, len(parts), read)
	return r, saved, err
}

// afterRead judges the error of a read from a series, which may have been pruned meanwhile.
func (d *disk) afterRead(from *checkpoint.Series, err error) {
	if err == nil || d.broken || from != d.series || d.saving {
		return
	}
	d.cfg.Log.Warn("the chain's store is damaged, so it is being written anew", "error", err)
	d.metrics.rebuilds.Inc()
	d.broken, d.due = true, true
}

// review asks for a checkpoint if a crash would cost too much.
func (d *disk) review() {
	r := d.chain.Replica()
	if d.broken || (r.Last.Slot > d.series.End().Slot &&
		(r.Effort-d.series.Effort() >= saveEffort || d.cfg.Now().Sub(d.savedAt) >= saveLatest)) {
		d.due = true
	}
}

// saveIfDue captures the replica now, and saves it once its slot is final.
func (d *disk) saveIfDue(saved func()) {
	if d.saving || (!d.due && d.unsavedBytes <= saveEarlyBytes) {
		return
	}
	d.saving, d.due = true, false
	d.savedAt = d.cfg.Now()
	c := d.capture()
	d.chain.WhenFinal(func() {
		d.complete(c)
		series, records := d.series, d.unsaved()
		inUse, bytes := d.cfg.Now().Before(d.keepUntil), d.unsavedBytes
		var written int
		d.write(func() (next *checkpoint.Series, err error) {
			next, written, err = d.save(series, c, records, inUse)
			return next, err
		}, func() {
			d.broken, d.after = d.broken && !c.Replaces, c.End
			d.records = slices.Clone(d.records[len(records.Records):])
			d.unsavedBytes -= bytes
			d.metrics.savedBytes.Add(float64(written))
			d.metrics.unsavedBytes.Set(float64(d.unsavedBytes))
			saved()
		})
	})
}

// save writes the records first, since a restart runs no slot again that a checkpoint has. It is safe in a Work.
func (d *disk) save(
	saved *checkpoint.Series, c *checkpoint.Checkpoint, records history.Run, inUse bool,
) (next *checkpoint.Series, written int, err error) {
	records.Until = c.End
	added, err := d.past.store.Add(records)
	if err == nil {
		next, written, err = saved.Save(c, inUse)
	}
	return next, added + written, err
}

// write changes the series in a Work. It tries until the disk takes it, and the chain goes on from memory meanwhile.
func (d *disk) write(change func() (*checkpoint.Series, error), done func()) {
	var saved *checkpoint.Series
	var err error
	d.cfg.Work(func() { saved, err = change() }, func() {
		if err == nil {
			d.series, d.saving = saved, false
			d.metrics.savedSlot.Set(float64(saved.End().Slot))
			done()
			return
		}
		d.metrics.writesFailed.Inc()
		if d.cfg.Now().Sub(d.complainedAt) >= time.Minute {
			d.complainedAt = d.cfg.Now()
			d.cfg.Log.Error("the chain's store cannot be written, and is tried again; check the disk's room", "error", err)
		}
		d.cfg.After(retryWriteAfter, func() { d.write(change, done) })
	})
}

// capture copies what a checkpoint needs of the replica, which then moves on.
func (d *disk) capture() *checkpoint.Checkpoint {
	r := d.chain.Replica()
	table := r.State.Table()
	c := &checkpoint.Checkpoint{
		Head: checkpoint.Head{Chain: r.Chain.Snapshot(), ForgetIDs: r.ForgetIDs, Effort: r.Effort}, Replaces: d.broken,
	}
	c.End.Slot = r.Last.Slot
	if c.Replaces {
		c.Walk, _ = table.Walk(new(state.Cursor), math.MaxInt)
		c.IDs, d.walk = r.Chain.IDs(), nil
		return c
	}
	c.WalkBegins = d.walk == nil && d.series.WalkDue(table.Bytes())
	if c.WalkBegins {
		d.walk = new(state.Cursor)
	}
	if d.walk != nil {
		c.Walk, c.WalkEnds = table.Walk(d.walk, max(walkBytes, d.changedBytes/2))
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
	c.Head.Link, c.Changes = link, d.changes
	if !c.Replaces {
		c.IDs = d.ids
	}
	d.changes, d.changedBytes = nil, 0
	d.ids = nil
}

// saveLast saves what has run at a clean stop, unless that fell into the middle of a stage.
func (d *disk) saveLast() error {
	if d.saving || d.chain.Busy() || !d.chain.Idle() || d.chain.Replica().Last.Slot <= d.series.End().Slot {
		return nil
	}
	c := d.capture()
	d.complete(c)
	_, _, err := d.save(d.series, c, d.unsaved(), false)
	return err
}
