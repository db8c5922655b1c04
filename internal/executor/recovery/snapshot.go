package recovery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// minSaving is the least effort that a snapshot must save, since the outcomes before it must be fetched too.
	minSaving = 1_000_000
	// maxUnvouchedBytes bounds what a lying peer can make an executor hold. A larger snapshot is fetched only if an
	// honest peer's is known to be as large.
	maxUnvouchedBytes = 2 << 30
	// Up to partsInFlight are asked for or being loaded at once, and only those are in memory beside the state. On a
	// link where a part takes longer than a tick, leastPartsInFlight are.
	partsInFlight, leastPartsInFlight = 8, 2
	// tickEvery is the pace at which a download is looked after.
	tickEvery = 500 * time.Millisecond
	// A download ends after firstPatience ticks without a part, or four times the most that a part has taken. That
	// counts eight times over while the link may be what is slow, and doubles if a part then comes after all. Silence
	// alone leaves it as it is, since that shows nothing of the link's speed.
	firstPatience, maxPatience = 12, 1200
	// The log has the link for one tick after firstTurn of them, and then at doubling intervals of up to maxTurnGap.
	firstTurn, maxTurnGap = 4, 64
	// The log outpaces a download if one turn brings more than outpaceTicks of the download did.
	outpaceTicks = 8
	// usualPartBytes is how much may have crossed the link without showing as a part.
	usualPartBytes = 1 << 20
	// An observer that has been offered snapshots for stuckFor, and has run no slot meanwhile, takes one whatever it costs.
	// An executor that lacks a batch first waits as long again as the snapshot would take.
	stuckFor = 8 * time.Second
	// shunFor is how long a peer's offers are passed over after one failed, and four times what that took.
	shunFor = 10 * time.Second
)

// transfer fetches a peer's snapshot. The log's sections would be fetched in vain meanwhile, so they get only short
// turns on the link. But if a turn shows that the peer leaves most of the link unused, they are held back no longer.
// So a peer that stalls from the start delays the log by two seconds.
type transfer struct {
	cfg     node.Config
	chain   progress
	disk    *disk
	origin  replica.Origin
	fetcher *retrieval.Fetcher
	metrics *metrics
	sources []source // by seat
	// shelved stands for the executor's own checkpoints, which are one more source.
	shelved source

	patience int // ticks
	// bytesPerMicro is the rate of the last download, or zero.
	bytesPerMicro float64

	needed  wire.Slot // a slot that only a snapshot leads past
	lacking wire.Slot // as in LacksBatch
	askedAt time.Time
	active  *download
	overdue *download        // the last that ended for want of a part, until one comes
	loaded  *replica.Replica // verified, and waiting for the stages to drain
	// detoured says that the last one loaded was a detour's.
	detoured bool
	// stoodAt is the slot that the chain had run at the last offer, and stoodSince the time of the first offer at that slot.
	stoodAt    wire.Slot
	stoodSince time.Time
	// firstBatch is the earliest in which those two can have written pages.
	firstBatch uint64
}

// progress is how far a Chain has come.
type progress interface {
	Ran() wire.Slot
	Behind() bool
	Lag() time.Duration
	Summary() run.Summary
}

func newTransfer(cfg node.Config, origin replica.Origin, m *metrics) transfer {
	return transfer{cfg: cfg, origin: origin, metrics: m, patience: firstPatience, sources: make([]source, committee(cfg).Size())}
}

func (t *transfer) receive(from wire.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.SignedRoot:
		if stands(t.cfg, m.Slot) {
			t.hearRoot(from.Index, m)
		}
	case *wire.Snapshot:
		t.consider(from, m)
	case *wire.SnapshotPart:
		t.takePart(from, m)
	}
}

// sweepThrough is that of a checkpoint that begins now.
func (t *transfer) sweepThrough() uint64 {
	if t.active != nil || t.loaded != nil {
		return t.firstBatch - 1
	}
	return t.disk.series.PagesBatch()
}

type source struct {
	shunnedUntil time.Time
	bytes        uint64 // of the snapshot that it last offered
	// detour is its offer that leads past a lacking batch. It begins once a quorum signs its root, which the furthest peer's may never get.
	detour *download
}

type download struct {
	from   wire.NodeID
	offer  wire.Snapshot
	claims []*wire.SignedRoot // by executor, with their signatures checked
	root   *wire.SlotRoot     // once a quorum signed it
	// around is the slot of a detour's lacking batch. That may yet come, so the log keeps the link.
	around wire.Slot

	image        *checkpoint.Image // belongs to the Work, while loading
	loading      bool
	parts        map[uint32][]byte // here, and not yet loaded
	next, loaded uint32            // parts asked for, and in the image
	bytes        uint64
	window       uint32 // parts
	// marker numbers the markers. The parts before marked were asked for ahead of the first with this number.
	marker, marked uint32
	markerPassed   bool // one was answered since the last part
	lost           bool // and has shown that parts were lost

	began    time.Time
	ticks    int // that were spent waiting for the peer
	silences int // ticks since the last part
	turn     logTurn
}

// logTurn is the log's last turn on the link.
type logTurn struct {
	tick       int
	downloaded uint64 // bytes, when it began
	toOutpace  uint64 // what the fetcher's count must pass
}

func (t *transfer) look() {
	if t.active == nil && t.chain.Behind() && t.cfg.Now().Sub(t.askedAt) >= 2*tickEvery {
		t.askedAt = t.cfg.Now()
		t.cfg.Send(&wire.AskSnapshot{}, committee(t.cfg).Nodes...)
	}
}

func (t *transfer) consider(from wire.NodeID, m *wire.Snapshot) {
	t.sources[from.Index].bytes = m.Bytes
	if ran := t.chain.Ran(); ran != t.stoodAt || t.stoodSince.IsZero() {
		t.stoodAt, t.stoodSince = ran, t.cfg.Now()
	}
	if m.Parts == 0 || !stands(t.cfg, m.Slot) || !t.mayBegin(from, m) {
		return
	}
	d := &download{from: from, offer: *m, claims: make([]*wire.SignedRoot, committee(t.cfg).Size())}
	overdue := t.cfg.Now().Sub(t.stoodSince) - stuckFor
	if t.quicker(m) {
		t.begin(d)
	} else if t.stoodAt < t.lacking && t.lacking <= m.Slot && float64(overdue.Microseconds()) >= t.cost(m) {
		d.around, t.sources[from.Index].detour = t.lacking, d
		t.cfg.Send(&wire.AskSignedRoot{Slot: m.Slot}, committee(t.cfg).Nodes...)
	}
}

func (t *transfer) mayBegin(from wire.NodeID, m *wire.Snapshot) bool {
	return t.active == nil && t.loaded == nil && t.chain.Behind() && t.plausible(m.Bytes) &&
		!t.cfg.Now().Before(t.sources[from.Index].shunnedUntil)
}

func (t *transfer) begin(d *download) {
	saved := t.disk.series
	t.active, t.firstBatch = d, saved.PagesBatch()+1
	d.image = checkpoint.NewImage(saved.Pages(run.StateMemory(t.cfg)).Load(nil), t.origin.Genesis)
	d.parts, d.window, d.began = map[uint32][]byte{}, leastPartsInFlight, t.cfg.Now()
	if t.tick(d); t.active == d && d.root != nil {
		t.askParts(d)
	}
}

// quicker reports whether a snapshot would save time. It counts the link as it was in the last download. A snapshot
// leaves its replica as far behind as it has taken, so one that is not twice as far behind runs the log. Otherwise a busy chain's
// replica would follow each snapshot with another, for the slots that passed meanwhile.
func (t *transfer) quicker(m *wire.Snapshot) bool {
	if t.passesLoss(m.Slot) {
		return true
	}
	if t.cfg.Observes() && !t.stoodSince.IsZero() && m.Slot > t.stoodAt && t.cfg.Now().Sub(t.stoodSince) >= stuckFor { // nobody tells it of lost slots
		return true
	}
	cost := t.cost(m)
	return m.Slot > t.chain.Ran() && float64(t.chain.Lag().Microseconds()) > 2*cost &&
		float64(m.Effort) > float64(t.chain.Summary().Effort)+minSaving+cost
}

// passesLoss reports whether a state of this slot is past a batch or slot that the chain needs, and that was given up.
func (t *transfer) passesLoss(slot wire.Slot) bool {
	ran := t.chain.Ran()
	return slot > ran && ((t.needed > ran && slot >= t.needed) || t.cfg.LostSlots.Overlaps(spans.Of(ran, slot)))
}

// cost is in microseconds.
func (t *transfer) cost(m *wire.Snapshot) float64 {
	if t.bytesPerMicro > 0 {
		return max(float64(m.LoadEffort), float64(m.Bytes)/t.bytesPerMicro)
	}
	return float64(m.LoadEffort)
}

// needsLink reports whether the log's sections should wait.
func (t *transfer) needsLink() bool {
	d := t.active
	if d == nil || d.around != 0 {
		return t.loaded != nil
	}
	logsTurn := d.ticks == d.turn.tick && !d.loading
	return !logsTurn && !t.outpaced(d)
}

func (t *transfer) outpaced(d *download) bool {
	return d.turn.tick > 0 && t.fetcher.Fetched() > d.turn.toOutpace
}

// countTick counts a tick of waiting, and gives the log its turn if that is due.
func (t *transfer) countTick(d *download) {
	d.ticks++
	d.silences++
	if gap := d.ticks - d.turn.tick; gap > min(max(d.turn.tick, firstTurn), maxTurnGap) {
		lately := (d.bytes - d.turn.downloaded) * outpaceTicks / uint64(gap)
		d.turn = logTurn{tick: d.ticks, downloaded: d.bytes, toOutpace: t.fetcher.Fetched() + lately + usualPartBytes}
	}
}

// plausible reports whether a snapshot is small, or more peers offer as much than can be lying.
func (t *transfer) plausible(bytes uint64) bool {
	vouching := 0
	for i := range t.sources {
		if t.sources[i].bytes >= bytes {
			vouching++
		}
	}
	return bytes <= maxUnvouchedBytes || vouching > committee(t.cfg).Liars
}

// tick asks for no part again, since a slow link cannot be told from a loss by waiting. It sends a marker instead.
func (t *transfer) tick(d *download) {
	if t.active != d {
		return
	}
	if cmp.Or(d.around, d.offer.Slot) <= t.chain.Ran() {
		t.active = nil
		return
	}
	linkHasRoom := d.root == nil || d.markerPassed || t.outpaced(d)
	if d.silences >= 8*t.patience || (d.silences >= t.patience && linkHasRoom) {
		if d.root != nil {
			t.overdue = &download{from: d.from, offer: d.offer}
		} else if slices.ContainsFunc(d.claims, func(claim *wire.SignedRoot) bool { return claim != nil }) {
			t.patience = min(2*t.patience, maxPatience) // peers answer, and some may be slow to reach that slot
		}
		t.abandon(d, errors.New("its parts, or a quorum's signatures of its root, did not come"))
		return
	}
	if d.root == nil {
		t.cfg.Send(&wire.AskSignedRoot{Slot: d.offer.Slot}, committee(t.cfg).Nodes...)
	} else if d.silences > 0 || d.loading { // it also keeps the snapshot on offer
		d.marked = cmp.Or(d.marked, d.next)
		t.cfg.Send(&wire.AskSnapshotPart{Slot: d.offer.Slot, Index: d.offer.Parts + d.marker}, d.from)
	}
	if !d.loading {
		t.countTick(d)
	}
	t.cfg.After(tickEvery, func() { t.tick(d) })
}

// askAgain follows a marker's answer. The parts that it has overtaken are lost.
func (t *transfer) askAgain(d *download) {
	for i := d.loaded; i < d.marked; i++ {
		if d.parts[i] == nil {
			t.cfg.Send(&wire.AskSnapshotPart{Slot: d.offer.Slot, Index: i}, d.from)
			d.lost = true
		}
	}
	d.marker, d.marked = d.marker+1, 0
	d.markerPassed = true
}

func (t *transfer) abandon(d *download, why error) {
	t.cfg.Log.Warn("a peer's snapshot is of no use", "peer", d.from.Index, "slot", d.offer.Slot, "error", why)
	t.metrics.snapshotsFailed.Inc()
	t.active = nil
	t.sources[d.from.Index].shun(d.began, t.cfg.Now())
}

func (s *source) shun(began, now time.Time) { s.shunnedUntil = now.Add(shunFor + 4*now.Sub(began)) }

func (t *transfer) hearRoot(index uint8, m *wire.SignedRoot) {
	if t.vouch(t.active, index, m) {
		t.askParts(t.active)
	}
	for i := range t.sources {
		if d := t.sources[i].detour; t.vouch(d, index, m) {
			if t.sources[i].detour = nil; t.mayBegin(d.from, &d.offer) {
				t.begin(d)
			}
		}
	}
}

// vouch counts a peer's root toward the one that a download must have, and reports whether it completes the quorum.
func (t *transfer) vouch(d *download, index uint8, m *wire.SignedRoot) bool {
	if d == nil || d.root != nil || m.Slot != d.offer.Slot || !signedBy(t.cfg, index, m) {
		return false
	}
	d.claims[index] = m
	agreeing := 0
	for _, claim := range d.claims {
		if claim != nil && claim.Root == m.Root {
			agreeing++
		}
	}
	if agreeing >= committee(t.cfg).Quorum {
		d.root, d.silences = &m.SlotRoot, 0
	}
	return d.root != nil
}

func (t *transfer) askParts(d *download) {
	for ; d.next < min(d.offer.Parts, d.loaded+d.window); d.next++ {
		t.cfg.Send(&wire.AskSnapshotPart{Slot: d.offer.Slot, Index: d.next}, d.from)
	}
}

func (t *transfer) takePart(from wire.NodeID, m *wire.SnapshotPart) {
	if d := t.overdue; d != nil && from == d.from && m.Slot == d.offer.Slot && m.Index < d.offer.Parts && len(m.Data) > 0 {
		t.overdue, t.patience = nil, min(2*t.patience, maxPatience)
	}
	d := t.active
	if d == nil || from != d.from || m.Slot != d.offer.Slot {
		return
	}
	if m.Index == d.offer.Parts+d.marker {
		t.askAgain(d)
		return
	}
	if m.Index < d.loaded || m.Index >= d.next || d.parts[m.Index] != nil {
		return
	}
	d.bytes += uint64(len(m.Data))
	if len(m.Data) == 0 || d.bytes > d.offer.Bytes {
		t.abandon(d, errors.New("its parts are not of the size that was offered"))
		return
	}
	if d.silences == 0 {
		d.window = min(d.window+1, partsInFlight)
	} else if d.silences > 1 {
		d.window = leastPartsInFlight
	}
	if !d.lost { // or the wait was for a link that was down
		t.patience = min(max(t.patience, 4*d.silences), maxPatience)
	}
	d.parts[m.Index] = m.Data
	d.silences, d.markerPassed, d.lost = 0, false, false
	t.loadParts(d)
}

// loadParts adds the parts that are next to the image, and after the last checks it against the root.
func (t *transfer) loadParts(d *download) {
	if d.loading || d.parts[d.loaded] == nil {
		return
	}
	var parts [][]byte
	end := d.loaded
	for ; d.parts[end] != nil; end++ {
		parts = append(parts, d.parts[end])
	}
	d.loading = true
	var loaded *replica.Replica
	var err error
	t.cfg.Work(func() {
		for i := 0; i < len(parts) && err == nil; i++ {
			err = d.image.Add(parts[i])
		}
		if err == nil && end == d.offer.Parts {
			if err = d.image.Finish(); err == nil {
				loaded, err = t.origin.FromImage(*d.root, d.image)
			}
		}
	}, func() {
		d.loading = false
		for ; d.loaded < end; d.loaded++ {
			delete(d.parts, d.loaded)
		}
		switch {
		case t.active != d:
		case err != nil:
			t.abandon(d, err)
		case loaded != nil:
			t.active, t.loaded, t.detoured = nil, loaded, d.around != 0
			t.bytesPerMicro = float64(d.bytes) / float64(max(t.cfg.Now().Sub(d.began).Microseconds(), 1))
		default:
			t.askParts(d)
			t.loadParts(d)
		}
	})
}
