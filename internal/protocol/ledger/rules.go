package ledger

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// MaxLanes is how many lanes the log remembers for one gateway. A further one waits until one is forgotten.
	MaxLanes = 256
	// MaxReportsBytes is a budget apart from the batches', so that those never keep reports out. Either holds its
	// largest item, and a proposal with its signatures stays far below wire.MaxFrameBytes.
	MaxReportsBytes = 4 << 20
	maxBatchesBytes = 2 << 20
)

// The ways in which a block can break the rules.
var (
	ErrOrder     = errors.New("the view or the time does not follow the parent's")
	ErrSequence  = errors.New("the batch does not extend its lane")
	ErrLastSlot  = errors.New("the batch has expired, or its last slot is too far ahead")
	ErrStorage   = errors.New("the batch was certified by other storage nodes than the slot's")
	ErrLanes     = errors.New("the gateway has too many lanes")
	ErrQuota     = errors.New("the batch is over a quota")
	ErrReport    = errors.New("the report is too old, or does not build on its chain's last")
	ErrSuspended = errors.New("the report is of a suspended chain")
	ErrRedone    = errors.New("the report is of a slot that its chain has to run again")
	ErrFull      = errors.New("the block is full")
	ErrNonces    = errors.New("the nonces are not of known sequencers in their order")
	ErrSuccessor = errors.New("the block may not name that leader")
	ErrRegistry  = errors.New("the parent's registry is not known")
	ErrHeader    = errors.New("the header does not follow from the parent and the body")
)

// Draft is a block being built or checked. An add that fails changes nothing.
type Draft struct {
	n                        *wire.Network // the registry in force
	parent                   *State
	next                     *State
	body                     wire.Body
	batchBytes, reportsBytes int
	withdraws                bool // one of its reports does
}

// NewDraft begins the block after parent, which must have its registry.
func NewDraft(parent *State, view wire.View, at wire.Time) *Draft {
	next := &State{
		Slot: parent.Slot + 1, View: view, Time: at,
		ref: parent.ref, registry: parent.registry,
		topics: parent.topics.child(), quotas: parent.quotas.Clone(), packs: parent.packs,
	}
	next.lanes = slices.DeleteFunc(slices.Clone(parent.lanes), func(l lane) bool { return l.until < next.Slot })
	if next.Slot%creditPeriod(parent.registry.Params) == 0 {
		for id := range next.topics.count {
			t := next.topics.edit(wire.ChainID(id))
			t.credit.lapse()
			t.withdrawals.lapse()
		}
	}
	return &Draft{n: parent.registry, parent: parent, next: next}
}

// Apply checks a block against its parent. If that was decoded, n must have learnt its registry.
func Apply(n *wire.Network, parent *State, block *wire.Block) (*Entry, *State, error) {
	h := &block.Header
	parent, err := parent.withRegistry(n)
	if err != nil {
		return nil, nil, err
	}
	if h.View <= parent.View || h.View.Epoch() != parent.View.Epoch() || h.Time < parent.Time.Add(parent.LeastGap()) {
		return nil, nil, ErrOrder
	}
	d := NewDraft(parent, h.View, h.Time)
	d.body.Reports = slices.Grow(d.body.Reports, len(block.Body.Reports))
	for i := range block.Body.Changes {
		if change := &block.Body.Changes[i]; change.Change.IsSwitch() {
			err = d.takeSwitch(change, &block.Body)
		} else {
			err = errors.Join(change.Verify(n), d.AddChange(change))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("change %d: %w", i, err)
		}
	}
	for i := range block.Body.Reports {
		if err := d.AddReport(&block.Body.Reports[i]); err != nil {
			return nil, nil, fmt.Errorf("report %d: %w", i, err)
		}
	}
	for i := range block.Body.Batches {
		if err := d.AddBatch(block.Body.Batches[i]); err != nil {
			return nil, nil, fmt.Errorf("batch %d: %w", i, err)
		}
	}
	if err := d.checkPacks(block.Body.Packs); err != nil {
		return nil, nil, err
	}
	for i := range block.Body.SignerLists {
		if err := d.AddSignerList(block.Body.SignerLists[i]); err != nil {
			return nil, nil, fmt.Errorf("list of signers %d: %w", i, err)
		}
	}
	for i, nonce := range block.Body.Nonces {
		if int(nonce.Sequencer) >= n.Sequencers().Size() ||
			(i > 0 && nonce.Sequencer <= block.Body.Nonces[i-1].Sequencer) {
			return nil, nil, ErrNonces
		}
	}
	if seat, named := block.Body.Next.Named(); named && (!d.n.Rules().Since6() || int(seat) >= n.Sequencers().Size()) {
		return nil, nil, ErrSuccessor
	}
	entry, next := d.Seal(block.Body.Nonces, block.Body.Next)
	if next.Hash != h.Hash() {
		return nil, nil, ErrHeader
	}
	if n.EraBeginsAfter(next.Hash) {
		next.enterEra(n)
	}
	return entry, next, nil
}

// Slot is the one that the block is for.
func (d *Draft) Slot() wire.Slot { return d.next.Slot }

// NextSequence is the number of the batch that would extend a lane.
func (d *Draft) NextSequence(id wire.Lane) uint64 { return d.next.NextSequence(id) }

// LastReport is the slot of the report that a chain's next must build on.
func (d *Draft) LastReport(id wire.ChainID) wire.Slot { return d.next.LastReport(id) }

// Empty reports whether the block orders nothing so far.
func (d *Draft) Empty() bool {
	return len(d.body.Batches)+len(d.body.Reports)+len(d.body.Changes)+len(d.body.Packs) == 0
}

// AddReport admits a report that builds on its chain's last.
func (d *Draft) AddReport(r *wire.Report) error {
	if !d.n.HasChain(r.Chain) {
		return ErrReport
	}
	t, size := d.next.topics.edit(r.Chain), ReportBytes(r)
	inTime := r.Slot < d.next.Slot && d.next.Slot-r.Slot <= d.n.Params.ReportAge
	if r.Prev != t.lastReport || r.Slot <= r.Prev || !inTime {
		return ErrReport
	}
	if len(d.next.registry.Redos(r.Chain, r.Slot)) > 0 { // its signers may not have known of that change
		return ErrRedone
	}
	if err := d.next.Refuses(d.n, d.next.Slot, r); err != nil {
		return err
	}
	if len(d.body.Reports) >= d.maxReports(r) || d.reportsBytes+size > MaxReportsBytes {
		return ErrFull
	}
	if metered(d.n, d.next.Slot) {
		t.credit.spend(uint64(len(r.Verdicts)))
	}
	t.withdrawals.spend(withdrawalsCost(r))
	d.withdraws = d.withdraws || len(r.Withdrawals) > 0
	covered, _ := slices.BinarySearch(t.unreported, r.Slot+1)
	t.lastReport, t.unreported = r.Slot, t.unreported[covered:]
	if d.next.topics.noteOwing(r.Chain); d.n.Rules().Since6() {
		t.heard = d.next.Slot
	}
	d.body.Reports, d.reportsBytes = append(d.body.Reports, *r), d.reportsBytes+size
	return nil
}

// AddBatch orders a batch that extends its lane.
func (d *Draft) AddBatch(batch wire.CertifiedBatch) error {
	h := &batch.Header
	if err := h.Check(d.n); err != nil {
		return err
	}
	s, params, size := d.next, d.n.Params, BatchBytes(h)
	at, known := s.findLane(h.Lane)
	switch {
	case h.StorageEpoch != d.n.StorageEpoch():
		return ErrStorage
	case s.Time < d.n.OrdersFrom():
		return ErrTooSoon
	case h.Sequence != s.NextSequence(h.Lane):
		return ErrSequence
	case h.LastSlot < s.Slot || h.LastSlot > s.Slot+params.BatchLife:
		return ErrLastSlot
	case !known && s.laneCount(h.Lane.Gateway) >= MaxLanes:
		return ErrLanes
	case !s.quotas.Allow(d.n, s.Time, h):
		return ErrQuota
	case len(d.body.Batches) == wire.MaxBlockBatches || d.batchBytes+size > maxBatchesBytes:
		return ErrFull
	}
	if !known {
		s.lanes = slices.Insert(s.lanes, at, lane{id: h.Lane})
	}
	s.lanes[at].next, s.lanes[at].until = h.Sequence+1, max(s.lanes[at].until, h.LastSlot)
	s.quotas.Charge(d.n, s.Time, h, acceptedSince(d.n, s.Slot))
	for _, section := range h.Sections {
		t := s.topics.edit(section.Chain)
		if t.noteWork(s.Slot, params.ReportAge); !d.n.Rules().Legacy() {
			t.credit.earn(section.Length, 1)
		}
		if d.n.Rules().Since6() {
			t.withdrawals.earn(section.Length, wire.WithdrawalsPerLeg)
		}
		s.topics.noteOwing(section.Chain)
	}
	d.body.Batches, d.batchBytes = append(d.body.Batches, batch), d.batchBytes+size
	return nil
}

// BatchBytes bounds the encoded size of a header, more cheaply than encoding it.
func BatchBytes(h *wire.BatchHeader) int { return 44 + int(h.Coding.Shards) + 42*len(h.Sections) }

// ReportBytes is BatchBytes for a report.
func ReportBytes(r *wire.Report) int {
	size := 32 + len(r.Fingerprint) + withdrawalsBytes(r)
	for i := range r.Verdicts {
		v := &r.Verdicts[i]
		size += 52 + 5*len(v.Chains) + 10*len(v.Values) + len(v.Reason.Name) + len(v.Reason.Detail)
	}
	return size
}

// AddChange judges a change by the registry that those before it in the block have left. The rest of the block goes
// by the parent's. A hand-over is its block's last change, so that its header proves just that registry.
func (d *Draft) AddChange(c *wire.SignedChange) error {
	s := d.next
	if !d.hasRoomForChange() {
		return ErrFull
	}
	if err := s.Allows(s.registry, c, s.Slot); err != nil {
		return err
	}
	d.amend(c)
	return nil
}

func (d *Draft) hasRoomForChange() bool {
	return len(d.body.Changes) < wire.MaxBlockChanges && d.next.registry.Epoch() == d.n.Epoch()
}

// Allows is wire.Network.Allows at this state's time, with the rule that needs the chains' reports.
func (s *State) Allows(n *wire.Network, c *wire.SignedChange, slot wire.Slot) error {
	if err := n.Allows(c, slot, s.Time); err != nil || c.Change.Loss == nil {
		return err
	}
	return c.Change.Loss.CheckReports(n, func(id wire.ChainID) wire.Slot {
		if !s.topics.has(id) { // this block registers it
			return 0
		}
		return s.LastReport(id)
	})
}

func (d *Draft) amend(c *wire.SignedChange) {
	s := d.next
	s.registry = s.registry.Amended(wire.Amendment{Slot: s.Slot, Change: c.Change})
	s.ref, d.body.Changes = s.registry.Registry(), append(d.body.Changes, *c)
}
