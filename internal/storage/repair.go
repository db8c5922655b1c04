package storage

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// repairBurst is how far repair may run ahead of its pace.
	repairBurst = 10 * time.Millisecond
	// Further repairs wait while these limits are reached. The last keeps live batches from queueing behind them.
	maxRepairs              = 1024
	maxRepairBytes          = 32 << 20
	maxRepairUnwrittenBytes = 4 << 20
	// loadDebts are read from the index at a time, whenever fewer than that are queued.
	loadDebts = 512
	// A missed batch is left alone for graceTicks, as its Store may merely be late.
	graceTicks = 3
	// A repair that is stuck for stuckAfter makes way for queued ones. Its debt comes round again.
	stuckAfter = 3 * time.Second
	// While no debt has been paid for warnAfter, only so many do in each tick.
	fewStuck = 8
	// A node whose rebuild has been stuck for warnAfter says so, and goes on trying.
	warnAfter = 5 * time.Second
)

// repairs pays debts. It goes round and round the index, and holds only a window of them in memory.
type repairs struct {
	cursor []byte // where the next load starts; nil to start a new pass
	byRoot map[sig.Hash]*repair
	queue  []*repair
	active []*repair // oldest first
	bytes  uint64

	headers headerAsks
	// gained is when a debt that keeps the node from being ready was last paid, or on its way to that.
	gained time.Time
	paid   time.Time // any debt, last
	// refused says that since then such a debt was asked of all nodes in vain. Others may only be waiting their turn.
	refused bool

	pace   repairPace
	waking bool
}

type repair struct {
	debt
	started  time.Time
	wants    []*retrieval.Want
	pieces   []piece
	missing  int
	salvaged time.Time // when the node last looked for a copy of its own
}

// unserved reports whether a repair has no header, or no node could serve one of its sections. A slow link alone
// does not bring that about.
func (job *repair) unserved() bool { return job.header == nil || job.refused() }

func (job *repair) refused() bool { return slices.ContainsFunc(job.wants, (*retrieval.Want).Unserved) }

// debtLoad is a round's read of the next debts.
type debtLoad struct {
	from  []byte
	ripe  wire.Slot // missed debts of later slots are still in their grace
	debts []debt
	next  []byte
}

func (r *repairs) nextLoad(p checkpoint, ripe wire.Slot) *debtLoad {
	if p.owed() == 0 || len(r.queue) >= loadDebts {
		return nil
	}
	if r.cursor == nil {
		return &debtLoad{from: []byte{lostKeys}, ripe: ripe}
	}
	return &debtLoad{from: r.cursor, ripe: ripe}
}

func (l *debtLoad) run(x *index) error {
	if l == nil {
		return nil
	}
	l.debts, l.next = nil, nil
	return x.scanDebts(l.from, func(d debt) bool {
		if !d.lost && d.slot > l.ripe {
			return false
		}
		if len(l.debts) == loadDebts {
			l.next = d.key()
			return false
		}
		l.debts = append(l.debts, d)
		return true
	})
}

func (n *Node) queueRepairs(load *debtLoad, moreLost bool) {
	r := &n.repairs
	if load != nil {
		r.cursor = load.next
		for _, d := range load.debts {
			if r.byRoot[d.root] == nil && n.adopt(d) == nil {
				r.byRoot[d.root] = &repair{debt: d}
				r.queue = append(r.queue, r.byRoot[d.root])
			}
		}
	}
	if moreLost && r.cursor != nil && r.cursor[0] == missedKeys {
		r.cursor = nil
	}
	n.startRepairs()
}

func (r *repairs) crowded() bool { return len(r.active) >= maxRepairs || r.bytes >= maxRepairBytes }

func (n *Node) startRepairs() {
	r, now := &n.repairs, n.cfg.Now()
	for len(r.queue) > 0 && !r.crowded() && !r.waking && n.roomToCopy() {
		if wait := r.pace.paidUntil.Sub(now); wait > repairBurst {
			r.waking = true
			n.cfg.After(wait, func() {
				r.waking = false
				n.startRepairs()
			})
			break
		}
		job := r.queue[0]
		if r.queue[0], r.queue = nil, r.queue[1:]; n.adopt(job.debt) != nil {
			delete(r.byRoot, job.root)
			continue
		}
		job.started, r.active = now, append(r.active, job)
		if job.header != nil {
			n.fetch(job)
		} else {
			r.headers.wanted = append(r.headers.wanted, job.slot)
		}
	}
	n.askHeaders()
	if r.cursor != nil && len(r.queue) < loadDebts && n.books.running == nil {
		n.settle()
	}
}

func (n *Node) roomToCopy() bool {
	return !n.diskFull() && n.writer.PendingBytes() < maxRepairUnwrittenBytes
}

func (n *Node) fetch(job *repair) {
	n.repairs.bytes += job.header.Length()
	pace, now := &n.repairs.pace, n.cfg.Now()
	if n.cfg.Crowded() {
		pace.slowed = now
	}
	pace.charge(job.header, n.lostCopy(job.debt) || (n.needs(job.debt) && pace.logKeepsPace(now)), now)
	job.pieces, job.missing = make([]piece, len(job.header.Sections)), len(job.header.Sections)
	batch := retrieval.Batch{Slot: job.slot, Root: job.root, Coding: job.header.Coding}
	for i, ref := range job.header.Sections {
		job.wants = append(job.wants,
			n.fetcher.FetchShard(batch, ref, func(hold []wire.IndexedShard) {
				if job.pieces[i] = hold; len(hold) == 1 && dispersal.MayBeBare(batch.Coding, ref.Length) { // it is valid
					hold[0].Proof = nil
				}
				if job.missing--; job.missing == 0 {
					n.finishRepair(job)
				}
			}))
	}
}

func (n *Node) finishRepair(job *repair) {
	n.repairs.end(job)
	n.pay(job.debt, func(l *label) []byte { return encodeRecord(l, job.header.Sections, job.pieces) })
	n.startRepairs()
}

// pay keeps a new record for a debt, unless the intake has one. encode fills in the label's extents.
func (n *Node) pay(d debt, encode func(*label) []byte) {
	if n.adopt(d) != nil {
		return
	}
	r := &n.repairs
	if r.paid = n.cfg.Now(); n.needs(d) {
		r.gained, r.refused = n.cfg.Now(), false
	}
	b := &batch{label: label{Root: d.root, contents: contents{Slot: d.slot, Signed: d.lost}}}
	n.keep(b, encode(&b.label), func() {
		n.metrics.repaired.Inc()
		isLast := n.intake.inLog[len(n.intake.inLog)-1] == b // a round may take it from there next
		n.startRepairs()
		if (n.standing.rebuildTo != 0 || n.owesMissed()) && len(r.byRoot) == 0 && isLast {
			n.settle() // this may have been all that kept the node from being ready
		}
	})
}

// needs reports whether a debt keeps the node from being ready.
func (n *Node) needs(d debt) bool { return n.lostCopy(d) || d.slot <= n.standing.missedTo }

// lostCopy reports whether a debt's batch may have fewer holders than its certificate names.
func (n *Node) lostCopy(d debt) bool { return d.lost || d.slot <= n.standing.rebuildTo }

func (r *repairs) end(job *repair) {
	for _, want := range job.wants {
		want.Cancel()
	}
	if job.header != nil {
		r.bytes -= job.header.Length()
	}
	at := slices.Index(r.active, job)
	r.active = slices.Delete(r.active, at, at+1)
	delete(r.byRoot, job.root)
}

// reviewRepairs ends the repairs that are needless or in the way, and notices a rebuild that cannot go on.
func (n *Node) reviewRepairs() {
	r, now := &n.repairs, n.cfg.Now()
	blocked := r.crowded() && len(r.queue) > 0
	needed, served, mayEnd := false, false, len(r.active)
	if now.Sub(r.paid) > warnAfter {
		mayEnd = fewStuck
	}
	for _, job := range slices.Clone(r.active) {
		if n.needs(job.debt) {
			needed, served = true, served || (!job.unserved() && now.Sub(job.started) > stuckAfter)
			r.refused = r.refused || job.refused()
		}
		if n.adopt(job.debt) != nil {
			r.end(job)
		} else if blocked && job.unserved() && now.Sub(job.started) > stuckAfter && mayEnd > 0 {
			r.end(job)
			mayEnd--
		}
	}
	if (served && !r.refused) || (!needed && !blocked) || !n.hearsQuorum() {
		r.gained, r.refused = now, false
	} else if needed && now.Sub(r.gained).Abs() > warnAfter {
		n.warnOfStuckRebuild()
	}
	n.reviewHeaders()
	n.startRepairs()
}
