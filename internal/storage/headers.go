package storage

import (
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxHeaderAsks are open with each sequencer, which is fewer than it lets one node wait for.
	maxHeaderAsks = 48
	// After headerPatience a slot is asked for again. A late answer still counts.
	headerPatience = time.Second
)

// headerAsks gets the overviews of the slots whose debts have no header.
type headerAsks struct {
	wanted []wire.Slot
	open   map[wire.Slot]headerAsk
	counts [wire.MaxMembers]int // of the open, by sequencer
	turn   int
}

type headerAsk struct {
	sequencer int
	at        time.Time
}

func (a *headerAsks) close(slot wire.Slot) {
	if ask, open := a.open[slot]; open {
		a.counts[ask.sequencer]--
		delete(a.open, slot)
	}
}

// askHeaders waits until the node is placed, since an answer would pass for the newest slot.
func (n *Node) askHeaders() {
	a, sequencers := &n.repairs.headers, n.cfg.Network.Sequencers().Nodes
	for full := 0; n.standing.placed && len(a.wanted) > 0 && full < len(sequencers); {
		slot := a.wanted[0]
		if _, open := a.open[slot]; open {
			a.wanted = a.wanted[1:]
			continue
		}
		if a.turn = (a.turn + 1) % len(sequencers); a.counts[a.turn] >= maxHeaderAsks {
			full++
			continue
		}
		full, a.open[slot] = 0, headerAsk{a.turn, n.cfg.Now()}
		a.counts[a.turn]++
		n.cfg.Send(&wire.AskSlice{Topic: wire.Overview, Slot: slot}, sequencers[a.turn])
	}
}

// reviewHeaders has the slots that got no answer asked for again.
func (n *Node) reviewHeaders() {
	a := &n.repairs.headers
	for _, slot := range slices.Sorted(maps.Keys(a.open)) {
		if n.cfg.Now().Sub(a.open[slot].at).Abs() >= headerPatience {
			a.close(slot)
			a.turn = n.cfg.Rand().IntN(wire.MaxMembers) // or the same slot could meet the same sequencer each time
		}
	}
	a.wanted = a.wanted[:0]
	for _, job := range n.repairs.active {
		if job.header == nil {
			a.wanted = append(a.wanted, job.slot)
		}
	}
}

// learnHeaders takes a verified overview. A repair that waited for it starts afresh, now that its size is known.
func (n *Node) learnHeaders(p *wire.ProvenSlice) {
	r := &n.repairs
	r.headers.close(p.Header.Slot)
	r.headers.wanted = slices.DeleteFunc(r.headers.wanted, func(slot wire.Slot) bool { return slot == p.Header.Slot })
	for i := range p.Slice.Batches {
		ordered := &p.Slice.Batches[i]
		job := r.byRoot[ordered.Root]
		if job == nil || job.header != nil {
			continue
		}
		if !job.started.IsZero() {
			r.end(job)
			job.started, r.byRoot[job.root], r.queue = time.Time{}, job, slices.Insert(r.queue, 0, job)
		}
		job.header = &ordered.Header
	}
	n.startRepairs()
}
