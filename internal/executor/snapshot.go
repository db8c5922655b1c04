package executor

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/wire"
)

const (
	// minSaving is the least effort that a snapshot must save, since the outcomes before it must be fetched too.
	minSaving = 1_000_000
	// maxUnvouchedBytes bounds what a lying peer can make an executor hold. A larger snapshot is fetched only if an
	// honest peer's is known to be as large.
	maxUnvouchedBytes = 2 << 30
	// partsInFlight are asked for or being loaded at once. Only those are in memory beside the state.
	partsInFlight = 8
	// A transfer asks again for what is missing every askEvery, and ends after maxSilences of them in a row
	// without progress.
	askEvery    = 500 * time.Millisecond
	maxSilences = 8
	// offerLife is how long an offer stays on disk after its last use, and shunFor how long a peer's offers are
	// passed over after one failed.
	offerLife = 10 * time.Second
	shunFor   = 10 * time.Second
)

// offer is the snapshot that one peer may read.
type offer struct {
	series  *checkpoint.Series
	parts   []checkpoint.Part
	usedAt  time.Time // zero until a part is asked for
	reading int
	// shunnedAt is when a snapshot from that peer last failed.
	shunnedAt time.Time
	// theirBytes is the size of the snapshot that the peer last offered.
	theirBytes uint64
}

func (e *executor) offerSnapshot(to wire.NodeID) {
	saved, o := e.disk.series, &e.peers.byIndex[to.Index].offer
	parts, bytes := saved.Parts()
	if len(parts) == 0 || e.disk.broken {
		return
	}
	o.series, o.parts = saved, parts
	e.Send(&wire.Snapshot{
		Slot: saved.End().Slot, Parts: uint32(len(parts)), Bytes: bytes, Effort: saved.Effort(),
		LoadEffort: effortPerKey*uint64(e.state.Table().Len()) + bytes/bytesPerEffort,
	}, to)
}

func (e *executor) servePart(to wire.NodeID, m *wire.AskSnapshotPart) {
	o := &e.peers.byIndex[to.Index].offer
	if int(m.Index) >= len(o.parts) || o.series.End().Slot != m.Slot || o.reading >= partsInFlight {
		return
	}
	saved, part, answer := o.series, o.parts[m.Index], &wire.SnapshotPart{AskSnapshotPart: *m}
	o.usedAt, o.reading = e.Now(), o.reading+1
	var err error
	e.Work(func() { answer.Data, err = saved.Read(part) }, func() {
		if o.reading--; err == nil {
			e.Send(answer, to)
		}
		e.afterRead(saved, err)
	})
}

func (e *executor) snapshotInUse() bool {
	for i := range e.peers.byIndex {
		if e.Now().Sub(e.peers.byIndex[i].offer.usedAt) < offerLife {
			return true
		}
	}
	return false
}

// transfer fetches a peer's snapshot while the executor goes on with the log, so a peer that lies delays nothing.
type transfer struct {
	askedAt time.Time
	active  *download
	loaded  *replica // verified, and waiting for the stages to drain
}

type download struct {
	from   wire.NodeID
	offer  wire.Snapshot
	claims []*wire.SignedRoot // by executor, with their signatures checked
	root   *wire.SlotRoot     // once a quorum signed it

	image        *checkpoint.Image // belongs to the Work, while loading
	loading      bool
	parts        map[uint32][]byte // here, and not yet loaded
	next, loaded uint32            // parts asked for, and in the image
	bytes        uint64
	silences     int
}

func (e *executor) lookForSnapshot() {
	if t := &e.transfer; t.active == nil && e.behind() && e.Now().Sub(t.askedAt) >= 2*askEvery {
		t.askedAt = e.Now()
		e.Send(&wire.AskSnapshot{}, e.committee().Nodes...)
	}
}

func (e *executor) considerSnapshot(from wire.NodeID, m *wire.Snapshot) {
	t := &e.transfer
	e.peers.byIndex[from.Index].offer.theirBytes = m.Bytes
	quicker := m.Slot > e.slot && m.Effort > e.effort+minSaving && m.Effort-e.effort-minSaving > m.LoadEffort
	if t.active != nil || t.loaded != nil || !quicker || !e.behind() ||
		!e.plausible(m.Bytes) || m.Parts == 0 ||
		e.Now().Sub(e.peers.byIndex[from.Index].offer.shunnedAt) < shunFor {
		return
	}
	t.active = &download{
		from: from, offer: *m, claims: make([]*wire.SignedRoot, e.committee().Size()),
		image: checkpoint.NewImage(e.origin.genesisTable), parts: map[uint32][]byte{},
	}
	e.retry(t.active)
}

// plausible reports whether a snapshot is small, or more peers offer as much than can be lying.
func (e *executor) plausible(bytes uint64) bool {
	vouching := 0
	for i := range e.peers.byIndex {
		if e.peers.byIndex[i].offer.theirBytes >= bytes {
			vouching++
		}
	}
	return bytes <= maxUnvouchedBytes || vouching > e.committee().Faults()
}

func (e *executor) retry(d *download) {
	if e.transfer.active != d {
		return
	}
	if d.silences++; d.loading {
		d.silences = 0
	} else if d.silences > maxSilences {
		e.abandon(d, errors.New("its parts, or a quorum's signatures of its root, did not come"))
		return
	}
	if d.offer.Slot <= e.slot {
		e.transfer.active = nil
		return
	}
	if d.root == nil {
		e.Send(&wire.AskSignedRoot{Slot: d.offer.Slot}, e.committee().Nodes...)
	}
	for i := d.loaded; i < d.next; i++ {
		if d.parts[i] == nil {
			e.Send(&wire.AskSnapshotPart{Slot: d.offer.Slot, Index: i}, d.from)
		}
	}
	e.After(askEvery, func() { e.retry(d) })
}

func (e *executor) abandon(d *download, why error) {
	e.Log.Warn("a peer's snapshot is of no use", "peer", d.from.Index, "slot", d.offer.Slot, "error", why)
	e.metrics.snapshotsFailed.Inc()
	e.transfer.active, e.peers.byIndex[d.from.Index].offer.shunnedAt = nil, e.Now()
}

// vouch counts a peer's root toward the one that the download must have.
func (e *executor) vouch(index uint8, m *wire.SignedRoot) {
	d := e.transfer.active
	if d == nil || d.root != nil || m.Slot != d.offer.Slot || !e.signedBy(index, m) {
		return
	}
	d.claims[index] = m
	agreeing := 0
	for _, claim := range d.claims {
		if claim != nil && claim.Root == m.Root {
			agreeing++
		}
	}
	if agreeing >= e.committee().Quorum {
		d.root, d.silences = &m.SlotRoot, 0
		e.askParts(d)
	}
}

func (e *executor) askParts(d *download) {
	for ; d.next < min(d.offer.Parts, d.loaded+partsInFlight); d.next++ {
		e.Send(&wire.AskSnapshotPart{Slot: d.offer.Slot, Index: d.next}, d.from)
	}
}

func (e *executor) takePart(from wire.NodeID, m *wire.SnapshotPart) {
	d := e.transfer.active
	if d == nil || from != d.from || m.Slot != d.offer.Slot ||
		m.Index < d.loaded || m.Index >= d.next || d.parts[m.Index] != nil {
		return
	}
	if d.bytes += uint64(len(m.Data)); len(m.Data) == 0 || d.bytes > d.offer.Bytes {
		e.abandon(d, errors.New("its parts are not of the size that was offered"))
		return
	}
	d.parts[m.Index], d.silences = m.Data, 0
	e.loadParts(d)
}

// loadParts adds the parts that are next to the image, and after the last checks it against the root.
func (e *executor) loadParts(d *download) {
	if d.loading || d.parts[d.loaded] == nil {
		return
	}
	var parts [][]byte
	end := d.loaded
	for ; d.parts[end] != nil; end++ {
		parts = append(parts, d.parts[end])
	}
	d.loading = true
	var loaded *replica
	var err error
	e.Work(func() {
		for i := 0; i < len(parts) && err == nil; i++ {
			err = d.image.Add(parts[i])
		}
		if err == nil && end == d.offer.Parts {
			if err = d.image.Finish(); err == nil {
				loaded, err = e.origin.fromImage(*d.root, d.image)
			}
		}
	}, func() {
		for d.loading = false; d.loaded < end; d.loaded++ {
			delete(d.parts, d.loaded)
		}
		switch {
		case e.transfer.active != d:
		case err != nil:
			e.abandon(d, err)
		case loaded != nil:
			e.transfer.active, e.transfer.loaded = nil, loaded
			e.advance()
		default:
			e.askParts(d)
			e.loadParts(d)
		}
	})
}

// adoptSnapshot moves to a verified snapshot, once nothing of the present replica is being sealed, saved or read.
func (e *executor) adoptSnapshot() {
	r, d := e.transfer.loaded, &e.disk
	if r == nil || !e.sealer.idle() || d.saving || len(e.reads.running) > 0 {
		return
	}
	if e.transfer.loaded = nil; r.last.Slot <= e.slot {
		return
	}
	e.Log.Info("continuing from a peer's snapshot", "from", e.slot, "to", r.last.Slot)
	e.metrics.snapshots.Inc()
	for len(e.queue) > 0 && e.queue[0].Slot <= r.last.Slot {
		e.dequeue()
	}
	if e.install(r); e.follower.Head() < e.slot {
		e.follower.Skip(e.slot)
	}
	e.time = r.last.Time
	d.changes, d.ids, d.records, d.unsavedBytes, d.broken = nil, nil, nil, 0, true
	e.checkpoint()
}
