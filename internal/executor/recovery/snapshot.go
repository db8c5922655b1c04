package recovery

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/node"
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
	// shunFor is how long a peer's offers are passed over after one failed.
	shunFor = 10 * time.Second
)

// transfer fetches a peer's snapshot while the executor goes on with the log, so a peer that lies delays nothing.
type transfer struct {
	cfg     node.Config
	chain   Chain
	origin  replica.Origin
	metrics *metrics
	sources []source // by seat

	askedAt time.Time
	active  *download
	loaded  *replica.Replica // verified, and waiting for the stages to drain
}

type source struct {
	shunnedAt time.Time // when its snapshot last failed
	bytes     uint64    // of the snapshot that it last offered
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

func (t *transfer) look() {
	if t.active == nil && t.chain.Behind() && t.cfg.Now().Sub(t.askedAt) >= 2*askEvery {
		t.askedAt = t.cfg.Now()
		t.cfg.Send(&wire.AskSnapshot{}, committee(t.cfg).Nodes...)
	}
}

func (t *transfer) consider(from wire.NodeID, m *wire.Snapshot) {
	t.sources[from.Index].bytes = m.Bytes
	effort := t.chain.Replica().Effort
	quicker := m.Slot > t.chain.Ran() && m.Effort > effort+minSaving && m.Effort-effort-minSaving > m.LoadEffort
	if t.active != nil || t.loaded != nil || !quicker || !t.chain.Behind() ||
		!t.plausible(m.Bytes) || m.Parts == 0 ||
		t.cfg.Now().Sub(t.sources[from.Index].shunnedAt) < shunFor {
		return
	}
	t.active = &download{
		from: from, offer: *m, claims: make([]*wire.SignedRoot, committee(t.cfg).Size()),
		image: checkpoint.NewImage(t.origin.GenesisTable), parts: map[uint32][]byte{},
	}
	t.retry(t.active)
}

// plausible reports whether a snapshot is small, or more peers offer as much than can be lying.
func (t *transfer) plausible(bytes uint64) bool {
	vouching := 0
	for i := range t.sources {
		if t.sources[i].bytes >= bytes {
			vouching++
		}
	}
	return bytes <= maxUnvouchedBytes || vouching > committee(t.cfg).Faults()
}

func (t *transfer) retry(d *download) {
	if t.active != d {
		return
	}
	d.silences++
	if d.loading {
		d.silences = 0
	} else if d.silences > maxSilences {
		t.abandon(d, errors.New("its parts, or a quorum's signatures of its root, did not come"))
		return
	}
	if d.offer.Slot <= t.chain.Ran() {
		t.active = nil
		return
	}
	if d.root == nil {
		t.cfg.Send(&wire.AskSignedRoot{Slot: d.offer.Slot}, committee(t.cfg).Nodes...)
	}
	for i := d.loaded; i < d.next; i++ {
		if d.parts[i] == nil {
			t.cfg.Send(&wire.AskSnapshotPart{Slot: d.offer.Slot, Index: i}, d.from)
		}
	}
	t.cfg.After(askEvery, func() { t.retry(d) })
}

func (t *transfer) abandon(d *download, why error) {
	t.cfg.Log.Warn("a peer's snapshot is of no use", "peer", d.from.Index, "slot", d.offer.Slot, "error", why)
	t.metrics.snapshotsFailed.Inc()
	t.active, t.sources[d.from.Index].shunnedAt = nil, t.cfg.Now()
}

// vouch counts a peer's root toward the one that the download must have.
func (t *transfer) vouch(index uint8, m *wire.SignedRoot) {
	d := t.active
	if d == nil || d.root != nil || m.Slot != d.offer.Slot || !signedBy(t.cfg, index, m) {
		return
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
		t.askParts(d)
	}
}

func (t *transfer) askParts(d *download) {
	for ; d.next < min(d.offer.Parts, d.loaded+partsInFlight); d.next++ {
		t.cfg.Send(&wire.AskSnapshotPart{Slot: d.offer.Slot, Index: d.next}, d.from)
	}
}

func (t *transfer) takePart(from wire.NodeID, m *wire.SnapshotPart) {
	d := t.active
	if d == nil || from != d.from || m.Slot != d.offer.Slot ||
		m.Index < d.loaded || m.Index >= d.next || d.parts[m.Index] != nil {
		return
	}
	d.bytes += uint64(len(m.Data))
	if len(m.Data) == 0 || d.bytes > d.offer.Bytes {
		t.abandon(d, errors.New("its parts are not of the size that was offered"))
		return
	}
	d.parts[m.Index], d.silences = m.Data, 0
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
			t.active, t.loaded = nil, loaded
		default:
			t.askParts(d)
			t.loadParts(d)
		}
	})
}
