package gateway

import (
	"time"

	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/quorum"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// batch is a sealed batch that is not ordered yet.
type batch struct {
	header  wire.BatchHeader // without its sections until it is coded
	root    sig.Hash
	flights []*flight
	gone    bool // ordered, or given up

	due      time.Time // to be sealed
	sealed   time.Time
	stores   []wire.Store        // by storage node; from when it is coded until it is certified
	sections []dispersal.Section // likewise
	arena    *[]byte             // backs both
	storedAt []time.Time         // when each was last sent
	receipts *quorum.Collector
	macs     []sig.MACs // that came with each node's receipt

	certified   time.Time
	certificate *wire.Certificate
	offeredAt   time.Time // when that was last sent
	offers      int
}

// lane batches one class of submissions. It outlives the wire.Lane that it currently uses.
type lane struct {
	*batcher
	id      wire.Lane
	next    uint64    // the sequence number of the next batch
	lasts   wire.Slot // the sequencers remember id up to this slot; 0 until they have ordered a batch of it
	pending []*batch  // by sequence

	unchecked      []*flight
	uncheckedBytes int
	checks         []*check // oldest first
	open           []*flight
	openBytes      int
	coding         int // batches

	rhythm  rhythm
	beat    time.Time // the last one used
	timer   alarm
	due     time.Time // when that rings, or last did
	awaited int       // the checks that have to finish before the beat's batch is sealed
}

func newLane(b *batcher) *lane {
	l := &lane{batcher: b, rhythm: rhythm{interval: b.net.Params.SlotInterval()}}
	l.timer = alarm{env: b.cfg.Env, event: l.onBeat}
	l.renew()
	return l
}

func (l *lane) renew() {
	l.id, l.next, l.lasts = wire.Lane{Gateway: l.cfg.Self.Index, Nonce: l.cfg.Rand().Uint64()}, 0, 0
}

func (l *lane) add(f *flight) {
	l.open, l.openBytes = append(l.open, f), l.openBytes+f.size
	if l.openBytes >= fullBatchBytes {
		l.seal(l.cfg.Now())
	}
}

func (l *lane) seal(due time.Time) {
	life := l.net.Params.BatchLife
	if len(l.pending) == 0 && l.next > 0 && l.newest.Slot+life/2 > l.lasts {
		l.renew() // the sequencers may forget the lane before this batch reaches them
	}
	b := &batch{
		header: wire.BatchHeader{
			Lane: l.id, Sequence: l.next, LastSlot: l.newest.Slot + life,
			Coding: l.net.CodingFor(l.cfg.Self.Index), StorageEpoch: l.net.StorageEpoch(),
		},
		flights: l.open, due: due, sealed: l.cfg.Now(),
	}
	l.metrics.batchBytes.Observe(float64(l.openBytes))
	l.next, l.pending = l.next+1, append(l.pending, b)
	l.open, l.openBytes = make([]*flight, 0, len(b.flights)), 0

	bodies, sizes := make([]*wire.Submission, len(b.flights)), make([]int, l.net.ChainCount()+1)
	for i, f := range b.flights {
		bodies[i] = f.body
		for j := range f.legs {
			sizes[f.legs[j].chain] += f.legs[j].size
		}
	}
	header, arena := b.header, arenas.Get().(*[]byte)
	var sections []dispersal.Section
	var stores []wire.Store
	l.coding++
	l.cfg.Work(func() {
		sections = cutSections(header.Coding, bodies, sizes, arena)
		stores = dispersal.Seal(&header, sections)
	}, func() {
		if l.coding--; !b.gone && header.StorageEpoch == l.net.StorageEpoch() {
			b.header, b.root, b.stores, b.arena = header, header.Root(), stores, arena
			l.disperse(b, sections)
		}
	})
}

// ordered takes a batch of this lane from the newest slot. The log keeps a lane's order, so it is the first pending.
func (l *lane) ordered(ordered *wire.OrderedBatch) {
	if len(l.pending) == 0 || l.pending[0].root != ordered.Root {
		return
	}
	b, now := l.pending[0], l.cfg.Now()
	l.pending[0], l.pending = nil, l.pending[1:]
	l.lasts = max(l.lasts, b.header.LastSlot)
	l.retire(b)
	if b.certificate == nil { // the sequencers had its receipts first
		b.certified = now
	}
	l.toOrder.observeUnlessOutage(now.Sub(b.certified))
	if b.offers == 1 {
		l.rhythm.stored(b.certified.Sub(b.due), l.follower.Wide())
	}
	l.admitter.window.Passed(now, len(b.flights), now.Sub(b.flights[0].arrived))
	l.metrics.saved.Add(float64(len(b.flights)))

	place, waiting := wire.Place{Slot: l.newest.Slot, Batch: ordered.Index}, b.flights[:0]
	for _, f := range b.flights {
		if f.body.Header.ValidFrom(l.net.Params) > l.newest.Time && len(f.watchers) > 0 {
			l.add(f) // its sender's clock is ahead of the slot's, so executors skip this entry
			continue
		}
		l.unbatch(f)
		f.timing.Sealed, f.timing.Certified = b.sealed.Sub(f.arrived), b.certified.Sub(f.arrived)
		if f.expiry < l.newest.Time { // executors skip this entry, so it is no place to be saved in
			l.flights.askAbout(f)
		} else {
			l.flights.saved(f, place, now)
			waiting = append(waiting, f)
		}
		l.flights.dropIfUnwatched(f)
	}
	l.flights.pollLater(waiting, 0)
}

// advance runs after each slot. A lane whose next batch can no longer be ordered holds up all behind it.
func (l *lane) advance() {
	if len(l.pending) > 0 {
		if slot := l.newest.Slot; slot >= l.pending[0].header.LastSlot || (l.lasts > 0 && slot > l.lasts) {
			l.cfg.Log.Info("a lane is stuck, so its submissions are batched again", "batches", len(l.pending))
			l.metrics.stuckLanes.Inc()
			l.startOver()
		} else if l.pending[0].header.StorageEpoch != l.net.StorageEpoch() && l.newest.Registry == l.net.Registry() {
			l.startOver() // the log has moved on to other storage nodes
		}
	}
	l.schedule()
}

// startOver batches everything again, in the same order, in a fresh lane.
func (l *lane) startOver() {
	var again []*flight
	for _, b := range l.pending {
		l.retire(b)
		again = append(again, b.flights...)
	}
	again = append(again, l.open...)
	l.pending, l.open, l.openBytes = nil, nil, 0
	l.renew()
	for _, f := range again {
		switch {
		case len(f.watchers) == 0:
			l.unbatch(f)
			l.flights.end(f)
		case f.expiry < l.newest.Time:
			l.unbatch(f)
			l.flights.askAbout(f)
		default:
			l.add(f)
		}
	}
}

func (l *lane) unbatch(f *flight) {
	f.body = nil
	l.admitter.count(f, -1)
}
